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

**Open.** A replaced disk copies one peer's time and token. That can move the median by the milliseconds between the executors'
receipts, change the token of most copies, or, if the peer was paused and only one timely copy is left, make the row late. Only values that the executors
agree on would end that. Export adjacent periods before or after a replacement, or skip known keys.

**Tests.** `landing_keeps_its_period_at_an_executor_that_was_paused` and `outcomes_are_exported_by_period_token_and_id` in
`crates/quorate/tests/api/exports.rs`, and the unit tests of `export_copies.rs`, `export_source.rs` and `commands/outcomes.rs`.
