//! Failures that operators of similar systems have reported.

use quorate_simulator::{FaultKind, MS, Pin, SECOND, Scenario, Settings, Trigger};
use quorate_types::{Answer, ExecutorSet, Outcome, OutcomeStatus, Priority, RefusalReason, RequestFlags};
use quorate_voting::Event;
use rayon::prelude::*;

use crate::fixture::*;

const RECEIPT_LOSS: FaultKind = FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 };

#[test]
fn lost_receipt_and_a_retry_two_slots_later_land_once() {
    let mut world = start_world(create_settings());
    world.apply_fault(RECEIPT_LOSS.with_targets(ALL));
    world.apply_fault(FaultKind::BlockLag { delay_us: SECOND }.with_targets(ALL));
    let first = world.fire_trigger(&create_trigger(A));
    world.run_for(800 * MS);
    assert_eq!((count_landings(&world), world.get_result(first)), (1, None));
    let retry = world.fire_trigger(&create_trigger(E));

    let outcome = await_outcome(&mut world, first);
    assert!(outcome.get_signature().is_some());
    assert_eq!(await_outcome(&mut world, retry).status, outcome.status);
    finish_run(&mut world);
    let intent = get_intent(&world);
    assert_eq!(intent.calls[1].request.pinned_slot, intent.calls[0].request.pinned_slot + 2);
    assert!(intent.votes.iter().all(|vote| vote.digest == intent.votes[0].digest));
}

#[test]
fn already_processed_is_a_receipt() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::BlockLag { delay_us: 60 * SECOND }.with_targets(ALL));
    let receipt_loss = world.apply_fault(RECEIPT_LOSS.with_targets(ALL));
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(100 * MS);
    assert_eq!((count_landings(&world), world.get_result(call)), (1, None));
    world.undo_fault(receipt_loss);
    world.run_for(200 * MS);

    assert!(matches!(world.get_result(call), Some(Answer::Final { outcome, .. }) if outcome.get_signature().is_some()));
    let intent = get_intent(&world);
    assert!(intent.sends.iter().any(|send| send.executor != intent.sends[0].executor), "a backup has sent");
    assert_eq!((intent.outcome_holders, &intent.reports[..]), (to_set(&ALL), &[][..]));
    finish_run(&mut world);
}

#[test]
fn dead_submitter_and_silent_ledger_give_pending_then_submitted() {
    let mut world = start_world(create_settings());
    world.apply_fault(RECEIPT_LOSS.with_targets(ALL));
    let call = world.fire_trigger(&Trigger::new(0, 0));
    while count_landings(&world) == 0 {
        world.run_for(100);
    }
    let submitter = get_intent(&world).sends[0].executor;
    world.apply_fault(FaultKind::Kill.with_targets([submitter]));
    let outage = world.apply_fault(FaultKind::LedgerPartition.with_targets(ALL));
    world.run_for(5 * SECOND);
    let answers = &get_intent(&world).calls[0].answers;
    assert!(!answers.is_empty() && answers.iter().all(|given| matches!(given.answer, Answer::Pending(_))));

    world.undo_fault(outage);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn submission_that_lands_in_its_last_slot_is_never_refused() {
    for lifetime_slots in [8, 150] {
        let mut world = start_world(Settings { lifetime_slots, ..create_settings() });
        let slot_us = world.get_settings().slot_us;
        world.run_until(world.get_time_us().next_multiple_of(slot_us) + 30 * MS);
        let delay_us = lifetime_slots * slot_us - 50 * MS;
        let hold = world.apply_fault(FaultKind::LedgerDelay { delay_us }.with_targets(ALL));
        let mut calls = vec![world.fire_trigger(&create_trigger(A))];
        world.run_for(slot_us);
        world.undo_fault(hold);
        for slot_index in 0..lifetime_slots as usize {
            calls.push(world.fire_trigger(&create_trigger(slot_index % 5)));
            world.run_for(slot_us);
        }

        let expiry_slot = get_intent(&world).calls[0].request.pinned_slot + lifetime_slots;
        for call in calls {
            let Outcome { status, slot, .. } = await_outcome(&mut world, call);
            assert!(matches!(status, OutcomeStatus::Submitted { .. }) && slot == expiry_slot, "{status:?}");
        }
        finish_run(&mut world);
    }
}

#[test]
fn two_pins_race_each_other_and_the_deadline_100_000_times() {
    let run_batch = |seed: u64| {
        let mut scenario = Scenario::new(Settings { seed, slot_us: 50 * MS, jitter_us: 3 * MS, ..create_settings() });
        for intent_number in 0..500 {
            for offset in 0..2 {
                // A certificate takes 6 to 40 ms here.
                let window_ms = 4 + (intent_number + seed) % 40;
                let region_index = (intent_number + offset * (1 + seed % 4)) as usize % 5;
                let trigger = Trigger {
                    pin: Pin::Default(-offset.cast_signed()),
                    window_ms,
                    ..Trigger::new(8 * intent_number, region_index)
                };
                scenario.add_trigger(intent_number * MS, Trigger { executors: Some(to_set(&ALL)), ..trigger });
            }
        }
        let report = scenario.run();
        assert_eq!(report.violations, [], "seed={seed}");
        report.history.ledger.landings.len()
    };
    let landing_count: usize = (0..200).into_par_iter().map(run_batch).sum();
    assert!((10_000..90_000).contains(&landing_count), "landing_count={landing_count}, expected both outcomes often");
}

#[test]
fn corrupt_log_is_rebuilt_from_peers_before_any_vote() {
    let mut world = start_world(create_settings());
    let outage = world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    restart_executor(&mut world, A, FaultKind::CorruptLog);
    world.run_for(5 * SECOND);
    world.fire_trigger(&Trigger { executors: Some(to_set(&[A, B])), ..create_trigger(A) });
    world.run_for(SECOND);
    assert_eq!(world.find_active_executors(), to_set(&[B, C]));
    assert_eq!(find_voters(&world), to_set(&[B, C]));

    world.undo_fault(outage);
    finish_run(&mut world);
    world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    let call = world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(B) });
    assert_eq!(await_outcome(&mut world, call).voters, to_set(&[A, B, C]));
}

