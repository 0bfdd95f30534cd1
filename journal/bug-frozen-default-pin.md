# A frozen default pin used up ids

**Found by** an independent tester (a model). An ingress without the ledger gave requests a frozen default pin, and their ids were used up instead of getting 503 `stale_feed`.

**Cause.** The pin was compared with the ledger's last reported slot, which freezes with the same link. Time counted only if the process itself had stalled. A build's check
for a stale pin used the same frozen slot.

**Fix.** Both use the newest slot that two active peers have, if that is later. One peer is not enough, because its wrong feed would stop every ingress. While neither the
ledger nor a quorum replies, the presumed slot advances with time; it only rejects, and never refuses an id.

The feed of a recovering peer now helps to hold a slot for the default pin. Before, a quorum that needed that peer pinned the slot of the cut feeds until
each ingress had heard of its return ([restart-without-margin.md](restart-without-margin.md), the last row). That workload was not run again.

**Cost.** During such a recovery an ingress accepts intents that it rejected before, and they are refused if the peer returns too late.

**Tests.** `ingress_without_the_ledger_uses_up_no_id_with_its_frozen_pin` in the simulator's `reads.rs`, `pin_of_an_isolated_executor_expires_with_time`, and
`feed_of_a_recovering_peer_completes_a_quorum_for_the_pin_but_does_not_count_as_the_ledger`.

**ledger_outage_uses_up_ids.** Another tester (a model) cut four or five executors off from the ledger, and ids were used up with an expired pin. The pin expired with
time only if the quorum was missing too, but a quorum's slots can all be frozen. It now expires whenever the ledger does not reply and no known slot advances.
`ingress_without_the_ledger_uses_up_no_id_with_its_frozen_pin` has both outages.

**pause_uses_up_ids_as_stale_pin.** After about one pause in ten, a tester's (a model's) id was refused as `stale_pin`. The gateway read the old pin, and the node then the expiry
of the new one. For 1 s after an expired pin was replaced, an open request with a stale pin now gets 503 `stale_feed`, whoever chose that pin
(`pin_from_before_a_pause_uses_up_no_id_although_its_successor_is_known`).
