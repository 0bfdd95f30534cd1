//! Damage beside intents whose keys all have one index hash.

use quorate_simulator::{FaultKind, MS, SECOND, Settings, Trigger, World, create_topology};
use quorate_types::{ExecutorIndex, IntentKey, RequestFlags};

use crate::fixture::*;

fn create_colliding_trigger(intent_number: u64, ingress: ExecutorIndex) -> Trigger {
    Trigger { intent_number, hash_bit_count: Some(0), ..create_trigger(ingress) }
}

/// Lands the intent, and runs for `duration_us`. After 10 s the checkpoints have passed it, and no log has it.
fn land_colliding_intent(world: &mut World, intent_number: u64, ingress: ExecutorIndex, duration_us: u64) -> IntentKey {
    let call = world.fire_trigger(&create_colliding_trigger(intent_number, ingress));
    assert!(await_outcome(world, call).get_signature().is_some());
    world.run_for(duration_us);
    call.key
}

fn list_keys(world: &World, index: ExecutorIndex) -> Vec<IntentKey> {
    world.list_outcomes(index).iter().map(|outcome| outcome.key).collect()
}

fn await_repair(world: &mut World) {
    assert!(world.wait_until(TIMEOUT_US, |world| world.count_damaged_outcomes() == 0), "a hash stays quarantined");
}

#[test]
fn outcome_of_another_key_ends_neither_a_quarantine_nor_an_inherited_hash() {
    let mut world = start_world(create_settings());
    let other = land_colliding_intent(&mut world, 0, A, 3 * SECOND);
    let first_outage = kill_executors(&mut world, &[E]);
    let damaged = land_colliding_intent(&mut world, 1, A, 10 * SECOND);
    kill_executors(&mut world, &[C, D]);
    let second_outage = kill_executors(&mut world, &[A, B]);
    [A, B].into_iter().for_each(|index| world.damage_outcome(index, damaged));
    [first_outage, second_outage].into_iter().for_each(|fault| world.undo_fault(fault));
    [A, B, E].into_iter().for_each(|index| await_activation(&mut world, index));
    let resends = [A, E].map(|ingress| world.fire_trigger(&create_colliding_trigger(1, ingress)));
    let other_resend = world.fire_trigger(&create_colliding_trigger(0, A));
    assert_eq!(await_outcome(&mut world, other_resend).key, other);
    world.run_for(10 * SECOND);
    assert_eq!(resends.map(|call| world.get_result(call)), [None, None]);
    let inherited_damage = &world.find_tracker(E).unwrap().get_persistent_state().inherited_damage;
    assert_eq!(inherited_damage.len(), 1);
    finish_run(&mut world);
    await_repair(&mut world);
    assert_eq!(ALL.map(|index| list_keys(&world, index)), [[other, damaged]; 5]);
}

/// A reader that has passed the damaged record would skip an outcome in its place.
#[test]
fn new_key_is_appended_and_does_not_replace_a_damaged_record() {
    let mut world = start_world(create_settings());
    let damaged = land_colliding_intent(&mut world, 0, A, 10 * SECOND);
    let outage = kill_executors(&mut world, &[A]);
    let new = land_colliding_intent(&mut world, 1, B, 10 * SECOND);
    kill_executors(&mut world, &[D, E]);
    [A, B, C].into_iter().for_each(|index| world.damage_outcome(index, damaged));
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| list_keys(world, A) == [new]));
    finish_run(&mut world);
    await_repair(&mut world);
    assert_eq!(list_keys(&world, A), [damaged, new]);
}

#[test]
fn refilled_disk_gets_the_outcome_that_is_damaged_at_its_supplier() {
    for min_gap_count in [None, Some(0)] {
        let mut world = start_world(Settings { min_history_count: Some(2), min_gap_count, ..create_settings() });
        let [other, damaged] = [0, 1].map(|number| land_colliding_intent(&mut world, number, A, 10 * SECOND));
        let isolation = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
        [A, C, D].into_iter().for_each(|index| world.damage_outcome(index, damaged));
        let outage = kill_executors(&mut world, &[B]);
        world.unmount_disk(B);
        world.undo_fault(outage);
        assert!(world.wait_until(TIMEOUT_US, |world| list_keys(world, B) == [other]));
        world.run_for(10 * SECOND);
        assert_eq!(world.count_damaged_outcomes(), 4);
        world.undo_fault(isolation);
        await_repair(&mut world);
        assert_eq!(list_keys(&world, B), [other, damaged]);
        finish_run(&mut world);
    }
}

