//! Data volumes that are missing at a start, and return later.

use quorate_membership::RecoveryWait;
use quorate_simulator::{FaultKind, MS, SECOND, World};
use quorate_types::ExecutorSet;

use super::{check_service, start_world_with_landing};
use crate::epochs::force_recovery;
use crate::fixture::*;

#[test]
fn three_empty_disks_wait_beside_two_active_members() {
    let (mut world, outcome) = start_world_with_landing();
    let outage = kill_executors(&mut world, &[A, B, C]);
    [A, B, C].into_iter().for_each(|index| _ = world.unmount_disk(index));
    world.undo_fault(outage);
    world.run_for(TIMEOUT_US);
    assert_eq!(world.find_active_executors(), to_set(&[D, E]));
    let outage = kill_executors(&mut world, &[C]);
    world.run_for(TIMEOUT_US);
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::EmptyDisks { empty: to_set(&[A, B, C]) }));
    world.undo_fault(outage);
    assert!(force_recovery(&mut world, to_set(&ALL)));
    world.set_stopped(to_set(&ALL), false);
    check_service(&mut world, &ALL, outcome);
}

/// Starts A, B and C in turn without their volumes, and has the tests' intent refused. Then stops every executor, and starts
/// those three with their volumes.
fn refuse_without_three_volumes(mut world: World) -> World {
    let disks = [A, B, C].map(|index| {
        let outage = kill_executors(&mut world, &[index]);
        let disk = world.unmount_disk(index);
        world.undo_fault(outage);
        await_activation(&mut world, index);
        world.run_for(3 * SECOND);
        disk
    });
    refuse_intent(&mut world, A, 0);
    world.undo_all_faults();
    let outage = kill_executors(&mut world, &[A, B, C]);
    kill_executors(&mut world, &[D, E]);
    disks.into_iter().for_each(|disk| world.mount_disk(disk));
    world.undo_fault(outage);
    world
}

fn check_refusal_is_kept(mut world: World) {
    world.run_for(TIMEOUT_US);
    world.fire_trigger(&create_trigger(A));
    world.run_for(SECOND);
    assert_eq!(count_landings(&world), 0, "the refused id has landed");
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::SupersededDisk));
    finish_run(&mut world);
}

#[test]
fn volumes_that_were_missing_in_turn_wait_for_an_executor_that_has_kept_its_disk() {
    check_refusal_is_kept(refuse_without_three_volumes(start_world(create_settings())));
}

#[test]
fn superseded_volumes_still_wait_after_a_restart() {
    let mut world = refuse_without_three_volumes(start_world(create_settings()));
    world.run_for(TIMEOUT_US);
    assert_eq!(world.find_active_executors(), ExecutorSet::EMPTY);
    [A, B, C].into_iter().for_each(|index| restart_executor(&mut world, index, FaultKind::Kill));
    check_refusal_is_kept(world);
}

/// See `journal/bug-missing-volumes-forget-refusal.md`.
#[test]
#[should_panic(expected = "the refused id has landed")]
fn known_issue_volumes_that_were_missing_in_turn_forget_a_refusal_if_no_marker_has_landed() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::UnfundedRecordPayer.with_targets(ALL));
    check_refusal_is_kept(refuse_without_three_volumes(world));
}

/// No disk has followed B's marker, which names the previous disks of C, D and E.
#[test]
fn disks_that_were_replaced_in_quick_succession_start_as_a_quorum() {
    let (mut world, outcome) = start_world_with_landing();
    let lag = world.apply_fault(FaultKind::BlockLag { delay_us: 5 * SECOND }.with_targets(ALL));
    for index in [B, C, D, E] {
        restart_executor(&mut world, index, FaultKind::Wipe);
        await_activation(&mut world, index);
        world.run_for(300 * MS);
    }
    let outage = kill_executors(&mut world, &[C, D, E]);
    kill_executors(&mut world, &[A, B]);
    [lag, outage].into_iter().for_each(|fault| world.undo_fault(fault));
    [C, D, E].into_iter().for_each(|index| await_activation(&mut world, index));
    check_service(&mut world, &[C, D, E], outcome);
}

/// See `journal/bug-returned-volumes-miss-marker.md`.
#[test]
#[should_panic(expected = "the refused id has landed")]
fn known_issue_empty_disks_start_from_superseded_volumes_and_end_their_wait() {
    let mut world = refuse_without_three_volumes(start_world(create_settings()));
    [D, E].into_iter().for_each(|index| world.wipe_disk(index));
    world.undo_all_faults();
    check_refusal_is_kept(world);
}
