//! How far and from which peers an executor copies outcomes.

use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::{Outcome, Slot};
use quorate_wire::Phase;

use crate::fixture::*;

/// Has A refuse `count` intents, and waits until the stores have synced them.
fn refuse_intents(world: &mut World, count: u64) {
    let expected_count = world.list_outcomes(A).len() as u64 + count;
    for intent_number in 0..count {
        world.fire_trigger(&Trigger { intent_number, action: ActionKind::HealthyLiquidation, ..create_trigger(A) });
        world.run_for(200);
    }
    world.run_for(3 * SECOND);
    assert_eq!(world.list_outcomes(A).len() as u64, expected_count);
}

#[test]
fn recovery_does_not_wait_for_a_stalled_source() {
    // B is the nearest peer, and so the first to offer its keys.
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
fn join_copies_every_refusal() {
    const REFUSAL_COUNT: u64 = 10_000;
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    refuse_intent(&mut world, A, REFUSAL_COUNT);
    refuse_intents(&mut world, REFUSAL_COUNT);
    world.undo_fault(partition);
    assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(E).len() as u64 > REFUSAL_COUNT));
    finish_run(&mut world);
}

/// The random duration of the imports would outweigh the time that the fault adds.
fn measure_recovery_us(fault: Option<FaultKind>) -> u64 {
    let mut world = start_world(Settings { has_slow_imports: false, ..create_settings() });
    refuse_intents(&mut world, 20_000);
    restart_executor(&mut world, A, FaultKind::Wipe);
    let start_us = world.get_time_us();
    assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(A).is_empty()));
    assert_eq!(world.find_tracker(A).unwrap().get_phase(), Phase::Rebuilding);
    fault.map(|kind| world.apply_fault(kind.with_targets([B])));
    assert!(world.wait_until(60 * SECOND, |world| world.find_active_executors().contains(A)));
    world.get_time_us() - start_us
}

#[test]
fn silent_source_costs_only_the_record() {
    let faults = [None, Some(FaultKind::Pause), Some(FaultKind::Partition { is_one_way: false })];
    let times_us = faults.map(measure_recovery_us);
    assert!(
        times_us.iter().all(|&time_us| time_us < times_us[0] + 200 * MS + create_settings().slot_us),
        "times_us={times_us:?}"
    );
}

const HISTORY_COUNT: u64 = 13_000;

/// Returns a cluster in which A has just lost a history of several pages. A copy takes 1.5 s.
fn wipe_long_history() -> World {
    let mut settings = Settings { min_history_count: Some(1_000), has_slow_imports: false, ..create_settings() };
    settings.costs.import_ns = 115_000;
    let mut world = start_world(settings);
    for first_number in (0..HISTORY_COUNT).step_by(100) {
        for intent_number in first_number..first_number + 100 {
            world.fire_trigger(&Trigger { intent_number, action: ActionKind::HealthyLiquidation, ..create_trigger(B) });
        }
        world.run_for(20 * MS);
    }
    world.run_for(4 * SECOND);
    restart_executor(&mut world, A, FaultKind::Wipe);
    world
}

fn get_stored_checkpoint_slot(world: &World) -> Slot {
    world.find_tracker(A).unwrap().get_persistent_state().coverage.checkpoint.slot
}

#[test]
fn long_history_comes_from_one_source_and_resumes_with_another_after_both_have_crashed() {
    let mut world = wipe_long_history();
    let listed_key_count = world.get_history().listed_key_count;
    assert!(world.wait_until(TIMEOUT_US, |world| get_stored_checkpoint_slot(world) > 0));
    world.run_for(20 * MS);
    let slot = get_stored_checkpoint_slot(&world);
    for index in ALL {
        restart_executor(&mut world, index, FaultKind::PowerLoss);
    }
    let [copied, all] = [A, B].map(|index| world.list_outcomes(index));
    let count_earlier = |outcomes: &[Outcome]| outcomes.iter().filter(|outcome| outcome.slot < slot).count();
    assert!(copied.len() < all.len() && count_earlier(&all) > 0, "the copy was not interrupted");
    assert_eq!((get_stored_checkpoint_slot(&world), count_earlier(&copied)), (slot, count_earlier(&all)));
    await_activation(&mut world, A);
    assert_eq!(world.list_outcomes(A).len(), all.len());
    // Without a supplier, each of four sources offers every key.
    assert!(world.get_history().listed_key_count - listed_key_count < 2 * all.len());
    finish_run(&mut world);
}

#[test]
fn stalled_supplier_is_replaced() {
    // B is the first to offer its history.
    for stalled in [B, C] {
        let mut world = wipe_long_history();
        assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(A).is_empty()));
        world.apply_fault(FaultKind::Pause.with_targets([stalled]));
        assert!(world.wait_until(4 * SECOND, |world| world.find_active_executors().contains(A)), "stalled={stalled}");
        assert_eq!(world.list_outcomes(A).len() as u64, HISTORY_COUNT);
    }
}
