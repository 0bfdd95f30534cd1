# A fallback list with the peers' own nodes held up the gap fill

**Found by** reading, and then shown on a validator. Every executor listed all five own nodes and a sixth node in `fallback_rpc_urls`. Three executors
stayed at a gap for the 30 s that were watched, although two peers and the sixth node had the blocks.

**Cause.** One reader took each block from any fallback, so its blocks could count only together with peers whose nodes were not in the list.

**Fix.** Each fallback also has a reader of its own, which runs only if it counts with more peers than the common one. The gap fill takes the reader that covers most.

**Cost.** With such a list, an executor whose own nodes hold up its scanner reads each block from every fallback.

**Tests.** `two_fallbacks_replace_only_one_follower_and_the_furthest_counts`, and the two gap tests of `test_node_faults.py`, whose list now has two peers' nodes.
