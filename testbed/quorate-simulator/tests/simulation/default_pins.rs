//! A default pin is at or after every landing that any executor has answered.

use quorate_simulator::{FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorSet, RequestFlags};

use crate::fixture::*;

fn create_chain_settings() -> Settings {
    let chain = create_reliable_chain(1);
    Settings { chain: Some(chain), ..create_settings() }
}

fn land_intents(world: &mut World, numbers: std::ops::Range<u64>) {
    for number in numbers {
        let call = world.fire_trigger(&Trigger::new(number, A));
        assert!(await_outcome(world, call).get_signature().is_some(), "number={number}");
    }
}

#[test]
fn request_at_a_healthy_executor_never_waits_for_pin_reports() {
    let mut world = start_world(create_chain_settings());
    land_intents(&mut world, 0..5);
    let pins = &world.get_history().pins;
    assert!(pins.check_count > 1_000 && pins.wait_count == 0, "{pins:?}");
    finish_run(&mut world);
}

#[test]
fn pin_follows_a_landing_at_an_executor_with_a_trailing_node_and_slow_links() {
    let mut world = start_world(create_chain_settings());
    land_intents(&mut world, 0..1);
    world.apply_fault(FaultKind::BlockLag { delay_us: 3 * SECOND }.with_targets([D, E]));
    world.apply_fault(FaultKind::MessageLoss { peers: ExecutorSet::from_iter([D, E]) }.with_targets([A, B, C]));
    land_intents(&mut world, 1..4);
    for delay_us in [20 * MS, 400 * MS] {
        let fault = world.apply_fault(FaultKind::Delay { delay_us, jitter_us: 0 }.with_targets([D, E]));
        let first_number = delay_us / MS;
        land_intents(&mut world, first_number..first_number + 3);
        world.undo_fault(fault);
    }
    assert!(world.get_history().pins.wait_count > 0);
    finish_run(&mut world);
}

#[test]
fn pin_follows_a_landing_that_the_retention_has_dropped_from_every_store() {
    let mut world = start_world(Settings { retention_slots: Some(20), ..create_chain_settings() });
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    let call = world.fire_trigger(&Trigger { flags, ..create_trigger(A) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    let indexes = [A, B, C, D, E];
    assert!(world.wait_until(TIMEOUT_US, |world| indexes.iter().all(|&index| world.list_outcomes(index).is_empty())));
    for index in indexes {
        restart_executor(&mut world, index, FaultKind::Wipe);
        await_activation(&mut world, index);
        world.run_for(3 * SECOND);
    }
    finish_run(&mut world);
}
