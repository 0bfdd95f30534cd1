# A slow disk stopped the comparison of refusals

**Found by:** An independent tester (a model). With syncs of 70 ms under load, an executor's stream never got the refusals that it had missed.

**Cause:** a comparison waited for a backlog below 50 ms, which includes the age of the oldest unsynced record.

**Fix:** the disk's backlog does not count, and a backlog of builds delays a comparison by at most 10 s.

**Test:** `lasting_backlog_does_not_stop_the_comparison_of_refusals`.
