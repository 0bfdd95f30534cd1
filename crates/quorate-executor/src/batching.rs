//! How long an executor's I/O waits for more input at a high rate. `journal/batching-intervals.md` has the measurements.
//!
//! A packet, a sync and a read of the receipts each have a fixed cost. Up to the peak rate nothing waits, so
//! the latency is the lowest. In a cascade the intervals add some milliseconds, and the saved CPU time shortens the queues.

use std::ops::Range;

/// The intervals grow from zero to their maximum over this range of the new intents per second.
pub const INTENT_RATES_PER_S: Range<f64> = 55_000.0..100_000.0;

/// The least times between two operations of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchingIntervals {
    pub packet_us: u64,
    pub log_sync_us: u64,
    pub receipt_read_us: u64,
}

impl BatchingIntervals {
    /// `level` is from 0 to 1.
    pub fn from_level(level: f64) -> Self {
        let scale = |max_us: u64| (max_us as f64 * level) as u64;
        Self { packet_us: scale(2_000), log_sync_us: scale(3_000), receipt_read_us: scale(1_000) }
    }
}
