# A shared fallback node refused landed intents

**Found by** an independent tester (a model). With five complete own nodes and one fallback that omitted landings, 20 of 20 landed
intents were refused. Own nodes that trailed by 4 to 8 slots, or only in their confirmed block, never failed over.

**Cause.** `init` gives `fallback_rpc_urls` to every executor, and the block reader took a block from any node, already after an own
node's "not yet". No hash covers the list of transactions, so one node decided for five followers. The failover compared only processed slots.

**Fix.** The scanner reads only `rpc_url` and the new `own_fallback_rpc_url`. While it is held up, a second reader takes blocks from
`fallback_rpc_urls` and records their landings without following them. Each node's confirmed and finalized slots are tracked, because the polls
may go to another node than the blocks. A node loses the polls when its confirmed block is more than two behind another's.
`init` and `replace` reject an own node that a quorum shares, and heartbeats carry hashes of the own nodes for `shared_ledger_node`.

**Cost.** The heartbeat changed. A probe takes two more requests. An existing fallback serves refusals and cold starts only together with two peers, even if
only one executor has it; such a node belongs in `own_fallback_rpc_url`. `init` still accepts a cluster that is on loopback together with its node.

**Not built.** Trusting a fallback for two executors: with one omitting own node, two faulty nodes would then refuse a landing.

**Tests.** `tests/solana/fallbacks.rs` in `quorate-ledger`, `own_solana_node_of_a_quorum_is_rejected` and
`ledger_node_that_a_quorum_shares_is_a_problem`.

**Regressions.** Another independent tester (a model) found two in the first version. A fallback with a delay of 800 ms seemed four blocks ahead and took every call
(`slow_fallback_demotes_own_nodes`), and one with a wrong height did too and froze the finalized block (`fallback_ahead_stops_answers`). A lag now discounts
the time between the two replies, and must show in both the slot and the height. Every node's probe can advance the finalized block. The scanner
follows no block that has another height in the confirmed chain. The last three tests of `fallbacks.rs` show these.

A loaded run of `missing_block_is_never_passed_over` showed a race: an old block that was fetched before any finalized slot was known could not be shown
to be final. A fetch now waits for that slot (`old_block_is_read_before_the_first_probe_has_ended`).

`stuck_finality_ignores_fallback`, in which the own nodes repeat one finalized block, has the same cause and fix as the frozen finality above.
