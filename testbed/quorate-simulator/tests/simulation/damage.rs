//! Damaged outcomes, and the refill of an empty disk.

mod hash_collisions;
mod silent_loss;

use quorate_simulator::{FaultId, FaultKind, MS, SECOND, Settings, Trigger, World, create_topology};
use quorate_types::{Answer, ExecutorIndex, ExecutorSet, Outcome, Priority, RequestFlags};
use quorate_wire::Phase;

use crate::fixture::*;

/// Lands the intents numbered from 0 to `count`, and waits until every store has synced them.
fn land_intents(world: &mut World, count: u64) -> Vec<Outcome> {
    let calls: Vec<_> =
        (0..count).map(|intent_number| world.fire_trigger(&Trigger { intent_number, ..create_trigger(A) })).collect();
    let outcomes: Vec<_> = calls.into_iter().map(|call| await_outcome(world, call)).collect();
    assert!(outcomes.iter().all(|outcome| outcome.get_signature().is_some()));
    world.run_for(3 * SECOND);
    outcomes
}

fn check_answers(world: &mut World, outcomes: &[Outcome]) {
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_ready() && world.count_damaged_outcomes() == 0));
    for (intent_number, expected) in (0..).zip(outcomes) {
        for index in ALL {
            let call = world.fire_trigger(&Trigger { intent_number, ..create_trigger(index) });
            assert_eq!(await_outcome(world, call).status, expected.status);
        }
    }
    finish_run(world);
}

#[test]
fn three_damaged_disks_are_repaired_without_a_restart() {
    let mut world = start_world(create_settings());
    let outcomes = land_intents(&mut world, 3);
    [A, B, C].into_iter().for_each(|index| world.damage_outcome(index, outcomes[index].key));
    let call = world.fire_trigger(&Trigger { is_query: true, ..create_trigger(A) });
    assert_eq!(await_outcome(&mut world, call).status, outcomes[0].status);
    assert!(!world.wait_until(5 * SECOND, |world| !world.is_ready()));
    check_answers(&mut world, &outcomes);
}

#[test]
fn cold_start_repairs_every_disk_and_serves_an_empty_one() {
    let mut world = start_world(create_settings());
    let outcomes = land_intents(&mut world, 5);
    let outage = world.apply_fault(FaultKind::Kill.with_targets(ALL));
    restart_executor(&mut world, E, FaultKind::Wipe);
    ALL.into_iter().for_each(|index| world.damage_outcome(index, outcomes[index].key));
    world.undo_fault(outage);
    check_answers(&mut world, &outcomes);
}

#[test]
fn majority_with_one_damaged_outcome_neither_votes_nor_denies_it() {
    let mut world = start_world(create_settings());
    let outcomes = land_intents(&mut world, 1);
    world.run_for(10 * SECOND);
    let outage = world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    [A, B, C].into_iter().for_each(|index| world.damage_outcome(index, get_key()));
    let calls = [false, true].map(|is_query| world.fire_trigger(&Trigger { is_query, ..create_trigger(A) }));
    world.run_for(10 * SECOND);
    assert_eq!((count_landings(&world), calls.map(|call| world.get_result(call))), (1, [None, None]));
    let call = world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(B) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    world.undo_fault(outage);
    check_answers(&mut world, &outcomes);
}

#[test]
fn damaged_outcome_past_the_peers_retention_is_dropped() {
    let mut world = start_world(Settings { retention_slots: Some(20), ..create_settings() });
    let trigger =
        Trigger { flags: RequestFlags { is_slot_bound: true, ..RequestFlags::default() }, ..create_trigger(A) };
    let call = world.fire_trigger(&trigger);
    let key = await_outcome(&mut world, call).key;
    world.run_for(3 * SECOND);
    let outage = world.apply_fault(FaultKind::Kill.with_targets([A]));
    world.damage_outcome(A, key);
    assert!(
        world.wait_until(TIMEOUT_US, |world| [B, C, D, E].iter().all(|&peer| world.list_outcomes(peer).is_empty()))
    );
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    world.undo_fault(outage);
    world.run_for(10 * SECOND);
    assert_eq!(world.count_damaged_outcomes(), 1, "two peers are no quorum");
    world.undo_fault(partition);
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_ready() && world.count_damaged_outcomes() == 0));
    let call = world.fire_trigger(&trigger);
    finish_run(&mut world);
    assert_eq!(world.get_result(call), Some(Answer::OutsideRetention));
}

