//! Builds index runs from the segments.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use super::digest::Digest;
use super::key_hashes::KeyHashFile;
use super::manifest::{Manifest, NO_STAMP, create_stamp, read_stamp};
use super::output::Pace;
use super::parity::recover_hashes;
use super::run::Run;
use super::run_builder::{COLLECTED_OFFSET_BITS, EntryCollector};
use super::segment::{Layout, Record, SegmentReader, list_damaged_sequences, salvage_segment, write_segment};
use super::verification::{SegmentSummary, Verifier};
use crate::error::{DecodeError, Result};

pub(super) struct IndexRebuild<'a> {
    pub layout: &'a Layout,
    pub manifest: &'a Manifest,
    /// Records the segments at a start. Without it, a segment that differs from the manifest is an error.
    pub verifier: Option<&'a Verifier<'a>>,
    /// The run that is replaced. Its intact pages have the key hashes of damaged records.
    pub corrupt_run: Option<&'a Run>,
    /// Whether a damaged record whose key hash is lost too is dropped. Otherwise it is an error.
    pub drops_unknown_records: bool,
    pub pace: Pace<'a>,
}

impl IndexRebuild<'_> {
    /// Returns adjacent runs that cover `segments`.
    pub fn write_runs(&self, segments: Range<u64>) -> Result<Vec<Run>> {
        let segments_per_run = (1 << COLLECTED_OFFSET_BITS) / self.layout.segment_capacity;
        let starts = segments.clone().step_by(segments_per_run as usize);
        starts.map(|start| self.write_run(start..segments.end.min(start + segments_per_run))).collect()
    }

    fn write_run(&self, segments: Range<u64>) -> Result<Run> {
        let (mut collector, first_sequence) =
            (EntryCollector::default(), segments.start * self.layout.segment_capacity);
        for number in segments.clone() {
            let (records, hashes) = self.read_segment(number)?;
            for (sequence, record) in (number * self.layout.segment_capacity..).zip(&records) {
                if let Record::Intact(outcome) = record {
                    collector.add_outcome(sequence - first_sequence, outcome);
                }
            }
            hashes.into_iter().for_each(|(sequence, hash)| collector.add_hash(sequence - first_sequence, hash));
        }
        let run = collector.write_run(self.layout, segments.clone(), self.pace)?;
        self.manifest.record_run(&segments, read_stamp(&self.layout.get_run_path(&segments))).map(|()| run)
    }

    /// Returns the records of a segment, and the key hash of each damaged one by its sequence number.
    fn read_segment(&self, number: u64) -> Result<(Vec<Record>, HashMap<u64, u64>)> {
        let (layout, path) = (self.layout, self.layout.get_segment_path(number));
        let stamp = read_stamp(&path);
        let (mut records, mut hashes) = self.salvage_records(number)?;
        let mut unknown_sequences = list_damaged_sequences(layout, number, &records);
        unknown_sequences.retain(|sequence| !hashes.contains_key(sequence));
        recover_hashes(layout, number, &records, &mut unknown_sequences, &mut hashes);
        let mut summary = SegmentSummary::new(layout, number, &records, stamp);
        summary.damaged_digest = hashes.iter().map(|(&sequence, &hash)| Digest::from_hash(sequence, hash)).sum();
        let entry = self.manifest.find_entry(number);
        if let (Some(entry), &[sequence]) = (entry, &Vec::from_iter(unknown_sequences.iter().copied())[..])
            && let Some(hash) = (entry.retained_digest - summary.get_retained_digest()).find_hash(sequence)
        {
            summary.damaged_digest += Digest::from_hash(sequence, hash);
            hashes.insert(sequence, hash);
            unknown_sequences.clear();
        }
        // A matching digest shows that the unknown records had been dropped, and that only the bitmap is lost.
        let is_recorded = entry.is_some_and(|entry| entry.matches_digest(summary.get_retained_digest()));
        if !is_recorded && !unknown_sequences.is_empty() && !self.drops_unknown_records {
            let record_count = unknown_sequences.len() as u64;
            return Err(DecodeError::UnknownKeys { record_count }.into_corrupt(&path, 0));
        }
        // While the store is open, the repair rewrites such a segment.
        if let Some(verifier) = self.verifier.filter(|_| !unknown_sequences.is_empty()) {
            for sequence in unknown_sequences {
                records[layout.split_sequence(sequence).1] = Record::Dropped;
            }
            let dropped_count = write_segment(layout, number, &records, self.pace)?;
            verifier.rewritten_segments.lock().push((number, dropped_count));
            summary.stamp = create_stamp(&path);
        }
        match self.verifier {
            Some(verifier) => verifier.record_segment(number, &summary, false)?,
            None if is_recorded => {}
            None => {
                let sequence = number * layout.segment_capacity;
                return Err(DecodeError::MixedHistories { sequence }.into_corrupt(&path, 0));
            }
        }
        Ok((records, hashes))
    }

    /// Returns the records of a segment, and the key hashes that the index files have of the damaged ones.
    fn salvage_records(&self, number: u64) -> Result<(Vec<Record>, HashMap<u64, u64>)> {
        let layout = self.layout;
        let mut records = salvage_segment(layout, number, &|sequences| self.find_hashes(sequences))?;
        let damaged_sequences = list_damaged_sequences(layout, number, &records);
        let hashes = self.find_hashes(&damaged_sequences)?;
        if damaged_sequences.is_empty() || SegmentReader::open(layout, number).is_ok() {
            return Ok((records, hashes));
        }
        // Without its header or bitmap, a sparse segment yields only the records that a hash confirms, and some hashes may
        // be lost. The digest can confirm all records instead.
        let unconfirmed = salvage_segment(layout, number, &|_| Ok(HashMap::new()))?;
        let digest = SegmentSummary::new(layout, number, &unconfirmed, NO_STAMP).intact_digest;
        if self.manifest.find_entry(number).is_some_and(|entry| entry.matches_digest(digest)) {
            return Ok((unconfirmed, HashMap::new()));
        }
        if self.drops_unknown_records {
            for sequence in damaged_sequences.into_iter().filter(|sequence| !hashes.contains_key(sequence)) {
                let (_, index) = layout.split_sequence(sequence);
                if let Record::Intact(outcome) = &unconfirmed[index] {
                    records[index] = Record::Intact(outcome.clone());
                }
            }
        }
        Ok((records, hashes))
    }

    /// Returns the key hashes of `sequences`, as far as they are known.
    fn find_hashes(&self, sequences: &BTreeSet<u64>) -> Result<HashMap<u64, u64>> {
        if sequences.is_empty() {
            return Ok(HashMap::new());
        }
        let mut hashes = self.corrupt_run.map_or(Ok(HashMap::new()), |run| run.find_hashes(sequences))?;
        hashes.extend(KeyHashFile::open(self.layout)?.find_hashes(sequences));
        Ok(hashes)
    }
}
