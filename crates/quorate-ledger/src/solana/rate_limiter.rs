//! Keeps the requests to one server inside its rate limit.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A bulk request has the smaller burst, so it gets only the capacity that live requests leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    Live,
    Bulk,
}

const LIVE_BURST: Duration = Duration::from_millis(250);
const BULK_BURST: Duration = Duration::from_millis(100);

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

pub(super) fn compute_backoff(failure_count: u32) -> Duration {
    FIRST_BACKOFF.saturating_mul(2_u32.saturating_pow(failure_count)).min(MAX_BACKOFF)
}

/// The generic cell rate algorithm.
pub(super) struct RateLimiter {
    interval: Duration,
    /// When the requests so far would have been sent at the steady rate.
    drained_at: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(max_requests_per_s: u32) -> Self {
        Self { interval: Duration::from_secs(1) / max_requests_per_s, drained_at: Mutex::new(Instant::now()) }
    }

    /// Takes `request_count` requests from the limit, or returns the time until that can succeed.
    pub fn try_acquire(&self, request_count: u32, priority: Priority) -> Result<(), Duration> {
        let (now, mut drained_at) = (Instant::now(), self.drained_at.lock());
        let burst = if priority == Priority::Live { LIVE_BURST } else { BULK_BURST };
        if *drained_at > now + burst {
            return Err(*drained_at - (now + burst));
        }
        *drained_at = now.max(*drained_at) + self.interval * request_count;
        Ok(())
    }

    /// Admits no request for `duration`, and no burst afterwards.
    pub fn pause(&self, duration: Duration) {
        let mut drained_at = self.drained_at.lock();
        *drained_at = (*drained_at).max(Instant::now() + LIVE_BURST + duration);
    }

    pub async fn acquire(&self, request_count: u32, priority: Priority) {
        while let Err(delay) = self.try_acquire(request_count, priority) {
            tokio::time::sleep(delay).await;
        }
    }
}
