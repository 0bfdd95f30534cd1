//! One of several requests for an id lands.

use std::num::NonZeroU8;

use quorate_simulator::{CallId, FaultKind, MS, Pin, SECOND, Settings, Trigger, World, create_topology};
use quorate_types::{Answer, ExecutorIndex};

use crate::fixture::*;

/// Returns A and B, C and D, and E in three regions, at the distances of the topology `global`.
pub fn start_global_world() -> World {
    start_world(Settings::new(1, create_topology(&[2, 2, 1], |first, second| [80, 150, 230][first + second - 1])))
}

pub fn create_rival(intent_number: u64, ingress: ExecutorIndex, price: u8) -> Trigger {
    let compute_unit_price = NonZeroU8::new(price);
    Trigger { intent_number, region_index: ingress / 2, compute_unit_price, ..create_trigger(ingress) }
}

fn assert_landed(world: &mut World, calls: &[CallId]) {
    for &call in calls {
        let outcome = await_outcome(world, call);
        assert!(outcome.get_signature().is_some() && outcome.action_hash.is_some(), "outcome={outcome:?}");
        assert!(matches!(world.get_result(call), Some(Answer::Final { is_conflict: false, .. })));
    }
    finish_run(world);
}

/// Waits until the faults are detected, and then gives two `ingresses` different requests, `interval_us` apart.
fn assert_tie_is_broken(world: &mut World, ingresses: [ExecutorIndex; 2], interval_us: u64, window_ms: u64) {
    world.run_for(4 * SECOND);
    let mut calls = Vec::new();
    for intent_number in 0..5 {
        for (ingress, price) in ingresses.into_iter().zip(1..) {
            calls.push(world.fire_trigger(&Trigger { window_ms, ..create_rival(intent_number, ingress, price) }));
            world.run_for(interval_us);
        }
        world.run_for(25 * MS);
    }
    assert_landed(world, &calls);
}

#[test]
fn requests_that_precede_their_pinned_slot_use_up_no_round() {
    // In the second case one executor has the slot, and votes, long before the others.
    for lagging in [&[][..], &[B, C, D, E]] {
        let mut world = start_world(create_settings());
        world.apply_fault(FaultKind::FeedLag { delay_us: 350 * MS }.with_targets(lagging.iter().copied()));
        let calls = [(A, 1), (C, 2)].map(|(ingress, price)| {
            world.fire_trigger(&Trigger { pin: Pin::Default(2), window_ms: 3_000, ..create_rival(0, ingress, price) })
        });
        assert_landed(&mut world, &calls);
    }
}

#[test]
fn one_of_sixteen_requests_lands_in_the_second_round() {
    let mut world = start_global_world();
    let mut calls = Vec::new();
    for intent_number in 0..40 {
        calls.extend((0..16).map(|price| world.fire_trigger(&create_rival(intent_number, price % 4, price as u8 + 1))));
        world.run_for(50 * MS);
    }
    assert_landed(&mut world, &calls);
    // Fetching a request that was dropped takes another round trip of 80 ms.
    let history = world.get_history();
    for landing in &history.ledger.landings {
        let latency_us = landing.arrived_us - history.intents[&landing.transaction.key].calls[0].started_us;
        assert!(latency_us < 130 * MS, "latency_us={latency_us}");
    }
}

#[test]
fn executor_that_hears_nobody_does_not_keep_a_tie_open() {
    let mut world = start_global_world();
    world.apply_fault(FaultKind::Partition { is_one_way: true }.with_targets([A, C, D, E]));
    assert_tie_is_broken(&mut world, [E, C], 70 * MS, 3_000);
}

#[test]
fn stalled_disk_does_not_keep_a_tie_open_until_the_bytes_expire() {
    let mut world = start_global_world();
    world.apply_fault(FaultKind::SlowDisk { delay_us: 4 * SECOND }.with_targets([B]));
    assert_tie_is_broken(&mut world, [E, C], 70 * MS, 20_000);
}

#[test]
fn dead_executor_does_not_keep_a_tie_open_while_all_others_are_slow() {
    let slow_disks = FaultKind::SlowDisk { delay_us: 60 * MS }.with_targets(ALL);
    let create_delay = |delay_us| FaultKind::Delay { delay_us, jitter_us: 0 }.with_targets([C, D]);
    for (fault, window_ms) in [(slow_disks, 2_000), (create_delay(60 * MS), 2_000), (create_delay(30 * MS), 400)] {
        let mut world = start_global_world();
        world.apply_fault(fault);
        world.apply_fault(FaultKind::Kill.with_targets([E]));
        assert_tie_is_broken(&mut world, [A, C], 0, window_ms);
    }
}

