//! Estimates the delay of the link to the ledger from pings, which wait in the same queues as submissions.

use std::collections::VecDeque;

use quorate_wire::{CONGESTION_DELAY_US, LedgerDelay};

/// The round trip with empty queues is the minimum over the present period and the one before. A route that has
/// become longer counts as a queue for up to two periods, unless it forms a plateau.
const BASE_PERIOD_US: u64 = 2_000_000;
/// A full queue has a constant delay too, but it drops pings. Periods with more losses than this, or with a backlog,
/// keep the earlier minimums, up to `MAX_PERIOD_COUNT` periods.
const MAX_LOST_PING_COUNT: usize = 4;
const MAX_PERIOD_COUNT: usize = 16;
/// A round trip that has risen in one step and then stays level for this long, without a loss, is that of a longer route.
const PLATEAU_DURATION_US: u64 = 300_000;
/// A round trip that falls by more than this is that of a queue which drains.
const MAX_PLATEAU_FALL_US: u64 = 3_000;
const PEAK_HALF_LIFE_US: f64 = 100_000.0;
/// A longer queue delay counts as this in the peak, so that the peak of an outage decays within a second.
const MAX_PEAK_US: u64 = 200_000;
const MAX_UNANSWERED_COUNT: usize = 1024;

/// An answered ping.
#[derive(Clone, Copy, Default)]
struct Sample {
    sent_us: u64,
    round_trip_us: u64,
    /// The queue delay without `DelayEstimator::step_us`.
    backlog_us: u64,
}

#[derive(Clone, Copy)]
struct Plateau {
    first: Sample,
    min_round_trip_us: u64,
}

/// All times are on one monotonic clock.
pub struct DelayEstimator {
    configured_round_trip_us: u64,
    /// The pings after the newest answered one: their send times, and the newest sample at those times.
    unanswered_pings: VecDeque<(u64, Sample)>,
    newest: Sample,
    /// The largest rise from one pong to the next that the queue delay still includes. A longer route or a stall causes
    /// one such step, whereas a backlog keeps rising.
    step_us: u64,
    plateau: Option<Plateau>,
    /// How much the backlog has probably grown since the newest answered ping left.
    growth_us: u64,
    congested_until_us: u64,
    /// The minimum of each recent period, oldest first.
    min_round_trips_us: VecDeque<u64>,
    period_end_us: u64,
    lost_ping_count: usize,
    peak_us: u64,
    peak_time_us: u64,
}

impl DelayEstimator {
    pub fn new(configured_round_trip_us: u64) -> Self {
        Self {
            configured_round_trip_us,
            unanswered_pings: VecDeque::new(),
            newest: Sample::default(),
            step_us: 0,
            plateau: None,
            growth_us: 0,
            congested_until_us: 0,
            min_round_trips_us: VecDeque::new(),
            lost_ping_count: 0,
            period_end_us: 0,
            peak_us: 0,
            peak_time_us: 0,
        }
    }

    /// Call it before the ping is sent.
    pub fn record_ping(&mut self, now_us: u64) {
        if self.unanswered_pings.len() < MAX_UNANSWERED_COUNT {
            self.unanswered_pings.push_back((now_us, self.newest));
        }
    }

    /// Records the pong of the ping that was sent at `sent_us`. Earlier pings count as lost.
    pub fn record_pong(&mut self, sent_us: u64, round_trip_us: u64) {
        let ended_count = self.unanswered_pings.partition_point(|ping| ping.0 <= sent_us);
        let earlier = self.unanswered_pings.drain(..ended_count).next_back().map_or(self.newest, |ping| ping.1);
        self.lost_ping_count += ended_count.saturating_sub(1);
        self.record_minimum(sent_us, round_trip_us);
        let queue_us = round_trip_us.saturating_sub(self.get_base_round_trip_us());
        self.step_us = self.step_us.max(round_trip_us.saturating_sub(self.newest.round_trip_us)).min(queue_us);
        let backlog_us = queue_us - self.step_us;
        // A pong describes the queue of one round trip ago. The slope of the round trip before that is extrapolated.
        let interval_us = sent_us.saturating_sub(earlier.sent_us).max(CONGESTION_DELAY_US);
        self.growth_us = backlog_us.saturating_sub(earlier.backlog_us) * round_trip_us / interval_us;
        if backlog_us > CONGESTION_DELAY_US {
            self.congested_until_us = sent_us + round_trip_us + LedgerDelay::CONGESTION_HOLD_US;
        }
        self.newest = Sample { sent_us, round_trip_us, backlog_us };
        self.update_plateau(ended_count > 1);
    }

