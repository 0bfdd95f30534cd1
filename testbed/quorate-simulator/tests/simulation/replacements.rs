//! A machine is replaced while the old one may still run.

use quorate_simulator::{FaultKind, MS, SECOND, Scenario, Trigger, World};
use quorate_types::{ExecutorIndex, ExecutorSet};

use crate::fixture::*;

fn replace_machine(world: &mut World, target: ExecutorIndex, informed: &[ExecutorIndex]) {
    let count = world.get_history().documents.replacement_count;
    world.apply_fault(FaultKind::Replace { informed: to_set(informed) }.with_targets([target]));
    assert_eq!(world.get_history().documents.replacement_count, count + 1);
}

#[test]
fn new_machine_takes_over_without_a_record_and_the_old_one_completes_no_quorum() {
    let mut world = start_world(create_settings());
    let refusal = refuse_intent(&mut world, A, 1);
    replace_machine(&mut world, A, &ALL);
    assert!(world.wait_until(2 * SECOND, |world| !world.get_history().documents.applied.is_empty()));
    await_activation(&mut world, A);
    assert_eq!(world.find_tracker(B).unwrap().get_view().epoch_number, 0);
    let call = world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(A) });
    assert_eq!(await_outcome(&mut world, call), refusal);

    kill_executors(&mut world, &[A, D, E]);
    assert!(world.is_clone_active(A));
    world.fire_trigger(&Trigger { window_ms: 1_000, ..create_trigger(B) });
    world.run_for(2 * SECOND);
    assert_eq!((find_voters(&world) - to_set(&[B, C]), count_landings(&world)), (ExecutorSet::EMPTY, 0));
    finish_run(&mut world);
}

/// The command was interrupted. B and C still hear the old machine, and D and E the new one.
#[test]
fn both_machines_with_two_peers_each_land_an_id_once() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[B, C]) }.with_targets([D, E]));
    replace_machine(&mut world, A, &[D, E]);
    for intent_number in 0..40 {
        for ingress in [B, D] {
            world.fire_trigger(&Trigger { intent_number, window_ms: 1_000, ..create_trigger(ingress) });
            world.run_for(400 * MS);
        }
    }
    assert!(!world.get_history().ledger.landings.is_empty());
    assert!(world.get_history().documents.applied.is_empty() || !world.is_clone_active(A));
    finish_run(&mut world);
}

#[test]
fn random_seeds_replace_machines() {
    let reports = Vec::from_iter((0..8).map(|index| Scenario::generate(6 + 13 * index).run()));
    reports.iter().for_each(|report| assert_eq!(report.violations, []));
    assert!(reports.iter().filter(|report| report.history.documents.replacement_count > 0).count() >= 4);
}
