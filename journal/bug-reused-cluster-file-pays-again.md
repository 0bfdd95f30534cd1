# A new cluster from an unchanged cluster file lands the earlier ids again

**Found by** an independent tester (a model), on 0.5.0. Five of five ids landed twice, without any fault.

**Cause.** The check for an earlier cluster leaves the intents from `first_block_height` on to the block scanner, but a start with every peer voted before it had read a block. Five restored backups did the same.

**Fix.** A start without an active source first follows the blocks through the open slot. Unused directories that find a landing there count as empty, and wait for `recover --force`. [The design](start-consults-ledger.md) has the options.

**Test.** `five_backups_read_the_blocks_before_they_vote` and `formatted_disks_of_a_cluster_that_has_served_count_as_empty`.

**Cost.** A start of all executors takes up to one slot longer, and one finality on Solana, also the first. Eight restarts of five on loopback took 0.51 to 0.84 s, against 0.33 to 0.76 s with 0.5.0 (a development build against a release build, on a loaded machine). It waits while finality stalls, or while every executor lacks a block of the downtime.
