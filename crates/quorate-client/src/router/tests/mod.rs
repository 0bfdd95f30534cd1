//! The routing policy on virtual time.

mod harness;

use self::harness::{Behavior, Harness, READY, ROUND_TRIPS_FROM_AP, ROUND_TRIPS_FROM_US};
use super::*;

#[test]
fn load_is_spread_over_the_nearest_executors_without_extra_copies() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    harness.fire_for_ms(1_000);
    harness.advance_ms(100);
    assert_eq!((harness.count_copies(), harness.count_successes()), ([500, 500, 0, 0, 0], 1_000));
    assert!(harness.router.calls.is_empty());
}

#[test]
fn hedge_is_the_same_call_3_ms_after_the_round_trip() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    harness.behaviors[0] = Behavior::Paused;
    assert_eq!(harness.fire(), Some(0));
    harness.advance_ms(100);
    let ((first_time, first_call), (second_time, second_call)) = (&harness.copies[0][0], &harness.copies[1][0]);
    assert_eq!((*second_time - *first_time, second_call), (Duration::from_micros(3_500), first_call));
    assert_eq!((harness.count_copies(), harness.count_successes()), ([1, 1, 0, 0, 0], 1));

    harness.behaviors[0] = Behavior::Submit;
    harness.advance_ms(100);
    assert_eq!((harness.observed_endpoints, harness.results.len()), (vec![1, 0], 1));
}

#[test]
fn paused_ingress_is_avoided_until_it_acknowledges() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    harness.behaviors[0] = Behavior::Paused;
    harness.fire_for_ms(1_000);
    assert_eq!(harness.count_copies(), [2, 1_000, 0, 0, 0]);
    harness.behaviors[0] = Behavior::Submit;
    harness.advance_ms(1);
    harness.fire_for_ms(100);
    assert_eq!(harness.count_copies(), [52, 1_050, 0, 0, 0]);
}

#[test]
fn brief_stall_of_the_only_near_executor_does_not_divert_intents() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_AP);
    harness.behaviors[4] = Behavior::Paused;
    harness.fire_for_ms(10);
    harness.behaviors[4] = Behavior::Submit;
    harness.fire_for_ms(100);
    assert_eq!(harness.count_copies()[4], 110);
    // The intents of the first 7 ms were overdue before the acknowledgements arrived at 10.5 ms.
    assert_eq!(harness.router.statistics.hedge_count, 7);
}

#[test]
fn two_paused_executors_do_not_cost_a_long_round_trip() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_AP);
    (harness.behaviors[4], harness.behaviors[0]) = (Behavior::Paused, Behavior::Paused);
    harness.fire();
    harness.advance_ms(45);
    assert_eq!(harness.count_copies(), [1, 1, 0, 0, 1]);
}

#[test]
fn general_slowness_does_not_multiply_the_traffic() {
    for delay_ms in [5, 30, 500] {
        let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
        harness.behaviors = [Behavior::AcknowledgeAfter(Duration::from_millis(delay_ms)); 5];
        harness.fire_for_ms(5_000);
        let copy_count: usize = harness.count_copies().iter().sum();
        assert!(copy_count < 6_400, "delay_ms={delay_ms}, copy_count={copy_count}");
    }
}

#[test]
fn general_overload_is_reported_and_does_not_multiply_the_traffic() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    harness.behaviors = [Behavior::Reject(ErrorCode::Overloaded); 5];
    harness.fire_for_ms(5_000);
    harness.advance_ms(2);
    assert!(harness.count_copies().iter().sum::<usize>() < 5_850);
    let expected = Err(ClientError::Rejected(ErrorCode::Overloaded.with_message("test")));
    assert_eq!(harness.results, vec![expected; 5_000]);
}

#[test]
fn overload_of_one_executor_loses_no_intent() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_AP);
    harness.behaviors[4] = Behavior::Reject(ErrorCode::Overloaded);
    harness.fire_for_ms(3_000);
    harness.advance_ms(300);
    assert_eq!(harness.count_successes(), 3_000);
}