/// No checkpoint has passed the outcome, so no store can tell its replica from that of another key.
#[test]
fn recent_outcome_with_one_intact_record_is_repaired_once_every_peer_has_replied() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::BlockLag { delay_us: 8 * SECOND }.with_targets(ALL));
    let key = land_colliding_intent(&mut world, 0, A, 3 * SECOND);
    let outage = kill_executors(&mut world, &[D]);
    [A, B, C].into_iter().for_each(|index| world.damage_outcome(index, key));
    assert!(world.wait_until(2 * SECOND, |world| [A, B, C].iter().all(|&index| list_keys(world, index) == [key])));
    let resend = world.fire_trigger(&create_colliding_trigger(0, A));
    assert_eq!(await_outcome(&mut world, resend).key, key);
    assert_eq!(world.count_damaged_outcomes(), 3);
    world.undo_fault(outage);
    await_repair(&mut world);
    finish_run(&mut world);
}

#[test]
fn outcome_that_is_damaged_everywhere_stays_quarantined_beside_an_earlier_one() {
    let mut world = start_world(create_settings());
    let [_, damaged] = [0, 1].map(|number| land_colliding_intent(&mut world, number, A, 10 * SECOND));
    ALL.into_iter().for_each(|index| world.damage_outcome(index, damaged));
    let resend = world.fire_trigger(&create_colliding_trigger(1, A));
    world.run_for(10 * SECOND);
    assert_eq!((world.count_damaged_outcomes(), world.get_result(resend)), (5, None));
}

/// A and B inherit the hash from each other, and no quorum of witnesses remains.
#[test]
fn inherited_hash_ends_without_every_peer_once_its_sources_are_repaired() {
    let mut world = start_world(create_settings());
    let key = land_colliding_intent(&mut world, 0, A, 10 * SECOND);
    let outage = kill_executors(&mut world, &[A, B, C]);
    kill_executors(&mut world, &[D, E]);
    [A, B, C].into_iter().for_each(|index| world.damage_outcome(index, key));
    ALL.into_iter().for_each(|index| world.scrub_store(index));
    world.undo_fault(outage);
    [A, B, C].into_iter().for_each(|index| await_activation(&mut world, index));
    assert_eq!(world.count_damaged_outcomes(), 6);
    world.restore_outcome(C, key);
    await_repair(&mut world);
    finish_run(&mut world);
}

/// Only A has read the landing's block. Its peers still hold the intent, beside an outcome with its hash.
#[test]
fn outcome_of_another_key_does_not_hide_an_unfinished_intent_from_the_repair() {
    let mut world = start_world(create_settings());
    land_colliding_intent(&mut world, 0, A, 10 * SECOND);
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    world.apply_fault(FaultKind::BlockLag { delay_us: 20 * SECOND }.with_targets([B, C, D, E]));
    let key = world.fire_trigger(&create_colliding_trigger(1, B)).key;
    world.run_for(30 * MS);
    drop_messages(&mut world, &[A], &[B, C, D, E]);
    world.run_for(3 * SECOND);
    assert_eq!(ALL.map(|index| list_keys(&world, index).len()), [2, 1, 1, 1, 1]);
    world.damage_outcome(A, key);
    world.run_for(5 * SECOND);
    assert_eq!(world.count_damaged_outcomes(), 1);
    finish_run(&mut world);
    await_repair(&mut world);
}

/// Only B and E have the second outcome, so C and D settle its hash without supplying it again.
#[test]
fn replica_that_is_damaged_again_during_a_round_keeps_its_record() {
    let mut world = start_world(Settings::new(1, create_topology(&[1; 5], |_, _| 200)));
    world.apply_fault(FaultKind::BlockLag { delay_us: 15 * SECOND }.with_targets(ALL));
    let first = world.fire_trigger(&Trigger { window_ms: 1_000, ..create_colliding_trigger(0, A) }).key;
    world.run_for(2 * SECOND);
    drop_messages(&mut world, &[A, B, E], &[C, D]);
    let second = world.fire_trigger(&Trigger { window_ms: 1_000, ..create_colliding_trigger(1, A) }).key;
    world.run_for(3 * SECOND);
    assert_eq!(ALL.map(|index| list_keys(&world, index).len()), [2, 2, 1, 1, 2]);
    world.damage_outcome(A, first);
    world.scrub_store(A);
    assert!(world.wait_until(2 * SECOND, |world| list_keys(world, A) == [second, first]));
    world.run_for(100 * MS);
    world.damage_outcome(A, second);
    world.run_for(4 * SECOND);
    assert!(list_keys(&world, A).contains(&second), "the repair has dropped the record");
}

