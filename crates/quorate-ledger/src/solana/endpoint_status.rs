//! Decides from the replies to transactions and probes whether an endpoint is up, and how to probe it.
//!
//! An endpoint can answer a probe and fail every transaction. After a failed transaction, a probe therefore only starts a
//! trial, which the next failed transaction ends at once.

use std::ops::Range;
use std::time::{Duration, Instant};

/// An endpoint is down once it has only failed for this long. Repeats cover a shorter outage.
const MAX_OUTAGE: Duration = Duration::from_secs(2);
/// A probe takes from the endpoint's rate limit. The random idle time keeps the executors from probing together.
const IDLE_DURATION_RANGE: Range<Duration> = Duration::from_secs(7)..Duration::from_secs(14);
/// A trial that fails delays the next by twice the length of the outage, and at most by this.
const MAX_TRIAL_DELAY: Duration = Duration::from_secs(30);
/// A probe ends the outage for good this long after the last failed transaction.
const TRANSACTION_FAILURE_EXPIRY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct EndpointStatus {
    idle_probe_at: Option<Instant>,
    /// The first of the failures since the last outage ended.
    failing_since: Option<Instant>,
    /// The last of those that was a transaction's.
    transaction_failed_at: Option<Instant>,
    /// A probe has been answered since the last failure.
    has_answered_probe: bool,
    /// No trial starts before this time.
    next_trial_at: Option<Instant>,
    /// The endpoint has turned the last call away or left it unanswered, so an answer to `getHealth` would prove nothing.
    pub needs_send_probe: bool,
}

impl EndpointStatus {
    pub fn is_up(&self, now: Instant) -> bool {
        self.failing_since.is_none_or(|failing_since| now < failing_since + MAX_OUTAGE)
            || (self.has_answered_probe && self.next_trial_at.is_none_or(|next_trial_at| now >= next_trial_at))
    }

    pub fn is_probe_due(&self, now: Instant) -> bool {
        self.needs_send_probe
            || self.failing_since.is_some()
            || self.idle_probe_at.is_none_or(|idle_probe_at| now > idle_probe_at)
    }

    pub fn record_answer(&mut self, now: Instant, is_transaction: bool) {
        if !is_transaction && self.transaction_failed_at.is_some_and(|at| now < at + TRANSACTION_FAILURE_EXPIRY) {
            self.has_answered_probe = true;
        } else {
            *self = Self { idle_probe_at: Some(now + rand::random_range(IDLE_DURATION_RANGE)), ..Self::default() };
        }
    }

    /// Returns whether it is the first failure of an outage.
    pub fn record_failure(&mut self, now: Instant, is_transaction: bool) -> bool {
        let is_first = self.failing_since.is_none();
        let outage = now.saturating_duration_since(*self.failing_since.get_or_insert(now));
        if is_transaction {
            self.transaction_failed_at = Some(now);
            if self.has_answered_probe {
                self.next_trial_at = Some(now + MAX_TRIAL_DELAY.min(2 * outage));
            }
        }
        self.has_answered_probe = false;
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endpoint_that_answers_only_probes_is_up_for_ever_rarer_trials() {
        let (mut status, start, mut up_times_s) = (EndpointStatus::default(), Instant::now(), Vec::new());
        for time_s in 0..130 {
            let now = start + Duration::from_secs(time_s);
            status.record_answer(now, false);
            if status.is_up(now) {
                up_times_s.push(time_s);
                status.record_failure(now, true);
            }
        }
        assert_eq!(up_times_s, [0, 1, 3, 9, 27, 57, 87, 117]);
        let now = start + Duration::from_secs(130);
        status.record_answer(now, true);
        assert!(status.is_up(now));
    }

    #[test]
    fn first_answered_probe_ends_a_complete_outage() {
        let (mut status, start) = (EndpointStatus::default(), Instant::now());
        let add_seconds = |time_s| start + Duration::from_secs(time_s);
        (0..10).for_each(|time_s| _ = status.record_failure(add_seconds(time_s), time_s <= 2));
        assert!(!status.is_up(add_seconds(10)));
        status.record_answer(add_seconds(10), false);
        assert!(status.is_up(add_seconds(10)));
    }
}
