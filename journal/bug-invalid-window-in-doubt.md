# An invalid window left a call in doubt

**Found by** an independent tester (a model). In Python, `window_ms=0` ended with `InDoubtError` after 60 s. In all SDKs, so did any 400 or
403 whose backup was dropped or lost.

**Causes.** Python took 0 for the default, and sent a backup. A backup without a reply left the call in doubt for good, and the resends went
to the executor that had already rejected it.

**Fix.** After a permanent error and the deadline, the call goes to each executor that had a backup. Its 400 or 403 shows that it did not
take the backup. A 401 or `missing_scope` does not, because it can overtake the backup's acceptance.

**Not chosen.** Settling the id would refuse it while a redundant bot lands it. A reply to dropped backups would not cover lost datagrams.

**Tests.** `test_empty_window_is_rejected_without_a_backup`, and the scenarios `invalid_intent_with_a_lost_backup_is_rejected_after_its_window`
and `rejection_does_not_end_an_intent_whose_backup_is_at_a_silent_executor`.

## oversized_intent_in_doubt

An independent tester (a model) showed the same for a 413, in 89 of 90 calls from a distant bot. An executor judges a size by the bytes alone, so its 413 now counts like a 400.
The scenario is `oversized_intent_with_a_lost_backup_is_rejected_after_its_window`. A 410 does not count, because the backup may have come before the slot left the retention.

## missing_table_in_doubt

The same tester showed it for 503 `lookup_table_unavailable`, which an executor gives only after another finalized block. The cause of both was that the SDKs discarded a backup's rejection after the deadline.
They now count it. The scenario is `rejection_of_a_backup_counts_after_the_deadline`.
That left 1 of 8 calls in doubt, because a backup that is lost, or expires while it is held, has no reply.

After this error and the deadline, the call now goes to each executor whose backup has had no reply, and the same error from there ends the doubt. An executor accepts a backup only before the deadline and with its tables in the cache,
and would then have those for the call too. Other 503s prove nothing of the kind. The scenarios are `missing_table_with_a_lost_backup_is_rejected_after_its_window` and `missing_table_does_not_end_an_intent_whose_backup_is_at_a_silent_executor`.
