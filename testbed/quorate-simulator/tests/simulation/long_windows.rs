//! An intent whose window outlasts its bytes is refused when they expire.

use quorate_rules::MAX_ROUND_COUNT;
use quorate_simulator::{CallId, FaultKind, MS, SECOND, Trigger, World};
use quorate_types::{OutcomeStatus, RefusalReason};

use crate::fixture::*;

fn fire_triggers(world: &mut World, intent_count: u64) -> Vec<CallId> {
    let fire_trigger = |intent_number| {
        world.run_for(MS);
        world.fire_trigger(&Trigger { intent_number, window_ms: 60_000, ..create_trigger(A) })
    };
    (0..intent_count).map(fire_trigger).collect()
}

fn get_lifetime_us(world: &World) -> u64 {
    world.get_settings().lifetime_slots * world.get_settings().slot_us
}

fn assert_refused_within(world: &mut World, calls: &[CallId], timeout_us: u64, reason: RefusalReason) {
    world.run_for(timeout_us);
    assert_eq!(world.get_open_call_count(), 0, "timeout_us={timeout_us}");
    for &call in calls {
        assert_eq!(await_outcome(world, call).status, OutcomeStatus::Refused { reason });
    }
    finish_run(world);
}

#[test]
fn certified_intents_are_refused_after_the_expiry_of_their_bytes() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 }.with_targets(ALL));
    let calls = fire_triggers(&mut world, 200);
    let timeout_us = get_lifetime_us(&world) + 2 * SECOND;
    assert_refused_within(&mut world, &calls, timeout_us, RefusalReason::LedgerTimeout);
}

#[test]
fn certified_intent_lands_in_the_last_slots_of_its_bytes() {
    let mut world = start_world(create_settings());
    let loss = FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 };
    world.apply_fault(loss.with_targets(ALL));
    fire_triggers(&mut world, 1);
    world.run_for(get_lifetime_us(&world) / 2);
    finish_run(&mut world);
    assert_eq!(count_landings(&world), 1);
}

#[test]
fn intent_without_a_further_round_is_refused_after_the_expiry_of_its_votes() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::DivergentBuild.with_targets(ALL));
    let calls = fire_triggers(&mut world, 1);
    world.run_for(2 * SECOND);
    assert!(get_intent(&world).votes.iter().any(|vote| vote.round == MAX_ROUND_COUNT - 1));
    let timeout_us = get_lifetime_us(&world);
    assert_refused_within(&mut world, &calls, timeout_us, RefusalReason::DigestMismatch);
}

/// Each of these intents repeated its exchange from the retry budget, which allowed 310 per second.
#[test]
fn intents_of_a_minority_are_refused_promptly_after_the_partition() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([A]));
    let calls = fire_triggers(&mut world, 3_000);
    world.run_for(10 * SECOND);
    world.undo_all_faults();
    assert_refused_within(&mut world, &calls, 2 * SECOND, RefusalReason::QuorumTimeout);
}

#[test]
fn intent_whose_only_voter_has_restarted_is_refused_after_the_expiry_of_that_vote() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([A]));
    let calls = fire_triggers(&mut world, 1);
    world.run_for(100 * MS);
    world.apply_fault(FaultKind::Kill.with_targets([A]));
    world.undo_all_faults();
    let timeout_us = get_lifetime_us(&world) + 3 * SECOND;
    assert_refused_within(&mut world, &calls, timeout_us, RefusalReason::QuorumTimeout);
}

/// See `bug-misses-with-a-live-quorum.md`.
#[test]
#[should_panic(expected = "missed: outage_us=2200000")]
fn known_issue_long_window_does_not_outlast_a_partition_of_its_ingress() {
    for outage_us in [SECOND / 5, 11 * SECOND / 5] {
        let mut world = start_world(create_settings());
        let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([A]));
        let call = world.fire_trigger(&Trigger { window_ms: 60_000, ..create_trigger(A) });
        world.run_for(outage_us);
        world.undo_fault(partition);
        assert!(await_outcome(&mut world, call).get_signature().is_some(), "missed: outage_us={outage_us}");
    }
}
