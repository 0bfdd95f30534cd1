//! Epoch records, the fence, the in-sync set, and the starts that rest on them.

use quorate_membership::RecoveryWait;
use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, StopEvent, Trigger, World};
use quorate_types::{Answer, ExecutorIndex, ExecutorSet};
use quorate_wire::Condition;

use crate::fixture::*;

/// Counts the epoch records. A marker's memo starts with another version.
fn count_records(world: &World) -> usize {
    world.get_history().ledger.records.iter().filter(|landed| landed.record.memo[0] == 1).count()
}

/// Returns how long `index` takes to become active.
fn measure_start_us(world: &mut World, index: ExecutorIndex) -> u64 {
    let start_us = world.get_time_us();
    await_activation(world, index);
    world.get_time_us() - start_us
}

fn has_final_stop(world: &World) -> bool {
    world.get_history().stop_events.iter().any(|event| matches!(event.2, StopEvent::Final { .. }))
}

#[test]
fn start_with_every_peer_needs_no_record() {
    let mut world = start_world(create_settings());
    for (targets, kind) in [(&[A][..], FaultKind::Wipe), (&ALL, FaultKind::PowerLoss)] {
        let fault = world.apply_fault(kind.with_targets(targets.iter().copied()));
        world.undo_fault(fault);
        let start_us = measure_start_us(&mut world, A);
        assert!(start_us < 500 * MS, "start_us={start_us}");
        world.await_quiescence().unwrap();
    }
    assert_eq!(count_records(&world), 0);
}

#[test]
fn start_beside_three_peers_needs_one_record_and_beside_two_the_expiry() {
    for (down, range_ms) in [(&[E][..], 0..1_000), (&[D, E], 6_000..7_000)] {
        let mut world = start_world(create_settings());
        kill_executors(&mut world, down);
        restart_executor(&mut world, A, FaultKind::Kill);
        let start_ms = measure_start_us(&mut world, A) / MS;
        assert!(range_ms.contains(&start_ms), "down={down:?}, start_ms={start_ms}");
        assert_eq!((count_records(&world), get_members(&world, A)), (1, to_set(&ALL)));
        world.run_for(100 * MS);
        land_intent(&mut world, A, 0);
        finish_run(&mut world);
    }
}

#[test]
fn start_without_a_peer_waits_for_the_record_payer() {
    let mut world = start_world(create_settings());
    let unfunded = world.apply_fault(FaultKind::UnfundedRecordPayer.with_targets(ALL));
    kill_executors(&mut world, &[E]);
    restart_executor(&mut world, A, FaultKind::Kill);
    world.run_for(20 * SECOND);
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::Record { missing: to_set(&[E]) }));
    world.undo_fault(unfunded);
    await_activation(&mut world, A);
}

#[test]
fn record_counts_only_once_a_quorum_has_followed_its_block() {
    let mut world = start_world(create_settings());
    kill_executors(&mut world, &[E]);
    let lag = world.apply_fault(FaultKind::BlockLag { delay_us: 15 * SECOND }.with_targets([B, C]));
    restart_executor(&mut world, A, FaultKind::Kill);
    world.run_for(10 * SECOND);
    assert_eq!((count_records(&world), get_wait(&world, A)), (1, Some(RecoveryWait::Record { missing: to_set(&[E]) })));
    world.undo_fault(lag);
    await_activation(&mut world, A);
}

/// Starts a clone of A beside D and E, while the original runs beside B and C.
fn split_cluster(world: &mut World) {
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[D, E]) }.with_targets([B, C]));
    world.apply_fault(FaultKind::Clone { peers: to_set(&[D, E]) }.with_targets([A]));
}

/// Sends each side its own action for a new id every 200 ms, until the clone has been active for a while.
fn fire_at_both_sides(world: &mut World) {
    for intent_number in 0..60 {
        world.fire_trigger(&Trigger { intent_number, ..create_trigger(B) });
        world.fire_trigger(&Trigger { intent_number, action: ActionKind::Instructions, ..create_trigger(D) });
        world.run_for(200 * MS);
    }
    assert!(world.is_clone_active(A));
}

#[test]
fn record_of_a_clone_ends_the_original_across_a_partition() {
    let mut world = start_world(create_settings());
    split_cluster(&mut world);
    fire_at_both_sides(&mut world);
    assert!(world.find_tracker(A).is_none(), "the original runs");
    assert!(world.get_history().ledger.landings.len() > 20);
    finish_run(&mut world);
}

