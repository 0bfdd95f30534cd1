//! The spread of the cluster document, and the starts and joins that follow it.

use quorate_membership::RecoveryWait;
use quorate_rules::DocumentId;
use quorate_simulator::{FaultKind, MS, SECOND, World};
use quorate_types::ExecutorIndex;

use crate::fixture::*;

fn cut_off(world: &mut World, targets: &[ExecutorIndex]) -> quorate_simulator::FaultId {
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets(targets.iter().copied()))
}

fn await_all_holders(world: &mut World, id: DocumentId) {
    assert!(world.wait_until(20 * SECOND, |world| world.find_document_holders(id) == to_set(&ALL)));
}

#[test]
fn document_spreads_from_one_executor_over_lossy_links_without_a_record() {
    let mut world = start_world(create_settings());
    let loss = world.apply_fault(FaultKind::PacketLoss { fraction: 0.1 }.with_targets(ALL));
    for target in ALL {
        let id = world.apply_document(to_set(&[target]), false);
        assert!(world.wait_until(5 * SECOND, |world| world.is_document_applied(id)));
        assert_eq!(world.find_document_holders(id), to_set(&ALL));
    }
    assert_eq!(get_members(&world, A), to_set(&ALL));
    world.undo_fault(loss);
    finish_run(&mut world);
}

#[test]
fn applied_document_survives_a_rollback_beside_the_executors_that_lack_it() {
    let mut world = start_world(create_settings());
    let (snapshot_index, partition) = (world.take_snapshot(), cut_off(&mut world, &[D, E]));
    let id = world.apply_document(to_set(&[A, B, C]), false);
    assert!(world.wait_until(6 * SECOND, |world| world.is_document_applied(id)));

    let kill = kill_executors(&mut world, &[B, C]);
    restart_executor(&mut world, A, to_rollback(snapshot_index));
    world.undo_fault(partition);
    world.run_for(20 * SECOND);
    assert!(!world.find_active_executors().contains(A), "A votes without the document");
    world.undo_fault(kill);
    await_all_holders(&mut world, id);
    finish_run(&mut world);
}

#[test]
fn report_of_a_lost_disk_does_not_count() {
    let mut world = start_world(create_settings());
    // The report of A leaves, but nobody has downloaded the document when its disk is lost.
    let id = world.apply_document(to_set(&[A]), false);
    world.run_for(MS);
    restart_executor(&mut world, A, FaultKind::Wipe);
    await_activation(&mut world, A);
    assert!(world.find_document_holders(id).is_empty());
    let pause = world.apply_fault(FaultKind::Pause.with_targets([A]));
    world.offer_last_document(to_set(&[B, C, D, E]));
    world.run_for(SECOND);
    assert_eq!(world.find_document_holders(id), to_set(&[B, C, D, E]));
    assert!(!world.is_document_applied(id), "A is a member without the document");
    world.undo_fault(pause);
    finish_run(&mut world);
}

#[test]
fn two_documents_of_one_version_are_not_applied_and_hold_a_start_until_one_supersedes_both() {
    let mut world = start_world(create_settings());
    let ids = [(&[A, B][..], false), (&[C, D, E], true)]
        .map(|(targets, is_outdated)| world.apply_document(to_set(targets), is_outdated));
    world.run_for(SECOND);
    restart_executor(&mut world, E, FaultKind::Kill);
    world.run_for(3 * SECOND);
    assert_eq!(ids.map(|id| world.find_document_holders(id)), [to_set(&[A, B]), to_set(&[C, D, E])]);
    assert_eq!(get_wait(&world, E), Some(RecoveryWait::Document { peers: to_set(&[A, B]) }));
    assert!(ids.iter().all(|&id| !world.is_document_applied(id)));
    let id = world.apply_document(to_set(&[A]), false);
    await_all_holders(&mut world, id);
    finish_run(&mut world);
}
