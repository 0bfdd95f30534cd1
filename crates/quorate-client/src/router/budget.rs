//! The limit on extra copies, which keeps a general overload from multiplying the traffic.

use std::time::{Duration, Instant};

/// Each new call pays for this share of an extra copy.
const COPIES_PER_CALL: f64 = 0.1;
/// Time pays as well, so that a client with a low rate always has copies.
const COPIES_PER_SECOND: f64 = 2.0;
/// The call rate that is assumed at least, so that a client's first burst can be hedged.
const MIN_CALLS_PER_SECOND: f64 = 500.0;
/// Short, so that the estimate of the rate follows a rise within one round trip.
const RATE_PERIOD: Duration = Duration::from_millis(250);

/// A leaky bucket whose size follows the client's rate.
pub(super) struct CopyBudget {
    unpaid_count: f64,
    paid_at: Instant,
    period_started_at: Instant,
    /// Calls in the current [`RATE_PERIOD`] and in the one before it.
    call_counts: [u32; 2],
}

impl CopyBudget {
    pub fn new(now: Instant) -> Self {
        Self { unpaid_count: 0.0, paid_at: now, period_started_at: now, call_counts: [0; 2] }
    }

    pub fn record_call(&mut self, now: Instant) {
        if now >= self.period_started_at + RATE_PERIOD {
            (self.period_started_at, self.call_counts) = (now, [0, self.call_counts[0]]);
        }
        self.call_counts[0] += 1;
        self.refund(COPIES_PER_CALL);
    }

    pub fn refund(&mut self, copy_count: f64) {
        self.unpaid_count = (self.unpaid_count - copy_count).max(0.0);
    }

    /// Spends one copy, unless the unpaid copies already equal the calls of a period of `burst`.
    pub fn try_spend(&mut self, burst: Duration, now: Instant) -> bool {
        self.refund(now.duration_since(self.paid_at).as_secs_f64() * COPIES_PER_SECOND);
        self.paid_at = now;
        let call_count = f64::from(self.call_counts[0].max(self.call_counts[1]));
        let calls_per_second = (call_count / RATE_PERIOD.as_secs_f64()).max(MIN_CALLS_PER_SECOND);
        let is_allowed = self.unpaid_count < calls_per_second * burst.as_secs_f64();
        self.unpaid_count += f64::from(u8::from(is_allowed));
        is_allowed
    }
}
