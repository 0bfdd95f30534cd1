# A cap counts too much (partly open)

**Found by** the simulator, whose checker then excused it. The effect is a false `period_limit_exceeded`.

**Fixed: a damaged log.** A gap could hold the record that counted a vote's charge, while later totals included it. The charges before a gap are now dropped, and the peers'
sums supply them. A restart also spread one executor's presumed spending to others, which it no longer does. The checker's excuses for both are gone, so random seeds test them, as does
`replay_keeps_only_the_charge_of_a_vote_whose_landing_is_not_counted`.

**Open: the retention.** A voter that has no outcome when a slot-bound id leaves the retention counts its charge until the period ends, even if the id was refused. By then
no store has the outcome. The peers' sums cannot prove a refund either: they are lower bounds, and all voters may have been cut off. Dropping the charge would
exceed the cap instead. It affects only that executor, so refusals need three such executors.

**Open: damaged logs under a retention.** Of 10,000 seeds from 27010900, two count too much at one executor: 27016993 and 27018715. Both damage the logs of most
executors under a retention of a few slots. The checker of 2571404 excused every run with a damaged log, and that excuse stays removed. The cause was not traced.
`known_issue_damaged_logs_under_a_retention_count_too_much` runs the first seed.

**Open: concurrent intents** that do not fit together can all be refused, for the reason in [bug-cap-under-concurrency.md](bug-cap-under-concurrency.md).

**Test.** `known_issue_voter_that_is_cut_off_for_the_whole_retention_counts_a_refusal`.
