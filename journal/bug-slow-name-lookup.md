# A slow name server blocked the SDKs

**Found by** independent testers (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| With one silent name server, no SDK ever connected. | The 2 s connect timeout included the lookup, which took 5 s. | The timeout starts after the lookup. |
| Python failed if a host's first address was silent. | It tried the addresses in turn. | `aiohappyeyeballs` races them. |
| A TypeScript bot stayed alive for 132 s after `close`. | grpc-js cancels neither a pending connect nor a handshake. | The SDK finds a reachable address with a socket of its own, and destroys the sockets that grpc-js has opened. |
| `Duration::MAX` panicked, and `timeoutMs: Infinity` failed every call. | The timers overflowed. | The timeout is clamped. |

**Cost.** Python has one more dependency. A TypeScript connection takes one more round trip, because grpc-js accepts no socket. If a path
fails between the two connects, the second still lasts until the kernel gives up.

**Tests.** `crates/quorate-client/tests/connection.rs`, `sdk/python/tests/test_connections.py` and `sdk/typescript/test/transport.test.ts`.

**The Solana connection had the same fault** (`silent_name_server_cuts_nodes`, found by another independent tester, a model). A lookup of 5 s outlasted every request's
timeout, so no executor reached its node again. Nodes and sending endpoints now look up in a task of their own, and use the last addresses meanwhile:
`abandoned_lookup_serves_later_connections_also_while_the_next_one_hangs`.