/// Lands a slot-bound id, and damages its records at `targets` until the others have dropped theirs.
fn damage_copies_until_expiry(targets: &[ExecutorIndex]) {
    let mut world = start_world(Settings { retention_slots: Some(20), ..create_settings() });
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    let call = world.fire_trigger(&Trigger { flags, ..create_trigger(A) });
    let key = await_outcome(&mut world, call).key;
    world.run_for(3 * SECOND);
    let peers = to_set(&ALL) - to_set(targets);
    let partition = world.apply_fault(FaultKind::LinkPartition { peers }.with_targets(targets.iter().copied()));
    targets.iter().for_each(|&index| world.damage_outcome(index, key));
    world.run_for(15 * SECOND);
    assert!(world.list_outcomes(E).is_empty());
    assert_eq!(world.count_damaged_outcomes(), targets.len());
    world.undo_fault(partition);
    assert!(world.wait_until(TIMEOUT_US, |world| world.count_damaged_outcomes() == 0), "the records stay quarantined");
}

#[test]
fn expired_outcome_that_is_damaged_on_two_disks_is_dropped() {
    damage_copies_until_expiry(&[A, B]);
}

/// See `bug-expired-outcome-on-three-damaged-disks.md`.
#[test]
#[should_panic(expected = "the records stay quarantined")]
fn known_issue_expired_outcome_that_is_damaged_on_three_disks_stays_quarantined() {
    damage_copies_until_expiry(&[A, B, C]);
}

#[test]
fn interrupted_copy_resumes_after_a_restart() {
    let mut world = start_world(create_settings());
    let outcomes = land_intents(&mut world, 10);
    restart_executor(&mut world, A, FaultKind::Wipe);
    let get_copied_count =
        |world: &World| world.find_tracker(A).unwrap().get_persistent_state().coverage.positions[B].outcome_count;
    // Its other sources sync their logs before they reply, so B is first.
    let delay = world.apply_fault(FaultKind::SlowDisk { delay_us: 500 * MS }.with_targets([C, D, E]));
    assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(A).len() == 10));
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[C, D, E]) }.with_targets([A]));
    world.run_for(3 * SECOND);
    assert!(!world.find_active_executors().contains(A));
    restart_executor(&mut world, A, FaultKind::PowerLoss);
    assert_eq!((get_copied_count(&world), world.list_outcomes(A).len()), (10, 10));
    [delay, partition].into_iter().for_each(|fault| world.undo_fault(fault));
    check_answers(&mut world, &outcomes);
}

/// Returns a cluster in which A has a damaged outcome that B and C no longer retain, and the outage of D and E.
/// A refusal, unlike a landing, cannot be repaired from a peer that reads the blocks again.
fn damage_expired_outcome(is_refusal: bool) -> (World, FaultId) {
    damage_expired_outcomes(1, is_refusal)
}

fn damage_expired_outcomes(count: u64, is_refusal: bool) -> (World, FaultId) {
    let settings = create_settings();
    let (retention_slots, slot_us) = (settings.lifetime_slots + 20, settings.slot_us);
    let mut world = start_world(Settings { retention_slots: Some(retention_slots), ..settings });
    let outage = world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    world.run_for(SECOND);
    let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: f64::from(is_refusal) }.with_targets(ALL));
    let triggers =
        Vec::from_iter((0..count).map(|intent_number| Trigger { intent_number, flags, ..create_trigger(A) }));
    for call in Vec::from_iter(triggers.iter().map(|trigger| world.fire_trigger(trigger))) {
        assert_eq!(await_outcome(&mut world, call).get_signature().is_none(), is_refusal);
    }
    world.undo_fault(failure);
    world.run_for(2 * SECOND);
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[B, C]) }.with_targets([A]));
    triggers.iter().for_each(|trigger| world.damage_outcome(A, trigger.get_key()));
    world.run_for(retention_slots * slot_us + 10 * SECOND);
    world.undo_fault(partition);
    world.run_for(5 * SECOND);
    assert_eq!(world.count_damaged_outcomes() as u64, count);
    (world, outage)
}

#[test]
fn two_executors_recover_although_a_source_has_a_damaged_outcome_past_the_retention() {
    for is_refusal in [false, true] {
        let (mut world, outage) = damage_expired_outcome(is_refusal);
        world.undo_fault(outage);
        assert!(world.wait_until(TIMEOUT_US, |world| world.is_ready() && world.count_damaged_outcomes() == 0));
        finish_run(&mut world);
    }
}

