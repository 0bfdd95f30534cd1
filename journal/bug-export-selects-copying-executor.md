# An export selected an executor that was copying its history

**Found by** an independent tester (a model): while the first executor was refilled, exports of past periods waited 30 s and exited with 3, beside healthy peers.

**Cause.** The copy raises the checkpoint as it goes, but the executor serves no stream before its end. **Fix.** The selection skips an executor that the problem `copying_history` names. It costs nothing.

The first version skipped every executor that listed the problem, and so all of them: each lists the whole cluster's. Its unit test had the same mistake, and the report's script showed it.

**Test:** `executor_that_copies_its_history_is_not_selected`.
