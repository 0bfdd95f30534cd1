//! A default pin is at or after every landing that any executor has answered.

use quorate_simulator::{ChainSettings, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::ExecutorSet;

use crate::fixture::*;

fn start_chain_world() -> World {
    let chain = ChainSettings {
        skip_fraction: 0.0,
        fork_fraction: 0.0,
        finality_block_count: 1,
        queued_fraction: 0.0,
        failure_fraction: 0.0,
        awaits_finality: true,
    };
    start_world(Settings { chain: Some(chain), ..create_settings() })
}

fn land_intents(world: &mut World, numbers: std::ops::Range<u64>) {
    for number in numbers {
        let call = world.fire_trigger(&Trigger::new(number, A));
        assert!(await_outcome(world, call).get_signature().is_some(), "number={number}");
    }
}

#[test]
fn request_at_a_healthy_executor_never_waits_for_pin_reports() {
    let mut world = start_chain_world();
    land_intents(&mut world, 0..5);
    let pins = &world.get_history().pins;
    assert!(pins.check_count > 1_000 && pins.wait_count == 0, "{pins:?}");
    finish_run(&mut world);
}

#[test]
fn pin_follows_a_landing_at_an_executor_with_a_trailing_node_and_slow_links() {
    let mut world = start_chain_world();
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
