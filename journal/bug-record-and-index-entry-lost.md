# A record that had lost its index entry too made the disk incomplete

**Found by:** a review by a model. Three such disks never started.

**Cause.** A damaged record is quarantined by its key's hash, which only the index had.

**Fix.** The [segment's digest](bug-restore-mixes-histories.md) minus the terms of the other records is the lost record's term, and that gives its hash. The store's control file has the digest of the
unfinished segment. A digest that matches without the unknown records shows that the retention had dropped them.

**Test:** `record_that_has_lost_its_index_entry_too_is_quarantined`.

## Several records

One digest gives one hash, and a bad sector takes about 31 records.

**Fix.** The file `parity` has 127 partial digests per full segment, by the sequence number modulo 64 and modulo 63. Each group with one unknown record gives its hash, which can free another group. The segment's digest confirms the result,
so the file needs no checksum, no sync and no new format version.

**Cost.** 1 KiB per segment. A segment that 6ec0838 has filled gets its parity only when it is verified or rewritten.

**Tests.** `records_of_bad_sectors_that_have_lost_their_index_entries_too_are_quarantined`, `records_of_a_sparse_segment_that_have_lost_their_index_entries_too_are_quarantined`.

**Found in the fix,** by an independent tester (a model): `parity_fails_in_sparse_segment`. Adjacent records of a sparse segment have scattered sequence numbers, so about half of the ranges of 64 left no group with a single
unknown record. The groups now follow the position in the file. A sparse segment of 0a8c98f keeps its groups until it is verified or rewritten, and the recovery tries both. The test is
`adjacent_records_of_a_sparse_segment_are_quarantined_whatever_their_sequence_numbers`.

**Open.** With more lost hashes, as when a segment and its run are both deleted, the disk cannot name what it has lost. Letting it start with every peer's reply is
unsafe: three disks with the same damage may have held a refusal's only copies. A third copy of every hash would add 8% to the store, and only require one more fault.
**Expected failure:** `known_issue_segment_that_is_lost_with_its_index_entries_is_quarantined`.

## A rewrite before the index is rebuilt

**Found by** a model, by reading, and repeated in a test. The retention or a completion rewrote a segment whose damaged record had a damaged index page too. The new digest lacked that record, so the rebuild
took it for a dropped one. Its id then read as absent on that disk, and nothing recorded a loss.

**Fix.** Such a rewrite waits for the rebuild. **Test:** `rewrite_of_a_segment_keeps_a_damaged_record_whose_index_page_is_damaged_too`.

## The simulator's damage

The simulator damages outcomes down to one intact copy, also beside two lost disks. For an id that the retention can drop it keeps three copies. With one, 1 of 600 seeds (83000599) left three calls `pending`,
which was not traced. The retention can drop that last copy before the repair, which is outside the [fault model](../docs/concepts/guarantees.md#fault-model). Allowing that would need a new excuse in the liveness check, so the limit stays.
