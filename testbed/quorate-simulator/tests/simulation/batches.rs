//! Intents that share one state, and the input that separates them.

use quorate_simulator::{ActionKind, CallId, Costs, FaultKind, MS, Pin, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorIndex, Priority, RequestFlags, TokenId};

use crate::cap_claims::start_capped_world;
use crate::fixture::*;

/// None of these shares its key prefix.
const MEMBER_NUMBERS: [u64; 6] = [1, 2, 3, 4, 5, 6];

/// A thread takes the calls together that arrive during its pass.
fn create_batch_settings() -> Settings {
    Settings { costs: Costs { pass_ns: 1_000, ..Costs::BUILDS_ONLY }, jitter_us: 0, ..create_settings() }
}

/// Sends `ingress` the triggers of [`MEMBER_NUMBERS`] in one pass, each as `adapt` returns it.
fn fire_batch(world: &mut World, ingress: ExecutorIndex, adapt: impl Fn(Trigger) -> Trigger) -> [CallId; 6] {
    // The idle gateway takes the first call alone.
    world.fire_trigger(&Trigger { is_query: true, intent_number: 1_000, ..create_trigger(ingress) });
    MEMBER_NUMBERS.map(|intent_number| {
        let token = Some(TokenId::from_name(if intent_number % 2 == 0 { "capped" } else { "other" }));
        world.fire_trigger(&adapt(Trigger { intent_number, token, pin: Pin::Default(-1), ..create_trigger(ingress) }))
    })
}

fn find_send_delay_us(world: &World, call: CallId) -> Option<u64> {
    let intent = &world.get_history().intents[&call.key];
    intent.sends.iter().map(|send| send.time_us - intent.calls[0].started_us).min()
}

#[test]
fn batch_takes_one_vote_message_per_voter_and_each_member_gets_its_own_outcome() {
    let mut world = start_world(create_batch_settings());
    for (call, intent_number) in fire_batch(&mut world, A, |trigger| trigger).into_iter().zip(MEMBER_NUMBERS) {
        let outcome = await_outcome(&mut world, call);
        let landing = world.get_history().iter_landings(call.key).next().unwrap();
        assert_eq!((outcome.key, outcome.get_signature()), (call.key, Some(&landing.transaction.to_signature())));
        assert_eq!(outcome.details.metadata.get_intent_id(), Some(&*intent_number.to_string()));
        assert_eq!(outcome.get_final_token(), world.get_history().intents[&call.key].calls[0].request.token);
    }
    let work = world.get_history().work;
    assert!(work.vote_message_count >= 3 && work.vote_count == 6 * work.vote_message_count, "work={work:?}");
    finish_run(&mut world);
}

#[test]
fn members_with_a_charge_and_those_without_form_one_batch_each() {
    let mut world = start_capped_world(create_batch_settings(), 1_000_000);
    for call in fire_batch(&mut world, A, |trigger| trigger) {
        let outcome = await_outcome(&mut world, call);
        let is_capped = outcome.get_final_token() == Some(TokenId::from_name("capped"));
        assert_eq!(outcome.details.charge.map(|charge| !charge.is_empty()), Some(is_capped));
        assert_eq!(world.get_history().intents[&call.key].reserved_claims.len(), usize::from(is_capped));
    }
    let work = world.get_history().work;
    assert_eq!(work.vote_count, 3 * work.vote_message_count);
    finish_run(&mut world);
}

#[test]
fn refused_or_contested_member_delays_no_other() {
    let measure_delay_us = |bad_number: Option<u64>, is_contested: bool| {
        let mut world = start_world(create_batch_settings());
        let calls = fire_batch(&mut world, A, |trigger| match Some(trigger.intent_number) == bad_number {
            true if !is_contested => Trigger { action: ActionKind::HealthyLiquidation, ..trigger },
            _ => trigger,
        });
        for intent_number in bad_number.into_iter().filter(|_| is_contested) {
            world.fire_trigger(&Trigger { intent_number, ..create_trigger(C) });
        }
        world.run_for(SECOND);
        finish_run(&mut world);
        let others = calls.into_iter().zip(MEMBER_NUMBERS).filter(|&(_, number)| Some(number) != bad_number);
        others.map(|(call, _)| find_send_delay_us(&world, call).unwrap()).max().unwrap()
    };
    // A sync takes a random time.
    let max_delay_us = measure_delay_us(None, false) + 2 * MS;
    for (bad_number, is_contested) in [(1, false), (4, false), (1, true), (4, true)] {
        let delay_us = measure_delay_us(Some(bad_number), is_contested);
        assert!(delay_us <= max_delay_us, "bad_number={bad_number} is_contested={is_contested} delay_us={delay_us}");
    }
}

