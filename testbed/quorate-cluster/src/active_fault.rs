//! A fault whose names are resolved against a topology.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quorate_config::Topology;
use quorate_types::ExecutorSet;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::fault::{Fault, FaultKind};

/// Identifies one application of a fault to one cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FaultId(pub u64);

#[derive(Clone, Debug)]
pub struct ActiveFault {
    pub id: FaultId,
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
    pub fn resolve(topology: &Topology, fault: &Fault, id: FaultId) -> Result<Self> {
        let executors = if fault.kind.has_targets() {
            resolve_names(topology, "targets", &fault.targets)?
        } else {
            topology.get_all_executors()
        };
        let peers = match &fault.kind {
            FaultKind::LinkPartition { peers } | FaultKind::Clone { peers } => resolve_names(topology, "peers", peers)?,
            _ => ExecutorSet::EMPTY,
        };
        let rotates_at = matches!(fault.kind, FaultKind::RotatingPartition { .. }).then(Instant::now);
        Ok(Self { id, fault: fault.clone(), executors, peers, rotates_at })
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

/// Checks that `fault` names only executors and regions of `topology`, and returns the executors that it hits.
pub fn check_fault(topology: &Topology, fault: &Fault) -> Result<ExecutorSet> {
    Ok(ActiveFault::resolve(topology, fault, FaultId::default())?.executors)
}

/// `key` names the list in the error.
pub fn resolve_names(topology: &Topology, key: &str, names: &[String]) -> Result<ExecutorSet> {
    names.iter().try_fold(ExecutorSet::EMPTY, |executors, name| {
        let named = topology.find_executors(name).with_context(|| {
            let executor_names = topology.get_executor_names().iter().map(String::as_str);
            let expected: Vec<_> = executor_names.chain(topology.get_region_names()).collect();
            format!("unknown executor or region: {key}={name:?}, expected one of {}", expected.join(", "))
        })?;
        Ok(executors | named)
    })
}
