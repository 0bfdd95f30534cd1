# One retention deleted the outcomes of every executor

**Found by:** An independent tester (a model).

**Cause:** a recovery adopts its sources' floor, which means "may be missing". The same value permitted deletion, filtered imports, and turned
stored outcomes into 410.

**Fix:** the floor is still adopted for votes, closes and denials. Deletion and imports use the lesser of it and the executor's own setting, and
deletion counts from the followed slot. A stored outcome below the floor is acknowledged and answered, and 410 follows only if no quorum
acknowledges it within one reply timeout. The floor at an activation is bounded by the state feed, so one wrong finalized height cannot raise it
beyond the verified chain. That bound has no test of its own.

**Cost:** an id below the adopted floor that has no outcome gets 410 at every executor.

**Test:** `retention_of_one_executor_deletes_nothing_at_the_others`, with restarts and with replaced disks.

**A regression of the first fix** (`longer_retention_hides_landing` and `adopted_floor_stays_pending`, found by a tester, a model): it gave the gateway the own
setting's floor, so a look-up took a dropped landing for one that never was. The gateway has the adopted floor again, and the same test checks that.
