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
    /// Sorted by cap. No amount is zero.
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

/// Divides Unix time into periods.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeriodSchedule {
    /// Periods start at its multiples. It is not zero.
    pub period_s: u64,
}

impl Default for PeriodSchedule {
    fn default() -> Self {
        Self { period_s: 24 * 60 * 60 }
    }
}

impl PeriodSchedule {
    /// Returns the period that contains `time_s`.
    pub fn find_period(&self, time_s: u64) -> std::ops::Range<u64> {
        let start_s = time_s - time_s % self.period_s;
        start_s..start_s.saturating_add(self.period_s)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeriodCaps {
    pub schedule: PeriodSchedule,
    /// The sum of the successive values of `period_s` since the last document without caps, unless they are unknown. No later
    /// claim names a longer period, so that document ends an earlier one also for an executor that has skipped it.
    pub max_period_span_s: Option<u64>,
    pub caps: Vec<Cap>,
}

#[cfg(test)]
mod tests {
    use super::*;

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
