//! Stops and resumes that overlap or arrive late, and stops whose holders return late.

use quorate_simulator::{FaultKind, MS, SECOND, Settings, StopEvent, Trigger, World, create_topology};
use quorate_types::{ExecutorIndex, ExecutorSet};

use crate::emergency_stop::{restart_cluster, stop_executors};
use crate::fixture::*;

const REPEAT_INTERVAL_US: u64 = 400 * MS;

fn is_final(world: &World, command_us: u64) -> bool {
    world.get_history().stop_events.iter().any(|event| event.2 == StopEvent::Final { command_us })
}

/// The simulated operator's resume arrives four more times, 700 ms apart.
#[test]
fn delayed_resume_does_not_lift_a_later_stop() {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &ALL);
    world.set_stopped(to_set(&ALL), false);
    assert!(world.wait_until(SECOND, |world| world.find_stopped_executors().is_empty()));
    stop_executors(&mut world, &ALL);
    world.run_for(5 * SECOND);
    assert_eq!(world.find_stopped_executors(), to_set(&ALL));
    finish_run(&mut world);
}

#[test]
fn concurrent_commands_all_become_final() {
    let mut world = start_world(Settings::from_built_in(1, "global"));
    let start_us = world.get_time_us();
    let mut command_ids = vec![start_us + 1, start_us + 2, start_us, start_us + 3];
    while !command_ids.is_empty() {
        assert!(world.get_time_us() < start_us + TIMEOUT_US, "not final: command_ids={command_ids:?}");
        // Each executor gets the calls in another order.
        for step in 0..command_ids.len() {
            for index in ALL {
                world.repeat_stop(to_set(&[index]), command_ids[(step + index) % command_ids.len()]);
            }
            world.run_for(REPEAT_INTERVAL_US / command_ids.len() as u64);
        }
        command_ids.retain(|&id| !is_final(&world, id));
    }
    finish_run(&mut world);
}

/// D has missed the resume, and would call its old stop final once the others have that id again.
#[test]
fn revoked_id_stops_an_executor_but_never_becomes_final() {
    let mut world = start_world(create_settings());
    let command_us = world.get_time_us();
    world.repeat_stop(to_set(&ALL), command_us);
    world.run_for(200 * MS);
    world.set_stopped(to_set(&[A, B, C, E]), false);
    for _ in 0..25 {
        world.run_for(REPEAT_INTERVAL_US);
        world.repeat_stop(to_set(&ALL), command_us);
    }
    assert_eq!(world.find_stopped_executors(), to_set(&ALL));
    assert!(!is_final(&world, command_us));
    finish_run(&mut world);
}

/// Stops A, B and C while D and E are cut off. `lost` then start on empty disks while the other holders are down. Returns the
/// executors that are stopped after those have returned.
fn lose_disks_of_a_stop(lost: &[ExecutorIndex]) -> ExecutorSet {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    stop_executors(&mut world, &[A, B, C]);
    let outages = [A, B, C].map(|index| kill_executors(&mut world, &[index]));
    world.undo_fault(partition);
    for &index in lost {
        world.wipe_disk(index);
        world.undo_fault(outages[index]);
        await_activation(&mut world, index);
        assert!(world.wait_until(TIMEOUT_US, |world| world.find_tracker(index).unwrap().is_synced()));
    }
    assert!(world.find_stopped_executors().is_empty(), "no running executor has heard of the stop");
    world.undo_all_faults();
    assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    world.run_for(3 * SECOND);
    let stopped = world.find_stopped_executors();
    let call = world.fire_trigger(&create_trigger(D));
    assert!(await_outcome(&mut world, call).get_signature().is_none(), "stopped={stopped:?}");
    finish_run(&mut world);
    stopped
}

#[test]
fn lost_disk_adopts_the_stop_when_another_holder_returns() {
    assert_eq!(lose_disks_of_a_stop(&[A]), to_set(&[A, B, C]));
}

#[test]
fn second_lost_disk_adopts_the_stop_after_the_first() {
    assert_eq!(lose_disks_of_a_stop(&[A, B]), to_set(&[A, B, C]));
}

/// A, D and E see exactly a run without a stop, in which they must land the intent.
#[test]
#[should_panic(expected = "landed although a majority had confirmed the stop")]
fn known_issue_lost_disk_suspends_a_stop_while_its_other_holders_are_silent() {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    stop_executors(&mut world, &[A, B, C]);
    kill_executors(&mut world, &[B, C]);
    restart_executor(&mut world, A, FaultKind::Wipe);
    world.undo_fault(partition);
    await_activation(&mut world, A);
    world.run_for(SECOND);
    let call = world.fire_trigger(&create_trigger(D));
    let outcome = await_outcome(&mut world, call);
    assert!(outcome.get_signature().is_none(), "the intent has landed although a majority had confirmed the stop");
}

/// Neither the start of A nor that of B may take two separate stops for the rest of a majority's.
#[test]
fn separate_stops_of_two_executors_do_not_spread_after_a_restart() {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &[E]);
    for index in [A, B] {
        restart_executor(&mut world, index, FaultKind::Kill);
        assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    }
    stop_executors(&mut world, &[D]);
    world.run_for(SECOND);
    assert_eq!(world.find_stopped_executors(), to_set(&[D, E]));
}

