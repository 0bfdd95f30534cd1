//! The meter's log records, and their replay.
//!
//! A record holds a counter's total, which includes the amounts of all shards. The meter therefore queues each record
//! under the lock that raises the counter, and the log gets them in that order.

use std::collections::{BTreeMap, BTreeSet};

use quorate_types::IntentKey;
use quorate_wire::{Counters, LogRecord};

use crate::periods::find_carried_period_s;
use crate::{PresumedSpending, SpendingMeter, compute_window_start_s};

/// The most counters in one log record or catch-up frame. A counter takes at most 60 bytes.
const MAX_CHUNK_LENGTH: usize = 2048;

/// Splits `counters` into parts that each fit a log record or a catch-up frame.
pub fn split_counters(counters: &Counters) -> impl Iterator<Item = Counters> {
    let mut entries = counters.iter().map(|(&budget, &counter)| (budget, counter));
    (0..counters.len().div_ceil(MAX_CHUNK_LENGTH)).map(move |_| entries.by_ref().take(MAX_CHUNK_LENGTH).collect())
}

/// What a log says about spending.
#[derive(Clone, Debug, Default)]
pub struct LoggedSpending {
    pub(super) counters: Counters,
    pub(super) unconfirmed: Counters,
    pub(super) presumed: PresumedSpending,
    pub(super) counted_period_s: Option<u64>,
    pub(super) carried_period_s: Option<u64>,
    /// The intents that are counted, but whose outcomes are not in the log.
    pub(super) counted_keys: BTreeSet<IntentKey>,
    /// See [`LogRecord::ReservationTime`].
    pub(super) reserved_times_s: BTreeMap<IntentKey, u64>,
}

impl LoggedSpending {
    pub fn apply_record(&mut self, record: &LogRecord) {
        match record {
            LogRecord::Spending(counters) => raise_counters(&mut self.counters, counters),
            LogRecord::UnconfirmedSpending(counters) => raise_counters(&mut self.unconfirmed, counters),
            LogRecord::PresumedSpending(pinned_slot, counters) => {
                self.presumed.pinned_slot = *pinned_slot;
                self.presumed.counters.extend(counters);
            }
            LogRecord::SpendingPeriod(period_s) => {
                let old_period_s = self.counted_period_s.replace(*period_s).unwrap_or(*period_s);
                self.carried_period_s = find_carried_period_s(self.carried_period_s, old_period_s, *period_s);
            }
            LogRecord::Charge(key, counters) => {
                raise_counters(&mut self.counters, counters);
                self.counted_keys.insert(*key);
            }
            LogRecord::ReservationTime(key, reserved_s) => _ = self.reserved_times_s.insert(*key, *reserved_s),
            LogRecord::Outcome(outcome) => {
                self.counted_keys.remove(&outcome.key);
                self.reserved_times_s.remove(&outcome.key);
            }
            _ => {}
        }
    }

    /// Returns whether the counters include the intent, although the log lacks its outcome.
    pub fn is_counted(&self, key: IntentKey) -> bool {
        self.counted_keys.contains(&key)
    }
}

/// In a log of format version 3, a counter's values can be in any order.
fn raise_counters(known_counters: &mut Counters, counters: &Counters) {
    for (&budget, &counter) in counters {
        let known = known_counters.entry(budget).or_default();
        *known = counter.max(*known);
    }
}

impl SpendingMeter {
    /// Returns the record that must precede a vote's, so that a restart knows the period of its reservation.
    pub fn create_reservation_record(&self, key: IntentKey, deadline_ms: u64) -> Option<LogRecord> {
        let state = self.state.lock();
        let reserved_s = state.reservations.get(&key)?.reserved_s;
        let is_ambiguous = compute_window_start_s(deadline_ms) < state.get_period_start_s(reserved_s);
        is_ambiguous.then_some(LogRecord::ReservationTime(key, reserved_s))
    }

    /// Passes the queued records to `append`. When this returns, every record from before the call is appended.
    pub fn drain_records(&self, append: impl FnOnce(&[LogRecord])) {
        let _append_guard = self.append_lock.lock();
        let records = std::mem::take(&mut self.state.lock().queued_records);
        if !records.is_empty() {
            append(&records);
        }
    }

    /// Drops the counters of ended periods that no cap uses, and queues all others, so that none depends on an earlier
    /// record.
    pub fn queue_checkpoint(&self) {
        let state = &mut *self.state.lock();
        state.redate_future_counters();
        let start_s = state.get_period_start_s(state.now_s);
        for counters in [&mut state.counters, &mut state.unconfirmed] {
            counters.retain(|budget, counter| counter.updated_s >= start_s || state.capped_budgets.contains(budget));
        }
        let PresumedSpending { counters, pinned_slot, .. } = &mut state.presumed;
        counters.retain(|_, counter| counter.updated_s >= start_s && counter.spent > 0);
        let to_record = |counters| LogRecord::PresumedSpending(*pinned_slot, counters);
        state.queued_records.extend(split_counters(counters).map(to_record));
        state.queued_records.extend(split_counters(&state.unconfirmed).map(LogRecord::UnconfirmedSpending));
        let is_current = |period_s: &u64| {
            state.unconfirmed.values().any(|counter| counter.updated_s / period_s >= state.now_s / period_s)
        };
        state.carried_period_s = state.carried_period_s.filter(is_current);
        let periods_s = state.carried_period_s.into_iter().chain(state.counted_period_s);
        state.queued_records.extend(periods_s.filter(|_| !state.counters.is_empty()).map(LogRecord::SpendingPeriod));
        state.queued_records.extend(split_counters(&state.counters).map(LogRecord::Spending));
    }
}
