//! Which disks start a cluster, and what a waiting recovery costs.

use quorate_membership::RecoveryWait;
use quorate_simulator::{ActionKind, FaultId, FaultKind, MS, SECOND, Trigger, World};
use quorate_types::{ExecutorIndex, ExecutorSet, Outcome};

use crate::fixture::*;

fn kill_executors(world: &mut World, targets: &[ExecutorIndex]) -> FaultId {
    world.apply_fault(FaultKind::Kill.with_targets(targets.iter().copied()))
}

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

fn get_wait(world: &World, index: ExecutorIndex) -> Option<RecoveryWait> {
    world.find_tracker(index).unwrap().get_recovery_wait()
}

#[test]
fn start_without_the_data_volume_leaves_the_disk_intact() {
    for unmounted_count in [2, 3, 5] {
        let (mut world, outcome) = start_world_with_landing();
        let outage = kill_executors(&mut world, &ALL);
        let disks: Vec<_> = (0..unmounted_count).map(|index| world.unmount_disk(index)).collect();
        world.undo_fault(outage);
        world.run_for(2 * SECOND);
        assert_eq!(get_wait(&world, A), Some(RecoveryWait::ActivePeers { missing: to_set(&[B, C, D, E]) }));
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
fn three_moved_disks_start_with_an_empty_one() {
    let (mut world, outcome) = start_world_with_landing();
    let outage = kill_executors(&mut world, &ALL);
    [A, B, C].into_iter().for_each(|index| world.move_disk(index));
    world.unmount_disk(E);
    world.undo_fault(outage);
    check_service(&mut world, &ALL, outcome);
}

/// Restarts the cluster without `absent`, with unverified stores at A, B and C that lack a landing. The ledger has purged
/// its block.
fn start_mixed_disks(absent: &[ExecutorIndex]) -> (World, Outcome, FaultId) {
    let (mut world, outcome) = start_world_with_landing();
    // The logs are truncated behind the landing.
    world.run_for(10 * SECOND);
    world.purge_blocks(world.get_history().ledger.landings[0].slot + 1);
    let [absence, outage] = [absent, &ALL].map(|targets| kill_executors(&mut world, targets));
    [A, B, C].into_iter().for_each(|index| world.mix_earlier_disk(index, outcome.key));
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| (to_set(&[A, B, C]) - world.find_active_executors()).is_empty()));
    (world, outcome, absence)
}

#[test]
fn three_unverified_stores_copy_a_landing_that_their_logs_claim() {
    // E is the most remote source, and the only one with the landing.
    let (mut world, outcome, _) = start_mixed_disks(&[D]);
    kill_executors(&mut world, &[E]);
    check_service(&mut world, &[A, B, C], outcome);
}

#[test]
fn unverified_store_copies_every_active_peer_before_it_serves() {
    let (mut world, outcome) = start_world_with_landing();
    world.run_for(10 * SECOND);
    let outage = kill_executors(&mut world, &[A]);
    world.mix_earlier_disk(A, outcome.key);
    world.apply_fault(FaultKind::SlowDisk { delay_us: 300 * MS }.with_targets([E]));
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_active_executors().contains(A)));
    assert_eq!(world.find_tracker(A).unwrap().get_uncopied_peers(), ExecutorSet::EMPTY);
}

#[test]
fn three_unverified_stores_start_alone_and_copy_the_peers_that_return() {
    let (mut world, outcome, absence) = start_mixed_disks(&[D, E]);
    let outage = kill_executors(&mut world, &ALL);
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_active_executors().len() == 3));
    world.undo_fault(absence);
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_ready()));
    world.run_for(3 * SECOND);
    kill_executors(&mut world, &[D, E]);
    // The checkers would report the activations without the landing, which are the known issue below.
    let call = world.fire_trigger(&create_trigger(A));
    assert_eq!((await_outcome(&mut world, call).status, count_landings(&world)), (outcome.status, 1));
}

/// See `bug-restore-mixes-histories.md`.
#[test]
#[should_panic(expected = "the id has landed twice")]
fn known_issue_three_unverified_stores_without_their_peers_or_old_blocks_land_an_id_twice() {
    let (mut world, ..) = start_mixed_disks(&[D, E]);
    world.fire_trigger(&create_trigger(A));
    world.run_for(2 * SECOND);
    assert_eq!(count_landings(&world), 1, "the id has landed twice");
}

