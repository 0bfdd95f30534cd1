# A rollback that leaves no trace on the disk forgot a refusal

Covers a rolled-back block device, a `restic` restore directly after a crash, and a last log write with both copies overwritten.
**Found by:** reviews by a model, and by independent testers (models). With two peers unreachable, a refused id landed, or a stop was forgotten.

**Cause:** in all three cases the disk equals one whose executor went down a little earlier, and such a disk must count in a cold start.

**Fix** (`log/witness.rs`): the earlier arguments took the disk for the executor's only memory, but the machine's memory outlives the process. The log's writer copies each synced position to a file in `/dev/shm`
before it reports the sync. A start whose log ends before that position counts as restored, which `location` keeps until a recovery ends. The position is never ahead of a completed sync, so no crash
makes an intact disk look restored. The file's name has the cluster, the executor and the inode of `identity`, so an empty directory or an unmounted volume has another one.

**Cost:** one write to tmpfs per sync, and one page of memory per data directory until the next reboot. No format changes. A rolled-back disk that has lost nothing of importance now also waits for three active peers or every peer's reply.

**Rejected:** a witness on another disk survives a reboot, but makes every vote wait for a second device, and a snapshot of a virtual machine includes it. The peers already remember each executor's log position and incarnations, but the two that remain in these cases have heard nothing since the snapshot.

**Tests:** `tests/witness.rs` in `quorate-storage`, and `executor_whose_disk_is_rolled_back_without_a_trace_waits_for_the_holders_of_a_refusal` on real processes.

**Found in the fix,** by an independent tester (a model): `second_snapshot_escapes_witness`. A start on one snapshot lowered the position, so a rollback to a later one passed. A start on a restored or replaced
log now gives the witness a new random id, which `location` repeats. The test is `later_snapshot_has_moved_after_a_start_on_an_earlier_one`.

Another (a model) found `backup_of_2571404_forgets_refusal`. Such a backup has no `location`, and its copy has another witness, so it passed for a first upgrade. An activation now leaves an empty file in `/dev/shm`
that is named by the directory's path, and a log without a digest counts as restored beside it. The test is
`backup_of_an_earlier_release_has_moved_once_a_recovery_has_ended_at_its_path`.

## A backup of 2571404 after a reboot

The reboot removed that empty file, and the refused id landed again (one run on real processes, with an emptied `/dev/shm`).

**Fix.** An active executor of those releases rewrites `log/control` every second, so its modification time is long after its birth time. A copy has an earlier one, or about the same. The first start
marks such a directory as moved, before its upgrade writes to that file. A directory that was only formatted has no log segment, and is exempt.

**Cost.** A directory that was copied just before the upgrade now needs three active peers or every peer's reply, as any other copy does. An upgrade in place is unchanged.

**Limit.** A restore over the old files keeps their birth times. The newer `location` then shows it, unless the tool deletes that file or it precedes the upgrade. A file system without birth times shows nothing either.

**Test:** `copy_of_a_directory_from_before_the_location_has_moved_once_that_has_run`.

## What remains: the machine's memory is lost too

A stop is covered from the first sync of the log after it, which its confirmation does not [await](bug-resume-during-recovery.md). Otherwise only a reboot hides a rollback.

**Claim.** If all of A's state can return to an earlier time, and executors submit only their clients' transactions, then promises 1 and 4 cannot both hold.

**Proof.** D and E are off from before time t until time u.

1. In run 1, A loses power at t. B and C then decide nothing, and fail for good. At u, A, D and E start and get a request for x. They are a connected quorum, so promise 1 makes them land x.
2. In run 2, A runs on after t, and A, B and C refuse x, as promise 3 requires of a late request. B and C fail, and A's state returns to t. At u, A, D and E start and get the same request.

From u on, A, D and E have the same state, clocks and messages in both runs. They read the same blocks, because a refusal submits nothing. They therefore land x in run 2, after a client was told "refused". ∎

The same holds for a stop. It does not hold for `restic` or an erased write, which leave the inode of `location` or its content: [that fix](bug-refusal-precedes-renewal.md) covers them across a reboot.

Each way around the proof breaks a promise in a run without any rollback, so none was built. The schedules are in the simulator's `bare_quorum.rs`, and have two executors down.

| Defense | Broken promise | Schedule |
| --- | --- | --- |
| A refusal is answered only once four executors have synced it. | 3: a late intent is not recorded as refused, but stays `pending` until a fourth returns. | `refusal_is_answered_without_the_ledger` |
| Three executors anchor each refusal in a transaction of their own. | 3: it stays `pending` during a ledger outage. It also spends fees, and cannot cover a stop, which forbids sending. | The same |
| A start after a reboot needs three replies. | 1: a connected quorum lands nothing after a power loss. | `intent_lands_after_a_power_loss` |

Waiting for a fourth executor only while one is reachable breaks nothing, but does not help run 2, in which none is.

**Expected failure:** `known_issue_rolled_back_block_device_forgets_a_refusal`.
