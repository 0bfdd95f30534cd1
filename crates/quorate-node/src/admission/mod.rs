//! Admission control: which new intents a shard rejects.
//!
//! The shard measures how long its own requests take to a quorum's votes, which covers every executor's CPU, disk and
//! links. It rejects nothing until every quorum has a backlog at a CPU, or most submitters have one towards the ledger,
//! because only then does a rejection save anything. In such an overload it admits at the pace of those votes, or of its
//! outcomes if the ledger's link has the backlog, and keeps the queue short. Behind overloaded peer links it rejects what
//! would arrive too late.
//!
//! An overload is *severe* once admitted requests miss in it. The rise of the round trips then counts as a queue too,
//! because it includes the wait in the network and in the sockets. `journal/overload-on-machines.md` has the traces.

mod build_estimator;
mod fair_share;
mod path;
mod precedents;
mod priorities;
mod queue_estimator;

#[cfg(test)]
mod tests;

use quorate_types::IntentKey;
use quorate_voting::Event;
use quorate_wire::{CONGESTION_DELAY_US, LedgerDelay};

pub(super) use self::fair_share::compute_token_budget;
pub(super) use self::path::{PathMonitor, QuorumPath};
pub use self::precedents::Applicant;
pub(super) use self::precedents::{PrecedentRecorder, PublishedPrecedents};
pub(super) use self::priorities::PriorityAdmission;
use self::queue_estimator::{MIN_IN_FLIGHT_COUNT, QueueEstimator};

/// An overload begins when a queue has outgrown a request's budget and this length...
const MIN_OVERLOAD_QUEUE_US: u64 = 150_000;
/// ...and ends after this long without a standing queue or a rejection.
const OVERLOAD_HOLD_US: u64 = 200_000;
/// The same for a severe overload. Its requests expire and leave the cluster idle for longer than the usual hold, and the
/// whole flood would then enter again.
const SEVERE_HOLD_US: u64 = 1_000_000;

/// Lower ranks are rejected first. The key decides, so that a request that tries several ingresses is not admitted more often.
fn get_rank(key: IntentKey) -> u8 {
    key.0[15]
}

/// The unfinished intents of a shard, from all ingresses.
#[derive(Clone, Copy)]
pub(super) struct UnfinishedCounts {
    pub token_count: u64,
    pub total_count: u64,
    /// The token has less than half of an equal share.
    pub is_light_token: bool,
}

#[derive(Default)]
struct Admission {
    estimator: QueueEstimator,
    /// `None` without a quorum.
    path: Option<QuorumPath>,
    overloaded_until_us: u64,
    /// Until then the queue of the overload counts as standing, and admission shortens it.
    standing_until_us: u64,
    severe_until_us: u64,
}

impl Admission {
    pub fn set_path(&mut self, path: Option<QuorumPath>) {
        self.path = path;
    }

    /// Reports a new intent whose deadline is `remaining_us` away.
    pub fn record_admission(&mut self, now_us: u64, key: IntentKey, remaining_us: u64) {
        // The last certificate that is in time elsewhere reaches this executor half a round trip later.
        let path = self.path.unwrap_or_default();
        let can_land = remaining_us > path.ledger_us + CONGESTION_DELAY_US;
        self.estimator.record_admission(now_us, key, remaining_us + path.round_trip_us / 2, can_land);
    }

    pub fn has_standing_queue(&self, now_us: u64) -> bool {
        self.path.is_some() && now_us < self.standing_until_us
    }

    pub fn record_events(&mut self, now_us: u64, events: &[(IntentKey, Event)]) {
        if self.estimator.is_empty() {
            return;
        }
        // The ledger's queue comes after the certificate. Without that queue, a late outcome means only a lost receipt.
        let awaits_outcome = self.path.is_some_and(|path| path.has_ledger_congestion);
        for (key, _) in events.iter().filter(|(_, event)| match event {
            Event::Certified { .. } | Event::QuorumVoted { .. } => !awaits_outcome,
            event => matches!(event, Event::Finished { .. }),
        }) {
            self.estimator.record_completion(now_us, *key);
        }
    }

