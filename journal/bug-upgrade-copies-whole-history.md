# The upgrade of a log without a digest keeps the cluster down for minutes (open)

**Found by:** an independent tester (a model), as `upgrade_copies_whole_history`. With 4 million outcomes of 2571404, the first start took 25 to 43 s instead of 6 s.

**Cause:** such a store is [compared with every peer](bug-restore-mixes-histories.md#logs-without-a-digest) before it votes. The nearest peer sent every outcome, and the others every key.

**Partial fix:** all sources send keys, which have a ninth of the bytes. A list fails if over 32,768 are unknown, and the next attempt copies outcomes. Two pairs of simultaneous runs took 34 and 53 s, against 47 and 60 s
(development builds, 4 million outcomes, a load above 150 on 32 cores). Each key still costs a look-up per peer, so the outage grows with the history.

**Not tried:** digests of ranges of keys would skip the equal parts. The stores' digests depend on the order, so each store would have to compute new ones.

**Test:** `unverified_store_asks_for_keys_until_a_copy_fails`.
