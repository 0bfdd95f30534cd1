//! A quorum of old backups, which is beyond the fault model. They lose refusals and requests, but land no id again, and do
//! not serve under a document that was replaced.

use quorate_membership::RecoveryWait;
use quorate_simulator::checkers::{Guarantee, check_history};
use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorIndex, ExecutorSet, Slot};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::epochs::force_recovery;
use crate::fixture::*;

const KEPT_GUARANTEES: [Guarantee; 4] =
    [Guarantee::AtMostOnce, Guarantee::TrueAnswers, Guarantee::AppliedDocument, Guarantee::GaplessScan];

fn start_world_with_backup(settings: Settings) -> (World, usize) {
    let mut world = start_world(settings);
    world.run_for(3 * SECOND);
    let backup = world.take_snapshot();
    (world, backup)
}

/// Stops every executor, and starts `restored` from `backup` and `wiped` on empty disks.
fn restore_backups(world: &mut World, backup: usize, restored: &[ExecutorIndex], wiped: &[ExecutorIndex]) {
    let started = [restored, wiped].concat();
    let outage = kill_executors(world, &started);
    kill_executors(world, &Vec::from_iter((to_set(&ALL) - to_set(&started)).iter()));
    restored.iter().for_each(|&index| world.restore_backup(index, backup));
    wiped.iter().for_each(|&index| world.wipe_disk(index));
    world.undo_fault(outage);
}

fn get_newest_slot(world: &World) -> Slot {
    world.get_history().ledger.get_newest_slot(world.get_time_us())
}

/// Adds the second fee payer, lands `intent_number` with it, and retires it. Returns the slot of the retirement.
fn rotate_fee_payer(world: &mut World, intent_number: u64) -> Slot {
    let configuration = world.apply_fault(FaultKind::SecondFeePayer.with_targets(ALL));
    world.run_for(SECOND);
    let call = world.fire_trigger(&Trigger { intent_number, action: ActionKind::SecondFeePayer, ..create_trigger(A) });
    assert!(await_outcome(world, call).get_signature().is_some());
    world.undo_fault(configuration);
    get_newest_slot(world)
}

fn is_second_fee_payer_watched(world: &World, index: ExecutorIndex) -> bool {
    world.find_tracker(index).unwrap().get_persistent_state().fee_payers.create_lists(index).watched.len() == 2
}

/// Sends the ids below `intent_count` again as soon as `executors` serve.
fn resend_intents(world: &mut World, executors: &[ExecutorIndex], intent_count: u64) {
    let has_started = world.wait_until(2 * TIMEOUT_US, |world| world.find_active_executors() == to_set(executors));
    assert!(has_started, "wait={:?}", get_wait(world, executors[0]));
    for _ in 0..10 {
        for intent_number in 0..intent_count {
            world.fire_trigger(&Trigger { intent_number, ..create_trigger(executors[0]) });
        }
        world.run_for(200 * MS);
    }
    world.run_for(5 * SECOND);
    let mut violations = check_history(world.get_history());
    violations.retain(|violation| KEPT_GUARANTEES.contains(&violation.guarantee));
    assert_eq!(violations, [], "seed={}", world.get_settings().seed);
}

#[test]
fn five_backups_read_the_blocks_before_they_vote() {
    let (mut world, backup) = start_world_with_backup(create_settings());
    world.apply_fault(FaultKind::BlockLag { delay_us: 2 * SECOND }.with_targets(ALL));
    land_intent(&mut world, A, 0);
    // The same pin would give the same bytes.
    world.run_for(500 * MS);
    restore_backups(&mut world, backup, &ALL, &[]);
    resend_intents(&mut world, &ALL, 1);
}

/// Restores A, B and C from `backup` beside D and E, which keep their processes.
fn restore_quorum_beside_active_peers(world: &mut World, backup: usize) {
    let outage = kill_executors(world, &[A, B, C]);
    [A, B, C].into_iter().for_each(|index| world.restore_backup(index, backup));
    world.undo_fault(outage);
}

#[test]
fn backups_read_the_blocks_beside_active_peers_that_missed_a_landing() {
    let (mut world, backup) = start_world_with_backup(create_settings());
    world.apply_fault(FaultKind::BlockLag { delay_us: 2 * SECOND }.with_targets(ALL));
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    world.run_for(500 * MS);
    land_intent(&mut world, A, 0);
    // The same pin would give the same bytes.
    world.run_for(500 * MS);
    restore_quorum_beside_active_peers(&mut world, backup);
    world.undo_fault(partition);
    resend_intents(&mut world, &ALL, 1);
}

