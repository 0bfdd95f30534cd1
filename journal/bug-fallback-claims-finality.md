# A shared fallback's claim of finality was accepted alone

**Found by** an independent tester (a model), by reading. On a Tower validator whose fallback treated `finalized` as `confirmed`, all five executors then followed and answered blocks 30 heights before they were final.

A wrong answer also needs the chain to abandon a confirmed block, which one validator cannot do. With scripted nodes the scanner followed such a block, whose replacement held a landing. A quorum that does so refuses a landed intent.

**Cause.** Every node's finalized block advanced one value, so that an own node with a stuck one would hold up no answer.

**Fix.** The scanner follows a confirmed block only once an own node calls it final, in its finalized block or in a `getBlock` with that commitment. After 5 s without that, the gap fill runs.
The reader of shared nodes answers landings, so it waits for finality too. A shared node's claims are ignored for 30 s whenever they are over eight blocks ahead of an own node that neither trails nor is stuck.
In the same run every answer then waited for finality.

**Cost.** One more request per block while the polls go to a fallback. A fallback replaces an own node with a stuck finalized block only once that is 64 blocks old.

**Limit.** While the own nodes are down, nothing contradicts a fallback. It can then answer `submitted` early, as it could invent a landing. It proves no refusal.

**Tests.** `confirmed_block_that_only_a_shared_fallback_calls_final_is_not_followed`, `shared_fallback_that_calls_confirmed_blocks_final_answers_no_landing_early` and
`own_node_that_reports_an_old_finalized_block_proves_finality_with_the_block_itself`.
