//! A repair replaces the record that showed whether its executor has voted.

use quorate_simulator::{FaultId, FaultKind, SECOND, Trigger, World};
use quorate_types::{ExecutorSet, Outcome};

use crate::fixture::*;

/// The log has dropped an outcome after this time.
const TRUNCATION_US: u64 = 6 * SECOND;

/// Returns a cluster in which every executor is a witness for the pins of all later landings.
fn start_witnesses() -> World {
    let mut world = start_world(create_settings());
    let settings = world.get_settings();
    world.run_for(settings.lifetime_slots * settings.slot_us + 5 * SECOND);
    world
}

fn list_replicas(world: &World) -> [Outcome; 5] {
    ALL.map(|index| world.list_outcomes(index).remove(0))
}

/// A, B and C land the intent, and D and E know it only from its block. A and B then lose their disks. Returns the faults
/// that keep all but C away.
fn leave_one_voter(world: &mut World, delay_us: u64) -> [FaultId; 2] {
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    let call = world.fire_trigger(&create_trigger(A));
    assert!(await_outcome(world, call).get_signature().is_some());
    world.run_for(delay_us);
    assert_eq!([D, E].map(|index| world.list_outcomes(index)[0].action_hash), [None; 2]);
    [world.apply_fault(FaultKind::Wipe.with_targets([A, B])), partition]
}

#[test]
fn landing_whose_last_request_is_damaged_raises_no_alarm() {
    for is_restarted in [false, true] {
        let mut world = start_witnesses();
        let [wipe, partition] = leave_one_voter(&mut world, TRUNCATION_US);
        world.damage_outcome(C, get_key());
        assert_eq!(world.count_damaged_outcomes(), 1);
        world.undo_fault(partition);
        assert!(world.wait_until(TIMEOUT_US, |world| world.count_damaged_outcomes() == 0));
        if is_restarted {
            restart_executor(&mut world, C, FaultKind::PowerLoss);
        }
        world.undo_fault(wipe);
        world.run_for(60 * SECOND);
        assert_eq!(get_intent(&world).foreign_at, ExecutorSet::EMPTY, "is_restarted={is_restarted}");
        assert!(list_replicas(&world).iter().all(Outcome::has_lost_request), "is_restarted={is_restarted}");
        let call = world.fire_trigger(&Trigger { is_query: true, ..create_trigger(A) });
        assert!(await_outcome(&mut world, call).get_signature().is_some());
        finish_run(&mut world);
    }
}

#[test]
fn repair_takes_the_request_from_the_own_log() {
    let mut world = start_witnesses();
    let faults = leave_one_voter(&mut world, SECOND);
    let expected = world.list_outcomes(C).remove(0).details.metadata;
    world.damage_outcome(C, get_key());
    assert_eq!((world.count_damaged_outcomes(), expected.is_empty()), (1, false));
    faults.into_iter().for_each(|fault| world.undo_fault(fault));
    world.run_for(TIMEOUT_US);
    for replica in list_replicas(&world) {
        assert!(!replica.is_provisional && replica.details.metadata == expected, "replica={replica:?}");
    }
    finish_run(&mut world);
}

#[test]
fn theft_raises_an_alarm_beside_repaired_records_if_every_quorum_has_a_witness() {
    // The own logs still prove that the three have not voted.
    for (damaged, delay_us) in [(&[A, B][..], TRUNCATION_US), (&[A, B, C], SECOND)] {
        let mut world = start_witnesses();
        let partitions =
            ALL.map(|index| world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([index])));
        world.land_foreign_transaction(get_key());
        world.run_for(delay_us);
        damaged.iter().for_each(|&index| world.damage_outcome(index, get_key()));
        assert_eq!(world.count_damaged_outcomes(), damaged.len());
        partitions.into_iter().for_each(|fault| world.undo_fault(fault));
        world.run_for(TIMEOUT_US);
        assert_eq!(get_intent(&world).foreign_at, to_set(&ALL), "damaged={damaged:?}");
        assert!(!list_replicas(&world).iter().any(Outcome::has_lost_request), "damaged={damaged:?}");
    }
}
