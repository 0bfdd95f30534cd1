# A lagging or isolated ingress refused dry runs

**Found by** an independent tester (a model). An ingress with a lagging feed refused dry runs as `pin_unavailable` although its peers certified them, and one
without a quorum refused them as `quorum_timeout`.

**Cause.** An executor that cannot build cannot read compact votes, and asked for the full records only once its own build was resolved. And a dry run ended in a
refusal at its deadline, whatever the executor could know.

**Fix.** The ingress of a dry run asks for the records while it waits for the slot, which costs one more round trip there. Without a refusal proof or a reachable
quorum, the answer is `pending` with `no_quorum`.

**Tests.** `dry_run_is_certified_at_an_ingress_whose_feed_lags` and `dry_run_at_a_minority_stays_pending` in the simulator's `reads.rs`.
