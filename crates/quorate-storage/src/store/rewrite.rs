//! Replaces a full segment while the store is open, and keeps the manifest in step.

use std::collections::{BTreeSet, HashMap};

use super::bounds::Bounds;
use super::digest::Digest;
use super::manifest::{NO_STAMP, SegmentEntry, create_stamp};
use super::page::compute_index_hash;
use super::segment::{Record, SegmentReader, list_damaged_sequences, write_segment};
use super::shared::Shared;
use super::verification::SegmentSummary;
use crate::error::{DecodeError, Result, StorageError};

impl Shared {
    /// Replaces an indexed segment with `records`. `damaged_hashes` may have the key hashes of the damaged ones, by their
    /// sequence numbers. The caller holds the `rewrite_lock`. It reports a corruption and changes nothing if a hash awaits the
    /// rebuild of its index run.
    pub fn rewrite_segment(&self, number: u64, records: &[Record], damaged_hashes: &HashMap<u64, u64>) -> Result<()> {
        self.replace_segment(number, records, damaged_hashes, false)
    }

    /// Does as [`Self::rewrite_segment`], with `records` from which the retention has dropped outcomes.
    pub fn rewrite_expired_segment(&self, number: u64, records: &[Record]) -> Result<()> {
        self.replace_segment(number, records, &HashMap::new(), true)
    }

    fn replace_segment(
        &self,
        number: u64,
        records: &[Record],
        damaged_hashes: &HashMap<u64, u64>,
        is_retention: bool,
    ) -> Result<()> {
        let (layout, manifest) = (&self.layout, &self.manifest);
        let sequences = number * layout.segment_capacity..(number + 1) * layout.segment_capacity;
        let damaged_sequences = list_damaged_sequences(layout, number, records);
        let mut hashes = damaged_hashes.clone();
        // The new stamp must not vouch for records that another process has put into the file.
        if !manifest.is_segment_unchanged(layout, number) || damaged_sequences.iter().any(|s| !hashes.contains_key(s)) {
            let run = self.index.get_run(number);
            hashes.extend(run.find_hashes(&BTreeSet::from_iter(sequences.clone()))?);
            let is_foreign = |(sequence, record): &(u64, &Record)| match (record, hashes.get(sequence)) {
                (Record::Intact(outcome), Some(&hash)) => compute_index_hash(outcome.key) != hash,
                _ => false,
            };
            if let Some((sequence, _)) = sequences.zip(records).find(is_foreign) {
                return Err(self.report_mixed_histories(sequence));
            }
            // The new digest would lack such a record, and the rebuild of the run would then take it for a dropped one.
            let record_count = damaged_sequences.iter().filter(|s| !hashes.contains_key(s)).count() as u64;
            if record_count > 0 && run.is_corrupt() {
                return Err(DecodeError::UnknownKeys { record_count }.into_corrupt(&layout.get_segment_path(number), 0));
            }
        }
        let mut summary = SegmentSummary::new(layout, number, records, NO_STAMP);
        let to_digest = |sequence: &u64| Some(Digest::from_hash(*sequence, *hashes.get(sequence)?));
        summary.damaged_digest = damaged_sequences.iter().filter_map(to_digest).sum();
        manifest.update_entry(number, |entry| {
            let entry = entry?;
            // The range of a segment with dropped records tells how far the retention has reached.
            let is_dense = summary.get_retained_digest() == entry.digest;
            Some(SegmentEntry {
                retained_digest: summary.get_retained_digest(),
                previous_digest: entry.retained_digest,
                segment_stamp: NO_STAMP,
                has_only_repair_drops: !is_retention && !entry.has_expired_records(),
                bounds: if is_dense || entry.bounds.last_ms == u64::MAX {
                    summary.bounds
                } else {
                    Bounds { has_provisional: summary.bounds.has_provisional, ..entry.bounds.merge(summary.bounds) }
                },
                ..entry
            })
        })?;
        manifest.sync()?;
        let dropped_count = write_segment(layout, number, records, self.get_pace())?;
        self.dropped_counts.lock()[number as usize] = dropped_count;
        summary.write_parity(layout, number)?;
        let segment_stamp = create_stamp(&layout.get_segment_path(number));
        manifest.update_entry(number, |entry| Some(SegmentEntry { segment_stamp, ..entry? }))
    }

    /// Fails if `reader` lacks the record at `sequence` because another process has put a sparse segment there.
    pub fn check_dropped_record(&self, sequence: u64, reader: &SegmentReader) -> Result<()> {
        let (number, index) = self.layout.split_sequence(sequence);
        let has_known_count =
            |reader: &SegmentReader| reader.dropped_count == self.dropped_counts.lock()[number as usize];
        if has_known_count(reader) {
            return Ok(());
        }
        // `reader` may be from the other side of a rewrite.
        let _rewrite_guard = self.quarantine.rewrite_lock.lock();
        let reader =
            SegmentReader::open(&self.layout, number).inspect_err(|error| _ = self.quarantine.report_error(error))?;
        let is_own_file = has_known_count(&reader) || self.manifest.is_segment_unchanged(&self.layout, number);
        if is_own_file && !reader.retained.contains(index) {
            Ok(())
        } else {
            Err(self.report_mixed_histories(sequence))
        }
    }

    /// Stops the store because the index differs from the record at `sequence`, and makes the next start verify both.
    pub fn report_mixed_histories(&self, sequence: u64) -> StorageError {
        let error = DecodeError::MixedHistories { sequence }.into_corrupt(&self.layout.directory, 0);
        let segments = self.index.get_run(self.layout.split_sequence(sequence).0).header.segments.clone();
        let result = self.manifest.forget_run(&segments).and(Err::<(), _>(error.clone()));
        _ = self.record_failure(result);
        error
    }
}
