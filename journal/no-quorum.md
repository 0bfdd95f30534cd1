# Answering without a quorum

## Problem

A signed pin cannot change, and is stale after an outage. An ingress without a quorum therefore held the calls with a default pin in a table. That
table was outside the simulated core, and had three bugs of one kind: a rejection at the release dropped the intent, `pending` preceded the
log, and beyond 4,096 entries (resends included) calls were signed with a pin that expired. Of 12,000 intents in one outage, 11,989 were refused.

## Decision

The ingress keeps nothing. It answers 503 `no_quorum`, and the client's retry has a new pin. The client already holds the intent, so no table
has a limit to exceed.

- **The shard decides, after its look-up.** The store's probe has false positives that grow with the number of outcomes, and each one would have
  signed a stale pin. A known id still joins its intent or gets its outcome.
- **For 1 s after a quorum returns, a default pin may trail the newest slot by 2 at most.** Peers that return from a pause report old slots first.
  The table waited a fixed 100 ms, which would also have rejected the first intents of every new cluster.
- **`pending` waits for a synced log,** the ingress's or a peer's. With a stalled disk and no peer, the call outlasts `wait_ms`. No other answer would
  be true: a 503 says that the call had no effect.
- **An ingress that reaches only a relay answers 503 too.** It could land the intent, but could not answer, and the client has better executors.

An intent that is signed in the moments before the outage is detected still keeps its pin.
