//! A retention that only some executors have.

use quorate_simulator::{
    ActionKind, ChainSettings, FaultKind, MS, Pin, SECOND, Settings, Trigger, World, create_topology,
};
use quorate_types::{Answer, Priority, RequestFlags, TokenId};

use crate::fixture::*;

/// A ledger without receipts.
const CHAIN: ChainSettings = create_reliable_chain(2);

#[test]
fn executor_without_a_retention_ends_a_settlement_that_is_past_the_retention_of_a_majority() {
    let mut world =
        start_world(Settings { retention_slots: Some(20), archiving_executors: to_set(&[A, B]), ..create_settings() });
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    // This call only fixes the id's slot.
    world.fire_trigger(&Trigger { flags, is_query: true, ..create_trigger(A) });
    world.run_for(15 * SECOND);
    let call = world.fire_trigger(&Trigger { flags, settles: true, ..create_trigger(A) });
    world.run_for(SECOND);
    assert_eq!(world.get_result(call), Some(Answer::OutsideRetention));
    finish_run(&mut world);
}

#[test]
fn retention_of_one_executor_deletes_nothing_at_the_others() {
    let others = [B, C, D, E];
    for (kind, chain) in [(FaultKind::Kill, None), (FaultKind::Wipe, None), (FaultKind::Kill, Some(CHAIN))] {
        let settings =
            Settings { chain, retention_slots: Some(20), archiving_executors: to_set(&others), ..create_settings() };
        let mut world = start_world(settings);
        let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
        let call = world.fire_trigger(&Trigger { flags, ..create_trigger(A) });
        let outcome = await_outcome(&mut world, call);
        assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(A).is_empty()));
        for index in others {
            restart_executor(&mut world, index, kind);
            await_activation(&mut world, index);
            world.run_for(3 * SECOND);
            // The gateway takes an absent outcome from this slot on for one that never was.
            assert!(world.find_node_state(index).unwrap().retention_watermark > outcome.pinned_slot.unwrap());
            for reader in others {
                let call = world.fire_trigger(&Trigger { flags, is_query: true, ..create_trigger(reader) });
                assert_eq!(await_outcome(&mut world, call).status, outcome.status, "kind={kind:?} reader={reader}");
            }
        }
        finish_run(&mut world);
    }
}

#[test]
fn landing_from_a_block_alone_gets_its_token_and_leaves_with_the_retention() {
    for restarts in [false, true] {
        let mut world = start_world(Settings { retention_slots: Some(50), ..create_settings() });
        world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([E]));
        let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
        let expected = Some(TokenId::from_name("bot"));
        let call = world.fire_trigger(&Trigger { flags, token: expected, ..create_trigger(A) });
        await_outcome(&mut world, call);
        world.run_for(3 * SECOND);
        assert_eq!(world.list_outcomes(E)[0].details.token, None);
        world.apply_fault(FaultKind::PowerLoss.with_targets(restarts.then_some(E)));
        world.undo_all_faults();
        let has_token = world.wait_until(TIMEOUT_US, |world| world.list_outcomes(E)[0].details.token == expected);
        assert!(has_token, "restarts={restarts}");
        assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(E).is_empty()), "the outcome is kept");
        finish_run(&mut world);
    }
}

#[test]
fn landing_that_is_stored_directly_before_a_crash_gets_its_token() {
    for (kind, delay_us) in [(FaultKind::Kill, 0), (FaultKind::PowerLoss, 10 * MS)] {
        let mut world = start_world(create_settings());
        world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([E]));
        let expected = Some(TokenId::from_name("bot"));
        world.fire_trigger(&Trigger { token: expected, ..create_trigger(A) });
        assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(E).is_empty()));
        world.run_for(delay_us);
        world.apply_fault(kind.with_targets([E]));
        world.undo_all_faults();
        let has_token = |world: &World| world.list_outcomes(E).iter().any(|outcome| outcome.details.token == expected);
        assert!(world.wait_until(TIMEOUT_US, has_token), "kind={kind:?}");
        finish_run(&mut world);
    }
}

#[test]
fn executor_without_a_retention_copies_the_kept_refusals_before_it_adopts_the_floor_of_a_majority() {
    // E compares its refusals with its neighbor first.
    let settings = Settings::new(1, create_topology(&[3, 2], |_, _| 10));
    let mut world =
        start_world(Settings { retention_slots: Some(12), archiving_executors: to_set(&[D, E]), ..settings });
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    world.fire_trigger(&Trigger { flags, settles: true, ..create_trigger(A) });
    world.run_for(15 * SECOND);
    finish_run(&mut world);
    let bound_slot = world.list_outcomes(D)[0].pinned_slot.unwrap();
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_node_state(E).unwrap().retention_watermark > bound_slot));
    assert_eq!(world.list_outcomes(E).len(), 1);
}

