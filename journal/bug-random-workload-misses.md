# The misses of the random workloads

**Found by** the random workloads. Their first 380 s ran once each on 7eb1caa, at 40,000/s on a quiet machine with 32 vCPUs. Each has 15.2 million intents, and none had a violation.

| Seed | Missed without an excuse | Slowest restart |
| --- | --- | --- |
| 20270109 | 150,743 (1.0%) | 21.6 s |
| 20270110 | 1,412 (0.009%) | 8.7 s |
| 20270111 | 54,490 (0.36%) | 47.4 s |

The faults around each period of over 1,000 misses were then repeated alone, in the simulator and on processes.

| Seed, seconds | Missed | Faults | Result |
| --- | --- | --- | --- |
| 09, 122 to 124 | 54,126 | A ledger outage of all five ends. | **Fixed in part**, see below. |
| 10, 192 | 1,403 | Ledger outages of two executors end. | Probably the same snapshot; not repeated on processes. |
| 09, 202 to 204 | 71,930 | Three executors restart beside two active ones. | The wait of a cold start, about 4 s. It keeps an id from landing twice, and stays. |
| 09, 13, 74 and 270 | about 3,000 each | A pause of all five ends. | The first 80 ms of triggers wait behind the pause's backlog. Alone, one repeated (1,928) and one did not. Open. |
| 09, 49 to 56 | 1,529 | Tokyo's links gain 77 ms while the ledger loses 30%. | By the delays, no time remains for a repeat after a lost copy. Not repeated on processes. |
| 11, 141 to 145 | 24,331 | Bandwidth caps end while us-east recovers behind them. | It repeats with the preceding cold start (26,811 to 76,356 in three runs), and hardly without (106). About 95,000 intents are still open when the caps end, and the only quorum falls behind while it finishes them and serves two recoveries. Open, [see below](#after-bandwidth-caps). |
| 09, 323; 09, 351; 11, 155 to 157 | 12,323; 1,595; 30,034 | A delay or a second power loss begins. | None repeats alone, nor do the first and the last on a preloaded history. Not traced. |

## On 0a8c98f

The same 380 s of the first seed and of a new one, three times each on a quiet machine. No run had a violation, and the testbed's emulator or ledger was saturated for 1 to 5% of each.

| Seed | Missed without an excuse | Contested misses | Slowest restart |
| --- | --- | --- | --- |
| 20270109 | 89,851; 83,229; 82,865 (0.55 to 0.59%) | 18,880; 18,282; 18,276 | 24.0, 14.3 and 14.8 s |
| 20270112 | 20,243; 23,468; 9,833 (0.06 to 0.15%) | 15,526; 15,540; 15,526 | 5.5, 4.5 and 5.5 s |

The periods of these misses were not traced, and the whole 30 minutes were not repeated.

## After a pause of all

In the simulator, pauses of 0.5 and 1 s cost no later trigger at 2,000 or 40,000/s. After one of 3 s, the triggers of the first 40 to 60 ms are rejected at both rates, and at 40,000/s another 2% of that
second's are refused. By reading, the rejection is `stale_feed`: the pin has expired, and the next is known only with the peers' first heartbeats. A rejected id stays unused.
The expected failure is `known_issue_first_triggers_after_a_pause_of_all_executors_miss`.

## After a ledger outage

**Causes.** Each executor loaded a new snapshot of the state, which takes 0.5 to 0.7 s. And all five had pinned a frozen slot throughout the outage, so 200,000
open intents were refused at the moment of its end.

**Fix.** A subscription resumes after the executor's newest slot, if that is at most 200 slots old. The default pin [expires](bug-frozen-default-pin.md) in such an outage.
The first fix alone did not help: one run missed 122,000. With both, one run missed 4,079.

**Cost.** The simulated ledger's feed has a new request, so the ledger is upgraded with the executors.

**Tests.** `second_state_subscription_continues_the_first` and `resumed_state_subscription_needs_a_snapshot_only_after_an_old_or_unknown_slot`.

## After bandwidth caps

One run of seconds 122 to 153 on b47fb7c, at the peak on a quiet machine, still missed 84,522 without an excuse. The following figures are from the simulator at a twentieth of the rate, one run each. us-east is down, and the caps last 6 s.

**Cause.** It needs neither the cold start nor the recoveries, only a quorum with little spare CPU time. Each of the three builds every intent, and now also closes, refuses and answers those of the outage.
At the profiled costs nothing misses after the caps. At 1.4 and 1.6 times those costs, the next 4 s miss as below, and nothing does without the caps.

| Attempt, applied while the quorum's replies are over 5 ms late | Missed of about 8,040 at 1.4 | At 1.6 |
| --- | --- | --- |
| None | 242 | 2,080 |
| The small batch of terminations, which now follows only the own backlog | 336 | 1,367 |
| No repeats of low urgency | 357 | 1,374 |
| Both | 129 | 790 |
| No repeats of low urgency, and no terminations | 78 | 1,189 |

None ends the misses, and the last three would withhold refusals for as long as a quorum is slow, so none was kept.
**Wrong guess:** that the look-ups of details, which list every unfinished intent, stall the sources. Only the recovering executors got any, about six each.
**Expected failure:** `known_issue_only_quorum_misses_while_it_finishes_the_intents_of_an_outage`.

## The restarts of up to 47 s

That run's logs were not kept, so this is an inference. Its only wipe ends at 340.6 s, when the stores hold about 13.6 million outcomes, or 2 GB. 47.4 s is 287,000 outcomes per second, and an
[earlier refill](release-figures.md#thirty-minutes-of-random-faults) under the same load took 55 s for 16 million, or 291,000 per second. A refill copies the whole history, and yields to the votes on its link.

A restart behind the caps takes as long as they last. It needs three replies, one of the three active peers is uncapped, and the others must each send the keys of the downtime and every unfinished intent over links that the votes fill.
One run of seconds 108 to 180 at a fifth of the rate, on a busy machine, showed that: us-east-2 had the uncapped peer's reply after 1.1 s, the first capped one's after 11.8 s, and was ready after 14.4 s.
