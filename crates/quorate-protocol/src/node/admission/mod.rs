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
const MIN_QUEUE_US: u64 = 20_000;
/// A burst may use a request's whole slack. Once a queue has outgrown that, and this length, it will not drain by
/// itself, and a standing queue only causes hedges and repairs. The shard then admits at the pace of its
/// certificates and keeps the queue at a part of the budget, until it has rejected nothing for `OVERLOAD_HOLD_US`.
const MIN_OVERLOAD_QUEUE_US: u64 = 150_000;
const OVERLOAD_DIVISOR: u64 = 3;
const OVERLOAD_HOLD_US: u64 = 200_000;
/// The ledger's link is behind the certificate, and drops copies before its queue exceeds a window. A queue there that
/// stands for this long is therefore an overload.
const MAX_LEDGER_BURST_US: u64 = 400_000;

/// The unfinished intents of a shard, from all ingresses.
#[derive(Clone, Copy)]
pub(super) struct UnfinishedCounts {
    pub token_count: u64,
    pub total_count: u64,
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

    /// Returns whether to take a new intent whose deadline is `remaining_us` away. A minority takes every request,
    /// because its answer is `pending`, and a token with few intents under way is not the cause of an overload.
    pub fn admits_request(&mut self, now_us: u64, key: IntentKey, remaining_us: u64, counts: UnfinishedCounts) -> bool {
        let Some(path) = self.path else { return true };
        let is_overloaded = now_us < self.overloaded_until_us;
        let predicted_us = self.estimator.predict_queue_us(now_us, path.round_trip_us, is_overloaded);
        let queue_us = predicted_us.max(path.reported_queue_us) + self.ledger_queue_us;
        if queue_us <= MIN_QUEUE_US || counts.token_count <= MIN_IN_FLIGHT_COUNT {
            return true;
        }
        let slack_us = remaining_us.saturating_sub(path.ledger_us);
        let budget_us = compute_token_budget(slack_us, counts.token_count, counts.total_count);
        let has_queue =
            self.estimator.get_variable_delay_us().max(path.reported_queue_us).max(self.ledger_queue_us) > MIN_QUEUE_US;
        let share_us = if is_overloaded && has_queue { budget_us / OVERLOAD_DIVISOR } else { budget_us };
        // The rejected share grows over the last quarter, so that ingresses with different paths all get a part of the
        // capacity. The key decides, so that a request that tries several is not admitted more often.
        let is_admitted = queue_us <= share_us - share_us * u64::from(key.0[15]) / (4 * 256);
        if is_overloaded && !is_admitted || queue_us > budget_us.max(MIN_OVERLOAD_QUEUE_US) {
            self.overloaded_until_us = now_us + OVERLOAD_HOLD_US;
        }
        is_admitted
    }
}
