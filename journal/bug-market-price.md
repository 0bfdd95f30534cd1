# The Solana market price escalated, fell short or froze

**Found by** an independent tester (a model), on a validator.

| bug | cause | fix |
| --- | --- | --- |
| `own_price_escalates`: alone on the chain, the cluster's price grew 24-fold in 2 minutes. | The cluster's own blocks were recognized by the published price. A node reports the price that follows from the fee in whole lamports. | The sender records both prices of each transaction that it sends. |
| `capped_price_sustains_itself`: after a spike, every transaction paid `max_fee_lamports`. | The build had lowered the published price. | The same. |
| `round_market_price_is_ignored`: an idle cluster bid below the strangers. | Their price equalled the published one. | The same. |
| `price_floor_uses_up_ids`: `ledger.compute_unit_price` got intents refused as `fee_limit_exceeded`. | Only a pinned price was lowered to fit the limit. | The ingress pins that price too. |
| `stale_price_without_node`: an ingress without its node paid 424,431 lamports instead of 5,000. | A failed poll left the price as it was. | After 5 s a peer supplies it, and after 60 s it expires. |

**Not built.** Leaving out every block with a landing of the cluster. A bot that lands in each block would then see no competitor, and its price would fall until it lost intents.

**Cost.** The catch-up stream has two more frames.

**Tests.** `market_price_is_not_sustained_by_the_clusters_own_transactions`, which now sends transactions, `price_of_strangers_counts_although_it_equals_the_market_price`,
`market_price_is_the_rounded_percentile_and_at_least_the_configured_price`, `peer_supplies_the_market_price_while_the_node_fails` and `test_request_without_a_price_pays_the_market_up_to_the_fee_limit`.

## restart_forgets_own_prices

Another independent tester (a model) restarted an ingress after the cluster had paid a high price. It paid 424,431 lamports while the others paid 5,000, for 12 to 24 s.

**Cause.** The own prices were only in memory, and only the executor's own sends added to them. A pause, a partition or a failed node had the same effect.

**Fix.** While its price is above the floor, an executor copies each peer's list every 4 s, and at once after a start. The file `own-prices` keeps the list through a restart of all. A list has at most 1,024 prices, first those that the node reports.
Each copy adds 2 s to a price's age, so that passing it around cannot keep it.

On a validator, every ingress then paid 5,000 lamports after a restart of one, a restart of all, a rolling restart and a pause.

**Not chosen.** Taking a peer's market price for the first 150 blocks fails in a rolling restart, where no peer has run that long.

**Cost.** Up to one catch-up connection per second and one small synced write per 2 s for each executor, and two more frames, which are part of version 7 of the peer protocol. The file has no times, so after a long downtime
its prices are ignored for 90 s too. An executor that returns from a pause can overpay until its next copy, which takes a few round trips.

**Tests.** `restarted_ingress_recognizes_the_clusters_own_price_in_the_list_of_a_peer`, `copy_of_an_own_price_does_not_extend_its_life` and `test_restarted_ingress_does_not_take_the_clusters_price_for_the_market`.
