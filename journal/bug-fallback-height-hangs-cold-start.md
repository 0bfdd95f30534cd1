# One wrong height from a shared fallback stopped three block scanners until a restart

**Found by** an independent tester (a model), as a regression of [this fix](bug-fallback-invents-landing.md). In a cold start, the fallback added 10,000,000 to the height of a block that names the fee payer. Three scanners stood, also after every node was repaired.

**Cause.** The address index checked only the height of its last block. The reader then waited for the wrong height to become final, on the scanner's thread and without a timeout.

**Fix.** Each block from the index must have the height of its position in the node's list of slots, also at an own node. Every read of a fallback [has a timeout](bug-slow-fallback-blocks-scanner.md).

**Tests.** `named_block_with_a_wrong_height_ends_the_subscription` and `read_of_a_fallback_block_that_is_not_final_times_out_and_omits_no_block`.

**Cost.** None for a correct node.
