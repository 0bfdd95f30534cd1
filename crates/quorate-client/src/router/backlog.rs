//! The intents whose window has passed. They still need an answer, but must not delay the intents that can land.

use std::collections::VecDeque;
use std::time::Duration;

/// The largest backlog since it was last empty is resent within this time, so the rate follows the client's own.
const RESEND_PERIOD: Duration = Duration::from_secs(10);
/// The rate rises over this time, because connections and executors are cold after an outage.
const RAMP_PERIOD: Duration = Duration::from_secs(2);
const MIN_COPY_COUNT: usize = 2;
/// Each intent is checked once in this time, at least.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
const MIN_REVIEW_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct Backlog {
    /// In the order of their next check. It may hold tags of calls that have ended.
    pub tags: VecDeque<u64>,
    /// The copies that the last sweep sent.
    pub sent_count: usize,
    max_length: usize,
}

impl Backlog {
    /// Returns how many intents one sweep checks and how many copies it may send, if sweeps are `interval` apart.
    pub fn plan_sweep(&mut self, interval: Duration) -> (usize, usize) {
        let length = self.tags.len();
        self.max_length = if length == 0 { 0 } else { self.max_length.max(length) };
        let scale = |count: usize, period| (count as f64 * interval.div_duration_f64(period)).ceil() as usize;
        let full_count = scale(self.max_length, RESEND_PERIOD);
        let copy_count = full_count.min(self.sent_count + scale(full_count, RAMP_PERIOD)).max(MIN_COPY_COUNT);
        (scale(length, REVIEW_PERIOD).max(MIN_REVIEW_COUNT).max(copy_count).min(length), copy_count)
    }
}
