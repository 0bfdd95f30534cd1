//! A call for an id that the cluster has accepted gets an answer, and that answer claims only what was compared.

use quorate_api::Intent;
use quorate_gateway::{Engine, NodeState, Rejection, Reply};
use quorate_transaction::{AccountMeta, Action, Address, FeePayer, Instruction, TransactionOptions, encode_body};
use quorate_types::{ActionHash, Answer, FeePayerId, IntentKey, Outcome, PendingReason};
use serde_json::{Value, json};

use crate::fixture::{Fixture, create_intent, get_error};
use crate::scripted_engine::{READY, Script, create_outcome};

fn add_landing(fixture: &Fixture, intent: &Intent) {
    let action_hash = Some(ActionHash::from_body(&[&encode_body(&intent.action, &intent.options).unwrap()]));
    let mut outcome = create_outcome(IntentKey::from_intent_id(&intent.intent_id));
    outcome.details.time_ms = std::num::NonZeroU64::new(1);
    fixture.engine.add_outcomes([Outcome { action_hash, ..outcome }]);
}

fn create_intent_with_retired_fee_payer(intent_id: &str) -> Intent {
    let options = TransactionOptions { fee_payer: Some(Address::from([9; 32])), ..TransactionOptions::default() };
    Intent { options, ..create_intent(intent_id) }
}

fn get_conflict((status, body): (u16, Value)) -> Value {
    assert_eq!((status, &body["status"]), (200, &json!("submitted")), "{body}");
    body["conflict"].clone()
}

#[tokio::test]
async fn conflict_is_null_for_a_call_without_an_action() {
    let fixture = Fixture::start();
    assert_eq!(get_conflict(fixture.submit(&create_intent("a")).await), false);
    assert_eq!(get_conflict(fixture.post("/v1/settlements/a", "").await), Value::Null);
    assert_eq!(get_conflict(fixture.get("/v1/intents/a").await), Value::Null);
}

#[tokio::test]
async fn naming_the_fee_payer_that_ran_is_no_conflict() {
    let fixture = Fixture::start();
    let default = FeePayer::from_seed([1; 32]).get_address();
    let other = Address::from([9; 32]);
    let create_request = |fee_payer| Intent {
        options: TransactionOptions { fee_payer, ..TransactionOptions::default() },
        ..create_intent("a")
    };
    // The fee payer that the first request named, the one that ran, the one that the resend names, and the conflict.
    let cases = [
        (None, default, Some(default), false),
        (Some(default), default, None, false),
        (None, other, Some(default), true),
        (Some(other), other, None, true),
    ];
    for (named, ran, resent, expected) in cases {
        let first = create_request(named);
        let mut outcome = create_outcome(IntentKey::from_intent_id("a"));
        outcome.action_hash = Some(ActionHash::from_body(&[&encode_body(&first.action, &first.options).unwrap()]));
        outcome.details.time_ms = std::num::NonZeroU64::new(1);
        outcome.details.fee_payer = Some(FeePayerId::from_address(ran.as_array()));
        *fixture.engine.script.lock() = Script::Reply(Reply::Answer(Answer::Final { outcome, is_conflict: true }));
        let resend = create_request(resent);
        assert_eq!(get_conflict(fixture.submit(&resend).await), expected, "named={named:?}, resent={resent:?}");
        let action = Action::Liquidation { version: 1, position: other };
        assert_eq!(get_conflict(fixture.submit(&Intent { action, ..resend }).await), true);
    }
}

#[tokio::test]
async fn fee_payer_that_the_instructions_name_is_no_conflict_after_its_retirement() {
    let (fixture, retired) = (Fixture::start(), Address::from([9; 32]));
    let instruction = Instruction::new_with_bytes(Address::default(), &[], vec![AccountMeta::new(retired, true)]);
    let action = Action::Instructions { instructions: vec![instruction], lookup_tables: Vec::new() };
    let first = Intent { action, ..create_intent_with_retired_fee_payer("a") };
    let mut outcome = create_outcome(IntentKey::from_intent_id("a"));
    outcome.action_hash = Some(ActionHash::from_body(&[&encode_body(&first.action, &first.options).unwrap()]));
    outcome.details.time_ms = std::num::NonZeroU64::new(1);
    outcome.details.fee_payer = Some(FeePayerId::from_address(retired.as_array()));
    fixture.engine.add_outcomes([outcome]);
    assert_eq!(get_conflict(fixture.submit(&Intent { options: TransactionOptions::default(), ..first }).await), false);
}

#[tokio::test]
async fn accepted_call_is_pending_when_its_slot_leaves_the_retention() {
    let fixture = Fixture::start();
    *fixture.engine.script.lock() = Script::Reply(Reply::Answer(Answer::OutsideRetention));
    assert_eq!(fixture.submit(&create_intent("@999:a")).await.0, 202);
    assert_eq!(fixture.post("/v1/settlements/@999:a", "").await.0, 202);
    assert_eq!(get_error(&fixture.get("/v1/intents/@999:a").await), (410, "outside_retention"));
}

