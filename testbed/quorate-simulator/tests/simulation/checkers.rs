//! Each checker reports a history that breaks its guarantee.

use quorate_simulator::checkers::{Guarantee, check_history};
use quorate_simulator::{History, IntentHistory, SECOND, StopEvent, Trigger};
use quorate_types::{Answer, ExecutorSet, OutcomeStatus, RefusalReason};
use quorate_voting::Event;

use crate::fixture::*;

/// Returns the guarantees that a correct history of one landing violates after `falsify`.
fn check_falsified(falsify: impl FnOnce(&mut History)) -> Vec<Guarantee> {
    let mut world = start_world(create_settings());
    for trigger in [create_trigger(A), Trigger { is_query: true, ..create_trigger(B) }] {
        let call = world.fire_trigger(&trigger);
        await_outcome(&mut world, call);
    }
    finish_run(&mut world);
    let mut history = world.get_history().clone();
    falsify(&mut history);
    check_history(&history).into_iter().map(|violation| violation.guarantee).collect()
}

fn check_falsified_intent(falsify: impl FnOnce(&mut IntentHistory)) -> Vec<Guarantee> {
    check_falsified(|history| falsify(history.intents.get_mut(&get_key()).unwrap()))
}

#[test]
fn second_landing_is_reported() {
    let guarantees = check_falsified(|history| history.ledger.add_landing(history.ledger.landings[0]));
    assert_eq!(guarantees, [Guarantee::AtMostOnce]);
}

#[test]
fn send_without_a_quorum_of_votes_is_reported() {
    assert_eq!(check_falsified_intent(|intent| intent.votes.truncate(2)), [Guarantee::QuorumMatch]);
}

#[test]
fn late_send_is_reported() {
    assert_eq!(check_falsified_intent(|intent| intent.sends[0].time_us += SECOND), [Guarantee::Deadline]);
}

#[test]
fn refusal_of_a_landed_intent_is_reported() {
    let guarantees = check_falsified_intent(|intent| {
        if let Answer::Final { outcome, .. } = &mut intent.calls[1].answers[0].answer {
            outcome.status = OutcomeStatus::Refused { reason: RefusalReason::QuorumTimeout };
        }
    });
    assert_eq!(guarantees, [Guarantee::TrueAnswers]);
}

#[test]
fn answer_on_too_few_disks_and_a_forgotten_answer_are_reported() {
    let guarantees = check_falsified_intent(|intent| intent.calls[0].answers[0].outcome_holders = ExecutorSet(0b11));
    assert_eq!(guarantees, [Guarantee::DurableAnswers]);
    let guarantees = check_falsified_intent(|intent| intent.calls[1].answers[0].answer = Answer::Unknown);
    assert_eq!(guarantees, [Guarantee::DurableAnswers]);
}

#[test]
fn send_by_a_minority_is_reported() {
    let guarantees = check_falsified_intent(|intent| intent.sends[0].contact_times_us[2..].fill(0));
    assert_eq!(guarantees, [Guarantee::SilentMinority]);
}

#[test]
fn send_or_vote_after_a_stop_is_reported() {
    let guarantees = check_falsified(|history| {
        let sender = history.intents[&get_key()].sends[0].executor;
        let others = ALL.into_iter().filter(|&index| index != sender);
        history.stop_events.extend(others.map(|index| (0, index, StopEvent::Confirmed)));
    });
    assert_eq!(guarantees, [Guarantee::FinalStop]);
}

#[test]
fn scan_gap_and_alarm_are_reported() {
    assert_eq!(check_falsified(|history| history.scan_gaps.push((A, get_key()))), [Guarantee::GaplessScan]);
    let guarantees = check_falsified_intent(|intent| intent.reports.push((A, Event::Contradiction)));
    assert_eq!(guarantees, [Guarantee::NoFalseAlarm]);
}

#[test]
fn stored_outcome_of_an_intent_that_was_only_read_is_reported() {
    let guarantees = check_falsified_intent(|intent| intent.calls.retain(|call| call.is_query));
    assert!(guarantees.contains(&Guarantee::NoSpuriousOutcome), "guarantees={guarantees:?}");
}
