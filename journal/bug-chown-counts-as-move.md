# A `chown` counted as a restore, and a restore under a running executor did not

Covers `chown_blocks_cold_start` and `one_chmod_beside_two_lost_disks`, which an independent tester (a model) found, and two cases that a model found by reading.

**How it showed.** After a `chown` or `chmod` of stopped directories, a cold start waited for a dead machine, or forever beside two lost disks. A backup that was copied over a running
executor, or swapped in during its recovery, counted as the original, so a refusal could be forgotten.

**Cause.** Only the change time of `identity` showed a copy in place, and a `chown` sets it too. An active executor therefore recorded that time again every 500 ms, with a sync, whatever had changed it.

**Fix.** The three control files have blocks allocated beyond their end. A copy in place truncates a file and so frees them, and a change of metadata does not. `location` also holds its own inode
number, and each start replaces it, so an older one differs even if it is written back without a truncation. The start claims the control files once. If they change afterwards, the executor exits
within 100 ms, and the end of a recovery does not record them. The comparison precedes any upgrade of the format, which replaces the control files.

**Cost.** 768 KiB of disk, and two more syncs per start. A file system without `fallocate` still uses the change time, and there a `chown` of a running executor now counts too.
A directory that 7eb1caa has left, and whose owner changes before the upgrade, counts as moved once.

**Tests.** `crates/quorate-storage/tests/location.rs`, `executor_exits_when_a_backup_is_copied_over_it`, `cold_start_keeps_a_refusal_after_a_chmod_and_an_overwritten_sector_of_the_last_log_write`.
