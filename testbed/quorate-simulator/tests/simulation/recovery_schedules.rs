//! Schedules that each break a plausible simplification of the protocol. Two more are in `lost_skip`.

use quorate_simulator::{ActionKind, FaultKind, MS, Pin, SECOND, Trigger};
use quorate_types::{ExecutorSet, OutcomeStatus, RefusalReason};
use quorate_wire::Phase;

use crate::fixture::*;

#[test]
fn close_with_unknown_votes_ends_in_a_refusal() {
    let mut world = start_world(create_settings());
    let message_loss = drop_messages(&mut world, &ALL, &ALL);
    let call = world.fire_trigger(&create_trigger(B));
    world.run_for(20 * MS);
    restart_executor(&mut world, D, FaultKind::Kill);
    await_activation(&mut world, D);
    assert_eq!(world.get_unfinished_count(), 2, "D has copied the intent from B");
    world.apply_fault(FaultKind::Kill.with_targets([A, C]));
    world.undo_fault(message_loss);

    let outcome = await_outcome(&mut world, call);
    assert_eq!(outcome.status, OutcomeStatus::Refused { reason: RefusalReason::QuorumTimeout });
    finish_run(&mut world);
}

#[test]
fn vote_from_a_restored_backup_completes_no_certificate() {
    let mut world = start_world(create_settings());
    let x = Trigger { window_ms: 5000, is_abandoned: true, ..create_trigger(A) };
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 }.with_targets(ALL));
    let faults = [
        drop_messages(&mut world, &[A], &[B, C]),
        world.apply_fault(FaultKind::MessageDelay { peers: to_set(&[D, E]), delay_us: SECOND }.with_targets([A])),
    ];
    world.fire_trigger(&x);
    world.run_for(20 * MS);
    assert_eq!(find_voters(&world), to_set(&[A]));
    let backup = world.take_snapshot();
    restart_executor(&mut world, A, FaultKind::Wipe);
    faults.into_iter().for_each(|fault| world.undo_fault(fault));
    await_activation(&mut world, A);

    drop_messages(&mut world, &[A, B, C], &[D, E]);
    drop_messages(&mut world, &[D, E], &[A, B, C]);
    world.run_for(30 * MS);
    world.fire_trigger(&Trigger { action: ActionKind::Instructions, window_ms: 5000, ..create_trigger(B) });
    world.run_for(50 * MS);
    let y = get_intent(&world).sends[0].transaction;
    restart_executor(&mut world, A, to_rollback(backup));
    await_activation(&mut world, A);
    world.fire_trigger(&Trigger { pin: Pin::First { is_unchanged: true }, ..create_trigger(D) });
    world.run_for(2 * SECOND);

    let intent = get_intent(&world);
    let x_votes = intent.votes.iter().filter(|vote| vote.digest != y.to_digest());
    assert_eq!(x_votes.map(|vote| vote.voter).collect::<ExecutorSet>(), to_set(&[A, D, E]));
    assert!(intent.sends.iter().all(|send| send.transaction == y));
    finish_run(&mut world);
}

/// The request and the vote of A reach B and C after A has lost its disk, and has certified another version with D and E.
#[test]
fn delayed_vote_of_a_superseded_process_completes_no_certificate() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 }.with_targets(ALL));
    let faults = [
        drop_messages(&mut world, &[A], &[D, E]),
        world.apply_fault(FaultKind::MessageDelay { peers: to_set(&[B, C]), delay_us: SECOND }.with_targets([A])),
    ];
    world.fire_trigger(&Trigger { window_ms: 5000, is_abandoned: true, ..create_trigger(A) });
    world.run_for(20 * MS);
    assert_eq!(find_voters(&world), to_set(&[A]));
    restart_executor(&mut world, A, FaultKind::Wipe);
    faults.into_iter().for_each(|fault| world.undo_fault(fault));
    await_activation(&mut world, A);
    world.run_for(30 * MS);
    drop_messages(&mut world, &[A, D, E], &[B, C]);
    world.run_for(100 * MS);
    world.fire_trigger(&Trigger { action: ActionKind::Instructions, window_ms: 5000, ..create_trigger(D) });
    world.run_for(2 * SECOND);
    assert_eq!(get_intent(&world).certified_versions.len(), 1);
    finish_run(&mut world);
}