/// D and E miss a document, and read its marker while they are active. The restore follows after `delay_us`.
fn restore_quorum_beside_peers_without_document(delay_us: u64, restarted: &[ExecutorIndex]) -> World {
    let (mut world, backup) = start_world_with_backup(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    let id = world.apply_document(to_set(&[A, B, C]), false);
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_document_applied(id)));
    world.run_for(delay_us);
    restore_quorum_beside_active_peers(&mut world, backup);
    world.undo_fault(partition);
    for _ in 0..2 {
        world.run_for(TIMEOUT_US);
        for index in [A, B, C] {
            assert_eq!(get_wait(&world, index), Some(RecoveryWait::AppliedDocument { id }), "delay_us={delay_us}");
        }
        restarted.iter().for_each(|&index| restart_executor(&mut world, index, FaultKind::Kill));
    }
    world.offer_last_document(to_set(&[A]));
    world
}

#[test]
fn backups_wait_for_a_document_that_their_active_peers_lack_too() {
    for (delay_us, restarted) in [(0, &[A][..]), (5 * SECOND, &[A]), (5 * SECOND, &[D, E])] {
        let mut world = restore_quorum_beside_peers_without_document(delay_us, restarted);
        ALL.into_iter().for_each(|index| await_activation(&mut world, index));
    }
}

/// The backups still wait, so no quorum serves. See `journal/bug-backups-skip-marker-beside-paused-peers.md`.
#[test]
#[should_panic(expected = "is undone by")]
fn known_issue_peers_that_passed_a_marker_rejoin_without_its_document_beside_three_backups() {
    resend_intents(&mut restore_quorum_beside_peers_without_document(5 * SECOND, &[A]), &ALL, 1);
}

/// The ledger delays the transaction of the tests' intent until after the restore.
fn restore_with_transaction_in_flight(mut world: World, backup: usize) {
    let delay = world.apply_fault(FaultKind::LedgerDelay { delay_us: 2 * SECOND }.with_targets(ALL));
    world.fire_trigger(&Trigger { is_abandoned: true, ..create_trigger(A) });
    world.run_for(500 * MS);
    world.undo_fault(delay);
    restore_backups(&mut world, backup, &ALL, &[]);
    resend_intents(&mut world, &ALL, 1);
}

#[test]
fn backups_that_lack_a_landing_wait_for_the_transactions_in_flight() {
    let (mut world, backup) = start_world_with_backup(create_settings());
    land_intent(&mut world, A, 1);
    restore_with_transaction_in_flight(world, backup);
}

/// See `journal/start-consults-ledger.md`.
#[test]
#[should_panic(expected = "landed more than once")]
fn known_issue_five_backups_that_lack_only_a_transaction_in_flight_land_its_id_twice() {
    let (world, backup) = start_world_with_backup(create_settings());
    restore_with_transaction_in_flight(world, backup);
}

#[test]
fn backups_find_the_landings_of_a_retired_fee_payer_without_a_marker() {
    let (mut world, backup) = start_world_with_backup(create_settings());
    world.apply_fault(FaultKind::UnfundedRecordPayer.with_targets(ALL));
    let slot = rotate_fee_payer(&mut world, 0);
    restore_backups(&mut world, backup, &ALL, &[]);
    world.list_retired_fee_payer(slot);
    resend_intents(&mut world, &ALL, 1);
}

#[test]
fn backups_with_old_files_wait_for_a_restart_and_then_find_the_landings_of_a_later_fee_payer() {
    let (mut world, backup) = start_world_with_backup(create_settings());
    rotate_fee_payer(&mut world, 0);
    restore_backups(&mut world, backup, &ALL, &[]);
    world.run_for(TIMEOUT_US);
    assert!(matches!(get_wait(&world, A), Some(RecoveryWait::FeePayer { .. })), "wait={:?}", get_wait(&world, A));
    restart_executor(&mut world, A, FaultKind::Kill);
    resend_intents(&mut world, &ALL, 1);
}

#[test]
fn cold_start_from_intact_disks_does_not_watch_a_retired_fee_payer() {
    let mut world = start_world(create_settings());
    let slot = rotate_fee_payer(&mut world, 0);
    world.run_for(TIMEOUT_US);
    let outage = kill_executors(&mut world, &ALL);
    world.undo_fault(outage);
    world.list_retired_fee_payer(slot);
    await_activation(&mut world, A);
    assert!(!is_second_fee_payer_watched(&world, A));
}

/// The backup is from before the retirement, and E, which it knows to have the key, stays down.
fn restore_backup_with_retired_fee_payer(restored: &[ExecutorIndex]) -> World {
    let mut world = start_world(create_settings());
    let configuration = world.apply_fault(FaultKind::SecondFeePayer.with_targets(ALL));
    world.run_for(2 * SECOND);
    let backup = world.take_snapshot();
    world.undo_fault(configuration);
    world.run_for(TIMEOUT_US);
    kill_executors(&mut world, &[E]);
    let outage = kill_executors(&mut world, restored);
    restored.iter().for_each(|&index| world.restore_backup(index, backup));
    world.undo_fault(outage);
    await_activation(&mut world, A);
    world
}

