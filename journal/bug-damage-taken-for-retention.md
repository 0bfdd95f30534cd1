# After a repair, exports said that the retention may have dropped outcomes

The audit's scenario `damage_outcomes`, run by a model, showed it on a cluster without a retention: a complete export exited with 3.

**Cause.** Damage seals the last segment early by dropping its unused indexes, and the export took every segment with dropped indexes for the retention's work.

**Fix.** Only the segments that the retention has visited count.

**Test.** `damaged_records_are_quarantined_and_repaired_at_their_sequence_numbers`.