const SLOT_BOUND: RequestFlags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };

fn start_world_with_grace(retention_slots: u64) -> World {
    let mut world = start_world(Settings {
        retention_slots: Some(retention_slots),
        has_retention_grace: true,
        ..create_settings()
    });
    world.run_for(15 * SECOND);
    world
}

#[test]
fn refusal_is_recorded_under_the_shortest_retention_although_its_ingress_has_crashed() {
    let mut world = start_world_with_grace(9);
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let triggers =
        [0, 1, 2, 3, 4, 5].map(|intent_number| Trigger { intent_number, flags: SLOT_BOUND, ..create_trigger(A) });
    for trigger in &triggers {
        world.fire_trigger(&Trigger { is_abandoned: true, ..*trigger });
    }
    world.run_for(100 * MS);
    world.apply_fault(FaultKind::Kill.with_targets([A, B]));
    world.run_for(TIMEOUT_US);
    for trigger in triggers {
        let holders = world.get_history().intents[&trigger.get_key()].refusal_holders;
        assert_eq!(holders, to_set(&[C, D, E]), "intent_number={}", trigger.intent_number);
    }
}

#[test]
fn intent_that_is_accepted_at_the_edge_of_the_retention_is_refused_and_not_dropped() {
    let mut world = start_world_with_grace(20);
    world.apply_fault(FaultKind::SlowDisk { delay_us: 300 * MS }.with_targets(ALL));
    let mut calls = Vec::new();
    for intent_number in 0..20 {
        let state = world.find_node_state(A).unwrap();
        let pin = Pin::Default(state.retention_watermark as i64 - state.pin_slot as i64);
        calls.push(world.fire_trigger(&Trigger { intent_number, pin, flags: SLOT_BOUND, ..create_trigger(A) }));
        world.run_for(100 * MS);
    }
    for call in calls {
        assert!(await_outcome(&mut world, call).get_signature().is_none());
    }
    finish_run(&mut world);
}

#[test]
fn unknown_id_is_outside_the_retention_during_the_grace() {
    let mut world = start_world_with_grace(20);
    for (intent_number, (age_slots, expected)) in (0..).zip([(15, Answer::Unknown), (28, Answer::OutsideRetention)]) {
        let (pin, flags) = (Pin::Default(-age_slots), SLOT_BOUND);
        let call = world.fire_trigger(&Trigger { intent_number, pin, flags, is_query: true, ..create_trigger(A) });
        world.run_for(100 * MS);
        assert_eq!(world.get_result(call), Some(expected));
    }
}

#[test]
fn executor_that_was_isolated_past_the_retention_keeps_no_expired_landing() {
    let settings = create_settings();
    let (retention_slots, slot_us) = (settings.lifetime_slots + 1, settings.slot_us);
    let mut world = start_world(Settings { retention_slots: Some(retention_slots), ..settings });
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    for (intent_number, is_slot_bound) in [(0, true), (1, false)] {
        let flags = RequestFlags { is_slot_bound, is_dry_run: false, priority: Priority::Normal };
        let call = world.fire_trigger(&Trigger { intent_number, flags, ..create_trigger(A) });
        await_outcome(&mut world, call);
    }
    world.run_for(2 * retention_slots * slot_us + 5 * SECOND);
    assert_eq!([A, E].map(|index| world.list_outcomes(index).len()), [1, 2]);
    // E sends its peers the landings for which clients wait.
    let calls = [(0, true), (1, false)].map(|(intent_number, is_slot_bound)| {
        let flags = RequestFlags { is_slot_bound, is_dry_run: false, priority: Priority::Normal };
        world.fire_trigger(&Trigger { intent_number, flags, is_query: true, ..create_trigger(E) })
    });
    world.run_for(100 * MS);
    world.undo_fault(partition);
    assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(E) == world.list_outcomes(A)));
    assert!(await_outcome(&mut world, calls[1]).get_signature().is_some());
    assert_eq!(world.list_outcomes(A).len(), 1);
    assert!(world.get_history().intents.values().all(|intent| intent.foreign_at.is_empty()));
    finish_run(&mut world);
}

