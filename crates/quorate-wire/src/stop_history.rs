//! What an executor knows of the cluster's emergency stops.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use serde::{Deserialize, Serialize};

/// A forgotten revocation can only make an executor adopt a stop.
const MAX_REVOKED_COUNT: usize = 16;

/// Identifies one stop command. It is random, so no earlier resume has revoked it.
pub type StopId = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopHistory {
    /// The newest known stop of each executor.
    ids: [Option<StopId>; MAX_EXECUTOR_COUNT],
    /// The executors that have since run without it.
    lifted: ExecutorSet,
    /// The stops that were known at a resume, oldest first.
    revoked_ids: [Option<StopId>; MAX_REVOKED_COUNT],
}

impl StopHistory {
    /// Returns the stop that `executor` has, as far as is known.
    pub fn get_stop(&self, executor: ExecutorIndex) -> Option<StopId> {
        self.ids[executor].filter(|_| !self.lifted.contains(executor))
    }

    pub fn set_stop(&mut self, executor: ExecutorIndex, id: StopId) {
        self.ids[executor] = Some(id);
        self.lifted.remove(executor);
    }

    pub fn lift_stop(&mut self, executor: ExecutorIndex) {
        self.lifted.insert(executor);
    }

    pub fn has_lifted(&self, executor: ExecutorIndex, id: StopId) -> bool {
        self.ids[executor] == Some(id) && self.lifted.contains(executor)
    }

    pub fn is_revoked(&self, id: StopId) -> bool {
        self.revoked_ids.contains(&Some(id))
    }

    pub fn revoke_known_stops(&mut self) {
        self.ids.into_iter().flatten().for_each(|id| self.revoke_stop(id));
    }

    pub fn merge_revocations(&mut self, other: &Self) {
        other.revoked_ids.into_iter().flatten().for_each(|id| self.revoke_stop(id));
    }

    fn revoke_stop(&mut self, id: StopId) {
        if !self.is_revoked(id) {
            self.revoked_ids.rotate_left(1);
            self.revoked_ids[MAX_REVOKED_COUNT - 1] = Some(id);
        }
    }
}
