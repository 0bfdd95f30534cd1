//! Cluster time: the median of the executors' wall clocks, tracked against the local monotonic clock.
//!
//! Heartbeats bound each peer's *monotonic* offset, which changes only by drift, and carry its wall clock's offset from
//! that. A stepped wall clock therefore shows at once, and never disturbs the bounds. A time daemon also slews the
//! monotonic clock, far faster than any drift; the bounds then move with the samples and keep their width.
//!
//! A paused virtual machine may not count the pause on any clock. The peers' clocks then appear to have jumped, and the
//! first heartbeat that shows this discards all bounds.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{ClockSample, Cluster};
use smallvec::SmallVec;

/// Bounds widen by one microsecond per this many: 50 parts per million of drift.
const DRIFT_DIVISOR: u64 = 20_000;
/// A peer's clock is unusable while its bounds are wider than this, which exceeds the longest round trip that permits a lease.
const MAX_BOUND_WIDTH_US: i64 = 2_000_000;
/// Cluster time is bounded only if most clocks are this close to the median.
pub const CLOCK_TOLERANCE_US: u64 = 50_000;
/// A heartbeat that contradicts the bounds by more than this shows a pause of the local clock, and not a slew.
const PAUSE_TOLERANCE_US: u64 = 10_000;

/// A peer's clock is left out after this much silence, if a quorum of clocks remains.
pub(super) const CLOCK_EXPIRY_US: u64 = 10_000_000;

/// A block whose timestamp is further ahead of cluster time shows that this is behind.
const MAX_BLOCK_LEAD_US: u64 = 2_000_000;

#[derive(Default)]
pub(super) struct ClusterClock {
    /// The last bounded value of cluster time minus the monotonic clock.
    pub offset_us: Option<i64>,
    backward_steps: BackwardSteps,
    /// More than a quorum of clocks has given the last bounds, and a quorum of them agrees with those.
    has_spare_clock: bool,
}

impl ClusterClock {
    /// Returns the earliest and the latest that cluster time minus the monotonic clock can be, if enough clocks agree. It
    /// prefers the `recent` peers, which were heard within [`CLOCK_EXPIRY_US`].
    pub fn update_bounds_us(
        &mut self,
        cluster: &Cluster,
        clocks: [&PeerClock; MAX_EXECUTOR_COUNT],
        recent: ExecutorSet,
        own_offset_us: i64,
    ) -> Option<(i64, i64)> {
        let (own_index, quorum_size) = (cluster.get_own_index(), cluster.get_quorum_size());
        let steps_us = self.backward_steps.update_steps(clocks, (own_index, own_offset_us), quorum_size);
        let find_bounds_us = |contributors: ExecutorSet| {
            let get_bounds_us = |peer: ExecutorIndex| {
                Some((peer, clocks[peer].bound_wall_offset_us(2 * cluster.get_delay_us(own_index, peer))?))
            };
            let own_bounds_us = (own_index, (own_offset_us, own_offset_us));
            let bounds_us = contributors.iter().filter_map(get_bounds_us).chain([own_bounds_us]).map(
                |(index, (low_us, high_us))| {
                    (low_us.saturating_add(steps_us[index]), high_us.saturating_add(steps_us[index]))
                },
            );
            let (earliest_us, latest_us) = find_cluster_bounds_us(bounds_us.clone(), self.offset_us, quorum_size)?;
            let agrees = |&(low_us, high_us): &(i64, i64)| {
                low_us <= latest_us.saturating_add_unsigned(CLOCK_TOLERANCE_US)
                    && earliest_us <= high_us.saturating_add_unsigned(CLOCK_TOLERANCE_US)
            };
            let has_spare_clock =
                bounds_us.clone().count() > quorum_size && bounds_us.filter(agrees).count() >= quorum_size;
            Some(((earliest_us, latest_us), has_spare_clock))
        };
        let (bounds_us, has_spare_clock) = find_bounds_us(recent).or_else(|| find_bounds_us(cluster.peers)).unzip();
        self.has_spare_clock = has_spare_clock == Some(true);
        self.offset_us = bounds_us.map(|(_, latest_us)| latest_us).or(self.offset_us);
        bounds_us
    }

    /// Returns whether a block with the timestamp `block_time_ms` outweighs the clocks. Two wrong clocks move the median of
    /// three, which would extend every deadline. More clocks outvote them, and also a ledger whose own time is wrong.
    pub fn is_behind_ledger(&self, now_us: u64, block_time_ms: u64) -> bool {
        let is_behind = |offset_us| {
            now_us.saturating_add_signed(offset_us) + MAX_BLOCK_LEAD_US < block_time_ms.saturating_mul(1000)
        };
        !self.has_spare_clock && self.offset_us.is_some_and(is_behind)
    }
}

