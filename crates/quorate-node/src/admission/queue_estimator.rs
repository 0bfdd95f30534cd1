//! Predicts how long a new request waits in queues, wherever they are, from the progress of earlier ones.
//!
//! A measured delay alone is too late: it describes a request that entered the queue one delay ago. The prediction
//! therefore applies Little's law to the requests that are still in flight, whose number responds at once.
//!
//! A queue keeps moving. If no request completes during the whole window of one, the cluster has an outage instead, and
//! the requests that waited in it say nothing about the wait after it.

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

#[derive(Default)]
pub struct QueueEstimator {
    /// The time of admission of each request without a certificate or an outcome.
    in_flight: HashMap<IntentKey, u64>,
    /// The times at which requests stop counting as in flight, in the order of admission.
    expiries: VecDeque<(u64, IntentKey)>,
    completion_times_us: VecDeque<u64>,
    /// How long recent requests were in flight, and when the last one ended.
    mean_delay_us: u64,
    sampled_us: u64,
    /// Set from the expiry of a request during whose flight none completed, until the next completion.
    is_outage: bool,
}

impl QueueEstimator {
    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    fn is_loaded(&self) -> bool {
        !self.is_outage && self.in_flight.len() as u64 > MIN_IN_FLIGHT_COUNT
    }

    /// The request counts as in flight for `timeout_us` at most.
    pub fn record_admission(&mut self, now_us: u64, key: IntentKey, timeout_us: u64) {
        self.expire_entries(now_us);
        self.in_flight.insert(key, now_us);
        self.expiries.push_back((now_us + timeout_us.min(MAX_AGE_US), key));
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
        while let Some((_, key)) = self.expiries.pop_front_if(|expiry| expiry.0 <= now_us) {
            if let Some(admitted_us) = self.end_flight(now_us, key) {
                self.is_outage |= self.completion_times_us.back().is_none_or(|&time_us| time_us < admitted_us);
            }
        }
        while self.completion_times_us.pop_front_if(|time_us| now_us - *time_us > MAX_AGE_US).is_some() {}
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
        let start_index = self.completion_times_us.partition_point(|&time_us| now_us - time_us >= period_us);
        let completion_count = (self.completion_times_us.len() - start_index) as u64;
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
            estimator.record_admission(now_us, key, 300_000);
            // A refused request may never complete.
            if number % 2 == 0 {
                estimator.record_completion(now_us + 5_000, key);
            }
        }
        let lengths = [estimator.in_flight.len(), estimator.expiries.len(), estimator.completion_times_us.len()];
        assert!(lengths.iter().all(|&length| length <= 100), "lengths={lengths:?}");
    }
}
