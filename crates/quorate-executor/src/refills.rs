//! The periods of which this executor has lost its own outcomes, as with a replaced or restored disk.
//!
//! A recovery copies such an outcome with one peer's time and token. An export must not count those as this executor's.

use std::ops::Range;

use parking_lot::Mutex;
use quorate_storage::{DataDirectory, OutcomeStore, StorageError};

/// The end of the period of a recovery that is not complete.
const OPEN_END_MS: u64 = u64::MAX;
/// Times ascend only roughly, so this many of the last outcomes are read.
const SAMPLE_COUNT: usize = 1_000;
/// A peer's time of the first lost outcome can precede the last one on this disk.
const MARGIN_MS: u64 = 1_000;

pub struct Refills {
    directory: DataDirectory,
    /// The disk held the outcomes before this Unix time at the start.
    stored_until_ms: u64,
    periods_ms: Mutex<Vec<Range<u64>>>,
}

impl Refills {
    /// `is_complete` is false if the disk may have lost an outcome of any time.
    pub fn open(directory: &DataDirectory, store: &OutcomeStore, is_complete: bool) -> Result<Self, StorageError> {
        let periods_ms = directory.read_refilled_periods()?;
        let is_intact = is_complete && periods_ms.is_some();
        let refills = Self {
            directory: directory.clone(),
            stored_until_ms: if is_intact { find_last_time_ms(store).saturating_sub(MARGIN_MS) } else { 0 },
            periods_ms: Mutex::new(periods_ms.unwrap_or_default()),
        };
        if !is_intact || directory.has_moved() {
            refills.extend_period(OPEN_END_MS)?;
        }
        Ok(refills)
    }

    /// Must precede the activation. `has_lost_history` is true if the peers have shown that the disk is old.
    pub fn complete_recovery(&self, time_ms: u64, has_lost_history: bool) -> Result<(), StorageError> {
        let is_open = self.periods_ms.lock().last().is_some_and(|period| period.end == OPEN_END_MS);
        if is_open || has_lost_history { self.extend_period(time_ms) } else { Ok(()) }
    }

    pub fn list_periods_ms(&self) -> Vec<Range<u64>> {
        self.periods_ms.lock().clone()
    }

    /// Adds the period from `stored_until_ms` to `end_ms`, merged with the earlier ones that reach into it.
    fn extend_period(&self, end_ms: u64) -> Result<(), StorageError> {
        let (mut periods_ms, mut start_ms) = (self.list_periods_ms(), self.stored_until_ms);
        while let Some(period) = periods_ms.pop_if(|period| period.end >= start_ms) {
            start_ms = start_ms.min(period.start);
        }
        periods_ms.push(start_ms..end_ms);
        self.directory.write_refilled_periods(&periods_ms)?;
        *self.periods_ms.lock() = periods_ms;
        Ok(())
    }
}

/// Returns 0 if the store is empty, or its end is damaged.
fn find_last_time_ms(store: &OutcomeStore) -> u64 {
    let page = store.scan(store.get_count().saturating_sub(SAMPLE_COUNT as u64), SAMPLE_COUNT);
    let outcomes = page.into_iter().flat_map(|page| page.outcomes);
    outcomes.filter_map(|(_, outcome)| outcome.details.time_ms).max().map_or(0, u64::from)
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{ExecutorSet, IntentKey, Outcome, OutcomeDetails, OutcomeStatus, RefusalReason};

    use super::*;

    #[test]
    fn period_runs_from_the_last_stored_outcome_to_the_end_of_the_recovery() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path(), [1; 16], 0).unwrap();
        let store = OutcomeStore::open(&directory).unwrap();
        let restart = |is_complete| Refills::open(&directory, &store, is_complete).unwrap();
        let list_bounds = || Vec::from_iter(restart(true).list_periods_ms().iter().map(|ms| (ms.start, ms.end)));
        restart(false);
        let refusal = Outcome {
            key: IntentKey([1; 16]),
            status: OutcomeStatus::Refused { reason: RefusalReason::LedgerTimeout },
            pinned_slot: None,
            action_hash: None,
            voters: ExecutorSet::EMPTY,
            is_slot_bound: false,
            details: OutcomeDetails { time_ms: 9_000.try_into().ok(), ..OutcomeDetails::default() },
        };
        store.import(&[refusal]).unwrap();
        store.sync().unwrap();
        restart(true).complete_recovery(5_000, false).unwrap();
        restart(true).complete_recovery(10_000, false).unwrap();
        assert_eq!(list_bounds(), [(0, 5_000)]);
        restart(true).complete_recovery(20_000, true).unwrap();
        assert_eq!(list_bounds(), [(0, 5_000), (9_000 - MARGIN_MS, 20_000)]);
        std::fs::write(path.path().join("refills"), "damage").unwrap();
        assert_eq!(list_bounds(), [(0, OPEN_END_MS)]);
    }
}
