# A lifted emergency stop came back

**Reports:** `resume_during_recovery` and `restored_stop_spreads`. **Found by:** independent testers (models).

**A resume during a recovery** was confirmed, and the recovery then adopted a stop that it had heard earlier. A resume now gets 503 `recovering`
until the executor is ready. A stop is accepted in every phase. **Test:** `recovering_executor_rejects_a_resume`.

**A backup from during a stop** brought its marker back, and restarts spread it. A disk that is proven old now loses its stop if three peers are active
without one, exactly as an empty disk does. A stop that an operator gives during that recovery is recorded in the progress, and stays.
**Test:** `restored_backup_keeps_only_a_stop_from_after_the_restore`. If only three peers are up and one of them is stopped, the marker stays.

**Rejected:** numbering the commands and letting the highest win. A resume that reaches one executor would then lift the stop of the other four at their restarts.

## A missed resume stopped all five at the next cold start

A lone stop cannot be ignored, because after two rollbacks it may be all that is left of a majority's.

**Fix:** each stop command has an id, also at an executor that is already stopped. Executors store the ids that they hear, and a resume revokes those. A disk without
a sign of staleness does not adopt a revoked stop. Any other disk decides as before, and inherits its sources' revocations only afterwards. An adopted stop keeps its id.

**Cost:** version 5 of the peer protocol and of the log records. The executor that missed the resume stays stopped. A stop that no resume has followed still spreads at a cold start.

**Tests:** `missed_resume_does_not_stop_the_cluster_again_at_a_cold_start`, `resume_does_not_revoke_a_later_stop_of_the_executor_that_missed_it`,
`lost_disks_adopt_a_revoked_stop_that_has_become_part_of_a_majority`.

**Found in the fix** by an independent tester (a model):

- `unheard_stop_undoes_resume`: executors that were down during the stop had never heard the remaining one's id. A source's revocation now counts if that source has also revoked this
  executor's last stop, and all stops of an earlier version share one id. **Tests:** `resume_covers_a_stop_that_only_other_executors_have_heard_of`, `stops_of_an_earlier_version_share_one_id`.
- `stop_times_out_on_slow_disks`: the command waited for the sync of the new id. It no longer does, because the id matters only after an undetected rollback of another disk.
  **Test:** `stop_does_not_wait_for_the_log`.
