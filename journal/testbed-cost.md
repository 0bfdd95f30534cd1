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

Neither option has run on separate machines yet; [the next runs](separate-machines.md#the-runs-for-groups) use the receivers. The body writer compresses four chunks at once, and copies nothing when it keeps no bodies. A benchmark's ledger writes 185 bytes of log per intent, and the
zeros before them, so the disk is no limit: 74 MB/s at 200,000/s.

## The checker

It took 0.7 to 0.8 s for 0.8 to 1.2 million intents, of which a third to two thirds landed. Its changes were not timed one by one:

- The history and the ledger's log are each read by eight threads instead of one.
- Each intent derived its own slot state, which changed 128 reference counts that all threads shared. The intents of one slot and partition now share one state.
- 9 million intents made 36 partitions for 32 threads, and so two rounds. The count is now a multiple of the threads'.
- Signatures are verified in batches of 2,048. They are half of the remaining time.

## Floods and many bots

At 130,000/s the reports marked the emulator and the ledger as saturated, the bots of `priority.toml` were 1.3 s late, and `many-bots.toml` missed 96%. The runs below
alternated on 32 vCPUs without AVX-512, with pinned threads and without link-time optimization. The host withheld up to 12 vCPUs from some, so each cell has its stolen vCPUs in parentheses.
The four changes were timed together; the profile's columns attribute them.

| Change | Cause that it removes |
| --- | --- |
| The history's queue has no limit | Its writer has a low priority. A flood fills the 262,144 entries in half a second, and a full queue blocks the bots. This is from reading. |
| Bots emulate all links that no fault touches | The emulator relayed 6,300 connections, each with a pin per slot, and read the executors' packets only after a pass over them. |
| The SDK keeps its calls in pages by tag, and first reviews in a queue | Each acknowledgement, answer and review missed the cache in a hash table and a heap. |
| The ledger checks a submission in its receiver, if it needs no body | A copy of each transaction, and a verifier's wake-up per batch |

| Measure | Before | After |
| --- | --- | --- |
| `priority.toml` for 7 s: the bots' median lag, ms | 185 (0.1); 453 (4.9); 3,169 (9.3) | 2 (0); 52 (0.1); 313 (4.5) |
| Its misses with the priority `high` | 48,089; 93,042; 96,724 | 12,062; 28,638; 86,577 |
| Its router in the bots' profile, us per intent | 2.2 | 1.6 |
| `many-bots.toml` at 60,000/s for 7 s: missed | 62% (0.2); 50% (0.9); 91% (9.0) | 37% (0); 30% (0.6); 33% (1.4) |
| Its emulator: us per intent, and late deliveries | 57 to 65; 33 to 59% | 34 to 37; 0.5 to 3.5% |
| Its bots, us per intent | 132 to 145 | 146 to 149 |
| `capacity.toml` at 140,000/s: bots, emulator and ledger in us, runs with under 0.5 stolen | 12.9, 7.9 and 5.0 | 13.1, 7.4 to 7.6 and 5.0 to 5.2 |

**The steady cost did not fall.** The bots took over the emulator's client links, which cancels the router's gain, and the ledger's check moved without getting cheaper.

In a flood some threads of the bots are still late, because 12 bots do not divide evenly among six threads. A bot that is behind now fires its `high` triggers first, as a real one would.

### The backups of many bots

The report now counts the SDK's copies, and showed **3.9 backups per intent** in `many-bots.toml`, against 1.1 with 15 bots. A gateway that is silent for 60 ms counts as stalled. The SDK then sends its live intents to
every executor, and new ones to another region with four backups, which keeps the gateways saturated. A busy stream never shows this, because its answers keep arriving.
First guesses that were wrong: round trips that were measured during the 2,100 connects, and a lost acknowledgement.

The first 6 s at the full 100,000/s, three runs each, with four CPUs per executor and nine for the bots:

| Gateway threads | Variant | Backups per intent | Bots' median lag, ms | Missed, % |
| --- | --- | --- | --- | --- |
| 1 | | 3.7 to 4.0 | 5.5; 8.4; 10.9 | 51; 46; 59 |
| 1 | A stall timeout of 260 ms after a stall, and a reply at most every 30 ms | 3.1 to 3.2 | 3.3; 1.7; 1.8 | 52; 48; 50 |
| **2** | | 1.3 to 1.4 | 2.4; 0.5; 3.3 | 58; 50; 57 |
| 2 | That stall timeout | 1.4 | 1.5; 0.4; 0.6 | 59; 51; 54 |
| 2 | Both | 1.4 | 0.4; 0.3; 0.3 | 55; 52; 50 |

The plan now gives every such gateway two CPUs, and no more shards than leaves them to it. That ends the extra copies, and lands no more, because the executors then have two workers.
The other variants are not kept: they change failover or the answers' latency, and the misses stay within the noise. The bots take 105 us per intent, so 100,000/s from 2,100 bots does not fit on this machine beside five executors.

### Other CPU plans

The mix of `surge.toml` with caps at a steady 150,000/s for 3 s, three runs each. Plans are executors / bots / emulator / ledger.

| Plan | Missed, % | Late triggers; late deliveries |
| --- | --- | --- |
| **26 / 3 / 2 / 1** | 20; 22; 18 | 0.1%; 1.3% at most |
| The ledger may use the emulator's CPUs | 26; 28; 19 | 0%; 2.3% |
| The ledger and background work may use all six | 23; 30; 24 | 0.5%; 0.6% |
| The same, with the ledger's syncs 3 ms apart | 27; 15; 33 | 1.1%; 1.2% |
| Background work may use all 32 | 32; 28; 28 | 0.3%; 0.3% |
| 25 / 3 / 2 / 2 | 29; 22; 30 | 0.1%; 1.1% |
| 28 / 2 / 2 / 0 | 18; 17; 20 | 24%; 23% |

**Wrong guess: the ledger's one CPU.** In the earlier runs 17 to 45% of its verdicts were late. Here none was, with any plan. The machine was another, and the executors synced less often by then, so the disk is the likelier cause.
The testbed took 14.8 + 7.1 + 4.0 = 26 us here, and 23.5 on four CPUs. The target of 17 is missed.

| Not built | Estimate from a profile |
| --- | --- |
| Equal-sized backup datagrams with segmentation offload | Sends are 30% of the bots' time; about 2 us in the bots and 1 in the gateways |
| The SDK on `h2` without hyper and tonic | 6% of the bots' time with 2,100 bots, and 2% with 15 |
| A table of the bots' own calls without hashing | 0.6 us |

Sending the near backups on the stream under load was built and not kept. Its only comparison, of `--protocol grpc` with `grpc-only` on a busy host, showed 12.2 against 11.5 us in the bots, which is within the noise.

[The runs of 0.5.0](where-the-time-goes.md#050-cf0d7f7f) have the final figures: 20 us at 160,000/s of `capacity.toml`, and 25 at 120,000/s, where 0.4.0 takes 41.

## Phases under overload

`report_time_breakdown.py` got 9 to 16 samples per run of `surge.toml`. The explanations were only one cause: each tick drew one record, which was mostly a rejection, and
then read 600 files of `/proc`. It now draws among the landings, keeps three samples in flight, and reads the threads' states separately.
