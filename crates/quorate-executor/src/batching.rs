//! How long an executor's jobs wait for more input at a high rate. `journal/batching-intervals.md` has the measurements.
//!
//! A pass of a shard or of the network, a packet and a sync each have a fixed cost. Up to the peak rate nothing waits, so
//! the latency is the lowest. In a cascade the intervals add some milliseconds, and the saved CPU time shortens the queues.

use std::ops::Range;

/// The intervals grow from zero to their maximum over this range of the new intents per second.
pub const INTENT_RATES_PER_S: Range<f64> = 55_000.0..100_000.0;

/// The least times between two runs of each job, and the work that a worker takes at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchingIntervals {
    pub shard_pass_us: u64,
    pub network_pass_us: u64,
    pub packet_us: u64,
    pub log_sync_us: u64,
    pub receipt_read_us: u64,
    pub build_us: u64,
}

impl BatchingIntervals {
    /// `level` is from 0 to 1.
    pub fn from_level(level: f64) -> Self {
        let scale = |max_us: u64| (max_us as f64 * level) as u64;
        Self {
            shard_pass_us: scale(500),
            network_pass_us: scale(400),
            packet_us: scale(2_000),
            log_sync_us: scale(3_000),
            receipt_read_us: scale(1_000),
            build_us: scale(500),
        }
    }
}
