//! Keeps the requests to one server inside its rate limit.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_types::Backoff;

/// A bulk request has the smaller burst, so it yields to live requests, but only for a bounded time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    Live,
    Bulk,
}

const LIVE_BURST: Duration = Duration::from_millis(250);
const BULK_BURST: Duration = Duration::from_millis(150);

/// The oldest bulk request waits for live ones at most this many times its own cost, so bulk requests get a quarter of
/// the rate if they need it.
const MAX_BULK_WAIT_FACTOR: u32 = 4;
/// A request fails instead of waiting for a pause that ends later than this.
const MAX_PAUSE_WAIT: Duration = Duration::from_millis(100);

const REQUEST_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));

pub(super) fn compute_backoff(failure_count: u32) -> Duration {
    REQUEST_BACKOFF.compute_delay(failure_count)
}

/// The server has asked for a pause, and the request was not sent.
pub(super) struct Paused;

/// The generic cell rate algorithm.
pub(super) struct RateLimiter {
    interval: Duration,
    /// When the requests so far would have been sent at the steady rate.
    drained_at: Mutex<Instant>,
    paused_until: Mutex<Instant>,
    /// The waiting requests of each priority are admitted in the order of their arrival.
    queues: [tokio::sync::Mutex<()>; 2],
}

impl RateLimiter {
    pub fn new(max_requests_per_s: u32) -> Self {
        Self {
            interval: Duration::from_secs(1) / max_requests_per_s,
            drained_at: Mutex::new(Instant::now()),
            paused_until: Mutex::new(Instant::now()),
            queues: Default::default(),
        }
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

    /// Returns whether a bulk request would have to wait.
    pub fn is_backlogged(&self) -> bool {
        *self.drained_at.lock() > Instant::now() + BULK_BURST
            || self.queues[Priority::Bulk as usize].try_lock().is_err()
    }

    /// Makes [`Self::acquire`] admit no request for `duration`, and only a short burst afterwards.
    pub fn pause(&self, duration: Duration) {
        let (end, mut paused_until) = (Instant::now() + duration, self.paused_until.lock());
        *paused_until = end.max(*paused_until);
        let mut drained_at = self.drained_at.lock();
        *drained_at = (*drained_at).max(end + BULK_BURST);
    }

    /// Waits until `request_count` requests may be sent. The wait is bounded whatever the other requests and pauses.
    pub async fn acquire(&self, request_count: u32, priority: Priority) -> Result<(), Paused> {
        let pause_deadline = Instant::now() + MAX_PAUSE_WAIT;
        let _turn = self.queues[priority as usize].lock().await;
        let cost = self.interval * request_count;
        let bulk_deadline = (priority == Priority::Bulk).then(|| Instant::now() + cost * MAX_BULK_WAIT_FACTOR);
        loop {
            let (now, paused_until) = (Instant::now(), *self.paused_until.lock());
            let retry_at = if paused_until > now.max(pause_deadline) {
                return Err(Paused);
            } else if paused_until > now {
                paused_until
            } else if let Err(delay) = self.try_acquire(request_count, priority) {
                if bulk_deadline.is_some_and(|deadline| now >= deadline) {
                    *self.drained_at.lock() += cost;
                    return Ok(());
                }
                bulk_deadline.map_or(now + delay, |deadline| deadline.min(now + delay))
            } else {
                return Ok(());
            };
            tokio::time::sleep_until(retry_at.into()).await;
        }
    }
}
