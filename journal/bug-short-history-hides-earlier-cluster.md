# Pruned nodes let a new cluster land an earlier id again

**Found by** an independent tester (a model), on 0.5.0. Three executors whose nodes had pruned the landing formed a quorum, and the id landed twice.

**Cause.** The check asked only the first node that answered, and took an empty index for proof.

**Fix.** It asks every own node and fallback. Any node's intent counts, a fallback's only with a valid signature. The key passes only if some own node ([why](bug-fallback-hides-earlier-cluster.md)) lists 1,000 transactions, has the first block, or shows a balance of zero before the oldest one. A key that was emptied and funded again after the pruning still passes.

**Test.** `cold_starts/fee_payer_history.rs` in `quorate-ledger`.

**Cost.** A key whose funding every own node has pruned needs `--forget-ids` or an own node with that history. A node that hangs delays the first start by 3 s.
