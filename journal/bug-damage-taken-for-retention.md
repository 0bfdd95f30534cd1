# After a repair, exports said that the retention may have dropped outcomes

The audit's scenario `damage_outcomes`, run by a model, showed it on a cluster without a retention: a complete export exited with 3.

**Cause.** Damage seals the last segment early by dropping its unused indexes, and the export took every segment with dropped indexes for the retention's work.

**Fix.** Only the segments that the retention has visited count.

**Test.** `damaged_records_are_quarantined_and_repaired_at_their_sequence_numbers`.

## A second cause

In seed 8800362, a checkpoint passed a landing that the store lacked, without a retention. A repair round counted a peer that had sent a replica as one that lacks it, if the own record had become readable meanwhile. A
start's copy can do that. If the record is then damaged again before the round ends, the round drops it. Such a hash now leaves the round. On 5d389dce, the seed fails without that change and passes with it; later commits run another schedule for it.
Two scripted sweeps over the delays of the copy passed without the fix too, and were deleted. **Tests:** `repair_does_not_drop_a_record_that_is_damaged_twice`, `replica_that_is_damaged_again_during_a_round_keeps_its_record`, and the mutation `repaired-record-dropped`.
