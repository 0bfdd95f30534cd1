# Intervals at a high rate

## Problem

With the actions of `surge.toml` and its caps, a steady 120,000 intents/s landed only 91,000 to 95,000/s, where `capacity.toml` lands 130,000. `scripts/report_profile.py` on a quiet 32-vCPU
Zen 3 without AVX-512 gave 225 us of CPU time per landed intent in the five executors:

| Part | us per landed intent |
| --- | --- |
| Signatures: 3.4 of 20.4 us each | 70 |
| The workers' other code. Copies take 10, the caps' trees 7 and the allocator 6; no other function takes 4. | 105 |
| The workers in the kernel | 13 |
| Gateways | 21 |
| Log | 6 |
| Store, scanner, receipts and sums | 10 |

A flat profile suggests fixed costs: of a pass, a packet, a sync and a small batch.

## Options

One run of 5 s each on that machine, in thousands landed per second:

| Variant | 120,000/s offered | 160,000/s offered |
| --- | --- | --- |
| No change | 91 and 95 | 103 |
| **A sync per 3 ms, a packet per 2 ms, and a third of the network's passes** | **105** | |
| graviola instead of aws-lc | 102 | |
| 1.5 GiB of huge pages instead of 384 MiB | 85 | |
| Those three together | | 116 |
| Eight shards | 84 | |
| A worker on the gateway's CPU too | | 108 |
| No pinning | | 85, and 108 with the three changes |

## Choice

The intervals follow the rate of new intents, and not the backlog. A longer wait for a sync counts as a backlog at the peers, so intervals that followed the backlog could sustain themselves at
the peak rate, whose latency must not change. The rate also shows a cascade after 10 ms, and a recurring backlog only after 100.
