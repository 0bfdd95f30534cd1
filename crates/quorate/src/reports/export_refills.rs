//! The periods of which an executor has lost its own copies, and what an export can no longer learn from it.

use std::ops::Range;

use quorate_api::proto::Period;

/// How far a lost copy's time may be outside the period that its executor reports, unless it was recorded late.
pub const MAX_SPREAD_MS: u64 = 1_000;

/// Returns the times that the lost copies of `refill` may have had. A period that starts at 0 is that of an empty disk, whose
/// copies all precede its end. Any other may be that of a repair, which has only the times of the new copies.
pub fn widen_refill(refill: &Period) -> Range<u64> {
    0..if refill.since_ms == 0 { refill.until_ms.saturating_add(MAX_SPREAD_MS) } else { u64::MAX }
}

/// Returns whether a timely copy of `refill` and the one that it replaces may be on different sides of `bound_ms`.
pub fn spans_bound(refill: &Period, bound_ms: u64) -> bool {
    refill.since_ms.saturating_sub(MAX_SPREAD_MS) < bound_ms && bound_ms < refill.until_ms.saturating_add(MAX_SPREAD_MS)
}

/// Returns whether a timely copy of `refill` or the one that it replaces may be in `period_ms`.
pub fn overlaps_period(refill: &Period, period_ms: &Range<u64>) -> bool {
    refill.since_ms.saturating_sub(MAX_SPREAD_MS) < period_ms.end
        && period_ms.start < refill.until_ms.saturating_add(MAX_SPREAD_MS)
}