/// What is known of one peer's clock.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PeerClock {
    /// The newest sample's `sent_us`, and when it arrived.
    echo: Option<(u64, u64)>,
    wall_offset_us: i64,
    /// The lower and upper bound of the peer's monotonic clock minus the local one.
    bounds_us: Option<(i64, i64)>,
    widened_at_us: u64,
    /// An echo of an earlier heartbeat may span a pause of the local clock.
    min_echoed_us: u64,
    /// The topology's round trip, unless the first sample of some bounds was faster. Later samples do not lower it, because
    /// the heartbeats that wait through a pause appear faster step by step.
    base_round_trip_us: Option<u64>,
    pub round_trip_us: Option<u64>,
    /// The parts of that round trip to the peer and back. A queue is usually in one direction only, and so is a step of
    /// the delay in the first samples after it.
    pub outbound_us: u64,
    pub inbound_us: u64,
}

impl PeerClock {
    pub fn get_echo(&self) -> Option<(u64, u64)> {
        self.echo
    }

    /// Returns whether `sample` proves that more time has passed at the peer than on the local monotonic clock.
    pub fn detect_pause(&self, now_us: u64, sample: &ClockSample) -> bool {
        let Some(((_, old_high_us), base_us)) = self.bounds_us.zip(self.base_round_trip_us) else { return false };
        let high_us =
            sample.echo.map_or(i64::MAX, |(echoed_us, arrival_us)| compute_difference_us(arrival_us, echoed_us));
        let margin_us = (now_us - self.widened_at_us) / DRIFT_DIVISOR + PAUSE_TOLERANCE_US;
        // The upper bound is from before the pause, which shortens the apparent round trip by its length.
        compute_difference_us(sample.sent_us, now_us).saturating_add_unsigned(base_us)
            > old_high_us.min(high_us).saturating_add_unsigned(margin_us)
    }

    /// Leaves the clock without bounds until the peer echoes a heartbeat from `now_us` on.
    pub fn discard_bounds(&mut self, now_us: u64) {
        (self.bounds_us, self.min_echoed_us) = (None, now_us);
    }

    pub fn add_sample(&mut self, now_us: u64, sample: &ClockSample, configured_round_trip_us: u64) {
        self.echo = Some((sample.sent_us, now_us));
        self.wall_offset_us = sample.wall_offset_us;
        let Some((echoed_us, echo_arrival_us)) = sample.echo.filter(|echo| echo.0 >= self.min_echoed_us) else {
            return;
        };
        let (low_us, high_us) =
            (compute_difference_us(sample.sent_us, now_us), compute_difference_us(echo_arrival_us, echoed_us));
        let Ok(round_trip_us) = u64::try_from(high_us.saturating_sub(low_us)) else { return };
        self.round_trip_us = Some(round_trip_us);
        if self.bounds_us.is_none() {
            self.base_round_trip_us =
                Some(self.base_round_trip_us.unwrap_or(configured_round_trip_us).min(round_trip_us));
        }
        let drift_us = (now_us - self.widened_at_us) / DRIFT_DIVISOR;
        self.widened_at_us += drift_us * DRIFT_DIVISOR;
        let (old_low_us, old_high_us) = self.bounds_us.map_or((low_us, high_us), |(low, high)| {
            (low.saturating_sub_unsigned(drift_us), high.saturating_add_unsigned(drift_us))
        });
        // No packet is faster than the topology says, so an intersection narrower than a round trip is a moved clock.
        let min_width_us = round_trip_us.min(configured_round_trip_us);
        let new_low_us = old_low_us.min(high_us.saturating_sub_unsigned(min_width_us)).max(low_us);
        let new_high_us = old_high_us.max(new_low_us.saturating_add_unsigned(min_width_us)).min(high_us);
        self.bounds_us = Some((new_low_us, new_high_us));
        let offset_us = new_low_us.midpoint(new_high_us);
        (self.outbound_us, self.inbound_us) = (offset_us.abs_diff(high_us), offset_us.abs_diff(low_us));
    }

    /// Returns the peer's wall clock minus the local monotonic clock.
    pub fn estimate_wall_offset_us(&self) -> Option<i64> {
        let (low_us, high_us) = self.bounds_us.filter(|(low, high)| high.saturating_sub(*low) <= MAX_BOUND_WIDTH_US)?;
        Some(low_us.midpoint(high_us).saturating_add(self.wall_offset_us))
    }

