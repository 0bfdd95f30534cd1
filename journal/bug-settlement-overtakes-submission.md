# A settlement overtook an earlier submission on the same stream

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as `not_started` for 29 of 40 intents that a client had submitted and then settled, without any fault.
- **Cause.** The engine holds a submission for a batch, and on Solana for its pin and its lookup tables. It handles a settlement or a read at once.
- **Fix.** `SubmissionOrder` holds a stream's read or settlement until the engine has accepted or rejected the earlier submissions of that id. That covers every queue of the engine.
  Calls on different connections have no order, so a settlement there can still come first.
- **Test.** `crates/quorate-gateway/tests/api/call_order.rs`
- **Cost.** A stream that has carried a read or a settlement keeps a hash map of its unacknowledged submissions. Other streams set one flag for each call.
