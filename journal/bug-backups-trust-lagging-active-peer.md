# Three backups vote on unread blocks beside active peers that are behind

**Found by** an independent tester (a model), on Solana. Two executors were paused while ten ids landed, and the other three were then restored from backups. All ten ids landed twice.

**Cause.** A start skipped the blocks if any source was active. An active executor can have missed every vote of a quorum.

**Fix.** It skips them only beside a quorum of active sources, which includes a voter of every landing. A start with two peers has already followed the expiry of its earlier votes, and reads no further if one peer is active.
Without that exception, two simulator tests of such starts missed their limits.

| Option | Verdict |
| --- | --- |
| Trust an active source that has followed the open slot | Rejected on paper. Such a source may have [passed a marker](bug-backups-skip-marker-beside-paused-peers.md). |
| A quorum of active sources | Chosen. A restart beside a serving quorum is unchanged. |

**Test.** `backups_read_the_blocks_beside_active_peers_that_missed_a_landing`, and the mutation `start-trusts-one-active-source`. The set-up of two `tokens::` tests needs starts without blocks, and now restarts at most two executors at once.

**Cost.** Three or four executors that restart together now wait as five do: one finality, and for as long as their nodes lack a block.
