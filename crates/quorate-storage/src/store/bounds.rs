//! The lowest and the highest time and slot in a segment, by which a search skips the other segments. Neither ascends with
//! the sequence number, because a state transfer appends older outcomes.

use quorate_types::{Outcome, OutcomeFilter, Slot};

/// All bounds are inclusive. The default is empty.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub first_ms: u64,
    pub last_ms: u64,
    pub first_slot: Slot,
    pub last_slot: Slot,
    /// It may stay true after the landing has become final.
    pub has_provisional: bool,
}

impl Default for Bounds {
    fn default() -> Self {
        Self { first_ms: u64::MAX, last_ms: 0, first_slot: Slot::MAX, last_slot: 0, has_provisional: false }
    }
}

impl Bounds {
    /// The bounds of a segment with a damaged record.
    pub const UNKNOWN: Self =
        Self { first_ms: 0, last_ms: u64::MAX, first_slot: 0, last_slot: Slot::MAX, has_provisional: true };

    pub fn add_outcome(&mut self, outcome: &Outcome) {
        let (first_ms, last_ms) = outcome.details.time_ms.map_or((u64::MAX, 0), |time| (time.get(), time.get()));
        *self = self.merge(Self {
            first_ms,
            last_ms,
            first_slot: outcome.slot,
            last_slot: outcome.slot,
            has_provisional: outcome.is_provisional,
        });
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            first_ms: self.first_ms.min(other.first_ms),
            last_ms: self.last_ms.max(other.last_ms),
            first_slot: self.first_slot.min(other.first_slot),
            last_slot: self.last_slot.max(other.last_slot),
            has_provisional: self.has_provisional || other.has_provisional,
        }
    }

    /// Returns false if no outcome within these bounds matches `filter`.
    pub fn may_match(&self, filter: &OutcomeFilter) -> bool {
        self.first_slot <= *filter.slots.end()
            && self.last_slot >= *filter.slots.start()
            && filter.since_ms.is_none_or(|since_ms| self.last_ms >= since_ms)
            && filter.until_ms.is_none_or(|until_ms| self.first_ms < until_ms)
            && (self.has_provisional || !filter.needs_provisional)
    }
}