    /// Returns whether to take a new intent whose deadline is `remaining_us` away. A minority takes every request,
    /// because its answer is `pending`, and a token with few intents under way is not the cause of an overload.
    pub fn admits_request(&mut self, now_us: u64, key: IntentKey, remaining_us: u64, counts: UnfinishedCounts) -> bool {
        let Some(path) = self.path.filter(|_| counts.token_count > MIN_IN_FLIGHT_COUNT) else { return true };
        self.estimator.set_overload(self.severe_until_us);
        if (path.is_congested() || path.has_link_overload) && self.estimator.has_misses(now_us) {
            self.severe_until_us = now_us + SEVERE_HOLD_US;
        }
        let is_severe = now_us < self.severe_until_us;
        let round_trip_us = if is_severe { path.base_round_trip_us } else { path.round_trip_us };
        let queue_us = self.estimator.measure_queue_us(now_us, round_trip_us).max(path.reported_queue_us);
        let slack_us = remaining_us.saturating_sub(path.ledger_us);
        // The queue on a link may be foreign traffic, which no rejection shortens, so only a request that cannot land is rejected.
        if path.has_link_overload && path.reported_queue_us > slack_us {
            return false;
        }
        let budget_us = compute_token_budget(slack_us, counts.token_count, counts.total_count);
        // The rejected share grows over a wide range of the queue, which responds one delay between regions later and would
        // otherwise oscillate. The rest of the budget is left to light tokens.
        // A queue on the ledger's link is kept half as long, because it makes copies late instead of expiring them.
        let (target_us, hold_us) = match path.has_ledger_congestion {
            true => (budget_us / 2, LedgerDelay::CONGESTION_HOLD_US),
            false => (budget_us, OVERLOAD_HOLD_US),
        };
        let (low_us, high_us) = (target_us / 4, target_us * 2 / 3);
        let standing_us = if now_us < self.overloaded_until_us { low_us } else { budget_us.max(MIN_OVERLOAD_QUEUE_US) };
        if is_severe && (path.is_congested() || path.has_link_queue) && queue_us >= low_us {
            self.severe_until_us = now_us + SEVERE_HOLD_US;
            self.standing_until_us = self.standing_until_us.max(now_us + OVERLOAD_HOLD_US);
        }
        self.overloaded_until_us = self.overloaded_until_us.max(self.severe_until_us);
        let is_flooded =
            path.has_cpu_congestion && path.predicted_queue_us > (budget_us * 3 / 4).max(MIN_OVERLOAD_QUEUE_US);
        if path.is_congested() && queue_us >= standing_us || is_flooded {
            self.standing_until_us = now_us + hold_us;
            self.overloaded_until_us = self.standing_until_us.max(self.severe_until_us);
        }
        if now_us >= self.overloaded_until_us {
            return true;
        }
        if counts.is_light_token {
            // Its builds overtake the queue at a CPU, but its copies wait in that of the ledger's link.
            let overtakes_queue = !path.has_ledger_congestion && slack_us > CONGESTION_DELAY_US;
            return overtakes_queue || queue_us < slack_us.max(CONGESTION_DELAY_US);
        }
        let key_limit_us = low_us + (high_us - low_us) * u64::from(get_rank(key)) / 256;
        let limit_us = if now_us < self.standing_until_us { key_limit_us } else { budget_us };
        let predicted_us = self.estimator.predict_queue_us(now_us, round_trip_us).max(path.reported_queue_us);
        let is_admitted = !is_flooded && predicted_us <= limit_us.max(CONGESTION_DELAY_US);
        // A burst after an idle interval has no recent throughput, so the prediction alone does not show an overload.
        if !is_admitted && path.is_congested() {
            self.overloaded_until_us = self.overloaded_until_us.max(now_us + OVERLOAD_HOLD_US);
        }
        is_admitted
    }
}