    /// Takes the round trip of a plateau that has lasted long enough for the one with empty queues.
    fn update_plateau(&mut self, has_lost_ping: bool) {
        let Sample { sent_us, round_trip_us, .. } = self.newest;
        let is_step = self.step_us > CONGESTION_DELAY_US && sent_us >= self.congested_until_us && !has_lost_ping;
        self.plateau.take_if(|plateau| !is_step || round_trip_us + MAX_PLATEAU_FALL_US < plateau.first.round_trip_us);
        if !is_step {
            return;
        }
        let plateau = self.plateau.get_or_insert(Plateau { first: self.newest, min_round_trip_us: round_trip_us });
        plateau.min_round_trip_us = plateau.min_round_trip_us.min(round_trip_us);
        if sent_us >= plateau.first.sent_us + PLATEAU_DURATION_US {
            self.min_round_trips_us = [plateau.min_round_trip_us].into();
            (self.step_us, self.plateau) = (0, None);
        }
    }

    fn record_minimum(&mut self, sent_us: u64, round_trip_us: u64) {
        let minimums_us = &mut self.min_round_trips_us;
        if sent_us >= self.period_end_us {
            let is_congested = std::mem::take(&mut self.lost_ping_count) > MAX_LOST_PING_COUNT
                || self.newest.backlog_us > CONGESTION_DELAY_US;
            minimums_us.push_back(round_trip_us);
            minimums_us.drain(..minimums_us.len().saturating_sub(if is_congested { MAX_PERIOD_COUNT } else { 2 }));
            self.period_end_us = sent_us + BASE_PERIOD_US;
        }
        minimums_us.back_mut().into_iter().for_each(|minimum_us| *minimum_us = round_trip_us.min(*minimum_us));
    }

    fn get_base_round_trip_us(&self) -> u64 {
        self.min_round_trips_us.iter().copied().min().unwrap_or(0).max(self.configured_round_trip_us)
    }

