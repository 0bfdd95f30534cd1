//! The first start on the data of a release whose log has no digest of the store.

use quorate_protocol::{ExecutorIndex, IntentKey};
use quorate_simulator::{FaultId, FaultKind, SECOND, Settings, Trigger, World};

use crate::fixture::*;

/// A key that no store has.
const UNUSED_KEY: IntentKey = IntentKey([0; 16]);
const LATER_LANDING_COUNT: u64 = 50;

/// Lands the tests' one intent at about slot 300, and further ones 200 slots later.
fn start_world_with_history(settings: Settings, trigger: Trigger) -> World {
    let mut world = start_world(settings);
    let call = world.fire_trigger(&trigger);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    world.run_for(80 * SECOND);
    for intent_number in 1..=LATER_LANDING_COUNT {
        world.fire_trigger(&Trigger { intent_number, ..create_trigger(A) });
    }
    // The logs are truncated behind the landings.
    world.run_for(10 * SECOND);
    world
}

/// Restarts all but `absent` on unverified stores, of which `mixed` lack the first landing. Returns the fault of `absent`.
fn upgrade_cluster(world: &mut World, mixed: &[ExecutorIndex], absent: &[ExecutorIndex]) -> FaultId {
    let [absence, outage] =
        [absent, &ALL].map(|targets| world.apply_fault(FaultKind::Kill.with_targets(targets.iter().copied())));
    for index in ALL {
        world.mix_earlier_disk(index, if mixed.contains(&index) { get_key() } else { UNUSED_KEY });
    }
    world.undo_fault(outage);
    absence
}

#[test]
fn upgrade_lists_only_the_keys_of_the_slots_in_which_two_stores_differ() {
    for (mixed, max_key_count) in [(&[][..], 0), (&[A], 4), (&[A, B, C], 6)] {
        let mut world = start_world_with_history(create_settings(), create_trigger(A));
        let earlier_count = world.get_history().listed_key_count;
        upgrade_cluster(&mut world, mixed, &[]);
        finish_run(&mut world);
        // A missing key is listed by the source, and again in the request for its outcome.
        let key_count = world.get_history().listed_key_count - earlier_count;
        assert!(key_count <= 4 * max_key_count, "mixed={mixed:?}, key_count={key_count}");
        assert_eq!(ALL.map(|index| world.list_outcomes(index).len() as u64), [LATER_LANDING_COUNT + 1; 5]);
    }
}

#[test]
fn peer_that_returns_after_the_upgrade_lists_no_shared_key() {
    let mut world = start_world_with_history(create_settings(), create_trigger(A));
    let absence = upgrade_cluster(&mut world, &[], &[E]);
    [A, B, C, D].into_iter().for_each(|index| await_activation(&mut world, index));
    let earlier_count = world.get_history().listed_key_count;
    world.undo_fault(absence);
    await_activation(&mut world, E);
    world.run_for(3 * SECOND);
    assert_eq!(world.get_history().listed_key_count, earlier_count);
    // The comparisons have ended, so a further start awaits no peer.
    restart_executor(&mut world, A, FaultKind::Kill);
    assert!(world.find_coordinator(A).unwrap().get_uncopied_peers().is_empty());
}

#[test]
fn damaged_copy_at_the_only_holder_of_a_landing_is_inherited() {
    let mut world = start_world_with_history(create_settings(), create_trigger(A));
    world.damage_outcome(D, get_key());
    let absence = upgrade_cluster(&mut world, &[A, B, C], &[E]);
    world.run_for(10 * SECOND);
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(2 * SECOND);
    world.undo_fault(absence);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    assert_eq!(count_landings(&world), 1);
}
