# A test's intact copy counted as lost, once in about 1,200 runs

**Found by** one failure of `copy_is_whole_if_the_segment_of_the_last_fingerprint_has_filled_and_expired` under load. With the merge threads delayed by up to 600 ms per file call, 3 of 3 runs failed.

**Cause.** The test was wrong. It let the store drop outcomes without logging the retention floor, which an executor syncs first. A start takes a sampled outcome that is missing above the logged floor for a loss.
It looks that outcome up in the index, which keeps the entries of dropped outcomes until its next merge. The only merge usually preceded the retention, and so hid the mistake.

**Fix.** The test logs the floor, and forces each order of the merge and the retention. `store_that_has_dropped_outcomes_above_the_logged_floor_is_a_loss` is the order that failed. The product is unchanged.

## Other races in the storage tests

- Two tests of `mixed_histories.rs` truncated a segment of an open store before they wrote it. The scrubber could find it empty and replace it. With a pause after the truncation, 5 and 6 of 16 runs failed. They now write in place.
- The log tests address frames by index, and a stall of 100 ms added an empty frame (found by reading). They now set a `seal_delay` of an hour, and `idle_log_records_the_sync_of_its_last_frame` covers the default.