#[test]
fn two_wrong_prices_are_outvoted_and_named() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::CorruptInput.with_targets([A, B]));
    world.run_for(SECOND);
    let call = world.fire_trigger(&create_trigger(A));
    assert_eq!(await_outcome(&mut world, call).voters, to_set(&[C, D, E]));
    finish_run(&mut world);

    let find_named = |(_, event): &(usize, Event)| match *event {
        Event::Mismatch { executor, field: "prices" } => usize::from(executor),
        event => panic!("unexpected event={event:?}"),
    };
    assert_eq!(get_intent(&world).reports.iter().map(find_named).collect::<ExecutorSet>(), to_set(&[A, B]));
}

#[test]
fn two_wrong_prices_and_a_crash_are_a_digest_mismatch() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::CorruptInput.with_targets([A, B]));
    world.apply_fault(FaultKind::Kill.with_targets([C]));
    world.run_for(SECOND);
    let call = world.fire_trigger(&create_trigger(D));
    assert_eq!(
        await_outcome(&mut world, call).status,
        OutcomeStatus::Refused { reason: RefusalReason::DigestMismatch }
    );
    finish_run(&mut world);
    assert!(get_intent(&world).sends.is_empty());
}

#[test]
fn isolated_executor_answers_pending_also_for_a_slot_bound_id() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([A]));
    let plain = world.fire_trigger(&create_trigger(A));
    let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
    let slot_bound = world.fire_trigger(&Trigger { intent_number: 1, flags, ..create_trigger(A) });
    world.run_for(10 * SECOND);
    assert_eq!([plain, slot_bound].map(|call| world.get_result(call)), [None, None]);
    finish_run(&mut world);
    assert!(await_outcome(&mut world, slot_bound).get_signature().is_none());
}

#[test]
fn lasting_wrong_price_in_one_region_costs_no_second_round() {
    let mut world = start_world(Settings::from_built_in(1, "global"));
    world.apply_fault(FaultKind::CorruptInput.with_targets([A, B]));
    world.run_for(SECOND);
    for intent_number in [1, 0] {
        let call = world.fire_trigger(&Trigger::new(intent_number, 1));
        assert!(await_outcome(&mut world, call).get_signature().is_some());
    }
    let intent = get_intent(&world);
    let latency_us = intent.sends[0].time_us - intent.calls[0].started_us;
    assert!(latency_us < 135 * MS, "latency_us={latency_us}, expected a one-way delay of 115 ms");
}
