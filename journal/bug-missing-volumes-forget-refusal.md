# After a start without three volumes, a refused id lands

**Found by** an independent tester (a model), on 0.5.0. Three executors started on unmounted volumes, and refused an id. The volumes returned and started first, and the id landed. 0.4.0 had waited, and the test of that had been narrowed to the 2 s before the start.

**Cause.** Three empty directories copied the two others, and became synced members. The members did not change, so the returning volumes were three synced ones too.

**Fix.**

- An empty directory does not complete its start while it hears that a quorum is empty. `recover --force` overrides that, also beside an active member.
- Volumes that go missing in turn each look like a restore, which must work. So a start on a new disk ends with a [marker](start-consults-ledger.md) of the active incarnations, whose nonces now keep 24 bits for the life of a disk.
  A volume that reads a marker with another disk of its executor starts only from an active source.
- A directory that `--first-start-before` has formatted counts as empty once a peer knows an earlier incarnation, or a block has a landing that no disk knew and no peer has been active.
  Seed 51001978 showed the need for the last condition: a slow first start read its peers' first landing, and became the third empty disk.

A new join number for each empty start was the first design. Two returning volumes would then be unsynced, and could not start beside one intact disk, which the fault model promises.

**What remains.** If no marker lands, the returning volumes and the ledger equal those of a cluster that has been down since the first volume went missing, and three intact disks must start that one. Only a restore that waits for
its marker would close this, and no disk could then be restored without the ledger and a funded record payer. `known_issue_volumes_that_were_missing_in_turn_forget_a_refusal_if_no_marker_has_landed` shows it.
The same holds for three formatted directories that hear no other executor, if nothing has ever landed.

**Test.** `cold_starts/missing_volumes.rs` and `start_without_the_data_volume_leaves_the_disk_intact` in the simulator, which now watches for 20 s, and `three_empty_directories_serve_only_after_a_forced_recovery`.

**Cost.** Three disks that are lost at once need `recover --force`, where 0.5.0 started in 7 s. Each restored disk costs one fee of the record payer.
