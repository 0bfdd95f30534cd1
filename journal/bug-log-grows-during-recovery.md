# A waiting recovery filled its disk

**Found by:** An independent tester (a model). The log grew by 2.4 MiB/s for 40,000 unfinished intents.

**Cause:** every checkpoint renewed the unfinished intents, but only an active executor truncates its log.

**Fix:** a recovery starts no log epoch, and the two-epoch cycle begins after the activation. Its checkpoints are a sixteenth of the elapsed time apart, so their
number grows with the logarithm of the wait. A recovering source appends its progress only for a new incarnation.

**Test:** `waiting_recovery_appends_few_log_records`.

## The block scan of a cold start (`solana_downtime`)

A restart discarded the scan's progress. A checkpoint now stores the scanned slot, which it reads before the store's sync. That slot is separate from the
followed slot, so that the sources still send any landing that the scanner has overlooked. `status` and the log show the blocks that remain.
**Test:** `restart_during_a_cold_start_keeps_the_progress_of_the_block_scan`.
