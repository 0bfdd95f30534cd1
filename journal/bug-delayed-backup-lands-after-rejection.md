# A delayed backup landed after a rejection

**Found by** an independent tester (a model). A bot's trigger time was 1.7 s in the future, and its backup was delayed by 1 s. The SDK raised `RejectedError`, and the transaction then landed.

**Cause.** The SDK took a 400 from the backup's executor as proof that the backup had been rejected too ([bug-invalid-window-in-doubt.md](bug-invalid-window-in-doubt.md)). But a future
trigger time becomes valid, and its window ends after the SDK's deadline.

**Fix.** In all three SDKs `invalid_timestamp` proves nothing about a backup. So that such input still fails at once, a trigger time over 500 ms ahead of the bot's clock gets no backup.
Nor does a window above 60 s, whose lost backup would outlast the call's timeout. A pin in the future becomes valid too, but its backup has expired by then, and cannot land.

**Tests.** The scenario `rejected_trigger_time_with_a_lost_backup_is_in_doubt`, and a test of a future trigger time against a cluster in each SDK.

## backup_lands_after_fee_payer_addition

**Found by** an independent tester (a model), who saw it once. On a quieter machine it showed in 4 of 4 runs, and in 3 of them a rejected id landed. A bot's trigger times led by 490 ms, its datagrams took 680 ms,
and the operator added its fee payer meanwhile.

**Causes.** All three take a 403 as proof that no copy can have an effect, although a reload ends that error.

1. The SDK's deadline ignored the lead, so a backup stayed valid for up to 500 ms after it.
2. A backup's rejection that arrived after the resend was taken for the reply to the resend. The executor accepted the resend and refused its id as `window_passed`.
3. By reading, the rejection of a call from before the deadline counted for a backup that the same executor accepted later.

**Fix.** The deadline includes the lead. The executor lists its backups' errors in `rejected_backup_tags`, and only the rejection of a call from after the deadline counts for a backup.

**Cost.** One field in the API, which earlier SDKs ignore. They keep the bug, and a new SDK keeps cause 2 with an earlier executor.

**Tests.** `remaining_window_includes_the_lead_of_a_trigger_that_gets_a_backup` in each SDK, `error_of_a_backup_is_told_from_that_of_a_call`, and the scenarios
`rejection_of_a_backup_does_not_count_for_a_resend_that_is_accepted` and `rejection_of_an_early_call_does_not_count_for_a_backup_that_is_accepted`.
`executor_with_the_call_and_a_backup_must_reject_both` still ends in doubt, now with the reason `no_reply`, because it is the call that has none.

## future_trigger_lands_after_rejection

**Found by** another independent tester (a model). An intent whose trigger time led by 980 ms landed after its `RejectedError`.

**Cause.** The extra copy of an overdue call was a backup even if the intent allowed none. No other path sends one without that check.

**Fix.** It is then a call, which always gets a reply. **Test:** the scenario `hedge_of_a_future_trigger_is_a_call`.
