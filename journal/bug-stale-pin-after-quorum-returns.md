# A request that waited for a quorum was refused as `stale_pin`

**Found by** an independent tester (a model), as a lead. On a validator, three executors were paused while requests with a window of 20 s waited at the other two. After 3 s all four were refused as `stale_pin`, and after 10 s as `quorum_timeout`.
The simulated ledger has the same fault.

**Cause.** The ingress chose the default pin at the arrival and signed for it. A pin lasts 1.6 s, and signed bytes must not change.

**Fix.** An executor without a quorum holds such a call before the core sees it. It chooses the pin once the quorum is back, or 1.5 s of the window is left. In the same run all twelve intents landed.

**Not built.** Accepting older pins: a client that names a pin relies on its age limit.

**An outage that outlasts the wait.** The first version signed when the call's wait ended, and another independent tester (a model) lost 10 of 10 ids in an outage of 7 s (`default_wait_uses_up_default_pin`). A 503 would keep the
id, but an executor without a quorum promises `pending`, and that means that the intent is recorded. The core now logs such a request without building it, and answers `pending`. The executor keeps holding the request, and starts it with a new pin.
All 10 land. After a restart the log gives the intent a refusal, unless the client sends it again. A call that the core rejects is not held.

**Limit.** A request still keeps its first pin if it arrives before the executor notices the outage, or if 4,096 others are held
(`known_issue_long_window_does_not_outlast_a_partition_of_its_ingress`). Its bytes are signed by then.

**One-way cuts.** That tester also found that the first version held nothing during a one-way cut, in which the executor counts as slow. It now holds then too. Only the tester's script shows that.
That fix delayed the calls of an ingress that only its neighbor hears by 3.5 to 5 s (`held_call_beside_directed_cut`). A call is no longer held if a peer can relay it to a quorum.

**Without the ledger too** (network_outage_skips_hold, by an independent tester, a model). Nothing was held once the ledger counted as unavailable, because a rejection was expected. On the simulated ledger that
comes only with a stale pin, 1.2 s later, and the ids in between were refused. Calls are now held until then (`intent_with_a_default_pin_keeps_its_id_at_an_executor_without_its_peers_and_the_ledger`).

**Cost.** A held call on a stream gets no acknowledgement, so an SDK turns to another executor, as it does for any executor without a quorum.

**Tests.** `intent_with_a_default_pin_lands_after_an_outage_of_the_quorum_that_outlasts_that_pin`, `held_intent_that_has_got_pending_gets_an_outcome_after_a_restart_of_its_ingress`,
`ingress_that_reaches_only_its_neighbor_does_not_hold_an_intent_with_a_default_pin`, and the unit tests of `held_calls.rs`.