/// A, B and C refuse the id. A then starts from an earlier copy, beside D and E only.
fn restore_disk_after_refusal(is_detectable: bool) -> (World, Outcome) {
    let mut world = start_world(create_settings());
    let first_outage = kill_executors(&mut world, &[D, E]);
    world.run_for(SECOND);
    let backup = world.take_snapshot();
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&create_trigger(A));
    let outcome = await_outcome(&mut world, call);
    assert_eq!(outcome.get_signature(), None);
    world.undo_fault(failure);
    kill_executors(&mut world, &[B, C]);
    let rollback = world.apply_fault(to_rollback(backup).with_targets([A]));
    if is_detectable {
        world.move_disk(A);
    }
    [rollback, first_outage].into_iter().for_each(|fault| world.undo_fault(fault));
    world.run_for(10 * SECOND);
    world.fire_trigger(&create_trigger(D));
    world.run_for(SECOND);
    assert_eq!(count_landings(&world), 0, "the refused id has landed");
    (world, outcome)
}

#[test]
fn restored_copy_waits_for_the_peers_that_hold_a_refusal() {
    let (mut world, outcome) = restore_disk_after_refusal(true);
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::EveryPeer { missing: to_set(&[B, C]) }));
    world.undo_all_faults();
    check_service(&mut world, &ALL, outcome);
}

/// The machine is rebooted too, so the log has no witness.
#[test]
#[should_panic(expected = "the refused id has landed")]
fn known_issue_rolled_back_block_device_forgets_a_refusal() {
    restore_disk_after_refusal(false);
}

#[test]
#[should_panic(expected = "active=")]
fn known_issue_three_lost_disks_end_the_cluster() {
    let (mut world, outcome) = start_world_with_landing();
    let outage = kill_executors(&mut world, &ALL);
    [A, B, C].into_iter().for_each(|index| _ = world.unmount_disk(index));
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
#[should_panic(expected = "has_started=[false, false]")]
fn known_issue_one_gap_or_move_beside_two_lost_disks_ends_the_cluster() {
    let has_started = [true, false].map(|has_gap| {
        let (mut world, _) = start_world_with_landing();
        let outage = kill_executors(&mut world, &ALL);
        if has_gap {
            world.damage_log_start(A, 2)
        } else {
            world.move_disk(A)
        }
        [B, C].into_iter().for_each(|index| _ = world.unmount_disk(index));
        world.undo_fault(outage);
        world.wait_until(TIMEOUT_US, World::is_ready)
    });
    assert!(has_started == [true; 2], "has_started={has_started:?}");
}

/// Neither side lands anything before both get the id, so the blocks show nothing. See `second_quorum.rs` for the other cases.
#[test]
#[should_panic(expected = "the id has landed twice")]
fn known_issue_identical_clone_across_a_partition_lands_an_id_twice() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[D, E]) }.with_targets([B, C]));
    world.apply_fault(FaultKind::Clone { peers: to_set(&[D, E]) }.with_targets([A]));
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_clone_active(A)));
    world.run_for(SECOND);
    world.fire_trigger(&create_trigger(B));
    world.fire_trigger(&Trigger { action: ActionKind::Instructions, ..create_trigger(D) });
    world.run_for(SECOND);
    assert!(count_landings(&world) < 2, "the id has landed twice");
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
fn stalled_source_does_not_lower_the_number_of_replies() {
    let (mut world, _) = start_world_with_landing();
    world.apply_fault(FaultKind::SlowDisk { delay_us: 25 * SECOND }.with_targets([A]));
    kill_executors(&mut world, &[E]);
    restart_executor(&mut world, C, FaultKind::Kill);
    world.run_for(15 * SECOND);
    assert_eq!(get_wait(&world, C), Some(RecoveryWait::Replies { missing: to_set(&[A, E]), failing: to_set(&[A]) }));
}

