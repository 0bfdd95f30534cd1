# A record that had lost its index entry too made the disk incomplete

**Found by:** a review by a model. Three such disks never started.

**Cause.** A damaged record is quarantined by its key's hash, which only the index had.

**Fix.** The [segment's digest](bug-restore-mixes-histories.md) minus the terms of the other records is the lost record's term, and that gives its hash. The store's control file has the digest of the
unfinished segment. A digest that matches without the unknown records shows that the retention had dropped them.

**Test:** `record_that_has_lost_its_index_entry_too_is_quarantined`.

**Open.** One digest gives one hash. With several such records in one segment, as after a bad sector and a lost run, the disk cannot name what it has lost. Letting it start with every peer's reply is
unsafe: three disks with the same damage may have held a refusal's only copies. A third copy of every hash would add 8% to the store, and only require one more fault.
**Expected failure:** `known_issue_two_records_of_a_segment_that_have_lost_their_index_entries_too_are_quarantined`.
