# A refusal could be lost without a trace just after its answer

**Found by** a model, as the limits of two earlier fixes.

**How it showed.** With two peers unreachable, a refused id landed after either of two faults. The executor crashed within 100 ms of the first refusal after a snapshot, which `restic` then wrote back. Or both copies
of the last log frame were overwritten, which looks like a torn write. The [witness](bug-rollback-without-a-trace.md) covers both only until a reboot.

**Cause.** The only evidence of a lost last write lies outside it, and `location` was renewed some time after the answer.

**Fix.** A refusal counts as synced only after a renewal that began after its sync. Any snapshot without it then has an older `location`. The file also holds the log's synced
position, and a log that ends before it counts as moved. An answer needs that of a quorum, so every three disks include one that has the refusal or knows that it is stale. A stop renews the file before it is confirmed,
unless the disk is full. Votes and landings do not wait, although they share the frame.

**Cost.** A refusal's answer takes two more syncs, and waits for a renewal in progress and its pause of 20 ms. Under constant refusals there are up to 50 renewals per second instead of 10. An executor that cannot write `location`,
as on a full disk, confirms no refusal and logs that. No format changes: 6ec0838 left the new field zero.

**Found in the fix,** by an independent tester (a model): `failed_renewal_holds_refusals`. Without free inodes, landings went on and refusals stayed `pending`, while `status` showed no problem. The process now exits
after 15 s of that, as after any failed write. The test is `executor_exits_when_a_refusal_keeps_waiting_for_a_renewal`.
In one run on ext4, three such executors exited after 15.2 s and failed to start until inodes were free. They then started without the other two, and kept every answer.

**Undone.** The closes first waited instead of the outcome, which also covers the outcome stream. That delayed the refunds near a cap, and a simulated burst then filled 12 of 30.

**Rejected.** Renewing in the log's writer would delay the votes of the same frame.

**Tests.** `refusal_waits_for_a_renewal_of_the_location`, `overwritten_sectors_in_both_copies_of_the_last_frame_are_not_a_torn_write`, `snapshot_from_before_a_renewal_is_a_restore_even_without_a_truncation`.

**Limits.** The outcome stream shows a refusal without waiting for the peers. If no call has got it, its closes have only the renewal that follows each at once, and the witness. On a file system without birth times, a later
`location` can reuse the inode of the snapshot's, which can hide a restore without a truncation. A renewal can also replace a `location` that a restore under a running executor has just written. The log's frames after the restored
ones then show the gap.

## A refusal that only the stream has shown

**Narrowed, and still open.** An idle executor renewed nothing, so a snapshot of any age could hide the first close after it. It now renews every 10 s, which costs two syncs. The snapshot must therefore be from the last 10 s
before the power loss, or the last second while outcomes arrive. **Test:** `idle_executor_renews_its_location`.

The disk at risk is that of any executor that closed, so the streaming executor's own renewal does not help. Making closes wait was built and undone, as above. Making the stream wait for a quorum's renewals
was not built: a cut-off executor would hold back every later landing and its exports.

**Expected failure:** `known_issue_outcome_stream_waits_for_the_renewals_of_a_refusal`.
