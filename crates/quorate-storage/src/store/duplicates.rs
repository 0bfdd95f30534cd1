//! Finds a key that the store holds twice. No history has one, but segments of two histories usually do, because an outcome
//! near the end of a segment in one is in the next segment of the other.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};

use quorate_types::IntentKey;

use super::OutcomeStore;
use super::page::compute_index_hash;
use super::run::RunCursor;
use crate::error::Result;

impl OutcomeStore {
    /// Returns a key that two intact records have. It reads the whole index, and no outcome may be added meanwhile.
    pub fn find_duplicate_key(&self) -> Result<Option<IntentKey>> {
        let indexed_count = self.shared.index.get_segment_count() * self.shared.layout.segment_capacity;
        let unindexed = self.scan(indexed_count, usize::MAX)?.outcomes;
        let mut candidates = self.list_repeated_entries()?;
        for (sequence, outcome) in unindexed {
            let indexed_sequences = self.shared.index.find_sequences(compute_index_hash(outcome.key))?;
            if !indexed_sequences.is_empty() {
                candidates.extend(indexed_sequences.into_iter().chain([sequence]));
            }
        }
        let mut keys = HashSet::new();
        for sequence in candidates {
            let outcomes = match self.scan(sequence, 1) {
                Err(error) if error.is_corrupt() => continue,
                result => result?.outcomes,
            };
            if let Some((_, outcome)) = outcomes.first().filter(|(_, outcome)| !keys.insert(outcome.key)) {
                return Ok(Some(outcome.key));
            }
        }
        Ok(None)
    }

    /// Returns the sequence numbers of the index entries that share their hash with another.
    fn list_repeated_entries(&self) -> Result<HashSet<u64>> {
        let runs = self.shared.index.runs.load_full();
        let mut cursors = Vec::from_iter(runs.iter().map(|run| RunCursor::new(&run.run)));
        let mut read_head = |index: usize| -> Result<_> {
            let first_sequence = runs[index].run.first_sequence;
            Ok(cursors[index].read_entry()?.map(|entry| Reverse((entry.hash, first_sequence + entry.offset, index))))
        };
        let (mut heads, mut previous, mut sequences) = (BinaryHeap::new(), None, HashSet::new());
        for index in 0..runs.len() {
            heads.extend(read_head(index)?);
        }
        while let Some(Reverse((hash, sequence, index))) = heads.pop() {
            if let Some((_, other_sequence)) = previous.replace((hash, sequence)).filter(|entry| entry.0 == hash) {
                sequences.extend([other_sequence, sequence]);
            }
            heads.extend(read_head(index)?);
        }
        Ok(sequences)
    }
}