#[test]
fn fence_stops_an_original_whose_side_gets_no_blocks() {
    let mut world = start_world(create_settings());
    split_cluster(&mut world);
    world.apply_fault(FaultKind::BlockLag { delay_us: 15 * SECOND }.with_targets([B, C]));
    // The clone has the conditions of A, so A's scanner must work, and its node omits the record instead.
    world.apply_fault(FaultKind::OmittedLandings.with_targets([A]));
    fire_at_both_sides(&mut world);
    assert!(world.find_tracker(A).is_some() && world.find_tracker(B).unwrap().get_view().is_fenced);
    finish_run(&mut world);
}

/// The original's side certifies an id in every slot until the fence stops it, and none of its copies arrives.
#[test]
fn clone_starts_only_after_the_last_certificate_of_the_original_has_expired() {
    let mut world = start_world(create_settings());
    split_cluster(&mut world);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([A]));
    world
        .apply_fault(FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 }.with_targets([A, B, C]));
    assert!(world.wait_until(TIMEOUT_US, |world| count_records(world) > 0));
    world.apply_fault(FaultKind::BlockLag { delay_us: 15 * SECOND }.with_targets([B, C]));
    let mut intent_count = 0;
    while !world.wait_until(200 * MS, |world| world.is_clone_active(A)) {
        world.fire_trigger(&Trigger { intent_number: intent_count, ..create_trigger(B) });
        intent_count += 1;
    }
    world.run_for(30 * MS);
    for intent_number in 0..intent_count {
        world.fire_trigger(&Trigger { intent_number, action: ActionKind::Instructions, ..create_trigger(D) });
    }
    world.run_for(SECOND);
    assert_eq!(world.get_history().ledger.landings.len() as u64, intent_count);
    finish_run(&mut world);
}

#[test]
fn side_that_misses_the_record_of_a_clone_denies_no_landing() {
    for kind in [FaultKind::LedgerPartition, FaultKind::BlockLag { delay_us: 15 * SECOND }] {
        let mut world = start_world(create_settings());
        world.apply_fault(kind.with_targets([B, C]));
        world.apply_fault(FaultKind::OmittedLandings.with_targets([A]));
        split_cluster(&mut world);
        assert!(world.wait_until(TIMEOUT_US, |world| world.is_clone_active(A)));
        world.run_for(SECOND);
        land_intent(&mut world, D, 0);
        let calls = [A, B].map(|ingress| world.fire_trigger(&Trigger { is_query: true, ..create_trigger(ingress) }));
        world.run_for(2 * SECOND);
        assert_ne!(world.get_result(calls[1]), Some(Answer::Unknown), "kind={kind:?}");
        finish_run(&mut world);
    }
}

#[test]
fn unknown_id_is_denied_with_every_peer_or_with_the_ledger() {
    for fault in [FaultKind::LedgerPartition.with_targets(ALL), FaultKind::Kill.with_targets([D, E])] {
        let mut world = start_world(create_settings());
        world.apply_fault(fault);
        world.run_for(20 * SECOND);
        let call = world.fire_trigger(&Trigger { is_query: true, ..create_trigger(A) });
        world.run_for(50 * MS);
        assert_eq!(world.get_result(call), Some(Answer::Unknown), "fault={fault:?}");
    }
}

/// Every block has a stranger's record that would supersede all executors.
#[test]
fn record_of_another_payer_changes_no_epoch() {
    let mut world = World::new(create_settings());
    world.run_for(5 * SECOND);
    for index in ALL {
        assert_eq!(world.find_tracker(index).map(|tracker| tracker.get_view().epoch_number), Some(0), "index={index}");
    }
    land_intent(&mut world, A, 0);
}

#[test]
fn expired_certificate_of_the_original_explains_no_landing_of_the_clone() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets([A, B, C]));
    split_cluster(&mut world);
    world.fire_trigger(&create_trigger(B));
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_clone_active(A)));
    world.run_for(SECOND);
    let call = world.fire_trigger(&Trigger { action: ActionKind::Instructions, ..create_trigger(D) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    world.run_for(SECOND);
    finish_run(&mut world);
}

#[test]
fn lagging_scanners_cost_no_landing_while_every_peer_is_heard() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::BlockLag { delay_us: 15 * SECOND }.with_targets(ALL));
    world.run_for(10 * SECOND);
    land_intent(&mut world, A, 0);
    finish_run(&mut world);
}

#[test]
fn silent_member_is_removed_only_for_a_refusal_and_returns_after_its_probation() {
    let mut world = start_world(create_settings());
    let outage = kill_executors(&mut world, &[E]);
    land_intent(&mut world, A, 1);
    world.run_for(20 * SECOND);
    assert_eq!(count_records(&world), 0);
    let refusal = refuse_intent(&mut world, A, 0);
    assert_eq!(get_members(&world, A), to_set(&[A, B, C, D]));
    world.undo_fault(outage);
    await_activation(&mut world, E);
    world.run_for(9 * SECOND);
    assert_eq!(get_members(&world, E), to_set(&[A, B, C, D]));
    assert!(world.wait_until(3 * SECOND, |world| world.find_tracker(E).unwrap().is_synced()));
    assert!(world.list_outcomes(E).contains(&refusal));
    finish_run(&mut world);
}

