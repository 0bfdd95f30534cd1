//! How far and from which peers an executor copies outcomes.

use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::ExecutorIndex;
use quorate_wire::Phase;

use crate::fixture::*;

/// Has A refuse `count` intents, and waits until the stores have synced them.
fn refuse_intents(world: &mut World, count: u64) {
    for intent_number in 0..count {
        world.fire_trigger(&Trigger { intent_number, action: ActionKind::HealthyLiquidation, ..create_trigger(A) });
        world.run_for(200);
    }
    world.run_for(3 * SECOND);
    assert_eq!(world.list_outcomes(A).len() as u64, count);
}

#[test]
fn recovery_does_not_wait_for_a_stalled_source() {
    // B is the nearest peer, and so the first source of the bulk.
    for stalled in [B, C] {
        let mut world = start_world(create_settings());
        refuse_intents(&mut world, 10);
        world.apply_fault(FaultKind::SlowDisk { delay_us: 5 * SECOND }.with_targets([stalled]));
        restart_executor(&mut world, A, FaultKind::Wipe);
        assert!(world.wait_until(1_200 * MS, |world| world.find_active_executors().contains(A)), "stalled={stalled}");
        assert_eq!(world.list_outcomes(A).len(), 10);
        finish_run(&mut world);
    }
}

#[test]
fn copy_positions_follow_a_store_that_is_being_refilled() {
    let mut world = start_world(create_settings());
    refuse_intents(&mut world, 10);
    world.apply_fault(FaultKind::SlowDisk { delay_us: 10 * SECOND }.with_targets([D, E]));
    restart_executor(&mut world, A, FaultKind::Wipe);
    world.run_for(5 * SECOND);
    let refilling = world.find_tracker(A).unwrap();
    assert_eq!(refilling.get_phase(), Phase::Rebuilding);
    for peer in [B, C] {
        let position = world.find_tracker(peer).unwrap().get_persistent_state().copy_positions[A];
        assert_eq!(
            (position.incarnation, position.outcome_count),
            (refilling.get_persistent_state().incarnations.0[A], 10)
        );
    }
    finish_run(&mut world);
}

#[test]
fn long_comparison_advances_in_parts_and_skips_no_refusal() {
    const REFUSAL_COUNT: u64 = 10_000;
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    refuse_intents(&mut world, REFUSAL_COUNT);
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[B, C, D]) }.with_targets([E]));
    world.apply_fault(FaultKind::Delay { delay_us: 600 * MS, jitter_us: 0 }.with_targets([E]));
    world.undo_fault(partition);
    let get_compared_count = |world: &World, peer: ExecutorIndex| {
        world.find_tracker(E).unwrap().create_catch_up_reply().refusal_positions[peer].outcome_count
    };
    assert!(world.wait_until(TIMEOUT_US, |world| get_compared_count(world, A) > 0));
    let stored_count = world.list_outcomes(E).len() as u64;
    assert!(stored_count < REFUSAL_COUNT);
    assert_eq!([A, B].map(|peer| get_compared_count(&world, peer)), [stored_count, 0]);
    assert!(world.wait_until(TIMEOUT_US, |world| get_compared_count(world, B) == REFUSAL_COUNT));
    assert_eq!(world.list_outcomes(E).len() as u64, REFUSAL_COUNT);
    finish_run(&mut world);
}

/// Evaluates the condition of `Watermark::find_gap` on E's tracker.
#[test]
fn export_watermark_implies_every_earlier_refusal() {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[B, C]) }.with_targets([D, E]));
    let message_loss = drop_messages(&mut world, &[A], &[D, E]);
    world.run_for(SECOND);
    let call = world.fire_trigger(&Trigger { action: ActionKind::HealthyLiquidation, ..create_trigger(A) });
    let refusal = await_outcome(&mut world, call);
    let counts = ALL.map(|index| world.list_outcomes(index).len() as u64);
    let slot = world.find_tracker(A).unwrap().get_persistent_state().followed_slot + 3;
    assert_eq!(counts, [1, 1, 1, 0, 0]);
    let call = world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(A) });
    await_outcome(&mut world, call);
    let wipe = world.apply_fault(FaultKind::Wipe.with_targets([A]));
    world.undo_fault(message_loss);
    world.run_for(2 * SECOND);
    world.apply_fault(FaultKind::SlowDisk { delay_us: 3 * SECOND }.with_targets([B, C]));
    world.undo_fault(wipe);
    world.run_for(2 * SECOND);
    assert_eq!(world.find_tracker(A).unwrap().get_phase(), Phase::Rebuilding);
    world.apply_fault(FaultKind::Delay { delay_us: 40 * MS, jitter_us: 0 }.with_targets([B, C]));
    world.undo_fault(partition);
    let has_no_gap = |world: &World| {
        let tracker = world.find_tracker(E).unwrap();
        let peers = to_set(&[A, B, C, D]);
        let compared = peers.filter(|peer| tracker.get_peer_status(peer).compared_outcome_count >= counts[peer]);
        (peers - tracker.get_view().inactive).len() >= 2
            && tracker.get_persistent_state().followed_slot >= slot
            && compared.len() >= 2
    };
    assert!(world.wait_until(8 * SECOND, has_no_gap));
    let start_us = world.get_time_us();
    assert!(
        world.wait_until(TIMEOUT_US, |world| world.list_outcomes(E).iter().any(|outcome| outcome.key == refusal.key))
    );
    assert_eq!(world.get_time_us() - start_us, 0, "E passed the watermark before it had the refusal");
}

/// The random duration of the imports would outweigh the time that the fault adds.
fn measure_recovery_us(fault: Option<FaultKind>) -> u64 {
    let mut world = start_world(Settings { has_slow_imports: false, ..create_settings() });
    refuse_intents(&mut world, 20_000);
    restart_executor(&mut world, A, FaultKind::Wipe);
    let start_us = world.get_time_us();
    assert!(world.wait_until(SECOND, |world| world.find_tracker(A).is_some_and(|own| own.is_copying_bulk())));
    assert_eq!(world.find_tracker(A).unwrap().get_phase(), Phase::Rebuilding);
    fault.map(|kind| world.apply_fault(kind.with_targets([B])));
    assert!(world.wait_until(60 * SECOND, |world| world.find_active_executors().contains(A)));
    world.get_time_us() - start_us
}

#[test]
fn silent_bulk_source_costs_only_the_record() {
    let faults = [None, Some(FaultKind::Pause), Some(FaultKind::Partition { is_one_way: false })];
    let times_us = faults.map(measure_recovery_us);
    assert!(
        times_us.iter().all(|&time_us| time_us < times_us[0] + 200 * MS + create_settings().slot_us),
        "times_us={times_us:?}"
    );
}