#[test]
fn acknowledged_intents_move_at_once_when_the_ingress_fails() {
    let faults: [fn(&mut Harness); 3] = [
        |harness| harness.disconnect(4),
        |harness| harness.set_state(4, ServerState { has_quorum: false, ..READY }),
        |harness| harness.set_state(4, ServerState { is_ready: false, ..READY }),
    ];
    for apply_fault in faults {
        let mut harness = Harness::new(ROUND_TRIPS_FROM_AP);
        harness.behaviors[4] = Behavior::AcknowledgeOnly;
        harness.fire_for_ms(50);
        apply_fault(&mut harness);
        harness.advance_ms(1);
        assert_eq!(harness.count_copies()[..2].iter().sum::<usize>(), 50);
        assert_ne!(harness.fire(), Some(4));
        harness.advance_ms(300);
        assert_eq!(harness.count_successes(), 51);
    }
}

#[test]
fn overdue_answer_gets_one_hedge() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    harness.behaviors = [Behavior::AcknowledgeOnly; 5];
    harness.fire();
    harness.advance_ms(5_100);
    assert_eq!(harness.count_copies(), [1, 1, 0, 0, 0]);
    assert_eq!(harness.results, [Err(ClientError::InDoubt { reason: "no_reply".into() })]);
}

#[test]
fn pending_is_followed_with_backoff_until_a_final_answer() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    harness.behaviors = [Behavior::AnswerPending; 5];
    harness.fire();
    harness.advance_ms(2_500);
    assert_eq!((harness.count_copies().iter().sum::<usize>(), harness.results.len()), (5, 0));
    harness.behaviors = [Behavior::Submit; 5];
    harness.advance_ms(2_000);
    assert_eq!(harness.count_successes(), 1);
}

#[test]
fn rejection_after_a_lost_copy_is_never_reported_as_no_effect() {
    for code in [ErrorCode::Overloaded, ErrorCode::Stopped, ErrorCode::InvalidPin] {
        let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
        harness.behaviors = [Behavior::Reject(code); 5];
        harness.behaviors[0] = Behavior::Paused;
        harness.fire();
        harness.advance_ms(1);
        harness.disconnect(0);
        harness.advance_ms(5_100);
        assert_eq!(harness.results, [Err(ClientError::InDoubt { reason: format!("{}: test", code.to_code()) })]);
    }
}

#[test]
fn invalid_request_is_sent_once_and_a_stop_is_confirmed_by_all() {
    for (code, expected_count) in [(ErrorCode::InvalidPin, 1), (ErrorCode::Stopped, 5)] {
        let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
        harness.behaviors = [Behavior::Reject(code); 5];
        harness.fire();
        harness.advance_ms(400);
        assert_eq!(harness.count_copies().iter().sum::<usize>(), expected_count);
        assert_eq!(harness.results, [Err(ClientError::Rejected(code.with_message("test")))]);
    }
}

#[test]
fn intent_waits_for_a_ready_executor_and_has_no_effect_without_one() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    (0..5).for_each(|index| harness.disconnect(index));
    assert_eq!(harness.fire(), None);
    harness.advance_ms(4_000);
    harness.fire();
    harness.advance_ms(1_100);
    assert_eq!(harness.results, [Err(ClientError::Rejected(ErrorCode::Unreachable.with_message("test")))]);
    harness.router.handle_connected(2, READY, harness.round_trips[2], harness.now);
    harness.advance_ms(200);
    assert_eq!((harness.count_copies(), harness.count_successes()), ([0, 0, 1, 0, 0], 1));
}

#[test]
fn pin_follows_the_nearest_executors_but_never_trails_far() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_AP);
    for (index, pin_slot, expected) in [(0, 101, 100), (4, 101, 101), (2, 107, 106), (4, 107, 107)] {
        harness.set_state(index, ServerState { pin_slot, ..READY });
        assert_eq!(harness.router.pin_slot, Some(expected));
    }
}

#[test]
fn batches_stay_within_the_limits_of_the_server() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_AP);
    for byte_count in [vec![200; 3_000], vec![MAX_INTENT_BYTES; 100]].concat() {
        harness.fire();
        let call = harness.router.calls.get_mut(&harness.router.last_tag).unwrap();
        call.call.operation = Operation::Submit(vec![0; byte_count].into());
    }
    let mut sent_count = 0;
    while sent_count < 3_100 {
        let batch = quorate_api::proto::CallBatch { calls: harness.router.take_calls(4, harness.now) };
        assert!((1..=MAX_BATCH_CALL_COUNT).contains(&batch.calls.len()));
        assert!(prost::Message::encoded_len(&batch) <= MAX_MESSAGE_BYTES);
        sent_count += batch.calls.len();
    }
}