    /// Returns the earliest and the latest that this offset can be, if no packet is faster than half of
    /// `configured_round_trip_us`. The estimate alone runs behind when queues delay only the peer's packets, and a
    /// deadline would then be missed.
    pub fn bound_wall_offset_us(&self, configured_round_trip_us: u64) -> Option<(i64, i64)> {
        let width_us = self.bounds_us.map(|(low_us, high_us)| high_us.abs_diff(low_us))?;
        let uncertainty_us = width_us.saturating_sub(configured_round_trip_us) / 2;
        let estimate_us = self.estimate_wall_offset_us()?;
        Some((estimate_us.saturating_sub_unsigned(uncertainty_us), estimate_us.saturating_add_unsigned(uncertainty_us)))
    }
}

/// Undoes a wall clock's backward step until a quorum of clocks agrees with its result. Two of three reachable clocks
/// would otherwise move the median, and extend every deadline.
#[derive(Default)]
struct BackwardSteps {
    /// Each executor's wall clock minus its monotonic clock, when it last agreed with a quorum.
    agreed_offsets_us: [Option<i64>; MAX_EXECUTOR_COUNT],
}

impl BackwardSteps {
    /// Returns how far each executor's wall clock has stepped back since it last agreed with a quorum. The entry of
    /// `own_index` in `peers` is ignored for `own_offset_us`, the local wall clock minus the monotonic one.
    pub fn update_steps(
        &mut self,
        peers: [&PeerClock; MAX_EXECUTOR_COUNT],
        (own_index, own_offset_us): (ExecutorIndex, i64),
        quorum_size: usize,
    ) -> [i64; MAX_EXECUTOR_COUNT] {
        let mut clocks = peers.map(|peer| peer.estimate_wall_offset_us().map(|time_us| (time_us, peer.wall_offset_us)));
        clocks[own_index] = Some((own_offset_us, own_offset_us));
        std::array::from_fn(|index| {
            let agreed_us = &mut self.agreed_offsets_us[index];
            let Some((time_us, offset_us)) = clocks[index] else {
                *agreed_us = None;
                return 0;
            };
            let agreeing = clocks.iter().flatten().filter(|other| other.0.abs_diff(time_us) <= CLOCK_TOLERANCE_US);
            if agreeing.count() >= quorum_size {
                *agreed_us = Some(offset_us);
            }
            agreed_us.map_or(0, |agreed_us| agreed_us.saturating_sub(offset_us).max(0))
        })
    }
}

fn compute_difference_us(left_us: u64, right_us: u64) -> i64 {
    left_us.wrapping_sub(right_us).cast_signed()
}

