//! Which disks start a cluster, and what a waiting recovery costs.

mod backups;
mod missing_volumes;

use quorate_membership::RecoveryWait;
use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, Trigger, World};
use quorate_types::{ExecutorIndex, ExecutorSet, Outcome};

use crate::fixture::*;

fn start_world_with_landing() -> (World, Outcome) {
    let mut world = start_world(create_settings());
    let call = world.fire_trigger(&create_trigger(A));
    let outcome = await_outcome(&mut world, call);
    world.run_for(2 * SECOND);
    (world, outcome)
}

/// Expects `executors` to become active and to answer with `expected`.
fn check_service(world: &mut World, executors: &[ExecutorIndex], expected: Outcome) {
    let executors = to_set(executors);
    let has_started = world.wait_until(TIMEOUT_US, |world| world.find_active_executors() == executors);
    assert!(has_started, "active={:?}, expected={executors:?}", world.find_active_executors());
    let call = world.fire_trigger(&Trigger { executors: Some(executors), ..create_trigger(A) });
    assert_eq!(await_outcome(world, call).get_signature(), expected.get_signature());
    finish_run(world);
}

#[test]
fn start_without_the_data_volume_leaves_the_disk_intact() {
    for unmounted_count in [2, 3, 5] {
        let (mut world, outcome) = start_world_with_landing();
        let outage = kill_executors(&mut world, &ALL);
        let disks: Vec<_> = (0..unmounted_count).map(|index| world.unmount_disk(index)).collect();
        world.undo_fault(outage);
        world.run_for(TIMEOUT_US);
        let expected = if unmounted_count == 2 { &ALL } else { &ALL[unmounted_count..] };
        assert_eq!(world.find_active_executors(), to_set(expected));
        let outage = kill_executors(&mut world, &ALL);
        disks.into_iter().for_each(|disk| world.mount_disk(disk));
        kill_executors(&mut world, &[D, E]);
        world.undo_fault(outage);
        check_service(&mut world, &[A, B, C], outcome);
    }
}

#[test]
fn damage_to_the_start_of_three_logs_needs_every_executor() {
    let (mut world, outcome) = start_world_with_landing();
    let outage = kill_executors(&mut world, &ALL);
    [A, B, C].into_iter().for_each(|index| world.damage_log_start(index, 2));
    world.undo_fault(outage);
    check_service(&mut world, &ALL, outcome);
}

#[test]
fn three_empty_disks_start_from_a_synced_one_only_with_an_override() {
    let (mut world, outcome) = start_world_with_landing();
    let outage = kill_executors(&mut world, &ALL);
    [A, B, C].into_iter().for_each(|index| _ = world.unmount_disk(index));
    world.undo_fault(outage);
    world.run_for(TIMEOUT_US);
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::EmptyDisks { empty: to_set(&[A, B, C]) }));
    assert!(crate::epochs::force_recovery(&mut world, to_set(&ALL)));
    world.set_stopped(to_set(&ALL), false);
    check_service(&mut world, &ALL, outcome);
}

#[test]
fn log_gap_beside_two_empty_disks_starts_from_a_synced_one() {
    let (mut world, outcome) = start_world_with_landing();
    let outage = kill_executors(&mut world, &ALL);
    world.damage_log_start(A, 2);
    [B, C].into_iter().for_each(|index| _ = world.unmount_disk(index));
    world.undo_fault(outage);
    check_service(&mut world, &ALL, outcome);
}

#[test]
#[should_panic(expected = "active=")]
fn known_issue_two_log_gaps_wait_for_a_dead_machine() {
    let (mut world, outcome) = start_world_with_landing();
    kill_executors(&mut world, &[E]);
    let outage = kill_executors(&mut world, &[A, B, C, D]);
    [A, B].into_iter().for_each(|index| world.damage_log_start(index, 2));
    world.undo_fault(outage);
    check_service(&mut world, &[A, B, C, D], outcome);
}

#[test]
fn two_executors_recover_although_an_active_peer_has_a_stalled_disk() {
    let (mut world, outcome) = start_world_with_landing();
    world.apply_fault(FaultKind::SlowDisk { delay_us: 25 * SECOND }.with_targets([A]));
    let outage = kill_executors(&mut world, &[C, D]);
    world.undo_fault(outage);
    check_service(&mut world, &ALL, outcome);
}

#[test]
fn start_beside_a_stalled_and_a_dead_peer_takes_the_two_peer_wait() {
    let (mut world, _) = start_world_with_landing();
    world.apply_fault(FaultKind::SlowDisk { delay_us: 25 * SECOND }.with_targets([A]));
    kill_executors(&mut world, &[E]);
    restart_executor(&mut world, C, FaultKind::Kill);
    let is_active = |world: &World| world.find_active_executors().contains(C);
    assert!(!world.wait_until(6 * SECOND, is_active) && world.wait_until(2 * SECOND, is_active));
}

#[test]
fn recovery_does_not_wait_for_two_active_peers_that_hear_nobody() {
    let (mut world, _) = start_world_with_landing();
    world.apply_fault(FaultKind::Partition { is_one_way: true }.with_targets([A, D, E]));
    restart_executor(&mut world, A, FaultKind::Kill);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_active_executors().contains(A)), "the recovery waits");
}

