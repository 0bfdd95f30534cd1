# An alarm that was raised on a full disk was lost at the next exit

**Found by** an independent tester (a model): `alarm_lost_on_full_disk`.

**Cause.** Each alarm created a new file, which needs free blocks. The log is preallocated, so it recorded that block as followed, and no start scanned it again.

**Fix.** A start reserves the blocks in the file `alarms-spare`, which the first alarm overwrites and renames. Later alarms overwrite `alarms` in place.

**Cost.** 8 KiB.

**Test:** `alarms_are_stored_without_a_new_file`.

## The landings that await a verdict

**Found by** the first fix's author (a model). That list also needed a new file, so an exit in the seconds before the verdict lost the alarm of a theft with an intent address.

**Fix.** A start allocates the file `pending-landings`, which holds two copies of the list. A write overwrites them in turn, and the one that counts last. The `unknown-landings` of an earlier release counts until the first write.

**Cost.** 776 KiB, and two more syncs at the first start. A write takes two syncs, as before. On a copy-on-write file system it still needs free blocks, as the log does.

**Tests:** `landings_that_await_a_verdict_are_stored_without_a_new_file_or_block`, `landings_that_await_a_verdict_survive_a_torn_copy`, `landings_of_an_earlier_release_count_until_the_next_write`.

## A `clear-alarms` that failed

**Found by** a model, by reading. It cleared the memory before its write. After a failed write it reported an error, but `status` showed no alarm until the next start.

**Fix.** The memory is cleared after the write. **Test:** `failed_clearing_keeps_the_alarms`.