/// A asks its peers in turn. In some runs B has replied when it gets the only intact record, and E has not when it loses that.
#[test]
fn only_intact_record_that_moves_during_a_round_is_not_missed() {
    for delay_ms in (300..1_400).step_by(200) {
        let mut world = start_world(Settings::new(1, create_topology(&[1; 5], |_, _| 200)));
        let create_trigger = |number| Trigger { window_ms: 1_000, ..create_colliding_trigger(number, A) };
        let [moved, _] = [0, 1].map(|number| {
            let key = world.fire_trigger(&create_trigger(number)).key;
            world.run_for(10 * SECOND);
            key
        });
        world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[E]) }.with_targets([B, C, D]));
        for index in [A, B, C, D] {
            world.damage_outcome(index, moved);
            world.scrub_store(index);
        }
        world.run_for(delay_ms * MS);
        world.restore_outcome(B, moved);
        world.damage_outcome(E, moved);
        world.run_for(10 * SECOND);
        assert!(list_keys(&world, A).contains(&moved), "delay_ms={delay_ms}: the repair has dropped the record");
    }
}

/// The store has dropped the slot-bound outcome, so that one cannot be its damaged record.
#[test]
fn expired_replica_does_not_replace_a_damaged_record() {
    let mut world =
        start_world(Settings { retention_slots: Some(20), archiving_executors: to_set(&[B]), ..create_settings() });
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    let expired = world.fire_trigger(&Trigger { flags, ..create_colliding_trigger(0, A) }).key;
    let damaged = land_colliding_intent(&mut world, 1, A, 15 * SECOND);
    assert_eq!((list_keys(&world, A), list_keys(&world, B).len()), (vec![damaged], 2));
    kill_executors(&mut world, &[D, E]);
    [A, B, C].into_iter().for_each(|index| world.damage_outcome(index, damaged));
    assert!(world.wait_until(TIMEOUT_US, |world| list_keys(world, A) == [expired]));
    assert_eq!(world.count_damaged_outcomes(), 3);
}

/// No executor can vote on the second key, or store it from a peer, while its hash is quarantined.
#[test]
fn landing_whose_hash_is_quarantined_everywhere_is_stored_from_its_block() {
    let mut world = start_world(create_settings());
    let damaged = land_colliding_intent(&mut world, 0, A, 10 * SECOND);
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    let outage = kill_executors(&mut world, &[E]);
    world.apply_fault(FaultKind::BlockLag { delay_us: SECOND }.with_targets(ALL));
    let call = world.fire_trigger(&create_colliding_trigger(1, A));
    world.run_for(100 * MS);
    [A, B, C, D].into_iter().for_each(|index| world.damage_outcome(index, damaged));
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    world.undo_fault(outage);
    await_repair(&mut world);
    finish_run(&mut world);
}

/// Three such records cannot be told from those of one outcome that is damaged on every disk that has it.
#[test]
#[should_panic(expected = "a hash stays quarantined")]
fn known_issue_expired_outcomes_with_one_hash_stay_quarantined_on_three_disks() {
    let mut world = start_world(Settings { retention_slots: Some(20), ..create_settings() });
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    let keys = [0, 1].map(|number| world.fire_trigger(&Trigger { flags, ..create_colliding_trigger(number, A) }).key);
    world.run_for(4 * SECOND);
    let mut partitions = Vec::new();
    for (targets, damaged, dropped) in [(&[A, B][..], keys[0], keys[1]), (&[C], keys[1], keys[0])] {
        let peers = to_set(&ALL) - to_set(targets);
        partitions.push(world.apply_fault(FaultKind::LinkPartition { peers }.with_targets(targets.iter().copied())));
        for &index in targets {
            // The retention drops the other outcome before a read finds the damage.
            world.lose_outcome(index, dropped);
            world.damage_outcome(index, damaged);
        }
    }
    world.run_for(15 * SECOND);
    assert_eq!(world.count_damaged_outcomes(), 3);
    partitions.into_iter().for_each(|fault| world.undo_fault(fault));
    await_repair(&mut world);
}

/// Beyond the fault model. The later record cannot be told from a replica that a repair has appended.
#[test]
#[should_panic(expected = "has landed twice")]
fn known_issue_outcome_that_every_disk_has_lost_is_forgotten_if_a_later_one_has_its_hash() {
    let mut world = start_world(create_settings());
    let [lost, _] = [0, 1].map(|number| land_colliding_intent(&mut world, number, A, 10 * SECOND));
    ALL.into_iter().for_each(|index| world.damage_outcome(index, lost));
    ALL.into_iter().for_each(|index| world.scrub_store(index));
    world.run_for(15 * SECOND);
    world.fire_trigger(&create_colliding_trigger(0, A));
    world.run_for(5 * SECOND);
    assert_eq!(world.get_history().iter_landings(lost).count(), 1, "the id has landed twice");
}
