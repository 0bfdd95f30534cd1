//! Damaged records, and their repair.
//!
//! A damaged record has lost its key, but the index still has the key's hash. A read of a key with that hash fails until
//! the caller replaces the record with a peer's copy. All other records stay readable. The quarantine is not stored,
//! since the checksums show the same damage after a restart.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use quorate_types::{IntentKey, Outcome};

use super::OutcomeStore;
use super::page::compute_index_hash;
use super::segment::{Layout, Record, list_damaged_sequences, salvage_segment, verify_full_segment};
use super::shared::Shared;
use crate::error::{Result, StorageError};

#[derive(Default)]
pub(super) struct Quarantine {
    /// The segments in which a read has failed since their last inspection.
    pub suspect_segments: Mutex<BTreeSet<u64>>,
    /// The index hash and the sequence number of each damaged record.
    pub records: ArcSwap<BTreeSet<(u64, u64)>>,
    /// Serializes the rewrites of full segments, and the changes of `records`.
    pub rewrite_lock: Mutex<()>,
}

impl Quarantine {
    /// Schedules an inspection if `error` reports a corrupt segment, and returns whether it does.
    pub fn report_error(&self, error: &StorageError) -> bool {
        let StorageError::Corrupt { path, .. } = error else { return false };
        let segment_number = path.file_name().and_then(|name| Layout::parse_segment_name(name.to_str()?));
        self.suspect_segments.lock().extend(segment_number);
        segment_number.is_some()
    }
}

impl OutcomeStore {
    /// Returns whether a known damaged record may be the outcome of `key`. It does no I/O and takes no lock.
    pub fn is_quarantined(&self, key: IntentKey) -> bool {
        let (records, hash) = (self.shared.quarantine.records.load(), compute_index_hash(key));
        records.range((hash, 0)..(hash + 1, 0)).next().is_some()
    }

    pub fn count_damaged_records(&self) -> usize {
        self.shared.quarantine.records.load().len()
    }

    /// Returns the index hashes of up to `limit` damaged records, the oldest first.
    pub fn list_damaged_hashes(&self, limit: usize) -> Vec<u64> {
        let mut records: Vec<_> = self.shared.quarantine.records.load().iter().copied().collect();
        records.sort_unstable_by_key(|&(_, sequence)| sequence);
        records.into_iter().take(limit).map(|(hash, _)| hash).collect()
    }

    /// Returns the index hash of the record at `sequence` if it is known to be damaged.
    pub fn find_damaged_hash(&self, sequence: u64) -> Option<u64> {
        self.shared.quarantine.records.load().iter().find(|record| record.1 == sequence).map(|&(hash, _)| hash)
    }

    /// Returns the outcomes whose keys have the index hash `hash`, and fails if one of them may be damaged.
    pub fn read_by_hash(&self, hash: u64) -> Result<Vec<Outcome>> {
        let mut outcomes: Vec<_> =
            self.shared.tables.load().iter().flat_map(|table| table.find_outcomes(hash)).collect();
        for (_, outcome) in self.shared.read_indexed(hash, &mut None)? {
            if !outcomes.contains(&outcome) {
                outcomes.push(outcome);
            }
        }
        Ok(outcomes)
    }

    /// Durably replaces the damaged records that have the hashes of `outcomes`, and drops those with `dropped_hashes`.
    /// The outcomes keep their sequence numbers. One that matches no damaged record is imported.
    pub fn repair(&self, outcomes: &[Outcome], dropped_hashes: &[u64]) -> Result<()> {
        let mut replacements: HashMap<_, _> = dropped_hashes.iter().map(|&hash| (hash, Record::Dropped)).collect();
        replacements
            .extend(outcomes.iter().map(|outcome| (compute_index_hash(outcome.key), Record::Intact(outcome.clone()))));
        let damaged_records = self.shared.quarantine.records.load_full();
        let segment_numbers: HashSet<u64> = damaged_records
            .iter()
            .filter(|(hash, _)| replacements.contains_key(hash))
            .map(|&(_, sequence)| self.shared.layout.split_sequence(sequence).0)
            .collect();
        for segment_number in segment_numbers {
            self.shared.record_failure(self.shared.repair_segment(segment_number, &mut replacements))?;
        }
        self.import(outcomes).map(drop)
    }
}

impl Shared {
    /// Quarantines the damaged records of an indexed segment, except those for whose hashes it takes one of
    /// `replacements`. The segment stays suspect if its index run is corrupt too.
    pub fn repair_segment(&self, segment_number: u64, replacements: &mut HashMap<u64, Record>) -> Result<()> {
        let _rewrite_guard = self.quarantine.rewrite_lock.lock();
        let mut records = salvage_segment(&self.layout, segment_number, &|sequences| {
            self.index.get_run(segment_number).find_hashes(sequences)
        })?;
        let sequences = list_damaged_sequences(&self.layout, segment_number, &records);
        let is_in_segment = |&(_, sequence): &(u64, u64)| self.layout.split_sequence(sequence).0 == segment_number;
        let (known, mut quarantined): (BTreeSet<_>, BTreeSet<_>) =
            self.quarantine.records.load().iter().copied().partition(is_in_segment);
        let mut hashes: HashMap<u64, u64> = known.into_iter().map(|(hash, sequence)| (sequence, hash)).collect();
        if sequences.iter().any(|sequence| !hashes.contains_key(sequence)) {
            let path = self.layout.get_segment_path(segment_number);
            tracing::error!(path = %path.display(), record_count = sequences.len(), "quarantining damaged outcomes");
            let run = self.index.get_run(segment_number);
            hashes = run.find_hashes(&sequences)?;
            if run.is_corrupt() {
                self.quarantine.suspect_segments.lock().insert(segment_number);
                return Ok(());
            }
        }
        let table = self.find_table(segment_number);
        let mut repaired_count = 0;
        for sequence in sequences {
            let (_, index) = self.layout.split_sequence(sequence);
            records[index] = match (hashes.get(&sequence), &table) {
                // Retention had dropped this record, and the segment's bitmap is lost.
                (None, _) => Record::Dropped,
                (Some(_), Some(table)) => Record::Intact(table.get_outcome(index)),
                (Some(hash), None) => replacements.remove(hash).unwrap_or(Record::Damaged),
            };
            match records[index] {
                Record::Damaged => _ = quarantined.insert((hashes[&sequence], sequence)),
                _ => repaired_count += 1,
            }
        }
        drop(table);
        if repaired_count > 0 || verify_full_segment(&self.layout, segment_number).is_err() {
            self.rewrite_segment(segment_number, &records, &hashes)?;
            tracing::warn!(segment_number, repaired_count, "rewrote a damaged segment");
        }
        self.quarantine.records.store(Arc::new(quarantined));
        Ok(())
    }
}
