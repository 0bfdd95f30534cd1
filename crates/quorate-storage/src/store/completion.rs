//! Adds details to stored outcomes. Keys, statuses, times and sequence numbers stay, so no index or digest changes.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use quorate_types::{IntentKey, Outcome, OutcomeDetails};

use super::OutcomeStore;
use super::appender::SegmentCopy;
use super::memory::wait_until_unshared;
use super::segment::{Record, salvage_segment};
use super::shared::Shared;
use super::table::{MemoryTable, compute_key_hash};
use crate::error::Result;

type Copies<'a> = HashMap<IntentKey, &'a Outcome>;

fn complete_outcome(stored: Outcome, copies: &Copies) -> Outcome {
    copies.get(&stored.key).filter(|copy| copy.status == stored.status).map_or(stored, |&&copy| Outcome {
        details: OutcomeDetails { time_ms: stored.details.time_ms, ..copy.details },
        ..copy
    })
}

impl OutcomeStore {
    /// Replaces the intact outcomes that have the key and the status of one of `copies`, in the segments of `sequences`. Each
    /// such segment is rewritten atomically. Returns false if one awaits its index, and the call must be repeated.
    pub fn complete_outcomes(&self, sequences: Range<u64>, copies: &[Outcome]) -> Result<bool> {
        let (shared, capacity) = (&self.shared, self.shared.layout.segment_capacity);
        let copies: Copies = copies.iter().map(|copy| (copy.key, copy)).collect();
        for number in sequences.start / capacity..sequences.end.min(self.get_count()).div_ceil(capacity) {
            shared.check_failure()?;
            match shared.complete_segment(number, &copies) {
                Ok(true) => {}
                // The index is being rebuilt.
                Err(error) if error.is_corrupt() => return shared.check_failure().map(|()| false),
                result => return shared.record_failure(result),
            }
        }
        Ok(true)
    }
}

impl Shared {
    fn complete_segment(&self, number: u64, copies: &Copies) -> Result<bool> {
        let _rewrite_guard = self.quarantine.rewrite_lock.lock();
        if number < self.index.get_segment_count() {
            let find_hashes = |sequences: &_| self.index.get_run(number).find_hashes(sequences);
            let stored = salvage_segment(&self.layout, number, &find_hashes)?;
            let complete_record = |&record: &Record| match record {
                Record::Intact(outcome) => Record::Intact(complete_outcome(outcome, copies)),
                _ => record,
            };
            let records = Vec::from_iter(stored.iter().map(complete_record));
            if records != stored {
                self.rewrite_segment(number, &records, &HashMap::new())?;
                self.complete_table(number, copies);
            }
            return Ok(true);
        }
        // The lock keeps the segment from becoming full on the disk, after which the indexer would read it.
        let appender = self.appender.lock();
        self.check_failure()?;
        if self.layout.split_sequence(appender.checkpoint.synced_count).0 != number {
            return Ok(false);
        }
        let Some(table) = self.complete_table(number, copies).filter(|_| appender.has_partial_segment()) else {
            return Ok(true);
        };
        let synced_count = appender.checkpoint.synced_count;
        // The paced write takes seconds, during which the store must go on syncing.
        drop(appender);
        let mut copy = SegmentCopy::create(&self.layout, &table)?;
        copy.extend_to(synced_count, self.get_pace())?;
        copy.extend_to(synced_count.max(self.synced_count.load(Ordering::Acquire)), self.get_pace())?;
        let mut appender = self.appender.lock();
        self.check_failure()?;
        // The failure is final before the next sync can take the lock.
        self.record_failure(appender.replace_segment(copy)).map(|()| true)
    }

    /// Publishes a completed copy of the segment's table, if there is one, because its readers take no lock.
    fn complete_table(&self, number: u64, copies: &Copies) -> Option<Arc<MemoryTable>> {
        let (old_table, capacity) = (self.find_table(number)?, self.layout.segment_capacity);
        let mut table = MemoryTable::new(capacity as usize);
        table.segment_number = number;
        let copy_outcomes = |start_index: usize| {
            let end_index = (self.get_count() - number * capacity).min(capacity) as usize;
            for index in start_index..end_index {
                let outcome = complete_outcome(old_table.get_outcome(index), copies);
                table.insert(index, &outcome.to_bytes(), compute_key_hash(outcome.key));
            }
            end_index
        };
        // Inserts wait only for the copy of those that arrive during the first two passes.
        let copied_count = copy_outcomes(copy_outcomes(0));
        let insert_guard = self.spare_table.lock();
        copy_outcomes(copied_count);
        let mut tables = Vec::clone(&self.tables.load());
        let table = Arc::new(table);
        *tables.iter_mut().find(|listed| listed.segment_number == number)? = Arc::clone(&table);
        self.tables.store(Arc::new(tables));
        drop(insert_guard);
        wait_until_unshared(old_table);
        Some(table)
    }
}
