# The misses of the random workloads (C7)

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
| 11, 141 to 145 | 24,331 | Bandwidth caps end while us-east recovers behind them. | It repeats with the preceding cold start (26,811 to 76,356 in three runs), and hardly without (106). About 95,000 intents are still open when the caps end, and the only quorum falls behind while it finishes them and serves two recoveries. Open. |
| 09, 323; 09, 351; 11, 155 to 157 | 12,323; 1,595; 30,034 | A delay or a second power loss begins. | None repeats alone, nor do the first and the last on a preloaded history. Not traced. |

## After a ledger outage

**Causes.** Each executor loaded a new snapshot of the state, which takes 0.5 to 0.7 s. And all five had pinned a frozen slot throughout the outage, so 200,000
open intents were refused at the moment of its end.

**Fix.** A subscription resumes after the executor's newest slot, if that is at most 200 slots old. The default pin [expires](bug-frozen-default-pin.md) in such an outage.
The first fix alone did not help: one run missed 122,000. With both, one run missed 4,079.

**Cost.** The simulated ledger's feed has a new request, so the ledger is upgraded with the executors.

**Tests.** `second_state_subscription_continues_the_first` and `resumed_state_subscription_needs_a_snapshot_only_after_an_old_or_unknown_slot`.
