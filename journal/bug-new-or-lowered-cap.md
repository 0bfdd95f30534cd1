# A new or lowered cap ignored earlier spending of its period

**Found by** an independent reviewer (a model), by reading.

## A lowered cap

**Cause.** Spent units above the new maximum left all units below it free. Each executor bounded only its own total, so changing quorums could grant 5/3 of the rest.

**Fix.** Each unit above the maximum that an executor or a reporting peer has used withholds a free one below it. Take the granted claim with the highest end. The later landings have disjoint units
below that end, and a holder of the claim has counted the earlier ones above it. That needs a holder that knows them all, as it does after the reports of two peers.

**Cost.** A losing claim above the maximum withholds units until it is dropped.

**Test.** `changing_quorums_do_not_exceed_a_lowered_cap`, with the mutation `lowered-cap-withholds-nothing`.

## A new cap: open

A cap still counts from the moment at which it is applied, also if it replaces a token's cap by the cluster's. An outcome has amounts only for the caps that applied to it, so no disk has what the
new cap would count. These designs were considered, and none was built:

| Option | Why not |
| --- | --- |
| Store every landing's amounts, and sum the period's outcomes when a cap appears | It needs a new format of outcomes. The retention has dropped the slot-bound ones, and a provisional landing has no amounts. |
| Always keep a sum for each token, resource and mint | The period's length is unknown beforehand, and mints are unbounded. A sum has no units, so all executors would have to agree on which to spend. |
| Read the period's transactions from the ledger | They name no token, and a node may lack a day of blocks. |
| Admit nothing until the next period | Adding a cap would stop a desk for up to a day. |

The expected failure is `known_issue_new_cap_ignores_the_earlier_spending_of_its_period`.
