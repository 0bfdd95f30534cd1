//! The charges of the votes whose intents have left the retention before this executor had their outcomes.
//!
//! Such an intent may have landed, so its charge counts against this executor's caps. It is kept apart from the
//! counters, and no peer adopts it. If it has landed, some voter has counted it. Once every peer has reported through
//! the expiry, the charge is therefore refunded as far as no report exceeds the counter.

use std::collections::BTreeMap;

use quorate_types::{Budget, ExecutorIndex, ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{Cluster, Counter, Counters, LogRecord, SpendingReport};

use crate::{MAX_COUNTER_COUNT, SpendingMeter, State};

#[derive(Clone, Debug, Default)]
pub(super) struct PresumedSpending {
    pub counters: Counters,
    /// The newest pin of those intents.
    pub pinned_slot: Slot,
    /// By budget, the peers that have reported through the expiry of that pin, and the most by which one of those reports
    /// has exceeded this executor's counter.
    reporters: BTreeMap<Budget, (ExecutorSet, u64)>,
    /// The slot of each peer's last report, which that peer has followed.
    report_slots: [Slot; MAX_EXECUTOR_COUNT],
}

impl SpendingMeter {
    /// Notes that the intent has left the retention, and returns the peers that have followed `expiry_slot`. Returns
    /// `None` if no vote has reserved a charge, or once the period of the first call has ended.
    pub fn find_inquiry_peers(&self, key: IntentKey, expiry_slot: Slot) -> Option<ExecutorSet> {
        let state = &mut *self.state.lock();
        let expired_s = *state.reservations.get_mut(&key)?.expired_s.get_or_insert(state.now_s);
        let followers = (0..MAX_EXECUTOR_COUNT).filter(|&peer| state.presumed.report_slots[peer] >= expiry_slot);
        (expired_s >= state.get_period_start_s(state.now_s)).then(|| followers.collect())
    }

    /// Counts the votes' reservation of an intent that leaves without an outcome as spent, because it may have landed.
    pub fn spend_reservation(&self, key: IntentKey) {
        let state = &mut *self.state.lock();
        let has_vote = state.reservations.contains_key(&key);
        let Some(reservation) = state.release_reservation(key).filter(|_| has_vote) else { return };
        state.presumed.pinned_slot = state.presumed.pinned_slot.max(reservation.pinned_slot);
        state.presumed.reporters.clear();
        let has_capacity = state.presumed.counters.len() < MAX_COUNTER_COUNT;
        let is_current = reservation.expired_s.is_none_or(|time_s| time_s >= state.get_period_start_s(state.now_s));
        for (budget, amount) in reservation.amounts {
            if is_current && (has_capacity || !state.is_optional(budget)) {
                state.set_presumed(budget, state.get_presumed(budget).saturating_add(amount));
            }
        }
        // After this record a replay does not restore the reservation.
        state.queued_records.push(LogRecord::Charge(key, Counters::new()));
    }

    /// Lowers a peer's `counters` by the reservations of `keys`. The peer may have counted those intents and dropped their
    /// outcomes, and this executor has yet to count them.
    pub fn subtract_reservations(&self, counters: &mut Counters, keys: &[IntentKey]) {
        let state = self.state.lock();
        for (budget, &amount) in keys.iter().filter_map(|key| state.reservations.get(key)).flat_map(|own| &own.amounts)
        {
            counters.entry(*budget).and_modify(|counter| counter.spent = counter.spent.saturating_sub(amount));
        }
    }

    /// Notes the `report` of `sender`, and refunds the presumed amounts for which it was the last one missing.
    pub fn refund_presumed_spending(&self, report: &SpendingReport, sender: ExecutorIndex, cluster: &Cluster) {
        let state = &mut *self.state.lock();
        state.presumed.report_slots[sender] = report.slot;
        let expiry_slot = state.presumed.pinned_slot.saturating_add(cluster.settings.lifetime_slots);
        if report.slot < expiry_slot || report.period_start_s != state.get_period_start_s(state.now_s) {
            return;
        }
        for (&(budget, amount), &unconfirmed) in report.amounts.iter().zip(&report.unconfirmed_amounts) {
            let presumed = state.get_presumed(budget);
            if presumed == 0 {
                continue;
            }
            let total = amount.saturating_add(unconfirmed);
            let deficit = total.saturating_sub(state.compute_spent_through(budget, report.slot));
            let (mut reporters, max_deficit) = state.presumed.reporters.remove(&budget).unwrap_or_default();
            let max_deficit = max_deficit.max(deficit);
            reporters.insert(sender);
            if reporters != cluster.peers {
                state.presumed.reporters.insert(budget, (reporters, max_deficit));
            } else if max_deficit < presumed {
                state.set_presumed(budget, max_deficit);
            }
        }
    }
}

impl State {
    pub(super) fn get_presumed(&self, budget: Budget) -> u64 {
        self.presumed.counters.get(&budget).map_or(0, |counter| self.get_spent(counter, self.now_s))
    }

    /// Lowers the presumed amount by `adopted_amount`, which a peer has supplied and which may be the same landings.
    pub(super) fn reduce_presumed(&mut self, budget: Budget, adopted_amount: u64) {
        let amount = self.get_presumed(budget);
        if amount > 0 && adopted_amount > 0 {
            self.set_presumed(budget, amount.saturating_sub(adopted_amount));
        }
    }

    fn set_presumed(&mut self, budget: Budget, spent: u64) {
        let counter = self.presumed.counters.entry(budget).or_default();
        *counter = Counter { updated_s: counter.updated_s.max(self.now_s), spent };
        let changed = Counters::from([(budget, *counter)]);
        self.queued_records.push(LogRecord::PresumedSpending(self.presumed.pinned_slot, changed));
    }
}
