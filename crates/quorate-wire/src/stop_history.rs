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
    /// The stops that were known at a resume, oldest first, each with the executors that are known to have resumed.
    revocations: [Option<(StopId, ExecutorSet)>; MAX_REVOKED_COUNT],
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
        !self.find_resumed_executors(id).is_empty()
    }

    /// Returns the executors that have resumed since the stop `id`, or none unless a resume has revoked it.
    pub fn find_resumed_executors(&self, id: StopId) -> ExecutorSet {
        let revocation = self.revocations.iter().flatten().find(|revocation| revocation.0 == id);
        let lifting = self.lifted.filter(|executor| self.has_lifted(executor, id));
        revocation.map_or(ExecutorSet::EMPTY, |&(_, resumed)| resumed | lifting)
    }

    /// Records a resume of `executor`.
    pub fn revoke_known_stops(&mut self, executor: ExecutorIndex) {
        self.ids.into_iter().flatten().for_each(|id| self.revoke_stop(id, ExecutorSet::from_index(executor)));
    }

    pub fn merge_revocations(&mut self, other: &Self) {
        for (id, _) in other.revocations.into_iter().flatten() {
            self.revoke_stop(id, other.find_resumed_executors(id));
        }
    }

    pub fn revoke_stop(&mut self, id: StopId, resumed: ExecutorSet) {
        if let Some((_, known)) = self.revocations.iter_mut().flatten().find(|revocation| revocation.0 == id) {
            *known |= resumed;
        } else {
            self.revocations.rotate_left(1);
            self.revocations[MAX_REVOKED_COUNT - 1] = Some((id, resumed));
        }
    }
}
