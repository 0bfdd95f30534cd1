# Up to 5/3 of a cap lands under concurrency (fixed) or faults (open)

**Found by** the design itself ([spending-limits.md](spending-limits.md)). Each executor votes for at most one cap, and a landing needs three of five votes. Each
reserved concurrent intents in its own order, so their quorums could exceed the cap, or split so that all were refused.

**Fix.** Near a cap, an executor decides only after the sequencer has, which is the most central executor that it does not suspect. It thereby reserves what the
sequencer has admitted. It still applies the cap to its own count, so the bound of 5/3 holds whatever the sequencer does. It stops waiting when its vote would be too late.

**Cost.** An intent is near a cap if it and the open reservations take over 1/16 of the remainder. Its votes then wait up to one more delay between regions, and
in `global` it still lands within 150 ms. Without us-east, Tokyo's intents need 231 ms instead of 122. Any other intent with a charge takes the meter's lock once more, and one without a charge nothing.

**Failed.**

- Following the sequencer's refusal outright let one executor with a wrong count refuse for all. Its refusal now only delays a vote that the own count permits.
- Waiting for a readable vote of the sequencer cost a round trip if it built other bytes or its vote was lost, and with us-east corrupt, Tokyo's intents missed
  (`divergent_sequencer_misses_intents`, by an independent tester, a model). A divergent executor is now no sequencer, an unreadable vote counts, and so does a peer's
  once the sequencer's is overdue. Counting a peer's vote at once landed 102 of 90. A compact vote reaches every intent with the
  same four bytes of key, so two such intents that are open together near a cap are not ordered: the simulator, whose keys collide on purpose, landed 33 of 30.
  Their votes can also make the sequencer look divergent for 2 s. This is open: `known_issue_simultaneous_intents_with_one_key_prefix_exceed_a_cap`.
- A fixed margin of 20 ms for the last vote missed intents on slow disks, because two syncs are in series (`slow_disks_miss_near_cap`, by the same tester). It now includes the recent sync time.

**What remains.** The order holds only while the executors agree on the sequencer and know its earlier votes. Take a cap of 3, and five intents of 1, each voted by another
three consecutive executors of a ring while the other two are cut off. Each executor sees three intents. It cannot tell this run from one in which the other two do
not exist, and there its vote is needed for the third to land. So a vote that rests on its executor's own count either exceeds the cap or refuses intents that fit it.

A new quorum would have to merge its members' reservations and landings by key before it votes, since sums cannot be merged: a view change, with a log of
all charges that some executor may lack. That was not built. An operator who needs a hard limit can configure 3/5 of it.

**Tests.** The simulator's `sequencer.rs`, and `known_issue_changing_quorums_exceed_a_cap`.
