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

**Faults still block units.** A restart spends a landing's undecided reservations, and a start unites its sources' spent units. With kills, rollbacks, wipes and partitions while a cap filled, the tester's
trials blocked 1 to 213 units of 1,000 or 1,600 in 18 of 24 cases after the fix, and exceeded no cap. Other seeds before it blocked some in 60% of 64.

**The price.** For about one round trip after a landing past half of a cap, an intent that no longer fits waits as it does behind any reservation, and is refused only then.
