# A request that waited for a quorum was refused as `stale_pin`

**Found by** an independent tester (a model), as a lead. On a validator, three executors were paused while requests with a window of 20 s waited at the other two. After 3 s all four were refused as `stale_pin`, and after 10 s as `quorum_timeout`.
The simulated ledger has the same fault.

**Cause.** The ingress chose the default pin at the arrival and signed for it. A pin lasts 1.6 s, and signed bytes must not change.

**Fix.** An executor without a quorum holds such a call before the core sees it. It chooses the pin once the quorum is back, the call's wait ends, or 1.5 s of the window is left. In the same run all twelve intents landed.

**Not built.** Holding a request past its call's wait: `pending` would no longer mean that the intent is recorded. Accepting older pins: a client that names a pin relies on its age limit.

**Limit.** A request still keeps its first pin if it arrives before the executor notices the outage, if its wait ends first, or if 4,096 others are held. With the default wait, another independent tester (a model) lost 10 of 10 ids in an outage of 7 s
(`known_issue_outage_that_outlasts_the_wait_leaves_the_pin_open`). A 503 at the end of the wait would keep the id, but an executor without a quorum promises `pending`.

**One-way cuts.** That tester also found that the first version held nothing during a one-way cut, in which the executor counts as slow. It now holds whenever it has no quorum. Only the tester's script shows that.

**Without the ledger too** (network_outage_skips_hold, by an independent tester, a model). Nothing was held once the ledger counted as unavailable, because a rejection was expected. On the simulated ledger that
comes only with a stale pin, 1.2 s later, and the ids in between were refused. Calls are now held until then (`intent_with_a_default_pin_keeps_its_id_at_an_executor_without_its_peers_and_the_ledger`).

**Cost.** A held call on a stream gets no acknowledgement, so an SDK turns to another executor, as it does for any executor without a quorum.

**Tests.** `intent_with_a_default_pin_lands_after_an_outage_of_the_quorum_that_outlasts_that_pin`, and the unit test of `held_calls.rs`.
