# A shared fallback's lookup table made all five executors pay another address

**Found by** an independent tester (a model). A fallback reported a processed slot 40 ahead, and swapped two entries of a table. All five built the same wrong bytes, past `allowed_recipients`, also after its repair.
In other runs a wrong watched balance made a strategy overpay, and withheld banks stalled all five.

**Cause.** Own and shared nodes were in one pool, and every call went to its best node. Each use had to remember to exclude the shared ones, and only the blocks and the snapshot did.
Earlier fixes had verified a fallback's heights and its finality, and left its accounts, tables, clock, rent, blockhashes, fees, balances and leaders. The cache also kept a table's entries unless a reply had more.

**Fix.** Each shared fallback has a pool of its own, which only the [gap fill](bug-fallback-invents-landing.md) calls. So it gets no other call, and its probes demote no own node. The checks of its heights and finality are gone with their purpose.
A reply that differs from a table's cached entries replaces them. A shared node's response is read up to 64 MiB, because all five probe it every second.

| Option | Result |
| --- | --- |
| Tables from own nodes, and the rest as before | It leaves the watched accounts, the clock that dates a charge, and the price. |
| A fallback supplies the chain, and a state without accounts, so that its executor can start and follow | A fallback can extend the chain with invented blockhashes. Its heights would still reach incarnations, expiries and the fence, for an executor that cannot vote. |
| Own nodes supply everything | Chosen. An executor without one behaves as one without a fallback always has. |

**Tests.** In `crates/quorate-ledger/tests/solana/fallbacks.rs`: `shared_fallback_gets_only_probes_while_the_own_node_fails`, `shared_fallback_that_is_ahead_takes_no_call_from_an_own_node_that_has_throttled`,
`correct_reply_replaces_the_cached_entries_of_a_table` and `response_of_a_shared_fallback_is_read_only_up_to_a_limit`. On a validator: `test_shared_fallback_alone_lands_nothing_and_leaves_the_id_unused`.

They replace the tests that demanded state, landings and a start from a fallback. The tests of the order of nodes now use a second own node.

**Cost.** An executor whose own nodes are down or trail neither votes nor starts, so nothing lands while that holds for three. An own node whose finalized block is stuck is no longer replaced by a shared one.
`own_fallback_rpc_url` restores all of that, for at most two executors per node.
