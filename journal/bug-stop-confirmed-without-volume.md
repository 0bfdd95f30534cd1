# A stop that an executor confirmed without its data volume was lost

**Found by:** an independent tester (a model). Three confirmed, one of them in an empty directory. Its real disk then started with the other two executors, and an intent landed.

**Cause:** an empty directory takes no incarnation while it waits, so nothing shows that the real disk has missed something.

**Fix:** an executor on an incomplete or copied directory applies the stop, but answers 503 until three peers know its incarnation. Any cold start of another disk then meets one of them.

**Cost:** `quorate stop` does not count such an executor.

**Tests:** `executor_without_its_data_volume_applies_a_stop_but_does_not_confirm_it`, `executor_that_is_refilling_its_disk_confirms_a_stop`.
