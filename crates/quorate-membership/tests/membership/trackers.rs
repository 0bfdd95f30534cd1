//! The tracker that the tests of pins and recovery start from.

use std::sync::Arc;

use quorate_membership::MembershipTracker;
use quorate_wire::{Cluster, ClusterSettings, PersistentState};

/// Returns executor 0's view of a cluster with one executor per region and 40 ms between regions.
pub fn create_cluster(executor_count: usize) -> Cluster {
    Cluster::new(ClusterSettings {
        own_index: 0,
        regions: (0..executor_count).collect(),
        peer_delays_us: vec![vec![40_000; executor_count]; executor_count],
        ledger_delays_us: vec![1_000; executor_count],
        slot_us: 400_000,
        lifetime_slots: 8,
        fence_slots: 8,
        vote_timeout_us: 15_000,
        suspicion_timeout_us: 50_000,
    })
}

/// Returns the tracker of that executor, freshly initialized.
pub fn create_tracker(executor_count: usize) -> MembershipTracker {
    MembershipTracker::new(Arc::new(create_cluster(executor_count)), PersistentState::from_init(), 1)
}
