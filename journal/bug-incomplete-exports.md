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

**Found in the third fix** by an independent tester (a model). Both came from rules that assumed something about a copy that the export had not seen.

- export_repeats_lone_refusal: a partitioned ingress held the only copy, and its time counted as the median. The peers then recorded later times.
- export_token_after_one_refill: only tokens that a copy named counted as rivals, and a token's stream does not list a row whose copies at hand all name another.

A missing or refilled copy now counts as any time and any token. A row is inside a filter, outside it or uncertain, and the last is a gap. Two tests
check that for every subset of the copies of one, three and five executors, with any minority of refills. Two more rules cover the outcomes that no stream lists: a
bound needs a quorum of executors that have lost no copy there unless most have, and `--token` reads the period again without its filter while any copy may be lacking. The export
waits up to 2 s for an outcome to reach a quorum. A refill that begins during the export is a gap for a token too, and also at an executor that has failed since.

export_hangs_on_stalled_disk: an executor whose disk has stalled sends an empty page every 5 s, and each restarted the timeout. It now runs from the last page that advanced.

**Cost.** A token's export reads all tokens' rows while an executor is down or has a refilled disk.

**Tried and withdrawn.** The same rule for a majority of refilled copies ended the bug below. But once three disks had been replaced in turn, which is plain use, every export
with an earlier bound or with `--token` exited with 3 for good, and the audit's last export passed only with a more lenient check. That check is restored. Such copies again count as
within 1 s of the lost ones, and a token that no copy names as no rival while every executor answers.

**Found in the fourth fix** by reading, by a reviewer and by its author (both models). Each was then shown on mock executors.

- A last status call that failed counted as "no refill". An executor that was refilled during the export, answered look-ups and then failed had its copies count as originals.
  That call is now repeated. If it fails for good or shows a new repair, the export has a gap unless the copies of every outcome agree and a quorum of the others has originals.
- An export read only the copies within 1 s of its period. If the deciding copy was lacking and the others lay on both sides of the whole period, no stream listed the outcome.
  While a copy may be lacking, it now also reads all earlier or all later outcomes, whichever are fewer. A quorum of originals that is outside the period of the median has a copy on each side.
- A repair reports only the time of its new copy, and the lost time was taken to be within 1 s of that. It now counts as any time. A restore does too, because the status does not tell
  them apart. While executors are down, the export reads those periods for outcomes without a quorum of originals.
- An executor that hung was waited for at each check of its refills, and each time for 30 s once the quorum needed it. A tester (a model) saw an export take 152 s, and left no script.
  With two executors down and a refilled third paused, 0a8c98f took 95 s. An executor is now left out after its first timeout, and the timeout is 8 s once the quorum is lost.
- An executor that two endpoints of `client.toml` reach counted twice, as a tester (a model) read. It now counts once.

**Cost.** With both bounds, and an executor down or the period's copies lost on a disk, an export reads up to half of the history. A debug build on a busy machine read 30,000 to 40,000 outcomes per second. With two executors down and a third
that has ever restored or repaired an outcome, every export with a bound exits with 3. An executor that fails during an export can give exit code 3.

**Open.** If a majority of the disks is refilled from a copy that is over 1 s late, or that names another token than most did, no disk shows the earlier value. No rule of the export can fix that.
Copies with the tokens (a, a, a, b, b) and (b, b, b, b, b) give the same five disks once the first three are refilled from the last. The second history must export the row for b with exit code 0,
and the first has exported it for a. The same holds for two times. So too for a restored disk whose late copy is replaced by one from before its backup's last outcome, which then counts as its own.

A refill cannot keep the result either: the four peers' copies (a, a, b, b) do not show what the fifth had. It could record that they differ, and pass that on to later refills. That needs the time and the
token of every outcome from at least three peers, a new file and a new peer protocol, and leaves those periods at exit code 3 for good. It was not built. Expected failure:
`known_issue_three_disks_that_are_refilled_from_a_late_copy_move_an_outcome`.

**Tests.** `crates/quorate/tests/api/exports.rs`, `commands/outcomes/period_tests.rs`, and the unit tests of `refills.rs`, `export_copies`, `export_source.rs` and `commands/outcomes.rs`.
