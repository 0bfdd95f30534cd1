# The history checker

## Problem

A 30-minute run at 40,000/s has 72 million intents and about 108 million arrivals. Each intent needs all of its client
calls and arrivals in one place, and each distinct transaction must be rebuilt. The evidence is about 19 GB in memory,
and the checker may not trust anything that an executor reports.

## Grouping the evidence

| option | verdict |
| --- | --- |
| One hash map | 19 GB. Rejected on paper. |
| A sliding time window | The evidence that matters most is far apart: a second landing after a rollback, a reread half an hour later. Rejected on paper. |
| Several passes, each keeping one range of keys | No temporary files, but the reading time grows with the square of the run. Rejected on paper. |
| Partition by key into temporary files (chosen) | Linear, and parallel afterwards. 270 bytes per intent, which fit in the space that the executors' data frees. |

`check_benchmark 200` (8.0 million intents, 16 threads, a shared 32-core machine at load average 31, one run) took
10.5 s and added 1.3 GB to the process. The memory is one partition per thread, so it stays level up to 96 million
intents, where the partition count reaches its cap. With 32 threads on an idle machine it took 7.2 s and 2.5 GB, which
extrapolates to 65 s for 30 minutes at peak. A profile of a run with faults is flat: the certificates' paths take 12%.

## Rebuilding the bytes

- Signing again would cost 14 to 21 us per intent and need the private key. The ledger has verified the signature, so
  the checker puts that signature before its own message and compares digests.
- Partitions by key visit the slots in random order, so every slot's state must be at hand. The executors' persistent
  state costs 395 kB per slot (measured over 500 slots; the guess was 1 MB), or 1.8 GB for 30 minutes and growing with
  the run. The checker keeps only the oracles, the registry and the lookup table per slot, and computes an action's one
  position from the seed. Its tests build the reference bytes from full snapshots, so the two paths check each other.

## Minority submissions without reading votes

The first idea was a rule per fault: "a sender on the small side of a partition", "three executors down". It needs a
margin at both ends of each fault for votes in flight, and overlapping faults multiply the cases. The checker instead
computes earliest arrival times through a network whose links and nodes are down in known intervals. One algorithm
covers kills, pauses, three kinds of partition, late and wrong feeds, and slow and full disks. It also checks runs
without faults, because a submission faster than the third vote is impossible. Every fault has a *certain* interval,
used to accuse, and a *possible* one, used to excuse.

It cannot see a sender that ignores the votes and waits anyway. That needs a test that sees the votes.

## Late sends

- The deadline is not in the bytes, and a redundant bot can send equal bytes with a later one. A sender may know either
  request, so the latest deadline among requests with equal bytes applies. A re-pin's deadline does not: its bytes differ.
- From outside, a write interrupted by a pause looks like a queue that was flushed after it. Only the number differs,
  so more than 1,024 per pause are violations.
- On a busy machine the emulator itself holds a submission for milliseconds. That is injected delay too, and the emulator
  measures it. Such sends are counted and shown, not hidden.
- A stall is subtracted before the injected delay is looked up. The other order gave false reports (`soak.md`).

## Rejected triggers

A trigger that every executor declined has no outcome anywhere. Resending all of them in the drain would turn each into
`refused`, but an overload run has millions. A fourth status would break `intent_count = submitted + refused + pending`.
They count as refused, `rejected_count` says how many, and the checker verifies that nothing was sent for them.

## Clocks on separate machines

A median or the fastest ping gives one offset for the run, which a step makes wrong for part of it, with no bound on the
error. Each ping gives a hard interval instead; intersections over 2 s are tight, and an empty intersection is a step.
The generator's own clock cannot step, because it is monotonic from the start.

## Excuses that reached too far

Falsified histories passed the checker of fdfd5ff in six ways. `tests/checker/excuses.rs` keeps each.

| Falsification | Cause | Now |
| --- | --- | --- |
| A send 750 ms late, seconds after a `ledger_delay` of 3,000 ms | The delay was subtracted from every arrival near the fault, even if that put the send before its trigger. | A delay counts only if the implied send lies in the fault and after the request. |
| Misses under a delay of 1 ms | Any fault removed its targets from the quorum. | A slowing fault adds its worst delay to the floor. A cap removes an executor only below an even share of 1,000 bytes per intent. |
| Executors that never become ready | `/readyz` ended the excuse, so the executor judged itself. | The excuse ends after 10 s in which a recovery was possible. |
| A late send during another executor's stall | The emulator reported one maximum per 250 ms. | It reports each late delivery by sender, merged over at most 5 ms. |
| A late or second version that the emulator dropped | Only the ledger recorded submissions. | The emulator records what it drops, and every check applies to it. |
| More than 100 late landings | Only a list existed. | `late_landing_count`, which no stall or pause reduces. |

One change goes the other way, and only for misses: `feed_lag` and `corrupt_input` now last until their effects end, one
delay or two slots after the fault is undone. The safety checks still use the recorded end.

`check_recorded_run.py` (commit fdfd5ff) was a fourth checker with its own decoders of the private file formats. The history
checker covers each of its checks but one, that a minority answers only `pending`, which the audit has. It was removed.

## Signatures in batches

Since a benchmark's ledger stopped verifying, single verifications were over half of the checker's time. A batch gives no verdict
until it is full, but the check of an intent needs one at once. So each partition is checked as if every signature were valid, while
the signatures collect in batches of 512. Only if a batch fails is the partition checked again with single verifications. The rules
are now the ledger's, ZIP 215, under which both ways agree.

`check_benchmark 5` (200,000 intents, dev profile, six CPUs of a machine at load average 78), three alternating runs:

| | Check, s | CPU time with the signing of the input, s |
| --- | --- | --- |
| Singly, with aws-lc-rs | 5.7; 3.8; 2.6 | 17.2; 18.8; 17.5 |
| In batches | 1.8; 2.1; 1.4 | 10.5; 10.6; 10.9 |

That is 36 us less per intent.
