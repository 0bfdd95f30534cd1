# A change of `ledger.watch` was reported as complete one block early

**Found by** an independent tester (a model), by reading. A bot that named a new account as soon as `ledger_errors` had cleared could lose its id to `account_not_watched`.

**Cause.** A state keeps the accounts that it first got, so that a pin always gives the same bytes. The previous rules had usually supplied the block with which the new ones took over.

**Fix.** The problem lasts until the node has confirmed a block after the last one of the previous rules. That costs one block.

**Test.** `change_of_the_rules_is_a_problem_until_the_newest_state_has_the_new_accounts` failed in three runs of three without it.
