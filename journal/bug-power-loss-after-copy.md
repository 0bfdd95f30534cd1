# A power loss shortly after a copy destroyed the copied outcomes

**Found by** an independent tester (a model): `power_loss_after_copy`.

**How it showed.** Data directories were copied to larger volumes and started, and the power failed 8 s later. Full segments had 0 bytes: 262,144 ids got 503 for good, or the cluster never started.

**Cause.** The start verified the copies in the page cache, and synced only the files that it writes itself.

**Fix.** A directory that has moved or has no `location` is synced file by file, with the directories above it. So is each segment and run that a start verifies, which covers a partial restore.

**Cost.** That start waits until the copy is on the disk. `syncfs` would also wait for every other file on the volume.

**Test:** `start_syncs_a_whole_copy_and_each_restored_file`.
