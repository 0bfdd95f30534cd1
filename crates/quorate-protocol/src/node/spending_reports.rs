//! When an executor sends its spending reports.

use crate::{Budget, Slot, SpendingMeter, SpendingReport};

/// The time from the last report of one pass over the counters to the first of the next.
const PASS_INTERVAL_US: u64 = 250_000;
const REPORT_INTERVAL_US: u64 = 10_000;
/// A report ends this far before the sender's followed slot, so that its receivers have followed that slot too.
const REPORT_LAG_SLOTS: Slot = 2;

#[derive(Default)]
pub(super) struct SpendingReporter {
    /// `None` before the first call.
    next_report_us: Option<u64>,
    previous_budget: Option<Budget>,
}

impl SpendingReporter {
    /// Returns the report that is due, once the recovery is complete. Nothing has landed after `max_slot` so far.
    pub fn poll_report<'a>(
        &mut self,
        now_us: u64,
        followed_slot: Slot,
        max_slot: Slot,
        get_spending: impl FnOnce() -> &'a SpendingMeter,
    ) -> Option<SpendingReport> {
        if self.next_report_us.is_some_and(|time_us| now_us < time_us) {
            return None;
        }
        let spending = get_spending();
        if self.next_report_us.is_none() {
            spending.set_recovered_slots(followed_slot, max_slot);
        }
        let report = spending.create_report(followed_slot.saturating_sub(REPORT_LAG_SLOTS), self.previous_budget);
        self.previous_budget = report.as_ref().and_then(|report| report.amounts.last()).map(|&(budget, _)| budget);
        self.next_report_us = Some(now_us + if report.is_some() { REPORT_INTERVAL_US } else { PASS_INTERVAL_US });
        // After a recovery a report can end at a slot whose landings are not all counted yet.
        report.filter(|report| report.slot <= followed_slot)
    }
}
