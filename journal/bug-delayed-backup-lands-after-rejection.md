# delayed_backup_lands_after_rejection

**Found by** an independent tester (a model). A bot's trigger time was 1.7 s in the future, and its backup was delayed by 1 s. The SDK raised `RejectedError`, and the transaction then landed.

**Cause.** The SDK took a 400 from the backup's executor as proof that the backup had been rejected too ([bug-invalid-window-in-doubt.md](bug-invalid-window-in-doubt.md)). But a future
trigger time becomes valid, and its window ends after the SDK's deadline.

**Fix.** In all three SDKs `invalid_timestamp` proves nothing about a backup. So that such input still fails at once, a trigger time over 500 ms ahead of the bot's clock gets no backup.
Nor does a window above 60 s, whose lost backup would outlast the call's timeout. A pin in the future becomes valid too, but its backup has expired by then, and cannot land.

**Tests.** The scenario `rejected_trigger_time_with_a_lost_backup_is_in_doubt`, and a test of a future trigger time against a cluster in each SDK.
