//! A stop that a majority has confirmed is final.

use quorate_simulator::{FaultKind, MS, SECOND, Settings, StopEvent, Trigger, World, create_topology};
use quorate_types::{ExecutorIndex, ExecutorSet, OutcomeStatus, RefusalReason};

use crate::fixture::*;

/// Stops `targets`, and returns once all have confirmed.
pub fn stop_executors(world: &mut World, targets: &[ExecutorIndex]) {
    let count_confirmations =
        |world: &World| world.get_history().stop_events.iter().filter(|event| event.2 == StopEvent::Confirmed).count();
    let expected_count = count_confirmations(world) + targets.len();
    world.set_stopped(to_set(targets), true);
    assert!(world.wait_until(2 * SECOND + 100 * MS, |world| count_confirmations(world) == expected_count));
}

#[test]
fn lost_disk_does_not_undo_the_stop_of_a_majority() {
    for kind in [FaultKind::Wipe, to_rollback(0)] {
        let mut world = start_world(create_settings());
        world.take_snapshot();
        stop_executors(&mut world, &[A, B, C]);
        let fault = world.apply_fault(kind.with_targets([A, B]));
        world.undo_fault(fault);
        assert!(world.wait_until(TIMEOUT_US, World::is_ready));
        assert_eq!(world.find_stopped_executors(), to_set(&[A, B, C]), "kind={kind:?}");
        let call = world.fire_trigger(&create_trigger(D));
        assert!(await_outcome(&mut world, call).get_signature().is_none());
        finish_run(&mut world);
    }
}

#[test]
fn stopped_cluster_answers_a_resent_request_after_its_deadline() {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &ALL);
    let call = world.fire_trigger(&create_trigger(A));
    let expected = OutcomeStatus::Refused { reason: RefusalReason::WindowPassed };
    assert_eq!(await_outcome(&mut world, call).status, expected);
    assert!(find_voters(&world).is_empty());
    finish_run(&mut world);
}

#[test]
fn acknowledgement_of_an_earlier_stop_confirms_no_later_one() {
    let mut world = start_world(Settings::new(1, create_topology(&[1; 5], |_, _| 200)));
    stop_executors(&mut world, &[A]);
    world.set_stopped(to_set(&[A]), false);
    world.run_for(50 * MS);
    let start_us = world.get_time_us();
    stop_executors(&mut world, &[A]);
    assert!(world.get_time_us() >= start_us + 200 * MS, "elapsed_us={}", world.get_time_us() - start_us);
}

#[test]
fn stop_of_one_executor_does_not_spread_in_a_rolling_restart() {
    let mut world = start_world(Settings::from_built_in(1, "global"));
    stop_executors(&mut world, &[B]);
    for index in ALL {
        restart_executor(&mut world, index, FaultKind::Kill);
        assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    }
    assert_eq!(world.find_stopped_executors(), to_set(&[B]));
}

#[test]
fn vote_that_is_synced_after_the_stop_is_not_sent() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Kill.with_targets([A, B]));
    world.run_for(SECOND);
    world.apply_fault(FaultKind::SlowDisk { delay_us: 100 * MS }.with_targets([C]));
    world.fire_trigger(&Trigger { window_ms: 2_000, ..create_trigger(D) });
    world.run_for(20 * MS);
    stop_executors(&mut world, &[C]);
    world.run_for(3 * SECOND);
    assert_eq!((find_voters(&world), get_intent(&world).sends.len()), (to_set(&[C, D, E]), 0));
    finish_run(&mut world);
}

#[test]
fn executor_that_missed_the_stop_sends_no_certified_bytes_after_it() {
    let mut world = start_world(create_settings());
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&Trigger { window_ms: 3_000, ..create_trigger(D) });
    assert!(world.wait_until(SECOND, |world| get_intent(world).certified_us.is_some()));
    stop_executors(&mut world, &[A, B, C]);
    world.undo_fault(failure);
    restart_executor(&mut world, A, FaultKind::Wipe);
    world.run_for(4 * SECOND);
    assert!(get_intent(&world).sends.is_empty());
    finish_run(&mut world);
}

