//! The charges of the votes whose intents have left the retention before this executor had their outcomes.
//!
//! Such an intent may have landed, so its charge counts against this executor's caps. It is kept apart from the
//! counters, and no peer adopts it. If it has landed, some voter has counted it. The charge is therefore refunded once
//! the counter covers what every peer reports through the expiry.

use std::collections::BTreeMap;

use super::{Counter, Counters, MAX_COUNTER_COUNT, SpendingMeter, SpendingReport, State};
use crate::wire::LogRecord;
use crate::{Budget, Cluster, ExecutorIndex, ExecutorSet, IntentKey, Slot};

#[derive(Clone, Debug, Default)]
pub(super) struct PresumedSpending {
    pub counters: Counters,
    /// The newest pin of those intents.
    pub pinned_slot: Slot,
    /// By budget, the peers whose reports through the expiry of that pin are within this executor's counter.
    reporters: BTreeMap<Budget, ExecutorSet>,
}

impl SpendingMeter {
    /// Counts the votes' reservation of an intent that leaves without an outcome as spent, because it may have landed.
    pub fn spend_reservation(&self, key: IntentKey) {
        let state = &mut *self.state.lock();
        let has_vote = state.reservations.contains_key(&key);
        let Some(reservation) = state.release_reservation(key).filter(|_| has_vote) else { return };
        state.presumed.pinned_slot = state.presumed.pinned_slot.max(reservation.pinned_slot);
        state.presumed.reporters.clear();
        let has_capacity = state.presumed.counters.len() < MAX_COUNTER_COUNT;
        for (budget, amount) in reservation.amounts {
            if has_capacity || !state.is_optional(budget) {
                state.set_presumed(budget, state.get_presumed(budget).saturating_add(amount));
            }
        }
        // After this record a replay does not restore the reservation.
        state.queued_records.push(LogRecord::Charge(key, Counters::new()));
    }

    /// Notes the `report` of `sender`, and refunds the presumed amounts for which it was the last one missing.
    pub fn refund_presumed_spending(&self, report: &SpendingReport, sender: ExecutorIndex, cluster: &Cluster) {
        let state = &mut *self.state.lock();
        let expiry_slot = state.presumed.pinned_slot.saturating_add(cluster.settings.lifetime_slots);
        if report.slot < expiry_slot || report.period_start_s != state.get_period_start_s(state.now_s) {
            return;
        }
        for (&(budget, amount), &unconfirmed) in report.amounts.iter().zip(&report.unconfirmed_amounts) {
            let total = amount.saturating_add(unconfirmed);
            if state.get_presumed(budget) > 0 && total <= state.compute_spent_through(budget, report.slot) {
                let reporters = state.presumed.reporters.entry(budget).or_default();
                reporters.insert(sender);
                if *reporters == cluster.peers {
                    state.set_presumed(budget, 0);
                }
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
