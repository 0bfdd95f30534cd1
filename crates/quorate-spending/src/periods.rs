//! Which account a charge belongs to when `period_s` changes. No clock and no date takes part.
//!
//! A period that overlaps the newest one with spending continues that one's accounts. So a longer `period_s` extends the
//! present period, and a shorter one applies after its end, however late the document reaches an executor.
//!
//! Spent units and a positive sum are both spending, because the holders of a landing's units may be absent or rolled back.
//! Either alone can be misplaced: units by a claim without a grant, and a sum by a builder with another document.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_types::{Charge, PeriodSchedule};
use quorate_wire::SpentUnits;

use crate::Accounts;

/// What all accounts with one start have in common.
#[derive(Clone, Copy, Debug, Default)]
struct Period {
    /// The latest end that a reserved claim names, and never one by this executor's own document, which may be outdated.
    /// It is the start plus 1 if this executor knows no claim.
    end_s: u64,
    has_spent_units: bool,
    has_reserved_units: bool,
    /// Some of the spent units were a claim's, which came with an end. The others replace lost ones.
    has_claimed_units: bool,
    /// The charge of a landing names the period. This outlasts the sums.
    has_landing: bool,
}

impl Period {
    /// A grant in the period supersedes all earlier ones, whatever their ends.
    fn has_grant(&self) -> bool {
        self.has_spent_units && self.has_landing
    }
}

#[derive(Default)]
pub struct Periods {
    schedule: PeriodSchedule,
    /// See [`quorate_types::PeriodCaps::max_period_span_s`].
    max_span_s: Option<u64>,
    by_start: BTreeMap<u64, Period>,
    /// The accounts of earlier periods are discarded.
    min_start_s: u64,
    /// A period whose record has no end, as after a migration. The first document supplies it.
    migrated_start_s: Option<u64>,
}

impl Periods {
    pub fn get_min_start_s(&self) -> u64 {
        self.min_start_s
    }

    /// Returns whether that has discarded any period.
    pub fn raise_min_start(&mut self, start_s: u64) -> bool {
        let is_raised = start_s > self.min_start_s;
        if is_raised {
            (self.min_start_s, self.by_start) = (start_s, self.by_start.split_off(&start_s));
        }
        is_raised
    }

    pub fn set_schedule(&mut self, schedule: PeriodSchedule, max_span_s: Option<u64>) {
        (self.schedule, self.max_span_s) = (schedule, max_span_s);
        if let Some(start_s) = self.migrated_start_s.take().filter(|&start_s| self.get_end_s(start_s) == start_s + 1) {
            self.extend_period(start_s, schedule.find_period(start_s).end);
        }
    }

    /// Lets the next schedule apply at once.
    fn discard_ends(&mut self) {
        self.by_start.iter_mut().for_each(|(start_s, period)| period.end_s = start_s + 1);
    }

    /// Returns the end of `period`, without what only a claim from before the last document without caps can have named.
    fn find_end_s(&self, start_s: u64, period: &Period) -> u64 {
        let max_span_s = self.max_span_s.filter(|&span_s| span_s > 0).unwrap_or(u64::MAX);
        period.end_s.min(start_s.saturating_add(max_span_s))
    }

    /// Returns the time until which the present schedule continues the period from `start_s`.
    fn find_continued_end_s(&self, start_s: u64) -> u64 {
        let last_s = self.by_start.get(&start_s).map_or(start_s, |period| self.find_end_s(start_s, period) - 1);
        self.schedule.find_period(last_s).end
    }

    fn has_spending(&self, start_s: u64, period: &Period) -> bool {
        let find_granted = || self.by_start.range(..start_s).rfind(|(_, other)| other.has_grant());
        period.has_spent_units
            || period.has_landing
                && find_granted().is_none_or(|(&other_s, other)| self.find_end_s(other_s, other) <= start_s)
    }

    /// Returns the span of the accounts that a charge with the pinned time `time_s` belongs to.
    pub fn find_period(&self, time_s: u64) -> Range<u64> {
        let scheduled = self.schedule.find_period(time_s);
        let newest =
            self.by_start.range(..scheduled.end).rfind(|&(&start_s, period)| self.has_spending(start_s, period));
        match newest.map(|(&start_s, period)| start_s..self.find_end_s(start_s, period)) {
            Some(span) if span.end > scheduled.start => {
                span.start..self.schedule.find_period(span.end - 1).end.max(scheduled.end)
            }
            _ if scheduled.contains(&self.min_start_s) => self.min_start_s..scheduled.end,
            _ => scheduled,
        }
    }

    /// Returns whether [`Self::find_period`] can differ from the schedule.
    pub fn has_continued_period(&self) -> bool {
        let is_continued = |(&start_s, period): (&u64, &Period)| {
            let scheduled = self.schedule.find_period(start_s);
            (scheduled.start < start_s || scheduled.end < self.find_end_s(start_s, period))
                && self.has_spending(start_s, period)
        };
        self.schedule.find_period(self.min_start_s).start < self.min_start_s || self.by_start.iter().any(is_continued)
    }