#[test]
fn backup_beside_active_peers_does_not_watch_a_key_that_they_have_retired() {
    assert!(!is_second_fee_payer_watched(&restore_backup_with_retired_fee_payer(&[A]), A));
}

#[test]
fn backups_stop_watching_a_retired_key_although_a_peer_stays_down() {
    let mut world = restore_backup_with_retired_fee_payer(&[A, B, C, D]);
    assert!(world.wait_until(TIMEOUT_US, |world| !is_second_fee_payer_watched(world, A)));
}

/// The backup says that D and E, which stay down, do not watch the key.
#[test]
fn backup_from_before_a_new_fee_payer_signs_with_it_after_a_cold_or_forced_start() {
    for (restored, wiped) in [(A, &[][..]), (B, &[]), (C, &[]), (A, &[B, C])] {
        let (mut world, backup) = start_world_with_backup(create_settings());
        world.apply_fault(FaultKind::SecondFeePayer.with_targets(ALL));
        world.run_for(3 * SECOND);
        kill_executors(&mut world, &[D, E]);
        let outage = kill_executors(&mut world, &[A, B, C]);
        world.restore_backup(restored, backup);
        wiped.iter().for_each(|&index| world.wipe_disk(index));
        world.undo_fault(outage);
        if !wiped.is_empty() {
            assert!(force_recovery(&mut world, to_set(&[A, B, C])));
            world.set_stopped(to_set(&ALL), false);
        }
        [A, B, C].into_iter().for_each(|index| await_activation(&mut world, index));
        world.run_for(2 * SECOND);
        let call = world.fire_trigger(&Trigger { action: ActionKind::SecondFeePayer, ..create_trigger(A) });
        assert!(await_outcome(&mut world, call).get_signature().is_some(), "restored={restored}, wiped={wiped:?}");
    }
}

