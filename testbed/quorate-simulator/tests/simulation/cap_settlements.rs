//! Only the units of a landing stay spent, also if an intent has no outcome or several requests have its signature.

use std::num::NonZeroU8;

use quorate_simulator::{CallId, FaultKind, MS, Pin, SECOND, SHORT_LIFETIME_PRICE, Settings, Trigger, World};
use quorate_types::{Answer, ExecutorIndex, RequestFlags};

use crate::cap_claims::{create_capped_trigger, start_capped_world, sum_transfers};
use crate::cap_faults::{assert_exact_usage, await_exact_usage, list_usage};
use crate::fixture::*;

const PARTITION: FaultKind = FaultKind::Partition { is_one_way: false };

/// Calls `check` with each world in which all `ingresses` have got two requests of a slot-bound id, and have reserved for one
/// without a vote. The other has expired, and its hash is preferred. The retention ends before the window.
fn check_unvoted_intents(retention_slots: u64, ingresses: &[ExecutorIndex], check: impl Fn(&mut World, CallId)) {
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    let mut unvoted_count = 0;
    for (pin_offset, intent_number) in (-3..0).flat_map(|offset| (0..8).map(move |number| (offset, number))) {
        let retention_slots = Some(retention_slots);
        let settings = Settings { slot_us: 50 * MS, lifetime_slots: 4, retention_slots, ..create_settings() };
        let settings = Settings { has_retention_grace: false, checkpoint_interval_us: 30 * MS, ..settings };
        let mut world = start_capped_world(settings, 100);
        let executors = Some(to_set(ingresses));
        let trigger =
            Trigger { flags, executors, window_ms: 20_000, ..create_capped_trigger(&world, intent_number, A) };
        let call = world.fire_trigger(&Trigger { pin: Pin::Default(pin_offset), ..trigger });
        let compute_unit_price = NonZeroU8::new(SHORT_LIFETIME_PRICE);
        world.fire_trigger(&Trigger { compute_unit_price, pin: Pin::First { is_unchanged: false }, ..trigger });
        world.run_for(30 * MS);
        let usage = list_usage(&world);
        if world.get_history().intents[&call.key].votes.is_empty() && ingresses.iter().all(|&index| usage[index].1 > 0)
        {
            unvoted_count += 1;
            check(&mut world, call);
            finish_run(&mut world);
        }
    }
    assert!(unvoted_count > 0, "no pin_offset and intent_number gave a reservation without a vote");
}

/// A `pending` answer makes each ingress log the requests, and with them its reservation.
fn await_synced_reservations(world: &mut World, call: CallId) {
    world.run_for(600 * MS);
    assert!(!world.get_history().intents[&call.key].reserved_claims.is_empty());
}

#[test]
fn synced_reservations_without_a_vote_are_released_at_the_end_of_the_retention() {
    check_unvoted_intents(20, &ALL, |world, call| {
        await_synced_reservations(world, call);
        assert!(world.wait_until(10 * SECOND, |world| world.get_result(call).is_some()));
        assert!(matches!(world.get_result(call), Some(Answer::OutsideRetention)));
        await_exact_usage(world);
    });
}

#[test]
fn votes_that_a_partition_keeps_past_the_retention_release_their_reservations() {
    let mut world = start_capped_world(Settings { retention_slots: Some(10), ..create_settings() }, 100);
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    world.fire_trigger(&Trigger { flags, ..create_capped_trigger(&world, 0, A) });
    world.run_for(100 * MS);
    ALL.into_iter().for_each(|index| _ = world.apply_fault(PARTITION.with_targets([index])));
    world.run_for(30 * SECOND);
    assert!(list_usage(&world).iter().filter(|usage| usage.1 > 0).count() >= 3, "usage={:?}", list_usage(&world));
    finish_run(&mut world);
    assert!(get_intent(&world).outcome_holders.is_empty());
    await_exact_usage(&mut world);
}

/// Only A, B and C know the claim. If B released it, three executors would lack the units, and A and C would drop them.
#[test]
fn voter_keeps_the_units_of_a_landing_that_the_retention_hides() {
    let mut world = start_capped_world(Settings { retention_slots: Some(10), ..create_settings() }, 100);
    drop_messages(&mut world, &ALL, &[D, E]);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([B]));
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets([B]));
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    world.fire_trigger(&Trigger { flags, ..create_capped_trigger(&world, 0, A) });
    assert!(world.wait_until(TIMEOUT_US, |world| count_landings(world) == 1));
    world.apply_fault(PARTITION.with_targets([B]));
    world.run_for(30 * SECOND);
    assert!(world.list_outcomes(B).is_empty());
    finish_run(&mut world);
    world.run_for(10 * SECOND);
    finish_run(&mut world);
}

