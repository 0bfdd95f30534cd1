//! A cap is usable while a landing stays provisional, and its sum is exact afterwards.

use quorate_simulator::{CapSettings, FaultId, FaultKind, SECOND, Settings, World};

use super::{RECEIPT_LOSS, await_exact_usage, fill_cap, land_intents};
use crate::cap_claims::{create_cap, create_capped_trigger, start_capped_world};
use crate::fixture::*;

const MAXIMUM: u64 = 20;

/// A, B and C vote for a landing, and all crash before they store it. Only A, D and E return. Returns the outage of the others.
fn crash_with_landing_in_flight(world: &mut World, create_fault: fn(&mut World) -> FaultKind) -> FaultId {
    land_intents(world, 0..2, A);
    world.run_for(3 * SECOND);
    let fault = create_fault(world);
    let losses = [world.apply_fault(RECEIPT_LOSS.with_targets(ALL)), drop_messages(world, &ALL, &[D, E])];
    world.fire_trigger(&create_capped_trigger(world, 2, A));
    assert!(world.wait_until(SECOND, |world| world.get_history().ledger.landings.len() == 3));
    let outages = [world.apply_fault(fault.with_targets([A])), kill_executors(world, &[D, E])];
    let absence = kill_executors(world, &[B, C]);
    losses.into_iter().chain(outages).for_each(|fault| world.undo_fault(fault));
    [A, D, E].into_iter().for_each(|index| await_activation(world, index));
    world.run_for(3 * SECOND);
    assert!(world.list_outcomes(D).iter().any(|outcome| outcome.is_provisional));
    absence
}

#[test]
fn bare_quorum_fills_a_cap_beside_a_provisional_landing() {
    let mut world = start_capped_world(create_settings(), MAXIMUM);
    crash_with_landing_in_flight(&mut world, |_| FaultKind::Kill);
    fill_cap(&mut world, MAXIMUM, 100, &[A, D, E]);
    finish_run(&mut world);
}

#[test]
fn sum_awaits_a_provisional_landing_for_its_whole_period() {
    let mut world = start_capped_world(create_settings(), MAXIMUM);
    let absence = crash_with_landing_in_flight(&mut world, |_| FaultKind::Kill);
    land_intents(&mut world, 10..12, D);
    world.run_for(120 * SECOND);
    restart_executor(&mut world, D, FaultKind::Kill);
    await_activation(&mut world, D);
    world.run_for(3 * SECOND);
    land_intents(&mut world, 12..14, D);
    world.undo_fault(absence);
    finish_run(&mut world);
    await_exact_usage(&mut world);
    assert!(world.list_cap_usage().iter().all(|usage| usage.sum_slot.is_some()));
}

/// No live executor then has the landing's charge or its units.
#[test]
fn provisional_landing_without_a_charge_keeps_a_cap_unchecked_until_its_voters_return() {
    let mut world = start_capped_world(create_settings(), MAXIMUM);
    let absence = crash_with_landing_in_flight(&mut world, |world| to_rollback(world.take_snapshot()));
    world.run_for(10 * SECOND);
    assert!([A, D, E].iter().all(|&index| world.is_cap_unchecked(index)));
    world.undo_fault(absence);
    finish_run(&mut world);
    await_exact_usage(&mut world);
    fill_cap(&mut world, MAXIMUM, 100, &ALL);
    finish_run(&mut world);
}

#[test]
fn provisional_landing_does_not_hold_back_the_sums_of_a_later_period() {
    let cap = Some(CapSettings { period_s: 60, ..create_cap(MAXIMUM) });
    let mut world = start_world(Settings { cap, ..create_settings() });
    crash_with_landing_in_flight(&mut world, |_| FaultKind::Kill);
    world.run_until(70 * SECOND);
    let slot = world.get_history().ledger.get_newest_slot(60 * SECOND);
    assert!(world.list_cap_usage().iter().all(|usage| usage.sum_slot > Some(slot)), "{:?}", world.list_cap_usage());
}

/// See `bug-cap-stays-unchecked.md`.
#[test]
#[should_panic(expected = "the cap stays unchecked: outage_s=30")]
fn known_issue_bare_quorum_after_an_outage_past_the_retention_leaves_a_cap_unchecked() {
    for outage_s in [0, 30] {
        let mut world = start_capped_world(Settings { retention_slots: Some(40), ..create_settings() }, MAXIMUM);
        land_intents(&mut world, 0..1, A);
        world.run_for(5 * SECOND);
        let outages = [[A, B, C].as_slice(), &[D, E]].map(|targets| kill_executors(&mut world, targets));
        world.run_for(outage_s * SECOND);
        for outage in outages {
            world.undo_fault(outage);
            world.run_for(15 * SECOND);
        }
        assert!(!world.is_cap_unchecked(A), "the cap stays unchecked: outage_s={outage_s}");
    }
}
