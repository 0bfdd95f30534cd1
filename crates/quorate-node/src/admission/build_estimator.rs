//! Predicts how long a new request waits for its build at this shard.
//!
//! When a flood begins, the oldest build's wait is a fraction of a new one's, and the certificates show the throughput only
//! a round trip later. The length of the queue and the rate at which builds leave it show the wait at once.

use std::collections::VecDeque;

/// A longer interval between two passes counts as this long. A stall of the thread says nothing about its throughput.
const MAX_PASS_INTERVAL_US: u64 = 5_000;
/// The throughput is that of this much running time with a backlog.
const PERIOD_US: u64 = 40_000;
/// A block of triggers that arrives within this time gets its whole window.
const MIN_BACKLOG_DURATION_US: u64 = 60_000;
const SAMPLE_INTERVAL_US: u64 = 1_000;
/// The prediction is at most this multiple of the oldest build's wait, because input slows the builds only while it arrives.
const MAX_WAIT_FACTOR: u64 = 4;

#[derive(Default)]
pub struct BuildEstimator {
    pass_started_us: u64,
    running_time_us: u64,
    build_count: u64,
    backlog_us: u64,
    /// The last value of `running_time_us` without a backlog.
    idle_time_us: u64,
    /// Values of `running_time_us` and `build_count` during the present backlog. Only the first is older than the period.
    samples: VecDeque<(u64, u64)>,
}

impl BuildEstimator {
    /// `backlog_us` is the wait of the oldest build, or zero without a backlog.
    pub fn start_pass(&mut self, now_us: u64, backlog_us: u64) {
        let interval_us = now_us.saturating_sub(std::mem::replace(&mut self.pass_started_us, now_us));
        self.running_time_us += interval_us.min(MAX_PASS_INTERVAL_US);
        self.backlog_us = backlog_us;
        let get_age_us = |&(time_us, _): &(u64, u64)| self.running_time_us - time_us;
        if backlog_us == 0 {
            self.samples.clear();
            self.idle_time_us = self.running_time_us;
        } else if self.samples.back().is_none_or(|sample| get_age_us(sample) >= SAMPLE_INTERVAL_US) {
            self.samples.push_back((self.running_time_us, self.build_count));
            while self.samples.get(1).is_some_and(|sample| get_age_us(sample) >= PERIOD_US) {
                self.samples.pop_front();
            }
        }
    }

    pub fn record_build(&mut self) {
        self.build_count += 1;
    }

    /// Returns the wait behind `queue_length` builds, or zero until a backlog has shown the throughput.
    pub fn predict_wait_us(&self, queue_length: usize) -> u64 {
        let Some(&(time_us, build_count)) = self.samples.front() else { return 0 };
        let (period_us, build_count) = (self.running_time_us - time_us, self.build_count - build_count);
        let wait_us = queue_length as u64 * period_us / build_count.max(1);
        let has_lasted = self.running_time_us - self.idle_time_us > MIN_BACKLOG_DURATION_US;
        if has_lasted { wait_us.min(MAX_WAIT_FACTOR * self.backlog_us) } else { 0 }
    }
}
