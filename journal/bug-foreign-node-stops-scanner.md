# A reply from another chain stopped the block scanner

**Found by** an independent tester (a model). One `getLatestBlockhash` reply from another cluster stopped the scanner. By a review, it could
also raise the retention floor for good.

**Cause.** The finalized block was published without a link to the chain, and the reader waited for a confirmed bank of its height.

**Fix.** A finalized block is published only if the confirmed bank has its hash, or if it is older than the retained hashes and the batch
had the genesis hash. It never goes back. The connection reports no newest slot before the first such block, so an activation
cannot take a node's own estimate of its lag for a final slot.

**Test.** `finalized_block_of_another_chain_is_never_published`. `confirmed_block_of_another_fork_never_becomes_final` now also advances the
confirmed block: a finalized block off the confirmed chain is discarded, and no longer ends the subscription by itself.
