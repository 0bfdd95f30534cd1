//! The caps per period, and what a transaction counts against them.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::TokenId;

/// What a cap counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Resource {
    /// Lamports of fees.
    Fee,
    /// Lamports of transfers and rent.
    Transfer,
    /// Base units of the mint with this address.
    Mint([u8; 32]),
}

/// One resource of one API token, or of all tokens together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Budget {
    pub token: Option<TokenId>,
    pub resource: Resource,
}

impl Budget {
    pub fn to_cap_id(self) -> CapId {
        let token = self.token.map_or(0, |token| u64::from(token.0.get()));
        CapId(match self.resource {
            Resource::Fee => token << 1,
            Resource::Transfer => token << 1 | 1,
            Resource::Mint(address) => xxhash_rust::xxh3::xxh3_64_with_seed(&address, token) | 1 << 63 | 1,
        })
    }
}

/// The short form of a [`Budget`] in messages and on disk. It is even for fees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CapId(pub u64);

impl CapId {
    /// A transaction that fails pays only its fee.
    pub fn is_charged(self, has_failed: bool) -> bool {
        !has_failed || self.0.is_multiple_of(2)
    }
}

/// The most that a transaction spends under each cap that applies to it. The default is that of one without a cap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Charge {
    /// The Unix time at which the period of the pinned block starts.
    pub period_start_s: u64,
    /// No amount is zero.
    pub amounts: SmallVec<[(CapId, u64); 4]>,
}

impl Charge {
    pub fn is_empty(&self) -> bool {
        self.amounts.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cap {
    /// The key of the configuration that sets the cap.
    pub name: String,
    pub budget: Budget,
    pub maximum: u64,
}

/// The last period before a change of `period_s`. The first period of the new length starts at `end_s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodChange {
    pub start_s: u64,
    pub end_s: u64,
}

/// Divides Unix time into periods.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeriodSchedule {
    /// Periods start at its multiples. It is not zero.
    pub period_s: u64,
    pub change: Option<PeriodChange>,
}

impl Default for PeriodSchedule {
    fn default() -> Self {
        Self { period_s: 24 * 60 * 60, change: None }
    }
}

impl PeriodSchedule {
    /// Returns the period that contains `time_s`.
    pub fn find_period(&self, time_s: u64) -> std::ops::Range<u64> {
        let start_s = time_s - time_s % self.period_s;
        match self.change {
            Some(change) if time_s < change.end_s => change.start_s..change.end_s,
            change => start_s.max(change.map_or(0, |change| change.end_s))..start_s.saturating_add(self.period_s),
        }
    }

    /// Returns the schedule in which the period of `now_s` keeps its end, and the later ones have `period_s`.
    pub fn change_period(self, period_s: u64, now_s: u64) -> Self {
        if period_s == self.period_s {
            return self;
        }
        let period = self.find_period(now_s);
        Self { period_s, change: Some(PeriodChange { start_s: period.start, end_s: period.end }) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeriodCaps {
    pub schedule: PeriodSchedule,
    pub caps: Vec<Cap>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_period_length_applies_from_the_end_of_the_present_period() {
        let daily = PeriodSchedule { period_s: 100, change: None };
        let shorter = daily.change_period(30, 215);
        let periods = [215, 299, 300, 330].map(|time_s| shorter.find_period(time_s));
        assert_eq!(periods, [200..300, 200..300, 300..330, 330..360]);
        let longer = shorter.change_period(1_000, 250);
        assert_eq!([250, 300, 1_000].map(|time_s| longer.find_period(time_s)), [200..300, 300..1_000, 1_000..2_000]);
        assert_eq!(longer.change_period(1_000, 5_000), longer);
    }

    #[test]
    fn budgets_have_distinct_ids_and_only_fees_are_charged_after_a_failure() {
        let resources = [Resource::Fee, Resource::Transfer, Resource::Mint([1; 32]), Resource::Mint([2; 32])];
        let tokens = [None, Some(TokenId::from_name("a")), Some(TokenId::from_name("b"))];
        let mut ids = std::collections::BTreeSet::new();
        for budget in tokens.into_iter().flat_map(|token| resources.map(|resource| Budget { token, resource })) {
            assert!(ids.insert(budget.to_cap_id()), "budget={budget:?}");
            assert_eq!(budget.to_cap_id().is_charged(true), budget.resource == Resource::Fee);
        }
    }
}
