# Smaller bugs of the Solana connection

Models found these by reading, or saw them once.

| bug | cause | fix | test |
| --- | --- | --- | --- |
| A block before more than 1,024 skipped slots counted as missing. | The search only stepped back. | It bisects forward to the next block, and goes on at that block's parent. | `block_before_thousands_of_skipped_slots_is_found` |
| A high price sustained itself through `price_accounts`. | The cluster's own transactions set the blocks' lowest price. | Such blocks do not count. If all are such, the price falls by one step. | `market_price_is_not_sustained_by_the_clusters_own_transactions` |
| `quorate dev` started a validator on every interface. | Some of its services ignore `--bind-address`. | The preloaded library turns those binds into loopback. | `test_validator_listens_only_on_loopback` |
| A funded fee payer was once reported as unfunded. | Not reproduced. A node that trails or replays can give that result. | Balances need a bank within 16 slots of the confirmed one. | `balance_of_a_node_that_trails_is_not_used` |
| A cold start's scan got a third of the request rate (`solana_downtime`). | The polls kept their rate. | Polls and probes slow down while a recovery's blocks wait. | `polls_yield_to_the_blocks_of_a_recovery` |

[A later fix](bug-solana-downtime.md) ended the scan of every block.

The first fix of the unfunded fee payer still believed one reply. A balance that has become too low now counts only if a second read, 200 ms later, confirms it
(`low_balance_counts_only_in_its_second_reply`). The cause of the one observation remains unknown.

**Real pruning** was run once, on a validator with `--limit-ledger-size`. An executor whose missed blocks had been pruned recovered from its peers, and gave the same 20 answers. A cold start after
a downtime that every node had pruned waited, and named the slot. That is the known limit of [three gaps](bug-dead-fallback-blocks-gap-fill.md).
