# The migration to format 7

## The problem

Format 7 gives every outcome one agreed time, token and reason, and every directory a state in epoch 0. The released stores disagree on
all three, can lack each other's outcomes, and can hide a partial restore. Earlier upgrades converted each directory alone at its first start.
That left four chained log decoders, a second digest scheme and a block rescan in the running code, and it still landed an id twice
when three restored stores lacked one landing while two executors were down.

## The decision

One step that needs every executor, in a crate of its own, after which no running code knows an old format.

| Question | Options | Choice |
| --- | --- | --- |
| Who unites the stores? | All to all, or one coordinator | A coordinator. Each node's traffic is the same either way (four stores in, four out), but all to all needs five equal computations from five different connection histories. |
| How are five stores joined? | A hash table; look-ups in the old index; sorting | An external sort by key, and a second one by time. A table needs 20 GB per 100 million outcomes. The old index would have kept its readers, and random reads, alive. |
| What survives a crash? | Each phase's result, or only the decision | Only the decision. A failure before it starts over. Kept phases would be wrong as soon as the old release had run again, and the old release may run until the commit. |
| What is the commit? | A marker file, or the rename of `identity` | The rename. With a marker, the old release could start between the marker and the rename. |
| How does a participant learn of a commit that it missed? | It asks running peers; the coordinator insists | The coordinator stays in the migration until every peer has confirmed or runs the protocol. So the running executor needs no migration message. |
| In which order are outcomes stored? | Each executor's old order, or by time | By time. The old order would keep stream cursors valid, but needs holes in the new store for dropped records, and gives five different stores that no digest can compare. A reader restarts from a time instead. |

## Why it loses nothing

- A client's answer was synced by a quorum. The migration needs a quorum of intact directories and reads all five, so it has every answer.
  Counting damaged records per key would tolerate more, but the key of a damaged record is unknown without the old index.
- Landings that nobody recorded are in the blocks after the slot that a quorum of intact disks has followed. A quorum of ledger nodes must
  supply those blocks, through the newest slot plus the lifetime, which is read only once all five old processes have stopped.
- An unfinished intent without a landing is then refused, as the old release's recovery would have done. The exception is a slot-bound id below
  any retention: a stale disk can hold its vote while every store has dropped its landing.
- A cap starts from the largest sum, after each intact disk's sum has gained the landings that it had not recorded. The design's plain maximum
  undercounts after a kill under load, because no executor has counted the last landings.

## Measured

One run with 10 million outcomes, five executors on one quiet 32-core machine, and the emulator's delays between them:

| Phase | Seconds |
| --- | --- |
| Read and sort the own store | 5.9 |
| Wait out the expiries | 2.8 |
| Send all copies to the coordinator, unite and sort them | 39.5 |
| Send the result to all, and write the new stores | 29.7 |
| Read them back for the digest, and commit | 7.2 |

The coordinator's peak memory was 701 MiB. Its one thread decodes 50 million copies and then encrypts four streams, which is the next thing to
split. The step runs once, so that was left.

`run_upgrade_audit.py --crash` passed once with each of the four released binaries: 3,900 to 4,500 ids, a kill of all executors under load, and six
kills of random executors during the migration. One run on a validator migrated 0.4.0 with ten intents in flight. No test in CI covers Solana.

## Wrong guesses

- The first plan dated an unrecorded landing by its block. An export of the old release may already have covered that time without it,
  so it gets the time of the migration, as the old release would have given it.
- The first commit protocol let a prepared participant commit when it saw a peer running the protocol. A wiped peer runs it too.
- The connections had no timeout from their first byte, because a phase can take hours. A peer that had committed opened an idle connection
  for its recovery, and a prepared participant waited on it for good. The test that kills each phase found that. The greeting now has a timeout.
