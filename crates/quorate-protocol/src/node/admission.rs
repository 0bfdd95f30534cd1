//! Admission control: which new requests an executor rejects when builds wait. `journal/overload.md` has the reasons.

use std::ops::Range;

use parking_lot::RwLock;

use crate::IntentKey;

/// Under sustained overload, the share of requests that are rejected grows from none to all over this range of build
/// delays. A gradual response keeps the cores busy, although most of the load comes from other ingresses and arrives
/// tens of milliseconds late.
const SUSTAINED_DELAYS_US: Range<u64> = 25_000..75_000;
/// The same for a burst, whose queue drains by itself. A request that waits this long still lands in its window.
const BURST_DELAYS_US: Range<u64> = 100_000..150_000;
/// Overload is sustained once builds have been delayed for this much longer than they have not. The backlog of a healed
/// partition can take half of it to drain.
const SUSTAINED_US: u64 = 1_000_000;
/// Time counts this many times while the delay is too long even for a burst.
const LONG_DELAY_WEIGHT: u64 = 4;

/// The build delays of the least loaded peers that form a quorum with this executor, and without it.
#[derive(Clone, Copy, Default)]
pub struct PeerDelays {
    pub with_own_us: u64,
    pub without_own_us: u64,
}

impl PeerDelays {
    /// Returns the delay of the least loaded quorum. An ingress need not be part of it.
    fn compute_quorum_delay_us(self, own_delay_us: u64) -> u64 {
        own_delay_us.max(self.with_own_us).min(self.without_own_us)
    }
}

#[derive(Clone, Copy, Default)]
struct State {
    peer_delays: PeerDelays,
    overloaded_us: u64,
}

#[derive(Default)]
pub struct Admission(RwLock<State>);

impl Admission {
    /// Records the build delays of the last `elapsed_us`.
    pub fn record_delays(&self, elapsed_us: u64, own_delay_us: u64, peer_delays: PeerDelays) {
        let state = &mut *self.0.write();
        state.peer_delays = peer_delays;
        let delay_us = peer_delays.compute_quorum_delay_us(own_delay_us);
        state.overloaded_us = if delay_us > SUSTAINED_DELAYS_US.start {
            let weight = if delay_us > BURST_DELAYS_US.start { LONG_DELAY_WEIGHT } else { 1 };
            (state.overloaded_us + weight * elapsed_us).min(SUSTAINED_US + SUSTAINED_US / 4)
        } else {
            state.overloaded_us.saturating_sub(elapsed_us)
        };
    }

    /// Returns whether to take a request for `key`, whose shard has a build delay of `shard_delay_us`.
    pub fn admits_request(&self, key: IntentKey, shard_delay_us: u64) -> bool {
        let State { peer_delays, overloaded_us } = *self.0.read();
        let (delay_us, Range { start, end }) = if overloaded_us >= SUSTAINED_US {
            // The peers' reports are a crossing old, so the own delay always counts here.
            (shard_delay_us.max(peer_delays.with_own_us), SUSTAINED_DELAYS_US)
        } else {
            (peer_delays.compute_quorum_delay_us(shard_delay_us), BURST_DELAYS_US)
        };
        // The key decides, so that a request that goes to several executors is not admitted more often.
        delay_us <= start + (end - start) * u64::from(key.0[15]) / 255
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_delays(delay_us: u64) -> PeerDelays {
        PeerDelays { with_own_us: delay_us, without_own_us: delay_us }
    }

    fn count_admitted_keys(admission: &Admission, shard_delay_us: u64) -> usize {
        (0..=255).filter(|&byte| admission.admits_request(IntentKey([byte; 16]), shard_delay_us)).count()
    }

    #[test]
    fn recurring_bursts_are_admitted_up_to_a_longer_delay() {
        let admission = Admission::default();
        for _ in 0..10 {
            admission.record_delays(150_000, 90_000, create_delays(90_000));
            assert_eq!(count_admitted_keys(&admission, 90_000), 256);
            admission.record_delays(1_000, 151_000, create_delays(151_000));
            assert_eq!(count_admitted_keys(&admission, 151_000), 0);
            admission.record_delays(249_000, 0, create_delays(0));
        }
    }

    #[test]
    fn longer_delay_counts_as_sustained_sooner() {
        for (delay_us, expected_count) in [(90_000, 256), (110_000, 0)] {
            let admission = Admission::default();
            admission.record_delays(SUSTAINED_US / 2, delay_us, create_delays(delay_us));
            assert_eq!(count_admitted_keys(&admission, 80_000), expected_count, "delay_us={delay_us}");
        }
    }

    #[test]
    fn slow_ingress_rejects_only_if_the_quorum_needs_it() {
        let admission = Admission::default();
        admission.record_delays(10_000_000, 200_000, create_delays(0));
        assert_eq!(count_admitted_keys(&admission, 200_000), 256);
        admission.record_delays(1_000, 200_000, PeerDelays { with_own_us: 0, without_own_us: u64::MAX });
        assert_eq!(count_admitted_keys(&admission, 200_000), 0);
    }

    #[test]
    fn sustained_overload_at_the_peers_rejects_a_share_until_it_ends() {
        let admission = Admission::default();
        admission.record_delays(10_000_000, 0, create_delays(50_000));
        assert_eq!(count_admitted_keys(&admission, 0), 128);
        admission.record_delays(100_000, 0, create_delays(0));
        assert_eq!(count_admitted_keys(&admission, 0), 256);
        assert_eq!(count_admitted_keys(&admission, 90_000), 0);
        admission.record_delays(SUSTAINED_US, 0, create_delays(0));
        assert_eq!(count_admitted_keys(&admission, 90_000), 256);
    }
}
