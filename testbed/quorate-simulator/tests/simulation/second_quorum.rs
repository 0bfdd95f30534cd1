//! An identical clone of A forms a quorum with D and E, across a partition from the original, B and C.

use quorate_simulator::{ActionKind, FaultId, FaultKind, MS, SECOND, Trigger, World};
use quorate_types::ExecutorIndex;

use crate::fixture::*;

fn start_clone(world: &mut World) -> FaultId {
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[D, E]) }.with_targets([B, C]));
    world.apply_fault(FaultKind::Clone { peers: to_set(&[D, E]) }.with_targets([A]));
    partition
}

/// Gives each side another action under the same id, every 100 ms.
fn fire_at_both_sides(world: &mut World, intent_numbers: std::ops::Range<u64>) {
    for intent_number in intent_numbers {
        world.fire_trigger(&Trigger { intent_number, ..create_trigger(B) });
        world.fire_trigger(&Trigger { intent_number, action: ActionKind::Instructions, ..create_trigger(D) });
        world.run_for(100 * MS);
    }
}

fn count_id_landings(world: &World, intent_number: u64) -> usize {
    world.get_history().iter_landings(Trigger::new(intent_number, 0).get_key()).count()
}

fn is_suspended(world: &World, index: ExecutorIndex) -> bool {
    world.find_tracker(index).unwrap().get_view().has_second_quorum
}

#[test]
fn clone_of_an_executor_of_a_busy_cluster_lands_nothing() {
    let mut world = start_world(create_settings());
    let partition = start_clone(&mut world);
    fire_at_both_sides(&mut world, 0..80);
    assert!(world.is_clone_active(A));
    assert_eq!(Vec::from_iter((0..80).map(|intent_number| count_id_landings(&world, intent_number))), [1; 80]);
    assert_eq!([B, C, D, E].map(|index| is_suspended(&world, index)), [false, false, true, true]);
    assert!(!world.find_node_state(D).unwrap().has_quorum);

    world.undo_fault(partition);
    world.run_for(SECOND);
    assert!(world.find_tracker(A).is_none(), "the original has exited");
    let call = world.fire_trigger(&Trigger { intent_number: 80, ..create_trigger(D) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn landing_of_one_side_suspends_the_other() {
    for (ingress, other_ingress) in [(B, D), (D, B)] {
        let mut world = start_world(create_settings());
        start_clone(&mut world);
        assert!(world.wait_until(TIMEOUT_US, |world| world.is_clone_active(A)));
        world.run_for(SECOND);
        world.fire_trigger(&Trigger { intent_number: 9, ..create_trigger(ingress) });
        world.run_for(SECOND);
        // The suspended side must not refuse the id either, because the other may land it later.
        let call = world.fire_trigger(&create_trigger(other_ingress));
        world.run_for(8 * SECOND);
        assert_eq!((count_landings(&world), world.get_result(call)), (0, None), "ingress={ingress}");
    }
}

#[test]
fn first_double_landing_suspends_both_sides() {
    let mut world = start_world(create_settings());
    start_clone(&mut world);
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_clone_active(A)));
    world.run_for(SECOND);
    fire_at_both_sides(&mut world, 0..20);
    assert!((10..20).all(|intent_number| count_id_landings(&world, intent_number) == 0));
}

#[test]
fn bare_quorum_with_one_voter_of_the_earlier_landings_is_not_suspended() {
    for kind in [FaultKind::Pause, FaultKind::PowerLoss] {
        let mut world = start_world(create_settings());
        let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[A, B, C]) }.with_targets([D, E]));
        world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
        world.fire_trigger(&create_trigger(B));
        world.run_for(50 * MS);
        let outage = world.apply_fault(kind.with_targets([A]));
        world.apply_fault(FaultKind::Kill.with_targets([B, C]));
        world.run_for(2 * SECOND);
        assert_eq!(count_landings(&world), 1);
        [partition, outage].into_iter().for_each(|fault| world.undo_fault(fault));
        await_activation(&mut world, A);
        world.run_for(2 * SECOND);
        let call = world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(D) });
        assert!(await_outcome(&mut world, call).get_signature().is_some(), "kind={kind:?}");
        finish_run(&mut world);
    }
}

#[test]
fn suspended_quorum_answers_a_known_id_but_denies_no_other() {
    let mut world = start_world(create_settings());
    let call = world.fire_trigger(&create_trigger(D));
    let expected = await_outcome(&mut world, call).status;
    world.run_for(3 * SECOND);
    start_clone(&mut world);
    world.fire_trigger(&Trigger { intent_number: 9, ..create_trigger(B) });
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_clone_active(A) && is_suspended(world, D)));
    let [known, unknown] =
        [0, 1].map(|intent_number| world.fire_trigger(&Trigger { intent_number, is_query: true, ..create_trigger(D) }));
    assert_eq!(await_outcome(&mut world, known).status, expected);
    world.run_for(3 * SECOND);
    assert_eq!(world.get_result(unknown), None);
}

/// The other side has landed one transaction and failed. A stolen key's transaction leaves the same evidence.
#[test]
#[should_panic(expected = "the only quorum is suspended")]
fn known_issue_foreign_landing_suspends_the_only_quorum() {
    let mut world = start_world(create_settings());
    start_clone(&mut world);
    let call = world.fire_trigger(&Trigger { intent_number: 9, ..create_trigger(B) });
    await_outcome(&mut world, call);
    world.apply_fault(FaultKind::Kill.with_targets([B, C]));
    assert!(world.wait_until(TIMEOUT_US, |world| world.is_clone_active(A)));
    world.run_for(SECOND);
    world.fire_trigger(&create_trigger(D));
    assert!(world.wait_until(TIMEOUT_US, |world| count_landings(world) == 1), "the only quorum is suspended");
}
