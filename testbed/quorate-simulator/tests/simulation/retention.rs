//! A retention that only some executors have.

use quorate_protocol::RequestFlags;
use quorate_simulator::{FaultKind, SECOND, Settings, Trigger};

use crate::fixture::*;

#[test]
fn retention_of_one_executor_deletes_nothing_at_the_others() {
    let others = [B, C, D, E];
    for kind in [FaultKind::Kill, FaultKind::Wipe] {
        let settings =
            Settings { retention_slots: Some(20), archiving_executors: to_set(&others), ..create_settings() };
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
            assert!(world.find_node_state(index).unwrap().retention_floor > outcome.pinned_slot.unwrap());
            for reader in others {
                let call = world.fire_trigger(&Trigger { flags, is_query: true, ..create_trigger(reader) });
                assert_eq!(await_outcome(&mut world, call).status, outcome.status, "kind={kind:?} reader={reader}");
            }
        }
        finish_run(&mut world);
    }
}

#[test]
#[should_panic(expected = "the outcome is kept")]
fn known_issue_landing_from_a_block_alone_outlasts_the_retention() {
    let mut world = start_world(Settings { retention_slots: Some(20), ..create_settings() });
    drop_messages(&mut world, &ALL, &[E]);
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    world.fire_trigger(&Trigger { flags, ..create_trigger(A) });
    assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(E).is_empty()));
    assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(E).is_empty()), "the outcome is kept");
}
