//! Chooses the least time between the starts of two passes of a relay thread.
//!
//! A sleep costs about 20 us of CPU time in a virtual machine, and a busy thread's deliveries are half an interval late on
//! average. So the interval grows only under a load whose latency the executors' queues dominate.

use crate::emulator::clock::{NS_PER_MS, NS_PER_US};

const MIN_INTERVAL_NS: u64 = 100 * NS_PER_US;
const MAX_INTERVAL_NS: u64 = 400 * NS_PER_US;
/// The interval grows in proportion to the datagram bytes of all threads above this rate, that of about 50,000 intents/s.
const BASE_BYTES_PER_MS: u64 = 150_000;
const SAMPLE_NS: u64 = 10 * NS_PER_MS;

pub struct PassPacer {
    thread_count: u64,
    sample_started_ns: u64,
    byte_count_at_start: u64,
    interval_ns: u64,
}

impl PassPacer {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count: thread_count as u64,
            sample_started_ns: 0,
            byte_count_at_start: 0,
            interval_ns: MIN_INTERVAL_NS,
        }
    }

    /// `total_byte_count` is what this thread has relayed since its start.
    pub fn update_interval_ns(&mut self, now_ns: u64, total_byte_count: u64) -> u64 {
        let elapsed_ns = now_ns - self.sample_started_ns;
        if elapsed_ns >= SAMPLE_NS {
            let bytes_per_ms =
                (total_byte_count - self.byte_count_at_start) * self.thread_count / (elapsed_ns / NS_PER_MS);
            self.interval_ns =
                (MIN_INTERVAL_NS * bytes_per_ms / BASE_BYTES_PER_MS).clamp(MIN_INTERVAL_NS, MAX_INTERVAL_NS);
            (self.sample_started_ns, self.byte_count_at_start) = (now_ns, total_byte_count);
        }
        self.interval_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_rate_of_all_threads_within_its_limits() {
        let (mut pacer, mut total_byte_count) = (PassPacer::new(2), 0);
        for (index, (byte_count, expected_us)) in
            (1..).zip([(500_000, 100), (1_500_000, 200), (9_000_000, 400), (0, 100)])
        {
            total_byte_count += byte_count;
            assert_eq!(pacer.update_interval_ns(index * SAMPLE_NS, total_byte_count), expected_us * NS_PER_US);
        }
    }
}
