# The testbed's cost in a cascade

## Problem

At 100,000/s the testbed took 54 us of CPU time per intent (bots 33, emulator 14, ledger 7), against a budget of 17 at 200,000/s. Its bots fell behind
in `surge.toml`, and one link to the ledger limited separate machines to 80,000/s. All figures are from a quiet 32-vCPU AMD EPYC machine without AVX-512,
with pinned threads, unless a row says otherwise.

## Longer passes

Most of the bots' time went into wake-ups and into messages with one intent. A pass of the bots now grows from 125 to 500 us with the scheduled rate, and one of the emulator from
100 to 400 us with the bytes that it relays. Neither changes below 50,000/s. `capacity.toml` at 100,000/s, three alternating runs of 3 s on one binary:

| Passes | Bots, us | Emulator, us | Generator lag p50, ms | us-east p50, ms |
| --- | --- | --- | --- | --- |
| Fixed | 24.5; 24.9; 24.5 | 12.7; 13.1; 12.2 | 0.10; 0.10; 0.11 | 48.3; 48.1; 49.1 |
| **Growing** | 21.8; 21.1; 21.6 | 12.1; 11.2; 12.4 | 0.17; 0.19; 0.17 | 48.2; 49.7; 47.9 |

The step from 33 to 24.5 is mostly the SDK's ([gateway.md](gateway.md)); the bots' shared datagram sockets and reused id buffer are in it, and were not timed alone.

**Wrong guess: the emulator's sleeps.** Its threads already woke only every 210 us at that rate, so the gain is within the noise. With 200,000/s offered they
wake a third as often and use the same 1.25 CPUs. The cost is the kernel's loopback path per message, and the copies of the submissions.

| Not built | Why |
| --- | --- |
| `sendmmsg` in the emulator | 2.9 against 3.5 us per datagram in groups of four (a busy machine), and a route has one or two per pass: about 0.02 CPUs. |
| Merging peer datagrams | Segmentation offload needs equal sizes, and padding would change what the executors receive. |
| Passes of 1 ms in the bots | A call, its write and its acknowledgement then take 3 ms, near the times after which executors promote backups. By reading. |
| A table of calls without hashing, and actions without allocations | The generator's own functions have a tenth of the bots' time in user space. The rest is the SDK's. |

An idle emulator read each port of a short link eight more times after every heartbeat. A port now returns to the poller at once after a rare datagram.

## Where it stands

Single runs of 4 s. The executors landed only 128,000/s of the 200,000, so the emulator and the ledger carried less than the figures' denominator.

| Offered | Bots | Emulator | Ledger | Sum, us per offered intent | CPUs |
| --- | --- | --- | --- | --- | --- |
| 100,000/s | 21.6 | 12.1 | 6.0 | 40 | 4.0 |
| 200,000/s | 13.2 | 6.2 | 3.4 | 23 | 4.6 |
| The same on 2, 1 and 1 CPUs | 9.7 | 4.3 | 2.6 | 17 | 3.3, and all three fell behind |

In `surge.toml` the generator's lag is 2.2 ms at p99.

## Many bots

With 2,100 bots nothing is batched: an intent is a call, 1.2 datagrams, an acknowledgement and an answer, at about 20 us each, on connections that have left the
caches. The profile is flat, and a third of it is the kernel's. From the thread times at 30,000/s and the run's mean:

| | Fixed, for slots and pings on 10,500 connections | Per intent |
| --- | --- | --- |
| Bots | 1.05 CPUs | 88 us |
| Emulator | 1.4 CPUs | 22 us |

30,000/s missed nothing. At 100,000/s the five CPUs of the earlier plan fell 300 ms behind, and nearly everything missed. That rate needs about 8.5 CPUs
for the bots, 6 for the gateways, 15 for the rest of the executors and 3 for the emulator and the ledger, which is the whole machine. Only fewer messages per intent change that.

## The CPU plan

With the batch path a build costs 24 us on a loaded CPU and the rest of a worker 9, or 13 with caps, so the plan's constants were wrong in both directions: us-east-2 had four workers for the load of
five, and 2,100 bots had five CPUs for the load of eight. The bots now get their CPUs first, up to a quarter of the machine. At 200,000/s the ledger has one, and background
work may then also use the emulator's. A first version assumed 30 and 6 us, and left Tokyo two workers in `surge.toml`, where its shards alone need 2.5.
The cost of a build with AVX-512, 12 us, is an estimate. No plan was timed against another on one binary, except that of the table above. Without pinning, 113,000/s landed instead of 128,000 (one run each).

## The ledger on separate machines

| Option | Effect | Kept |
| --- | --- | --- |
| Several submissions per datagram | 7 or 47 times fewer packets at an MTU of 9,000 or 60,000, by arithmetic | As `ledger.mtu_bytes` |
| The same with the MTU read from the route | An interface of 9,001 bytes before a path of 1,500 loses everything. | No |
| Receivers on other machines | About 185 instead of 1,257 bytes reach the ledger, and verification leaves its machine. It keeps no bodies then. | As `quorate ledger-receiver` |
| Several receiving threads | One thread takes a fifth of a CPU. The limit was the link. | No |
| Compressing the submissions | A relay that did so reached 115,000/s. The executors would pay for it. | No |

Neither option has run on separate machines yet. The body writer compresses four chunks at once, and copies nothing when it keeps no bodies. A benchmark's ledger writes 185 bytes of log per intent, and the
zeros before them, so the disk is no limit: 74 MB/s at 200,000/s.

## The checker

It took 0.7 to 0.8 s for 0.8 to 1.2 million intents, of which a third to two thirds landed. Its changes were not timed one by one:

- The history and the ledger's log are each read by eight threads instead of one.
- Each intent derived its own slot state, which changed 128 reference counts that all threads shared. The intents of one slot and partition now share one state.
- 9 million intents made 36 partitions for 32 threads, and so two rounds. The count is now a multiple of the threads'.
- Signatures are verified in batches of 2,048. They are half of the remaining time.

## Phases under overload

`report_time_breakdown.py` got 9 to 16 samples per run of `surge.toml`. The explanations were only one cause: each tick drew one record, which was mostly a rejection, and
then read 600 files of `/proc`. It now draws among the landings, keeps three samples in flight, and reads the threads' states separately.
