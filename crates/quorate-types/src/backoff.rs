//! The delay between repeated attempts.

use std::time::Duration;

/// A delay that doubles with each failure, up to a maximum. The caller counts the failures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    first_us: u64,
    max_us: u64,
}

impl Backoff {
    pub const fn new(first: Duration, max: Duration) -> Self {
        Self::from_us(first.as_micros() as u64, max.as_micros() as u64)
    }

    pub const fn from_us(first_us: u64, max_us: u64) -> Self {
        Self { first_us, max_us }
    }

    /// Returns the first delay, doubled `failure_count` times.
    pub fn compute_delay_us(self, failure_count: u32) -> u64 {
        self.first_us.saturating_mul(2_u64.saturating_pow(failure_count)).min(self.max_us)
    }

    pub fn compute_delay(self, failure_count: u32) -> Duration {
        Duration::from_micros(self.compute_delay_us(failure_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_maximum_for_any_count() {
        let delays_us = [0, 1, 2, 3, 64, u32::MAX].map(|count| Backoff::from_us(3, 20).compute_delay_us(count));
        assert_eq!(delays_us, [3, 6, 12, 20, 20, 20]);
    }
}
