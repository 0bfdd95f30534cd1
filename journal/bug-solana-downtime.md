# solana_downtime: a cold start read every block of the downtime

**Found by** an independent tester (a model). After a first fix, three minutes of downtime still cost 22 s, and a day an estimated three hours.

**Cause.** Each block takes one request, and the rate limit allows about 45 per second. The fetches were already concurrent.

**Fix.** A recovering executor reads 160 blocks, in which whatever was in flight has landed or expired. It then asks one own node's address index for the blocks that name a fee payer
or an authority. The index lacks what the node lacks and does not say so, which three checks make up for:

| check | what it excludes |
| --- | --- |
| `getBlocks` lists as many slots as the range has heights. | A gap, as after a start from a snapshot. |
| The index lists a transaction from before the range. | An index that is empty, or shorter than the history of blocks. |
| Each key's balance continues from one listed transaction to the next, and ends at the finalized balance. | An omitted transaction, because a landing costs a fee. |

After a failed check the executor goes on block by block, and tries again later. An omission passes only if its transactions leave the key's balance
unchanged, or if the key is empty and the index lists nothing for it. The node then counts as one that omits a landing, of which the fault model permits two.

On a validator, three executors started in 6.9 s instead of 21.8 s after 180 s of downtime, with 206 calls of `getBlock` instead of 932. Both raised the alarm for a theft
in the middle. Longer downtimes add one `getBlocks` per 100,000 slots, and were not run.

**Regression.** The first version compared only the keys that the index listed. An independent tester (a model) let three nodes list nothing for the fee payer, beside a funded authority, and a
landed id was refused (`empty_index_refuses_landing`). A key without an earlier entry now starts at zero lamports. So a funded key whose last transaction the node has pruned forces the full scan.

It also read the named blocks one at a time, which took 88 s instead of 18 s with many deposits and 1 s per block (`index_slows_cold_start`). They are now read 32 at a time. Only that tester's script shows it.

**Not built.** Skipping the range in which no disk has a vote. Two rolled-back disks and a dead machine can hide a quorum's votes, and then only the blocks prevent a second landing.

**Limit.** Blocks that are full of the cluster's landings are still read one by one, as by an executor that was down long before the others.

**Tests.** `cold_starts.rs` in `quorate-ledger`.
