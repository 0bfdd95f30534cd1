# An incomplete export exited with 0

Reports: export_period_after_pause, export_overtaken_by_retention, export_token_omits_refusals, token_export_omits_refusals,
export_omits_late_refusal, ids_file. Independent testers (models) found them.

**Symptom.** An export lacked up to all of a period's rows without a message, or counted a repeated id twice.

**Cause.** One executor's times decided the period, and a paused executor's are late. Only landings were compared with the peers. The
retention was checked before the first page, against an estimate that ignores late refusals. Refusals without a token were dropped.

**Fix.** The export reads every ready executor, and writes each outcome that any of them lists. Its time is the median of the copies'
times. If a missing copy could move it across the period's bound, that is a gap. An executor that fails meanwhile is left out, which is
a gap only if no quorum remains. The retention is checked after the last page, and an executor also reports the latest time in the
newest segment that it has dropped from. With `--token`, a refusal without a token is a gap; a settlement and a close now carry theirs. `--ids` drops repeats, byte order marks
and blank lines, fails on an id that is known only without its white space, and its look-ups have a timeout.

Outcomes store only hashes of names, and each disk kept the names that it had seen. Once all disks were replaced, a retired fee payer
or a revoked token was therefore a gap for good. Executors now also read `revoked_names` and `retired-fee-payers.txt`
(`new_disk_names_a_revoked_token_and_a_retired_fee_payer`). A bound in microseconds is rejected.

**Cost.** An export reads five streams instead of three. Under load and with an executor down, it usually exits with 3 for the
outcomes within milliseconds of a bound. A `--token` export over refusals that were stored without a token exits with 3 for good.

**Rejected.** The earliest time of any copy: an export cannot tell that the holder of that copy is missing, and one wrong clock would decide.

**Found in the first fix** by another tester (a model). export_token_depends_on_executor: executors store the token of the first equal
request, and the merge kept the first copy's, so two tokens' exports both held a landing. The row now has the token of most copies, and
a missing copy that could change it is a gap. export_period_moves_after_replaced_disk: two late copies and a disk that copied one of
them moved the median by the length of the outage. Copies that trail the second earliest by over 1 s no longer count, and a
recovery that completes a landing from its peers takes their earliest time (`copy_takes_the_earliest_time`).

**Found in the second fix**, by the models' own review and by an independent tester (a model). A replaced disk copies one peer's time and
token, which moved an outcome across a bound or between two tokens with exit code 0. export_period_with_region_down: the rule that dropped
late copies was not monotone, so two missing copies could move the row outside the range that the export tried. A refill lacks what its
sources have dropped, so replaced disks counted as witnesses of a period whose late refusal they never had. That was read, not reproduced: a drop
needs a full segment, so its test shows only the exit code. A closed pipe gave exit code 0.

The row now has the plain median of all five times. With one or two unknown, the median lies in an exact range of the known ones, and a
bound inside that range is a gap. An executor records in the file `refills` the periods that it has copied after losing its own outcomes:
everything for an empty disk, the time since its last outcome for a restored or rolled-back one, and the times of repaired records.
`/v1/status` has them as `refilled_periods`. The export counts those copies as unknown, and that executor as no witness for the
retention. Once a majority is unknown, every outcome within 1 s of a bound is a gap. A restore during an export no longer hangs it, and
under a retention an outcome that only a minority holds is a gap, because its timely copies may have been dropped.

**Cost.** After a replacement, an export of an earlier period under load usually exits with 3, for good. An outcome that three executors
recorded late has a late time. Disks that were replaced before this release count as originals.

**Rejected.** A time on which the executors agree, such as the trigger's: an outcome is recorded seconds later, after the export of its period
may have run. A refill that takes the median would have to fetch every outcome from three peers.

**Open.** If a majority of the disks is refilled from a copy that is over 1 s late, or that names another token than most did, no disk
shows the earlier value. Only exit code 3 for every period before such replacements would cover that. Expected failure:
`known_issue_three_disks_that_are_refilled_from_a_late_copy_move_an_outcome`.

**Tests.** `crates/quorate/tests/api/exports.rs`, and the unit tests of `refills.rs`, `export_copies.rs`, `export_source.rs` and `commands/outcomes.rs`.
