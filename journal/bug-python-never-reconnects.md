# The Python SDK never reconnected

**Found by** an independent tester (a model). On Python 3.11.2 the SDK never reconnected after an outage. On any version, a reconnect in
`subscribe_outcomes` turned the bot's own `asyncio.timeout` into `CancelledError`. With TLS, a dead connection was replaced after 32 s.

**Causes.** grpclib wakes a reader with `Task.cancel` and never calls `uncancel`. Its keep-alive closes the transport gracefully, which
waits 30 s for a TLS peer.

**Fix.** `channel.py` replaces grpclib's wrapper by one that undoes exactly its own cancellation, and lets the application's pass.
Closing a connection aborts its transport.

**Not chosen.** A child task per read also isolates the cancellation, but adds an iteration of the event loop between the socket and the
router, on whose order the stall timer relies.

**Tests.** `sdk/python/tests/test_connections.py`, which includes a TLS server.
