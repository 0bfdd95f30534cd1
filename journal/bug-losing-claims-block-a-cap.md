# Losing claims blocked a cap without a fault

**Found by** an independent tester (a model). Redundant bots sent each id to two executors. Near the end of a cap, up to 108 of 1,000 units stayed blocked for the period, in 5 of 20
tokens, and intents that had room were refused as `period_limit_exceeded`. No cap was exceeded. The same traffic blocked 1 to 6 of 150 units in 10 of 24 simulated runs.

**Cause.** Only the grant of a *higher* claim released a reservation. A higher claim that never got a grant was spent by its one or two holders, and the comparison was expected to drop it.
But the comparison sees units, not claims. A retry reuses the units of the claims that it replaces, and near a cap other intents claim the same units. Three executors then had a unit
through two or three losing claims, which looks like a landing's unit.

The first guesses were a lost report of the higher grant, a wait for late messages that was too short, and the adoption of a claim without a reservation. The traces that we read showed none of them.

| Option | Result |
| --- | --- |
| Any grant releases the other claims | Unsafe: the holders of each of two granted claims can release theirs. It is the mutation `any-grant-supersedes`. |
| Release a claim that three executors say they will never reserve | The promise would have to survive a lost disk. |
| Name the claims in the comparison's reports | Each holder would keep its claim until the expiry, and the rules for checks and restarts would change. |
| Choose units that no losing claim has | Concurrent claims overlap before anybody knows which lose. |
| **The holders of the granted claim report that they have spent it** | Spent units are already durable, and are copied by a start. A quorum of reports releases the version's other claims. |

With the reports alone, 3 of 128 simulated runs still blocked units. Frankfurt often sees a landing before Tokyo's rival claim arrives, so it had spent the granted claim without a report, or had
spent a claim that was then superseded. Past half of a cap, an intent outside a batch now keeps its reservations undecided until its late messages have arrived. After that none of the
128 runs blocked a unit, and the tester's script passed twice.

**The model** (`cap_reports` with `spent_claims`) gives a counterexample if two reports suffice, if a report outlives its incarnation, or if an executor reports a reservation that it has copied.
The last came from our first version of the model; the product reports only what the process has reserved and synced. It has no violation in 3.8 million states with a disk fault after the landing.
A search with a disk fault at any time did not end in 500 s.

**What remains.** A report that is lost, or over 2 s late, leaves the claim to the comparison as before. So does a rival that arrives after the landing of a batch. The units stay blocked only if a
third executor then spends them for another losing claim within about 4 s.

**Faults still blocked units.** A restart spends a landing's undecided reservations, and a start unites its sources' spent units. With kills, rollbacks, wipes and partitions while a cap filled, the tester's
trials blocked 1 to 213 units of 1,000 or 1,600 in 18 of 24 cases after the fix, and exceeded no cap. Other seeds before it blocked some in 60% of 64.

**The price.** For about one round trip after a landing, an intent that no longer fits waits as it does behind any reservation, and is refused only then.

## With restarts

**Wrong guess:** that a start spends every claim that it restores. We added an outage of 800 ms to the simulator's test, and removed one step at a time. Those removals are unsafe, and served only to find
the cause. Each cell has the runs of 40 that blocked units of a cap of 150, and the units in all.

| Variant | One executor killed | Two killed | All five killed |
| --- | --- | --- | --- |
| Unchanged | 23, 92 | 40, 255 | 40, 875 |
| A start restores no reservation | 23, 92 | 40, 255 | |
| Logs and copies omit the undecided units | 23, 92 | 40, 247 | |
| A known loser is released, not spent, when the reports fail | 22, 87 | 31, 150 | |
| A start copies no spent units | 1, 2 | 2, 3 | |
| **Every landing outside a batch waits for late claims** | **0** | **0** | 40, 518 |
| That, and logs and copies omit the undecided units | 0 | | 0, but the checkers fail |

Wipes of one or two disks had the figures of the kills, in the first row and with the fix. Partitions of one or two executors blocked nothing, nor did kills of one or two without redundant bots.

**Cause.** Below half of a cap, a landing did not wait for late claims. Frankfurt's two executors spent a claim that the others released a moment later. The comparison drops such units after about 4 s, but
a start within that time copies them, and is their third holder. It must copy them: its own disk may have been the third holder of a granted claim.

**Fix.** The wait no longer depends on the cap's usage. It only delays the step from reserved to spent, and no rule for a release has changed, so neither has the model.

| On real processes | Without the wait | With it |
| --- | --- | --- |
| The tester's trials with wipes, rollbacks and partitions of a minority: trials that blocked units, and the units | 12 of 20, 280 | 3 of 20, 43 |
| With all its faults, which include kills and power losses of any executors | 23 of 40, 1,518 | 14 of 44, 791 |
| An executor's CPU time in us per intent, with the mix of `surge.toml` at 25,000/s, in alternating runs of debug builds on a busy machine | 72.5, 74.4, 71.4 | 73.7, 75.8, 72.1 |

No trial exceeded its cap. The script's faults depend on timing, so the columns had different ones. Its remaining blocked units were not traced.

**Still open.** Logs and copies have undecided units as spent, and the log has no record of a release or a drop. So a replay spends every losing claim since the log's last checkpoint, and executors that start
together copy each other's before any comparison. That is the expected failure `known_issue_restart_of_all_executors_spends_the_losing_claims_in_their_logs`. By reading, a single start also keeps a loser
that two sources have undecided at that moment, or have spent in a batch or for lack of reports.

| Option, none built | What it needs |
| --- | --- |
| Log releases and drops | Shards and the router both append spent units. A drop that is logged after a later spending of the same unit would lose a landing's unit. |
| Log and copy undecided reservations with their intents | A start has no tally, so the peers would have to keep the grants of finished intents. |
| Any executor that knows the grant reports the claim as spent | Unsafe unless it first reserves the units, which another intent may have got since. It changes the model. |
