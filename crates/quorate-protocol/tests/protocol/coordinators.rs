//! The coordinator that the tests of pins and recovery start from.

use std::sync::Arc;

use quorate_protocol::{Cluster, ClusterSettings, CollisionPolicy, Coordinator, Progress};

/// Returns executor 0, freshly initialized, in a cluster with one executor per region and 40 ms between regions.
pub fn create_coordinator(executor_count: usize) -> Coordinator {
    let cluster = Cluster::new(ClusterSettings {
        own_index: 0,
        regions: (0..executor_count).collect(),
        peer_delays_us: vec![vec![40_000; executor_count]; executor_count],
        ledger_delays_us: vec![1_000; executor_count],
        lifetime_slots: 8,
        collision_policy: CollisionPolicy::Adaptive,
        vote_timeout_us: 15_000,
        suspicion_timeout_us: 50_000,
    });
    Coordinator::new(Arc::new(cluster), Progress::from_init(), 0, 1)
}
