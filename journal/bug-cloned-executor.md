# A copied data directory counted as the original

**Reports:** `cloned_executor`, `refusal_forgotten_after_rollback`, and `known_cold_start_limits --case old-copy`. **Found by:** independent testers (models).
An id landed twice, and a refused id landed.

**Cause:** a cold start trusts a disk that no reachable peer can prove old.

**Fix:** the file `location` is written after each recovery, before the first vote. A directory that no longer matches it needs three active
peers or every peer's reply. It stays complete, so it is still a source, and five moved directories start together.

**Cost:** a moved directory cannot join a cold start while a machine is down. A backup that an earlier version wrote has no `location`.

**Tests:** `restored_copy_waits_for_the_peers_that_hold_a_refusal`, `three_moved_disks_start_with_an_empty_one`.

## Still open: a rolled-back block device (row 1)

In run 1, A, B and C refuse an id while D and E are down, and A's device is rolled back. In run 2, A is switched off at the snapshot and
nothing is refused. B and C are then unreachable. A, D and E have equal bytes in both runs, and the ledger has no trace of a refusal. They must serve in
run 2, so they land the id in run 1. Only state outside the device could tell the runs apart.
**Expected failure:** `known_issue_rolled_back_block_device_forgets_a_refusal`.

## Still open: an identical clone across a partition (row 7)

A' has A's device and machine id. {A, B, C} cannot tell the run from one in which D and E are dead, nor {A', D, E} from one in which A restarted
and B and C are dead. Both must serve.

**The ledger as a witness** was assessed by reasoning, and not built. A cold start already waits for every peer if it meets a landing from between
the copy and its start that its sources do not know, which stops a clone of any busy cluster. A landing by the other side later on could stop
one side too, but only after it is final. If both sides are idle until they get the same id, both send before either landing exists. Only a
transaction that the ledger accepts once per id would close that, and it needs a program or a nonce account per id.
**Expected failure:** `known_issue_identical_clone_across_a_partition_lands_an_id_twice`.

**When the partition heals,** a copy that is still waiting has announced the later incarnation, so the original exits when it hears of it. Whichever process
the peers reach then recovers by the normal rule. `clone_and_original_never_both_complete_a_certificate` shows the exit in the simulator. It was
not run on real processes.

## Found in the fix

An independent tester (a model) showed both on real processes.

- **`two_empty_peers_excuse_restored_copy`:** a copy did not wait for peers with an empty disk, although two of those may be the other holders of a refusal. A copy,
  or a disk with a later incarnation, now needs three replies. A disk with only an unknown landing or a gap does not, because an intact one can meet such a
  landing, and must start beside two lost disks. **Test:** `moved_disk_does_not_start_beside_two_empty_ones`.
  **Expected failure:** `known_issue_log_gap_beside_two_empty_disks_forgets_a_refusal`.
- **`chown_blocks_cold_start`:** a `chown -R` made every directory look restored. An active executor now records its location again within 500 ms,
  but only if no file was replaced (`refresh_does_not_accept_a_replaced_control_file`). A `cp` in place over a running executor goes undetected
  (`known_issue_restore_in_place_under_a_running_executor_is_a_move`).
  **Test:** `active_executor_records_its_location_again_after_a_chmod`. A `chown` of a stopped executor still counts, because only the change time shows
  a restore in place. **Expected failure:** `known_issue_intact_disks_that_look_moved_wait_for_a_dead_machine`.

**Open: one_chmod_beside_two_lost_disks.** An independent tester (a model) showed that one stopped directory that only looks moved, beside two lost disks, never
starts, where 2571404 did. That is the price of demanding three replies for a copied disk. Deleting its `location` ends the wait, and `status` does not say so yet.
