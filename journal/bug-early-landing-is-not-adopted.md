# A landing early in a period stayed with its voters after their restart

**Found by** an independent tester (a model; `early_landing_is_not_adopted`). The three voters of a transfer were killed before its receipt, in the first 60 s of a period. Afterwards only
they counted it. Once one of their disks was replaced, a second transfer landed: 200% of the cap.

**Cause.** The log did not hold the time of a reservation. A restored one counted as possibly of the previous period if the longest window reached back into that, and no peer adopts such an amount.

**Fix.** In that case the vote's log record is preceded by the reservation's time, also when a checkpoint renews it. A source sends that time to a recovering peer too.

**Cost.** One more record of about 22 bytes per vote with a charge, in the first 60 s of each period. The log records have version 6 and the directory format 5, so an earlier
release cannot open the directory again. The peer protocol has version 6. A vote in the log of an earlier release still has no time.

**Test.** `landing_early_in_a_period_reaches_every_count_although_its_voters_have_crashed` in the simulator's `missed_charges.rs`, and `log_records_of_format_version_5_decode`.