    /// Returns whether a charge may go to the accounts from `start_s`, rather than to those of an overlapping period. Two
    /// grants share an executor, so no two such periods both admit a cap. That executor may have lost a claim, and with it the
    /// end of its period, if its pin is not after `lost_time_s`.
    pub fn is_open(&self, start_s: u64, lost_time_s: Option<u64>) -> bool {
        for (&other_s, other) in self.by_start.range(..self.find_continued_end_s(start_s)).rev() {
            let is_used = other.has_reserved_units || self.has_spending(other_s, other);
            let lacks_end = other.has_landing && !other.has_claimed_units && other.end_s == other_s + 1;
            let overlaps = other_s > start_s
                || self.find_end_s(other_s, other) > start_s
                || lacks_end && lost_time_s.is_none_or(|time_s| start_s <= time_s);
            if is_used && other_s != start_s && overlaps {
                return false;
            }
            if other.has_grant() {
                break;
            }
        }
        start_s >= self.min_start_s
    }

    /// Returns zero if this executor knows no end.
    pub fn get_end_s(&self, start_s: u64) -> u64 {
        self.by_start.get(&start_s).map_or(0, |period| period.end_s)
    }

    /// Returns the periods with landings whose end no record of spent units has.
    pub fn iter_unclaimed_starts(&self) -> impl Iterator<Item = u64> {
        let is_unclaimed = |(start_s, period): &(&u64, &Period)| !period.has_spent_units && period.end_s > *start_s + 1;
        self.by_start.iter().filter(is_unclaimed).map(|(&start_s, _)| start_s)
    }

    fn extend_period(&mut self, start_s: u64, end_s: u64) -> &mut Period {
        let period = self.by_start.entry(start_s).or_default();
        period.end_s = period.end_s.max(end_s).max(start_s + 1);
        period
    }

    pub fn record_reservation(&mut self, claimed: Range<u64>) {
        self.extend_period(claimed.start, claimed.end).has_reserved_units = true;
    }

    /// `end_s` is that of a peer or of the log, or else a lower bound.
    pub fn record_spending(&mut self, start_s: u64, end_s: u64) {
        self.extend_period(start_s, end_s).has_spent_units = true;
    }

    pub fn record_landing(&mut self, start_s: u64) {
        self.extend_period(start_s, 0).has_landing = true;
    }

    /// Takes the end of a peer or of the log, which applies once the period is used here. Returns whether it is news.
    pub fn record_end(&mut self, start_s: u64, end_s: u64) -> bool {
        let is_later = end_s > self.get_end_s(start_s).max(start_s + 1);
        self.extend_period(start_s, end_s);
        is_later
    }

    /// Takes a record of the log or of a source.
    pub fn restore_period(&mut self, units: &SpentUnits) {
        let start_s = units.account.period_start_s;
        self.extend_period(start_s, units.period_end_s).has_spent_units |= units.ranges.count_ranges() > 0;
        if units.period_end_s == 0 {
            self.migrated_start_s = Some(start_s);
        }
    }
}

impl Accounts {
    /// Moves a new build's `charge` from its scheduled period to the one that it continues.
    pub fn date_charge(&self, charge: &mut Charge) {
        if !charge.is_empty() {
            charge.period_start_s = self.periods.find_period(charge.period_start_s).start;
        }
    }

    /// Returns the period of this executor's claim for `charge`. A document that lacks one of its caps says nothing of the end.
    pub(crate) fn find_claimed_period(&self, charge: &Charge) -> Range<u64> {
        let start_s = charge.period_start_s;
        let has_caps = charge.amounts.iter().all(|(cap, _)| self.caps.contains_key(cap));
        let scheduled = self.periods.schedule.find_period(start_s);
        // An outdated document must not extend a period that a newer one has continued, unless its own is over.
        let is_continued = scheduled.start < start_s || self.verified_time_s >= self.periods.get_end_s(start_s);
        start_s..match (has_caps, is_continued) {
            (false, _) => start_s + 1,
            (true, false) => scheduled.end,
            (true, true) => self.periods.find_continued_end_s(start_s),
        }
    }

    /// Notes the periods that the sums name, and forgets the use of those whose units were all released or dropped.
    pub fn refresh_periods(&mut self) {
        for period in self.periods.by_start.values_mut() {
            *period = Period { end_s: period.end_s, has_landing: period.has_landing, ..Period::default() };
        }
        for (id, account) in &self.by_id {
            let has_landing = account.sum.is_some_and(|sum| sum.amount > 0)
                || self.unsummed_amounts.range((*id, 0)..=(*id, u64::MAX)).next().is_some();
            if has_landing {
                self.periods.record_landing(id.period_start_s);
            }
            if let Some(period) = self.periods.by_start.get_mut(&id.period_start_s) {
                period.has_spent_units |= !account.get_spent().is_empty();
                period.has_reserved_units |= !account.reserved.as_set().is_empty();
                period.has_claimed_units |= account.get_spent_slot() > 0;
            }
        }
        if self.caps.is_empty() && self.periods.max_span_s.is_none() {
            self.periods.discard_ends();
        }
    }
}
