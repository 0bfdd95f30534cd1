# The treasury bot needed the first executor

**Found by** an independent tester (a model). While the first executor was down, the example landed every payment and then exited with 1, which is also its code for books that do not agree.

**Cause.** It read the day's outcomes from that executor only.

**Fix.** It tries the executors in turn, until one has every outcome. No other example names an executor.

**Test.** `test_bot_recovers_from_a_crash_and_reconciles_its_day` runs it with a closed port as the first endpoint.
