# Damaged records that no peer retains blocked recoveries and repairs

**Reports:** `expired_record_blocks_recovery` and `repair_starves_behind_expired_records`. **Found by:** independent testers (models).

**A source ended every copy at a damaged record,** which only three peers could prove expired. It now sends the key's hash. The requester stores the hash in its
progress, and treats the id as damaged until a copy, a block or three witnesses resolve it. A disk that was empty never witnesses that absence. One that was
complete does so only if every peer has replied, as a recovering peer does.
**Tests:** `empty_disk_recovers_from_a_source_whose_damaged_outcome_has_expired`, `empty_disk_neither_votes_on_nor_witnesses_the_absence_of_a_damaged_refusal`.

**The repair asked for the same oldest 65,536 records in every round.** It now continues after them. That may also explain a wait of 110 s for sources with
damaged segments, which was not reproduced. **Test:** `repair_continues_after_the_records_that_it_cannot_resolve`.

**Limit:** an inherited hash ends when the store has any outcome with it, and two keys share one with a chance of 1 in 10,000 per 100 million outcomes.

**The simulator** now combines damaged outcomes with two lost disks, as long as one copy is intact. It keeps three copies only of ids that can expire. Its
check of the block scan counts an inherited hash as it counts a damaged record.

**A damaged record whose outcome was still in the log** was left to the peers, and the log was then truncated. A tester (a model) found that by reading. The repair now
takes the replayed outcomes first. **Test:** `damaged_outcome_is_repaired_from_the_log_without_any_peer`.

**Two empty disks beside such a record** do recover (`two_empty_disks_recover_beside_a_damaged_outcome_that_has_expired`). The id stays quarantined, because those
three disks could have held a refusal's only copies.

**`recovering_peer_does_not_prove_an_outcome_absent_while_another_peer_is_down`** passed whatever the source did, because its count included the hash that the recovering peer inherits.
It now holds that peer in recovery and checks the source's own record.

## Over 256 damaged outcomes

**Found by:** the first fix's author (a model). Every progress record holds the inherited hashes, so a copy failed at the 257th. A lost segment that had expired
then kept an empty disk from recovering while a peer was down.

**Fix** (`coordinator/inherited_damage.rs`): further hashes stay in memory. Until at most 256 remain, the log repeats the followed slot and the copy positions from before them,
so the next recovery copies the hashes or their outcomes again. A disk that was incomplete or suspect also logs itself as possibly old, because a hash may stand
for a refusal that it once held. Any other disk still counts in a cold start. An unverified store logs no followed slot. The repair takes the hashes in batches, and the quarantine is no longer copied at each change.

**Rejected:** a log record of its own must be repeated before every truncation, which is 2.4 MB per second for one segment. Marking every inheritor as possibly old would spread
from one restart to the next, and then block a cold start that works today.

**Cost:** no format changes. While the hashes are unresolved, a restart copies everything since the first of them, and the refilled disk needs three active peers or every peer's reply.

**Tests:** `empty_disk_recovers_from_a_source_with_over_256_damaged_outcomes`, `restart_forgets_no_hash_that_the_log_lacks`,
`restart_copies_the_repaired_landings_whose_hashes_the_log_lacks`.

**Open.** An independent tester (a model) showed that cost as `inherited_hashes_block_cold_start`: after a restart, the refilled disk waits while two peers are down. Before the fix it did not recover at all. A file for the hashes would
end that, and was not tried. The wait's message also advised deleting `location`, which it now does only for a directory that was logged as moved.
**Expected failure:** `known_issue_refilled_disk_with_unlogged_hashes_does_not_count_in_a_cold_start`.

## A call waited behind other damaged records

**Found by** seed 9300259, which failed `Liveness` with 503 `damaged`. I expected a record that no peer could resolve. But the repair made progress throughout: one of seven executors had about 100 damaged records, the simulator's
rounds have 8, and a round with an expired record asks six distant peers in turn. A process has rounds of 65,536, so it takes as many lost segments to show the same.

**Fix.** A record for which a call is rejected, or a look-up waits, joins the next round. **Test:** `repair_takes_the_record_that_a_call_needs_first`.

The first version fetched such a record for an inherited hash in every round, but ended its quarantine only when the hash's own turn came. That made the rounds longer, and seed 46000329 failed. A round now resolves every inherited
hash that it has repaired. **Test:** `repair_ends_the_quarantine_of_the_inherited_hashes_that_calls_need_first`.

## A landing without an intact record blocked every export

**Found by** an independent tester (a model). Of three executors one was down during a landing, one voter lost its disk, and the other that record. The first trusted the damaged source for the blocks that it had verified, skipped them,
and inherited the hash. No peer had a replica, so the hash held its checkpoint for good, although the ledger had the landing. That is beyond the fault model, but the docs promised a 503 for that id only.

**Fix.** If an inherited hash is left 2 s after the start, a background task reads the skipped blocks, from the disk's own verified one on. The peers then repair their records from that replica.
**Rejected:** not skipping the blocks would delay every start beside a damaged source, and each later one if the hash is a refusal's.
**Limit:** a refusal has no block, and an empty disk has no bound for the search. **Test:** `landing_without_an_intact_record_is_restored_from_its_block`.

## A landing with an inherited hash stayed provisional

**Found by** an independent tester (a model). While a hash is inherited, `merge_outcomes` took every replica of its key for a repair, which changes no intact record. If the store had a provisional outcome by then, the audit's final one was
discarded without an error, and the audit took the landing out of its queue. `status` then showed no provisional landing, until a restart.

**Fix.** A repair also merges its replicas into the stored outcomes. **Test:** `audit_completes_a_landing_whose_hash_is_still_inherited`.
