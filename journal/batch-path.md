# The batch path

## Problem

At 100,000 intents/s the workers were busy in every region, and 13% of the triggers missed. Beside the signature, most of their time went to
the shard and the peer codec. An intent's state is about 2.5 kB, and about twelve inputs visit it: the request, the build, two syncs, the votes, the notice,
the outcome, the acknowledgements and a timer. Each visit is a queue entry, a look-up, several cache misses and one run of the state machine.

## Options

| Option | Shard and codec, us per intent | Why not |
| --- | --- | --- |
| One state per intent | 7.2 (measured) | |
| A separate fast path with arrays and one vote per batch, which falls back to single intents | 1.9 (a prototype without faults, timers, events or caps) | It needs a second copy of deferral, exclusions, the standby vote, relays, send turns and claims. Without them every batch falls back when an executor fails, which is when the capacity is needed. |
| A batch as one large intent with a combined version | Not built | Its votes mean nothing to an executor that has another batch with one of its ids. |
| **The first member's state machine, run for all members** | **4.1** (measured) | |

The figures are from `quorate-replay --rate 50000` on a quiet Zen 3, with batches of 16.5, in one run each.

## Choice

A batch is an ordinary intent with a list of members. Its context repeats each event, log record, message and transaction for them. The voting rules exist
once, a batch of one is the old path, and the log's and the store's formats did not change.

- **Messages list their members** instead of hashing them. Twelve bytes per vote are what a single vote costs, and a receiver can then expand any message without state. So
  executors need not agree on batches, and may have different shard counts.
- **One operation handles every deviation:** split the batch by a set of positions, and substitute the member's request, version and claim in a copy of the state.
- **A member has one version and one claim.** Votes often arrive before the build, so the first input that names a version binds it, and the build is compared with that. The
  model finds a violation within two steps without any one of these comparisons.
- **An outcome runs the single intent's code** for each member, on one copy of the state. It costs about 0.7 us, and later changes to charges and tokens needed no counterpart.
- **Members share the tie breaker** of the first, also after a split. With its own key, a member that left at one of two equally near executors could be deferred by both.
- **Receipts wait up to 2 ms** for those of the other members, and the result is the same after any delay.
- **An ingress holds requests for up to 2 ms, but only under a present or recurring backlog.** The first form held them for the half second after any stall.

## What it gains

Everything ran on one 32-vCPU Zen 3 machine without AVX-512, with `capacity.toml` for 6 s. **Each cell is one run,** and the old and the new build alternated.

| | Before | With batches |
| --- | --- | --- |
| Replay: shard, peer receive, peer send, us | 5.56, 1.11, 0.49 | 2.96, 0.79, 0.35 |
| 100,000/s: missed; the busiest executor's us | 13%; 46.0 | None; 39.3 |
| 160,000/s offered: landed per second | 104,000 | 133,000 |
| 130,000/s offered with caps, before the fix of the accounts' lock | 23,000 | 32,000 |

With that fix and a CPU plan for the new costs, and timers around the workers' three jobs:

| Load | Missed | Batch size, p50 by region | Build, us per build | Shard, us per intent | Network lock, share of the time |
| --- | --- | --- | --- | --- | --- |
| 150,000/s, two runs | 1.2 and 8.6% | 31, 20, 24 and 28, 19, 22 | 23 to 26 | 6.4 to 7.0 | 38 to 41% |
| The same with 1 GiB of huge pages instead of 384 MiB, two runs | 10.7% and none | 30, 21, 25 and 30, 22, 23 | 24 to 25 | 6.2 to 7.5 | 39 to 42% |
| The same with a hold of 5 ms | 4.9% | 32, 32, 32 | 23 to 24 | 6.5 | 40% |
| The same with caps | 12.6% | 26, 19, 16 | 25 to 27 | 10.0 | 53% |
| 175,000/s | 11.9% | 25, 20, 20 | 23 to 24 | 7.5 | 48% |
| `peak.toml`: p99 of 45.8, 45.7 and 81.3 ms | None | 2, 1, 2 | 24 to 25 | 18 | 39% |
| `surge.toml` through second 13 | 51% | 21, 16, 18 | 22 to 24 | 7.5 per offered intent | 55% |

The shard's and the lock's figures are New York's, and include their system calls. A batch's size is the smallest that any executor's explanation of a sampled intent shows.
Neither more huge pages nor a longer hold gained more than the runs differ, so both stay.

**The targets are missed: 35 us per intent against 24, and about 150,000/s against 200,000.** A build takes 24 us instead of its 16 alone, probably because two vCPUs share a core. New York
builds 85% of the intents, so its builds alone take 20 us. Three builds per intent are 14 of the 32 vCPUs at 200,000/s.

Five later changes were not timed. Under a backlog the builder takes further batches to fill the signer's lanes, which by count saves 0.5 us per build with AVX-512. A complete outcome is not merged again.
The rejections of a pass are sent together, because the shards took 220% of a CPU for 65,000 builds/s in the flood of `priority.toml`. A late vote does not split a finished batch.
And builds no longer wait up to 2.5 ms for further ones, because that added to the ingress's hold, and is the suspected cause of the p99 of `peak.toml`.

## Wrong guesses

- The first random scenarios gave every intent one or two siblings, and only 6% of their votes shared a message. Fewer and larger batches made that 21%.
- The test of a divergent member passed without the comparison at the build, because a correct vote had already bound the version. It needs the divergent executor to be the slow one.
- No random seed of 200 noticed that a recovering peer heard only of a batch's first member. That has a scripted test.
- A profile of a real cluster on a machine with compilers showed nothing: the bots lagged by seconds.

