# Open: a cap stays unchecked if a bare quorum starts first after an outage past the retention

**Found by** the simulator, and shown on real processes by an independent tester (a model).

**Cause.** A start raises the retention watermark past the summed slot. Copies and comparisons omit the slot-bound landings below it, so every executor discards its sum, and the coverage check cannot pass.

These designs were traced through the code, and none was built:

| Option | What stands in the way |
| --- | --- |
| Hold the watermark at the summed slot | The start must raise it: after a rollback of only the log, the store has dropped more than the log says, and the executor would deny a landed id. The store does not record what it has dropped. |
| Bound that by the store's highest slot | Under load that is past the summed slot too. |
| Trust the own store for the blocks that this process has scanned | One ledger node may omit a landing. The scans start at different blocks, so the digests of the first comparison differ, and it omits what is past the watermark. |
| Take the size of a checked quorum's used units as the sum | No executor is checked here. For a foreign landing it would count the open reservations twice, in a healthy cluster. |

The first is the most promising. It needs the store to record its deletion floor in a file of cluster version 9. Then the accepted intents of such an outage would also get their outcomes.

The expected failures are `known_issue_bare_quorum_after_an_outage_past_the_retention_leaves_a_cap_unchecked` and, for a landing that is final without a charge,
`known_issue_landing_without_a_charge_leaves_a_cap_unchecked`. The simulator's last probe still excuses the first state.