/// B overlooks another intent's landing, and compares that block only after the retention has passed it.
#[test]
fn unsynced_reservation_is_released_although_the_retention_may_hide_a_landing() {
    check_unvoted_intents(5, &[B], |world, call| {
        world.apply_fault(FaultKind::OmittedLandings.with_targets([B]));
        world.apply_fault(PARTITION.with_targets([B]));
        land_intent(world, C, 100);
        world.run_for(10 * SECOND);
        assert_eq!(world.get_history().intents[&call.key].reserved_claims, []);
        assert!(list_usage(world)[B].1 > 0, "usage={:?}", list_usage(world));
        world.undo_all_faults();
        assert!(world.wait_until(TIMEOUT_US, |world| world.get_unfinished_count() == 0));
        assert_eq!(list_usage(world)[B], (0, 0));
    });
}

/// Calls `check` with each world in which one of two requests with equal bytes on two pins has landed, and a quorum has reserved
/// for both and learns of no certificate from the votes. With `loses_reports` they learn of the landing from its block.
fn check_equal_bytes(loses_reports: bool, check: impl Fn(&mut World)) {
    let mut case_count = 0;
    for (intent_number, loss_ms) in (0..2).flat_map(|number| (6..50).step_by(2).map(move |ms| (number, ms))) {
        let mut world = start_capped_world(create_settings(), 100);
        let trigger = Trigger { window_ms: 1_000, ..create_capped_trigger(&world, intent_number, A) };
        let call = world.fire_trigger(&trigger);
        world.fire_trigger(&Trigger { pin: Pin::AfterFirst, ..create_capped_trigger(&world, intent_number, E) });
        world.run_for(loss_ms * MS);
        drop_messages(&mut world, if loses_reports { &ALL } else { &[B, C, D, E] }, &[B, C, D, E]);
        let (has_landed, mut max_usage) = (|world: &World| sum_transfers(world) > 0, list_usage(&world));
        for _ in 0..100 {
            max_usage = if has_landed(&world) { break } else { list_usage(&world) };
            world.run_for(MS);
        }
        let sum = sum_transfers(&world);
        let intent = &world.get_history().intents[&call.key];
        assert_eq!(intent.calls[1].request.pinned_slot, intent.calls[0].request.pinned_slot + 1);
        if sum > 0 && max_usage.iter().filter(|usage| usage.1 == 2 * sum).count() >= 3 {
            case_count += 1;
            check(&mut world);
            finish_run(&mut world);
        }
    }
    assert!(case_count > 0, "no intent_number and loss_ms gave a quorum with two reservations");
}

#[test]
fn equal_bytes_on_two_pins_count_once_if_a_report_names_the_landing() {
    check_equal_bytes(false, |world| {
        world.run_for(3 * SECOND);
        assert_exact_usage(world);
    });
}

#[test]
fn equal_bytes_on_two_pins_count_once_if_only_the_audit_names_the_request() {
    check_equal_bytes(true, await_exact_usage);
}

/// A is cut off with its own request, and finds its bytes in a block.
#[test]
fn executor_with_the_losing_one_of_two_pins_exports_the_certified_pin() {
    let mut world = start_world(create_settings());
    let loss = [drop_messages(&mut world, &[A], &ALL), drop_messages(&mut world, &ALL, &[A])];
    world.fire_trigger(&Trigger { pin: Pin::Default(-1), ..create_trigger(A) });
    let call = world.fire_trigger(&Trigger { pin: Pin::AfterFirst, ..create_trigger(C) });
    let pinned_slot = await_outcome(&mut world, call).pinned_slot;
    world.run_for(5 * SECOND);
    loss.into_iter().for_each(|fault| world.undo_fault(fault));
    finish_run(&mut world);
    assert_eq!(pinned_slot, Some(get_intent(&world).calls[0].request.pinned_slot + 1));
    assert_eq!(ALL.map(|index| world.list_outcomes(index)[0].pinned_slot), [pinned_slot; 5]);
}
