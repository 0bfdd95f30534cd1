//! Removes the second record of a key, which a repair of release 0.5.0 or earlier can have written.
//!
//! Those releases clear `is_deduplicated` whenever they write a manifest entry, so the search runs once after each
//! upgrade. It reads the whole index.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};

use super::OutcomeStore;
use super::manifest::SegmentEntry;
use super::page::compute_index_hash;
use super::run::RunCursor;
use super::segment::{Record, salvage_segment};
use super::shared::Shared;
use crate::error::Result;

impl OutcomeStore {
    /// Keeps the later record of each key, so that no reader's position skips the outcome. After a corrupt index page, the next
    /// open repeats the search.
    pub(super) fn remove_duplicate_records(&self) -> Result<()> {
        let (shared, segment_numbers) = (&self.shared, 0..self.shared.index.get_segment_count());
        let is_unchecked =
            |&number: &u64| shared.manifest.find_entry(number).is_some_and(|entry| !entry.is_deduplicated);
        let unchecked_numbers = Vec::from_iter(segment_numbers.filter(is_unchecked));
        if unchecked_numbers.is_empty() {
            return Ok(());
        }
        match self.drop_earlier_records() {
            Err(error) if error.is_corrupt() => return shared.check_failure(),
            result => result?,
        }
        for number in unchecked_numbers {
            shared.manifest.update_entry(number, |entry| Some(SegmentEntry { is_deduplicated: true, ..entry? }))?;
        }
        shared.manifest.sync()
    }

    fn drop_earlier_records(&self) -> Result<()> {
        let (shared, mut segments, mut outcomes) = (&self.shared, BTreeMap::<u64, Vec<usize>>::new(), Vec::new());
        for hash in shared.list_repeated_hashes()? {
            let records = self.read_by_hash(hash)?.intact;
            for (sequence, outcome) in &records {
                if records.iter().any(|(later, other)| later > sequence && other.key == outcome.key) {
                    let (number, index) = shared.layout.split_sequence(*sequence);
                    segments.entry(number).or_default().push(index);
                    outcomes.push(outcome.clone());
                }
            }
        }
        for (number, indexes) in segments {
            let _rewrite_guard = shared.quarantine.rewrite_lock.lock();
            let find_hashes = |sequences: &_| shared.index.get_run(number).find_hashes(sequences);
            let mut records = salvage_segment(&shared.layout, number, &find_hashes)?;
            indexes.iter().for_each(|&index| records[index] = Record::Dropped);
            shared.rewrite_segment(number, &records, &HashMap::new())?;
            tracing::warn!(segment_number = number, record_count = indexes.len(), "removed duplicate outcomes");
        }
        // The earlier record may have had the request.
        self.complete_outcomes(&outcomes).map(drop)
    }
}

impl Shared {
    /// Returns the hashes that the index has twice, or shares with a table.
    fn list_repeated_hashes(&self) -> Result<BTreeSet<u64>> {
        let mut hashes = BTreeSet::new();
        let (last_number, last_length) = self.layout.split_sequence(self.get_count());
        if let Some(table) = self.find_table(last_number) {
            for hash in (0..last_length).map(|index| compute_index_hash(table.get_key(index))) {
                hashes.extend((!self.index.find_sequences(hash)?.is_empty()).then_some(hash));
            }
        }
        let runs = self.index.runs.load_full();
        let mut cursors = Vec::from_iter(runs.iter().map(|run| RunCursor::new(&run.run)));
        let (mut heads, mut previous_hash) = (BinaryHeap::new(), None);
        for (index, cursor) in cursors.iter_mut().enumerate() {
            heads.extend(cursor.read_entry()?.map(|entry| Reverse((entry.hash, index))));
        }
        while let Some(Reverse((hash, index))) = heads.pop() {
            hashes.extend((previous_hash.replace(hash) == Some(hash)).then_some(hash));
            heads.extend(cursors[index].read_entry()?.map(|entry| Reverse((entry.hash, index))));
        }
        Ok(hashes)
    }
}