#[test]
fn nothing_is_sent_under_load_once_a_majority_has_confirmed() {
    let mut world = start_world(Settings::from_built_in(1, "global"));
    for intent_number in 0..600 {
        if intent_number == 300 {
            world.set_stopped(to_set(&[C, D, E]), true);
        }
        world.fire_trigger(&Trigger::new(intent_number, intent_number as usize % 3));
        world.run_for(MS);
    }
    world.run_for(SECOND);
    let history = world.get_history();
    let sends = history.intents.values().flat_map(|intent| &intent.sends);
    assert!(sends.map(|send| send.time_us).max().unwrap() < history.stop_events[2].0);
    finish_run(&mut world);
}

/// Certifies an intent that no executor can send, cuts `cut_peers` off from E, and stops A, B and C. Returns the number
/// of sends once sending works again.
fn count_sends_after_stop(cut_peers: &[ExecutorIndex]) -> usize {
    let settings = Settings::new(1, create_topology(&[1; 5], |_, _| 100));
    let mut world = start_world(Settings { lifetime_slots: 30, ..settings });
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&Trigger { window_ms: 10_000, ..create_trigger(E) });
    world.run_for(300 * MS);
    let cut = world.apply_fault(FaultKind::LinkPartition { peers: to_set(cut_peers) }.with_targets([E]));
    world.run_for(200 * MS);
    stop_executors(&mut world, &[A, B, C]);
    let is_stop_known = world.find_tracker(E).unwrap().get_view().is_majority_stopped;
    assert!(is_stop_known || cut_peers.contains(&D), "cut_peers={cut_peers:?}");
    world.undo_fault(failure);
    world.run_for(10 * SECOND);
    let send_count = get_intent(&world).sends.len();
    world.set_stopped(to_set(&[A, B, C]), false);
    world.run_for(SECOND);
    assert!(ALL.iter().all(|&index| !world.find_tracker(index).unwrap().get_view().is_majority_stopped));
    world.undo_fault(cut);
    finish_run(&mut world);
    send_count
}

#[test]
fn executor_with_cut_links_learns_of_the_stop_from_its_other_peers() {
    assert_eq!([&[A][..], &[A, B, C]].map(count_sends_after_stop), [0, 0]);
}

#[test]
fn cut_off_executor_sends_nothing_after_the_stop() {
    assert_eq!(count_sends_after_stop(&[A, B, C, D]), 0, "a cut-off executor has sent");
}

#[test]
fn relayed_stop_ends_the_sends_before_the_lease_does() {
    let mut world = start_world(create_settings());
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&Trigger { window_ms: 3_000, ..create_trigger(E) });
    world.run_for(50 * MS);
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[A, B, C]) }.with_targets([E]));
    world.set_stopped(to_set(&[A, B, C]), true);
    assert!(world.wait_until(200 * MS, |world| world.find_tracker(E).unwrap().get_view().is_majority_stopped));
    world.undo_fault(failure);
    world.run_for(3 * SECOND);
    assert_eq!(get_intent(&world).sends.len(), 0);
    finish_run(&mut world);
}

#[test]
fn paused_executor_sends_nothing_after_the_stop() {
    let mut world = start_world(create_settings());
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&Trigger { window_ms: 3_000, ..create_trigger(A) });
    world.run_for(100 * MS);
    let pause = world.apply_fault(FaultKind::Pause.with_targets([A]));
    stop_executors(&mut world, &[C, D, E]);
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([A]));
    [failure, pause].into_iter().for_each(|fault| world.undo_fault(fault));
    world.run_for(3 * SECOND);
    assert_eq!(get_intent(&world).sends.len(), 0);
    finish_run(&mut world);
}

#[test]
fn stop_does_not_wait_for_an_executor_that_has_been_down_for_a_lease() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Kill.with_targets([E]));
    world.run_for(2 * SECOND);
    let start_us = world.get_time_us();
    stop_executors(&mut world, &[A, B, C, D]);
    assert!(world.get_time_us() < start_us + 100 * MS, "elapsed_us={}", world.get_time_us() - start_us);
}

