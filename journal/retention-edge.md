# The edge of the retention

## Problem

One watermark let the store drop outcomes, and made a shard forget every unfinished intent below it. Three wrong answers followed, and the simulator excused each:

- A member past the watermark *abstained* from a refusal, which became final without it. The refusal's slot is that of its closes, far above the watermark, so that
  member exported the period with exit code 0 and without the row. A member that had accepted the value and then passed the watermark did the same (seeds 2027011760 and 4002027).
- Such a refusal could be answered with one acceptor.
- A voter whose node omitted the landing forgot its request. With a second such voter and one lost disk, the landing raised a theft alarm.

## Options

| Option | Result |
| --- | --- |
| Date a slot-bound refusal by its pin | A settlement of an old id would add a row to an exported period. |
| Let an abstainer store the refusal | If all members have dropped the first refusal, a paused prover gets fresh drafts, and the id appears in two periods. |
| An abstention aborts the refusal, and the others drop their closes | Safe only within the view. A start adopts a removed source's watermark, and drops a value that is final. |
| The watermark waits for every member's undecided closes | It needs three levels (fence, watermark, deletion), each reported durably. A stale disk still revives a close that all had abandoned, and a cold start spreads it. |
| No abstention; the watermark moves freely, and an unfinished intent outlives it | Chosen. |

The first guess was that the watermark must wait for the intents. Every form of that needs agreement on abandoning an intent, and each level of reports left a state in which only one
executor knew the result. Raising the watermark, in contrast, is always safe, because it only makes executors say less. So the intents wait for the watermark.

## Rules

1. A refusal is final only once every member has accepted it. That deletes the abstention, the abstainer count in a proposal's rank, and the stall between two provers.
2. Each executor adopts the highest watermark of any peer, instead of a majority's. Otherwise one member past its retention would block an id for ever.
3. A closed intent stays, and holds the checkpoint, until every member of the epoch reports a synced watermark past its pin. Later members copy that watermark, so no later view accepts a value.
4. An accepted value may have become final before that. Its holder asks for the outcome. If none comes, it marks the value's block as doubtful, and its exports report a period that includes it.
5. Any known intent stays until the executor has verified the blocks through its expiry.
6. A store drops only the landings of verified blocks, and never takes a provisional one of those again. In seed 32000300, found after rules 1 to 5, every voter dropped a landing and got it back from
   the one executor that knew it only from its block. All five then raised the alarm.
7. A start can store a dropped landing again too, from a block or from such a replica (seeds 2027035522 and 2027039364). So no alarm is raised for a landing before the watermark that any executor had from its disk
   and its sources. Suppressing it below the present watermark would be simpler, but would hide every theft during an outage that outlasts the retention.

The cost of rule 2 is that one executor's short retention makes all answer 410 for old ids without an outcome. That already happened at each executor's next start.
Rule 4 first raised the watermark past the value's slot, which needed no new state. That looked rare and harmless, and was neither: an independent tester (a model) settled ids at the edge during a 9 s outage, which
cut the whole cluster's retention to seconds. Storing the value once all members hold it would avoid even the doubt. But members that had already exported without it can get it back from a start's source.

## A false alarm that no rule prevents

In seed 2027013672, executors 0, 2 and 3 land an intent while 1 and 4 are cut off. 0 and 2 are rolled back and start beside 4, while 3 is down. Then 3 is rolled back. No disk
has the vote, so all five raise the alarm.

Take a second run: 0, 2 and 3 are cut off and lose power at the moment of their snapshots, a thief sends the same bytes, and they return in the same order. Every disk, every message
that a surviving process has received, and the ledger are equal in both runs. The alarm is right in the second, so no rule is right in both. Suppressing it would hide every theft during an outage
from which the executors return one by one. The alarm stays, and the fault model now says what was missing: a replaced disk counts as lost until it has the requests of its landings. The simulator injects no third loss before that.

## Checks

`DurableAnswers`, `ExactExports` and `NoFalseAlarm` have no exception for the retention any more. The model of refusals now also checks that every active member holds the final value, and that no value precedes a member's
close. Those two properties detect the mutations `accepted-value-not-copied` and `accepted-value-ignored`, which the earlier properties missed.
