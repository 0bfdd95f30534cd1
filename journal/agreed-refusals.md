# One value per refusal

## Problem

A refusal needed three closes. It leaves no trace on the ledger, so two stale disks could forget it, and the id could land. Each prover also
chose its own reason, time and token: two provers that could not reach each other stored different reasons, and exports had to merge copies.

## Decision

Every member of one view closes the intent and accepts one value (`quorate-rules/src/refusal.rs`). A view's rank is its epoch and the sums of its
members' incarnation fields. That is a linear extension of the order of incarnations, in about 20 bytes instead of 70.

A member sends either a draft or its accepted value, so one message serves both phases, and the prover is a pure function of the members' newest
states. An earlier design sent both, but a draft is irrelevant once any member has an accepted value.

## Abstentions

[The edge of the retention](retention-edge.md) has since removed them.

The design said that a member past the retention abstains, and that all provers of a view compute the same value. Both cannot hold: a member
that has sent a draft and then passes the retention gives one prover its draft and another an abstention. These options were considered:

| Option | Result |
| --- | --- |
| An attempt number that rises when two members have accepted different values | Unsafe. A member accepts `v1` and then abstains, which makes `v2` final, while another prover has seen the conflict and proposes `v1` again. |
| Keep a closed intent past the retention until a majority abstains | Safe, but an executor must then act on ids that it may no longer look up, and needs a second end of an intent's life. |
| One value per member and view, and the abstainer count in the rank | Chosen. A final value has the most abstainers of any accepted one in its view, so a stale disk's value loses against it. |

The chosen rule can stall: two provers straddle one member's end of the retention, and split the others. That needs a refusal that has
waited for the whole retention in one view. It ends with the next view, or when the others pass the retention too.

## Costs

A refusal takes two round trips to the farthest member instead of two to a quorum: under 350 ms from us-east on `global` in the simulator. The prover
no longer waits for a quorum to store the outcome, because the acceptances are as durable. Before, every executor proved a `position_healthy`
by itself from the broadcast closes. Now only the ingress does, and the others take over some slots after the expiry.

A proof that a peer reports only makes a member close early. It does not replace the prover's own proof, because it may rest on records of
incarnations that are superseded since.

## Checks

`model/refusals.rs` in the simulator runs the real rules. No bound has a violation:

| Members | Starts | Abstentions | States |
| --- | --- | --- | --- |
| 5 | 0 | 2 | 186,293 |
| 5 | 1 | 0 | 188,703 |
| 3 | 1 | 2 | 252,684 |
| 3 | 2 | 0 | 351,669 |

It has no change of the member set, and takes the order of starts as given. `models/epochs.rs` covers both, with closes in one step.

Two mutations were not detected, because each rule masks the loss of the other within these bounds: a prover that ignores accepted values beside drafts, and a
start that keeps its own accepted value in place of a source's higher one. The mutation `accepted-value-forgotten` removes both.

An independent tester (a model) found refusals without a time. A start can skip to a slot whose timestamp it lacks, and that draft's block won. A
member now sends no draft until it has a timestamp.
