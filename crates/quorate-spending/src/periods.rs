//! Which account a charge belongs to when `period_s` changes. No clock and no date takes part.
//!
//! A period that overlaps the newest one with spent units continues that one's accounts. So a longer `period_s` extends the
//! present period, and a shorter one applies after its end, however late the document reaches an executor.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_types::{Charge, PeriodSchedule};

use crate::Accounts;

/// What all accounts with one start have in common.
#[derive(Clone, Copy, Debug, Default)]
struct Period {
    /// The latest end that a reserved claim names, and never one by this executor's own document, which may be outdated. It is
    /// zero only after a migration, until the first document is read.
    end_s: u64,
    has_spent_units: bool,
    has_reserved_units: bool,
}

#[derive(Default)]
pub struct Periods {
    schedule: PeriodSchedule,
    by_start: BTreeMap<u64, Period>,
    /// The accounts of earlier periods are discarded.
    min_start_s: u64,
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

    pub fn set_schedule(&mut self, schedule: PeriodSchedule) {
        self.schedule = schedule;
        for (&start_s, period) in self.by_start.iter_mut().filter(|(_, period)| period.end_s == 0) {
            period.end_s = schedule.find_period(start_s).end;
        }
    }

    /// Lets the next schedule apply at once.
    pub fn discard_ends(&mut self) {
        self.by_start.iter_mut().for_each(|(start_s, period)| period.end_s = start_s + 1);
    }

    /// Returns the span of the accounts that a charge with the pinned time `time_s` belongs to.
    pub fn find_period(&self, time_s: u64) -> Range<u64> {
        let scheduled = self.schedule.find_period(time_s);
        let newest = self.by_start.range(..scheduled.end).rfind(|(_, period)| period.has_spent_units);
        match newest {
            Some((&start_s, period)) if period.end_s > scheduled.start => {
                start_s..self.schedule.find_period(period.end_s - 1).end.max(scheduled.end)
            }
            _ if scheduled.contains(&self.min_start_s) => self.min_start_s..scheduled.end,
            _ => scheduled,
        }
    }

    /// Returns whether [`Self::find_period`] can differ from the schedule.
    pub fn has_continued_period(&self) -> bool {
        let is_continued = |(&start_s, period): (&u64, &Period)| {
            let scheduled = self.schedule.find_period(start_s);
            period.has_spent_units && (scheduled.start < start_s || scheduled.end < period.end_s)
        };
        self.schedule.find_period(self.min_start_s).start < self.min_start_s || self.by_start.iter().any(is_continued)
    }

    /// Returns whether a charge may go to the accounts from `start_s`, rather than to those of an overlapping period. Two
    /// grants share an executor, so no two such periods both admit a cap.
    pub fn is_open(&self, start_s: u64) -> bool {
        let is_used = |period: &Period| period.has_spent_units || period.has_reserved_units;
        let newest = self.by_start.range(..self.schedule.find_period(start_s).end).rfind(|(_, period)| is_used(period));
        start_s >= self.min_start_s
            && newest.is_none_or(|(&other_s, other)| other_s == start_s || other_s < start_s && other.end_s <= start_s)
    }

    /// Returns zero if this executor knows no end.
    pub fn get_end_s(&self, start_s: u64) -> u64 {
        self.by_start.get(&start_s).map_or(0, |period| period.end_s)
    }

    pub fn record_reservation(&mut self, claimed: Range<u64>) {
        let period = self.by_start.entry(claimed.start).or_default();
        (period.end_s, period.has_reserved_units) = (period.end_s.max(claimed.end), true);
    }

    /// `end_s` is that of a peer or of the log, or else a lower bound.
    pub fn record_spending(&mut self, start_s: u64, end_s: u64) {
        let period = self.by_start.entry(start_s).or_default();
        (period.end_s, period.has_spent_units) = (period.end_s.max(end_s), true);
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
        start_s..if has_caps { self.periods.schedule.find_period(start_s).end } else { start_s + 1 }
    }

    /// Forgets the use of the periods whose units were all released or dropped.
    pub(crate) fn refresh_periods(&mut self) {
        let periods = &mut self.periods.by_start;
        periods.values_mut().for_each(|period| *period = Period { end_s: period.end_s, ..Period::default() });
        for (id, account) in &self.by_id {
            if let Some(period) = periods.get_mut(&id.period_start_s) {
                period.has_spent_units |= account.count_spent_units() > 0;
                period.has_reserved_units |= !account.reserved.as_set().is_empty();
            }
        }
        if self.caps.is_empty() {
            self.periods.discard_ends();
        }
    }
}
