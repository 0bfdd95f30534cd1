# An export selected an executor that was copying its history

**Found by** an independent tester (a model): while the first executor was refilled, exports of past periods waited 30 s and exited with 3, beside healthy peers.

**Cause.** The copy raises the checkpoint as it goes, but the executor serves no stream before its end. **Fix.** The selection skips an executor with the problem `copying_history`. It costs nothing.

**Test:** `executor_that_copies_its_history_is_not_selected`.