/// No disk has the confirmations of D and E, which stay down.
#[test]
fn quorum_of_backups_from_before_a_new_fee_payer_signs_with_it() {
    let (mut world, backup) = start_world_with_backup(create_settings());
    world.apply_fault(FaultKind::SecondFeePayer.with_targets(ALL));
    world.run_for(3 * SECOND);
    restore_backups(&mut world, backup, &[A, B, C], &[]);
    [A, B, C].into_iter().for_each(|index| await_activation(&mut world, index));
    world.run_for(2 * SECOND);
    let call = world.fire_trigger(&Trigger { action: ActionKind::SecondFeePayer, ..create_trigger(A) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
}

#[test]
fn backups_wait_for_a_document_that_was_applied_since() {
    for restored in [&ALL[..], &[A, B, C]] {
        let (mut world, backup) = start_world_with_backup(create_settings());
        let id = world.apply_document(to_set(&ALL), false);
        assert!(world.wait_until(TIMEOUT_US, |world| world.is_document_applied(id)));
        restore_backups(&mut world, backup, restored, &[]);
        for _ in 0..2 {
            world.run_for(TIMEOUT_US);
            assert_eq!(get_wait(&world, A), Some(RecoveryWait::AppliedDocument { id }));
            restored.iter().for_each(|&index| restart_executor(&mut world, index, FaultKind::Kill));
        }
        world.offer_last_document(to_set(&[A]));
        resend_intents(&mut world, restored, 1);
    }
}

#[test]
fn override_waits_for_an_applied_document_unless_it_accepts_an_older_one() {
    for (restored, wiped) in [(&[A, B, C][..], &[][..]), (&[A], &[B, C]), (&[], &[A, B, C])] {
        let (mut world, backup) = start_world_with_backup(create_settings());
        let (id, started) = (world.apply_document(to_set(&ALL), false), to_set(&[A, B, C]));
        assert!(world.wait_until(TIMEOUT_US, |world| world.is_document_applied(id)));
        restore_backups(&mut world, backup, restored, wiped);
        assert!(!force_recovery(&mut world, started), "wiped={wiped:?}");
        assert_eq!(get_wait(&world, A), Some(RecoveryWait::AppliedDocument { id }), "wiped={wiped:?}");
        let has_recovered = (0..20).any(|_| {
            world.send_override(started, true);
            world.wait_until(SECOND, |world| world.find_active_executors() == started)
        });
        assert!(has_recovered, "wiped={wiped:?}, wait={:?}", get_wait(&world, A));
    }
}

#[test]
fn override_without_any_disk_reads_every_block() {
    let mut world = start_world(create_settings());
    let slot = rotate_fee_payer(&mut world, 0);
    restore_backups(&mut world, 0, &[], &[A, B, C]);
    world.list_retired_fee_payer(slot);
    assert!(!world.wait_until(TIMEOUT_US, |world| !world.find_active_executors().is_empty()));
    assert!(force_recovery(&mut world, to_set(&[A, B, C])));
    world.set_stopped(to_set(&ALL), false);
    resend_intents(&mut world, &[A, B, C], 1);
}

/// `--first-start-before` formats a lost disk, which then equals a backup from before the first start.
#[test]
fn formatted_disks_of_a_cluster_that_has_served_count_as_empty() {
    for (formatted, expected) in [(&[A, B, C][..], &[D, E][..]), (&ALL, &[])] {
        let mut world = World::new(create_settings());
        let backup = world.take_snapshot();
        world.await_quiescence().unwrap();
        land_intent(&mut world, A, 0);
        let outage = kill_executors(&mut world, formatted);
        formatted.iter().for_each(|&index| world.restore_backup(index, backup));
        world.undo_fault(outage);
        world.run_for(TIMEOUT_US);
        assert_eq!(world.find_active_executors(), to_set(expected));
        assert!(force_recovery(&mut world, to_set(&ALL)));
        world.set_stopped(to_set(&ALL), false);
        resend_intents(&mut world, &ALL, 1);
    }
}

/// The slowest executor of a first start reads a landing that is later than its copies, while two others lose their disks.
#[test]
fn late_first_start_does_not_count_as_a_third_empty_disk() {
    check_seed(51_001_978);
}

/// Draws landings, rotations and documents, takes backups between them, and restores each executor from any of those. The
/// operator then does only what a wait asks for.
fn run_restore_seed(seed: u64) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let chain = random.random_bool(0.3).then(|| create_reliable_chain(random.random_range(1..8)));
    let (mut world, first_backup) = start_world_with_backup(Settings { seed, chain, ..create_settings() });
    let (mut backups, mut retirement_slot, intent_count) = (vec![first_backup], None, random.random_range(1..6));
    for intent_number in 0..intent_count {
        match random.random_bool(0.4) {
            true => retirement_slot = Some(rotate_fee_payer(&mut world, intent_number)),
            false => land_intent(&mut world, random.random_range(0..ALL.len()), intent_number),
        }
        if random.random_bool(0.4) {
            let id = world.apply_document(to_set(&ALL), false);
            assert!(world.wait_until(TIMEOUT_US, |world| world.is_document_applied(id)), "seed={seed}");
        }
        world.run_for(random.random_range(0..10 * SECOND) >> random.random_range(0..8));
        backups.extend(random.random_bool(0.3).then(|| world.take_snapshot()));
    }
    let mut executors = ALL;
    executors.shuffle(random);
    let started = &executors[..random.random_range(3..=5)];
    let outage = kill_executors(&mut world, started);
    kill_executors(&mut world, &executors[started.len()..]);
    for &index in started {
        match random.random_bool(0.15) {
            true => world.wipe_disk(index),
            false => world.restore_backup(index, backups[random.random_range(0..backups.len())]),
        }
    }
    world.apply_fault(FaultKind::BlockLag { delay_us: random.random_range(0..2 * SECOND) }.with_targets(ALL));
    world.undo_fault(outage);
    let has_current_files = random.random_bool(0.5);
    retirement_slot.filter(|_| has_current_files).into_iter().for_each(|slot| world.list_retired_fee_payer(slot));
    for _ in 0..100 {
        if world.wait_until(SECOND, |world| world.find_active_executors() == to_set(started)) {
            break;
        }
        let waits = Vec::from_iter(started.iter().filter_map(|&index| Some((index, get_wait(&world, index)?))));
        for (index, wait) in waits {
            match wait {
                RecoveryWait::AppliedDocument { .. } => world.offer_last_document(ExecutorSet::from_index(index)),
                RecoveryWait::FeePayer { .. } => restart_executor(&mut world, index, FaultKind::Kill),
                RecoveryWait::Members { .. } | RecoveryWait::EmptyDisks { .. } => {
                    if !world.get_history().documents.signed.is_empty() {
                        world.offer_last_document(to_set(started));
                    }
                    world.force_recovery(to_set(started));
                }
                _ => {}
            }
        }
    }
    world.set_stopped(to_set(started), false);
    resend_intents(&mut world, started, intent_count);
}

/// `FIRST_RESTORE_SEED` selects other seeds.
#[test]
fn random_restores_across_rotations_and_documents_land_no_id_twice() {
    let first_seed = std::env::var("FIRST_RESTORE_SEED").map_or(0, |text| text.parse().unwrap());
    (first_seed..first_seed + 100).into_par_iter().for_each(run_restore_seed);
}
