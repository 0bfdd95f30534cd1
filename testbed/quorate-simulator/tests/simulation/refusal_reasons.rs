//! All executors give one refusal the same reason.

use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, Trigger, World};
use quorate_types::{ExecutorIndex, OutcomeStatus, RefusalReason};

use crate::collisions::start_global_world;
use crate::fixture::*;

/// Returns whether the executors in `indexes` have stored the same outcomes, which are `count` refusals.
fn have_equal_refusals(world: &World, indexes: &[ExecutorIndex], count: usize) -> bool {
    let list_statuses = |&index: &ExecutorIndex| {
        let mut outcomes = world.list_outcomes(index);
        assert!(outcomes.len() == count && outcomes.iter().all(|outcome| outcome.get_signature().is_none()));
        outcomes.sort_by_key(|outcome| outcome.key);
        outcomes.into_iter().map(|outcome| outcome.status).collect::<Vec<_>>()
    };
    indexes.iter().all(|index| list_statuses(index) == list_statuses(&indexes[0]))
}

#[test]
fn concurrent_provers_in_different_regions_give_the_same_reason() {
    for live in [&ALL[..], &[A, C, D, E], &[A, C, E]] {
        let mut world = start_global_world();
        world.apply_fault(FaultKind::Kill.with_targets((to_set(&ALL) - to_set(live)).iter()));
        world.run_for(SECOND);
        let mut count = 0;
        for (first, second) in [(A, C), (C, A), (A, E), (E, C)] {
            for interval_us in (0..120).step_by(15).map(|interval_ms| interval_ms * MS) {
                for index in [first, second] {
                    let (intent_number, region_index, settles) = (count as u64, index / 2, index == first);
                    let trigger =
                        Trigger { intent_number, region_index, settles, window_ms: 0, ..create_trigger(index) };
                    world.fire_trigger(&trigger);
                    world.run_for(interval_us);
                }
                count += 1;
            }
        }
        world.run_for(5 * SECOND);
        assert!(have_equal_refusals(&world, live, count), "live={live:?}");
        finish_run(&mut world);
    }
}

#[test]
fn prover_whose_messages_are_lost_takes_the_reason_of_the_others() {
    let mut world = start_world(create_settings());
    drop_messages(&mut world, &[A, B], &[C, D, E]);
    for index in [A, B, C] {
        world.fire_trigger(&Trigger {
            settles: index != C,
            window_ms: 0,
            region_index: index,
            ..create_trigger(index)
        });
    }
    world.run_for(100 * MS);
    finish_run(&mut world);
    assert!(have_equal_refusals(&world, &ALL, 1));
}

#[test]
fn stop_of_a_minority_is_not_the_reason_of_a_refusal_with_another_cause() {
    let mut world = start_world(create_settings());
    world.set_stopped(to_set(&[D, E]), true);
    world.apply_fault(FaultKind::CorruptInput.with_targets([A, B]));
    world.run_for(2 * SECOND);
    let call = world.fire_trigger(&Trigger { action: ActionKind::HealthyLiquidation, ..create_trigger(A) });
    let expected = OutcomeStatus::Refused { reason: RefusalReason::PositionHealthy };
    assert_eq!(await_outcome(&mut world, call).status, expected);
}

/// See `bug-refusal-reasons-differ.md`. A proves the refusal from the closes of A, B and C, and E from those of C, D and E.
#[test]
#[should_panic(expected = "the reasons differ")]
fn known_issue_provers_that_cannot_reach_each_other_give_different_reasons() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[D, E]) }.with_targets([A, B]));
    world.run_for(SECOND);
    for index in [A, B, D, E] {
        let (settles, action) = (index < C, ActionKind::HealthyLiquidation);
        world.fire_trigger(&Trigger { settles, action, region_index: index, ..create_trigger(index) });
    }
    world.run_for(SECOND);
    finish_run(&mut world);
    assert!(have_equal_refusals(&world, &ALL, 1), "the reasons differ");
}
