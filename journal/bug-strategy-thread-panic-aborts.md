# strategy_thread_panic_aborts

**Found by** an independent tester (a model). A custom strategy that panicked on a thread of its own aborted all five executors.

**Cause.** The panic hook aborted on every thread that was not inside a strategy's call, before the join could pass the panic on.

**Fix.** The executor marks its own threads. In a binary with custom strategies, only their panics abort. A binary without any still aborts on
every thread, so a thread that lacks its mark cannot die unnoticed there.

**Test.** `test_dry_run_and_explain_have_the_values_of_a_refusal`, with the id `threaded`.

## An endless loop or a stack overflow: open

Neither unwinds, and Rust cannot end a thread safely. A larger stack only moves the limit. An independent tester (a model) pointed out two fixes, of which
neither has been tried: abandon a looping thread, or run custom strategies in a worker process that serves the reads of `PinnedState`.

**Expected failure.** `known_issue_stack_overflow_in_a_strategy_only_refuses_its_intent`.
