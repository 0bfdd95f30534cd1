# A shared fallback's wrong heights ended executors at their first start

**Found by** an independent tester (a model). Two executors started after the other three had landed an intent. The fallback's heights were 1,000 too low, and both exited, blaming an earlier cluster.

**Cause.** The check verified the signature of a fallback's transaction, but not its height, so the cluster's own intent seemed to precede `first_block_height`.

**Fix.** The first own node that answers gives the transaction's slot and that slot's height. For a slot after its tip, the tip's height is a lower bound. If no own node answers, the check is repeated.

**Test.** `own_node_overrules_the_height_of_an_intent_at_a_shared_fallback` in `quorate-ledger`.

**Cost.** Three calls to each own node for each intent that a fallback calls earlier.

**Remains.** If that own node lacks the block, the fallback's height counts, since an exit is safer than a second landing.
The same holds if it lacks the signature that the fallback's index names, and the fallback also reports too early a slot.
