# A copied data directory counted as the original

**Reports:** `cloned_executor`, `refusal_forgotten_after_rollback`, and `known_cold_start_limits --case old-copy`. **Found by:** independent testers (models).
An id landed twice, and a refused id landed.

**Cause:** a cold start trusts a disk that no reachable peer can prove old.

**Fix:** the file `location` is written after each recovery, before the first vote. A directory that no longer matches it needs three active
peers or every peer's reply. It stays complete, so it is still a source, and five moved directories start together.

**Cost:** a moved directory cannot join a cold start while a machine is down. A backup that an earlier version wrote has no `location`.

**Tests:** `restored_copy_waits_for_the_peers_that_hold_a_refusal`, `three_moved_disks_start_with_an_empty_one`.

A rolled-back block device has [its own entry](bug-rollback-without-a-trace.md).

## An identical clone across a partition

A' has A's device and machine id, and a partition separates {A, B, C} from {A', D, E}. Both sides serve until the ledger shows a difference.

**The earlier claim that a busy cluster stops a clone was wrong.** D and E go on scanning while they are cut off. A' copied the other side's landings
from them, so none was unknown to its own scan. An id whose landing a side has scanned never lands there again. But redundant bots give both sides an id
within one block's delay, and the blocks never show a refusal.

**Fix: the ledger as a witness** (`coordinator/second_quorum.rs`). Every certificate has a voter in every quorum, and a voter's outcome has the
landing's signature and action. An executor that hears at most a bare quorum reports the newest landing that it did not vote for. When a quorum has
reported the same one, they act as if cut off: no sends, votes, closes or denials. That lasts until they hear a fourth executor with the same
incarnations. No crash, pause or partition produces the evidence, because one of any three is a voter.

| Case | Result |
| --- | --- |
| The original's side lands something between the copy and the end of the clone's cold start | The clone's side is suspended before it votes. The original's side serves. |
| One side lands something later | The other is suspended once it has scanned that block. |
| Both land one id | Both are suspended once they have scanned the other's landing. |

A landing whose exact bytes D or E also built is no evidence, because that executor could have been the third voter. The same rule suspends a rolled-back disk beside two peers
that missed a landing since the snapshot.

**Cost:** a stolen key that lands a transaction with an intent address while two executors are down suspends the other three. So does a second cluster with the same fee payer.
Both raise the alarm too. Restarting the three ends it.

The first version also dropped the acknowledgements of stored outcomes, so known ids stayed `pending`. An independent tester (a model) showed that as `theft_withholds_known_answers`.

**Tests:** `simulation/second_quorum.rs`. On real processes, a copy without its `location` that missed one landing landed an id twice on 7eb1caa, and was suspended with the fix.

### The first window has no fix

**Claim.** If A's whole state can be copied, promises 1 and 3 cannot both hold on a ledger that only rejects equal signatures.

**Proof.** Let the copy and the partition happen at time t. Just after t, B gets the id x with one action, and D gets x with another.

1. In run 1, there is no clone, and D and E fail at t. A, B and C are a healthy quorum, so they send the first action within 150 ms.
2. In run 2, there is no clone, and B and C fail at t. A, D and E send the second action within 150 ms.
3. In run 3, A acts as in run 1 and A' as in run 2. No packet crosses the partition, and the next block is up to 400 ms away, so each side sees exactly its own run. Both send, the signatures differ, and x lands twice. ∎

The two quorums share only A, so this is the usual bound: three of five tolerate no voter that votes twice. Four of five would, but then two failures end the service.

The proof assumes that the ledger says nothing before its next block ([review](bug-proof-review.md)). The simulated one rejects an equal signature at once, so a bare quorum could first send a claim whose bytes depend only on the id,
and send the action if the claim's receipt says `Accepted`. **That breaks promise 1** without any clone. If that one datagram is lost, a repeated claim gets `AlreadyProcessed`, exactly as if the other side had won, and the block does not show
who sent equal bytes. The connected quorum must then give the action up. `intent_lands_without_a_receipt` in the simulator's `bare_quorum.rs` is that schedule. Solana has no receipts, so there it would give up every action. The claim was not built.

The proof also copies a running process. A clone that *starts* from a copied disk could announce its incarnation in a transaction, if every bare quorum sent only while its blocks were recent.
That submits bytes that no client asked for, and makes a lagging scanner cost actions. Without it, the same three runs apply until a side has scanned the other's landing, with a restart of A in run 2. The peers' memory does not help, because D and E
have heard nothing that the copy lacks. A clone on the same machine is [detected](bug-rollback-without-a-trace.md).
**Expected failure:** `known_issue_identical_clone_across_a_partition_lands_an_id_twice`.

### A theft suspends the only quorum

In run 1, B and C are dead, and a thief lands a transaction T. In run 2, they are cut off with a clone of A, land the same bytes T, and refuse x. The thief has the key, so it can sign any bytes that executors can. A, D and E then see the same blocks
and messages in both runs, and get a request for x. Serving it breaks promise 4 in run 2, and waiting breaks promise 1 in run 1. They wait, because that loses no money and an operator can end it.

That assumes that the thief has every secret. A MAC under another secret would expose a thief who has only the fee payer's key. **It breaks no promise once all executors have it,** and was not built because it is not small.
The intent address has no room: it is the key and a constant, and clients compute it to find their transactions. So the MAC needs another account or instruction, which changes every transaction's bytes, and refuses those that are now within 16 bytes of the size limit.
Old and new executors would then never match, which breaks promise 1 in a rolling upgrade while two of each are up; an upgrade that stops the cluster avoids that. Every executor would also store that secret beside the key, so a thief who has copied one machine's files would still suspend the three.
**Expected failure:** `known_issue_foreign_landing_suspends_the_only_quorum`.

**When the partition heals,** a copy that is still waiting has announced the later incarnation, so the original exits when it hears of it. Whichever process
the peers reach then recovers by the normal rule. `clone_and_original_never_both_complete_a_certificate` shows the exit in the simulator. It was
not run on real processes.

## Found in the fix

An independent tester (a model) showed both on real processes.

- **`two_empty_peers_excuse_restored_copy`:** a copy did not wait for peers with an empty disk, although two of those may be the other holders of a refusal. A copy,
  or a disk with a later incarnation, now needs three replies. A disk with a gap or an unknown landing [now does too](bug-log-gap-beside-empty-peers.md).
  **Test:** `moved_disk_does_not_start_beside_two_empty_ones`.
- **`chown_blocks_cold_start`:** a `chown -R` made every directory look restored. It has [its own entry](bug-chown-counts-as-move.md).

**Open.** A directory that was really moved waits for a dead machine, and never starts beside two lost disks, until its `location` is deleted. That is the price of demanding three replies
for a copied disk, and it [has no fix](bug-lost-disks-and-log-gaps.md). **Expected failure:** `known_issue_intact_disks_that_look_moved_wait_for_a_dead_machine`.
