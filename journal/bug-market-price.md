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

**Open.** An executor that has just started, or was cut off, knows no earlier transaction. Another independent tester (a model) restarted one while the cluster paid a high price of its own, and it charged 424,431 lamports
instead of 5,000 for up to 24 s (`restart_forgets_own_prices`). Taking a peer's price for the first 150 blocks would end that for a restart, and has not been tried.

**Tests.** `market_price_is_not_sustained_by_the_clusters_own_transactions`, which now sends transactions, `price_of_strangers_counts_although_it_equals_the_market_price`,
`market_price_is_the_rounded_percentile_and_at_least_the_configured_price`, `peer_supplies_the_market_price_while_the_node_fails` and `test_request_without_a_price_pays_the_market_up_to_the_fee_limit`.

**Open: restart_forgets_own_prices.** Another tester (a model) restarted an ingress after the cluster had paid a high price. It paid 424,431 lamports while the others paid 5,000, for 12 to 24 s.
The own prices are only in memory, and only the executor's own sends add to them. No fix has been tried.
