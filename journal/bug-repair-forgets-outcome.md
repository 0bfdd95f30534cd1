# A repair took a 40-bit hash for a key

**Reports:** `repair_forgets_outcome`, `repair_duplicates_row`, `refilled_disk_skips_damaged_outcome`. **Found by:** independent testers (models).

**How it showed.** Two ids whose keys share the index hash, one flipped bit, and a restart or a refill: the id landed twice, or an exact export had a row twice. 100 million outcomes have about 4,500 such pairs.

**Cause.** Of a damaged record only the hash is known, and six rules read "an outcome with this hash" as "this outcome":

| Where | Mistake |
| --- | --- |
| `read_indexed` | A damaged record made an intact one with its hash unreadable. |
| `OutcomeStore::repair`, `merge_outcomes`, the block scanner | Any outcome with the hash overwrote the record. |
| `resolve_stored_damage` | An inherited hash ended once the store had any outcome with it. `bug-expired-record-blocks-recovery.md` listed that as a limit. |
| `import`, `list_unknown_keys`, the log's replay | A new key with the hash counted as known, and was skipped for good. |
| `send_replicas` | An outcome hid an unfinished intent of another key, and a damaged record hid an intact one. |
| The simulator's disk | It knew the damaged record's key, so 20,000 seeds passed. |

**Fix.** [Storage](../docs/internals/storage.md#repair) has the rules, and `repair-evidence.md` the design. An intact record is always readable, and no import skips a key. A replica replaces a record only if the store must have had it. Any other
is appended, and the quarantine ends on evidence from the peers. An outcome that bypasses the shards is also passed to them: one that had found the key absent would otherwise deny a landing that the scanner sees as stored.
The scanner waits at most 2 s per block for a repair, and then stores the landing from its block. `POST /v1/outcomes/find` answers 503 for an inherited hash, instead of omitting the id.

**Stores of 0.5.0** can hold a key twice. The first open merges the index runs, and drops the earlier record of each such key. A spare byte of each manifest entry marks it as checked; 0.5.0 clears that byte, so a rollback repeats the search.
A set of keys in the export command was rejected: 2 GB for 100 million rows, and streams and sums would still see both.

**A refill rested on one disk.** A long history came from one supplier, so an outcome that this one had lost without a sign vanished from each later refill. The refilled executor now compares the keys with a second peer's. The comparison
is not logged: a restart between the end of the copy and its end omits it.

**Tests.** `quorate-storage/tests/hash_collisions.rs`, the simulator's `damage::hash_collisions` and `damage::silent_loss`, and `look_up_does_not_deny_an_outcome_that_was_damaged_at_every_source`. Three seeds in 23 have hashes of
0 to 6 bits and more damage. The mutations are `hash-*`, `expired-replica-replaces-record`, `repaired-record-dropped` and `history-of-one-peer`.

**Replaced assertions.** `check_repair` in `store_damage.rs` expected an import to skip a damaged key and `read_by_hash` to fail. It now expects the key to be unknown, and the exact damaged sequence number.

**Cost.**

- A damaged record from after the own checkpoint, and an inherited hash, end only with three clean active peers, with all peers, or with their repaired sources. One peer sufficed. The id is served meanwhile, but that executor's
  exports wait and its streams stop at the record.
- A stream can pass such an outcome twice, which it always could. The sums of the caps had relied on once, and now skip a repeated key.
- A refill reads a second peer's history twice, and receives 16 bytes per outcome, in the background.
- The first start after the upgrade reads the index: 8 bytes per outcome.

**Open.** Expired outcomes with one hash, damaged on three disks in total, look like one outcome that is damaged everywhere, and stay quarantined
(`known_issue_expired_outcomes_with_one_hash_stay_quarantined_on_three_disks`). That extends `bug-expired-outcome-on-three-damaged-disks.md`. By reading, one expired damaged record also waits for an unfinished intent with its hash, whose refusal
waits for that executor until it is stopped. Both only block. The short-hash seeds therefore keep the full hash of ids that can expire; with those shortened too, 1 of the last 1,200 seeds blocked (7821), and none was unsafe.
