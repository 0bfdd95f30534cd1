# A lifted emergency stop came back

**Reports:** `resume_during_recovery` and `restored_stop_spreads`. **Found by:** independent testers (models).

**A resume during a recovery** was confirmed, and the recovery then adopted a stop that it had heard earlier. A resume now gets 503 `recovering`
until the executor is ready. A stop is accepted in every phase. **Test:** `recovering_executor_rejects_a_resume`.

**A backup from during a stop** brought its marker back, and restarts spread it. A disk that is proven old now loses its stop if three peers are active
without one, exactly as an empty disk does. A stop that an operator gives during that recovery is recorded in the progress, and stays.
**Test:** `restored_backup_keeps_only_a_stop_from_after_the_restore`. If only three peers are up and one of them is stopped, the marker stays.

**Rejected:** numbering the commands and letting the highest win. A resume that reaches one executor would then lift the stop of the other four at their restarts.

## Still open: a missed resume (row 19)

One executor that missed a resume stops all five at the next cold start. After two undetected rollbacks, its stop may be all that is left of a majority's, so it
cannot be ignored. Each executor could store which stop of which peer its own resume has overridden. That was not built. `resume` exits with 3 in this case.
**Expected failure:** `known_issue_missed_resume_stops_the_cluster_again_at_a_cold_start`.
