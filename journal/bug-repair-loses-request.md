# A repair from a replica without the request raised a false alarm

Simulator seed 2027132905, with three executors, violated `NoFalseAlarm` on 00bedcca. The states below were printed from the three stores at each disk fault.

| Time | Event | Executors with the action hash |
| --- | --- | --- |
| 1,703 ms | 0 and 1 certify key 59e19706. 2 does not vote. | 0, 1 |
| 2,084 ms | The log of 1 is rolled back. Its start copies the request from 0. | 0, 1 |
| 2,752 ms | The disk of 0 is rolled back. Its start copies the request from 1. | 0, 1 |
| 2,801 to 2,923 ms | All three store the landing as provisional. 2 has only the block's fields. | 0, 1 |
| 3,200 ms | The disk of 0 is rolled back again, to before its copy. | 1 |
| 3,235 ms | The record of 1 is damaged. | None |
| By 4,194 ms | 1 has a repaired record without the request. All three later report a foreign landing. | None |

**Cause.** A replica that comes from the block alone repairs a record, but cannot restore its request. The audit assumes that a voter's outcome has the action hash, and so counts the repaired
record as evidence that its executor has not voted. `forget_votes` notes the repair, but only the attribution read that, and not the alarm's rule.

**Wrong guess.** The two rollbacks of the voters looked like the limit "every voter of a landing loses its disk". But each start copied the request, and only one disk counted as lost at a time.
The wipes that reached a disk came after the loss.

**It is within the fault model,** which asks for one intact copy of each damaged outcome: 2 had one.

## Options

| Option | Result |
| --- | --- |
| The fault model requires an intact copy *with the request*. | It narrows a promise, and changes no behaviour. |
| No alarm if any executor has repaired the record. | One damaged record would hide a theft. |
| The audit copies the action hash to every replica sooner. | It shortens the window without closing it. |
| The landing stays provisional for good. | It needs no new field, but every stream with a token filter would wait at it for ever. |
| The repair reads the own log, and otherwise marks the record. The mark suppresses the alarm only if a whole quorum can have lost its evidence. | Chosen. |

## Rules

1. A repair from a provisional replica searches the executor's own log and unfinished intents for its vote and outcome. The log has the last two to three seconds. Only a start read it before, and a peer's replica could come first.
2. If that shows neither the own vote nor that this process cast none, the record names the executor in `unknown_voters`. The mark is in the record, so it survives a restart, and travels with each copy. It replaces `forget_votes`.
3. A *witness* has run since before the earliest possible pin, and is no unknown voter. With a mark, the alarm needs a witness in every quorum. So does a token that no certificate names: the attribution assumed too that
   one voter's record is intact, and could have taken a rival's token.
4. Otherwise the landing becomes final with `has_lost_request`, after two consecutive rounds with every peer. One round does not suffice, because the request can move to a peer that has already replied. An export with such a row exits with 3.

## The thefts that no longer raise the alarm

Those with an unknown voter U, and a quorum Q without a witness. Each member of Q has lost its record, or has started since the pin. If Q includes no unknown voter, exchange a member for U. Take a second run in which Q certifies the same
bytes while the others are cut off, the restarted members of Q are rolled back to before their votes, and the others' records are damaged as in the first. At most two disks are lost, so it is within the fault model, and every
disk and every surviving message is equal in both runs. An alarm in the first is a false one in the second. An executor that is silent counts as restarted, so the alarm after 30 s follows the same rule.
Such a theft is still visible: the executors log a warning, and every export of its period exits with 3 and names the key.

## Checks

`repaired_votes.rs` has the scenarios, with a real theft among them, and `verdict.rs` the table of verdicts. The mutations are `repair-not-marked`, `repair-ignores-own-log` and `repair-hides-theft`.
Random seeds now also damage a final outcome whose only other copy is provisional, which the simulator had excluded. `ExactExports` passes over a row with `has_lost_request`, whose export does not exit with 0, and fails if
an executor still has that landing's certificate. No test covers the second round of rule 4.

## Voters that lose their disks in turn

Seed 2027373340 showed the same kind without a damaged record. Two requests had equal bytes. The voters of the certified one were wiped one after another, before its block was final. Each start copied the request, but a
start copies no votes, so the only vote left was for the rival, and every executor took the rival's pin. With two tokens it would have been the wrong token. The attribution had assumed that a quorum without any known vote needs three lost
disks at a time.

**Fix.** A provisional outcome has `has_rival` once an executor has seen two requests with its bytes, in its log or in a replica. With that flag, the landing gets `has_lost_request` if any quorum has neither a witness nor a known vote.
Dropping the assumption without the flag would lose the token whenever the voters are replaced in turn, also where no other request exists.

**What failed.** The first version counted only the votes of the last round as known, and left the token null without `has_lost_request`. That also applied after a plain power loss, if one executor had voted in a later round. Worse, a
later vote replaces the earlier ones in the replicas, so one executor could still see a certificate or a lower pin that another no longer saw. Their exports then differed (seeds 2027512124, 2027517524 and 2027525360). An outcome now keeps
the `earlier_voters` whose votes were replaced, so the rule needs the loss of every voter's disk. The pin and the label of an ambiguous landing come from the last round alone.

**Not covered.** If all voters lose their disks in turn before the block is final, and one of them is rolled back to between its votes of two rounds, its earlier vote counts as known. The landing can then get a rival's token. That disk looks like
an intact one after a power loss, so the only safe verdict would be the first version's, with `has_lost_request`, after every such power loss. No seed has shown it.

**Test:** `landing_whose_voters_lose_their_disks_in_turn_does_not_get_the_token_of_a_rival`, with the mutation `lost-quorum-ignored`.

## A copied request that was not logged

Seed 2027404550 raised a false alarm. A rolled-back voter's start got the intent first from a peer that had voted for other bytes, and logged its close. A later source added the request that landed, but did not change the close, so
no record was appended. The disk then counted as recovered, although the copy was only in memory. The executor restarted before the log renewed that record, and the other two voters lost their disks.

**Fix.** A start or a join appends the record again if a source adds a request. **Test:** `start_logs_a_request_that_it_copies_after_its_close`, with the mutation `copied-request-not-logged`.
