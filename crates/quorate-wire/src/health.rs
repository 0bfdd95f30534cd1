//! The health of one executor and of the cluster.

use quorate_types::{ExecutorSet, MAX_EXECUTOR_COUNT, MAX_PIN_AGE_SLOTS, Slot};
use serde::{Deserialize, Serialize};

use crate::{Condition, Conditions};

/// A pin from a feed that lags further can become stale before the intent is built.
pub const MAX_FEED_LAG_SLOTS: Slot = MAX_PIN_AGE_SLOTS - 1;

/// What an executor tells its peers about its health.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    pub conditions: Conditions,
    /// The executors that recently built other bytes for a request than this one.
    pub mismatched: ExecutorSet,
    /// Covers the limits, the keys and the strategy versions.
    pub configuration_hash: [u8; 4],
    /// Identify the ledger nodes whose blocks the executor follows. Zero stands for none.
    pub node_hashes: [u32; 3],
    /// While the executor is divergent: the index in `Fingerprint::FIELD_NAMES` of its last differing field.
    pub mismatch_field: Option<u8>,
}

/// The health of the cluster, as one executor sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HealthStatus {
    /// A new intent that is sent to this executor would land.
    pub is_serving: bool,
    /// `is_serving`, apart from the emergency stop, a spent cap and differences between the executors' builds.
    pub is_ready: bool,
    /// The ledger's failures keep every new intent from landing.
    pub is_ledger_unavailable: bool,
    /// They do so also for an intent that has a route to the ledger of its own.
    pub is_ledger_unreadable: bool,
    /// How many more executors may fail. It is negative if no intent would land.
    pub margin: i32,
    /// By executor index.
    pub conditions: [Conditions; MAX_EXECUTOR_COUNT],
}

impl HealthStatus {
    pub const HEALTHY: Self = Self {
        is_serving: true,
        is_ready: true,
        is_ledger_unavailable: false,
        is_ledger_unreadable: false,
        margin: 2,
        conditions: [Conditions::EMPTY; MAX_EXECUTOR_COUNT],
    };

    pub fn to_verdict(&self) -> &'static str {
        match (self.is_serving, self.iter_problems().next()) {
            (false, _) => "not_serving",
            (true, Some(_)) => "degraded",
            (true, None) => "serving",
        }
    }

    /// Returns each condition that is present, with the executors that have it.
    pub fn iter_problems(&self) -> impl Iterator<Item = (Condition, ExecutorSet)> {
        let find_executors = |&condition: &Condition| {
            let executors = ExecutorSet::from_count(MAX_EXECUTOR_COUNT);
            (condition, executors.filter(|index| self.conditions[index].contains(condition)))
        };
        Condition::ALL.iter().map(find_executors).filter(|(_, executors)| !executors.is_empty())
    }
}
