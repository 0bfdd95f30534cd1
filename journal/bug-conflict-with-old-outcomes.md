# An equal action conflicted with an old outcome

**Found by** reading. Such an outcome holds the hash of the whole body, with its compute-unit price and limit. A resend of the same body matches it, but the same action at
another price got `conflict: true`.

**Fix.** An outcome of release 0.1.0 has no time. If its hash differs, `conflict` is null, because the actions cannot be compared
(`conflict_is_null_if_the_hash_of_an_outcome_of_release_0_1_0_differs`).

**Cost.** Another action also gets null against such an outcome, instead of true.

**What remains: outcomes of format version 2.** They have every field of a later one, and a cluster that 2571404 has upgraded keeps no mark of where they end. So an executor has the
same input in two cases: an old outcome of the same action at an unknown price, and a new outcome of another action. Both are a hash that does not match. Null for both would take the true
conflicts from every outcome up to this release. Only the price's preimage tells them apart. The stored fee gives just the product of price and limit, so a search would hash millions of bodies for every true conflict.
With the request's own limit the fee leaves only a few prices, but a search of those would still miss an old request with another limit. It was not built.
The landed transaction is no witness either: it needs a ledger with full history in the path of an answer, and another pin builds other instructions from the same action.

**Test.** `known_issue_equal_action_conflicts_with_an_old_outcome_at_another_price`.