/// A and B are the only voters with an intact disk. Their nodes omit the landing, and they hear of it after the retention.
#[test]
fn landing_that_every_voter_overlooks_until_the_retention_has_passed_raises_no_alarm() {
    let settings = create_settings();
    let (retention_slots, slot_us) = (settings.lifetime_slots + 1, settings.slot_us);
    let mut world = start_world(Settings { retention_slots: Some(retention_slots), ..settings });
    world.apply_fault(FaultKind::OmittedLandings.with_targets([A, B]));
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    drop_messages(&mut world, &[A, B, C], &[D, E]);
    world.fire_trigger(&Trigger { flags: SLOT_BOUND, is_abandoned: true, ..create_trigger(A) });
    assert!(world.wait_until(TIMEOUT_US, |world| count_landings(world) == 1));
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[C, D, E]) }.with_targets([A, B]));
    let wipe = world.apply_fault(FaultKind::Wipe.with_targets([C]));
    world.run_for(2 * retention_slots * slot_us);
    assert_eq!([A, B, D].map(|index| world.list_outcomes(index).len()), [0, 0, 1]);
    // A start after the retention would excuse the landing. Without one, an alarm follows the replies of a quorum by 30 s.
    world.undo_fault(partition);
    world.run_for(45 * SECOND);
    world.undo_fault(wipe);
    world.run_for(10 * SECOND);
    assert_eq!(get_intent(&world).foreign_at, to_set(&[]));
    finish_run(&mut world);
}

/// E has known the landing only from its block, and answers A's delayed request after the voters have dropped it.
#[test]
fn voters_do_not_store_a_dropped_landing_again() {
    let settings = Settings { executors_without_audit: to_set(&[E]), ..create_settings() };
    let mut world = start_world(Settings { retention_slots: Some(settings.lifetime_slots + 1), ..settings });
    drop_messages(&mut world, &[B, C, D], &[E]);
    let (start_us, delay_us) = (world.get_time_us(), 8 * SECOND);
    world.apply_fault(FaultKind::MessageDelay { peers: to_set(&[E]), delay_us }.with_targets([A]));
    let call = world.fire_trigger(&Trigger { flags: SLOT_BOUND, ..create_trigger(A) });
    await_outcome(&mut world, call);
    assert!(world.wait_until(TIMEOUT_US, |world| ALL.map(|index| world.list_outcomes(index).len()) == [0, 0, 0, 0, 1]));
    assert!(world.get_time_us() < start_us + delay_us);
    world.run_until(start_us + delay_us + 100 * MS);
    assert_eq!(ALL.map(|index| world.list_outcomes(index).len()), [0, 0, 0, 0, 1]);
    assert_eq!(get_intent(&world).foreign_at, to_set(&[]));
}

/// E knows the landing only from its block. Each voter drops it, and two then copy E's replica to empty disks.
#[test]
fn dropped_landing_that_starts_have_copied_again_raises_no_alarm() {
    let settings = Settings { executors_without_audit: to_set(&[E]), ..create_settings() };
    let mut world = start_world(Settings { retention_slots: Some(settings.lifetime_slots + 1), ..settings });
    drop_messages(&mut world, &[A, B, C, D], &[E]);
    let call = world.fire_trigger(&Trigger { flags: SLOT_BOUND, ..create_trigger(A) });
    await_outcome(&mut world, call);
    assert!(world.wait_until(TIMEOUT_US, |world| ALL.map(|index| world.list_outcomes(index).len()) == [0, 0, 0, 0, 1]));
    for index in [A, B] {
        restart_executor(&mut world, index, FaultKind::Wipe);
    }
    [A, B].into_iter().for_each(|index| await_activation(&mut world, index));
    kill_executors(&mut world, &[C, D]);
    assert_eq!([A, B].map(|index| world.list_outcomes(index).len()), [1, 1]);
    world.run_for(35 * SECOND);
    assert_eq!(get_intent(&world).foreign_at, to_set(&[]));
}

#[test]
fn removed_member_forgets_its_closes_past_the_retention() {
    let settings = create_settings();
    let mut world = start_world(Settings { retention_slots: Some(settings.lifetime_slots + 1), ..settings });
    let trigger =
        Trigger { flags: SLOT_BOUND, action: ActionKind::HealthyLiquidation, is_abandoned: true, ..create_trigger(A) };
    world.fire_trigger(&trigger);
    assert!(
        world.wait_until(TIMEOUT_US, |world| get_intent(world).acceptances.iter().any(|acceptance| acceptance.0 == E))
    );
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    refuse_intent(&mut world, A, 1);
    assert!(
        world.wait_until(TIMEOUT_US, |world| world.list_outcomes(A).iter().all(|outcome| outcome.key != get_key()))
    );
    assert_eq!(world.get_unfinished_count(), 1);
    world.undo_fault(partition);
    assert!(world.wait_until(5 * SECOND, |world| world.get_unfinished_count() == 0));
    assert!(!get_members(&world, A).contains(E));
    finish_run(&mut world);
}