#[test]
fn clone_and_original_never_both_complete_a_certificate() {
    let mut world = start_world(create_settings());
    drop_messages(&mut world, &[B, C], &[D, E]);
    drop_messages(&mut world, &[D, E], &[B, C]);
    world.apply_fault(FaultKind::Clone { peers: to_set(&[D, E]) }.with_targets([A]));
    for intent_number in 0..450 {
        world.fire_trigger(&Trigger { intent_number, ..create_trigger(B) });
        world.fire_trigger(&Trigger { intent_number, action: ActionKind::Instructions, ..create_trigger(D) });
        world.run_for(20 * MS);
    }

    assert!(world.is_clone_active(A) && world.find_tracker(A).is_none());
    let landings = &world.get_history().ledger.landings;
    let has_landed = |action| landings.iter().any(|landing| landing.transaction.action_number == action as u8);
    assert!(has_landed(ActionKind::Liquidation) && has_landed(ActionKind::Instructions), "each side had its turn");
    finish_run(&mut world);
}

#[test]
fn undetected_rollback_with_lagging_scanners_lands_once() {
    let mut world = start_world(create_settings());
    let first_partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    world.apply_fault(FaultKind::BlockLag { delay_us: 60 * SECOND }.with_targets([D, E]));
    world.run_for(200 * MS);
    let backup = world.take_snapshot();
    let first_call = world.fire_trigger(&create_trigger(A));
    let outcome = await_outcome(&mut world, first_call);
    world.run_for(10 * SECOND);

    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([B, C]));
    restart_executor(&mut world, A, to_rollback(backup));
    world.undo_fault(first_partition);
    world.run_for(5 * SECOND);
    let repin = world.fire_trigger(&create_trigger(D));
    world.run_for(5 * SECOND);
    assert_eq!(world.find_tracker(A).unwrap().get_phase(), Phase::Recovering, "D and E have not followed the blocks");

    finish_run(&mut world);
    assert_eq!(count_landings(&world), 1);
    assert_eq!(await_outcome(&mut world, repin).status, outcome.status);
}

#[test]
fn any_quorum_starts_cold_within_seven_seconds_and_keeps_its_answers() {
    for (index, quorum) in (0..32).map(ExecutorSet).filter(|set| set.len() == 3).enumerate() {
        let mut world = start_world(create_settings());
        let call = world.fire_trigger(&create_trigger(A));
        let outcome = await_outcome(&mut world, call);
        // The outages fall into every part of a slot.
        world.run_for(index as u64 * 40 * MS);
        world.apply_fault(FaultKind::PowerLoss.with_targets((to_set(&ALL) - quorum).iter()));
        let outage = world.apply_fault(FaultKind::PowerLoss.with_targets(quorum.iter()));
        world.undo_fault(outage);
        assert!(world.wait_until(7 * SECOND, |world| world.find_active_executors() == quorum), "quorum={quorum:?}");
        let query = world.fire_trigger(&Trigger { is_query: true, executors: Some(quorum), ..create_trigger(A) });
        assert_eq!(await_outcome(&mut world, query).status, outcome.status);
        finish_run(&mut world);
    }
}

#[test]
fn late_sources_end_the_wait_of_a_cold_start() {
    let mut world = start_world(create_settings());
    let late_outage = world.apply_fault(FaultKind::PowerLoss.with_targets([D, E]));
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets([A, B, C]));
    world.undo_fault(outage);
    world.run_for(2 * SECOND);
    world.undo_fault(late_outage);
    assert!(world.wait_until(SECOND, |world| world.is_ready()));
    finish_run(&mut world);
}
