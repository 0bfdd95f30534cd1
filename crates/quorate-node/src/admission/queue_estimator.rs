//! Predicts how long a new request waits in queues, wherever they are, from the progress of earlier ones.
//!
//! A measured delay alone is too late: it describes a request that entered the queue one delay ago. The prediction
//! therefore applies Little's law to the requests that are still in flight, whose number responds at once.
//!
//! A queue keeps moving. If no request completes during the whole window of one, the cluster has an outage instead, and
//! the requests that waited in it say nothing about the wait after it. That does not apply during a severe overload.

use std::collections::VecDeque;

use hashbrown::HashMap;
use quorate_types::IntentKey;

/// A few requests that wait say nothing about load: they may have collided, or lost a message.
pub const MIN_IN_FLIGHT_COUNT: u64 = 32;
/// Certificates come in batches, so a shorter period does not show the throughput.
const MIN_PERIOD_US: u64 = 10_000;
/// A request that is in flight for this long is in no queue, whatever its deadline.
const MAX_AGE_US: u64 = 1_000_000;
/// The measured delay is a moving average over about this many requests.
const SAMPLE_COUNT: u64 = 16;
/// Misses count if, in this period, they are at least this many and one for so many completions.
const MISS_PERIOD_US: u64 = 200_000;
const MIN_MISS_COUNT: usize = 16;
const COMPLETIONS_PER_MISS: usize = 20;
/// Misses after this long without a completion are the start of an outage, unless a severe overload precedes them.
const MAX_COMPLETION_GAP_US: u64 = 50_000;

#[derive(Default)]
pub struct QueueEstimator {
    /// The time of admission of each request without a certificate or an outcome.
    in_flight: HashMap<IntentKey, u64>,
    /// The times at which requests stop counting as in flight, in the order of admission, and whether they could land.
    expiries: VecDeque<(u64, IntentKey, bool)>,
    /// When recent requests that could land have expired.
    miss_times_us: VecDeque<u64>,
    completion_times_us: VecDeque<u64>,
    /// How long recent requests were in flight, and when the last one ended.
    mean_delay_us: u64,
    sampled_us: u64,
    /// Set from the expiry of a request during whose flight none completed, until the next completion.
    is_outage: bool,
    /// Until then no outage begins: a severe overload has caused the expiries.
    overloaded_until_us: u64,
}

impl QueueEstimator {
    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn set_overload(&mut self, until_us: u64) {
        self.overloaded_until_us = until_us;
    }

    fn is_loaded(&self) -> bool {
        !self.is_outage && self.in_flight.len() as u64 > MIN_IN_FLIGHT_COUNT
    }

    /// The request counts as in flight for `timeout_us` at most. It `can_land` if it meets no queue.
    pub fn record_admission(&mut self, now_us: u64, key: IntentKey, timeout_us: u64, can_land: bool) {
        self.expire_entries(now_us);
        self.in_flight.insert(key, now_us);
        self.expiries.push_back((now_us + timeout_us.min(MAX_AGE_US), key, can_land && timeout_us <= MAX_AGE_US));
    }

    /// Reports that `key`, which may be any intent, has a certificate or an outcome.
    pub fn record_completion(&mut self, now_us: u64, key: IntentKey) {
        if self.end_flight(now_us, key).is_some() {
            if self.is_outage {
                *self = Self::default();
            }
            self.completion_times_us.push_back(now_us);
        }
    }

    fn expire_entries(&mut self, now_us: u64) {
        while let Some((_, key, can_land)) = self.expiries.pop_front_if(|expiry| expiry.0 <= now_us) {
            if let Some(admitted_us) = self.end_flight(now_us, key) {
                self.is_outage |= now_us >= self.overloaded_until_us
                    && self.completion_times_us.back().is_none_or(|&time_us| time_us < admitted_us);
                self.miss_times_us.extend(can_land.then_some(now_us));
            }
        }
        while self.miss_times_us.pop_front_if(|time_us| now_us - *time_us >= MISS_PERIOD_US).is_some() {}
        while self.completion_times_us.pop_front_if(|time_us| now_us - *time_us > MAX_AGE_US).is_some() {}
    }

    fn count_completions(&self, now_us: u64, period_us: u64) -> usize {
        self.completion_times_us.len()
            - self.completion_times_us.partition_point(|&time_us| now_us - time_us >= period_us)
    }

    /// Returns whether a notable share of the recent requests has expired without a certificate, outside an outage.
    pub fn has_misses(&mut self, now_us: u64) -> bool {
        self.expire_entries(now_us);
        let miss_count = self.miss_times_us.len();
        let is_moving = now_us < self.overloaded_until_us || self.count_completions(now_us, MAX_COMPLETION_GAP_US) > 0;
        miss_count >= MIN_MISS_COUNT
            && is_moving
            && !self.is_outage
            && miss_count * COMPLETIONS_PER_MISS >= self.count_completions(now_us, MISS_PERIOD_US)
    }

    /// Returns the time by which recent requests have exceeded `round_trip_us`, the time to a certificate with empty
    /// queues.
    pub fn measure_queue_us(&mut self, now_us: u64, round_trip_us: u64) -> u64 {
        self.expire_entries(now_us);
        let is_current = self.is_loaded() && now_us - self.sampled_us <= self.mean_delay_us;
        if is_current { self.mean_delay_us.saturating_sub(round_trip_us) } else { 0 }
    }

    /// Returns the same for a new request. It assumes that the recent throughput is all that the cluster can give.
    pub fn predict_queue_us(&self, now_us: u64, round_trip_us: u64) -> u64 {
        let period_us = self.mean_delay_us.max(round_trip_us).max(MIN_PERIOD_US);
        let completion_count = self.count_completions(now_us, period_us) as u64;
        let delay_us = (self.in_flight.len() as u64 * period_us).checked_div(completion_count).unwrap_or(MAX_AGE_US);
        if self.is_loaded() { delay_us.saturating_sub(round_trip_us) } else { 0 }
    }

    /// Returns the request's time of admission if it was in flight.
    fn end_flight(&mut self, now_us: u64, key: IntentKey) -> Option<u64> {
        let admitted_us = self.in_flight.remove(&key)?;
        let delay_us = now_us - admitted_us;
        if now_us - std::mem::replace(&mut self.sampled_us, now_us) > self.mean_delay_us {
            self.mean_delay_us = delay_us;
        }
        self.mean_delay_us = ((SAMPLE_COUNT - 1) * self.mean_delay_us + delay_us) / SAMPLE_COUNT;
        Some(admitted_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_bounded_although_nobody_measures_the_queue() {
        let mut estimator = QueueEstimator::default();
        for number in 0..10_000_u64 {
            let (now_us, key) = (number * 10_000, IntentKey(u128::from(number).to_le_bytes()));
            estimator.record_admission(now_us, key, 300_000, true);
            // A refused request may never complete.
            if number % 2 == 0 {
                estimator.record_completion(now_us + 5_000, key);
            }
        }
        let lengths = [estimator.in_flight.len(), estimator.expiries.len(), estimator.completion_times_us.len()];
        assert!(lengths.iter().all(|&length| length <= 100), "lengths={lengths:?}");
    }
}
