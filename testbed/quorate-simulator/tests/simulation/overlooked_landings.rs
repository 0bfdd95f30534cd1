//! An executor that does not see a landing in its blocks never causes a refusal.

use quorate_simulator::{ActionKind, CallId, FaultId, FaultKind, MS, SECOND, Trigger, World};
use quorate_types::{ExecutorIndex, OutcomeStatus, Priority, RefusalReason, RequestFlags};

use crate::fixture::*;

const SLOT_BOUND: RequestFlags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
const RECEIPT_LOSS: FaultKind = FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 };

fn cut_from_peers(world: &mut World, index: ExecutorIndex) -> FaultId {
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([index]))
}

/// Lands a slot-bound id with the second fee payer, and expects E, which is cut off and overlooks it, to say `pending`.
fn expect_pending_until_healed(mut world: World) {
    let trigger = Trigger { flags: SLOT_BOUND, action: ActionKind::SecondFeePayer, ..create_trigger(A) };
    let call = world.fire_trigger(&trigger);
    let status = await_outcome(&mut world, call).status;
    assert_eq!(count_landings(&world), 1);
    let calls = [true, false].map(|is_query| {
        world.run_for(5 * SECOND);
        world.fire_trigger(&Trigger { is_query, executors: Some(to_set(&[E])), ..trigger })
    });
    world.run_for(10 * SECOND);
    assert_eq!(get_intent(&world).overlooked_by, to_set(&[E]));
    assert_eq!(calls.map(|call| world.get_result(call)), [None, None]);
    finish_run(&mut world);
    assert_eq!(calls.map(|call| await_outcome(&mut world, call).status), [status; 2]);
}

#[test]
fn fee_payer_that_is_added_again_during_a_partition_causes_no_refusal() {
    let mut world = start_world(create_settings());
    let configuration = world.apply_fault(FaultKind::SecondFeePayer.with_targets(ALL));
    world.run_for(SECOND);
    world.undo_fault(configuration);
    world.run_for(SECOND);
    cut_from_peers(&mut world, E);
    world.apply_fault(FaultKind::SecondFeePayer.with_targets([A, B, C, D]));
    world.run_for(10 * SECOND);
    expect_pending_until_healed(world);
}

/// Returns a cluster whose second fee payer is in use, although E is cut off and does not watch it.
fn add_fee_payer_during_partition() -> World {
    let mut world = start_world(create_settings());
    cut_from_peers(&mut world, E);
    // The new disks do not wait for E to confirm the fee payer.
    for index in [A, B, C] {
        restart_executor(&mut world, index, FaultKind::Wipe);
        await_activation(&mut world, index);
    }
    world.apply_fault(FaultKind::SecondFeePayer.with_targets([A, B, C, D]));
    world.run_for(SECOND);
    world
}

#[test]
fn fee_payer_that_is_added_after_three_disk_replacements_causes_no_refusal() {
    expect_pending_until_healed(add_fee_payer_during_partition());
}

/// Returns a cluster in which the intent has landed without a receipt, and only A and B get blocks, which omit it.
fn land_in_omitted_block() -> (World, CallId) {
    let mut world = start_world(create_settings());
    world.apply_fault(RECEIPT_LOSS.with_targets(ALL));
    world.apply_fault(FaultKind::OmittedLandings.with_targets([A, B]));
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(50 * MS);
    world.apply_fault(FaultKind::LedgerPartition.with_targets([C, D, E]));
    world.run_for(10 * SECOND);
    assert_eq!((count_landings(&world), get_intent(&world).overlooked_by), (1, to_set(&[A, B])));
    (world, call)
}

#[test]
fn two_nodes_that_omit_a_landing_prove_no_refusal() {
    let (mut world, call) = land_in_omitted_block();
    assert_eq!(world.get_result(call), None);
    finish_run(&mut world);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
}

#[test]
fn recovery_does_not_inherit_an_omission() {
    let (mut world, call) = land_in_omitted_block();
    world.undo_all_faults();
    world.apply_fault(FaultKind::LedgerPartition.with_targets([D, E]));
    restart_executor(&mut world, C, FaultKind::Wipe);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn lost_transaction_is_refused_once_a_quorum_has_followed_its_expiry() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(50 * MS);
    world.apply_fault(FaultKind::LedgerPartition.with_targets([D, E]));
    let partition = world.apply_fault(FaultKind::LedgerPartition.with_targets([C]));
    world.run_for(10 * SECOND);
    assert_eq!(world.get_result(call), None);
    world.undo_fault(partition);
    assert_eq!(await_outcome(&mut world, call).status, OutcomeStatus::Refused { reason: RefusalReason::LedgerTimeout });
    finish_run(&mut world);
}

/// Returns a cluster whose intent has landed without a receipt, while the nodes of `targets` lack every block.
fn land_in_missing_block(targets: &[ExecutorIndex]) -> (World, CallId) {
    let mut world = start_world(create_settings());
    world.apply_fault(RECEIPT_LOSS.with_targets(ALL));
    world.apply_fault(FaultKind::MissingBlocks.with_targets(targets.iter().copied()));
    let call = world.fire_trigger(&create_trigger(A));
    (world, call)
}

#[test]
fn two_peers_that_omit_a_landing_take_nobody_past_a_gap_of_three() {
    let (mut world, call) = land_in_missing_block(&[A, B, C]);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([D, E]));
    world.run_for(10 * SECOND);
    assert_eq!((count_landings(&world), world.get_result(call)), (1, None));
    finish_run(&mut world);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
}