#[test]
fn vote_for_other_bytes_of_one_member_counts_for_the_others_only() {
    // The slow executor has the others' votes before its own build.
    // After the longer delay it also has their repeated records.
    for (slow_index, delay_ms) in [A, B, C].into_iter().flat_map(|index| [(index, 4), (index, 15)]) {
        let mut world = start_world(create_batch_settings());
        kill_executors(&mut world, &[D, E]);
        world.apply_fault(FaultKind::CorruptInput.with_targets([B]));
        world.apply_fault(FaultKind::SlowBuild { delay_us: delay_ms * MS }.with_targets([slow_index]));
        world.run_for(2 * SECOND);
        // Only a liquidation reads the wrong price.
        let calls = fire_batch(&mut world, A, |trigger| match trigger.intent_number {
            3 => trigger,
            _ => Trigger { action: ActionKind::Instructions, ..trigger },
        });
        world.run_for(SECOND);
        assert_eq!(calls.map(|call| find_send_delay_us(&world, call).is_some()), [true, true, false, true, true, true]);
        finish_run(&mut world);
    }
}

#[test]
fn power_loss_at_any_step_of_a_batch_lands_no_member_twice() {
    for (delay_ms, targets) in (0..24).flat_map(|delay_ms| [(delay_ms, &[A][..]), (delay_ms, &[A, B, C])]) {
        let mut world = start_capped_world(create_batch_settings(), 1_000_000);
        fire_batch(&mut world, A, |trigger| trigger);
        world.run_for(delay_ms * MS);
        let fault = world.apply_fault(FaultKind::PowerLoss.with_targets(targets.iter().copied()));
        world.undo_fault(fault);
        world.await_quiescence().unwrap();
        for call in fire_batch(&mut world, B, |trigger| Trigger { action: ActionKind::Instructions, ..trigger }) {
            await_outcome(&mut world, call);
            assert!(world.get_history().iter_landings(call.key).count() <= 1, "delay_ms={delay_ms}");
        }
        finish_run(&mut world);
    }
}

#[test]
fn voter_with_an_empty_disk_votes_on_no_member_of_its_batch_again() {
    let mut world = start_world(create_batch_settings());
    let loss = drop_messages(&mut world, &[A, B, C], &[D, E]);
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets([A, B, C]));
    let calls = fire_batch(&mut world, A, |trigger| Trigger { window_ms: 3_000, is_abandoned: true, ..trigger });
    world.run_for(50 * MS);
    restart_executor(&mut world, C, FaultKind::Wipe);
    await_activation(&mut world, C);
    drop_messages(&mut world, &[A, B], &[C, D, E]);
    world.undo_fault(loss);
    fire_batch(&mut world, D, |trigger| Trigger { action: ActionKind::Instructions, ..trigger });
    world.run_for(200 * MS);
    for call in calls {
        let votes = &world.get_history().intents[&call.key].votes;
        let list_digests =
            |voter| Vec::from_iter(votes.iter().filter(|vote| vote.voter == voter).map(|vote| vote.digest));
        assert!(!list_digests(D).is_empty() && list_digests(C) == list_digests(A)[..1], "votes={votes:?}");
    }
    finish_run(&mut world);
}