#[test]
fn dead_executor_does_not_keep_a_tie_open_while_a_link_between_two_others_is_cut() {
    for (dead, [first, second], ingresses, interval_us) in [(E, [A, B], [C, D], 0), (A, [B, E], [C, D], 0)] {
        let mut world = start_global_world();
        world.apply_fault(FaultKind::Kill.with_targets([dead]));
        world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[second]) }.with_targets([first]));
        assert_tie_is_broken(&mut world, ingresses, interval_us, 400);
    }
}

/// Gives each of `ingresses` another request for each of ten ids at once.
fn assert_collisions_land(world: &mut World, ingresses: &[ExecutorIndex], window_ms: u64) {
    world.run_for(2 * SECOND);
    let mut calls = Vec::new();
    for intent_number in 0..10 {
        for (&ingress, price) in ingresses.iter().zip(1..) {
            calls.push(world.fire_trigger(&Trigger { window_ms, ..create_rival(intent_number, ingress, price) }));
        }
        world.run_for(25 * MS);
    }
    world.run_for(window_ms * MS);
    assert_landed(world, &calls);
}

#[test]
fn cut_link_between_two_regions_does_not_keep_a_tie_of_three_requests_open() {
    for (first, second) in [(&[A, B][..], &[C, D][..]), (&[A, B], &[E]), (&[C, D], &[E])] {
        let mut world = start_global_world();
        world.apply_fault(FaultKind::LinkPartition { peers: to_set(second) }.with_targets(first.iter().copied()));
        assert_collisions_land(&mut world, &[A, C, E], 2_500);
    }
}

#[test]
fn stopped_executor_does_not_keep_a_tie_open() {
    for (stopped, dead, ingresses) in
        [(&[A][..], &[C][..], [B, D, E]), (&[A, C], &[], [B, D, E]), (&[A], &[], [B, C, E])]
    {
        let mut world = start_global_world();
        world.apply_fault(FaultKind::Kill.with_targets(dead.iter().copied()));
        world.apply_fault(FaultKind::EmergencyStop.with_targets(stopped.iter().copied()));
        assert_collisions_land(&mut world, &ingresses, 2_500);
    }
}

/// The second ingress's request reaches the first from a client, and only later from the peer.
#[test]
fn request_that_a_client_and_a_peer_have_both_sent_ranks_equally_at_all_voters() {
    let mut world = start_world(Settings::new(1, create_topology(&[1; 3], |_, _| 80)));
    world.apply_fault(FaultKind::Kill.with_targets([C]));
    world.run_for(2 * SECOND);
    let mut calls = Vec::new();
    for intent_number in (0..40).step_by(2) {
        let create_request = |ingress, price| Trigger {
            window_ms: 2_500,
            region_index: ingress,
            ..create_rival(intent_number, ingress, price)
        };
        calls.extend([(A, 1), (B, 2)].map(|(ingress, price)| world.fire_trigger(&create_request(ingress, price))));
        world.run_for(20 * MS);
        calls.push(world.fire_trigger(&Trigger { pin: Pin::First { is_unchanged: false }, ..create_request(A, 2) }));
    }
    assert_landed(&mut world, &calls);
}

/// The first version keeps its votes and cannot land yet, because the other executors hear nothing.
#[test]
fn executor_signs_no_rival_while_the_version_of_its_vote_can_land() {
    let mut world = start_world(create_settings());
    let loss = drop_messages(&mut world, &[A, B], &[C, D, E]);
    let mut calls = vec![world.fire_trigger(&Trigger { window_ms: 1_200, ..create_rival(0, A, 1) })];
    world.run_for(50 * MS);
    let signature_count = world.get_history().work.signature_count;
    assert_eq!((find_voters(&world), signature_count), (to_set(&[A, B]), 2));
    for (ingress, price) in [(A, 2), (B, 3)] {
        calls.push(world.fire_trigger(&Trigger { window_ms: 1_200, ..create_rival(0, ingress, price) }));
    }
    world.run_for(100 * MS);
    assert_eq!(world.get_history().work.signature_count, signature_count);
    world.undo_fault(loss);
    assert_landed(&mut world, &calls);
}
