//! Damaged records, and their repair.
//!
//! A damaged record has lost its key, but the index still has the key's hash. Other keys can have that hash too, so it
//! identifies nothing: a read of any key with that hash fails unless the key has an intact record, and an import adds every such
//! key. Only the caller can tell which outcome replaces the record, or that the store no longer needs it. The quarantine is not
//! stored, since the checksums show the same damage after a restart.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::{Mutex, RwLock};
use quorate_types::{HashRecords, IntentKey, Outcome};

use super::OutcomeStore;
use super::import::POLL_INTERVAL;
use super::page::compute_index_hash;
use super::segment::{Layout, Record, SegmentReader, list_damaged_sequences, salvage_segment, verify_full_segment};
use super::shared::{IndexedRecords, Shared};
use crate::error::{Result, StorageError};

#[derive(Default)]
pub(super) struct Quarantine {
    /// The segments in which a read has failed since their last inspection.
    pub suspect_segments: Mutex<BTreeSet<u64>>,
    /// The index hash and the sequence number of each damaged record.
    pub records: ArcSwap<BTreeSet<(u64, u64)>>,
    /// Serializes the rewrites of full segments, and the changes of `records`.
    pub rewrite_lock: Mutex<()>,
    /// An import holds the read lock, so that it appends no key while a repair writes that into a damaged record. It is taken
    /// before `rewrite_lock`.
    pub replacement_lock: RwLock<()>,
}

impl Quarantine {
    pub fn has_hash(&self, compute_hash: impl FnOnce() -> u64) -> bool {
        let records = self.records.load();
        !records.is_empty() && {
            let hash = compute_hash();
            records.range((hash, 0)..(hash + 1, 0)).next().is_some()
        }
    }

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
        self.shared.quarantine.has_hash(|| compute_index_hash(key))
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

    /// Returns the records whose keys have the index hash `hash`. The damaged ones are quarantined afterwards.
    pub fn read_by_hash(&self, hash: u64) -> Result<HashRecords> {
        let mut recent = Vec::new();
        for table in self.shared.tables.load().iter() {
            let first_sequence = table.segment_number * self.shared.layout.segment_capacity;
            recent.extend(table.find_outcomes(hash).map(|(index, outcome)| (first_sequence + index as u64, outcome)));
        }
        let mut records = self.shared.read_inspected(hash, &mut None)?;
        recent.retain(|(sequence, _)| records.intact.iter().all(|(indexed, _)| indexed != sequence));
        records.intact.append(&mut recent);
        Ok(records)
    }

    /// Durably restores `outcomes`, each of which the store is known to have had. One without an intact record replaces the
    /// damaged record of its hash, and so keeps its sequence number. It is appended instead unless exactly one is damaged.
    pub fn repair(&self, outcomes: &[Outcome]) -> Result<()> {
        {
            let _replacement_guard = self.shared.quarantine.replacement_lock.write();
            let mut replacements = HashMap::new();
            for outcome in outcomes {
                let records = self.read_by_hash(compute_index_hash(outcome.key))?;
                if let [sequence] = records.damaged_sequences[..]
                    && records.intact.iter().all(|(_, intact)| intact.key != outcome.key)
                {
                    replacements.insert(sequence, Record::Intact(outcome.clone()));
                }
            }
            self.replace_records(replacements)?;
        }
        self.import(outcomes).and_then(|_| self.sync()).map(drop)
    }

    /// Durably drops those of the records at `sequences` that are quarantined.
    pub fn drop_damaged_records(&self, sequences: &[u64]) -> Result<()> {
        let _replacement_guard = self.shared.quarantine.replacement_lock.write();
        let sequences = HashSet::<&u64>::from_iter(sequences);
        let quarantined = self.shared.quarantine.records.load_full();
        let dropped = quarantined.iter().filter(|(_, sequence)| sequences.contains(sequence));
        self.replace_records(dropped.map(|&(_, sequence)| (sequence, Record::Dropped)).collect())
    }

    fn replace_records(&self, mut replacements: HashMap<u64, Record>) -> Result<()> {
        let to_segment_number = |&sequence: &u64| self.shared.layout.split_sequence(sequence).0;
        for segment_number in BTreeSet::from_iter(replacements.keys().map(to_segment_number)) {
            self.shared.record_failure(self.shared.repair_segment(segment_number, &mut replacements))?;
        }
        Ok(())
    }
}

impl Shared {
    /// Returns the indexed records that have `hash`, once each unreadable one is either restored from this disk or quarantined.
    /// It waits for the rebuild of a corrupt index run.
    pub fn read_inspected(&self, hash: u64, reader: &mut Option<SegmentReader>) -> Result<HashRecords> {
        loop {
            match self.read_indexed(hash, reader) {
                Ok(IndexedRecords { intact, unreadable }) => {
                    let damaged_sequences = Vec::from_iter(unreadable.into_iter().map(|(sequence, _)| sequence));
                    let quarantined = self.quarantine.records.load_full();
                    let is_uninspected = |&&sequence: &&u64| !quarantined.contains(&(hash, sequence));
                    let Some(&sequence) = damaged_sequences.iter().find(is_uninspected) else {
                        return Ok(HashRecords { intact, damaged_sequences });
                    };
                    let segment_number = self.layout.split_sequence(sequence).0;
                    self.record_failure(self.repair_segment(segment_number, &mut HashMap::new()))?;
                }
                Err(error) if error.is_corrupt() => {}
                Err(error) => return Err(error),
            }
            self.check_failure()?;
            // The inspection may have replaced the file.
            *reader = None;
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Quarantines the damaged records of an indexed segment, except those for whose sequence numbers it takes one of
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
                (Some(_), None) => replacements.remove(&sequence).unwrap_or(Record::Damaged),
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
