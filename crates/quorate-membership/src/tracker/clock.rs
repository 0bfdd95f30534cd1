//! Cluster time, from the executors' wall clocks, tracked against the local monotonic clock.
//!
//! Its upper bound is the lowest time that a quorum of clocks has not passed: the median of five, and the highest of three. One
//! of any quorum is right, so no minority extends a deadline. The ledger's timestamps are not used, because they drift.
//!
//! Heartbeats bound each peer's *monotonic* offset, which changes only by drift, and carry its wall clock's offset from
//! that. A stepped wall clock therefore shows at once, and never disturbs the bounds. A time daemon also slews the
//! monotonic clock, far faster than any drift; the bounds then move with the samples and keep their width.
//!
//! A paused virtual machine may not count the pause on any clock. The peers' clocks then appear to have jumped, and the
//! first heartbeat that shows this discards all bounds.

use std::cmp::Reverse;

use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT};
use quorate_wire::{ClockSample, Cluster};
use smallvec::SmallVec;

use super::HEARTBEAT_INTERVAL_US;

/// Bounds widen by one microsecond per this many: 50 parts per million of drift.
const DRIFT_DIVISOR: u64 = 20_000;
/// A peer's clock is unusable while its bounds are wider than this, which exceeds the longest round trip that permits a lease.
const MAX_BOUND_WIDTH_US: i64 = 2_000_000;
/// Cluster time is bounded only if most clocks are this close to the median.
pub const CLOCK_TOLERANCE_US: u64 = 50_000;
/// A heartbeat that contradicts the bounds by more than this shows a pause of the local clock, and not a slew.
const PAUSE_TOLERANCE_US: u64 = 10_000;

/// A peer's clock is left out once its heartbeat is this much older than those of a quorum. The bounds of a silent peer move
/// with the local monotonic clock, so they would repeat a slew of that clock.
const CLOCK_EXPIRY_US: u64 = 100_000;

/// The earliest and the latest that a clock minus the local monotonic clock can be.
type Bounds = (i64, i64);

#[derive(Default)]
pub(super) struct ClusterClock {
    /// The last bounded value of cluster time minus the monotonic clock.
    pub offset_us: Option<i64>,
    /// What each executor's wall clock minus its monotonic clock should have been when a quorum of clocks last agreed. While
    /// none agrees, this undoes later steps and the errors that were outvoted then.
    agreed_offsets_us: [Option<i64>; MAX_EXECUTOR_COUNT],
}

impl ClusterClock {
    /// Returns the bounds of cluster time, if enough clocks agree. `own_offset_us` is the local wall clock minus the monotonic one.
    pub fn update_bounds_us(
        &mut self,
        cluster: &Cluster,
        clocks: [&PeerClock; MAX_EXECUTOR_COUNT],
        own_offset_us: i64,
    ) -> Option<Bounds> {
        let (own_index, quorum_size) = (cluster.get_own_index(), cluster.get_quorum_size());
        let mut readings = SmallVec::<[(ExecutorIndex, Bounds, i64); 8]>::new();
        for peer in cluster.peers.iter() {
            match clocks[peer].bound_wall_offset_us(2 * cluster.get_delay_us(own_index, peer)) {
                Some(bounds_us) => readings.push((peer, bounds_us, clocks[peer].wall_offset_us)),
                None => self.agreed_offsets_us[peer] = None,
            }
        }
        readings.sort_unstable_by_key(|&(peer, ..)| Reverse(clocks[peer].get_arrival_us()));
        let quorum_arrival_us = clocks[readings.get(quorum_size - 2)?.0].get_arrival_us();
        readings.retain(|&mut (peer, ..)| clocks[peer].get_arrival_us() + CLOCK_EXPIRY_US >= quorum_arrival_us);
        readings.push((own_index, (own_offset_us, own_offset_us), own_offset_us));

        let find_bounds_us = |bounds_us| find_cluster_bounds_us(bounds_us, self.offset_us, quorum_size);
        let count_agreeing = |&cluster_us: &Bounds| readings.iter().filter(|each| are_near(each.1, cluster_us)).count();
        let agreed_us = find_bounds_us(readings.iter().map(|&(_, bounds_us, _)| bounds_us).collect());
        let bounds_us = if let Some(cluster_us) = agreed_us.filter(|bounds_us| count_agreeing(bounds_us) >= quorum_size)
        {
            for &(index, bounds_us, wall_offset_us) in &readings {
                let error_us =
                    if are_near(bounds_us, cluster_us) { 0 } else { bounds_us.1.saturating_sub(cluster_us.1) };
                self.agreed_offsets_us[index] = Some(wall_offset_us.saturating_sub(error_us));
            }
            cluster_us
        } else {
            let correct_bounds = |&(index, (low_us, high_us), wall_offset_us): &(ExecutorIndex, Bounds, i64)| {
                let error_us =
                    self.agreed_offsets_us[index].map_or(0, |agreed_us| wall_offset_us.saturating_sub(agreed_us));
                (low_us.saturating_sub(error_us), high_us.saturating_sub(error_us))
            };
            find_bounds_us(readings.iter().map(correct_bounds).collect()).or(agreed_us)?
        };
        self.offset_us = Some(bounds_us.1);
        Some(bounds_us)
    }
}

