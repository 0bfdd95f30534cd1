//! The periods of which an executor has lost its own copies, and what an export can no longer learn from it.

use std::ops::Range;

use quorate_api::proto::Period;

/// How far a lost copy's time may be outside the period that its executor reports.
pub const MAX_SPREAD_MS: u64 = 1_000;

/// Returns the times that the lost copies of `refill` may have had.
pub fn widen_refill(refill: &Period) -> Range<u64> {
    refill.since_ms.saturating_sub(MAX_SPREAD_MS)..refill.until_ms.saturating_add(MAX_SPREAD_MS)
}

/// Returns whether a copy of `refill` and the one that it replaces may be on different sides of `bound_ms`.
pub fn spans_bound(refill: &Period, bound_ms: u64) -> bool {
    let range_ms = widen_refill(refill);
    range_ms.start < bound_ms && bound_ms < range_ms.end
}

pub fn overlaps_period(refill: &Period, period_ms: &Range<u64>) -> bool {
    let range_ms = widen_refill(refill);
    range_ms.start < period_ms.end && period_ms.start < range_ms.end
}
