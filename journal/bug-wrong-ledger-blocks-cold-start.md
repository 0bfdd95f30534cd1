# A start against another ledger blocked a later cold start

**Found by:** An independent tester (a model).

**Cause:** the executor announced an incarnation with the other ledger's slot. Later incarnations inherit that slot, and a cold start waits for it.

**Fix:** heartbeats carry 32 bits of the genesis hash, and only peers on the same ledger count toward the choice of an incarnation.

**Cost:** 5 bytes per heartbeat.

**Test:** `executor_on_another_ledger_takes_no_incarnation`.

**A slot that 2571404 has stored** looks like that of a node that was ahead. A cold start now ignores an inherited slot that is over 9,000 ahead of its own node and of its sources'
nodes, which bounds the wait to an hour on Solana. That slot is only the time of an earlier start. It mattered only for an undetected rollback beside three nodes that all lag by more than that hour.
**Test:** `stored_slot_delays_a_cold_start_unless_it_is_of_another_ledger`.