#[test]
fn gap_of_three_executors_delays_no_answer_for_a_landing() {
    let (mut world, call) = land_in_missing_block(&[A, B, C]);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

/// The executors cannot tell this from the case in which the other two nodes omit a landing.
#[test]
#[should_panic(expected = "the lost transaction has no answer")]
fn known_issue_three_gaps_without_a_fallback_hold_up_refusals() {
    let (mut world, call) = land_in_missing_block(&[A, B, C]);
    await_outcome(&mut world, call);
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&Trigger { intent_number: 2, ..create_trigger(A) });
    world.run_for(20 * SECOND);
    assert!(world.get_result(call).is_some(), "the lost transaction has no answer");
}

#[test]
fn two_executors_get_past_a_gap_with_the_landings_of_three_peers() {
    let (mut world, call) = land_in_missing_block(&[A, B]);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    // The other three could prove the refusal by themselves.
    let slot = world.find_node_state(C).unwrap().newest_slot;
    let has_passed_gap = |world: &World| {
        [A, B]
            .iter()
            .all(|&index| world.find_tracker(index).unwrap().get_persistent_state().coverage.followed.slot > slot)
    };
    assert!(world.wait_until(TIMEOUT_US, has_passed_gap));
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&Trigger { intent_number: 2, ..create_trigger(A) });
    assert_eq!(await_outcome(&mut world, call).status, OutcomeStatus::Refused { reason: RefusalReason::LedgerTimeout });
    finish_run(&mut world);
}

#[test]
fn cold_start_gets_past_a_gap_with_the_landings_of_three_peers() {
    let (mut world, call) = land_in_missing_block(&[A, B]);
    await_outcome(&mut world, call);
    let kill = world.apply_fault(FaultKind::Kill.with_targets(ALL));
    world.run_for(5 * SECOND);
    world.undo_fault(kill);
    ALL.into_iter().for_each(|index| await_activation(&mut world, index));
    finish_run(&mut world);
}

#[test]
fn one_peer_that_omits_a_landing_takes_nobody_past_a_gap() {
    let (mut world, call) = land_in_missing_block(&[A, B]);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([C]));
    world.run_for(50 * MS);
    world.apply_fault(FaultKind::LedgerPartition.with_targets([D, E]));
    world.run_for(10 * SECOND);
    assert_eq!((count_landings(&world), world.get_result(call)), (1, None));
    finish_run(&mut world);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
}

#[test]
fn two_peers_that_omit_a_landing_take_nobody_past_a_gap_while_other_nodes_are_unreachable() {
    let (mut world, call) = land_in_missing_block(&[A]);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([B, C]));
    world.run_for(50 * MS);
    world.apply_fault(FaultKind::LedgerPartition.with_targets([D, E]));
    world.run_for(10 * SECOND);
    assert_eq!((count_landings(&world), world.get_result(call)), (1, None));
    finish_run(&mut world);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
}

fn await_stored_landing(world: &mut World, index: ExecutorIndex) {
    assert!(get_intent(world).overlooked_by.contains(index) && world.list_outcomes(index).is_empty());
    world.undo_all_faults();
    assert!(
        world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(index).is_empty()),
        "the store lacks the landing"
    );
}

#[test]
fn omitted_landing_reaches_the_outcome_stream() {
    for (cut_us, restarts) in [(3 * SECOND, false), (20 * SECOND, false), (20 * SECOND, true)] {
        let mut world = start_world(create_settings());
        cut_from_peers(&mut world, E);
        world.apply_fault(FaultKind::OmittedLandings.with_targets([E]));
        let call = world.fire_trigger(&create_trigger(A));
        await_outcome(&mut world, call);
        world.run_for(cut_us);
        world.apply_fault(FaultKind::PowerLoss.with_targets(restarts.then_some(E)));
        world.undo_all_faults();
        assert!(get_intent(&world).overlooked_by.contains(E));
        let is_stored = world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(E).is_empty());
        assert!(is_stored, "the store lacks the landing: cut_us={cut_us}, restarts={restarts}");
        finish_run(&mut world);
    }
}

/// A and B are each other's nearest peers, and their digests are equal.
#[test]
fn landing_that_two_connected_executors_overlook_reaches_their_outcome_streams() {
    let mut world = start_world(create_settings());
    drop_messages(&mut world, &ALL, &[A, B]);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([A, B]));
    let call = world.fire_trigger(&create_trigger(C));
    await_outcome(&mut world, call);
    assert!(world.wait_until(TIMEOUT_US, |world| [A, B].iter().all(|&index| !world.list_outcomes(index).is_empty())));
    assert_eq!(get_intent(&world).overlooked_by, to_set(&[A, B]));
    finish_run(&mut world);
}

#[test]
fn landing_of_a_fee_payer_that_was_added_during_a_partition_reaches_the_outcome_stream() {
    let mut world = add_fee_payer_during_partition();
    let call = world.fire_trigger(&Trigger { action: ActionKind::SecondFeePayer, ..create_trigger(A) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    world.run_for(3 * SECOND);
    await_stored_landing(&mut world, E);
}

#[test]
fn restart_directly_after_an_omission_compares_its_range() {
    for (service_us, targets) in [(0, &[E][..]), (20 * SECOND, &[E]), (20 * SECOND, &ALL)] {
        let mut world = start_world(create_settings());
        world.run_for(service_us);
        cut_from_peers(&mut world, E);
        world.apply_fault(FaultKind::OmittedLandings.with_targets([E]));
        world.fire_trigger(&create_trigger(A));
        assert!(world.wait_until(TIMEOUT_US, |world| get_intent(world).overlooked_by.contains(E)));
        world.run_for(800 * MS);
        assert!(world.list_outcomes(E).is_empty());
        world.apply_fault(FaultKind::Kill.with_targets(targets.iter().copied()));
        await_stored_landing(&mut world, E);
    }
}
