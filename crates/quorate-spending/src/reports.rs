//! Completes a count that lacks landings, as after a partition or a restart, from the peers' counts.
//!
//! A report has the sums of the landings through one slot, so it can be compared while later ones are being counted. The
//! receiver adopts only what it will not count itself: it has followed that slot, and subtracts the reservations that may
//! have landed by then. The confirmed part of a count therefore stays within the sum of the landings, however often it
//! passes between executors.

use std::collections::BTreeMap;
use std::ops::Bound;

use quorate_types::{Budget, Slot};
use quorate_wire::{Counters, LogRecord, SpendingReport};

use crate::{MAX_COUNTER_COUNT, SpendingMeter, State};

/// So many amounts fit one packet.
const MAX_AMOUNT_COUNT: usize = 16;
/// Past this many counters a pass over all of them is too slow for the caps, which then get passes of their own.
const MAX_SINGLE_PASS_COUNT: usize = 16 * MAX_AMOUNT_COUNT;

impl SpendingMeter {
    /// Reports that the recovered counters may include any landing through `followed_slot`, and none after `max_slot`.
    pub fn set_recovered_slots(&self, followed_slot: Slot, max_slot: Slot) {
        let mut state = self.state.lock();
        state.adopted_slot = state.adopted_slot.max(followed_slot);
        state.min_report_slot = state.min_report_slot.max(max_slot);
    }

    /// Returns the amounts of the next budgets after `previous_budget`, through `slot` or a later one, if any are left.
    pub fn create_report(&self, slot: Slot, previous_budget: Option<Budget>) -> Option<SpendingReport> {
        let state = self.state.lock();
        state.create_report(slot, state.counters.range(find_later_range(previous_budget)).map(|(&budget, _)| budget))
    }

    /// Does the same for the budgets with a cap, if there are so many counters that their reports would be rare.
    pub fn create_cap_report(&self, slot: Slot, previous_budget: Option<Budget>) -> Option<SpendingReport> {
        let state = self.state.lock();
        let budgets = state.capped_budgets.range(find_later_range(previous_budget)).copied();
        (state.counters.len() > MAX_SINGLE_PASS_COUNT).then(|| state.create_report(slot, budgets))?
    }

    /// Raises the counters that are below a peer's `report`. Every landing through `followed_slot` has had its outcome.
    pub fn adopt_report(&self, report: &SpendingReport, followed_slot: Slot) {
        let mut state = self.state.lock();
        if report.slot > followed_slot || report.period_start_s != state.get_period_start_s(state.now_s) {
            return;
        }
        let amounts = report.amounts.iter();
        let mut deficits: BTreeMap<_, _> = amounts
            .map(|&(budget, amount)| (budget, amount.saturating_sub(state.compute_spent_through(budget, report.slot))))
            .filter(|&(_, deficit)| deficit > 0)
            .collect();
        if deficits.is_empty() {
            return;
        }
        // A ledger node can omit a landing, whose outcome then comes from a peer later.
        let reservations = state.reservations.values().chain(state.announcements.values());
        for reservation in reservations.filter(|reservation| reservation.pinned_slot <= report.slot) {
            for (&budget, &amount) in &reservation.amounts {
                deficits.entry(budget).and_modify(|deficit| *deficit = deficit.saturating_sub(amount));
            }
        }
        let mut changed = Counters::new();
        for (budget, deficit) in deficits.into_iter().filter(|&(_, deficit)| deficit > 0) {
            // A shared counter would get the same deficit with every report.
            let is_full = state.counters.len() >= MAX_COUNTER_COUNT;
            if !is_full || !state.is_optional(budget) || state.counters.contains_key(&budget) {
                changed.extend([state.add_spending(budget, deficit)]);
                state.reduce_presumed(budget, deficit);
            }
        }
        if !changed.is_empty() {
            state.adopted_slot = state.adopted_slot.max(report.slot);
            state.min_report_slot = state.min_report_slot.max(report.slot);
            state.queued_records.push(LogRecord::Spending(changed));
        }
    }
}

fn find_later_range(previous_budget: Option<Budget>) -> (Bound<Budget>, Bound<Budget>) {
    (previous_budget.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}

impl State {
    fn create_report(&self, slot: Slot, budgets: impl Iterator<Item = Budget>) -> Option<SpendingReport> {
        let slot = slot.max(self.min_report_slot);
        let totals = budgets.map(|budget| (budget, self.compute_spent_through(budget, slot)));
        // A receiver's refund needs the amount of a cap even if that is zero.
        let reported = totals.filter(|(budget, total)| *total > 0 || self.capped_budgets.contains(budget));
        let split_total = |(budget, total): (Budget, u64)| {
            let unconfirmed = self.get_unconfirmed(budget).min(total);
            ((budget, total - unconfirmed), unconfirmed)
        };
        let (amounts, unconfirmed_amounts): (Vec<_>, _) = reported.take(MAX_AMOUNT_COUNT).map(split_total).unzip();
        let period_start_s = self.get_period_start_s(self.now_s);
        (!amounts.is_empty()).then_some(SpendingReport { period_start_s, slot, amounts, unconfirmed_amounts })
    }

    /// Returns the spent amount without the landings that are known to be after `slot`.
    pub(super) fn compute_spent_through(&self, budget: Budget, slot: Slot) -> u64 {
        let later = self.recent_amounts.range((Bound::Excluded(slot), Bound::Unbounded));
        let amounts = later.filter_map(|(_, amounts)| amounts.get(&budget).copied());
        amounts.fold(self.get_counted(budget), u64::saturating_sub)
    }
}
