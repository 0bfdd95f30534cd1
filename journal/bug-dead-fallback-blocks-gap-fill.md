# A dead fallback node blocked the fill of a gap

**Found by** an independent tester (a model), and the second case by reading. With an unreachable fallback, three executors stayed at their gaps and a
refusal never came. With gaps at three nodes and omissions at the other two, a landed intent was refused.

**Cause.** Only the last node's error decided whether the gap fill ran. It then accepted two followers if the other two reported gaps too,
and two nodes may omit a landing.

**Fix.** The gap fill runs after any error of the block reader that lasts 2 s. It always needs three different nodes: three peers, or two peers and a
shared fallback whose blocks this executor has read and which is the own node of neither. `lacks_next_block` is gone.

**Cost.** Three own nodes with the same gap, and no fallback that has the block, now hold up refusals of signed bytes and cold starts until the operator
adds one. Landings are still answered. Nothing else can tell that case from the one with two omissions.

**Why the wait stays.** Take two runs in which the nodes of A, B and C lack a block. In the first an intent is lost. In the second it lands in that block, and the nodes of D and E omit it, which the fault model permits.
Every block that an executor can read is equal in both, so a refusal in the first is a false one in the second. A cold start is the same with two rolled-back disks and a dead voter, where that block is the only record of the landing.

The accounts are the only other evidence. An intent leaves none, and a fee payer's balance is equal in both runs if a transaction repays the fee, as a relayer's does. All three nodes would be wrong at once, so balances cannot replace the block.

**Not built.** An intent whose every version was pinned after the gap cannot have landed in it, and the argument does not cover its refusal. A close names only its latest expiry, so
every shard would need the earliest slot of each intent, across restarts, and every follower its gaps. The pin of one request does not suffice, because the same id may have been sent with an older one.
A voter that has lost its disk learns only the latest expiry from its sources, so closes, log records and the catch-up would all change. The safety argument is not short, and the cost of an error is a false refusal.

**Tests.** `two_peers_that_omit_a_landing_take_nobody_past_a_gap_of_three`, `fallback_replaces_one_follower_whose_node_differs_from_the_others` and
`test_three_executors_get_past_a_gap_with_two_peers_and_a_fallback`. They replace the tests that demanded the unsafe skip, of which one remains as
`known_issue_three_gaps_without_a_fallback_hold_up_refusals`.

A later check by another author found two gaps in the replacements. `two_executors_get_past_a_gap_with_the_landings_of_three_peers` passed on the other three executors alone, and now
requires the two to follow. No test had a cold start past three gaps any more, which `test_cold_start_gets_past_a_gap_of_three_with_two_peers_and_a_fallback` restores.