    /// An overdue ping counts with its age, so a stalled link shows before its pongs arrive.
    pub fn update_estimate(&mut self, now_us: u64) -> LedgerDelay {
        let round_trip_us = self.get_base_round_trip_us();
        let unanswered_us = self.unanswered_pings.front().map_or(0, |ping| now_us.saturating_sub(ping.0));
        let queue_us = unanswered_us.max(self.newest.round_trip_us).saturating_sub(round_trip_us) + self.growth_us;
        let half_life_count = (now_us - self.peak_time_us) as f64 / PEAK_HALF_LIFE_US;
        let mut peak_queue_us = (self.peak_us as f64 * (-half_life_count).exp2()) as u64;
        if queue_us >= peak_queue_us {
            peak_queue_us = queue_us.min(MAX_PEAK_US);
            (self.peak_us, self.peak_time_us) = (peak_queue_us, now_us);
        }
        let is_congested = now_us < self.congested_until_us;
        LedgerDelay { round_trip_us, queue_us, peak_queue_us, is_congested, lacks_receipts: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exchange_ping(estimator: &mut DelayEstimator, sent_us: u64, round_trip_us: u64) -> LedgerDelay {
        estimator.record_ping(sent_us);
        estimator.record_pong(sent_us, round_trip_us);
        estimator.update_estimate(sent_us + round_trip_us)
    }

    #[test]
    fn stall_shows_before_its_pongs_and_leaves_only_a_decaying_peak() {
        let mut estimator = DelayEstimator::new(2_000);
        exchange_ping(&mut estimator, 0, 2_000);
        estimator.record_ping(10_000);
        assert_eq!(estimator.update_estimate(12_000).queue_us, 0);
        assert_eq!(estimator.update_estimate(92_000).queue_us, 80_000);
        let expected = LedgerDelay { round_trip_us: 2_000, peak_queue_us: 40_000, ..LedgerDelay::default() };
        assert_eq!(exchange_ping(&mut estimator, 190_000, 2_000), expected);
    }

    #[test]
    fn long_queue_that_moves_is_measured_by_its_newest_pong() {
        let mut estimator = DelayEstimator::new(2_000);
        exchange_ping(&mut estimator, 0, 2_000);
        estimator.record_ping(10_000);
        estimator.record_ping(14_000);
        estimator.record_pong(10_000, 90_000);
        assert_eq!(estimator.update_estimate(102_000).queue_us, 88_000);
    }

    #[test]
    fn route_that_has_become_longer_stops_counting_as_a_queue_within_four_seconds() {
        let mut estimator = DelayEstimator::new(2_000);
        exchange_ping(&mut estimator, 0, 2_000);
        let delays: Vec<_> = (1..=20).map(|index| exchange_ping(&mut estimator, index * 200_000, 182_000)).collect();
        assert_eq!(delays[0].queue_us, 180_000);
        assert_eq!((delays[19].round_trip_us, delays[19].queue_us), (182_000, 0));
    }

    #[test]
    fn full_queue_that_drops_pings_stays_a_queue_for_half_a_minute() {
        let mut estimator = DelayEstimator::new(2_000);
        exchange_ping(&mut estimator, 0, 2_000);
        let lose_every_other_ping = |index: u64| {
            estimator.record_ping(index * 200_000 - 4_000);
            exchange_ping(&mut estimator, index * 200_000, 102_000).queue_us
        };
        let queues_us: Vec<_> = (1..=170).map(lose_every_other_ping).collect();
        assert!(queues_us[..150].iter().all(|&queue_us| queue_us == 100_000), "{queues_us:?}");
        assert_eq!(queues_us[169], 0);
    }

    /// Pings every 4 ms, and returns the estimate at the last pong before `end_us`.
    fn simulate_link(end_us: u64, get_round_trip_us: impl Fn(u64) -> u64) -> LedgerDelay {
        let (mut estimator, mut unanswered_times_us) = (DelayEstimator::new(2_000), VecDeque::new());
        let mut delay = LedgerDelay::default();
        for now_us in (0..end_us).step_by(4_000) {
            while let Some(sent_us) = unanswered_times_us.pop_front_if(|us| *us + get_round_trip_us(*us) <= now_us) {
                estimator.record_pong(sent_us, get_round_trip_us(sent_us));
                delay = estimator.update_estimate(now_us);
            }
            estimator.record_ping(now_us);
            unanswered_times_us.push_back(now_us);
        }
        delay
    }

    #[test]
    fn longer_route_and_single_stall_are_no_backlog() {
        let delay = simulate_link(500_000, |sent_us| if sent_us < 100_000 { 2_000 } else { 202_000 });
        assert_eq!((delay.queue_us, delay.is_congested), (200_000, false));
        let get_stalled_us = |sent_us| if (100_000..300_000).contains(&sent_us) { 302_000 - sent_us } else { 2_000 };
        assert!(!simulate_link(500_000, get_stalled_us).is_congested);
    }

    #[test]
    fn longer_route_stops_counting_as_a_queue_within_a_second() {
        let delay = simulate_link(1_300_000, |sent_us| if sent_us < 100_000 { 2_000 } else { 202_000 });
        assert_eq!((delay.round_trip_us, delay.queue_us), (202_000, 0));
    }

    #[test]
    #[should_panic(expected = "the route counts as a queue")]
    fn known_issue_longer_route_that_loses_pings_stops_counting_as_a_queue_within_a_second() {
        let mut estimator = DelayEstimator::new(2_000);
        exchange_ping(&mut estimator, 0, 2_000);
        let lose_every_other_ping = |index: u64| {
            estimator.record_ping(index * 200_000 - 4_000);
            exchange_ping(&mut estimator, index * 200_000, 102_000).queue_us
        };
        assert!((1..=5).map(lose_every_other_ping).any(|queue_us| queue_us == 0), "the route counts as a queue");
    }

    #[test]
    fn queue_that_fills_at_once_and_drains_slowly_is_no_longer_route() {
        let delay = simulate_link(1_900_000, |sent_us| if sent_us < 100_000 { 2_000 } else { 202_000 - sent_us / 50 });
        assert_eq!(delay.round_trip_us, 2_000);
    }

    #[test]
    fn growing_backlog_is_extrapolated_to_the_present() {
        // At twice the link's rate, a packet that leaves after 400 ms waits 400 ms, and the newest pong shows 200 ms.
        let backlog_us = simulate_link(404_000, |sent_us| 2_000 + sent_us).get_backlog_us();
        assert!(backlog_us.abs_diff(400_000) < 10_000, "backlog_us={backlog_us}");
    }

    #[test]
    fn standing_backlog_does_not_become_the_base_round_trip() {
        let delay = simulate_link(20_000_000, |sent_us| 2_000 + sent_us.min(80_000));
        assert_eq!((delay.round_trip_us, delay.get_backlog_us()), (2_000, 80_000));
    }

    #[test]
    fn path_that_is_longer_than_configured_is_no_queue() {
        let mut estimator = DelayEstimator::new(2_000);
        let delay = exchange_ping(&mut estimator, 0, 30_000);
        assert_eq!((delay.round_trip_us, delay.queue_us), (30_000, 0));
        assert_eq!(exchange_ping(&mut estimator, BASE_PERIOD_US, 50_000).queue_us, 20_000);
        let delay = exchange_ping(&mut estimator, 2 * BASE_PERIOD_US, 50_000);
        assert_eq!((delay.round_trip_us, delay.queue_us), (50_000, 0));
    }
}