fn are_near(first_us: Bounds, second_us: Bounds) -> bool {
    first_us.0.max(second_us.0) <= first_us.1.min(second_us.1).saturating_add_unsigned(CLOCK_TOLERANCE_US)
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
    /// For how long the peer had lacked the next heartbeat when it sent its last. The round trip omits such a loss or delay.
    pub overdue_us: u64,
}

impl PeerClock {
    pub fn get_echo(&self) -> Option<(u64, u64)> {
        self.echo
    }

    fn get_arrival_us(&self) -> u64 {
        self.echo.map_or(0, |(_, arrival_us)| arrival_us)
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
        self.overdue_us = sample.sent_us.saturating_sub(echo_arrival_us + HEARTBEAT_INTERVAL_US);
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

fn compute_difference_us(left_us: u64, right_us: u64) -> i64 {
    left_us.wrapping_sub(right_us).cast_signed()
}

/// Returns the median of the earliest offsets in `bounds_us`, and the lowest offset that a quorum's latest ones do not exceed.
/// Most clocks must agree on an offset between the medians, and a quorum must not be ahead of it. `previous_us` breaks a tie.
///
/// Clocks agree if one offset is near the bounds of each. Equal clocks behind links of different delays have different bounds.
fn find_cluster_bounds_us(
    mut bounds_us: SmallVec<[Bounds; 8]>,
    previous_us: Option<i64>,
    quorum_size: usize,
) -> Option<Bounds> {
    if bounds_us.len() < quorum_size {
        return None;
    }
    let latest_us = bounds_us.select_nth_unstable_by_key(quorum_size - 1, |bounds| bounds.1).1.1;
    let quorum_low_us = bounds_us.select_nth_unstable_by_key(quorum_size - 1, |bounds| bounds.0).1.0;
    if bounds_us.len().is_multiple_of(2) {
        bounds_us.extend(previous_us.map(|offset_us| (offset_us, offset_us)));
    }
    let median_index = bounds_us.len() / 2;
    let earliest_us = bounds_us.select_nth_unstable_by_key(median_index, |bounds| bounds.0).1.0.min(latest_us);
    let median_high_us = bounds_us.select_nth_unstable_by_key(median_index, |bounds| bounds.1).1.1;
    let has_majority = |offset_us: i64| {
        2 * bounds_us.iter().filter(|&&bounds| are_near(bounds, (offset_us, offset_us))).count() > bounds_us.len()
    };
    let candidates_us = bounds_us.iter().map(|bounds| bounds.1.saturating_add_unsigned(CLOCK_TOLERANCE_US));
    let is_agreed = candidates_us.map(|offset_us| offset_us.clamp(earliest_us, median_high_us)).any(|offset_us| {
        has_majority(offset_us) && quorum_low_us <= offset_us.saturating_add_unsigned(CLOCK_TOLERANCE_US)
    });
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
            |offsets_us: &[i64]| find_cluster_bounds_us(offsets_us.iter().map(|&us| (us, us)).collect(), None, 3);
        assert_eq!(find_bounds_us(&[-200_000, 10, 20, 30, 200_000]), Some((20, 20)));
        assert_eq!(find_bounds_us(&[10, 20]), None);
        assert_eq!(find_bounds_us(&[-200_000, 0, 200_000]), None);
        assert_eq!(find_bounds_us(&[-60_000, 0, 60_000]), None);
        assert_eq!(find_bounds_us(&[-200_000, 0, 10]), Some((0, 10)));
        assert_eq!(find_bounds_us(&[-40_000, -40_000, 0]), Some((-40_000, 0)));
        assert_eq!(find_bounds_us(&[-200_000, -200_000, 0]), None);
    }

    #[test]
    fn equal_clocks_agree_behind_links_of_different_delays() {
        let find_bounds_us =
            |bounds_us: [(i64, i64); 3]| find_cluster_bounds_us(bounds_us.into_iter().collect(), None, 3);
        assert_eq!(find_bounds_us([(0, 0), (-60_000, 60_000), (-120_000, 120_000)]), Some((-60_000, 120_000)));
        assert_eq!(find_bounds_us([(0, 0), (0, 200_000), (0, 400_000)]), Some((0, 400_000)));
        assert_eq!(find_bounds_us([(0, 0), (-400_000, -200_000), (200_000, 400_000)]), None);
    }
}