#[test]
fn recovering_peer_does_not_prove_an_outcome_absent_while_another_peer_is_down() {
    let (mut world, outage) = damage_expired_outcome(true);
    world.apply_fault(FaultKind::Kill.with_targets([E]));
    world.undo_fault(outage);
    // B and C are two witnesses. D would be the third, but its slow disk keeps it in recovery.
    let slow_disk = world.apply_fault(FaultKind::SlowDisk { delay_us: 4 * SECOND }.with_targets([D]));
    let is_recovering = |world: &World| world.find_tracker(D).unwrap().get_phase() == Phase::Recovering;
    assert!(world.wait_until(TIMEOUT_US, is_recovering));
    let start_us = world.get_time_us();
    while is_recovering(&world) {
        // The count includes the hash that D inherits from A.
        let inherited_count = world.find_tracker(D).unwrap().get_persistent_state().inherited_damage.len();
        assert_eq!(world.count_damaged_outcomes() - inherited_count, 1, "A has dropped its damaged record");
        assert!(world.get_time_us() < start_us + 3 * TIMEOUT_US, "D has not recovered");
        world.run_for(10 * MS);
    }
    assert!(world.get_time_us() > start_us + 3 * SECOND, "D was in recovery for too few rounds of the repair");
    world.undo_fault(slow_disk);
    finish_run(&mut world);
    assert!(world.wait_until(TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
}

/// Lands an intent that A and B learn of from its block alone. They are the nearest peers of every other executor.
fn land_intent_without_nearest_peers() -> World {
    let mut world = start_world(Settings { executors_without_audit: to_set(&[A, B]), ..create_settings() });
    let message_loss = drop_messages(&mut world, &[C, D, E], &[A, B]);
    let call = world.fire_trigger(&create_trigger(C));
    await_outcome(&mut world, call);
    world.run_for(3 * SECOND);
    world.undo_fault(message_loss);
    assert_eq!(find_detailed_stores(&world), to_set(&[C, D, E]));
    world
}

fn find_detailed_stores(world: &World) -> ExecutorSet {
    to_set(&ALL).filter(|index| world.list_outcomes(index).iter().any(|outcome| outcome.action_hash.is_some()))
}

#[test]
fn replacing_every_voter_keeps_the_details_of_a_landing() {
    let mut world = land_intent_without_nearest_peers();
    let expected = world.list_outcomes(C).remove(0);
    for index in [C, D, E] {
        restart_executor(&mut world, index, FaultKind::Wipe);
        await_activation(&mut world, index);
        let copy = world.list_outcomes(index).remove(0);
        assert_eq!((copy.action_hash, copy.details.token), (expected.action_hash, expected.details.token));
    }
    finish_run(&mut world);
}

#[test]
fn repair_keeps_the_details_of_a_landing() {
    let mut world = land_intent_without_nearest_peers();
    world.damage_outcome(C, get_key());
    assert!(world.wait_until(TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
    assert!(world.wait_until(SECOND, |world| find_detailed_stores(world) == to_set(&[C, D, E])));
}

#[test]
fn empty_disk_recovers_from_a_source_whose_damaged_outcome_has_expired() {
    let (mut world, outage) = damage_expired_outcome(false);
    world.apply_fault(FaultKind::Kill.with_targets([E]));
    world.unmount_disk(D);
    world.undo_fault(outage);
    await_activation(&mut world, D);
    finish_run(&mut world);
    assert!(world.wait_until(TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
}

/// A progress record holds at most 256 hashes.
#[test]
fn empty_disk_recovers_from_a_source_with_over_256_damaged_outcomes() {
    let (mut world, outage) = damage_expired_outcomes(300, false);
    world.apply_fault(FaultKind::Kill.with_targets([E]));
    world.unmount_disk(D);
    world.undo_fault(outage);
    await_activation(&mut world, D);
    // B and C then inherit the hashes from D, and still start without it.
    for index in [B, C] {
        restart_executor(&mut world, index, FaultKind::PowerLoss);
        await_activation(&mut world, index);
    }
    assert_eq!(world.count_damaged_outcomes(), 4 * 300);
    world.apply_fault(FaultKind::Kill.with_targets([D]));
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets([A, B, C]));
    world.undo_fault(outage);
    [A, B, C].into_iter().for_each(|index| await_activation(&mut world, index));
    finish_run(&mut world);
    // The simulator repairs only eight hashes per round.
    assert!(world.wait_until(5 * TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
}

/// A, B and E hold 300 outcomes. A's copies are damaged, B has refilled its lost disk, and E is cut off.
fn inherit_unlogged_hashes(is_refusal: bool) -> (World, Vec<Trigger>) {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([C, D]));
    world.apply_fault(FaultKind::OmittedLandings.with_targets([C, D]));
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: f64::from(is_refusal) }.with_targets(ALL));
    let triggers = Vec::from_iter((0..300).map(|intent_number| Trigger { intent_number, ..create_trigger(A) }));
    for call in Vec::from_iter(triggers.iter().map(|trigger| world.fire_trigger(trigger))) {
        assert_eq!(await_outcome(&mut world, call).get_signature().is_none(), is_refusal);
    }
    world.run_for(3 * SECOND);
    let outage = world.apply_fault(FaultKind::Kill.with_targets([B]));
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    world.unmount_disk(B);
    triggers.iter().for_each(|trigger| world.damage_outcome(A, trigger.get_key()));
    [failure, partition, outage].into_iter().for_each(|fault| world.undo_fault(fault));
    await_activation(&mut world, B);
    world.run_for(3 * SECOND);
    (world, triggers)
}

#[test]
fn restart_forgets_no_hash_that_the_log_lacks() {
    for (is_refusal, is_source_down) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, triggers) = inherit_unlogged_hashes(is_refusal);
        world.apply_fault(FaultKind::Kill.with_targets(is_source_down.then_some(A)));
        restart_executor(&mut world, B, FaultKind::PowerLoss);
        world.run_for(10 * SECOND);
        assert_eq!(world.find_active_executors().contains(B), !(is_source_down && is_refusal));
        for trigger in &triggers {
            world.fire_trigger(&Trigger { executors: Some(to_set(&[C])), ..*trigger });
        }
        world.run_for(SECOND);
        finish_run(&mut world);
        assert!(world.wait_until(TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
        assert_eq!(world.list_outcomes(B).len(), triggers.len());
        // Once the hashes are resolved, B's disk counts in a cold start again.
        world.run_for(SECOND);
        world.apply_fault(FaultKind::Kill.with_targets([A, E]));
        restart_executor(&mut world, B, FaultKind::PowerLoss);
        await_activation(&mut world, B);
    }
}

#[test]
#[should_panic(expected = "the refilled disk waits")]
fn known_issue_refilled_disk_with_unlogged_hashes_does_not_count_in_a_cold_start() {
    let (mut world, _) = inherit_unlogged_hashes(true);
    world.apply_fault(FaultKind::Kill.with_targets([A]));
    restart_executor(&mut world, B, FaultKind::PowerLoss);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_active_executors().contains(B)), "the refilled disk waits");
}

#[test]
fn restart_copies_the_repaired_landings_whose_hashes_the_log_lacks() {
    let (mut world, triggers) = inherit_unlogged_hashes(false);
    world.undo_all_faults();
    let outage = world.apply_fault(FaultKind::Kill.with_targets([B]));
    assert!(world.wait_until(5 * TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
    world.undo_fault(outage);
    await_activation(&mut world, B);
    assert_eq!(world.list_outcomes(B).len(), triggers.len());
    finish_run(&mut world);
}

/// A, B and E hold a refusal. A's copy is damaged, B loses its disk, and E is down.
#[test]
fn empty_disk_neither_votes_on_nor_witnesses_the_absence_of_a_damaged_refusal() {
    let mut world = start_world(create_settings());
    let first_outage = world.apply_fault(FaultKind::Kill.with_targets([C, D]));
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&create_trigger(A));
    let refusal = await_outcome(&mut world, call);
    world.run_for(3 * SECOND);
    world.undo_fault(failure);
    let outage = world.apply_fault(FaultKind::Kill.with_targets([B, E]));
    world.unmount_disk(B);
    world.damage_outcome(A, get_key());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    [first_outage, outage].into_iter().for_each(|fault| world.undo_fault(fault));
    await_activation(&mut world, B);
    restart_executor(&mut world, B, FaultKind::PowerLoss);
    await_activation(&mut world, B);
    world.run_for(5 * SECOND);
    let calls = [B, C].map(|ingress| world.fire_trigger(&create_trigger(ingress)));
    world.run_for(SECOND);
    assert!(!find_voters(&world).contains(C) && count_landings(&world) == 0);
    world.undo_fault(partition);
    assert_eq!(calls.map(|call| await_outcome(&mut world, call).status), [refusal.status; 2]);
    finish_run(&mut world);
    assert!(world.wait_until(TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
}

#[test]
fn repair_continues_after_the_records_that_it_cannot_resolve() {
    let mut world = start_world(Settings { retention_slots: Some(20), ..create_settings() });
    let mut keys = Vec::new();
    for intent_number in 0..=20 {
        let flags = RequestFlags { is_slot_bound: intent_number < 20, is_dry_run: false, priority: Priority::Normal };
        let call = world.fire_trigger(&Trigger { intent_number, flags, ..create_trigger(A) });
        keys.push(await_outcome(&mut world, call).key);
    }
    world.run_for(2 * SECOND);
    let outage = world.apply_fault(FaultKind::Kill.with_targets([A]));
    keys.into_iter().for_each(|key| world.damage_outcome(A, key));
    assert!(world.wait_until(TIMEOUT_US, |world| [B, C].iter().all(|&peer| world.list_outcomes(peer).len() == 1)));
    world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(A).len() == 1));
    finish_run(&mut world);
}

#[test]
fn damaged_outcome_is_repaired_from_the_log_without_any_peer() {
    let mut world = start_world(create_settings());
    let call = world.fire_trigger(&create_trigger(A));
    let outcome = await_outcome(&mut world, call);
    while world.count_damaged_outcomes() == 0 {
        world.run_for(10 * MS);
        world.damage_outcome(A, outcome.key);
    }
    world.apply_fault(FaultKind::Kill.with_targets([B, C, D, E]));
    restart_executor(&mut world, A, FaultKind::Kill);
    assert!(world.wait_until(SECOND, |world| world.list_outcomes(A).len() == 1));
    finish_run(&mut world);
}

#[test]
fn new_disks_get_the_details_that_only_a_paused_executor_has() {
    let mut world = land_intent_without_nearest_peers();
    [C, D].into_iter().for_each(|index| restart_executor(&mut world, index, FaultKind::Wipe));
    let is_rebuilding = |world: &World, index| world.find_tracker(index).unwrap().get_phase() == Phase::Rebuilding;
    assert!(world.wait_until(SECOND, |world| is_rebuilding(world, C) && is_rebuilding(world, D)));
    let pause = world.apply_fault(FaultKind::Pause.with_targets([E]));
    world.run_for(8 * SECOND);
    world.undo_fault(pause);
    assert!(world.wait_until(TIMEOUT_US, |world| find_detailed_stores(world) == to_set(&[C, D, E])));
    finish_run(&mut world);
}

/// Neither new disk can witness that no refusal is lost, so the id stays quarantined. It blocks nothing else.
#[test]
fn two_empty_disks_recover_beside_a_damaged_outcome_that_has_expired() {
    let (mut world, outage) = damage_expired_outcome(false);
    [D, E].into_iter().for_each(|index| _ = world.unmount_disk(index));
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    let call = world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(D) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn voter_that_inherits_a_damaged_landing_keeps_its_details() {
    let mut world = start_world(Settings { executors_without_audit: to_set(&[A, B]), ..create_settings() });
    drop_messages(&mut world, &[C, D, E], &[A, B]);
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    world.apply_fault(FaultKind::BlockLag { delay_us: SECOND }.with_targets([C, D, E]));
    world.fire_trigger(&create_trigger(C));
    assert!(world.wait_until(TIMEOUT_US, |world| count_landings(world) == 1));
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets([C, D, E]));
    world.run_for(3 * SECOND);
    [A, B].into_iter().for_each(|index| world.damage_outcome(index, get_key()));
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    assert!(world.wait_until(TIMEOUT_US, |world| find_detailed_stores(world) - to_set(&[A, B]) == to_set(&[C, D, E])));
}

/// The record is intact while B, C and D reply to the repair, and damaged again while the repair waits for E.
#[test]
fn repair_does_not_drop_a_record_that_is_damaged_twice() {
    let mut world = start_world(Settings::new(1, create_topology(&[1; 5], |_, _| 200)));
    let call = world.fire_trigger(&Trigger { window_ms: 2_000, ..create_trigger(A) });
    let expected = await_outcome(&mut world, call).status;
    world.run_for(6 * SECOND);
    world.apply_fault(FaultKind::Pause.with_targets([E]));
    world.damage_outcome(A, get_key());
    world.scrub_store(A);
    world.run_for(150 * MS);
    assert_eq!(world.count_damaged_outcomes(), 1);
    world.restore_outcome(A, get_key());
    world.run_for(3 * SECOND);
    world.damage_outcome(A, get_key());
    world.run_for(3 * SECOND);
    assert_eq!(world.list_outcomes(A).len() + world.count_damaged_outcomes(), 1, "the repair has dropped the record");
    let call = world.fire_trigger(&Trigger { is_query: true, ..create_trigger(A) });
    assert_eq!(await_outcome(&mut world, call).status, expected);
    finish_run(&mut world);
}

/// A round of the simulator's repair has 8 records, so the last of these would wait for over 5 s.
#[test]
fn repair_takes_the_record_that_a_call_needs_first() {
    let mut world = start_world(create_settings());
    let outcomes = land_intents(&mut world, 400);
    world.run_for(3 * SECOND);
    let last_key = world.list_outcomes(A).last().unwrap().key;
    outcomes.iter().for_each(|outcome| world.damage_outcome(A, outcome.key));
    world.scrub_store(A);
    let intent_number = outcomes.iter().position(|outcome| outcome.key == last_key).unwrap() as u64;
    world.fire_trigger(&Trigger { intent_number, is_query: true, ..create_trigger(A) });
    assert!(world.wait_until(SECOND, |world| world.list_outcomes(A).iter().any(|outcome| outcome.key == last_key)));
    assert!(world.count_damaged_outcomes() > 200);
    finish_run(&mut world);
}

/// A round of the simulator's repair has 8 inherited hashes, so all 300 would take over 3.7 s.
#[test]
fn repair_ends_the_quarantine_of_the_inherited_hashes_that_calls_need_first() {
    let (mut world, triggers) = inherit_unlogged_hashes(true);
    let to_query = |trigger: &Trigger| Trigger { executors: Some(to_set(&[B])), is_query: true, ..*trigger };
    let calls = Vec::from_iter(triggers.iter().map(|trigger| world.fire_trigger(&to_query(trigger))));
    world.run_for(SECOND);
    assert!(calls.iter().all(|&call| world.get_result(call).is_none()));
    world.undo_all_faults();
    assert!(world.wait_until(3 * SECOND, |world| calls.iter().all(|&call| world.get_result(call).is_some())));
    finish_run(&mut world);
}

/// B inherits the hashes from A, and gets provisional replicas from C and D. E supplies the requests before the repair has
/// resolved all hashes.
#[test]
fn audit_completes_a_landing_whose_hash_is_still_inherited() {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([C, D]));
    let outcomes = land_intents(&mut world, 600);
    world.run_for(3 * SECOND);
    let wipe = world.apply_fault(FaultKind::Wipe.with_targets([B]));
    let isolation = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    outcomes.iter().for_each(|outcome| world.damage_outcome(A, outcome.key));
    [partition, wipe].into_iter().for_each(|fault| world.undo_fault(fault));
    await_activation(&mut world, B);
    world.undo_fault(isolation);
    assert!(world.wait_until(3 * TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
    world.run_for(5 * SECOND);
    for index in ALL {
        let final_count = world.list_outcomes(index).iter().filter(|outcome| !outcome.is_provisional).count();
        assert_eq!(final_count, outcomes.len(), "index={index}");
    }
    finish_run(&mut world);
}

/// Without `idle_s`, the checkpoint has not passed the damaged records. See `bug-damaged-tail-blocks-all-exports.md`.
#[test]
#[should_panic(expected = "checkpoints stand still: idle_s=0")]
fn known_issue_damaged_newest_records_of_one_disk_stop_the_checkpoints_while_an_executor_is_down() {
    for idle_s in [8, 0] {
        let (mut world, live) = (start_world(create_settings()), [A, B, C, D]);
        kill_executors(&mut world, &[E]);
        let mut keys = Vec::new();
        for intent_number in 0..40 {
            keys.push(world.fire_trigger(&Trigger { intent_number, is_abandoned: true, ..create_trigger(A) }).key);
            world.run_for(100 * MS);
        }
        world.run_for(idle_s * SECOND);
        let outage = kill_executors(&mut world, &live);
        keys[15..].iter().for_each(|&key| world.damage_outcome(A, key));
        world.undo_fault(outage);
        live.into_iter().for_each(|index| await_activation(&mut world, index));
        let slot = world.get_history().ledger.get_newest_slot(world.get_time_us());
        world.run_for(60 * SECOND);
        let stalled = to_set(&live).filter(|index| world.find_node_state(index).unwrap().checkpoint.slot <= slot);
        let damaged_count = world.count_damaged_outcomes();
        assert!(
            stalled.is_empty(),
            "checkpoints stand still: idle_s={idle_s} {stalled:?} damaged_count={damaged_count}"
        );
    }
}
