//! Adds outcomes that were copied from peers, most of which are already known.

use std::time::Duration;

use hashbrown::HashMap;
use quorate_types::{IntentKey, Outcome};

use super::segment::SegmentReader;
use super::shared::Shared;
use super::{Probe, RETAINED_TABLE_COUNT};
use crate::error::Result;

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
            while self.shared.spare_table.lock().is_none() || self.shared.tables.load().len() > RETAINED_TABLE_COUNT + 1
            {
                self.shared.check_failure()?;
                std::thread::sleep(Duration::from_millis(1));
            }
            for outcome in chunk {
                added_count += usize::from(self.import_outcome(outcome)?);
            }
        }
        Ok(added_count)
    }

    fn import_outcome(&mut self, outcome: &Outcome) -> Result<bool> {
        loop {
            let (searched_segment_number, _) = self.shared.layout.split_sequence(self.shared.get_count());
            if let Some(known) = self.find_outcome(outcome.key)? {
                if !known.agrees_with(outcome) {
                    tracing::error!(?known, imported = ?outcome, "an imported outcome contradicts the stored one");
                }
                return Ok(false);
            }
            let spare_table = &mut self.shared.spare_table.lock();
            // The insert searches the tables, which must hold everything that was added since the look-up began.
            if self.shared.tables.load()[0].segment_number <= searched_segment_number {
                return self.shared.insert_locked(spare_table, outcome).map(|(_, is_new)| is_new);
            }
        }
    }

    fn find_outcome(&mut self, key: IntentKey) -> Result<Option<Outcome>> {
        if let Some(&outcome) = self.cached_outcomes.get(&key) {
            return Ok(Some(outcome));
        }
        match self.shared.probe(key) {
            Probe::Absent => return Ok(None),
            Probe::Found(outcome) => return Ok(Some(outcome)),
            Probe::NeedsRead => {}
        }
        let Some((sequence, outcome)) = self.shared.read_indexed(key, &mut self.reader)? else { return Ok(None) };
        let block_number = sequence / READ_AHEAD_COUNT as u64;
        if self.previous_block_number.replace(block_number) == Some(block_number)
            && let Some(reader) = &self.reader
        {
            if self.cached_outcomes.len() >= MAX_CACHED_COUNT {
                self.cached_outcomes.clear();
            }
            let (_, first_index) = self.shared.layout.split_sequence(block_number * READ_AHEAD_COUNT as u64);
            reader.read_records(first_index..first_index + READ_AHEAD_COUNT, |_, neighbor| {
                self.cached_outcomes.insert(neighbor.key, neighbor);
            })?;
        }
        Ok(Some(outcome))
    }
}