/// See `bug-one-way-cut-blocks-restart.md`.
#[test]
#[should_panic(expected = "the recovery waits")]
fn known_issue_recovery_waits_for_two_active_peers_that_hear_nobody() {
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
    world.undo_fault(outage);
    world.run_for(3500 * MS);
    let Some(RecoveryWait::Blocks { followed_slot, .. }) = get_wait(&world, A) else { panic!("expected a block scan") };
    restart_executor(&mut world, A, FaultKind::PowerLoss);
    world.run_for(500 * MS);
    let wait = get_wait(&world, A);
    let min_slot = followed_slot - 2 * SECOND / world.get_settings().slot_us;
    assert!(matches!(wait, Some(RecoveryWait::Blocks { followed_slot, .. }) if followed_slot >= min_slot), "{wait:?}");
    assert_eq!(world.find_active_executors(), ExecutorSet::EMPTY);
    world.undo_fault(lag);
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
fn executor_whose_stalled_disk_blocks_a_recovery_exits() {
    for delay_us in [6 * SECOND, 12 * SECOND, 600 * SECOND] {
        let (mut world, outcome) = start_world_with_landing();
        world.apply_fault(FaultKind::SlowDisk { delay_us }.with_targets([A]));
        kill_executors(&mut world, &[E]);
        restart_executor(&mut world, C, FaultKind::Kill);
        assert!(world.wait_until(40 * SECOND, |world| world.find_tracker(A).is_none()), "delay_us={delay_us}");
        check_service(&mut world, &[B, C, D], outcome);
    }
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
fn stalled_disks_of_all_sources_end_no_executor() {
    let (mut world, outcome) = start_world_with_landing();
    let slow_disks = world.apply_fault(FaultKind::SlowDisk { delay_us: 6 * SECOND }.with_targets([A, B, C, D]));
    restart_executor(&mut world, E, FaultKind::Kill);
    world.run_for(60 * SECOND);
    assert_eq!(world.find_active_executors(), to_set(&[A, B, C, D]));
    world.undo_fault(slow_disks);
    check_service(&mut world, &ALL, outcome);
}

#[test]
fn long_pause_of_a_source_is_no_stall_of_its_log() {
    let (mut world, outcome) = start_world_with_landing();
    kill_executors(&mut world, &[E]);
    // One sync begins before the pause, and ends a second after it.
    let slow_disk = world.apply_fault(FaultKind::SlowDisk { delay_us: 34 * SECOND }.with_targets([A]));
    world.run_for(150 * MS);
    world.undo_fault(slow_disk);
    let pause = world.apply_fault(FaultKind::Pause.with_targets([A]));
    restart_executor(&mut world, B, FaultKind::Wipe);
    world.run_for(33 * SECOND);
    world.undo_fault(pause);
    check_service(&mut world, &[A, B, C, D], outcome);
}

#[test]
fn recovery_that_waits_beside_a_serving_quorum_does_not_log_its_landings() {
    const LANDING_COUNT: u64 = 100;
    let (mut world, _) = start_world_with_landing();
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[D, E]) }.with_targets([A]));
    let outage = kill_executors(&mut world, &[A]);
    world.move_disk(A);
    world.undo_fault(outage);
    world.run_for(10 * SECOND);
    let record_count = world.count_log_records(A);
    for intent_number in 1..=LANDING_COUNT {
        world.fire_trigger(&Trigger { intent_number, ..create_trigger(D) });
    }
    assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(A).len() as u64 > LANDING_COUNT));
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::EveryPeer { missing: to_set(&[D, E]) }));
    let appended_count = world.count_log_records(A) - record_count;
    assert!(appended_count < 10, "appended_count={appended_count}");
    restart_executor(&mut world, A, FaultKind::PowerLoss);
    finish_run(&mut world);
    assert_eq!(world.list_outcomes(A).len() as u64, LANDING_COUNT + 1);
}

#[test]
fn moved_disk_does_not_start_beside_two_empty_ones() {
    let (mut world, outcome) = start_world_with_landing();
    let outage = kill_executors(&mut world, &ALL);
    world.move_disk(A);
    let disks = [B, C].map(|index| world.unmount_disk(index));
    world.undo_fault(outage);
    world.run_for(10 * SECOND);
    assert_eq!(get_wait(&world, A), Some(RecoveryWait::EveryPeer { missing: to_set(&[B, C]) }));
    let outage = kill_executors(&mut world, &[B, C]);
    disks.into_iter().for_each(|disk| world.mount_disk(disk));
    world.undo_fault(outage);
    check_service(&mut world, &ALL, outcome);
}

/// A `chown` of a stopped executor's directory looks like a restore in place.
#[test]
#[should_panic(expected = "active=")]
fn known_issue_intact_disks_that_look_moved_wait_for_a_dead_machine() {
    let (mut world, outcome) = start_world_with_landing();
    kill_executors(&mut world, &[E]);
    let outage = kill_executors(&mut world, &[A, B, C, D]);
    [A, B].into_iter().for_each(|index| world.move_disk(index));
    world.undo_fault(outage);
    check_service(&mut world, &[A, B, C, D], outcome);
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
