# A panic on a strategy's own thread ended the executors

**Found by** an independent tester (a model). A custom strategy that panicked on a thread of its own aborted all five executors.

**Cause.** The panic hook aborted on every thread that was not inside a strategy's call, before the join could pass the panic on.

**Fix.** The executor marks its own threads. In a binary with custom strategies, only their panics abort. A binary without any still aborts on
every thread, so a thread that lacks its mark cannot die unnoticed there.

**Test.** `test_dry_run_and_explain_have_the_values_of_a_refusal`, with the id `threaded`.

## An endless loop or a stack overflow

One such request stopped every executor. Neither unwinds, and Rust cannot end a thread.

**Fix.** A custom strategy runs on a worker thread of its caller, with a copy of its input. A signal handler makes that thread sleep forever after an overflow,
or when the caller's timeout asks it to. The caller treats that as a panic and starts another worker. The timeout counts polls, so a pause cannot trigger it.
Built-in strategies still run on the caller's thread.

**Failed.** Halting a thread that printed a panic's backtrace kept the backtrace's global lock, and the next panic hung. A panicking thread now runs on.

**Cost.** Two context switches for each of a strategy's three methods. A loop holds its voting thread for about 100 ms, and a wait for 2 s. After 16 halted calls
a version is rejected until a restart. A loop or an overflow on a thread that the strategy itself has started, and an abort, are not covered.

**disabled_strategy_is_silent.** An independent tester (a model) showed that nothing reported the limit of 16, and that the error was a 400, after which a client
tries no other executor. The registry now rejects a disabled version with 503 `strategy_disabled`, and the health report has a problem of that name. It
leaves the executor its vote, because the other strategies still work. Test: `test_disabled_strategy_is_a_problem_and_a_transient_error`.

**Tests.** `call_that_never_returns_only_refuses_its_intent`, `version_with_16_stuck_calls_gets_no_further_call`,
`stack_overflow_outside_a_strategy_ends_the_process`, and the ids `looping` and `recursive` in `tests/interop/test_refusals.py`.

## logging_loop_hangs_executors

**Found by** an independent tester (a model). A strategy that logged in an endless loop hung up to all five executors within seven requests. One that printed silenced their logs.

**Cause.** The thread was halted while it held the lock of the log's queue, or that of the standard library's `stderr`.

**Fix.** The log's writer defers a halt until it has released its lock. It first touches 64 KiB of stack, so that an overflow precedes the lock. The log's thread writes to a duplicate of the descriptor.
A strategy's own locks, and that of `eprintln!`, stay held. They block only later calls of strategies, which then time out.

**Tests.** `call_is_not_halted_while_it_defers_that`, and the ids `printing` and `logging` in `tests/interop/test_refusals.py`.

## disabled_strategy_in_doubt

**Found by** an independent tester (a model). With a version disabled, 2 to 11% of an SDK's calls lasted until their timeout and ended in doubt.

**Cause.** A 503 does not show that a backup without a reply had no effect, so the SDK resent the request until it got an outcome. The gateway checked the strategy before the window, and never gave one.

**Fix.** An expired request skips that error and is refused as `window_passed`, as under the emergency stop. It is never built. **Cost:** such a call uses up its id. In one run from Tokyo with the default window, 102 of 200 calls did, and none ended in doubt.

**Test.** `test_disabled_strategy_is_a_problem_and_a_transient_error`.
