# strategy_thread_panic_aborts

**Found by** an independent tester (a model). A custom strategy that panicked on a thread of its own aborted all five executors.

**Cause.** The panic hook aborted on every thread that was not inside a strategy's call, before the join could pass the panic on.

**Fix.** The executor marks its own threads. In a binary with custom strategies, only their panics abort. A binary without any still aborts on
every thread, so a thread that lacks its mark cannot die unnoticed there.

**Test.** `test_dry_run_and_explain_have_the_values_of_a_refusal`, with the id `threaded`.

## An endless loop or a stack overflow: open

Neither unwinds, and Rust cannot end a thread safely. Only a separate process or an interpreter confines them, and a `Strategy` borrows the
executor's state in memory, so either one changes the released trait. A larger stack only moves the limit.

**Expected failure.** `known_issue_stack_overflow_in_a_strategy_only_refuses_its_intent`.
