//! When an executor sends its spending reports.

use quorate_spending::SpendingMeter;
use quorate_types::{Budget, Slot};
use quorate_wire::SpendingReport;

/// The time from the last report of one pass over the counters to the first of the next.
const PASS_INTERVAL_US: u64 = 250_000;
const REPORT_INTERVAL_US: u64 = 10_000;
/// A report ends this far before the sender's followed slot, so that its receivers have followed that slot too.
const REPORT_LAG_SLOTS: Slot = 2;

#[derive(Default)]
struct Pass {
    next_report_us: u64,
    previous_budget: Option<Budget>,
}

#[derive(Default)]
pub(super) struct SpendingReporter {
    has_started: bool,
    /// Over the budgets with a cap, and over all.
    passes: [Pass; 2],
}

impl SpendingReporter {
    /// Returns a report that is due, once the recovery is complete. Nothing has landed after `max_slot` so far.
    pub fn poll_report<'a>(
        &mut self,
        now_us: u64,
        followed_slot: Slot,
        max_slot: Slot,
        get_spending: impl FnOnce() -> &'a SpendingMeter,
    ) -> Option<SpendingReport> {
        let mut passes = self.passes.iter_mut().zip([SpendingMeter::create_cap_report, SpendingMeter::create_report]);
        let (pass, create_report) = passes.find(|(pass, _)| now_us >= pass.next_report_us)?;
        let spending = get_spending();
        if !std::mem::replace(&mut self.has_started, true) {
            spending.set_recovered_slots(followed_slot, max_slot);
        }
        let report = create_report(spending, followed_slot.saturating_sub(REPORT_LAG_SLOTS), pass.previous_budget);
        pass.previous_budget = report.as_ref().and_then(|report| report.amounts.last()).map(|&(budget, _)| budget);
        pass.next_report_us = now_us + if report.is_some() { REPORT_INTERVAL_US } else { PASS_INTERVAL_US };
        // After a recovery a report can end at a slot whose landings are not all counted yet.
        report.filter(|report| report.slot <= followed_slot)
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::{Cap, PeriodCaps, Resource};
    use quorate_wire::Counter;

    use super::*;

    #[test]
    fn cap_is_reported_within_a_pass_interval_among_many_counters() {
        let create_budget = |number: u16| Budget {
            token: None,
            resource: Resource::Mint(std::array::from_fn(|index| number.to_be_bytes()[index % 2])),
        };
        let (spending, budget) = (SpendingMeter::default(), create_budget(30_000));
        spending.set_caps(PeriodCaps { period_s: 60, caps: vec![Cap { name: "mint".into(), budget, maximum: 9 }] });
        let counter = Counter { updated_s: 0, spent: 1 };
        spending.merge_counters(&(0..=30_000).map(|number| (create_budget(number), counter)).collect());
        let mut reporter = SpendingReporter::default();
        let times_us = (0..PASS_INTERVAL_US).step_by(1_000);
        let reports: Vec<_> = times_us.filter_map(|now_us| reporter.poll_report(now_us, 9, 0, || &spending)).collect();
        for expected in [(budget, 1), (create_budget(100), 1)] {
            assert!(reports.iter().any(|report| report.amounts.contains(&expected)), "expected={expected:?}");
        }
    }
}
