# One flipped bit in a sparse segment's bitmap zeroed all its records

An independent tester (a model) found `sparse_segment_header_damage`: with one such bit on each disk, 1,001 outcomes were lost for good.

**Cause.** The salvage read a segment with a bad header or bitmap as dense. Every record then counted as damaged, and the rewrite stored zeros.

**Fix.** A record's CRC starts from its sequence number and is affine in it, so one table of differences gives each record's number. A flipped bit in a record's
first bytes yields a neighbor's number, so the index must confirm the key's hash. An index between two confirmed records is dropped, and any other is damaged.
If the index is lost too, the records are kept, and the disk counts as incomplete.

**Rejected.** Storing the bitmap twice does nothing for existing segments. Leaving all gaps to the peers would quarantine, on every disk at once, the dropped
outcomes that the index still lists.

**Tests.** `sparse_segment_without_its_header_or_bitmap_needs_no_peer`, `record_that_verifies_under_another_sequence_number_is_quarantined`.

**Open.** A damaged record whose index entry is lost too makes its disk incomplete, so three such disks do not start a cluster. Nothing then proves which id it
was. `known_issue_record_that_has_lost_its_index_entry_too_is_quarantined` shows it.
