# A one-way cut kept a recovery from ending

**Found by** independent testers (models), as `one_way_cut_blocks_restart` and `lossy_peers_block_restart`. A restarts, and all or nearly all packets into B and C are then lost. Nothing landed, although A, D and E were
intact and connected. It showed in 4 of 4 clusters with a suspicion timeout of 2 s, and in 1 of 10 with the default.

**Cause.** B's and C's heartbeats still arrive, so four peers count as active, and the cold start waits for a third reply.

**Withdrawn.** 4be853d and 8676d96 did not count a peer that missed most heartbeats and failed its copies for 3 s, and both scripts passed. A cut in both directions already starts with two replies.
But that lowers the number of replies while three peers are active, and so widens the case in which an [undetected rollback](bug-rollback-without-a-trace.md) forgets a refusal.

**Expected failure.** `known_issue_recovery_waits_for_two_active_peers_that_hear_nobody`.
