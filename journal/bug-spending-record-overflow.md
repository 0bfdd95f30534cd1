# The spending counters overflowed a log record

**Found by** an independent tester (a model). About 5,500 spending counters ended all five executors, and again at every start. Separately, a
mint's new cap ignored what the period had spent.

**Cause.** Every checkpoint wrote all counters as one log record, whose limit is 256 KiB, and nothing removed a counter. A recovery sent them as one
frame. A charge named only the mints that had a table.

**Fix.** Records and frames hold at most 2,048 counters, and a frame's writer checks the reader's limit. A checkpoint drops the counters of ended periods that
have no cap, and a reservation's sum ends with its last reservation. A log that stopped the old binary holds no oversized record, so it opens unchanged.

Once any cap exists, a charge names every mint. A bot can then create counters without a configuration change, so past 32,768 counters a mint without a cap
gets none of its own. Its later cap first started at zero. Such mints now share 4,096 counters by a hash, and a mint's own counter starts at the shared value
(`cap_that_a_mint_gets_past_the_limit_of_counters_includes_its_earlier_landings`). That is an upper bound; exact sums for any number of mints need unbounded memory
(`known_issue_cap_that_an_unused_mint_gets_past_the_limit_of_counters_includes_other_mints`).

**Cost.** A checkpoint writes about 47 bytes per counter and second, which is 1.5 MB/s at that limit.

**Tests.** `any_number_of_counters_fits_log_records_and_catch_up_frames` and `checkpoint_drops_the_counters_of_an_ended_period_unless_they_have_a_cap` in
the protocol's `spending.rs`; `charge_has_the_whole_fee_the_transfers_and_every_mint_only_if_there_is_a_cap` in `quorate-transaction`.
