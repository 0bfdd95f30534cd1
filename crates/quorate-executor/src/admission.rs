//! Admission control: which new requests an executor rejects when builds wait. `journal/overload.md` has the reasons.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use quorate_protocol::IntentKey;

/// Under sustained overload, the share of requests that are rejected grows from none to all over this range of build
/// delays. A gradual response keeps the cores busy, although most of the load comes from other ingresses and arrives
/// tens of milliseconds late.
const SUSTAINED_DELAYS_US: Range<u64> = 25_000..75_000;
/// The same for a burst, whose queue drains by itself. A request that waits this long still lands in its window.
const BURST_DELAYS_US: Range<u64> = 100_000..150_000;
/// Overload is sustained once builds have been delayed for this much longer than they have not.
const SUSTAINED_US: u64 = 250_000;

#[derive(Default)]
pub struct Admission {
    /// The build delay at the least loaded quorum of peers.
    quorum_delay_us: AtomicU64,
    overloaded_us: AtomicU64,
}

impl Admission {
    /// Records the build delays of the last `elapsed_us`. Only one thread calls it.
    pub fn record_delays(&self, elapsed_us: u64, own_delay_us: u64, quorum_delay_us: u64) {
        let previous_us = self.overloaded_us.load(Ordering::Relaxed);
        let overloaded_us = if own_delay_us.max(quorum_delay_us) > SUSTAINED_DELAYS_US.start {
            (previous_us + elapsed_us).min(2 * SUSTAINED_US)
        } else {
            previous_us.saturating_sub(elapsed_us)
        };
        self.overloaded_us.store(overloaded_us, Ordering::Relaxed);
        self.quorum_delay_us.store(quorum_delay_us, Ordering::Relaxed);
    }

    /// Returns whether to take a request for `key`, whose shard has a build delay of `shard_delay_us`.
    pub fn admits_request(&self, key: IntentKey, shard_delay_us: u64) -> bool {
        let is_sustained = self.overloaded_us.load(Ordering::Relaxed) >= SUSTAINED_US;
        let Range { start, end } = if is_sustained { SUSTAINED_DELAYS_US } else { BURST_DELAYS_US };
        // The key decides, so that a request that goes to several executors is not admitted more often.
        let threshold_us = start + (end - start) * u64::from(key.0[15]) / 255;
        shard_delay_us.max(self.quorum_delay_us.load(Ordering::Relaxed)) <= threshold_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_admitted_keys(admission: &Admission, shard_delay_us: u64) -> usize {
        (0..=255).filter(|&byte| admission.admits_request(IntentKey([byte; 16]), shard_delay_us)).count()
    }

    #[test]
    fn recurring_bursts_are_admitted_up_to_a_longer_delay() {
        let admission = Admission::default();
        for _ in 0..10 {
            admission.record_delays(150_000, 90_000, 0);
            assert_eq!(count_admitted_keys(&admission, 90_000), 256);
            assert_eq!(count_admitted_keys(&admission, 151_000), 0);
            admission.record_delays(250_000, 0, 0);
        }
    }

    #[test]
    fn sustained_overload_at_the_peers_rejects_a_share_until_it_ends() {
        let admission = Admission::default();
        admission.record_delays(10_000_000, 0, 50_000);
        assert_eq!(count_admitted_keys(&admission, 0), 128);
        admission.record_delays(100_000, 0, 0);
        assert_eq!(count_admitted_keys(&admission, 0), 256);
        assert_eq!(count_admitted_keys(&admission, 90_000), 0);
        admission.record_delays(SUSTAINED_US, 0, 0);
        assert_eq!(count_admitted_keys(&admission, 90_000), 256);
    }
}
