# Each configured cap delayed a bare quorum's start by 8 ms

**Found by** an independent tester (a model). With 4,201 unused caps, three executors gave 503 for 33 s after they were ready.

**Cause.** The end of any account's check outdated all reports in flight, so each round trip checked one packet's accounts. Beyond 4,096 accounts the log also lost all sums.

**Fix.** Each account remembers the round at which its own last check ended. The reports are unchanged. That alone left 4.9 and 10.3 s on a busy machine. The router sent one report per pass, and now sends all that are due. The log omits the sums that are zero, and keeps the newest 4,096 others.
An executor that lacks the sum of an unused cap now opens its account, so that a peer reports the sum.

**Tests.** `many_accounts_pass_their_checks_in_three_passes`, `log_keeps_the_sums_of_many_unused_caps` and `executor_that_has_skipped_landings_gets_the_sum_of_an_unused_cap_from_a_peer`.
