//! Adds the request's fields to stored outcomes. Keys, statuses, slots, times and sequence numbers stay, so no index, digest
//! or bound changes.

use std::collections::{BTreeMap, HashMap};

use quorate_types::Outcome;

use super::OutcomeStore;
use super::segment::{Record, salvage_segment};
use super::shared::Shared;
use crate::error::Result;

impl OutcomeStore {
    /// Durably [merges](Outcome::merge) each of `replicas` into the intact outcome of its key, if there is one. The last
    /// segment is updated in place, and a full one is rewritten. Returns false if a segment awaits its index, and the call
    /// must be repeated.
    pub fn complete_outcomes(&self, replicas: &[Outcome]) -> Result<bool> {
        let (shared, mut segments) = (&self.shared, BTreeMap::<u64, Vec<_>>::new());
        let mut is_complete = true;
        for replica in replicas {
            match shared.find_sequence(replica.key) {
                Ok(None) => {}
                Ok(Some(sequence)) => {
                    let (number, index) = shared.layout.split_sequence(sequence);
                    segments.entry(number).or_default().push((index, replica));
                }
                // The repair replaces a damaged record.
                Err(error) if shared.quarantine.report_error(&error) => {}
                Err(error) if error.is_corrupt() => is_complete = false,
                Err(error) => return Err(error),
            }
        }
        for (number, replicas) in segments {
            shared.check_failure()?;
            is_complete &= match shared.complete_segment(number, &replicas) {
                // The index is being rebuilt.
                Err(error) if error.is_corrupt() => false,
                result => shared.record_failure(result)?,
            };
        }
        self.sync().map(|_| is_complete)
    }
}

impl Shared {
    /// Each of `replicas` has the index of its outcome in the segment.
    fn complete_segment(&self, number: u64, replicas: &[(usize, &Outcome)]) -> Result<bool> {
        let _rewrite_guard = self.quarantine.rewrite_lock.lock();
        if number < self.index.get_segment_count() {
            let find_hashes = |sequences: &_| self.index.get_run(number).find_hashes(sequences);
            let (mut records, mut has_changed) = (salvage_segment(&self.layout, number, &find_hashes)?, false);
            for &(index, replica) in replicas {
                if let Record::Intact(outcome) = &mut records[index] {
                    has_changed |= outcome.key == replica.key && outcome.merge(replica);
                }
            }
            if has_changed {
                self.rewrite_segment(number, &records, &HashMap::new())?;
                self.complete_table(number, replicas);
            }
            return Ok(true);
        }
        // The lock keeps the segment from becoming full on the disk, after which the indexer would record its stamp.
        let mut appender = self.appender.lock();
        self.check_failure()?;
        if self.layout.split_sequence(appender.checkpoint.synced_count).0 > number {
            return Ok(false);
        }
        let outcomes = self.complete_table(number, replicas);
        // The failure is final before the next sync can take the lock.
        self.record_failure(appender.overwrite_records(&outcomes)).map(|()| true)
    }

    /// Returns the sequence number and the new value of each outcome that has changed in the segment's table.
    fn complete_table(&self, number: u64, replicas: &[(usize, &Outcome)]) -> Vec<(u64, Outcome)> {
        let Some(table) = self.find_table(number) else { return Vec::new() };
        let complete_outcome = |&(index, replica): &(usize, &Outcome)| {
            let mut outcome = table.get_outcome(index);
            outcome.merge(replica).then(|| {
                table.lock_writer().replace_outcome(index, &outcome);
                (number * self.layout.segment_capacity + index as u64, outcome)
            })
        };
        replicas.iter().filter_map(complete_outcome).collect()
    }
}
