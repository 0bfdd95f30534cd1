//! Holds a client's output for the interval that a loaded executor asks for, so that calls share messages.

use quorate_types::MAX_EXECUTOR_COUNT;

/// Bounds what an executor can add to a call's latency.
const MAX_INTERVAL_US: u32 = 2_000;

#[derive(Default)]
pub(crate) struct OutputPacer {
    /// The last `batching_interval_us` of each endpoint. Every executor works on every intent, so the longest applies.
    intervals_us: [u32; MAX_EXECUTOR_COUNT],
    next_send_us: u64,
    is_holding: bool,
}

impl OutputPacer {
    pub fn set_interval(&mut self, endpoint_index: usize, interval_us: u32) {
        self.intervals_us[endpoint_index] = interval_us.min(MAX_INTERVAL_US);
    }

    /// Returns whether output that exists at `now_us` is sent now. The first after an idle interval always is.
    pub fn try_send(&mut self, now_us: u64) -> bool {
        self.is_holding = now_us < self.next_send_us;
        if !self.is_holding {
            self.next_send_us = now_us + u64::from(self.intervals_us.into_iter().fold(0, u32::max));
        }
        !self.is_holding
    }

    /// Returns when held output is due.
    pub fn find_timeout_us(&self) -> Option<u64> {
        self.is_holding.then_some(self.next_send_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn output_is_held_only_within_the_interval_of_a_loaded_executor() {
        let mut pacer = OutputPacer::default();
        assert_eq!([10, 10, 11].map(|now_us| pacer.try_send(now_us)), [true; 3]);
        pacer.set_interval(3, 1_000);
        assert_eq!([20, 21, 1_019].map(|now_us| pacer.try_send(now_us)), [true, false, false]);
        assert_eq!(pacer.find_timeout_us(), Some(1_020));
        pacer.set_interval(3, 0);
        assert_eq!([1_020, 1_021].map(|now_us| pacer.try_send(now_us)), [true; 2]);
        assert_eq!(pacer.find_timeout_us(), None);
        pacer.set_interval(0, u32::MAX);
        assert_eq!([2_000, 3_999, 4_000].map(|now_us| pacer.try_send(now_us)), [true, false, true]);
    }
}