#[test]
fn executor_that_stops_during_the_sync_of_a_batch_sends_no_vote() {
    let mut world = start_world(create_batch_settings());
    kill_executors(&mut world, &[D, E]);
    world.apply_fault(FaultKind::SlowDisk { delay_us: 30 * MS }.with_targets([C]));
    world.run_for(SECOND);
    let calls = fire_batch(&mut world, A, |trigger| trigger);
    world.run_for(15 * MS);
    world.set_stopped(to_set(&[C]), true);
    world.run_for(SECOND);
    assert!(calls.iter().all(|call| world.get_history().intents[&call.key].votes.iter().any(|vote| vote.voter == C)));
    assert_eq!(calls.map(|call| world.get_history().intents[&call.key].sends.len()), [0; 6]);
    finish_run(&mut world);
}

/// Expects each of `calls` to get a refusal with its own request, which every executor stores.
fn assert_own_refusals(world: &mut World, calls: [CallId; 6]) {
    for (call, intent_number) in calls.into_iter().zip(MEMBER_NUMBERS) {
        let (outcome, request) = (await_outcome(world, call), &world.get_history().intents[&call.key].calls[0].request);
        assert_eq!((outcome.key, outcome.get_signature()), (call.key, None));
        assert_eq!(outcome.details.metadata.get_intent_id(), Some(&*intent_number.to_string()));
        assert_eq!((outcome.details.token, outcome.pinned_slot), (request.token, Some(request.pinned_slot)));
        assert!(world.wait_until(TIMEOUT_US, |world| ALL.iter().all(|&at| world.list_outcomes(at).contains(&outcome))));
    }
}

/// A question and four replies in each of two phases, the outcome, and the early closes of the builds.
const MAX_REFUSAL_MESSAGE_COUNT: u64 = 2 * 5 + 1 + 5;

#[test]
fn batch_is_refused_with_the_messages_of_one_intent_even_if_its_bots_resend() {
    for (action, is_lost_at_peers) in
        [(ActionKind::Liquidation, false), (ActionKind::Liquidation, true), (ActionKind::HealthyLiquidation, false)]
    {
        let mut world = start_world(create_batch_settings());
        world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
        let loss = drop_messages(&mut world, &[A], if is_lost_at_peers { &[D, E] } else { &[] });
        let calls = fire_batch(&mut world, A, |trigger| Trigger { action, ..trigger });
        world.run_for(20 * MS);
        world.undo_fault(loss);
        world.run_for(400 * MS);
        let resend = world.fire_trigger(&Trigger { intent_number: 4, window_ms: 0, ..create_trigger(A) });
        assert_own_refusals(&mut world, calls);
        assert_eq!(await_outcome(&mut world, resend), await_outcome(&mut world, calls[3]));
        let message_count = world.get_history().work.refusal_message_count;
        assert!(message_count <= MAX_REFUSAL_MESSAGE_COUNT, "action={action:?} message_count={message_count}");
        finish_run(&mut world);
    }
}

#[test]
fn expired_requests_with_different_pins_are_refused_as_one_batch() {
    let mut world = start_world(create_batch_settings());
    world.run_for(3 * SECOND);
    let calls = fire_batch(&mut world, A, |trigger| Trigger {
        window_ms: 0,
        pin: Pin::Default(-((trigger.intent_number % 3) as i64) - 1),
        ..trigger
    });
    assert_own_refusals(&mut world, calls);
    let message_count = world.get_history().work.refusal_message_count;
    assert!(message_count <= MAX_REFUSAL_MESSAGE_COUNT, "message_count={message_count}");
    finish_run(&mut world);
}

#[test]
fn member_that_a_peer_knows_by_another_request_gets_one_refusal_everywhere() {
    // For some delays, A answers a repeated question about all members in one message.
    for (rival_number, delay_ms) in (5..25).flat_map(|step| [(1, 10 * step), (4, 10 * step)]) {
        let mut world = start_world(create_batch_settings());
        // The request of the first executor is that of the refusal.
        let loss = drop_messages(&mut world, &[A], &ALL);
        let token = Some(TokenId::from_name("rival"));
        let rival =
            world.fire_trigger(&Trigger { intent_number: rival_number, token, window_ms: 0, ..create_trigger(A) });
        world.run_for(5 * MS);
        let calls = fire_batch(&mut world, B, |trigger| Trigger { window_ms: 0, ..trigger });
        world.run_for(delay_ms * MS);
        world.undo_fault(loss);
        let outcomes = calls.map(|call| await_outcome(&mut world, call));
        assert_eq!(await_outcome(&mut world, rival), outcomes[rival_number as usize - 1]);
        for (outcome, number) in outcomes.iter().zip(MEMBER_NUMBERS) {
            assert_eq!(outcome.details.token == token, number == rival_number, "number={number} delay_ms={delay_ms}");
        }
        finish_run(&mut world);
    }
}

