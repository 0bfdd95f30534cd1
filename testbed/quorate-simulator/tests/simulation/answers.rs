//! The right answer, and the right stored outcomes, in cases that once had wrong ones.

use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::{Answer, OutcomeStatus, Priority, RefusalReason, RequestFlags, TokenId};

use crate::fixture::*;

const SLOT_BOUND: RequestFlags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
const PARTITION: FaultKind = FaultKind::Partition { is_one_way: false };

fn start_world_with_retention() -> World {
    start_world(Settings { retention_slots: Some(10), ..create_settings() })
}

fn count_stored_outcomes(world: &World) -> [usize; 5] {
    ALL.map(|index| world.list_outcomes(index).len())
}

fn to_refusal(reason: RefusalReason) -> OutcomeStatus {
    OutcomeStatus::Refused { reason }
}

#[test]
fn executor_that_returns_after_the_retention_refuses_no_landed_id() {
    for kind in [FaultKind::Kill, PARTITION] {
        let mut world = start_world_with_retention();
        let call = world.fire_trigger(&Trigger { flags: SLOT_BOUND, region_index: B, ..create_trigger(B) });
        drop_messages(&mut world, &[C, D, E], &[A]);
        assert!(world.wait_until(SECOND, |world| find_voters(world).contains(A)));
        world.apply_fault(kind.with_targets([A]));
        world.apply_fault(FaultKind::LedgerPartition.with_targets([A]));
        assert!(await_outcome(&mut world, call).get_signature().is_some());
        world.run_for(8 * SECOND);
        assert_eq!(count_stored_outcomes(&world), [0; 5], "kind={kind:?}");
        finish_run(&mut world);
        let read = world.fire_trigger(&Trigger { is_query: true, ..create_trigger(C) });
        finish_run(&mut world);
        assert_eq!(world.get_result(read), Some(Answer::OutsideRetention), "kind={kind:?}");
    }
}

#[test]
fn retention_drops_a_slot_bound_landing_that_is_known_from_a_block() {
    let mut world = start_world_with_retention();
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    world.apply_fault(FaultKind::DivergentBuild.with_targets([E]));
    let call = world.fire_trigger(&Trigger { flags: SLOT_BOUND, ..create_trigger(A) });
    await_outcome(&mut world, call);
    world.run_for(SECOND);
    assert_eq!(count_stored_outcomes(&world), [1; 5]);
    world.run_for(7 * SECOND);
    assert_eq!(count_stored_outcomes(&world), [0; 5]);
}

/// A second copy would appear twice in the executor's outcome stream.
#[test]
fn recovery_does_not_store_an_outcome_again_that_the_retention_has_dropped() {
    let mut world = start_world_with_retention();
    let call = world.fire_trigger(&Trigger { flags: SLOT_BOUND, ..create_trigger(A) });
    await_outcome(&mut world, call);
    assert!(world.wait_until(SECOND, |world| get_intent(world).outcome_holders.contains(E)));
    world.apply_fault(FaultKind::PowerLoss.with_targets([E]));
    world.run_for(8 * SECOND);
    assert_eq!(count_stored_outcomes(&world), [0; 5]);
    world.apply_fault(FaultKind::Kill.with_targets([A, B, C, D]));
    world.undo_all_faults();
    assert!(!world.wait_until(5 * SECOND, |world| count_stored_outcomes(world)[..E] != [0; 4]));
    finish_run(&mut world);
}

/// A lagging executor retains more than its peers, whose denials then prove nothing.
#[test]
fn slot_bound_id_that_the_peers_have_dropped_is_never_unknown() {
    let mut world = start_world_with_retention();
    let partition = world.apply_fault(PARTITION.with_targets([E]));
    world.apply_fault(FaultKind::LedgerPartition.with_targets([E]));
    let call = world.fire_trigger(&Trigger { flags: SLOT_BOUND, ..create_trigger(A) });
    await_outcome(&mut world, call);
    world.run_for(8 * SECOND);
    assert_eq!(count_stored_outcomes(&world), [0; 5]);
    world.undo_fault(partition);
    let read = world.fire_trigger(&Trigger { is_query: true, ..create_trigger(E) });
    world.run_for(2 * SECOND);
    assert_eq!(world.get_result(read), None);
    finish_run(&mut world);
}

