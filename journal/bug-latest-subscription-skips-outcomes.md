# A subscription from `latest` skipped the outcomes of its first seconds

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as 0 of 20 later landings, and no error, when the subscription's first executor was paused.
- **Cause.** `latest` meant the end of the store when a stream first opened. That moved with every failed attempt, and with the bot's first read.
- **Fix.** All three SDKs note the monotonic time of the call. They take the first checkpoint that they get, subtract the time since the call and 1 s, and read from there.
  That needs neither the bot's wall clock nor a new field. It assumes that the ledger's final block time gains no more than that second on the bot's clock meanwhile.
- **Rejected.** Starting at the client's pin would skip refusals, whose block is the newest final one and so precedes the pin.
- **Tests.** `crates/quorate-gateway/tests/api/subscriptions.rs`, `sdk/python/tests/test_connections.py` and `sdk/typescript/test/subscription.test.ts`
- **Cost.** One more stream at the start. The first page can have outcomes from the seconds before the call.
