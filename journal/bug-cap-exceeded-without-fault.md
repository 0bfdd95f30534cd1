# A cap was exceeded without a fault

**Found by** an independent tester (a model). With one intent at a time, 150% of a cap landed on a healthy cluster. After a SIGKILL under load, an executor
showed 40 to 200 landings too many.

**Causes.** Only a build has a charge, so an executor that got a request too late, deferred its build or never had it counted nothing. And each shard appended
its own `Charge` records, which hold totals, so a log could end with a total that included another shard's landing, but without the record that says so.

**Fixes.**

- The sender of a transaction gives its charge to the executors outside the certificate, which reserve it. The notice travels about as fast as the answer and the bot's next request.
- Active executors report their sums through a slot four times a second, and a receiver adopts the difference. A plain merge of counters would count twice, so
  the receiver must have followed that slot, subtracts its reservations that may have landed by then, and later ignores an unreserved landing of those slots.
- Amounts that are only presumed spent, or were reserved in an earlier period, are logged apart. No peer adopts them, now in a recovery neither.
- The meter queues each record under the lock that raises the counter, and every append drains that queue first.

**Not chosen.** Asking the peers for each missing charge is exact per landing, but needs a bounded history of charges, and misses a recovery's last outcomes.
The reports take the largest sum, not the union: if every executor lacks another landing of the same two seconds, all stay below the true sum.

**restart_spreads_ended_period.** Another tester (a model) found that the first version took every logged vote for one of the present period, so one restart spread an
ended period's landings to all five. The log has no time of the vote, so such a charge is now shared only if the longest possible window began in this period
(`no_peer_adopts_a_logged_charge_whose_window_may_have_started_in_an_earlier_period`).

**Long charges and many counters.** A tester (a model) read that a charge of over 20 resources had no notice, and that a pass of reports over 32,768 counters takes 20 s. A notice now has
the first 20, those with a cap first, and past 256 counters the caps get passes of their own (`charge_that_is_too_long_for_a_notice_keeps_the_resources_with_a_cap`,
`cap_is_reported_within_a_pass_interval_among_many_counters`).

**Cost.** Only with a cap: two notices of about 70 bytes per first copy, and the reports. The peer protocol and the log have version 4.

**Tests.** In the simulator's `bookkeeping.rs`: `executor_that_gets_the_requests_too_late_to_vote_counts_them_at_once` and
`every_executor_counts_the_landings_that_it_missed_in_a_partition_once`. In the protocol's `spending.rs`: `log_that_ends_at_any_record_counts_each_landing_once` and those after it.
