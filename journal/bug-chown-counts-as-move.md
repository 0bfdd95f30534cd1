# A `chown` counted as a restore, and a restore under a running executor did not

Covers `chown_blocks_cold_start` and `one_chmod_beside_two_lost_disks`, which an independent tester (a model) found, and two cases that a model found by reading.

**How it showed.** After a `chown` or `chmod` of stopped directories, a cold start waited for a dead machine, or forever beside two lost disks. A backup that was copied over a running
executor, or swapped in during its recovery, counted as the original, so a refusal could be forgotten.

**Cause.** Only the change time of `identity` showed a copy in place, and a `chown` sets it too. An active executor therefore recorded that time again every 500 ms, with a sync, whatever had changed it.

**Fix.** The three control files have blocks allocated beyond their end. A copy in place truncates a file and so frees them, and a change of metadata does not. `location` also holds its own inode
number, and each start replaces it, so an older one differs even if it is written back without a truncation. The start claims the control files once. If they change afterwards, the executor exits
within 100 ms, and the end of a recovery does not record them. The comparison precedes any upgrade of the format, which replaces the control files.

**Cost.** 768 KiB of disk, and two more syncs per start. A file system without `fallocate` first kept the change time, so there a `chown` of a stopped executor counted. Each start now sets the modification
time of `identity` instead, which shows any backup from before that start, and `location` shows any later one. Only a file system without birth times too keeps the change time
(`known_issue_change_of_metadata_is_no_move_without_birth_times`).
A directory that 7eb1caa has left, and whose owner changes before the upgrade, counts as moved once.

**Found in the fix,** by an independent tester (a model), on real processes:

- `restore_without_truncation`: `restic` overwrites without truncating, so a snapshot from the same run kept every sign, and a refused id landed. The executor now replaces `location` directly after a close,
  a refusal or a stop, at most every 100 ms, and every second while its store grows. Each replacement takes two syncs off the path of a vote. A crash before the first
  replacement still hid the restore, until [a refusal had to wait for it](bug-refusal-precedes-renewal.md).
- `interrupted_upgrade_counts_as_move`: a crash between the preallocation and the new record looked like a move. A record of the inodes alone now precedes the preallocation.
- `backup_counts_as_move_without_fallocate`: on ext3, a hard link to a running executor's files looked like a restore. There the executor records a new change time again.

**Tests.** `location.rs` and `without_fallocate.rs` in `crates/quorate-storage/tests`, `executor_exits_when_a_backup_is_copied_over_it`, `cold_start_keeps_a_refusal_after_a_chmod_and_an_overwritten_sector_of_the_last_log_write`.

## A machine id that could not be read

**Found by** a model, by reading. Each renewal read `/etc/machine-id` and took a failure for an empty id. A process with one free descriptor recorded that, so its next start counted as moved.
No loss followed. The id is now read once. A failed read of `location` no longer passes for an intact one either. **Test:** `renewal_with_too_few_descriptors_is_no_move`.

## An interrupted upgrade to format 5

**Found by** an independent tester (a model). The upgrade replaced each control file, and only the end of that start recorded the new inodes. A start that ended earlier left a directory that counted as moved.

**Fix.** Control files are upgraded in place. Where `location` depends on the times of `identity`, a record of the inodes alone precedes that. **Test:** `upgrade_of_the_format_is_no_move_wherever_it_ends`.
