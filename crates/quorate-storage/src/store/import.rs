//! Adds outcomes that were copied from peers, most of which are already known.

use std::time::Duration;

use hashbrown::HashMap;
use quorate_types::{IntentKey, Outcome};

use super::page::compute_index_hash;
use super::segment::SegmentReader;
use super::shared::Shared;
use super::{Probe, RETAINED_TABLE_COUNT};
use crate::error::Result;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// An import checks for a backlog after this many outcomes.
const CHUNK_COUNT: usize = 256;
/// Peers hold outcomes in nearly the same order. When two consecutive duplicates lie in one aligned block of this many
/// records, the whole block is read, which answers for the next duplicates without a look-up in the index.
const READ_AHEAD_COUNT: usize = 128;
const MAX_CACHED_COUNT: usize = 32 * READ_AHEAD_COUNT;

pub(super) struct Importer<'a> {
    shared: &'a Shared,
    reader: Option<SegmentReader>,
    previous_block_number: Option<u64>,
    cached_outcomes: HashMap<IntentKey, Outcome>,
}

impl<'a> Importer<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self { shared, reader: None, previous_block_number: None, cached_outcomes: HashMap::new() }
    }

    /// Returns the number of new outcomes.
    pub fn import_outcomes(&mut self, outcomes: &[Outcome]) -> Result<usize> {
        let mut added_count = 0;
        for chunk in outcomes.chunks(CHUNK_COUNT) {
            while self.has_backlog() {
                self.shared.check_failure()?;
                std::thread::sleep(POLL_INTERVAL);
            }
            added_count += self.import_chunk(chunk)?;
        }
        Ok(added_count)
    }

    /// The indexer supplies the next table between two segments, so the import goes on while the present one has room.
    fn has_backlog(&self) -> bool {
        let (layout, count) = (&self.shared.layout, self.shared.get_count());
        let needs_table = (layout.split_sequence(count).1 + CHUNK_COUNT) as u64 > layout.segment_capacity * 7 / 8;
        needs_table && self.shared.spare_table.lock().is_none()
            || self.shared.tables.load().len() > RETAINED_TABLE_COUNT + 1
    }

    pub fn list_unknown_keys(&mut self, keys: Vec<IntentKey>) -> Result<Vec<IntentKey>> {
        let mut are_known = vec![false; keys.len()];
        for index in self.shared.list_possible_indexes(&keys, |&key| key) {
            are_known[index] = self.find_outcome(keys[index])?.is_some();
        }
        Ok(keys.into_iter().zip(are_known).filter_map(|(key, is_known)| (!is_known).then_some(key)).collect())
    }

    fn import_chunk(&mut self, outcomes: &[Outcome]) -> Result<usize> {
        let _replacement_guard = self.shared.quarantine.replacement_lock.read();
        loop {
            let (searched_segment_number, _) = self.shared.layout.split_sequence(self.shared.get_count());
            let mut are_known = [false; CHUNK_COUNT];
            for index in self.shared.list_possible_indexes(outcomes, |outcome| outcome.key) {
                let (stored, imported) = (self.find_outcome(outcomes[index].key)?, &outcomes[index]);
                if let Some(known) = &stored
                    && !known.agrees_with(imported)
                {
                    tracing::error!(?known, ?imported, "an imported outcome contradicts the stored one");
                }
                are_known[index] = stored.is_some();
            }
            let unknown =
                outcomes.iter().zip(are_known).filter_map(|(outcome, is_known)| (!is_known).then_some(outcome));
            let spare_table = &mut self.shared.spare_table.lock();
            // The insert searches the tables, which must hold everything that was added since the look-ups began.
            if self.shared.tables.load()[0].segment_number <= searched_segment_number {
                return self.shared.insert_locked(spare_table, unknown);
            }
        }
    }

    /// Returns the intact outcome of `key`. A damaged record with its hash may be that of another key, and so does not count.
    fn find_outcome(&mut self, key: IntentKey) -> Result<Option<Outcome>> {
        if let Some(outcome) = self.cached_outcomes.get(&key) {
            return Ok(Some(outcome.clone()));
        }
        match self.shared.probe(key) {
            Probe::Absent => return Ok(None),
            Probe::Found(outcome) => return Ok(Some(outcome)),
            Probe::NeedsRead => {}
        }
        let records = self.shared.read_inspected(compute_index_hash(key), &mut self.reader)?;
        let Some((sequence, outcome)) = records.intact.into_iter().find(|(_, outcome)| outcome.key == key) else {
            return Ok(None);
        };
        let block_number = sequence / READ_AHEAD_COUNT as u64;
        if self.previous_block_number.replace(block_number) == Some(block_number) {
            if self.cached_outcomes.len() >= MAX_CACHED_COUNT {
                self.cached_outcomes.clear();
            }
            let (segment_number, start) = self.shared.layout.split_sequence(block_number * READ_AHEAD_COUNT as u64);
            let mut neighbors = Vec::new();
            // A damaged neighbor only ends the read-ahead.
            _ = self.shared.read_segment(
                segment_number,
                start..start + READ_AHEAD_COUNT,
                &mut self.reader,
                &mut neighbors,
            );
            self.cached_outcomes.extend(neighbors.into_iter().map(|(_, neighbor)| (neighbor.key, neighbor)));
        }
        Ok(Some(outcome))
    }
}
