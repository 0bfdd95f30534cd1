//! The periods of which this executor has lost its own outcomes, as with a replaced, restored or damaged disk.
//!
//! A recovery or a repair copies such an outcome with one peer's time and token. An export must not count those as this executor's.

use std::ops::Range;

use parking_lot::Mutex;
use quorate_storage::{DataDirectory, OutcomeStore, StorageError};
use quorate_types::Outcome;

/// The end of the period of a recovery that is not complete.
const OPEN_END_MS: u64 = u64::MAX;
/// Times ascend only roughly, so this many of the last outcomes are read.
const SAMPLE_COUNT: usize = 1_000;
/// A peer's time of the first lost outcome can precede the last one on this disk.
const MARGIN_MS: u64 = 1_000;
/// Beyond it, the two nearest periods after the first are merged.
const MAX_PERIOD_COUNT: usize = 64;

pub struct Refills {
    directory: DataDirectory,
    /// The disk held the outcomes before this Unix time at the start.
    stored_until_ms: u64,
    /// In ascending order.
    periods_ms: Mutex<Vec<Range<u64>>>,
    /// Held during a write, for which no reader of `periods_ms` may wait.
    write_lock: Mutex<()>,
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
            write_lock: Mutex::default(),
        };
        if !is_intact || directory.has_moved() {
            refills.update_periods(|periods_ms| periods_ms.push(refills.stored_until_ms..OPEN_END_MS))?;
        }
        Ok(refills)
    }

    /// Must precede the activation. `has_lost_history` is true if the peers have shown that the disk is old.
    pub fn complete_recovery(&self, time_ms: u64, has_lost_history: bool) -> Result<(), StorageError> {
        self.update_periods(|periods_ms| {
            let open_period = periods_ms.pop_if(|period| period.end == OPEN_END_MS);
            if open_period.is_some() || has_lost_history {
                periods_ms.push(open_period.map_or(u64::MAX, |period| period.start).min(self.stored_until_ms)..time_ms);
            }
        })
    }

    /// Must precede the repair of damaged records with `copies`.
    pub fn record_repair(&self, copies: &[Outcome]) -> Result<(), StorageError> {
        let times_ms = copies.iter().filter_map(|copy| copy.details.time_ms).map(u64::from);
        let period_ms = times_ms.clone().min().zip(times_ms.max()).map(|(first_ms, last_ms)| first_ms..last_ms + 1);
        self.update_periods(|periods_ms| periods_ms.extend(period_ms))
    }

    pub fn list_periods_ms(&self) -> Vec<Range<u64>> {
        self.periods_ms.lock().clone()
    }

    /// Applies `change`, merges the periods that overlap, and stores the result if it differs.
    fn update_periods(&self, change: impl FnOnce(&mut Vec<Range<u64>>)) -> Result<(), StorageError> {
        let (_guard, mut periods_ms) = (self.write_lock.lock(), self.list_periods_ms());
        change(&mut periods_ms);
        periods_ms.sort_unstable_by_key(|period| period.start);
        periods_ms.dedup_by(|period, previous| {
            // An export takes the end of a period that starts at 0 as a bound of the lost times, which a repair must not move.
            if previous.start == 0 && period.start > 0 && period.end > previous.end {
                period.start = period.start.max(previous.end);
                return false;
            }
            let has_overlap = period.start <= previous.end;
            previous.end = if has_overlap { previous.end.max(period.end) } else { previous.end };
            has_overlap
        });
        if periods_ms.len() > MAX_PERIOD_COUNT {
            let gap_ms = |&index: &usize| periods_ms[index].start - periods_ms[index - 1].end;
            let index = (2..periods_ms.len()).min_by_key(gap_ms).expect("there are several periods");
            periods_ms[index - 1].end = periods_ms.remove(index).end;
        }
        if periods_ms != self.list_periods_ms() {
            self.directory.write_refilled_periods(&periods_ms)?;
            *self.periods_ms.lock() = periods_ms;
        }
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
    use quorate_types::{ExecutorSet, IntentKey, OutcomeDetails, OutcomeStatus, RefusalReason};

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
        let repair = |time_ms: u64| {
            let details = OutcomeDetails { time_ms: time_ms.try_into().ok(), ..refusal.details };
            restart(true).record_repair(&[Outcome { details, ..refusal }]).unwrap();
        };
        [6_000, 9_000].into_iter().for_each(repair);
        assert_eq!(list_bounds(), [(0, 5_000), (6_000, 6_001), (9_000 - MARGIN_MS, 20_000)]);
        [4_999, 5_000].into_iter().for_each(repair);
        assert_eq!(list_bounds()[..3], [(0, 5_000), (5_000, 5_001), (6_000, 6_001)]);
        (4..=MAX_PERIOD_COUNT as u64).for_each(|index| repair(index * 10_000));
        assert_eq!((list_bounds().len(), &list_bounds()[..2]), (MAX_PERIOD_COUNT, &[(0, 5_000), (5_000, 6_001)][..]));
        std::fs::write(path.path().join("refills"), "damage").unwrap();
        assert_eq!(list_bounds(), [(0, OPEN_END_MS)]);
    }
}
