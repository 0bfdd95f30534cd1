# Refusals by a quorum, and a final stop

## Problem

One executor's blocks could prove a refusal. If its ledger node omitted a landing, or it did not yet watch a new fee payer,
it answered `refused` for a landed id. A wiped disk undid an emergency stop, and an open intent could be sent after the stop.
The simulator had one fee payer, no stop and complete blocks, so it showed none of this.

## Decision

Commit c184430 made these changes; `docs/internals/protocol.md` has the arguments.

- A close names the slot that its sender has followed, and a refusal by expiry needs a quorum of followers. Slot-bound ids
  lose their solitary answer, so a minority now answers `pending`.
- A recovery skips only the blocks that all its sources have followed, or it would inherit one peer's omission.
- A recovery adopts a peer's stop, a stopped executor sends no request or vote, and nobody sends under a stopped majority.
  The cost is that one forgotten stop spreads to executors that restart.

The mutations `one-follower`, `solitary-refusal`, `inherited-omission`, `stop-not-adopted`, `stopped-voter` and
`stopped-majority-ignored` restore the defects. Independent draws seldom give a stop with a lost disk, or an omission with a
restart, so the generator draws those as whole episodes.

## What 12,000 seeds then found

| Seeds | Finding | Resolution |
| --- | --- | --- |
| 166 | A voter did not count a landing against its cap. | Two product defects. Most came from a period that ended only when the status was read. A voter also refunded a slot-bound intent that it dropped at the end of the retention; it now counts that as spent. |
| 5 | An outcome lacked its token or action. | The checker was wrong: it expected them of a voter that first stored the outcome after the retention. |
| 1 | A recovery skipped a landing. | A gap in the log restored the followed slot from before a rolled-back store. The reset now holds. |
| 4 | No progress, with damaged outcomes on a majority and a retention of a few slots. | Not traced. They resemble the limit in `docs/concepts/guarantees.md` on outcomes that the peers no longer retain. |

The first attempt excused every voter that had overlooked a slot-bound landing. It was dropped, because the fault model
includes omissions and the cap's bound has no such exception. Attributing all 166 seeds to the refund was a wrong guess too:
26 of 2,000 still failed after that fix alone. With both, 6,000 new seeds passed.
