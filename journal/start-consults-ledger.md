# A start consults the ledger

**Problem.** The start rule assumes that at most two disks are stale. Testers showed what operators really do when more are lost: they restore every backup, start on empty directories, or run `init` again. The disks then look
like those of an ordinary start, and it voted at once. Ids landed twice, and a revoked token worked. Only the ledger is never rolled back, so it is the only possible witness.

## How long a start reads

| Option | Verdict |
| --- | --- |
| Through the block that was final at the start | Rejected on paper. Under Tower that omits the last 13 s of landings. |
| Through the open slot | Chosen. It costs one slot on the simulated ledger, and one finality on Solana. |
| Also `lifetime_slots` more, for transactions in flight | It is the only complete rule, but adds 3.2 s or 6.4 s to every start after a power loss. Used only once a block has a landing that no disk knew. |

A start with a quorum of active sources waits for nothing, so a restart beside a serving quorum is unchanged. [One active source was too few](bug-backups-trust-lagging-active-peer.md).

**What remains.** Every voter is rolled back, no landing follows the backups, and a transaction that they have forgotten is delayed through the whole restore. The disks and the blocks then equal those of an idle cluster after a power loss,
so only the unconditional wait could tell. `known_issue_five_backups_that_lack_only_a_transaction_in_flight_land_its_id_twice` shows it.

## Which keys it watches

| Option | Verdict |
| --- | --- |
| Every retired key, in the blocks that no source has followed | Rejected on paper. Every cold start would accept forged landings of a leaked key, inside the fault model. |
| Each key through the slot of its retirement | Rejected on paper. The key signs until the last machine has reloaded. |
| Each key that was retired after the sources' last block, until the start has ended | Chosen. The slot only selects keys, and bounds no landing. A disk that has followed it has the key in its own table. |

`fee-payer retire` writes the slot to a new file, which 0.5.0 ignores. A key that 0.5.0 retired gets the slot of the upgrade's finalization, and until then every cold start watches it.

## Markers

The machines' files can be as old as the backups, and `apply` never updates them. So the executors write three facts to the ledger: an applied document, a new fee payer, and the active disks after one was replaced.

| Option | Verdict |
| --- | --- |
| A step in the procedure | Added, but three backups start without any command. |
| Fields in the epoch record | Rejected on paper. Three executors must build it identically, which needs a cluster version, and each record restarts the refusals in progress. |
| A second memo version, which any one executor sends | Chosen. 0.5.0 ignores it, and nothing waits for it, so a revocation still works without the ledger. |
| Block the scanner at a marker | Rejected on paper. The epoch record of the same start needs three scanners. |
| Let the scanner go on, but neither store nor report its progress | Chosen. A restart reads the marker again, so the log needs no new field. |

The first version sent the marker of a document with the next heartbeat. Two of 1,000 restore seeds killed every executor in between, so it now leaves before the reply to `apply`.

A marker costs one fee of the record payer at each executor that sends it. It is best effort: without a funded record payer, the cluster is as safe as before.

**Tests.** `cold_starts/` in the simulator, with a mutation for each rule, and `operations::restores`.
