# A start against another ledger blocked a later cold start

**Found by:** An independent tester (a model).

**Cause:** the executor announced an incarnation with the other ledger's slot. Later incarnations inherit that slot, and a cold start waits for it.

**Fix:** heartbeats carry 32 bits of the genesis hash, and only peers on the same ledger count toward the choice of an incarnation.

**Cost:** 5 bytes per heartbeat. A slot that an earlier version has stored stays, because it looks like the slot of a node that was ahead.
That executor's cold start still waits for the slot, or for three active peers.

**Test:** `executor_on_another_ledger_takes_no_incarnation`.

**Expected failure:** `known_issue_stored_slot_of_another_ledger_does_not_block_a_cold_start`.
