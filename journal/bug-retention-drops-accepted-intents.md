# The retention dropped intents that had no outcome yet

**Found by** reading, and by the history checker of an independent tester (a model), which saw `pending` at the retention's edge.

**How it showed.** With a retention of 9 to 13 slots, the refusal of an intent whose ingress had crashed was never recorded. With any retention, an id that was accepted just before its slot
left the retention got `pending`, and 410 from then on.

**Cause.** One floor both turned clients away and ended the open intents. A takeover follows the expiry by up to 8 slots, and a refusal needs a round trip and two syncs.

**Fix.** Clients still meet the configured retention. The shards and the store have a floor that is 16 slots lower. An unknown id between the two is answered as outside the retention, as before.

**Cost.** Outcomes are kept 16 slots longer. A floor that an earlier release has stored turns unused ids away up to 16 slots early, until the retention passes it.

**What remains.** An outage that outlasts those 16 slots still ends an open intent without an outcome. The simulator's random seeds run without them, so that they keep reaching that case.

**Tests.** In the simulator's `retention.rs`: `refusal_is_recorded_under_the_shortest_retention_although_its_ingress_has_crashed`,
`intent_that_is_accepted_at_the_edge_of_the_retention_is_refused_and_not_dropped` and `unknown_id_is_outside_the_retention_during_the_grace`.