#[test]
fn removed_executor_is_a_problem_and_returns_although_it_stalls_every_two_seconds() {
    let mut world = start_world(create_settings());
    let is_reported = |world: &World| world.find_health(A).unwrap().conditions[E].contains(Condition::NotMember);
    assert!(!is_reported(&world));
    remove_members(&mut world, &[E]);
    world.run_for(500 * MS);
    assert!(is_reported(&world));
    for _ in 0..6 {
        let pause = world.apply_fault(FaultKind::Pause.with_targets([E]));
        world.run_for(300 * MS);
        world.undo_fault(pause);
        world.run_for(1_700 * MS);
    }
    assert_eq!((get_members(&world, A), is_reported(&world)), (to_set(&ALL), false));
    finish_run(&mut world);
}

/// The operator's command repeats its call until the stop is final.
#[test]
fn restart_just_before_or_after_the_end_of_a_stop_removes_no_member() {
    for restart_ms in [2_500, 4_500] {
        let mut world = start_world(create_settings());
        world.set_stopped(to_set(&ALL), true);
        let command_us = world.get_time_us();
        for _ in 0..restart_ms / 500 {
            world.run_for(500 * MS);
            world.repeat_stop(to_set(&ALL), command_us);
        }
        assert_eq!(has_final_stop(&world), restart_ms > 4_000);
        let outage = kill_executors(&mut world, &[B]);
        world.run_for(SECOND);
        world.undo_fault(outage);
        world.run_for(3 * SECOND);
        assert_eq!(get_members(&world, A), to_set(&ALL), "restart_ms={restart_ms}");
    }
}

#[test]
fn join_that_another_join_overtakes_waits_for_replies_and_not_for_members() {
    let mut world = start_world(create_settings());
    let first_partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    let second_partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D]));
    refuse_intent(&mut world, A, 0);
    world.undo_fault(first_partition);
    world.run_for(700 * MS);
    world.undo_fault(second_partition);
    world.run_for(8 * SECOND);
    world.apply_fault(FaultKind::SlowDisk { delay_us: SECOND }.with_targets([A, B, C]));
    let awaits_members = |world: &World| matches!(get_wait(world, E), Some(RecoveryWait::Members { .. }));
    assert!(!world.wait_until(12 * SECOND, awaits_members));
    assert!(world.find_tracker(E).unwrap().is_synced());
}

#[test]
fn failure_of_one_of_three_members_adds_the_others_first() {
    let mut world = start_world(create_settings());
    remove_members(&mut world, &[D, E]);
    kill_executors(&mut world, &[C]);
    refuse_intent(&mut world, A, 0);
    assert_eq!(get_members(&world, A), to_set(&[A, B, D, E]));
    finish_run(&mut world);
}

/// A, B and C refuse the id. A then starts from an earlier copy, beside D and E only.
#[test]
fn rolled_back_disk_waits_for_a_member_that_has_the_refusal() {
    let mut world = start_world(create_settings());
    let first_outage = kill_executors(&mut world, &[D, E]);
    let backup = world.take_snapshot();
    let refusal = refuse_intent(&mut world, A, 0);
    let [absence_of_b, _] = [B, C].map(|index| kill_executors(&mut world, &[index]));
    restart_executor(&mut world, A, to_rollback(backup));
    world.undo_fault(first_outage);
    world.run_for(20 * SECOND);
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::Members { missing: to_set(&[B, C]) }));
    assert_eq!(world.find_active_executors(), ExecutorSet::EMPTY);
    // Two synced disks of three members could both be stale, so it takes the third or an override.
    world.undo_fault(absence_of_b);
    world.run_for(20 * SECOND);
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::Members { missing: to_set(&[C]) }));
    world.undo_all_faults();
    await_activation(&mut world, D);
    let call = world.fire_trigger(&create_trigger(D));
    assert_eq!(await_outcome(&mut world, call), refusal);
    finish_run(&mut world);
}

