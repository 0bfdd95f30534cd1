//! How long the gateway's threads and their clients collect calls for one batch.
//!
//! A message costs several times as much as a call in it, mostly in the kernel. At a low rate nothing waits, and at a high
//! one each client sends once per interval. `journal/gateway-batches.md` has the measurements.

use std::ops::Range;
use std::time::{Duration, Instant};

use quorate_scheduling::LoadMeter;

const MAX_BATCHING_INTERVAL: Duration = Duration::from_millis(2);
/// A call waits at its client for the interval, and then at the gateway for a pass.
pub(crate) const PASSES_PER_INTERVAL: u32 = 2;
/// A reply delays no landing, so it may wait longer.
const INTERVALS_PER_REPLY: u32 = 3;
/// The interval grows from zero to its maximum over this range of an executor's calls and backups per second.
const RATES_PER_S: Range<f64> = 30_000.0..70_000.0;
/// The interval between a stream's replies also grows to this over the next range of its own calls per second. A Python
/// client spends as long on a message as on four calls.
const MAX_STREAM_REPLY_INTERVAL: Duration = Duration::from_millis(5);
const STREAM_RATES_PER_S: Range<f64> = 4_000.0..10_000.0;

/// The calls and backups of all streams.
pub(crate) struct CallRate(LoadMeter);

impl CallRate {
    pub fn new(now: Instant) -> Self {
        Self(LoadMeter::new(now, RATES_PER_S))
    }

    pub fn record_calls(&self, call_count: usize) {
        self.0.record_events(call_count);
    }

    pub fn update_batching_interval(&self, now: Instant) -> Duration {
        MAX_BATCHING_INTERVAL.mul_f64(self.0.update_level(now))
    }
}

/// The calls of one stream.
pub(crate) struct StreamRate(LoadMeter);

impl StreamRate {
    pub fn new(now: Instant) -> Self {
        Self(LoadMeter::new(now, STREAM_RATES_PER_S))
    }

    pub fn record_calls(&self, call_count: usize) {
        self.0.record_events(call_count);
    }

    /// Returns the least time from a reply at `now` to the next. `batching_interval` is that of [`CallRate`].
    pub fn update_reply_interval(&self, now: Instant, batching_interval: Duration) -> Duration {
        MAX_STREAM_REPLY_INTERVAL.mul_f64(self.0.update_level(now)).max(INTERVALS_PER_REPLY * batching_interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_wait_only_on_a_busy_stream_or_at_a_busy_executor() {
        for (call_count, batching_ms, expected_ms) in [(30, 0, 0), (100, 0, 5), (30, 1, 3), (100, 2, 6)] {
            let now = Instant::now();
            let rate = StreamRate::new(now);
            rate.record_calls(call_count);
            let interval =
                rate.update_reply_interval(now + Duration::from_millis(10), Duration::from_millis(batching_ms));
            assert_eq!(interval.as_millis(), expected_ms, "call_count={call_count}, batching_ms={batching_ms}");
        }
    }
}