#[test]
fn intent_lands_although_its_other_voters_fail_after_the_certificate() {
    let mut world = start_world(create_settings());
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&Trigger { window_ms: 1_500, ..create_trigger(A) });
    world.run_for(50 * MS);
    world.apply_fault(FaultKind::Kill.with_targets([B, C, D, E]));
    world.run_for(300 * MS);
    world.undo_fault(failure);
    assert!(world.wait_until(2 * SECOND, |world| count_landings(world) == 1));
    finish_run(&mut world);
}

#[test]
fn recovering_executor_rejects_a_resume() {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &ALL);
    kill_executors(&mut world, &[E]);
    let outage = kill_executors(&mut world, &ALL);
    world.undo_fault(outage);
    world.run_for(SECOND);
    world.set_stopped(to_set(&ALL), false);
    world.run_for(100 * MS);
    assert_eq!(world.find_stopped_executors(), to_set(&[A, B, C, D]));
    finish_run(&mut world);
}

/// Stops all five, and resumes all but E, which is down meanwhile if `is_down`.
fn start_world_with_missed_resume(is_down: bool) -> World {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &ALL);
    world.run_for(SECOND);
    let outage = world.apply_fault(FaultKind::Kill.with_targets(is_down.then_some(E)));
    restart_executor(&mut world, A, FaultKind::PowerLoss);
    await_activation(&mut world, A);
    world.set_stopped(to_set(&[A, B, C, D]), false);
    world.run_for(SECOND);
    world.undo_fault(outage);
    world
}

/// Restarts all five, and returns those that are then stopped.
pub fn restart_cluster(world: &mut World) -> ExecutorSet {
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets(ALL));
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    world.find_stopped_executors()
}

#[test]
fn missed_resume_does_not_stop_the_cluster_again_at_a_cold_start() {
    for is_down in [false, true] {
        let mut world = start_world_with_missed_resume(is_down);
        assert_eq!(restart_cluster(&mut world), to_set(&[E]), "is_down={is_down}");
        restart_executor(&mut world, B, FaultKind::Wipe);
        await_activation(&mut world, B);
        assert_eq!(restart_cluster(&mut world), to_set(&[E]), "is_down={is_down}, after the replacement of a disk");
    }
}

#[test]
fn resume_covers_a_stop_that_only_other_executors_have_heard_of() {
    let mut world = start_world(create_settings());
    let first_outage = world.apply_fault(FaultKind::Kill.with_targets([A, B]));
    stop_executors(&mut world, &[C, D, E]);
    world.run_for(SECOND);
    let outage = world.apply_fault(FaultKind::Kill.with_targets([E]));
    world.undo_fault(first_outage);
    [A, B].into_iter().for_each(|index| await_activation(&mut world, index));
    assert_eq!(world.find_stopped_executors(), to_set(&[A, B, C, D]));
    world.set_stopped(to_set(&[A, B, C, D]), false);
    world.run_for(SECOND);
    world.undo_fault(outage);
    assert_eq!(restart_cluster(&mut world), to_set(&[E]));
}

#[test]
fn stop_does_not_wait_for_the_log() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::SlowDisk { delay_us: 4 * SECOND }.with_targets(ALL));
    stop_executors(&mut world, &ALL);
}

#[test]
fn resume_does_not_revoke_a_later_stop_of_the_executor_that_missed_it() {
    let mut world = start_world_with_missed_resume(false);
    stop_executors(&mut world, &[E]);
    assert_eq!(restart_cluster(&mut world), to_set(&ALL));
}

#[test]
fn lost_disks_adopt_a_revoked_stop_that_has_become_part_of_a_majority() {
    for kind in [FaultKind::Wipe, to_rollback(0)] {
        let mut world = start_world_with_missed_resume(false);
        world.take_snapshot();
        stop_executors(&mut world, &[A, B]);
        world.run_for(SECOND);
        let fault = world.apply_fault(kind.with_targets([A, B]));
        world.undo_fault(fault);
        assert!(world.wait_until(TIMEOUT_US, World::is_ready));
        assert_eq!(world.find_stopped_executors(), to_set(&[A, B, E]), "kind={kind:?}");
    }
}

