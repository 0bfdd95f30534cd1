//! Fingerprints, by which the log identifies the history of its store.
//!
//! The digest covers every key at its sequence number. Samples show whether the store has dropped outcomes that the log
//! expects.

use quorate_types::{Outcome, Slot};
use serde::{Deserialize, Serialize};

use super::OutcomeStore;
use super::digest::{Digest, PrefixDigest};
use super::page::compute_index_hash;
use super::segment::{Layout, Record, SegmentReader, list_damaged_sequences, salvage_segment};
use crate::error::Result;

/// A fingerprint has a record of this many of the newest segments, and of as many that are spread over all.
const FINGERPRINT_SEGMENT_COUNT: u64 = 16;

/// A sequence number, the index hash of its key, and the retention watermark from which its outcome may be dropped.
type Sample = [u64; 3];

/// The synced records of a store. A later state of the same store matches it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreFingerprint {
    samples: Vec<Sample>,
    digest: PrefixDigest,
}

impl StoreFingerprint {
    pub fn encode(&self, output: &mut Vec<u8>) {
        postcard::to_io(self, output).expect("a vector takes any value");
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// Returns the last record that the segment retains before each of `end_indexes`. It fails if one is damaged.
fn read_samples(layout: &Layout, number: u64, end_indexes: impl Iterator<Item = u64>) -> Result<Vec<(u64, Outcome)>> {
    let (reader, mut samples) = (SegmentReader::open(layout, number)?, Vec::new());
    for end_index in end_indexes {
        if let Some(index) = (0..end_index as usize).rfind(|&index| reader.retained.contains(index)) {
            reader.read_records(index..index + 1, |sequence, outcome| samples.push((sequence, outcome)))?;
        }
    }
    Ok(samples)
}

fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_corrupt() => Ok(None),
        result => result.map(Some),
    }
}

impl OutcomeStore {
    /// Reads a fingerprint of the synced outcomes.
    pub fn create_fingerprint(&self) -> Result<StoreFingerprint> {
        let digest = self.shared.appender.lock().get_synced_digest();
        let (layout, synced_count) = (&self.shared.layout, digest.count);
        let segment_count = synced_count.div_ceil(layout.segment_capacity);
        let first_newest = segment_count.saturating_sub(FINGERPRINT_SEGMENT_COUNT);
        let older = (0..first_newest).step_by(first_newest.div_ceil(FINGERPRINT_SEGMENT_COUNT).max(1) as usize);
        let mut samples = Vec::new();
        for number in older.chain(first_newest..segment_count) {
            let length = (synced_count - number * layout.segment_capacity).min(layout.segment_capacity);
            let records = ignore_damage(read_samples(layout, number, [length / 2, length].into_iter()))?;
            for (sequence, outcome) in records.into_iter().flatten() {
                let dropping_floor = outcome.find_dropping_watermark().unwrap_or(Slot::MAX);
                samples.push([sequence, compute_index_hash(outcome.key), dropping_floor]);
            }
        }
        Ok(StoreFingerprint { samples, digest })
    }

    /// Returns whether the store continues the history of `fingerprint`, as far as that can be told. No retention has used a
    /// floor above `retention_watermark`.
    pub fn matches_fingerprint(&self, fingerprint: &StoreFingerprint, retention_watermark: Slot) -> Result<bool> {
        let has_equal_digest = self.compare_digest(fingerprint)?;
        if has_equal_digest == Some(false) {
            return Ok(false);
        }
        for &[sequence, hash, dropping_floor] in
            fingerprint.samples.iter().filter(|sample| sample[0] < self.get_count())
        {
            let (number, index) = self.shared.layout.split_sequence(sequence);
            // The index also knows the damaged records.
            let is_listed = match self.shared.find_table(number) {
                Some(table) => compute_index_hash(table.get_key(index)) == hash,
                None => {
                    ignore_damage(self.shared.index.find_sequences(hash))?.is_none_or(|found| found.contains(&sequence))
                }
            };
            // An outcome can turn out to be slot-bound after its sample, or a repair can drop it. Both keep the digest.
            let may_be_dropped = match dropping_floor {
                Slot::MAX => has_equal_digest == Some(true),
                floor => floor <= retention_watermark,
            };
            let has_other_record = || self.scan(sequence, 1).is_ok_and(|page| !page.outcomes.is_empty());
            if !is_listed && (!may_be_dropped || has_other_record()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether the digest shows that the store has every key of `fingerprint` at its sequence number.
    pub fn is_proven_by(&self, fingerprint: &StoreFingerprint) -> Result<bool> {
        Ok(self.compare_digest(fingerprint)? == Some(true))
    }

    /// Returns `None` if the keys of dropped records would be needed.
    fn compare_digest(&self, fingerprint: &StoreFingerprint) -> Result<Option<bool>> {
        let expected = fingerprint.digest;
        if expected.count > self.get_count() {
            return Ok(Some(false));
        }
        let (segment_count, tail_length) = self.shared.layout.split_sequence(expected.count);
        let tail = self.compute_digest(segment_count, tail_length)?;
        let capacity = self.shared.layout.segment_capacity as usize;
        let indexed_count = segment_count.min(self.shared.index.get_segment_count());
        let mut full_segments = self.shared.manifest.sum_digests(0..indexed_count);
        for number in indexed_count..segment_count {
            full_segments = full_segments.zip(self.compute_digest(number, capacity)?).map(|(sum, digest)| sum + digest);
        }
        let is_known = segment_count <= self.shared.known_segment_count;
        let results = [
            full_segments.map(|digest| digest == expected.full_segments).filter(|&is_equal| is_equal || is_known),
            tail.map(|digest| digest == expected.tail),
        ];
        Ok(if results.contains(&Some(false)) { Some(false) } else { results[0].and(results[1]) })
    }

    /// Returns the digest of the first `length` records of a segment, unless one of them was dropped.
    fn compute_digest(&self, number: u64, length: usize) -> Result<Option<Digest>> {
        let (layout, sequences) = (&self.shared.layout, number * self.shared.layout.segment_capacity..);
        if length == 0 {
            return Ok(Some(Digest::default()));
        }
        if let Some(table) = self.shared.find_table(number) {
            let to_digest = |(sequence, index)| Digest::from_key(sequence, table.get_key(index));
            return Ok(Some(sequences.zip(0..length).map(to_digest).sum()));
        }
        let run = self.shared.index.get_run(number);
        let records = salvage_segment(layout, number, &|sequences| run.find_hashes(sequences))?;
        let damaged = list_damaged_sequences(layout, number, &records[..length]);
        let hashes = if damaged.is_empty() { Default::default() } else { run.find_hashes(&damaged)? };
        let to_digest = |(sequence, record): (u64, &Record)| match record {
            Record::Intact(outcome) => Some(Digest::from_key(sequence, outcome.key)),
            _ => Some(Digest::from_hash(sequence, *hashes.get(&sequence)?)),
        };
        Ok(sequences.zip(&records[..length]).map(to_digest).sum())
    }
}