/// Returns the medians of the earliest and of the latest offsets in `bounds_us`, if a quorum contributed and most agree.
/// `previous_us` breaks a tie.
///
/// Clocks agree if one offset between the medians is near the bounds of each. Equal clocks behind links of different
/// delays have different bounds.
fn find_cluster_bounds_us(
    bounds_us: impl Iterator<Item = (i64, i64)>,
    previous_us: Option<i64>,
    quorum_size: usize,
) -> Option<(i64, i64)> {
    let mut bounds_us: SmallVec<[(i64, i64); 8]> = bounds_us.collect();
    if bounds_us.len() < quorum_size {
        return None;
    }
    if bounds_us.len().is_multiple_of(2) {
        bounds_us.extend(previous_us.map(|offset_us| (offset_us, offset_us)));
    }
    let median_index = bounds_us.len() / 2;
    let earliest_us = bounds_us.select_nth_unstable_by_key(median_index, |bounds| bounds.0).1.0;
    let latest_us = bounds_us.select_nth_unstable_by_key(median_index, |bounds| bounds.1).1.1;
    let has_majority = |offset_us: i64| {
        let is_near = |&&(low_us, high_us): &&(i64, i64)| {
            offset_us.abs_diff(offset_us.clamp(low_us, high_us)) <= CLOCK_TOLERANCE_US
        };
        2 * bounds_us.iter().filter(is_near).count() > bounds_us.len()
    };
    let candidates_us = bounds_us.iter().map(|bounds| bounds.1.saturating_add_unsigned(CLOCK_TOLERANCE_US));
    let is_agreed = candidates_us.map(|offset_us| offset_us.clamp(earliest_us, latest_us)).any(has_majority);
    is_agreed.then_some((earliest_us, latest_us))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP_US: u64 = 80_000;

    /// Returns the state after one exchange with a peer whose clocks equal the local ones.
    fn exchange_heartbeats(outbound_us: u64, inbound_us: u64) -> PeerClock {
        let mut clock = PeerClock::default();
        let sample = ClockSample { sent_us: outbound_us, wall_offset_us: 0, echo: Some((0, outbound_us)) };
        clock.add_sample(outbound_us + inbound_us, &sample, ROUND_TRIP_US);
        clock
    }

    #[test]
    fn bound_is_exact_at_the_configured_delay_and_never_behind_at_a_longer_one() {
        assert_eq!(exchange_heartbeats(40_000, 40_000).bound_wall_offset_us(ROUND_TRIP_US), Some((0, 0)));
        let queued = exchange_heartbeats(40_000, 140_000);
        assert_eq!(queued.estimate_wall_offset_us(), Some(-50_000));
        assert_eq!(queued.bound_wall_offset_us(ROUND_TRIP_US), Some((-100_000, 0)));
        assert_eq!(exchange_heartbeats(140_000, 40_000).bound_wall_offset_us(ROUND_TRIP_US), Some((0, 100_000)));
    }

    #[test]
    fn bound_follows_a_slewed_clock_with_the_next_sample() {
        for slew_us in [-60_000_i64, -10_000, 10_000, 60_000] {
            let mut clock = exchange_heartbeats(40_000, 40_000);
            let sent_us = 1_040_000_u64.strict_add_signed(slew_us);
            let sample = ClockSample { sent_us, wall_offset_us: 0, echo: Some((1_000_000, sent_us)) };
            clock.add_sample(1_080_000, &sample, ROUND_TRIP_US);
            assert_eq!(clock.bound_wall_offset_us(ROUND_TRIP_US), Some((slew_us, slew_us)));
        }
    }

    #[test]
    fn pause_that_is_shorter_than_a_round_trip_shows_in_the_heartbeats_that_have_waited() {
        for (pause_us, expected) in [(0, false), (10_000, false), (30_000, true), (70_000, true), (500_000, true)] {
            let mut clock = exchange_heartbeats(40_000, 40_000);
            // The local clock stands still from 80 ms on, while a heartbeat arrives every 10 ms.
            let is_detected = (0..=pause_us).step_by(10_000).any(|waited_us| {
                let echoed_us = waited_us.min(80_000);
                let echo = Some((echoed_us, echoed_us + 40_000));
                let sample = ClockSample { sent_us: 40_000 + waited_us, wall_offset_us: 0, echo };
                let is_detected = clock.detect_pause(80_000, &sample);
                clock.add_sample(80_000, &sample, ROUND_TRIP_US);
                is_detected
            });
            assert_eq!(is_detected, expected, "pause_us={pause_us}");
        }
    }

    #[test]
    fn link_that_is_faster_than_the_topology_looks_like_a_pause_only_once() {
        let mut clock = exchange_heartbeats(40_000, 40_000);
        let detections = (1..10).map(|index| index * 100_000).filter(|&time_us| {
            let sample =
                ClockSample { sent_us: time_us + 500, wall_offset_us: 0, echo: Some((time_us, time_us + 500)) };
            let is_detected = clock.detect_pause(time_us + 1_000, &sample);
            if is_detected {
                clock.discard_bounds(time_us + 1_000);
            }
            clock.add_sample(time_us + 1_000, &sample, ROUND_TRIP_US);
            is_detected
        });
        assert_eq!(detections.count(), 1);
        assert_eq!(clock.bound_wall_offset_us(ROUND_TRIP_US), Some((0, 0)));
    }

    #[test]
    fn cluster_time_needs_a_quorum_of_clocks_that_mostly_agree() {
        let find_bounds_us =
            |offsets_us: &[i64]| find_cluster_bounds_us(offsets_us.iter().map(|&us| (us, us)), None, 3);
        assert_eq!(find_bounds_us(&[-200_000, 10, 20, 30, 200_000]), Some((20, 20)));
        assert_eq!(find_bounds_us(&[10, 20]), None);
        assert_eq!(find_bounds_us(&[-200_000, 0, 200_000]), None);
        assert_eq!(find_bounds_us(&[-60_000, 0, 60_000]), None);
    }

    #[test]
    fn equal_clocks_agree_behind_links_of_different_delays() {
        let find_bounds_us = |bounds_us: [(i64, i64); 3]| find_cluster_bounds_us(bounds_us.into_iter(), None, 3);
        assert_eq!(find_bounds_us([(0, 0), (-60_000, 60_000), (-120_000, 120_000)]), Some((-60_000, 60_000)));
        assert_eq!(find_bounds_us([(0, 0), (0, 200_000), (0, 400_000)]), Some((0, 200_000)));
        assert_eq!(find_bounds_us([(0, 0), (-400_000, -200_000), (200_000, 400_000)]), None);
    }
}
