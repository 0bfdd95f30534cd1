# Silent connections to the catch-up port kept peers out

- **Found by** an independent tester (a model), as a lead from reading 0.5.0.
- **It showed** in a test: after 100 silent connections, the next was closed at once. A start under such a flood still
  completed with the old limit in the one run that tried it, so the lead's blocked start was not reproduced.
- **Cause.** The limit of 32 catch-up connections included those without a handshake, each for 3 s, and the newest was closed.
- **Fix.** Only authenticated streams count toward the 32. `StreamListener` permits 64 handshakes, and beyond that closes the oldest of the address that has the most.
- **Tests.** `silent_connections_evict_each_other_and_not_a_peer` in `crates/quorate-transport/tests/stream.rs`, and `crates/quorate/tests/api/start_guards.rs`
- **Cost.** Up to 64 further threads during such a flood.
