//! Decides whether a thread polls for input or sleeps. `journal/scheduling.md` has the measurements.

/// Polling starts when the mean wait for input is below this, which is about the cost of two wake-ups.
const MAX_MEAN_WAIT_US: u64 = 100;
/// A poll ends after this long without input.
const MAX_POLL_US: u64 = 400;
const SAMPLE_COUNT: u64 = 32;

/// A thread polls only if it has a CPU to itself and input is frequent, so a quiet executor uses no CPU for it.
pub struct PollPolicy {
    has_own_cpu: bool,
    /// The moving average of the waits, times `SAMPLE_COUNT`.
    wait_sum_us: u64,
    idle_since_us: u64,
}

impl PollPolicy {
    pub fn new(has_own_cpu: bool) -> Self {
        Self { has_own_cpu, wait_sum_us: SAMPLE_COUNT * MAX_POLL_US, idle_since_us: 0 }
    }

    /// Records that the thread had input from `start_us` to `end_us`.
    pub fn record_work(&mut self, start_us: u64, end_us: u64) {
        let wait_us = start_us.saturating_sub(self.idle_since_us).min(MAX_POLL_US);
        self.wait_sum_us += wait_us;
        self.wait_sum_us -= self.wait_sum_us / (SAMPLE_COUNT + 1);
        self.idle_since_us = end_us;
    }

    /// Returns the time until which the thread polls, if that is after `now_us`.
    pub fn find_poll_end_us(&self, now_us: u64) -> Option<u64> {
        let is_input_frequent = self.wait_sum_us < SAMPLE_COUNT * MAX_MEAN_WAIT_US;
        Some(self.idle_since_us + MAX_POLL_US)
            .filter(|&end_us| self.has_own_cpu && is_input_frequent && now_us < end_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records 200 inputs that take 10 us each, and returns the end of the last.
    fn record_inputs(policy: &mut PollPolicy, start_us: u64, wait_us: u64) -> u64 {
        (0..200).fold(start_us, |now_us, _| {
            policy.record_work(now_us + wait_us, now_us + wait_us + 10);
            now_us + wait_us + 10
        })
    }

    #[test]
    fn thread_polls_only_while_input_is_frequent() {
        let mut policy = PollPolicy::new(true);
        let now_us = record_inputs(&mut policy, 0, 30);
        assert_eq!(policy.find_poll_end_us(now_us), Some(now_us + MAX_POLL_US));
        assert_eq!(policy.find_poll_end_us(now_us + MAX_POLL_US), None);
        let now_us = record_inputs(&mut policy, now_us, 2 * MAX_MEAN_WAIT_US);
        assert_eq!(policy.find_poll_end_us(now_us), None);
    }

    #[test]
    fn thread_on_a_shared_cpu_never_polls() {
        let mut policy = PollPolicy::new(false);
        let now_us = record_inputs(&mut policy, 0, 0);
        assert_eq!(policy.find_poll_end_us(now_us), None);
    }
}