/// The first process of E has a certificate, and leases from the others, which then hear only its clone.
#[test]
fn clone_does_not_acknowledge_a_stop_for_the_process_that_holds_the_lease() {
    let settings = Settings::new(1, create_topology(&[1; 5], |_, _| 10));
    let mut world = start_world(Settings { lifetime_slots: 30, ..settings });
    world.run_for(3 * SECOND);
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&Trigger { window_ms: 10_000, ..create_trigger(E) });
    world.run_for(300 * MS);
    let cloned_us = world.get_time_us();
    world.apply_fault(FaultKind::Clone { peers: to_set(&[A, B, C, D]) }.with_targets([E]));
    world.run_for(200 * MS);
    stop_executors(&mut world, &[A, B, C]);
    let lease_end_us = cloned_us + 1_600 * MS;
    assert!(world.get_time_us() > lease_end_us, "confirmed after {} us", world.get_time_us() - cloned_us);
    world.undo_fault(failure);
    world.run_for(3 * SECOND);
    assert!(get_intent(&world).sends.is_empty());
    finish_run(&mut world);
}

/// E's backup has a stop whose id a second command has replaced. A, B, C and D have restarted without E since the resume.
fn restore_backup_of_a_replaced_stop(restarts_before_resume: bool) -> ExecutorSet {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &ALL);
    world.run_for(SECOND);
    let backup = world.take_snapshot();
    stop_executors(&mut world, &ALL);
    world.run_for(SECOND);
    if restarts_before_resume {
        restart_cluster(&mut world);
    }
    world.set_stopped(to_set(&ALL), false);
    world.run_for(SECOND);
    let outage = world.apply_fault(to_rollback(backup).with_targets([E]));
    let restart = kill_executors(&mut world, &[A, B, C, D]);
    world.undo_fault(restart);
    [A, B, C, D].into_iter().for_each(|index| await_activation(&mut world, index));
    world.run_for(SECOND);
    world.undo_fault(outage);
    await_activation(&mut world, E);
    world.run_for(SECOND);
    world.find_stopped_executors() - to_set(&[E])
}

#[test]
fn backup_of_a_replaced_stop_does_not_stop_a_running_quorum() {
    assert_eq!([false, true].map(restore_backup_of_a_replaced_stop), [ExecutorSet::EMPTY; 2]);
}

#[test]
fn resume_revokes_the_stops_that_a_later_one_has_replaced() {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &ALL);
    world.run_for(SECOND);
    let backup = world.take_snapshot();
    stop_executors(&mut world, &ALL);
    world.set_stopped(to_set(&ALL), false);
    world.run_for(SECOND);
    restart_executor(&mut world, E, to_rollback(backup));
    assert_eq!(restart_cluster(&mut world) - to_set(&[E]), ExecutorSet::EMPTY);
}

#[test]
fn rolled_back_disk_adopts_the_stop_when_another_holder_returns() {
    let mut world = start_world(create_settings());
    let backup = world.take_snapshot();
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    stop_executors(&mut world, &[A, B, C]);
    let [outage, _] = [B, C].map(|index| kill_executors(&mut world, &[index]));
    restart_executor(&mut world, A, to_rollback(backup));
    world.undo_fault(partition);
    await_activation(&mut world, A);
    assert!(world.find_stopped_executors().is_empty(), "no running executor has heard of the stop");
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_stopped_executors() == to_set(&[A, B])));
    finish_run(&mut world);
}

#[test]
fn stop_of_a_majority_counts_as_new_at_an_executor_that_it_has_not_called() {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &ALL);
    world.run_for(SECOND);
    let get_newest_stop_us = |world: &World| world.find_tracker(E).unwrap().get_newest_stop_us().unwrap();
    let first_us = get_newest_stop_us(&world);
    stop_executors(&mut world, &[A, B, C]);
    world.run_for(SECOND);
    assert!(get_newest_stop_us(&world) >= first_us + SECOND);
}

/// A, B and C cannot tell this from a majority's stop that one of them has lost in a rollback.
#[test]
#[should_panic(expected = "has stopped running executors")]
fn known_issue_backup_of_a_forgotten_stop_stops_a_bare_quorum() {
    let mut world = start_world(create_settings());
    let mut backup = None;
    for _ in 0..18 {
        stop_executors(&mut world, &ALL);
        backup.get_or_insert_with(|| world.take_snapshot());
        world.set_stopped(to_set(&ALL), false);
        world.run_for(SECOND);
    }
    kill_executors(&mut world, &[D]);
    let outage = world.apply_fault(to_rollback(backup.unwrap()).with_targets([E]));
    let restart = kill_executors(&mut world, &[A, B, C]);
    world.undo_fault(restart);
    [A, B, C].into_iter().for_each(|index| await_activation(&mut world, index));
    world.undo_fault(outage);
    await_activation(&mut world, E);
    assert!((world.find_stopped_executors() - to_set(&[E])).is_empty(), "a resumed stop has stopped running executors");
}
