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

The shipped form adds an interval for the receipts (1 ms). Commit ca2fe2b2 also had intervals for a shard's passes (0.5 ms) and the network's (0.4 ms), and let a worker take 0.5 ms of builds at once.
[Those three were removed](#the-passes-against-their-absence).

## The sweep that the host spoiled

140,000/s offered, on a host that withheld up to 7 vCPUs. Each entry is one run: thousands landed per second, and in parentheses the withheld vCPUs.

| Variant | Landed |
| --- | --- |
| All intervals of ca2fe2b2 | 102 (3.8), 97 (5.1), and 76 (7.2) under `perf` |
| No intervals | 100 (4.6), 95 (6.4) |
| Only those of packets, syncs and receipts | 107 (1.4) |
| Passes of 1.5 and 1 ms, and 1.2 ms of builds | 128 (0.8), 67 (4.7) |
| Those, with the other intervals doubled | 81 (5.6) |
| A shard stays with its worker for 2 ms | 104 (3.6) |
| The network too, and no worker takes a busier shard | 84 (2.7), with the workers idle for 40% of the time |
| A worker on the gateway's CPU too | 93 (4.5) |
| Two shards; three | 99 (4.1); 89 (5.6) |

The withheld CPUs explain more than any variant, and **this sweep shows no gain of the intervals.**

**Wrong guess: a saturated executor makes many short passes.** Timers showed about 1,000 passes of the network and 6,000 of the shards per second with no interval at all. A backlog batches
the passes by itself, so their intervals can save time only below saturation. The intervals of syncs and packets bind there too: the log's writer fell from 4.4 us per offered intent in the five executors
to 1.5 in the first runs, and was at 2.3 in these.

On a Zen 5 with AVX-512 and a load average of 300, where the executors got about 12.5 CPUs in every run, three rounds at 100,000/s offered landed, in thousands per second:

| No intervals | Only those of packets, syncs and receipts | All |
| --- | --- | --- |
| 0, 36, 35 | 13, 67, 63 | 10, 65, 57 |

The bots were 90 to 430 ms late, and each round ran in that order, so this is weak evidence too. It agrees that the gain comes from the packets and the syncs. The intervals of the passes and the longer builds
had no measured gain.

## The passes against their absence

One binary with a switch ran alternately, three rounds each, with the intervals of the passes and the longer builds and without both. `capacity.toml` had caps and ran for 5 s. The first machine is a 32-vCPU
AMD EPYC without AVX-512; the vCPUs that its host withheld are in parentheses. The second is a busy Zen 5, on which the cluster had pinned threads, a high priority, a tmpfs and no batch signer.

| Machine | Figure | With | Without |
| --- | --- | --- | --- |
| First | 120,000/s: New York's p50, ms | 57.1 (2.2), 54.7 (0.1), 55.6 (1.1) | 58.7 (4.7), 51.5 (0), 53.5 (1.3) |
| | The five executors' us | 153, 147, 146 | 156, 147, 156 |
| | 160,000/s: missed, % | 31.5 (6.9), 22.2 (4.4), 2.0 (0.7) | 22.5 (4.9), 17.6 (3.3), 24.1 (4.7) |
| | `bursts.toml`: New York's p99, ms | 60 (2.8), 70 (4.2), 60.5 (0) | 107 (8.5), 51.8 (0), 58 (2.6) |
| | `peak.toml`, which is below their rate: the same | 45.0 (0), 186 (8.6), 46.3 (0) | 75 (6.7), 48.2 (1.7), 45.9 (0.1) |
| Second | 120,000/s: New York's p50, ms | 53.9, 53.8, 54.2 | 51.5, 50.9, 52.0 |
| | The five executors' us | 118, 119, 116 | 119, 121, 128 |
| | 200,000/s: missed, % | 17.5, 18.3, 9.4 | 21.5, 11.5, 16.1 |

They add 2 to 3 ms to the median of a high rate, save 0 to 10% of the CPU time below saturation, and change the capacity by less than the runs differ. **They were removed.** Removing only the
intervals of the passes took more CPU time than removing both (124 to 133 us on the second machine).

## The network's lock

In us-east-1 the same timers gave, per landed intent, 16 us of wall time in the shards, 27 for each build and 5.5 in the network's job, which was 55 to 65% busy. Without AVX-512 the job is 13% of the workers' time, so it becomes
the limit only from eight workers on, which is an executor with 11 CPUs. Below that, a lock per link would move work between CPUs that are all busy, so it was not built. With AVX-512 the builds
take about a third, and by estimate the job is 19%: it would fill with six workers, as on an 8-core executor. That was not measured, and is the case in which a split should pay.

A split is more than a socket per peer. The decoder updates the dictionary's acknowledgements that the encoder reads, and the router must pass frames and changes of the membership to the shards in one order. By a profile
with call graphs, decoding and decryption are 26% of the job, system calls 20%, encoding and encryption 15%, and the caps' reports 14%.

## What is left

No function outside the signature has over 5% of the time. A build costs about 4 us beside its signature, and the gateway 7 us per call and 2 per backup, in equally flat profiles. Not tried: `recvmmsg` for the backups,
whose system calls are 2% of a gateway's time with 15 bots and 7% with 2,100, and a profile-guided build under this load.
