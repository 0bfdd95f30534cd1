//! How long the gateway's threads and their clients collect calls for one batch.
//!
//! A message costs several times as much as a call in it, mostly in the kernel. At a low rate nothing waits, and at a high
//! one each client sends once per interval. `journal/gateway-batches.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MAX_BATCHING_INTERVAL: Duration = Duration::from_millis(2);
/// A call waits at its client for the interval, and then at the gateway for a pass.
pub(crate) const PASSES_PER_INTERVAL: u32 = 2;
/// A reply delays no landing, so it may wait longer.
pub(crate) const INTERVALS_PER_REPLY: u32 = 3;
/// The interval grows from zero to its maximum over this range of an executor's calls and backups per second.
const RATE_RANGE_PER_S: (f64, f64) = (30_000.0, 70_000.0);
/// The rate is that of the last period of at least this length.
const PERIOD: Duration = Duration::from_millis(10);

pub(crate) struct CallRate(Mutex<Period>);

struct Period {
    started_at: Instant,
    call_count: usize,
    /// It follows from the previous period.
    batching_interval: Duration,
}

impl CallRate {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(Period { started_at: now, call_count: 0, batching_interval: Duration::ZERO }))
    }

    pub fn record_calls(&self, call_count: usize) {
        self.0.lock().call_count += call_count;
    }

    pub fn update_batching_interval(&self, now: Instant) -> Duration {
        let mut period = self.0.lock();
        let elapsed = now.saturating_duration_since(period.started_at);
        if elapsed >= PERIOD {
            let (rate, (min_rate, max_rate)) = (period.call_count as f64 / elapsed.as_secs_f64(), RATE_RANGE_PER_S);
            let fraction = ((rate - min_rate) / (max_rate - min_rate)).clamp(0.0, 1.0);
            *period =
                Period { started_at: now, call_count: 0, batching_interval: MAX_BATCHING_INTERVAL.mul_f64(fraction) };
        }
        period.batching_interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_rate_and_is_zero_after_an_idle_time() {
        let mut now = Instant::now();
        let rate = CallRate::new(now);
        for (call_count, elapsed_ms, expected_us) in
            [(250, 10, 0), (500, 10, 1_000), (5_000, 10, 2_000), (0, 9, 2_000), (5_000, 400, 0)]
        {
            rate.record_calls(call_count);
            now += Duration::from_millis(elapsed_ms);
            assert_eq!(rate.update_batching_interval(now).as_micros(), expected_us, "call_count={call_count}");
        }
    }
}
