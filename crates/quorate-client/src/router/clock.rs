//! The offset of the cluster's clock from the client's.

/// A wall clock that may be this close to the cluster's is not corrected.
const TOLERANCE_US: i64 = 10_000;

/// Bounds on the cluster's time minus the monotonic clock. A step of the wall clock does not affect them.
#[derive(Default)]
pub(super) struct ClockOffset {
    bounds_us: Option<(i64, i64)>,
}

impl ClockOffset {
    /// An executor read `time_ms` between `sent_at_us` and `now_us`. A sample that contradicts the bounds replaces them.
    pub fn record_sample(&mut self, time_ms: u64, sent_at_us: u64, now_us: u64) {
        let time_us = (time_ms as i64).saturating_mul(1_000);
        let (lower, upper) = (time_us - now_us as i64, time_us.saturating_add(1_000) - sent_at_us as i64);
        let intersection = self.bounds_us.map(|bounds| (bounds.0.max(lower), bounds.1.min(upper)));
        self.bounds_us = intersection.filter(|bounds| bounds.0 <= bounds.1).or(Some((lower, upper)));
    }

    /// Uses the lower bound, which cannot extend a deadline.
    pub fn get_correction_ms(&self, unix_time_us: u64, now_us: u64) -> i64 {
        let Some((lower, upper)) = self.bounds_us else { return 0 };
        let wall_offset_us = unix_time_us as i64 - now_us as i64;
        let (lower, upper) = (lower - wall_offset_us, upper - wall_offset_us);
        if lower > TOLERANCE_US || upper < -TOLERANCE_US { lower.div_euclid(1_000) } else { 0 }
    }
}
