# One flipped bit in a sparse segment's bitmap zeroed all its records

An independent tester (a model) found `sparse_segment_header_damage`: with one such bit on each disk, 1,001 outcomes were lost for good.

**Cause.** The salvage read a segment with a bad header or bitmap as dense. Every record then counted as damaged, and the rewrite stored zeros.

**Fix.** A record's CRC starts from its sequence number and is affine in it, so one table of differences gives each record's number. A flipped bit in a record's
first bytes yields a neighbor's number, so the index must confirm the key's hash. An index between two confirmed records is dropped, and any other is damaged.
If the index is lost too, the records are kept, and the disk counts as incomplete.

**Rejected.** Storing the bitmap twice does nothing for existing segments. Leaving all gaps to the peers would quarantine, on every disk at once, the dropped
outcomes that the index still lists.

**Tests.** `sparse_segment_without_its_header_or_bitmap_needs_no_peer`, `record_that_verifies_under_another_sequence_number_is_quarantined`.

## With a part of the hashes

**Found by** an independent tester (a model): `bitmap_damage_drops_intact_records`. With one more flipped bit in the index run, or without the run, a start deleted 111 to 5,000 intact records, and three such disks never started.

**Cause.** A record counted without its hash only if no hash at all was known. A run with a bad page, or `key-hashes`, gives some of them.

**Fix.** A rebuild of the index also reads the segment without any hash, and takes that result if the manifest's digest confirms it. Otherwise the disk is incomplete as before, but keeps each record that verifies and that no hash contradicts.

**Tests.** `sparse_segment_without_its_bitmap_and_a_part_of_its_hashes_needs_no_peer`, `sparse_segment_with_an_unknown_record_is_a_loss_and_keeps_the_others`.

**Limit.** The digest confirms nothing if a record is damaged too, or if no release with a manifest has verified the segment. The disk then counts as [having lost records with their index entries](bug-record-and-index-entry-lost.md).
