//! Estimates the delay of the link to the ledger from pings, which wait in the same queues as submissions.

use std::collections::VecDeque;

use quorate_protocol::LedgerDelay;

/// The round trip with empty queues is the minimum over the present period and the one before. A route that has
/// become longer counts as a queue for up to two periods.
const BASE_PERIOD_US: u64 = 2_000_000;
/// A full queue has a constant delay too, but it drops pings. Periods with more losses than this keep the earlier
/// minimums, up to `MAX_PERIOD_COUNT` periods.
const MAX_LOST_PING_COUNT: usize = 4;
const MAX_PERIOD_COUNT: usize = 16;
const PEAK_HALF_LIFE_US: f64 = 100_000.0;
/// A longer queue delay counts as this in the peak, so that the peak of an outage decays within a second.
const MAX_PEAK_US: u64 = 200_000;
const MAX_UNANSWERED_COUNT: usize = 1024;

/// All times are on one monotonic clock.
pub struct DelayEstimator {
    configured_round_trip_us: u64,
    /// The send times of the pings after the newest answered one.
    unanswered_times_us: VecDeque<u64>,
    newest_round_trip_us: u64,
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
            unanswered_times_us: VecDeque::new(),
            newest_round_trip_us: 0,
            min_round_trips_us: VecDeque::new(),
            lost_ping_count: 0,
            period_end_us: 0,
            peak_us: 0,
            peak_time_us: 0,
        }
    }

    /// Call it before the ping is sent.
    pub fn record_ping(&mut self, now_us: u64) {
        if self.unanswered_times_us.len() < MAX_UNANSWERED_COUNT {
            self.unanswered_times_us.push_back(now_us);
        }
    }

    /// Records the pong of the ping that was sent at `sent_us`. Earlier pings count as lost.
    pub fn record_pong(&mut self, sent_us: u64, round_trip_us: u64) {
        let ended_count = self.unanswered_times_us.partition_point(|&time_us| time_us <= sent_us);
        self.unanswered_times_us.drain(..ended_count);
        self.lost_ping_count += ended_count.saturating_sub(1);
        let minimums_us = &mut self.min_round_trips_us;
        if sent_us >= self.period_end_us {
            let is_lossy = std::mem::take(&mut self.lost_ping_count) > MAX_LOST_PING_COUNT;
            minimums_us.push_back(round_trip_us);
            minimums_us.drain(..minimums_us.len().saturating_sub(if is_lossy { MAX_PERIOD_COUNT } else { 2 }));
            self.period_end_us = sent_us + BASE_PERIOD_US;
        }
        minimums_us.back_mut().into_iter().for_each(|minimum_us| *minimum_us = round_trip_us.min(*minimum_us));
        self.newest_round_trip_us = round_trip_us;
    }

    /// An overdue ping counts with its age, so a stalled link shows before its pongs arrive.
    pub fn update_estimate(&mut self, now_us: u64) -> LedgerDelay {
        let measured_us = self.min_round_trips_us.iter().copied().min().unwrap_or(0);
        let round_trip_us = measured_us.max(self.configured_round_trip_us);
        let unanswered_us = self.unanswered_times_us.front().map_or(0, |&sent_us| now_us.saturating_sub(sent_us));
        let queue_us = unanswered_us.max(self.newest_round_trip_us).saturating_sub(round_trip_us);
        let half_life_count = (now_us - self.peak_time_us) as f64 / PEAK_HALF_LIFE_US;
        let mut peak_queue_us = (self.peak_us as f64 * (-half_life_count).exp2()) as u64;
        if queue_us >= peak_queue_us {
            peak_queue_us = queue_us.min(MAX_PEAK_US);
            (self.peak_us, self.peak_time_us) = (peak_queue_us, now_us);
        }
        LedgerDelay { round_trip_us, queue_us, peak_queue_us, lacks_receipts: false }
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
