# A restore that combined the files of two histories landed ids twice

Covers `restore_keeps_foreign_index` and `restored_store_keeps_newer_log`. An independent tester (a model) found both, also on 2571404.

**How it showed.** After backups were copied into refilled directories, or only `outcomes/` was restored, the executors were active without some landings. With the other two down,
20 of 20 resent ids landed again.

**Cause.** A refill gives the same sequence numbers to other outcomes, and every checksum still holds. Nothing tied an index run to its segments, and only a count tied the log to the store.

**Fix.** A segment's digest is a sum with one term per key and sequence number, so a run gives it too. The file `manifest` has each segment's digest and a stamp (inode, length,
modification time) of each file that the store has written or verified. A start verifies every file with another stamp: the run must list exactly the intact records of its segments. Each progress record is
logged with the digest of the whole store, which the next start compares. A foreign run beside segments that match the log is rebuilt, so three such disks start. Any other difference is a loss that
the disk cannot name: it keeps every record, and copies all outcomes from three active peers.

The same kind had three more cases. The segments' time ranges, by which exports skip, moved into the manifest. The store's control file names its epoch, so a foreign file `epochs` validates
no cursor. A log segment in which the truncation falls inside a record is corrupt; before, it replayed as an empty log.

**Cost.** The first start after a copy or after the upgrade reads the whole store: 4.5 s for 20 million outcomes, against 0.08 to 0.10 s for an ordinary restart (a development build, on a
machine with a load of 86 on 32 cores). Each segment and each merge add two syncs. The format version stays 4: 7eb1caa ignores the new file and fields.

**Rejected.** A store id misses two histories that continue one backup. An epoch id in the log would make one flipped bit in `epochs` a lost disk. A digest in each segment's header
does nothing for existing segments. Starting any mixed disk with the replies of all peers is unsafe: the stores have nearly the same order, so one mistake on all of them can lose the same key.

**Undone.** A log without samples beside a `location` that does not match first counted as a loss too. A tester (a model) rolled an upgrade back with `cp -aT` and repeated it, and all five
disks became incomplete (`second_upgrade_ends_cluster`).

**The first fix compared samples,** about 256 per run and 64 per log. It skipped unreadable ones, and ids landed twice again (`short_foreign_segment_passes`, by a tester, a model). Two histories
that differed only between the samples passed too. After such a start, 3 of 7 recoveries never ended (`mixed_segment_hangs_recovery`, by an independent tester, a model), because an import
waited for a run that nobody rebuilt. A read that finds another key under an index entry now ends the process, and makes the next start verify that run.

**Found in the fix.** The random test failed on one of about 16,000 mixtures: another history's sparse segment with a damaged header passed as a damaged own one, and a record that only the
other history had dropped read as absent. A segment that does not match its digest beside an unchanged run now has every missing record quarantined. While looking for that cause, a model
saw that a gap in the log could keep a progress record and lose the digest, which was a frame of its own. Both are now one append.

An independent tester (a model) found `copy_after_retention_counts_as_loss`: if a segment filled and expired after the last checkpoint, the log's digest of its first part could not be computed, and an intact
copy counted as lost. The retention now waits until a synced digest covers the whole segment, which takes up to two checkpoints.

**Tests.** `crates/quorate-storage/tests/mixed_histories.rs`, `segment_of_another_history_is_corruption`, `outcome_store_of_another_history_beside_the_log_is_refilled`, and
`crates/quorate-executor/src/disk_files/tests.rs`, which starts on random mixtures of three histories with random damage.

**Limits.** A log of an earlier release has no digest: a foreign run or a newer release's control file beside it is a loss even if the segments are whole. The
digests of outcomes that the retention has dropped exist only in the manifest. It has two copies, since an independent tester (a model) showed that one flipped bit there made a
disk incomplete (`damaged_manifest_counts_as_loss`). If both lose an entry, the directory is checked by the samples, and counts as lost if it has moved or if that start crashes.

## Logs without a digest

**How it showed.** Foreign segments with their own runs passed every check beside a log of 7eb1caa or earlier, unless a sample differed. With one landing missing from three such stores,
6ec0838 landed its id again, on data of 2571404 and of 7eb1caa.

**Cause.** The log's progress says that the store has every landing through a slot, so no recovery copied those. Verifying the files cannot help: such a disk has the bytes of a valid
history in which another id took that landing's sequence number.

**Fix.** The first start does not believe such a log. Its recovery compares the whole store of every working peer, and the active executor compares the others when they return. A flag in the
fingerprint repeats that after a restart, until every peer is copied. One intact copy among the five then suffices. The same mistake on all five could leave none, so the start also looks for a key that is stored twice, which is
what an outcome that has crossed a segment's end leaves behind. That counts as a loss.

**Cost.** The upgrade from 7eb1caa or earlier reads the store once more. The first version [sent every outcome or key](bug-upgrade-copies-whole-history.md).

**Undone.** Such a directory first counted as moved, so that a cold start needed every executor. That left no gap, but an ordinary upgrade with a dead machine did not start.

**Rejected.** File times do not show a plain `cp`.

**Tests.** `three_unverified_stores_copy_a_landing_that_their_logs_claim`, `store_of_an_earlier_release_stays_unverified_until_the_peers_are_copied`,
`segments_of_two_histories_beside_a_log_of_an_earlier_release_are_a_loss`, `segments_of_two_histories_with_their_own_runs_repeat_a_key`.

## Three such disks without their peers

**How it showed.** Three such disks without a repeated key look intact, and must serve while the other two are down. On real processes, 0a8c98f then landed an id of 2571404 a second time.

**Fix** (`coordinator/rescan.rs`, `node/rescan.rs`). An unverified store that is about to end a cold start with two replies searches the old blocks for a landing that it lacks. If it finds one, it waits for a third reply. The search writes nothing: stores that
have lost a landing may have lost refusals too, and a restart must find the same landing again. It can therefore only add a wait. With one dead machine there are three replies, and its result does not count.

**Cost.** With two machines down, the upgrade waits for the search, for at most 30 s plus 10 s per million outcomes. A fee payer that paid for another cluster's intents before it was added makes that upgrade wait for a third peer.

**Found in the fix.** With every start treated as unverified, 2 of 600 random seeds never recovered. An executor whose node had omitted a recent landing searched that block before its sources had scanned it. The search now ends at the slot that all three have followed.

On a real validator, the first version ran at the pace of the audit for thefts, and timed out before a landing in the last minute before the stop. It now has the node's full rate.

**Measured** on real processes with data of 2571404, once each on the simulated ledger and on a validator: three mixed stores waited, and gave the first signature once a fourth executor had started. Three intact ones started alone.

**Tests.** `upgrades.rs` in the simulator, `old_blocks_have_no_gap_during_a_recovery`, and `rescan_that_never_ends_delays_an_unverified_store_for_thirty_seconds`.

**Open.** The search does not see a landing whose block is purged, is past the retention, has a retired fee payer, or is not reached in time. On Solana that is nearly all of the history, because a node's default request rate
supplies about 45 blocks per second. Waiting without a limit would break promise 1 for three intact disks, for hours per day of history. The address index is faster, but the activation cannot interrupt a pass over it, which would then delay the live blocks.
**Expected failure:** `known_issue_three_unverified_stores_without_their_peers_or_old_blocks_land_an_id_twice`.

**Limit.** A landing that all five stores lack, without a repeated key, is outside the fault model and is not detected.
