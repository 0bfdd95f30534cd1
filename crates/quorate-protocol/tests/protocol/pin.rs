//! The coordinator's default pin.

use std::sync::Arc;

use quorate_protocol::{
    Cluster, ClusterSettings, CollisionPolicy, Coordinator, Heartbeat, Incarnations, LocalStatus, Phase, Progress,
};

fn receive_packet(coordinator: &mut Coordinator, now_us: u64, peer_slot: Option<u64>) {
    assert!(coordinator.handle_packet(now_us, 1, &Incarnations::default()));
    if let Some(newest_slot) = peer_slot {
        let mut heartbeat = Heartbeat { phase: Phase::Active, newest_slot, ..Heartbeat::default() };
        heartbeat.clock.sent_us = now_us;
        coordinator.handle_heartbeat(now_us, 1, &heartbeat);
    }
}

#[test]
fn slot_that_a_peer_reported_before_a_partition_does_not_lower_the_pin() {
    let cluster = Cluster::new(ClusterSettings {
        own_index: 0,
        regions: vec![0, 1, 2],
        peer_delays_us: vec![vec![40_000; 3]; 3],
        ledger_delays_us: vec![1_000; 3],
        lifetime_slots: 8,
        collision_policy: CollisionPolicy::Adaptive,
        vote_timeout_us: 15_000,
        suspicion_timeout_us: 50_000,
    });
    let mut coordinator = Coordinator::new(Arc::new(cluster), Progress::from_init(), 0, 1);
    // The time, the own slot, the slot of the packet's heartbeat if it has one, and the expected pin.
    let steps = [(1_000, 101, Some(100), 100), (5_000_000, 113, None, 113), (5_005_000, 113, Some(112), 112)];
    for (now_us, own_slot, peer_slot, expected_slot) in steps {
        receive_packet(&mut coordinator, now_us, peer_slot);
        coordinator.advance(now_us, &LocalStatus { newest_slot: Some(own_slot), ..LocalStatus::default() });
        assert_eq!(coordinator.choose_pin_slot(), expected_slot, "now_us={now_us}");
    }
}