#[test]
fn recurring_delay_is_not_hedged_and_is_forgotten_afterwards() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_AP);
    let mut hedge_counts = Vec::new();
    for _ in 0..5 {
        harness.behaviors[4] = Behavior::AcknowledgeAfter(Duration::from_millis(15));
        harness.fire_for_ms(80);
        harness.behaviors[4] = Behavior::Submit;
        harness.fire_for_ms(320);
        hedge_counts.push(harness.router.statistics.hedge_count);
    }
    // Only the intents that were overdue before the first acknowledgement.
    assert_eq!(hedge_counts, [12; 5]);
    harness.fire_for_ms(2_000);
    harness.behaviors[4] = Behavior::Paused;
    harness.fire();
    harness.advance_ms(4);
    assert_eq!(harness.router.statistics.hedge_count, 13);
}

#[test]
fn slow_executor_loses_its_intents_until_it_is_fast_again() {
    // A short delay is a reason to use the region's other executor, but not to leave the region.
    for (round_trips, index, delay_ms, is_avoided) in
        [(ROUND_TRIPS_FROM_US, 0, 30, true), (ROUND_TRIPS_FROM_AP, 4, 30, false), (ROUND_TRIPS_FROM_AP, 4, 110, true)]
    {
        let mut harness = Harness::new(round_trips);
        harness.behaviors[index] = Behavior::AcknowledgeAfter(Duration::from_millis(delay_ms));
        harness.fire_for_ms(600);
        let copy_count = harness.count_copies()[index];
        harness.fire_for_ms(500);
        assert_eq!(harness.count_copies()[index] - copy_count, if is_avoided { 0 } else { 500 }, "delay_ms={delay_ms}");
        harness.behaviors[index] = Behavior::Submit;
        harness.fire_for_ms(2_000);
        assert!([harness.fire(), harness.fire(), harness.fire()].contains(&Some(index)), "delay_ms={delay_ms}");
    }
}

#[test]
fn executor_is_avoided_if_hedges_cannot_cover_its_late_share() {
    for (late_interval, is_avoided) in [(4, true), (20, false)] {
        let mut harness = Harness::new(ROUND_TRIPS_FROM_AP);
        for index in 0..1_000 {
            let delay_ms = if index % late_interval == 0 { 150 } else { 0 };
            harness.behaviors[4] = Behavior::AcknowledgeAfter(Duration::from_millis(delay_ms));
            harness.fire_for_ms(1);
        }
        assert_eq!(harness.fire() != Some(4), is_avoided, "late_interval={late_interval}");
    }
}

#[test]
fn outage_keeps_most_intents_in_the_client_and_new_intents_go_first_after_it() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    harness.behaviors = [Behavior::Paused; 5];
    (0..5).for_each(|index| harness.set_state(index, ServerState { has_quorum: false, ..READY }));
    harness.fire_for_ms(2_000);
    let outage_copy_count: usize = harness.count_copies().iter().sum();
    assert!((200..=310).contains(&outage_copy_count), "outage_copy_count={outage_copy_count}");

    harness.behaviors = [Behavior::Submit; 5];
    (0..5).for_each(|index| harness.set_state(index, READY));
    harness.advance_ms(100);
    // The intents within their window, of which some had a copy already, and a few of the 1,500 others.
    let copy_count = harness.count_copies().iter().sum::<usize>() - outage_copy_count;
    assert!((300..=400).contains(&copy_count), "copy_count={copy_count}");
    harness.advance_ms(5_000);
    assert_eq!(harness.results.len(), 2_000);
    assert!(harness.router.calls.is_empty());
}

#[test]
fn minority_gets_every_slot_bound_intent() {
    let mut harness = Harness::new(ROUND_TRIPS_FROM_US);
    (0..5).for_each(|index| harness.set_state(index, ServerState { has_quorum: false, ..READY }));
    assert!((0..1_000).all(|_| harness.fire_intent(false).is_some()));
    assert!((0..1_000).any(|_| harness.fire_intent(true).is_none()));
}
