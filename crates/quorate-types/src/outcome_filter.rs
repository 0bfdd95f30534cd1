//! Selects stored outcomes for an export or a state transfer.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::{Outcome, PARTITION_COUNT, Slot, TokenId};

/// The default matches every outcome. A null time or token matches no filter on that field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeFilter {
    pub slots: RangeInclusive<Slot>,
    /// See [`IntentKey::to_partition`](super::IntentKey::to_partition).
    pub partitions: Range<u16>,
    /// Inclusive.
    pub since_ms: Option<u64>,
    /// Exclusive.
    pub until_ms: Option<u64>,
    pub token: Option<TokenId>,
    /// Only [provisional](Outcome::is_provisional) landings match.
    pub needs_provisional: bool,
}

impl Default for OutcomeFilter {
    fn default() -> Self {
        Self::from_slots(0..=Slot::MAX)
    }
}

impl OutcomeFilter {
    pub fn from_slots(slots: RangeInclusive<Slot>) -> Self {
        Self {
            slots,
            partitions: 0..PARTITION_COUNT,
            since_ms: None,
            until_ms: None,
            token: None,
            needs_provisional: false,
        }
    }

    pub fn matches_outcome(&self, outcome: &Outcome) -> bool {
        let time_ms = outcome.details.time_ms.map(u64::from);
        self.slots.contains(&outcome.slot)
            && self.partitions.contains(&outcome.key.to_partition())
            && self.since_ms.is_none_or(|since_ms| time_ms.is_some_and(|time_ms| time_ms >= since_ms))
            && self.until_ms.is_none_or(|until_ms| time_ms.is_some_and(|time_ms| time_ms < until_ms))
            && self.token.is_none_or(|token| outcome.get_final_token() == Some(token))
            && (outcome.is_provisional || !self.needs_provisional)
    }
}
