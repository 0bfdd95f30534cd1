# A shared fallback let a new cluster land an earlier id again

**Found by** an independent tester (a model). Every own node had pruned the landing, and the shared fallback had every block but an incomplete address index. All five executors started, and the id landed twice.

**Cause.** Any node could show that a fee payer was unused, so one shared node decided for a quorum.

**Fix.** Only an own node shows that. A fallback can only add an intent with a valid signature. Asking a fallback for a continuous balance would still trust one node's numbers.

**Test.** `shared_fallback_never_shows_that_a_key_is_unused` in `quorate-ledger`. The test of a fallback's signature relied on the fallback for its unsigned case; its own node now shows an emptied key.

**Cost.** An executor whose own nodes have pruned the key's funding needs an `own_fallback_rpc_url` with that history, or `--forget-ids`. A first start waits until an own node answers.

**Remains.** An own node that has the first block is trusted to have a whole index, because a test ledger's genesis funds keys without a transaction.
