# A slow first node made an ingress reject strategies beside a healthy second own node

**Found by** an independent tester (a model), as a regression of [this fix](bug-one-429-makes-default-pins-stale.md). The first node took 0.7 s per request, and every tenth timed out. With a 2 s window, 35 of 50 requests got 503 `stale_feed`, and with 600 ms all did.

**Cause.** The calls that raise the second node's reading to the first node's block were serial. A pin waited for up to two round trips, and its limit is 1 s.

**Fix.** The calls are concurrent, so a pin waits for one round trip.

**Test.** `tip_reading_does_not_wait_for_the_previous_call_to_a_slow_first_node`.

**Cost.** A slow first node gets one call per poll, as a fast one does, and at most 32 at once.

**Still open.** A window below twice the first node's round trip still gets `stale_feed`: 50 of 50 requests with 600 ms, against none with 2 s. The status shows the node only if its calls also fail.
A default pin must be as new as the block that this node had confirmed when the request arrived. Only a later call to it shows that block, so ignoring a slow node would break that promise.
