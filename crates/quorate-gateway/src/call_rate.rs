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
pub(crate) const INTERVALS_PER_REPLY: u32 = 3;
/// The interval grows from zero to its maximum over this range of an executor's calls and backups per second.
const RATES_PER_S: Range<f64> = 30_000.0..70_000.0;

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
