# A landed id got 403 after its token's `max_priority` was lowered

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as `missing_scope` at all five executors for the resend of a transfer that had landed with `priority: "high"`.
- **Cause.** Each check in `stage_intent` chose by itself whether the id is read before its error. The priority, the pin's lead and the trigger time's lead did not.
  A backup had the same error before its promotion, and a read of a slot-bound id failed while the newest slot was far behind the id's.
- **Fix.** There are two functions. `validate_form` gets only the intent, so no copy can have passed it, and its errors return at once. `validate_intent` gets the
  token and the executor's state, and its one caller reads the id before any of its errors. A backup's priority is clamped, and its promotion validates it.
  The only error without a read is 503 `recovering` for an id that the store lacks, because the client repeats that request elsewhere.
- **Tests.** `crates/quorate-gateway/tests/api/changed_state.rs`
- **Cost.** These three errors now wait for a read from a quorum, as those of the limits do. Without a quorum the answer is `pending`. A valid request does no more work.
