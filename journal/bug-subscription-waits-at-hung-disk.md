# A subscription waited without end at an executor whose disk hung

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as no page and no error in 60 s, also after a restart of the bot, whose cursor named that executor.
- **Cause.** The SDKs checked their timeout only when a page arrived, and the executor still answered HTTP/2 pings.
- **Fix.** An executor sends a page every 5 s, so all three SDKs turn to another after 15 s without one.
- **Tests.** `crates/quorate-gateway/tests/api/subscriptions.rs`, `sdk/python/tests/test_connections.py` and `sdk/typescript/test/subscription.test.ts`
- **Cost.** None.
