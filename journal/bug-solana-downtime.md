# A cold start on Solana read every block of the downtime

**Found by** an independent tester (a model). After a first fix, three minutes of downtime still cost 22 s, and a day an estimated three hours.

**Cause.** Each block takes one request, and the rate limit allows about 45 per second. The fetches were already concurrent.

**Fix.** A recovering executor reads 160 blocks, in which whatever was in flight has landed or expired. It then asks one own node's address index for the blocks that name a fee payer
or an authority. The index lacks what the node lacks and does not say so, which three checks make up for:

| check | what it excludes |
| --- | --- |
| `getBlocks` lists as many slots as the range has heights. | A gap, as after a start from a snapshot. |
| The index lists a transaction from before the range. | An index that is empty, or shorter than the history of blocks. |
| Each fee payer's balance continues from one listed transaction to the next, and ends at the finalized balance. | An omitted transaction, because a landing costs a fee. |

After a failed check the executor goes on block by block, and tries again later. An omission passes only if its transactions leave the key's balance
unchanged, or if the key is empty and the index lists nothing for it. The node then counts as one that omits a landing, of which the fault model permits two.

On a validator, three executors started in 6.9 s instead of 21.8 s after 180 s of downtime, with 206 calls of `getBlock` instead of 932. Both raised the alarm for a theft
in the middle. Longer downtimes add one `getBlocks` per 100,000 slots, and were not run.

**Regression.** The first version compared only the keys that the index listed. An independent tester (a model) let three nodes list nothing for the fee payer, beside a funded authority, and a
landed id was refused (`empty_index_refuses_landing`). A key without an earlier entry now starts at zero lamports. So a funded fee payer whose last transaction the node has pruned forces the full scan.

It also read the named blocks one at a time, which took 88 s instead of 18 s with many deposits and 1 s per block (`index_slows_cold_start`). They are now read 32 at a time. `named_blocks_are_read_concurrently` shows it.

**A theft escaped the index.** A tester (a model) read that a transaction which a stolen key only cosigns changes none of its balances. On a validator, three executors whose indexes omitted one raised no alarm.
With two such indexes, which the fault model permits, the third raised it. Nothing but the blocks shows such a transaction, so the executor stores the skipped range in `skipped-blocks`, and reads it after its recovery.
The alarm then came 13 s after the start. It costs one `getBlock` for each block of the downtime, at five per second.
Tests: `theft_that_the_index_omits_is_in_the_skipped_blocks`, `theft_in_a_skipped_block_raises_its_alarm_after_the_recovery` and the unit tests of `block_audit.rs`.
Those cover the step from the scanner's slots to the stored range, in place of a test on a validator whose Python proxy stalled on a busy machine.

**The audit missed thefts and repeated alarms.** A model found these by reading.

| effect | cause | fix |
| --- | --- | --- |
| A theft up to 255 blocks after a missing one raised no alarm, nor did one in a block that was missing only briefly. | The audit dropped 256 blocks after each missing one. | It drops none. A binary search finds the end of the gap, and later rounds try the rest again. |
| A block that failed with any other error ended the audit for good. | Only a missing block was passed. | The same. |
| A cleared alarm returned after a restart. | An alarm of a skipped block lowered the highest alarm slot, which guards the replay. | That slot never falls. Such an alarm says `before slot`. |
| A crash between an alarm and the write of the ranges repeated the alarm. | They are two files. | The block of the last alarm raises none. |
| A second cold start that read a skipped theft did not count it. | It took the block for a replay, because a later one had raised an alarm. | A block in the stored ranges always raises its alarms. |

On a validator, three executors whose nodes lacked the fifth block before a theft raised no alarm, and now raise one each. A range that no node keeps stays in the file, and costs one search and one warning per hour. A block between two gaps is found only in a round whose random pivot hits its run.

**Fewer full scans.** Only a fee payer's balance says anything about landings, so a funded authority without a recent transaction no longer fails the checks. The limit of 4,096 named blocks is now 256,000, or under 100 MB by estimate.
A failed attempt delays the next by four times its duration, so attempts add at most a quarter to a full scan. Tests: `funded_authority_without_a_listed_transaction_forces_no_full_scan` and `recovery_skips_the_blocks_between_thousands_with_landings`.

**An idle fee payer.** One for which the index lists nothing gets the same replies whether it was idle or the index omits its landings, so it forced the full scan. Each executor now stores a balance that has lasted 150 slots, with its slot,
in `idle-balances`. If that slot precedes the range, the sequence of balances starts at that value instead of zero, and an omitted landing breaks it as before. Tests: `funded_fee_payer_without_a_listed_transaction_needs_its_balance_from_before_the_skipped_blocks`
and the unit test of `idle_balances.rs`.

**What remains.** If the index lists no earlier transaction of any fee payer, the scan stays (`known_issue_recovery_without_a_listed_transaction_of_any_fee_payer_needs_no_full_scan`). A node without an index gives the same replies, and
an automatic refill to a fixed balance would then hide every landing. The scan also stays for a fee payer that was retired before its balance was stored.

**Three hanging own nodes** made a cold start take 35.5 s, although two peers and a fallback had the blocks. The gap fill runs after an error, and a fetch gave up only after six timeouts of 5 s. It now ends after one if
its nodes have supplied no block meanwhile, and that start takes 13.8 s (`own_node_that_hangs_ends_the_block_subscription_after_one_timeout`).

**Not built.** Skipping the range in which no disk has a vote. Two rolled-back disks and a dead machine can hide a quorum's votes, and then only the blocks prevent a second landing.

**Limit.** Blocks that are full of the cluster's landings are still read one by one, as by an executor that was down long before the others.

**Tests.** `cold_starts.rs` in `quorate-ledger`.

**Epochs brought it back.** A start with every peer became ready before it had followed the downtime, and only an executor that was not ready used the index. The fence then stopped
its votes until it had read every block. The index now applies until the executor has followed the slot at which it became ready. `test_cold_start_skips_the_blocks_of_a_long_downtime` fails without that.
