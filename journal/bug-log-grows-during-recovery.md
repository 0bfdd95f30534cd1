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

## A recovery that waited beside a serving quorum logged every landing

**Found by:** an independent tester (a model), as `waiting_recovery_logs_every_landing`. The log grew by 145 bytes per landing, and the next start loaded all of it.

**Fix:** from one lifetime after the cold start's last slot, the scanner imports landings into the store, as a copy does. No vote of this executor can land then, and the checkpoint
covers them. Pausing the scan was rejected: on Solana the executor would need hours to catch up after a long wait.

**Test:** `recovery_that_waits_beside_a_serving_quorum_does_not_log_its_landings`.
