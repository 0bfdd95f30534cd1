# After a restore, the ids of a retired fee payer land again

**Found by** an independent tester (a model), on 0.5.0. A key was added and retired after the backup. Nine of nine ids landed twice, and a landed id was refused.

**Cause.** The scanner watched only the keys of the backup and of the configuration. The reverse also held, as a tester had read: a backup from before a retirement watched the key for as long as a peer that had it stayed down.

**Fix.** A start without an active source also watches the keys that were retired after its sources' last block. If the machine's files are old too, the key's marker holds up the start until a restart has read the blocks with it. A start drops the keys that its active sources have dropped, and forgets what unheard peers have configured. [The design](start-consults-ledger.md) has the options.

**Test.** `cold_starts/backups.rs` in the simulator, and `forced_recovery_without_any_disk_keeps_landings_and_revocations`.

**Cost.** After such a restore, a holder of a leaked key can forge landings in those blocks, which blocks the ids and raises alarms. Each executor pays one fee of the record payer for a new key.