/// Restores backups of C and D from during a stop that all five have lifted since.
fn restore_stopped_backups(stops_again: bool) -> ExecutorSet {
    let mut world = start_world(create_settings());
    stop_executors(&mut world, &ALL);
    let backup = world.take_snapshot();
    world.set_stopped(to_set(&ALL), false);
    world.run_for(SECOND);
    for index in [C, D] {
        let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([index]));
        restart_executor(&mut world, index, to_rollback(backup));
        if stops_again {
            stop_executors(&mut world, &[index]);
            restart_executor(&mut world, index, FaultKind::PowerLoss);
        }
        world.undo_fault(partition);
        assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    }
    world.find_stopped_executors()
}

#[test]
fn restored_backup_keeps_only_a_stop_from_after_the_restore() {
    assert_eq!([false, true].map(restore_stopped_backups), [ExecutorSet::EMPTY, to_set(&[C, D])]);
}

#[test]
fn executor_without_its_data_volume_applies_a_stop_but_does_not_confirm_it() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Kill.with_targets([A, B]));
    let outage = world.apply_fault(FaultKind::Kill.with_targets([E]));
    world.unmount_disk(E);
    world.undo_fault(outage);
    world.run_for(SECOND);
    world.set_stopped(to_set(&[C, D, E]), true);
    world.run_for(3 * SECOND);
    let confirmations = world.get_history().stop_events.iter().filter(|event| event.2 == StopEvent::Confirmed);
    assert_eq!(confirmations.map(|event| event.1).collect::<ExecutorSet>(), to_set(&[C, D]));
    assert_eq!(world.find_stopped_executors(), to_set(&[C, D, E]));
}

#[test]
fn executor_that_is_refilling_its_disk_confirms_a_stop() {
    let mut world = start_world(create_settings());
    let call = world.fire_trigger(&create_trigger(A));
    await_outcome(&mut world, call);
    restart_executor(&mut world, E, FaultKind::Wipe);
    assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(E).is_empty()));
    // The start lasts until the confirmation, which waits for the leases that the earlier process may have granted.
    world.apply_fault(FaultKind::SlowDisk { delay_us: SECOND }.with_targets([E]));
    world.apply_fault(FaultKind::SlowDisk { delay_us: 4 * SECOND }.with_targets([A, B]));
    stop_executors(&mut world, &[E]);
    assert!(!world.find_active_executors().contains(E));
}

/// A and B know of the start on the empty directory only in memory, and forget it in a power loss.
#[test]
fn stop_that_the_real_directory_would_undo_is_not_final() {
    let mut world = start_world(create_settings());
    let slow_disks = world.apply_fault(FaultKind::SlowDisk { delay_us: 4 * SECOND }.with_targets([A, B]));
    let outage = world.apply_fault(FaultKind::Kill.with_targets([E]));
    let disk = world.unmount_disk(E);
    world.undo_fault(outage);
    world.run_for(500 * MS);
    world.set_stopped(to_set(&[C, D, E]), true);
    world.run_for(2500 * MS);
    world.apply_fault(FaultKind::Kill.with_targets([C, D]));
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets([A, B, E]));
    world.mount_disk(disk);
    [slow_disks, outage].into_iter().for_each(|fault| world.undo_fault(fault));
    await_activation(&mut world, E);
    assert!(!world.find_stopped_executors().contains(E), "the real disk has no stop");
    assert!(world.get_history().stop_events.iter().all(|event| !matches!(event.2, StopEvent::Final { .. })));
}

#[test]
fn lost_disk_does_not_undo_a_stop_that_only_a_minority_has_resumed() {
    for kind in [FaultKind::Wipe, to_rollback(0)] {
        let mut world = start_world(create_settings());
        world.take_snapshot();
        stop_executors(&mut world, &ALL);
        world.set_stopped(to_set(&[D, E]), false);
        world.run_for(SECOND);
        restart_executor(&mut world, A, kind);
        assert!(world.wait_until(TIMEOUT_US, World::is_ready));
        let call = world.fire_trigger(&create_trigger(D));
        assert!(await_outcome(&mut world, call).get_signature().is_none(), "kind={kind:?}");
        assert_eq!(restart_cluster(&mut world), to_set(&[A, B, C]), "kind={kind:?}");
        finish_run(&mut world);
    }
    check_seed(8201730);
}
