# The upgrade of a log without a digest kept the cluster down for minutes

**Found by:** an independent tester (a model), as `upgrade_copies_whole_history`. With 4 million outcomes of 2571404, the first start took 25 to 53 s instead of 6 s.

**Cause:** such a store is [compared with every peer](bug-restore-mixes-histories.md#logs-without-a-digest) before it votes. Every peer sent every key, and each key cost a look-up.

**Fix** (`catch_up/key_digests.rs`): the start reads the store once in sequence, and sums its keys by group. The requester sends those sums before its request, and the source omits the groups whose sums equal its own.
The landings of 64 slots form a group, so stores that stopped at different times or have different retentions differ in few groups. Refusals have no common slot, and form 4,096 groups by key.

Equal 128-bit sums mean equal sets of keys, so the requester gets every outcome that the full list gave it. A store's sums end before its first damaged record, and everything after them is listed as before.
So is the whole store if the exchange of the sums fails.

**Measured** with the tester's script, as the time until three executors have recovered:

| Binary | Outcomes | First start, each run | Next start |
| --- | --- | --- | --- |
| 0a8c98f | 4 million | 23.7 s | 10.8 s |
| With the fix | 4 million | 7.9 and 15.0 s | 6.5 and 7.9 s |
| 0a8c98f | 12 million | 73.5 s | 67.3 s |
| With the fix | 12 million | 9.7 and 20.4 s | 4.2 and 9.2 s |
| 6ec0838, which compares nothing | 12 million | 8.0 s | 5.3 s |

The fix ran as a development build and the others as releases, at loads of 85 to 300 on 32 cores. In the faster run with 12 million, the sums took 1.8 s. The script's stores are equal.

**Cost:** one more sequential read of the store, so the first start still grows with the history. The sums take about 50 bytes of memory per group. The new frames raise the peer protocol to version 7, so an upgrade from 0a8c98f stops the cluster.

**Tests:** `upgrade_lists_only_the_keys_of_the_slots_in_which_two_stores_differ` (1,020 keys without the fix, none with it), `peer_that_returns_after_the_upgrade_lists_no_shared_key`, and those in `key_digests.rs`.
