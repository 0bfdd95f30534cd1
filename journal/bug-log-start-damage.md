# Damage to the start of three logs ended the cluster

**Found by:** An independent tester (a model). All five outcome stores were intact.

**Cause:** without a progress record before the gap, no followed slot was known that does not rely on lost records, so the disk became incomplete.

**Fix:** each progress record carries a `Checkpoint`, which is read *before* a sync of the store and so relies on the store alone. Any intact
progress record then makes the damage an ordinary gap.

**Cost:** log format 4. It does not help a log that an earlier version wrote, a disk whose first checkpoint is still to come, or a cluster that
the bug has already stopped: that version replaced the progress, and nothing shows any more that the store is whole.

**Tests:** `damage_to_the_start_of_three_logs_needs_every_executor`, `gap_before_every_progress_record_falls_back_to_the_checkpoint`.

**Open, and no fix exists.** 2571404 answered such damage by logging a default progress and deleting the old log. It logged the same record after dropping outcomes that it could not name, and a
refill that was interrupted has it too. The three disks can have equal bytes, and two of them lack answered outcomes, so none may count in a cold start.
**Expected failure:** `known_issue_whole_store_whose_progress_2571404_has_reset_is_complete`.
