# The last misses after a restart without margin

## Problem

`restart-without-margin.toml` missed 1,700 to 2,300 triggers with a quorum. The checker counts a miss from the first success of
`/readyz` on, so all were fired after that.

## The cause: admission took an outage for a queue

We guessed that the restarted executor stalled on the outage's 120,000 unfinished intents. A print of each miss showed otherwise: all
3,744 of one run were *rejected*, in the 200 ms after the executor was ready.

During the outage no request gets a certificate, so the measured queue is the whole window. One burst that congests a quorum then
begins an overload, which had rejected 80,728 triggers in that run. Its prediction stays at the maximum until the outage's requests expire.
The simulator showed this only when two executors were dead and a third lost power (139 rejections).

| Option | Result |
| --- | --- |
| Reset the estimator when a peer becomes active. | Not built. A distant ingress hears of that up to 115 ms later, and rejects until then. |
| Measure only while the path is congested. | Not built. On a busy machine it always is. |
| **A window without any completion discards the measurements.** | 139 to 0 in the simulator, by itself. |
| **A request completes when a quorum has voted, whatever for.** | Not measured by itself. It replaces the rule of equal checks, and covers an outage of only the actions that read prices. |

Restored intents now also take their first step in turns, instead of all in the pass after the activation. That follows from the wrong
guess, and was not measured by itself.

## The time to ready

Without those rejections the outage leaves 123,000 unfinished intents instead of 60,000. The first quiet run had no miss with a quorum,
but was ready only after 1.93 s: 0.88 s to open the directory, 0.44 s for the ledger's snapshot, 0.58 s for the copy, and 0.02 s to activate.

- **Page faults** were 70% of the opening. One thread touched the heap, at up to 7 ms per huge page in a virtual machine. Four threads
  take 0.40 s instead of 0.85 s for the 384 MB (medians of six alternating runs of a separate program, on a busy machine).
- **The snapshot** is now read while the directory opens. The copy starts 27 ms after the opening, instead of 440 to 640 ms.
  Choosing the incarnation without the feed would gain the same, but changes the rule that a cold start's safety rests on.

Not done: a restored intent takes about 2.5 KB, like a live one, although it needs only a key, an expiry and a summary.

## Variations in the simulator

Three variants had landed nothing for 5 s or more after the restart. That was the simulator's own disk: it took up to 200 ms for every
imported page, which is the rate at which outcomes arise. Under load an outcome now costs 2 µs.

Each row is one run at `--scale 1`.

| Topology, rate | No margin because | Restart | Ready after, s | Missed afterwards |
| --- | --- | --- | --- | --- |
| `atlantic`, 40,000/s | eu-central has wrong prices | eu-west-2 | 0.75 | 0 |
| `atlantic`, 60,000/s | the same | eu-west-1 | 1.21 | 0 |
| `atlantic`, 40,000/s | eu-west has wrong prices | us-east-1 | 0.97 | 0 |
| `global`, 40,000/s | us-east has wrong prices | eu-central-1 | 0.76 | 0 |
| `global`, 40,000/s | eu-central has wrong prices | us-east-2, wiped | 1.06 | 0 |
| `atlantic`, 40,000/s | eu-central is dead | eu-west-1, a cold start | 3.35 | 0 |
| `global`, 20,000/s | us-east has lost the ledger | ap-northeast-1 | 1.68 | **567** |

**The last row is open, and avoidable.** While Tokyo is not active, the newest slot that a quorum holds is that of the cut feeds. The
default pin stays there until each ingress hears of the return, which takes 75 ms to us-east and 115 ms to eu-central. Until then
us-east's triggers name a stale slot, and eu-central rejects its own. Counting a recovering peer's feed for the pin would end that.

## After a cold start

In the simulated `two-executors-fail.toml`, the only misses after a quorum was ready were Tokyo's, in the first milliseconds after the power
loss's recovery. An SDK took its pin only from ready executors, so a bot that had not yet heard of one named a slot from before the outage. It
now follows the recovering executors while none is ready.

## Real processes

Three runs at 6716c77 on 32 cores. The host took 3.8 CPUs from the first, whose generator and emulator were saturated.

| Stolen CPUs | 3.81 | 0.03 | 0.01 |
| --- | --- | --- | --- |
| Missed with a quorum | 1,886 | 0 | 0 |
| Missed from 2 s after the restart | about 25,000 | 0 | 0 |
| Ready after, s | 2.75 | 1.31 | 1.12 |

**`two-executors-fail.toml` is still open.** One run, with 0.75 stolen CPUs, missed 1,842 with a quorum. Eight were at the kill of
eu-central. The other 1,834 were in the second in which the cold start ended, in all three regions, and equal 46 ms of triggers. They were
not traced. The simulator misses none there, so the stale pin was not their only cause.

## With epochs: the start copied everything two or three times

The first run on the code with epochs missed 537,078 triggers on a quiet machine, against about 220,000 before. All were excused, because the executor was not
ready, so the report showed no miss with a quorum. The simulator showed nothing either: its copies are too short to meet a change.

The outage leaves 180,000 unfinished intents. Their bytes expire after 4 s, and their refusals then remove the dead member, just as it restarts. A copy counts only for the in-sync
set under which it was requested, so the start finished a useless copy and began another. That one was longer, and the backlog meanwhile made a live member slow enough to be removed too.

Each row adds to the one above, except where it says otherwise. The machine had a load near 100.

| Change | One copy, s | Ready after, s |
| --- | --- | --- |
| None | 1.9 to 2.4 | 5.0, 6.5 |
| Importing 8,192 intents per pass of the shards instead of 256, and no removal of the starting member for 4 s | 1.8 to 3.3 | 8.2 |
| In place of the second: **no change of the set for 4 s while any executor is starting** | 2.1 to 2.3 | 5.2, 5.0 |
| **A copy ends as soon as the set changes** | 1.3 to 2.0 | 2.6 |
| Not kept: sources at normal priority; no pacing; both | 1.4 to 2.0 | 2.6; 2.8; 2.9 |

**Wrong guesses.** The restarted process used only 1.2 CPUs, so I blamed the wait for the shards after each frame, and then the sources' low priority and the pacer. None had a clear effect.
An import now has 1,024 intents, because the set is checked once per import. A source still lists a batch's members one by one, and all four send the same intents.

### At 7b7d74a6

Two runs of a release build on 32 vCPUs without AVX-512, with nothing else on the machine. Neither had a violation.

| Stolen vCPUs | 0.04 | 1.30 |
| --- | --- | --- |
| Ready after, s | 2.33 | 7.09 |
| Missed, of 800,313 | 255,268 | 457,132 |
| Missed with a quorum | 8,957 | 16,904 |

**The quiet run halves the 537,078, but is still worse than before epochs**, when about 220,000 missed and all were excused. The workload expects no miss from 11 s on.
The quiet run missed 9,079 in second 11 and 5,331 in second 12. The other still missed about 41,000 in second 14. Neither run was traced, so it is not known whether the host caused that slow start.
