//! Samples of the store, which show whether two files belong to one history.
//!
//! A refill or a rollback gives the same sequence numbers to other outcomes, and every checksum still holds. A restore
//! that is partial, or that goes into a directory with other files, can then combine two histories. From the point at
//! which they diverge nearly all records differ, so a few samples find that.

use bytes::{Buf, BufMut};
use quorate_types::{Outcome, Slot};

use super::OutcomeStore;
use super::page::compute_index_hash;
use super::run::Run;
use super::segment::{Layout, Record, SegmentReader, salvage_stored_records};
use crate::error::{DecodeError, Result};

/// A start compares about this many records with each run, and at least two of each segment.
const RUN_SAMPLE_COUNT: u64 = 256;
/// A fingerprint has a record of this many of the newest segments, and of as many that are spread over all.
const FINGERPRINT_SEGMENT_COUNT: u64 = 16;

/// A sequence number, the index hash of its key, and the retention floor from which its outcome may be dropped.
type Sample = [u64; 3];

/// Some synced records of a store. A later state of the same store matches it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreFingerprint(Vec<Sample>);

impl StoreFingerprint {
    pub fn encode(&self, output: &mut Vec<u8>) {
        self.0.as_flattened().iter().for_each(|&value| output.put_u64_le(value));
    }

    pub fn decode(bytes: &[u8]) -> Self {
        Self(bytes.chunks_exact(size_of::<Sample>()).map(|mut input| [(); 3].map(|()| input.get_u64_le())).collect())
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

/// Returns samples of the intact records of a damaged segment. Another history's unfinished segment looks like one.
fn salvage_samples(layout: &Layout, number: u64, run: &Run) -> Result<Vec<(u64, Outcome)>> {
    let records = salvage_stored_records(layout, number, &|sequences| run.find_hashes(sequences))?;
    let to_sample =
        |(sequence, record)| if let Record::Intact(outcome) = record { Some((sequence, outcome)) } else { None };
    let intact: Vec<_> = (number * layout.segment_capacity..).zip(records).filter_map(to_sample).collect();
    let step = intact.len() / RUN_SAMPLE_COUNT as usize + 1;
    Ok(intact.into_iter().rev().step_by(step).collect())
}

fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_corrupt() => Ok(None),
        result => result.map(Some),
    }
}

/// Reports [`DecodeError::MixedHistories`] if `run` lacks an intact record of its segments.
pub(super) fn verify_run_history(layout: &Layout, run: &Run) -> Result<()> {
    let segments = run.header.segments.clone();
    let count = (RUN_SAMPLE_COUNT / (segments.end - segments.start)).max(2);
    for number in segments {
        let end_indexes = (1..=count).map(|index| index * layout.segment_capacity / count);
        let samples = ignore_damage(read_samples(layout, number, end_indexes))?;
        for (sequence, outcome) in samples.map_or_else(|| salvage_samples(layout, number, run), Ok)? {
            let mut sequences = Vec::new();
            let is_readable =
                ignore_damage(run.find_sequences(compute_index_hash(outcome.key), &mut sequences))?.is_some();
            if is_readable && !sequences.contains(&sequence) {
                return Err(DecodeError::MixedHistories { sequence }
                    .into_corrupt(&layout.get_run_path(&run.header.segments), 0));
            }
        }
    }
    Ok(())
}

impl OutcomeStore {
    /// Reads a fingerprint of the synced outcomes.
    pub fn create_fingerprint(&self) -> Result<StoreFingerprint> {
        let (layout, synced_count) = (&self.shared.layout, self.get_synced_count());
        let segment_count = synced_count.div_ceil(layout.segment_capacity);
        let first_newest = segment_count.saturating_sub(FINGERPRINT_SEGMENT_COUNT);
        let older = (0..first_newest).step_by(first_newest.div_ceil(FINGERPRINT_SEGMENT_COUNT).max(1) as usize);
        let mut samples = Vec::new();
        for number in older.chain(first_newest..segment_count) {
            let length = (synced_count - number * layout.segment_capacity).min(layout.segment_capacity);
            let records = ignore_damage(read_samples(layout, number, [length / 2, length].into_iter()))?;
            for (sequence, outcome) in records.into_iter().flatten() {
                let dropping_floor =
                    outcome.pinned_slot.filter(|_| outcome.is_slot_bound).map_or(Slot::MAX, |slot| slot + 1);
                samples.push([sequence, compute_index_hash(outcome.key), dropping_floor]);
            }
        }
        Ok(StoreFingerprint(samples))
    }

    /// Returns whether the store continues the history of `fingerprint` as far as it reaches. No retention has used a
    /// floor above `retention_floor`.
    pub fn matches_fingerprint(&self, fingerprint: &StoreFingerprint, retention_floor: Slot) -> Result<bool> {
        for &[sequence, hash, dropping_floor] in fingerprint.0.iter().filter(|sample| sample[0] < self.get_count()) {
            let (number, index) = self.shared.layout.split_sequence(sequence);
            // The index also knows the damaged records.
            let is_listed = match self.shared.find_table(number) {
                Some(table) => compute_index_hash(table.get_key(index)) == hash,
                None => {
                    ignore_damage(self.shared.index.find_sequences(hash))?.is_none_or(|found| found.contains(&sequence))
                }
            };
            let may_be_dropped = dropping_floor < Slot::MAX && dropping_floor <= retention_floor;
            let has_other_record = || self.scan(sequence, 1).is_ok_and(|page| !page.outcomes.is_empty());
            if !is_listed && (!may_be_dropped || has_other_record()) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
