//! All executors give one refusal the same value, which every member has accepted.

use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorIndex, ExecutorSet, OutcomeStatus, RefusalReason};

use crate::cap_claims::{create_capped_trigger, start_capped_world};
use crate::collisions::start_global_world;
use crate::fixture::*;

/// Returns whether the executors in `indexes` have stored the same outcomes, which are `count` refusals.
fn have_equal_refusals(world: &World, indexes: &[ExecutorIndex], count: usize) -> bool {
    let list_refusals = |&index: &ExecutorIndex| {
        let mut outcomes = world.list_outcomes(index);
        assert!(outcomes.len() == count && outcomes.iter().all(|outcome| outcome.get_signature().is_none()));
        outcomes.sort_by_key(|outcome| outcome.key);
        outcomes
    };
    indexes.iter().all(|index| list_refusals(index) == list_refusals(&indexes[0]))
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

/// A proves the refusal from the closes of A, B and C, and E from those of C, D and E.
#[test]
fn provers_that_cannot_reach_each_other_give_the_same_reason() {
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

fn create_healthy_trigger(ingress: ExecutorIndex) -> Trigger {
    Trigger { action: ActionKind::HealthyLiquidation, ..create_trigger(ingress) }
}

#[test]
fn refusal_takes_two_round_trips_to_the_farthest_member() {
    let mut world = start_global_world();
    let call = world.fire_trigger(&Trigger { window_ms: 60_000, ..create_healthy_trigger(A) });
    assert!(world.wait_until(350 * MS, |world| world.get_result(call).is_some()));
    assert_eq!(
        get_intent(&world).acceptances.iter().map(|acceptance| acceptance.0).collect::<ExecutorSet>(),
        to_set(&ALL)
    );
    finish_run(&mut world);
}

/// The member's heartbeats arrive, so only its close is missing.
#[test]
fn no_executor_stores_a_refusal_before_every_member_has_accepted_it() {
    let mut world = start_world(create_settings());
    drop_messages(&mut world, &ALL, &[E]);
    let call = world.fire_trigger(&create_healthy_trigger(A));
    world.run_for(SECOND);
    assert_eq!((world.get_result(call), get_intent(&world).refusal_holders), (None, ExecutorSet::EMPTY));
    finish_run(&mut world);
    assert!(have_equal_refusals(&world, &ALL, 1));
}

#[test]
fn refusal_that_only_its_prover_has_stored_keeps_its_value_after_that_disk_is_lost() {
    let mut world = start_world(create_settings());
    let call = world.fire_trigger(&Trigger { settles: true, ..create_trigger(A) });
    assert!(world.wait_until(SECOND, |world| get_intent(world).acceptances.len() == ALL.len()));
    let loss = drop_messages(&mut world, &[A], &ALL);
    let refusal = await_outcome(&mut world, call);
    assert_eq!(get_intent(&world).refusal_holders, to_set(&[A]));
    let wipe = world.apply_fault(FaultKind::Wipe.with_targets([A]));
    world.run_for(SECOND);
    restart_executor(&mut world, B, FaultKind::PowerLoss);
    [loss, wipe].into_iter().for_each(|fault| world.undo_fault(fault));
    let call = world.fire_trigger(&create_healthy_trigger(C));
    assert_eq!(await_outcome(&mut world, call), refusal);
    finish_run(&mut world);
}

/// A, B and C are the members. Only C keeps the accepted value, and its start ends after each of its first log records in turn.
#[test]
fn interrupted_start_keeps_the_accepted_value_of_a_refusal() {
    for kept_count in 1..=2 {
        let mut world = start_world(Settings { sync_us: 5 * MS..=5 * MS, ..create_settings() });
        let outage = kill_executors(&mut world, &[D, E]);
        refuse_intent(&mut world, A, 1);
        let snapshot_index = world.take_snapshot();
        let call = world.fire_trigger(&Trigger { settles: true, ..create_trigger(A) });
        while get_intent(&world).acceptances.len() < 3 {
            world.run_for(100);
        }
        let loss = drop_messages(&mut world, &[A], &ALL);
        let refusal = await_outcome(&mut world, call);
        assert_eq!(get_intent(&world).refusal_holders, to_set(&[A]));
        let rollback = world.apply_fault(to_rollback(snapshot_index).with_targets([A, B]));
        let power_loss = world.apply_fault(FaultKind::PowerLoss.with_targets([C]));
        world.run_for(SECOND);
        let record_count = world.count_log_records(C) + kept_count;
        world.undo_fault(power_loss);
        while world.count_log_records(C) < record_count {
            world.run_for(100);
        }
        let interruption = world.interrupt_log_write(C, record_count);
        [loss, outage, rollback, interruption].into_iter().for_each(|fault| world.undo_fault(fault));
        await_activation(&mut world, C);
        let call = world.fire_trigger(&create_healthy_trigger(C));
        assert_eq!(await_outcome(&mut world, call), refusal, "kept_count={kept_count}");
        finish_run(&mut world);
    }
}

#[test]
fn refusals_that_wait_for_a_member_displace_no_live_trigger() {
    const MAX_LIVE_COUNT: u64 = 30;
    let mut world = start_world(Settings { max_live_count: Some(MAX_LIVE_COUNT), shard_count: 1, ..create_settings() });
    kill_executors(&mut world, &[E]);
    for intent_number in 1..=10 * MAX_LIVE_COUNT {
        world.fire_trigger(&Trigger { intent_number, ..create_healthy_trigger(A) });
        world.run_for(2 * MS);
    }
    world.run_for(50 * MS);
    assert_eq!(world.get_unfinished_count() as u64, 4 * 10 * MAX_LIVE_COUNT);
    world.fire_trigger(&create_trigger(A));
    assert!(world.wait_until(100 * MS, |world| count_landings(world) == 1));
    finish_run(&mut world);
}

/// The claim comes from the central executor. With slow disks, the certificate and the grant of some windows then leave no time
/// for a transmission, although the intent would land without the cap.
#[test]
fn intent_that_a_cap_delays_past_its_last_transmission_is_refused_for_the_cap() {
    let get_status = |maximum, window_ms| {
        let mut world = start_capped_world(Settings::from_built_in(1, "global"), maximum);
        world.apply_fault(FaultKind::SlowDisk { delay_us: 60 * MS }.with_targets(ALL));
        let call = world.fire_trigger(&Trigger { window_ms, ..create_capped_trigger(&world, 0, D) });
        await_outcome(&mut world, call).status
    };
    let mut refused_count = 0;
    for window_ms in (160..210).step_by(5) {
        if let [OutcomeStatus::Submitted { .. }, OutcomeStatus::Refused { reason }] =
            [1_000, 3].map(|maximum| get_status(maximum, window_ms))
        {
            assert_eq!(reason, RefusalReason::PeriodLimitExceeded, "window_ms={window_ms}");
            refused_count += 1;
        }
    }
    assert!(refused_count > 0, "the cap has cost no window_ms its landing");
}