#[test]
fn waiting_recovery_appends_few_log_records() {
    let mut world = start_world(create_settings());
    kill_executors(&mut world, &[C, D, E]);
    (0..50).for_each(|intent_number| _ = world.fire_trigger(&Trigger { intent_number, ..create_trigger(A) }));
    world.run_for(SECOND);
    restart_executor(&mut world, A, FaultKind::Kill);
    world.run_for(60 * SECOND);
    let record_count = world.count_log_records(A);
    world.run_for(60 * SECOND);
    let appended_count = world.count_log_records(A) - record_count;
    assert!(appended_count < 15, "appended_count={appended_count}");
    finish_run(&mut world);
}

#[test]
fn restart_during_a_cold_start_keeps_the_progress_of_the_block_scan() {
    let (mut world, outcome) = start_world_with_landing();
    let outage = kill_executors(&mut world, &ALL);
    world.run_for(20 * SECOND);
    let lag = world.apply_fault(FaultKind::BlockLag { delay_us: 2 * SECOND }.with_targets(ALL));
    let absence = kill_executors(&mut world, &[E]);
    world.undo_fault(outage);
    world.run_for(3500 * MS);
    let Some(RecoveryWait::Blocks { followed_slot, .. }) = get_wait(&world, A) else { panic!("expected a block scan") };
    restart_executor(&mut world, A, FaultKind::PowerLoss);
    world.run_for(500 * MS);
    let resumed_slot = world.find_tracker(A).unwrap().get_persistent_state().coverage.followed.slot;
    let min_slot = followed_slot - 2 * SECOND / world.get_settings().slot_us;
    assert!(resumed_slot >= min_slot, "resumed_slot={resumed_slot}, min_slot={min_slot}");
    assert_eq!(world.find_active_executors(), ExecutorSet::EMPTY);
    [lag, absence].into_iter().for_each(|fault| world.undo_fault(fault));
    check_service(&mut world, &ALL, outcome);
}

#[test]
fn backup_from_before_a_new_fee_payer_signs_with_it_while_a_peer_is_down() {
    let mut world = start_world(create_settings());
    world.run_for(SECOND);
    let backup = world.take_snapshot();
    world.apply_fault(FaultKind::SecondFeePayer.with_targets(ALL));
    world.run_for(2 * SECOND);
    kill_executors(&mut world, &[E]);
    for index in [C, D] {
        restart_executor(&mut world, index, to_rollback(backup));
        await_activation(&mut world, index);
    }
    world.run_for(SECOND);
    let call = world.fire_trigger(&Trigger { action: ActionKind::SecondFeePayer, ..create_trigger(A) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn two_stalled_disks_do_not_block_two_recoveries() {
    let (mut world, outcome) = start_world_with_landing();
    world.apply_fault(FaultKind::SlowDisk { delay_us: 600 * SECOND }.with_targets([A, B]));
    let outage = kill_executors(&mut world, &[C, D]);
    world.undo_fault(outage);
    let has_recovered = |world: &World| (to_set(&[C, D, E]) - world.find_active_executors()).is_empty();
    assert!(world.wait_until(50 * SECOND, has_recovered), "active={:?}", world.find_active_executors());
    let call = world.fire_trigger(&create_trigger(C));
    assert_eq!(await_outcome(&mut world, call).get_signature(), outcome.get_signature());
}

#[test]
fn recovery_that_waits_beside_a_serving_quorum_does_not_log_its_landings() {
    const LANDING_COUNT: u64 = 100;
    let (mut world, _) = start_world_with_landing();
    // A reaches only B and C, which are no members.
    remove_members(&mut world, &[B, C]);
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[D, E]) }.with_targets([A]));
    restart_executor(&mut world, A, FaultKind::Kill);
    world.run_for(10 * SECOND);
    let record_count = world.count_log_records(A);
    for intent_number in 1..=LANDING_COUNT {
        world.fire_trigger(&Trigger { intent_number, ..create_trigger(D) });
    }
    assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(A).len() as u64 > LANDING_COUNT + 1));
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::Members { missing: to_set(&[D, E]) }));
    let appended_count = world.count_log_records(A) - record_count;
    assert!(appended_count < 10, "appended_count={appended_count}");
    restart_executor(&mut world, A, FaultKind::PowerLoss);
    finish_run(&mut world);
    assert_eq!(world.list_outcomes(A).len() as u64, LANDING_COUNT + 2);
}

/// A, B and C refuse the id. A gap then erases the refusal at A, and B and C start on empty disks.
#[test]
fn log_gap_beside_two_empty_disks_forgets_no_refusal() {
    let mut world = start_world(create_settings());
    let first_outage = kill_executors(&mut world, &[D, E]);
    world.run_for(SECOND);
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&create_trigger(A));
    assert_eq!(await_outcome(&mut world, call).get_signature(), None);
    world.undo_fault(failure);
    // A progress record follows the refusal, but no checkpoint, so only the log has it.
    world.run_for(200 * MS);
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets([A, B, C]));
    world.damage_log_start(A, 1);
    [B, C].into_iter().for_each(|index| _ = world.unmount_disk(index));
    [outage, first_outage].into_iter().for_each(|fault| world.undo_fault(fault));
    world.run_for(10 * SECOND);
    world.fire_trigger(&create_trigger(D));
    world.run_for(SECOND);
    assert_eq!(count_landings(&world), 0, "the refused id has landed");
}
