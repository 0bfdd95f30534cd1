# A test's intact copy counted as lost, once in about 1,200 runs

**Found by** one failure of `copy_is_whole_if_the_segment_of_the_last_fingerprint_has_filled_and_expired` under load. With the merge threads delayed by up to 600 ms per file call, 3 of 3 runs failed.

**Cause.** The test was wrong. It let the store drop outcomes without logging the retention floor, which an executor syncs first. A start takes a sampled outcome that is missing above the logged floor for a loss.
It looks that outcome up in the index, which keeps the entries of dropped outcomes until its next merge. The only merge usually preceded the retention, and so hid the mistake.

**Fix.** The test logs the floor, and forces each order of the merge and the retention. `store_that_has_dropped_outcomes_above_the_logged_floor_is_a_loss` is the order that failed. The product is unchanged.
