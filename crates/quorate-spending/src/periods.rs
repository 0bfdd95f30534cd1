//! Sums from periods of another length, or from a wrong time. One that may hold landings from before the present period
//! stays at its executor.

use std::ops::RangeInclusive;

use quorate_wire::{Counter, Counters, LogRecord};

use crate::{SpendingMeter, State};

/// A counter that is further ahead of the time than this has a wrong date, or the time is wrong.
const MAX_LEAD_S: u64 = 60;
/// The changes between two readings of the time that count as no step. Threads can pass theirs out of order.
const STEADY_CHANGES_S: RangeInclusive<i64> = -2..=MAX_LEAD_S as i64;

/// Returns whether the period of `counter`, which lasts `counted_period_s`, began before the one of `period_s`.
fn has_earlier_start(counter: &Counter, counted_period_s: u64, period_s: u64) -> bool {
    counter.updated_s.checked_rem(counted_period_s).is_none_or(|age_s| age_s > counter.updated_s % period_s)
}

/// Returns [`State::carried_period_s`] after a change from `old_period_s` to `period_s`.
pub(super) fn find_carried_period_s(carried_period_s: Option<u64>, old_period_s: u64, period_s: u64) -> Option<u64> {
    carried_period_s.max((!period_s.is_multiple_of(old_period_s)).then_some(old_period_s))
}

impl SpendingMeter {
    pub fn get_period_s(&self) -> u64 {
        self.state.lock().settings.period_s
    }

    /// Returns the Unix time at which the present period began, if there is a cap.
    pub fn find_period_start_s(&self) -> Option<u64> {
        let state = self.state.lock();
        (!state.settings.caps.is_empty()).then(|| state.get_period_start_s(state.now_s))
    }

    /// Returns those `counters` of a peer with `peer_period_s` that hold only landings of this executor's period.
    pub fn filter_peer_counters(&self, mut counters: Counters, peer_period_s: u64) -> Counters {
        let period_s = self.get_period_s();
        counters.retain(|_, counter| !has_earlier_start(counter, peer_period_s, period_s));
        counters
    }
}

impl State {
    /// Precedes a change of `now_s`.
    pub(super) fn record_time(&mut self, now_s: u64) {
        let is_steady =
            now_s.checked_signed_diff(self.now_s).is_some_and(|change_s| STEADY_CHANGES_S.contains(&change_s));
        self.steady_from_s = self.steady_from_s.filter(|_| is_steady).or(Some(now_s));
    }

    /// Moves the counters that are dated far ahead into the present period, once the time has had no step for a whole period.
    /// Whichever of the two times was wrong, the true period of the amounts from before the step has then ended.
    pub(super) fn redate_future_counters(&mut self) {
        let now_s = self.now_s;
        let steady_s = self.steady_from_s.map_or(0, |from_s| now_s.saturating_sub(from_s));
        if !self.is_time_known || steady_s <= self.settings.period_s {
            return;
        }
        let is_ahead = |counter: &Counter| counter.updated_s > now_s + MAX_LEAD_S;
        self.unconfirmed.extend(self.counters.iter().filter(|(_, counter)| is_ahead(counter)));
        for counters in [&mut self.counters, &mut self.unconfirmed, &mut self.presumed.counters] {
            counters.values_mut().filter(|counter| is_ahead(counter)).for_each(|counter| counter.updated_s = now_s);
        }
    }

    /// Marks the sums that carry over into a period of `period_s` as unconfirmed, or confirms them if that period contains
    /// the one from which they were carried.
    pub(super) fn change_period(&mut self, period_s: u64) {
        if self.carried_period_s.take_if(|&mut carried_s| period_s.is_multiple_of(carried_s)).is_some() {
            self.unconfirmed.clear();
        }
        let Some(counted_period_s) = self.counted_period_s.replace(period_s).filter(|&old_s| old_s != period_s) else {
            return;
        };
        self.carried_period_s = find_carried_period_s(self.carried_period_s, counted_period_s, period_s);
        let carried =
            self.counters.iter().filter(|(_, counter)| has_earlier_start(counter, counted_period_s, period_s));
        self.unconfirmed.extend(carried);
        self.queued_records.extend(super::split_counters(&self.unconfirmed).map(LogRecord::UnconfirmedSpending));
        self.queued_records.push(LogRecord::SpendingPeriod(period_s));
    }
}
