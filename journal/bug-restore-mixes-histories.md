# A restore that combined the files of two histories landed ids twice

Covers `restore_keeps_foreign_index` and `restored_store_keeps_newer_log`. An independent tester (a model) found both, also on 2571404.

**How it showed.** After backups were copied into refilled directories, or only `outcomes/` was restored, the executors were active without some landings. With the other two down,
20 of 20 resent ids landed again.

**Cause.** A refill gives the same sequence numbers to other outcomes, and every checksum still holds. Nothing tied an index run to its segments, and only a count tied the log to the store.

**Fix.** Each start looks up about 256 records per run, and at least two per segment, in that run. Each checkpoint logs up to 64 records' sequence numbers and key hashes, which the next
start looks up in the index, so damaged records count too. A dropped one matches only below the log's retention floor. Any difference is a loss that the disk cannot name: it keeps every
record, rebuilds the run, and copies all outcomes from three active peers.

**Cost.** A start reads four blocks per segment. A mixed directory counts as lost until it is refilled, even if only a run was foreign, because the segments may be mixed too.

**Rejected.** A store id misses two histories that continue one backup. An epoch id in the log would make one flipped bit in `epochs` a lost disk. A digest in each segment's header
does nothing for existing segments.

**Undone.** A log without samples beside a `location` that does not match first counted as a loss too. A tester (a model) rolled an upgrade back with `cp -aT` and repeated it, and all five
disks became incomplete (`second_upgrade_ends_cluster`).

**The first fix skipped unreadable samples.** A backup's unfinished segment over a full one then gave none, and ids landed twice again (`short_foreign_segment_passes`, by a tester, a model).
A damaged segment is now sampled among its intact records, and a read that finds another key's record under an index entry fails instead of reporting an absence.

**Tests.** `crates/quorate-storage/tests/mixed_histories.rs`, `outcome_store_of_another_history_beside_the_log_is_refilled`.

**Limits.** These are samples: two histories that differ only between two of them pass the start, and the ids that the index lists there then get 503. An outcome that only the segment has reads as absent. A log of an earlier release beside another history's store is detected only if that store is shorter.

**Expected failure:** `known_issue_foreign_run_that_differs_only_between_the_samples_hides_a_landing`.

**Open: mixed_segment_hangs_recovery.** An independent tester (a model) showed that after an undetected mix, 3 of 7 recoveries never ended, and that the affected ids
got `pending` and not 503. `Importer::look_up_key` takes the error `MixedHistories` for an index run that is being rebuilt, and polls forever. Treating the key as
damaged would let that disk vote, so the fix should record a loss and refill it. That is not built.