#[test]
fn refusal_reaches_an_executor_that_was_cut_off_although_every_holder_restarted() {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(PARTITION.with_targets([E]));
    let call = world.fire_trigger(&Trigger { action: ActionKind::HealthyLiquidation, ..create_trigger(A) });
    assert_eq!(await_outcome(&mut world, call).status, to_refusal(RefusalReason::PositionHealthy));
    for index in [A, B, C, D] {
        restart_executor(&mut world, index, FaultKind::Kill);
        await_activation(&mut world, index);
    }
    assert_eq!(count_stored_outcomes(&world), [1, 1, 1, 1, 0]);
    world.undo_fault(partition);
    world.run_for(2 * SECOND);
    assert_eq!(count_stored_outcomes(&world), [1; 5]);
}

#[test]
fn reads_and_dry_runs_store_nothing() {
    let mut world = start_world(create_settings());
    let read = world.fire_trigger(&Trigger { flags: SLOT_BOUND, is_query: true, ..create_trigger(A) });
    let dry_run = Trigger {
        flags: RequestFlags { is_slot_bound: false, is_dry_run: true, priority: Priority::Normal },
        ..create_trigger(A)
    };
    let certified = world.fire_trigger(&Trigger { intent_number: 1, ..dry_run });
    let refused = world.fire_trigger(&Trigger { intent_number: 2, action: ActionKind::HealthyLiquidation, ..dry_run });
    assert_eq!(await_outcome(&mut world, refused).status, to_refusal(RefusalReason::PositionHealthy));
    restart_executor(&mut world, B, FaultKind::Kill);
    await_activation(&mut world, B);
    assert_eq!(world.get_result(read), Some(Answer::Unknown));
    assert!(matches!(world.get_result(certified), Some(Answer::DryRunCertified { .. })));
    finish_run(&mut world);
    assert_eq!(count_stored_outcomes(&world), [0; 5]);
}

#[test]
fn settled_id_never_starts_and_a_started_id_is_not_cut_short() {
    let mut world = start_world(create_settings());
    let settle = world.fire_trigger(&Trigger { settles: true, ..create_trigger(A) });
    assert_eq!(await_outcome(&mut world, settle).status, to_refusal(RefusalReason::NotStarted));
    world.apply_fault(FaultKind::Wipe.with_targets([A]));
    let late = world.fire_trigger(&create_trigger(E));
    assert_eq!(await_outcome(&mut world, late).status, to_refusal(RefusalReason::NotStarted));
    finish_run(&mut world);
    assert_eq!(count_landings(&world), 0);

    world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(A) });
    world.run_for(MS);
    let settle = world.fire_trigger(&Trigger { intent_number: 1, settles: true, ..create_trigger(A) });
    assert!(await_outcome(&mut world, settle).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn refused_dry_runs_cause_no_rejection() {
    let mut world = start_world(create_settings());
    let flags = RequestFlags { is_slot_bound: false, is_dry_run: true, priority: Priority::Normal };
    let live = Trigger { token: Some(TokenId::from_name("bot")), ..create_trigger(A) };
    let dry_run = Trigger { flags, action: ActionKind::HealthyLiquidation, window_ms: 500, ..live };
    let mut keys = Vec::new();
    for intent_number in 0..1_500 {
        if intent_number % 10 == 0 {
            let trigger = Trigger { intent_number, ..live };
            keys.push(trigger.get_key());
            world.fire_trigger(&trigger);
        } else {
            world.fire_trigger(&Trigger { intent_number, ..dry_run });
        }
        world.run_for(MS);
    }
    finish_run(&mut world);
    let history = world.get_history();
    let is_prompt = |key| {
        let started_us = history.intents[&key].calls[0].started_us;
        history.iter_landings(key).any(|landing| landing.arrived_us < started_us + 50 * MS)
    };
    assert_eq!(keys.iter().filter(|key| is_prompt(**key)).count(), keys.len());
}

#[test]
fn refusal_without_a_shared_request_has_the_token_of_its_call() {
    let trigger = Trigger { token: Some(TokenId::from_name("bot")), ..create_trigger(A) };
    for trigger in [Trigger { settles: true, ..trigger }, Trigger { window_ms: 0, ..trigger }] {
        let mut world = start_world(create_settings());
        let call = world.fire_trigger(&trigger);
        await_outcome(&mut world, call);
        world.run_for(2 * SECOND);
        assert_eq!(ALL.map(|index| world.list_outcomes(index)[0].details.token), [trigger.token; 5]);
    }
}
