# A cap counted too much

**Found by** the simulator, whose checker then excused it, by reading, and by an independent tester (a model; `old_period_spreads_spending`). The effect is a false
`period_limit_exceeded`. The tests are in the protocol's `spending.rs` and the simulator's `bookkeeping.rs`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a gap in the log, a landing counted twice. | The gap held the record that had counted a vote's charge, while later totals included it. | The charges before a gap are dropped, and the peers' sums supply them. | `replay_keeps_only_the_charge_of_a_vote_whose_landing_is_not_counted` |
| A voter without an outcome at the end of the retention counted a refusal until the period ended. In seed 27018715, a rolled-back log restored the vote for a failed transaction whose outcome was dropped. | No store had the outcome any more, so the charge was presumed spent for good. | Presumed amounts are kept apart, and refunded once the counter covers every peer's report through the expiry. A landing has a voter that has counted it. | `voter_that_is_cut_off_for_the_whole_retention_counts_only_a_landing_once_all_peers_have_reported` |
| In seed 27016993, one executor's presumed amounts spread to all five. | The counters included them, and a separate record said what to subtract. A gap took that record. | The counters no longer include them. | `gap_in_the_log_does_not_make_a_presumed_landing_one_that_peers_adopt` |
| A landing that a node omits counted more than once, and the reports spread that. | An adoption subtracts only the reservation, which can be a rival's: smaller, or pinned after the report's slot. The outcome then added the whole charge. | The outcome adds at most what the adoption subtracted. | `landing_that_a_report_includes_counts_once_beside_the_reservation_of_a_rival` |
| One executor with an earlier, longer `period_s` made all five refuse. | Its sum carried over into the short period, and peers adopted it from reports and in recoveries. | The log and the recovery name the period's length. A sum that began before the present period is not passed on. | `no_peer_adopts_the_sum_of_a_period_that_began_before_its_own` |

The first refund compared a peer's confirmed sum with the own total. In seed 32008351 an unconfirmed landing at every executor hid a presumed one, which was then refunded
although it had landed. Reports now carry their unconfirmed part too (`presumed_landing_is_not_refunded_by_a_report_that_omits_an_unconfirmed_amount`).

Two more seeds showed gaps in the refund. In 34004206 an activation raised the floor ahead of the blocks, so the charge was presumed before its block arrived, and then refunded
because the other voters' disks were lost. The intent now stays until its expiry is followed (`voter_whose_blocks_trail_its_retention_floor_counts_the_landing_that_they_show`).
In 34002334 a peer's small unconfirmed amount held up a large refund, which is now partial (`presumed_amount_is_refunded_as_far_as_no_report_can_explain_it`).

The checker no longer excuses a voter that lacked an outcome. It waits for the reports instead, and then permits only what has landed.

Before a charge is presumed, the voter [asks a quorum](bug-presumed-landing-is-refunded.md) for the landing.

**What cannot be known.** While a peer is down, a presumed amount stays: that peer may be the only voter that saw the landing. It affects only its executor, so
a refusal needs three of them (`presumed_landing_is_not_refunded_while_a_peer_that_may_know_it_is_down`). And the reports are sums: a presumed landing is
refunded wrongly if every peer that has counted it lacks as much of this executor's other landings. With two peers down, the one executor is enough for a refusal
(`known_issue_presumed_landing_refuses_an_intent_while_two_peers_are_down`). No rule avoids that: the three see the same if the other two have landed the intent with its vote, and its node has omitted the landing.

**A sum that is dated ahead** (`wrong_clock_at_start_freezes_cap`) counted until that time. One wrong clock no longer causes it, but a majority of them can. Moving such a sum into the present period at once was tried and
undone: an executor cannot tell it from clocks that have stepped back, and their return then reopened the period, so twice the cap landed (`clock_step_back_resets_cap`, by an independent tester, a model).
It now moves once the time has had no step for a whole period. Whichever time was wrong, the sum's true period has ended by then. It ends with the period to which it moves, so a cap stays frozen for up to two periods, and
a restart begins that wait again. Clocks that are behind for over a period and then return open a new one, as any forward step of a majority does. The tests are
`clocks_that_step_far_back_and_return_do_not_open_a_period_again`, `clocks_that_step_back_after_a_steady_period_do_not_open_one_again` and `sum_that_wrong_clocks_have_dated_ahead_ends_within_two_periods`. The rest has the expected failure `known_issue_sum_that_wrong_clocks_have_dated_ahead_outlasts_its_period`.

**Cost.** Two new kinds of log record, in version 5. An executor with a cap sends its reports also while it has spent nothing.

Concurrent intents that were all refused are in [bug-cap-under-concurrency.md](bug-cap-under-concurrency.md).
