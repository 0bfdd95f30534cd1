# A dry run with a short wait stayed `pending`

An independent tester (a model) found it: dry_run_with_short_wait_stays_pending.

**Symptom.** A dry run with `wait_ms=10` got `pending` ten times of ten, while a real intent got its answer on the third call.

**Cause.** A dry run's key covers its default pin and trigger time, so a repetition starts another dry run.

**Fix.** A dry run waits for at least 1 s, which covers a vote. One that is decided only at its deadline still needs a `wait_ms` beyond its window.

**Test.** `dry_run_outlasts_a_wait_that_is_shorter_than_a_vote`.
