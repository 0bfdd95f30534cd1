//! What three executors must do while the other two are down. Each schedule rules out a defense against a rollback or a clone.

use quorate_simulator::{FaultKind, SECOND, Trigger, World};

use crate::fixture::*;

fn start_bare_quorum() -> World {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    world.run_for(SECOND);
    world
}

/// No fourth executor can sync this refusal, and no transaction can anchor it.
#[test]
fn refusal_is_answered_without_the_ledger_once_the_silent_members_are_removed() {
    let mut world = start_bare_quorum();
    refuse_intent(&mut world, A, 1);
    let trigger = Trigger { settles: true, ..create_trigger(A) };
    world.apply_fault(FaultKind::LedgerPartition.with_targets(ALL));
    let call = world.fire_trigger(&trigger);
    assert_eq!(await_outcome(&mut world, call).get_signature(), None);
    finish_run(&mut world);
}

#[test]
fn intent_lands_after_a_power_loss() {
    let mut world = start_bare_quorum();
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets([A, B, C]));
    world.undo_fault(outage);
    [A, B, C].into_iter().for_each(|index| await_activation(&mut world, index));
    let call = world.fire_trigger(&create_trigger(A));
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

/// Without a receipt, the quorum could not learn within the window that a claim of the id was its own.
#[test]
fn intent_lands_without_a_receipt() {
    let mut world = start_bare_quorum();
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&create_trigger(A));
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}
