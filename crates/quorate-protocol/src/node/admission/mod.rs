//! Admission control: a shard takes a new intent if its predicted way to the ledger fits its deadline.
//!
//! The prediction is a closed loop over the shard's own recent requests, so it covers every executor's CPU, disk and
//! links without knowing which of them is the bottleneck.

mod fair_share;
mod path;
mod queue_estimator;

#[cfg(test)]
mod tests;

pub(super) use self::fair_share::compute_token_budget;
pub(super) use self::path::{QuorumPath, SharedPath};
use self::queue_estimator::{MIN_IN_FLIGHT_COUNT, QueueEstimator};
use crate::{Event, IntentKey};

/// A shorter queue is no overload, even if a request's window has no room for it.
pub(super) const MIN_QUEUE_US: u64 = 20_000;
/// A stall looks like a bottleneck without throughput, so a prediction is at most this multiple of what was measured.
const MAX_EXTRAPOLATION: u64 = 4;
/// A burst may use a request's whole slack. Once a queue has outgrown that, and this length, it will not drain by
/// itself, and a standing queue only causes hedges and repairs. The shard then admits at the pace of its
/// certificates and keeps the queue at a part of the budget, until it has rejected nothing for `OVERLOAD_HOLD_US`.
const MIN_OVERLOAD_QUEUE_US: u64 = 150_000;
const OVERLOAD_DIVISOR: u64 = 3;
pub(super) const OVERLOAD_HOLD_US: u64 = 200_000;
/// The ledger's link is behind the certificate, and drops copies before its queue exceeds a window. A queue there that
/// stands for this long is therefore an overload.
const MAX_LEDGER_BURST_US: u64 = 400_000;

/// The unfinished intents of a shard, from all ingresses.
#[derive(Clone, Copy)]
pub(super) struct UnfinishedCounts {
    pub token_count: u64,
    pub total_count: u64,
    pub active_token_count: u64,
}

impl UnfinishedCounts {
    /// Returns whether the token has less than half of an equal share.
    fn is_light_token(&self) -> bool {
        2 * self.token_count * self.active_token_count < self.total_count
    }
}

#[derive(Default)]
pub(super) struct Admission {
    estimator: QueueEstimator,
    /// `None` without a quorum.
    path: Option<QuorumPath>,
    ledger_queue_us: u64,
    ledger_drained_us: u64,
    overloaded_until_us: u64,
}

impl Admission {
    pub fn set_conditions(&mut self, now_us: u64, path: Option<QuorumPath>, ledger_queue_us: u64) {
        (self.path, self.ledger_queue_us) = (path, ledger_queue_us);
        if ledger_queue_us <= MIN_QUEUE_US {
            self.ledger_drained_us = now_us;
        } else if now_us > self.ledger_drained_us + MAX_LEDGER_BURST_US {
            self.overloaded_until_us = now_us + OVERLOAD_HOLD_US;
        }
    }

    /// Reports a new intent whose deadline is `remaining_us` away.
    pub fn record_admission(&mut self, now_us: u64, key: IntentKey, remaining_us: u64) {
        // The last certificate that is in time elsewhere reaches this executor one crossing later.
        let timeout_us = remaining_us + self.path.unwrap_or_default().round_trip_us / 2;
        self.estimator.record_admission(now_us, key, timeout_us);
    }

    pub fn record_events(&mut self, now_us: u64, events: &[(IntentKey, Event)]) {
        for (key, _) in
            events.iter().filter(|(_, event)| matches!(event, Event::Certified { .. } | Event::Finished { .. }))
        {
            self.estimator.record_completion(now_us, *key);
        }
    }

    /// Returns how long this shard's requests wait if that can cause rejections, and otherwise zero.
    pub fn get_rejecting_queue_us(&mut self, now_us: u64) -> u64 {
        let measured_us = self.estimator.measure_queue_us(now_us, self.path.unwrap_or_default().round_trip_us);
        if measured_us > MIN_OVERLOAD_QUEUE_US { measured_us } else { 0 }
    }

    /// Returns whether to take a new intent whose deadline is `remaining_us` away. A minority takes every request,
    /// because its answer is `pending`, and a token with few intents under way is not the cause of an overload.
    pub fn admits_request(&mut self, now_us: u64, key: IntentKey, remaining_us: u64, counts: UnfinishedCounts) -> bool {
        let Some(path) = self.path else { return true };
        let measured_us = self.estimator.measure_queue_us(now_us, path.round_trip_us);
        let slack_us = remaining_us.saturating_sub(path.ledger_us);
        let is_congested = path.is_congested || self.ledger_queue_us > MIN_QUEUE_US;
        let is_overloaded = now_us < self.overloaded_until_us;
        if counts.token_count <= MIN_IN_FLIGHT_COUNT {
            return true;
        }
        if counts.is_light_token() || !is_congested && !is_overloaded {
            // The delay is not due to this token's load, so a rejection helps only a request that cannot land from here.
            return measured_us.max(path.reported_queue_us) <= slack_us.max(MIN_QUEUE_US);
        }
        let predict_queue_us = |busy_us| self.estimator.predict_queue_us(now_us, path.round_trip_us, busy_us);
        let predicted_us = match is_overloaded {
            true => predict_queue_us(path.round_trip_us + measured_us),
            // The bottleneck has been busy for as long as a request has waited there. The end of that period shows its
            // throughput better after a stall.
            false => predict_queue_us(measured_us)
                .min(predict_queue_us(measured_us / 4))
                .min(MAX_EXTRAPOLATION * measured_us),
        };
        let queue_us = predicted_us.max(path.reported_queue_us) + self.ledger_queue_us;
        let budget_us = compute_token_budget(slack_us, counts.token_count, counts.total_count);
        let share_us = if is_overloaded && is_congested { budget_us / OVERLOAD_DIVISOR } else { budget_us };
        // The rejected share grows over the last quarter, so that ingresses with different paths all get a part of the
        // capacity. The key decides, so that a request that tries several is not admitted more often.
        let is_admitted = queue_us <= MIN_QUEUE_US.max(share_us - share_us * u64::from(key.0[15]) / (4 * 256));
        if is_overloaded && !is_admitted || queue_us > budget_us.max(MIN_OVERLOAD_QUEUE_US) {
            self.overloaded_until_us = now_us + OVERLOAD_HOLD_US;
        }
        is_admitted
    }
}