#[test]
fn final_stop_survives_the_rollback_of_two_disks() {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    let backup = world.take_snapshot();
    world.set_stopped(to_set(&[A, B, C]), true);
    assert!(world.wait_until(6 * SECOND, has_final_stop));
    assert_eq!(get_members(&world, A), to_set(&[A, B, C]));
    let rollback = world.apply_fault(to_rollback(backup).with_targets([A, B]));
    [rollback, partition].into_iter().for_each(|fault| world.undo_fault(fault));
    assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    assert_eq!(world.find_stopped_executors() & to_set(&[A, B, C]), to_set(&[A, B, C]));
    // D and E adopt it when they join.
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_stopped_executors() == to_set(&ALL)));
    finish_run(&mut world);
}

#[test]
fn stop_is_final_only_after_a_delayed_copy_has_landed() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LedgerDelay { delay_us: 2 * SECOND }.with_targets(ALL));
    world.fire_trigger(&create_trigger(A));
    world.run_for(100 * MS);
    world.set_stopped(to_set(&ALL), true);
    assert!(world.wait_until(5 * SECOND, has_final_stop));
    world.run_for(5 * SECOND);
    assert_eq!(count_landings(&world), 1);
    finish_run(&mut world);
}

#[test]
fn stop_is_not_final_during_a_ledger_outage() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LedgerPartition.with_targets(ALL));
    world.set_stopped(to_set(&ALL), true);
    assert!(!world.wait_until(20 * SECOND, has_final_stop));
    assert_eq!(world.find_stopped_executors(), to_set(&ALL));
}

#[test]
fn stop_is_not_final_while_a_member_lacks_it() {
    let mut world = start_world(create_settings());
    let unfunded = world.apply_fault(FaultKind::UnfundedRecordPayer.with_targets(ALL));
    kill_executors(&mut world, &[E]);
    world.set_stopped(to_set(&[A, B, C, D]), true);
    assert!(!world.wait_until(20 * SECOND, has_final_stop));
    world.undo_fault(unfunded);
    world.set_stopped(to_set(&[A, B, C, D]), true);
    assert!(world.wait_until(10 * SECOND, has_final_stop));
}

/// A, B and C are the members. B and C are lost for good, and the others restart.
fn lose_two_of_three_members() -> World {
    let mut world = start_world(create_settings());
    remove_members(&mut world, &[D, E]);
    kill_executors(&mut world, &[B, C]);
    let outage = kill_executors(&mut world, &[A, D, E]);
    world.undo_fault(outage);
    world
}

pub fn force_recovery(world: &mut World, targets: ExecutorSet) -> bool {
    (0..20).any(|_| {
        world.force_recovery(targets);
        world.wait_until(SECOND, |world| world.find_active_executors() == targets)
    })
}

#[test]
fn override_starts_the_reachable_executors_stopped() {
    let (mut world, reachable) = (lose_two_of_three_members(), to_set(&[A, D, E]));
    assert!(!world.wait_until(TIMEOUT_US, |world| !world.find_active_executors().is_empty()));
    assert!(force_recovery(&mut world, reachable));
    assert_eq!((get_members(&world, D), world.find_stopped_executors()), (reachable, reachable));
    world.set_stopped(reachable, false);
    world.run_for(SECOND);
    land_intent(&mut world, D, 0);
    refuse_intent(&mut world, D, 1);
    finish_run(&mut world);
}

#[test]
fn override_fails_without_the_blocks() {
    let mut world = lose_two_of_three_members();
    world.apply_fault(FaultKind::MissingBlocks.with_targets([A]));
    assert!(!force_recovery(&mut world, to_set(&[A, D, E])));
    assert_eq!(world.find_active_executors(), ExecutorSet::EMPTY);
}

#[test]
fn member_whose_removal_is_under_way_is_a_problem_after_its_partition_has_healed() {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&Trigger { intent_number: 0, ..create_trigger(A) });
    world.run_for(SECOND);
    world.undo_fault(failure);
    let lag = world.apply_fault(FaultKind::BlockLag { delay_us: 2 * SECOND }.with_targets(ALL));
    assert!(world.wait_until(20 * SECOND, |world| !world.get_history().ledger.records.is_empty()));
    world.undo_fault(partition);
    world.run_for(500 * MS);
    assert_eq!(get_members(&world, A), to_set(&ALL));
    let is_reported =
        |world: &World, index: usize| world.find_health(A).unwrap().conditions[index].contains(Condition::NotMember);
    assert_eq!(ALL.map(|index| is_reported(&world, index)), [false, false, false, true, true]);
    world.undo_fault(lag);
    assert!(world.wait_until(10 * SECOND, |world| get_members(world, D) == to_set(&[A, B, C])));
    world.run_for(500 * MS);
    assert!(world.wait_until(60 * SECOND, |world| !is_reported(world, D) && !is_reported(world, E)));
    assert_eq!(get_members(&world, A), to_set(&ALL));
    finish_run(&mut world);
}