## What splits batches

Counters in a temporary build, on the quiet machine without AVX-512. The mix is that of `surge.toml`, with caps, at a steady rate. Each row is one run, and the counts are per 1,000 intents and executor.

| Load | Missed | Size at the start | Finished alone | Splits by a second ingress's request | Splits by a record: open, finished | Steps |
| --- | --- | --- | --- | --- | --- | --- |
| `capacity.toml` at 170,000/s, without caps | None | 24.5 | 11 | 0 | 10, 33 | 471 |
| The mix at 100,000/s | None | 16.4 | 43 | 21 | 5, 14 | 1,076 |
| The mix at 130,000/s | 16% | 14.4 | 71 | 20 | 11, 22 | 1,501 |

**Wrong guess:** that retried and contested ids dissolve the batches of `surge.toml`. Each takes only itself out, and 93 to 96% finish in a batch. The splits that grew with the load came from repeated records, which had one message per
member. Records, reservations and queries now have batch messages, also for an executor that has not built the members. Members now leave from the last to the first, because the first leaves by moving all others.

After the power loss of `surge.toml`, splits tripled for 3 s. From reading, the bots' resends to the next executor took each member out of its batch, so an equal request now only joins it as a client. Splits now [rise only in the first second](where-the-time-goes.md#why-surgetoml-lands-less-after-its-power-loss).

An executor whose look-ups are deferred now forms batches too. Their members wait for their results together, for at most 2 ms after the first.

In the replay with caps and batches of 10, no function takes over 4.5% of the shard's and the codec's time. Decoding requests takes 5%, decoding the other messages 5%, and encoding log records about 8%.

## Dividing the builds

New York's executors were in the nearest quorum of 85% of the intents, and Frankfurt's of 55%. **Wrong guess:** that evening this out needs Tokyo, and so 117 ms. A New York ingress with both executors of Frankfurt
has its certificate only 0.25 ms later than with its neighbor and one of them. That gives 70% for all four.

The right mix depends on where the triggers are, so the ingress chooses, from the builds that it has seen, and names the builders in its batch's tie breaker. It does so only while backups are deferred.

| The mix at 130,000/s, with five workers in New York and four in Frankfurt | Missed, two runs | The busiest executor, us |
| --- | --- | --- |
| The nearest quorum | 3.5 and 7.0% | 41, 40 |
| Equal shares | 8.5 and 9.6% | 39, 40 |

Equal shares overloaded the smaller executors. A build therefore counts as 16 ms plus its executor's backlog.
In a unit test, 4 ms more backlog in Frankfurt moves the shares to at least 76 and at most 64%. The batch messages for records and a submitter's turn of 8 ms under a backlog, against 1.22 to 1.29 copies per intent, were not timed alone.

The weighted form then ran against the nearest quorum, alternately, in one binary with a switch, on [two machines](batching-intervals.md#the-passes-against-their-absence). The load is `capacity.toml` with caps for 5 s.

| Machine | Figure | Divided | The nearest quorum |
| --- | --- | --- | --- |
| Second, **three workers in every executor** | 160,000/s: missed, % | **16.5, 15.9, 21.6, 20.3, 25.1, 26.3** | 31.7, 25.3, 26.8, 23.8, 27.4, 26.6 |
| Second, with the testbed's CPU plan | 200,000/s: missed, % | 17.5, 18.3, 9.4 | 24.6, 14.5, 0 |
| | 120,000/s: the busiest executor's us | 26.9, 27.0, 26.9 | 28.7, 27.5, 29.4 |
| | Tokyo's p99, ms | 97, 100, 98 | 100, 95, 97 |
| First (withheld vCPUs) | 160,000/s: missed, % | 31.5 (6.9), 22.2 (4.4), 2.0 (0.7) | 26.3 (4.0), 27.0 (6.0), 4.9 (0.5) |
| | 120,000/s: Tokyo's p99, ms | 106 (2.2), 124 (0.1), 99 (1.1) | 102 (0.2), ∞ (9.8), 98 (0.1) |
| | `bursts.toml`: New York's p99, ms | 60 (2.8), 70 (4.2), 60.5 (0) | 103 (5.4), 55 (0.5), 57 (2.0) |
| | `peak.toml`: the same | 45.0 (0), 186 (8.6), 46.3 (0) | 54 (6.0), 44.9 (0), 48.7 (1.6) |

**It stays.** With equal executors, as a deployment has, it landed more in all six pairs, 8% at the median. The testbed's plan hides that, because it gives New York more workers.

Tokyo's p99 at 120,000/s was 118 ms or more in 8 of the 15 runs of all variants with the division, and in none of the five quiet runs without it. By reading, Tokyo names Frankfurt's executors as its builders while both of New York's count as delayed. That is not traced.

## Not done

- **The network lock remains.** It is held for 2.6 us per intent instead of the 4.1 that an earlier profile showed on another machine, so it fills at about 380,000/s, or 280,000/s with caps. Decoding requests is only
  a quarter of it. The next step is a lock per link, which needs a socket per peer.
- **Tokyo as a builder for New York.** It would lower the other four's share from 70 to 60%, and cost those triggers 35 ms. Frankfurt would then have to wait 190 ms for the landing's report, close to its last chance to build,
  so an overload would add two builds to each of them.
- **One event per batch.** Events cost about 0.3 us per intent, and admission and explanations need them by key.
