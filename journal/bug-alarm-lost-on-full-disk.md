# An alarm that was raised on a full disk was lost at the next exit

**Found by** an independent tester (a model): `alarm_lost_on_full_disk`.

**Cause.** Each alarm created a new file, which needs free blocks. The log is preallocated, so it recorded that block as followed, and no start scanned it again.

**Fix.** A start reserves the blocks in the file `alarms-spare`, which the first alarm overwrites and renames. Later alarms overwrite `alarms` in place.

**Cost.** 8 KiB.

**Test:** `alarms_are_stored_without_a_new_file`.

**Limit.** The list of landings that await a verdict has no fixed size, and still needs free blocks. On a full disk, an exit in the seconds before the verdict loses that alarm.
**Expected failure:** `known_issue_landings_that_await_a_verdict_are_stored_without_a_new_file`.
