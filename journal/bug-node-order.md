# A failing Solana node kept its calls, and a dead fallback took them

**Found by** an independent tester (a model). Own nodes that answered 502 after 700 ms stayed first, so no intent with a new lookup table landed
(`slowly_failing_node_keeps_calls`). With 3% of 429s and a fallback that hung, half of such intents failed (`hung_fallback_outranks_throttled_node`).

**Cause.** Only a timeout or a 429 demoted a node. Among demoted nodes, the one that had failed last came last.

**Fix.** Three failures in a row and a second without a success demote a node too. A demoted node that still answers precedes one that trails, and that precedes one that keeps failing.

**Tests.** `node_that_keeps_failing_loses_its_calls` and `node_that_has_throttled_once_precedes_a_fallback_that_is_dead_or_frozen`.
