# Silent connections to the catch-up port kept every start from finishing

- **Found by** an independent tester (a model), as a lead from reading 0.5.0.
- **It showed** in the test below: an executor did not become ready while each peer got silent TCP connections.
- **Cause.** The limit of 32 catch-up connections included those without a handshake, each for 3 s, and the newest was closed.
- **Fix.** Only authenticated streams count toward the 32. `StreamListener` permits 64 handshakes, and beyond that closes the oldest of the address that has the most.
- **Tests.** `silent_connections_evict_each_other_and_not_a_peer` in `crates/quorate-transport/tests/stream.rs`, and `crates/quorate/tests/api/start_guards.rs`
- **Cost.** Up to 64 further threads during such a flood.
