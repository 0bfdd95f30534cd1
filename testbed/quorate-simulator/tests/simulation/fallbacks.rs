//! A shared fallback is the third witness of an absence, and supplies nothing.

use quorate_simulator::{CallId, FaultKind, SECOND, SharedFallback, Trigger, World};
use quorate_types::{ExecutorIndex, OutcomeStatus, RefusalReason, Slot};

use crate::fixture::*;

const LEDGER_TIMEOUT: OutcomeStatus = OutcomeStatus::Refused { reason: RefusalReason::LedgerTimeout };

/// Returns a cluster without receipts, in which only the nodes of D and E and the `fallback` have new blocks.
fn start_with_three_gaps(fallback: SharedFallback) -> World {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    world.apply_fault(FaultKind::SharedFallback(fallback).with_targets(ALL));
    world.apply_fault(FaultKind::MissingBlocks.with_targets([A, B, C]));
    world
}

fn fire_lost_transaction(world: &mut World, intent_number: u64) -> CallId {
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&Trigger { intent_number, ..create_trigger(A) })
}

fn get_followed_slot(world: &World, index: ExecutorIndex) -> Slot {
    world.find_tracker(index).unwrap().get_persistent_state().coverage.followed.slot
}

#[test]
fn two_peers_and_a_fallback_take_three_executors_past_a_landing_and_prove_a_refusal() {
    let mut world = start_with_three_gaps(SharedFallback::default());
    land_intent(&mut world, A, 1);
    let call = fire_lost_transaction(&mut world, 2);
    assert_eq!(await_outcome(&mut world, call).status, LEDGER_TIMEOUT);
    finish_run(&mut world);
}

#[test]
fn landing_that_only_a_fallback_lists_is_no_outcome() {
    let mut world = start_with_three_gaps(SharedFallback { invents_landings: true, ..SharedFallback::default() });
    let call = fire_lost_transaction(&mut world, 1);
    world.run_for(10 * SECOND);
    assert_eq!(world.get_result(call), None);
    assert!(ALL.iter().all(|&index| world.list_outcomes(index).is_empty()));
    finish_run(&mut world);
    assert_eq!(await_outcome(&mut world, call).status, LEDGER_TIMEOUT);
}

#[test]
fn record_that_only_a_fallback_lists_changes_no_epoch_and_ends_no_process() {
    let mut world = start_with_three_gaps(SharedFallback { invents_records: true, ..SharedFallback::default() });
    world.run_for(5 * SECOND);
    assert_eq!(world.find_active_executors(), to_set(&ALL));
    assert!(ALL.iter().all(|&index| world.find_tracker(index).unwrap().get_view().epoch_number == 0));
    land_intent(&mut world, A, 1);
    finish_run(&mut world);
}

/// The intent lands while the nodes of D and E omit it. Nobody may refuse it.
fn expect_no_refusal(fallback: SharedFallback) {
    let mut world = start_with_three_gaps(fallback);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([D, E]));
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(10 * SECOND);
    assert_eq!((count_landings(&world), world.get_result(call)), (1, None));
    finish_run(&mut world);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
}

#[test]
fn fallback_takes_nobody_past_a_landing_that_two_peers_omit() {
    expect_no_refusal(SharedFallback::default());
}

#[test]
fn fallback_that_is_the_own_node_of_one_of_two_peers_is_no_third_witness() {
    expect_no_refusal(SharedFallback { followers: to_set(&[D]), ..SharedFallback::default() });
}

#[test]
fn fallback_takes_nobody_past_a_record_that_two_peers_omit() {
    let mut world = start_with_three_gaps(SharedFallback::default());
    world.apply_fault(FaultKind::OmittedLandings.with_targets([D, E]));
    // The refusal needs a record that removes C.
    kill_executors(&mut world, &[C]);
    fire_lost_transaction(&mut world, 1);
    let first_slot = get_followed_slot(&world, A);
    world.run_for(10 * SECOND);
    let ledger = &world.get_history().ledger;
    let mut slots = first_slot..=ledger.get_newest_slot(world.get_time_us());
    let record_slot = slots.find(|&slot| ledger.read_records(slot).next().is_some()).expect("a record has landed");
    assert!(get_followed_slot(&world, D) > record_slot);
    assert!((first_slot + 1..record_slot).contains(&get_followed_slot(&world, A)));
    finish_run(&mut world);
}
