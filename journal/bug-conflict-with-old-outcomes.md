# An equal action conflicts with an outcome from before format version 3 (open)

**Found by** reading. Such an outcome holds the hash of the whole body, with its compute-unit price and limit. A resend of the same body matches it, but the same action at
another price gets `conflict: true`.

**Why it stays.** The price cannot be recovered from the hash, and an upgraded outcome of format 2 looks like a new one. Answering null for every mismatch that might be old
would take the true conflicts from all outcomes. The stored fee gives only the product of price and limit, so a search would hash millions of bodies for every true conflict, and outcomes of 0.1.0 have no fee.
The landed transaction is no witness either: it needs a ledger with full history in the path of an answer, and shows instructions, which another pin builds differently from the same
action. No attempt was made in code.

**Test.** `known_issue_equal_action_conflicts_with_an_old_outcome_at_another_price`.
