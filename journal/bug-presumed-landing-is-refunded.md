# A landing was refunded after its other voters had lost their disks

**Found by** the simulator's seed 91002331, in which a voter counted 12 of 13, and by seed 92001607 with the retention's grace. It was not shown on real processes.

**Cause.** A voter's node omitted a landing, and the peers' blocks trailed, so the intent left its retention without an outcome. Its charge was then [presumed](bug-cap-counts-too-much.md), and
refunded because no peer's report had it. That rule relies on another voter's having counted the landing, but those had lost their disks or logs. The peers saw the landing and lacked its charge; the voter had the charge and lacked the landing.

**Fix** (`shard/voting/charge_inquiry.rs`). Such an intent stays in memory, and so in the log and in the replies to recovering peers. Once a peer's spending report shows that it has followed the expiry, the voter asks it for the
outcome. The charge is presumed only after a quorum has had none. The wait ends with the period, as a presumed amount would. No message or record has changed.

**Failed.**

- Asking alone left seed 92001607 failing: a peer that reads a backlog of blocks drops the outcome before the next query. A trailing peer now also gets the charge.
- Without the grace, that seed still failed. The peers had counted the landing, but lacked others, so their sums hid it. A trailing peer now acknowledges the outcome, and is asked at once.
- The longer life of an intent made seed 34002334 count 5 of 4. A refilled executor had adopted a landing whose outcome was dropped, and then got its notice. Notices for ids outside the retention are now ignored.

**What remains,** by reading: a peer knows a landing's details but not its charge, and drops the outcome while the only voter with an intact disk is cut off. The documented limit of a lost disk covers that amount.

**Cost.** A cut-off executor keeps its capped slot-bound intents until it returns or the period ends, and shows their charges as reserved instead of spent. Their queries take tokens of the retry budget.

**Tests** in the simulator's `bookkeeping.rs`: `voter_whose_node_omits_a_landing_counts_it_although_the_other_voter_has_lost_its_disk`, which counts 0 of 2 without the fix, and
`charge_that_has_left_the_retention_in_a_partition_ends_with_that_period`. Two earlier tests expected a cut-off voter to show the charge as spent, and now accept it as reserved.

## The random seeds and the retention's grace

All seeds used to run without the 16 slots of grace that the product has. Now the odd ones have it, with the same random draws. The even ones stay without it, because more of their intents meet the floor.
Seeds that have failed once run with both settings. Of 4,000 seeds with the grace, only 92001607 failed before this fix.