#[test]
fn power_loss_at_any_step_of_a_refused_batch_keeps_one_value_for_each_member() {
    for (delay_ms, targets) in (0..32).flat_map(|delay_ms| [(delay_ms, &[A][..]), (delay_ms, &[B]), (delay_ms, &ALL)]) {
        let mut world = start_world(create_batch_settings());
        let adapt = |trigger| Trigger { window_ms: 0, ..trigger };
        let calls = fire_batch(&mut world, A, adapt);
        world.run_for(delay_ms * MS);
        let fault = world.apply_fault(FaultKind::PowerLoss.with_targets(targets.iter().copied()));
        world.undo_fault(fault);
        assert_own_refusals(&mut world, calls);
        finish_run(&mut world);
        for call in calls {
            let refusals = &world.get_history().intents[&call.key].stored_refusals;
            assert_eq!(refusals.len(), 1, "delay_ms={delay_ms} targets={targets:?}");
        }
    }
}

#[test]
fn repeated_records_keep_a_batch_together_even_at_an_executor_without_a_build() {
    let mut world = start_capped_world(create_batch_settings(), 1_000_000);
    kill_executors(&mut world, &[D, E]);
    world.apply_fault(FaultKind::SlowBuild { delay_us: 15 * MS }.with_targets([C]));
    world.run_for(SECOND);
    let token = Some(TokenId::from_name("capped"));
    for call in fire_batch(&mut world, A, |trigger| Trigger { token, ..trigger }) {
        assert!(await_outcome(&mut world, call).get_signature().is_some());
    }
    let work = world.get_history().work;
    assert!(work.record_message_count > 0 && work.vote_count == 6 * work.vote_message_count, "work={work:?}");
    finish_run(&mut world);
}

#[test]
fn resend_to_another_executor_after_the_failure_of_the_ingress_splits_no_batch() {
    let mut world = start_world(create_batch_settings());
    world.apply_fault(FaultKind::SlowBuild { delay_us: 3 * MS }.with_targets(ALL));
    fire_batch(&mut world, A, |trigger| Trigger { is_abandoned: true, ..trigger });
    world.run_for(4 * MS);
    kill_executors(&mut world, &[A]);
    world.run_for(6 * MS);
    let (token, pin) = (Some(TokenId::from_name("capped")), Pin::First { is_unchanged: true });
    let call = world.fire_trigger(&Trigger { intent_number: 4, token, pin, window_ms: 290, ..create_trigger(B) });
    let outcome = await_outcome(&mut world, call);
    assert!(outcome.key == call.key && outcome.get_signature().is_some(), "outcome={outcome:?}");
    let work = world.get_history().work;
    assert!(work.vote_count > 0 && work.vote_count == 6 * work.vote_message_count, "work={work:?}");
    finish_run(&mut world);
}

#[test]
fn higher_priority_is_built_first() {
    let mut world = start_world(create_batch_settings());
    world.apply_fault(FaultKind::SlowBuild { delay_us: MS }.with_targets(ALL));
    let mut fire_trigger = |intent_number, priority, window_ms| {
        let flags = RequestFlags { priority, ..RequestFlags::default() };
        world.fire_trigger(&Trigger { intent_number, flags, window_ms, pin: Pin::Default(-1), ..create_trigger(A) })
    };
    let low_calls = Vec::from_iter((0..200).map(|index| fire_trigger(8 * index, Priority::Low, 400)));
    let high_call = fire_trigger(1, Priority::High, 450);
    world.run_for(SECOND);
    let high_us = find_send_delay_us(&world, high_call).unwrap();
    let earlier_count = low_calls.iter().filter(|&&call| find_send_delay_us(&world, call).unwrap() < high_us).count();
    assert!(earlier_count < 100, "earlier_count={earlier_count}");
    finish_run(&mut world);
}
