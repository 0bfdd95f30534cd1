//! A fault whose names are resolved for one group.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quorate_config::Topology;
use quorate_types::ExecutorSet;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::fault::{Fault, FaultKind};
use crate::groups::{ExecutorNumbers, Groups};

/// Identifies one application of a fault to one cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FaultId(pub u64);

/// The part of a fault that hits one group. All parts have the same `id`.
#[derive(Clone, Debug)]
pub struct ActiveFault {
    pub id: FaultId,
    pub group_index: usize,
    pub fault: Fault,
    /// The targets that are not healed yet. A fault of the ledger has all executors.
    pub executors: ExecutorSet,
    /// The other ends of a `link_partition`, the executors that reach a `clone`, or those that a `rotating_partition`
    /// presently cuts off.
    pub peers: ExecutorSet,
    /// When a `rotating_partition` changes next.
    pub rotates_at: Option<Instant>,
}

impl ActiveFault {
    /// Returns one part for each group that has a target.
    pub fn resolve(groups: &Groups, fault: &Fault, id: FaultId) -> Result<Vec<Self>> {
        let targets = match fault.kind.has_targets() {
            true => groups.resolve_names("targets", &fault.targets)?,
            false => groups.list_all_executors(),
        };
        let peers = match &fault.kind {
            FaultKind::LinkPartition { peers } | FaultKind::Clone { peers } => groups.resolve_names("peers", peers)?,
            _ => ExecutorNumbers::new(),
        };
        let rotates_at = matches!(fault.kind, FaultKind::RotatingPartition { .. }).then(Instant::now);
        let create_part = |group_index| {
            let [executors, peers] = [&targets, &peers].map(|numbers| groups.select_members(group_index, numbers));
            (!executors.is_empty()).then(|| Self {
                id,
                group_index,
                fault: fault.clone(),
                executors,
                peers,
                rotates_at,
            })
        };
        let parts = Vec::from_iter((0..groups.get_topologies().len()).filter_map(create_part));
        ensure!(
            peers.is_empty() || parts.is_empty() || parts.iter().any(|part| !part.peers.is_empty()),
            "fault {fault} has no peer in the group of a target"
        );
        Ok(parts)
    }

    /// Draws the next side of a `rotating_partition` if its period has ended. Returns whether it did.
    pub fn rotate_if_due(&mut self, topology: &Topology, random: &mut impl Rng) -> bool {
        let FaultKind::RotatingPartition { period_ms } = self.fault.kind else { return false };
        let now = Instant::now();
        if self.rotates_at > Some(now) {
            return false;
        }
        let count = topology.get_executor_count() - topology.get_quorum_size();
        self.peers = self.executors.iter().choose_multiple(random, count).into_iter().collect();
        self.rotates_at = Some(now + Duration::from_secs_f64(period_ms / 1e3));
        true
    }
}

/// Returns the executors that any of `faults` hits.
pub fn list_targets<'a>(groups: &Groups, faults: impl IntoIterator<Item = &'a ActiveFault>) -> ExecutorNumbers {
    faults.into_iter().flat_map(|active| groups.to_numbers(active.group_index, active.executors)).collect()
}

/// Checks the names in `fault`, and returns the executors that it hits.
pub fn check_fault(groups: &Groups, fault: &Fault) -> Result<ExecutorNumbers> {
    Ok(list_targets(groups, &ActiveFault::resolve(groups, fault, FaultId::default())?))
}
