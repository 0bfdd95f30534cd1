# A shared fallback's block gave an outcome for a transaction that never landed

**Found by** an independent tester (a model). With five correct own nodes, one of them slow, a fallback listed a dropped transaction. All five executors answered `submitted` for good, without an alarm.
A reviewer (a model) added by reading that the same blocks supplied epoch records, which can end processes, and execution errors, which release a cap's units.

**Cause.** A thread read the fallbacks whenever a scanner was 500 ms late, and stored their landings and records like an own node's. No hash covers a block's list of transactions.
The thread was in the executor's driver, so no simulation ran it.

**Fix.** That thread is gone, and nothing in a fallback's block is stored or applied. A fallback is read only in a gap fill that two independent peers cover and three do not.
It is then the third witness if each landing that it lists is in the store, and no record that it lists would change the known epochs or incarnations. The decision is in `crates/quorate-node/src/fallbacks.rs`.

| Option | Result |
| --- | --- |
| Store a fallback's landing once an own node confirms its signature, and count its blocks as before | Unsafe. Two own nodes omit a landing, three lack the block, and the unconfirmed landing is skipped and refused. `fallback-landing-ignored` shows it. |
| The same, with a coverage that stops before an unconfirmed block | Safe, but a node that lacks a block lacks its statuses too, and one that has it tells its peers anyway. The confirmation would add no answer. |
| Read the fallback only in the gap fill | Chosen. |

The old coverage also took the time of its last block from the fallback, and that time dates refusals and the checkpoint. A gap fill now ends at a block that a peer has reported.

**Tests.** `testbed/quorate-simulator/tests/simulation/fallbacks.rs`, and the five mutations `fallback-*`. Half of the random runs with omitting nodes now have gaps at the other three and a fallback, which may invent landings and records.
Those runs detect `fallback-landing-ignored` in 4 of the first 1,500 seeds. `block_of_a_shared_fallback_is_not_reported_as_confirmed` covers the provisional answers and the end of resends.

**Cost.**

- An answer waits for the fastest own node that has the block. A landing in a block that only a fallback has is not answered until an own node has it.
- One fallback must have every block from the gap to the two peers' position. Earlier, the blocks could come from several, and could end sooner.
- If the retention has dropped a landing of the gap at both peers, the fallback's copy stays unconfirmed, and the gap stays.

In each case the operator can make the node with the block one executor's `own_fallback_rpc_url`.