#[tokio::test]
async fn request_that_the_configuration_rejects_gets_the_answer_of_a_known_id() {
    let fixture = Fixture::start();
    let intent = create_intent_with_retired_fee_payer("landed");
    assert_eq!(fixture.submit(&intent).await.0, 400);
    add_landing(&fixture, &intent);
    add_landing(&fixture, &create_intent("other"));
    assert_eq!(get_conflict(fixture.submit(&intent).await), false);
    assert_eq!(get_conflict(fixture.submit(&create_intent_with_retired_fee_payer("other")).await), true);
    assert_eq!(fixture.submit(&Intent { is_dry_run: true, ..intent.clone() }).await.0, 400);

    let cases = [
        (Reply::Answer(Answer::Pending(PendingReason::InProgress)), 202),
        (Reply::Answer(Answer::Pending(PendingReason::NoQuorum)), 202),
        (Reply::Rejected(Rejection::Damaged), 503),
    ];
    for (reply, expected_status) in cases {
        *fixture.engine.script.lock() = Script::Reply(reply.clone());
        assert_eq!(fixture.submit(&intent).await.0, expected_status, "reply={reply:?}");
    }
    assert_eq!(fixture.engine.list_requests(), []);
}

#[tokio::test]
async fn request_that_the_engine_rejects_gets_the_answer_of_a_known_id() {
    let fixture = Fixture::start();
    let intent = create_intent("landed");
    add_landing(&fixture, &intent);
    let cases = [
        (Rejection::StaleFeed, "stale_feed"),
        (Rejection::LedgerUnavailable, "ledger_unavailable"),
        (Rejection::Stopped, "stopped"),
    ];
    for (rejection, code) in cases {
        *fixture.engine.script.lock() = Script::Reject(rejection);
        assert_eq!(get_conflict(fixture.submit(&intent).await), false, "code={code}");
        assert_eq!(get_error(&fixture.submit(&create_intent("unused")).await), (503, code));
    }
    let long_window = Intent { window_ms: 60_000, ..create_intent("unused") };
    assert_eq!(get_error(&fixture.submit(&long_window).await), (503, "stopped"));
    fixture.engine.state.send_replace(NodeState { has_quorum: false, ..READY });
    assert_eq!(get_error(&fixture.submit(&long_window).await), (503, "stopped"));
    assert_eq!(get_conflict(fixture.submit(&intent).await), false);
}

#[tokio::test]
async fn late_request_without_its_table_is_rejected_only_if_its_id_is_unknown() {
    let fixture = Fixture::start();
    let intent = Intent { triggered_at_ms: Some(fixture.engine.get_time_ms() - 1_000), ..create_intent("late") };
    for (answer, expected_status) in [
        (Answer::Unknown, 503),
        (Answer::Pending(PendingReason::InProgress), 202),
        (Answer::Pending(PendingReason::NoQuorum), 202),
    ] {
        *fixture.engine.script.lock() = Script::RejectAndReply(Rejection::TableUnavailable, Reply::Answer(answer));
        assert_eq!(fixture.submit(&intent).await.0, expected_status);
    }
}

#[tokio::test]
async fn executor_without_cluster_time_starts_no_intent_and_answers_a_known_id() {
    let fixture = Fixture::start();
    fixture.engine.state.send_replace(NodeState { has_cluster_time: false, ..READY });
    let intent = create_intent("landed");
    add_landing(&fixture, &intent);
    assert_eq!(get_conflict(fixture.submit(&intent).await), false);
    // A clock that is behind would take the second trigger time for invalid.
    for triggered_at_ms in [None, Some(90_000_000_000_000)] {
        let unused = Intent { triggered_at_ms, ..create_intent("unused") };
        assert_eq!(get_error(&fixture.submit(&unused).await), (503, "recovering"));
    }
    assert_eq!(fixture.engine.list_requests(), []);
}

#[tokio::test]
async fn id_below_the_retention_watermark_is_only_read() {
    let fixture = Fixture::start();
    fixture.engine.state.send_replace(NodeState { retention_watermark: 900, ..READY });
    let intent = create_intent("@899:kept");
    add_landing(&fixture, &intent);
    assert_eq!(get_conflict(fixture.submit(&intent).await), false);
    assert_eq!(get_conflict(fixture.post("/v1/settlements/@899:kept", "").await), Value::Null);
    assert_eq!(get_error(&fixture.post("/v1/settlements/@899:dropped", "").await), (410, "outside_retention"));
    assert_eq!(fixture.engine.list_requests(), []);
}

#[tokio::test]
async fn rejected_request_is_never_pending_without_a_record() {
    let fixture = Fixture::start();
    let late_intent = Intent { triggered_at_ms: Some(fixture.engine.get_time_ms() - 1_000), ..create_intent("late") };
    let cases = [
        (create_intent_with_retired_fee_payer("unused"), Rejection::Stopped, "no_quorum"),
        (late_intent, Rejection::TableUnavailable, "no_quorum"),
        (Intent { window_ms: 60_000, ..create_intent("unused") }, Rejection::Stopped, "stopped"),
    ];
    for (has_quorum, reason) in [(true, "in_progress"), (false, "no_quorum")] {
        let reply = Reply::Answer(Answer::Pending(PendingReason::Unrecorded { has_quorum }));
        for (intent, rejection, code) in &cases {
            *fixture.engine.script.lock() = Script::RejectAndReply(*rejection, reply.clone());
            assert_eq!(get_error(&fixture.submit(intent).await), (503, *code));
        }
        assert_eq!(fixture.get("/v1/intents/unused").await.1["reason"], reason);
    }
}
