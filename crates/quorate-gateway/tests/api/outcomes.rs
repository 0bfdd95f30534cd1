//! The outcome stream, its cursors and filters, and look-ups by id.

use std::num::NonZeroU64;
use std::sync::Arc;

use quorate_config::Scope;
use quorate_transaction::FeePayer;
use quorate_types::{BlockTime, Execution, ExecutionError, FeePayerId, IntentKey, Outcome, OutcomeDetails, TokenId};
use serde_json::{Value, json};

use crate::fixture::{Fixture, create_intent, get_error, wait_until};
use crate::scripted_engine::create_outcome;

fn list_values(page: &Value, key: &str) -> Vec<Value> {
    page["outcomes"].as_array().unwrap().iter().map(|outcome| outcome[key].clone()).collect()
}

#[tokio::test]
async fn pages_resume_without_gaps_and_a_replaced_store_rejects_every_cursor() {
    let mut fixture = Fixture::start();
    let keys: Vec<_> = (0..5).map(|index| IntentKey([index; 16])).collect();
    fixture.engine.add_outcomes(keys.iter().copied().map(create_outcome));
    let (mut targets, mut read_keys) = (vec!["/v1/outcomes?cursor=earliest".to_owned()], Vec::new());
    for index in 0..4 {
        let (_, page) = fixture.get(&format!("{}&limit=2&wait_ms=0", targets[index])).await;
        read_keys.extend(list_values(&page, "intent_key"));
        targets.push(format!("/v1/outcomes?cursor={}", page["next_cursor"].as_str().unwrap()));
    }
    assert_eq!(read_keys, keys.iter().map(IntentKey::to_string).collect::<Vec<_>>());
    let (_, latest) = fixture.get("/v1/outcomes?cursor=latest&wait_ms=0").await;
    assert!(targets[4].ends_with(latest["next_cursor"].as_str().unwrap()));

    let (target, intent) = (format!("{}&wait_ms=20000", targets[4]), create_intent("a"));
    let ((_, page), _) = tokio::join!(fixture.get(&target), fixture.submit(&intent));
    assert_eq!(list_values(&page, "intent_key"), [IntentKey::from_intent_id("a").to_string()]);
    assert_eq!(get_error(&fixture.get(&target.replace("v2.0.", "v2.1.")).await), (410, "cursor_invalidated"));

    // The outcome before each cursor is the same in the new order, but those before it are not.
    fixture.engine = Arc::default();
    fixture.engine.add_outcomes([2, 1, 0, 3, 4].map(|index| create_outcome(keys[index])));
    fixture.restart(None).unwrap();
    targets.push(format!("/v1/outcomes?cursor=v1.0.2.{}", keys[1]));
    for target in &targets[1..] {
        assert_eq!(get_error(&fixture.get(target).await), (410, "cursor_invalidated"), "target={target}");
    }
}

#[tokio::test]
async fn landing_that_has_lost_its_request_is_marked() {
    let fixture = Fixture::start();
    let [intact, mut lost] = [1, 2].map(|byte| create_outcome(IntentKey([byte; 16])));
    lost.details.unknown_voters.insert(1);
    fixture.engine.add_outcomes([intact, lost]);
    let (_, page) = fixture.get("/v1/outcomes?wait_ms=0").await;
    assert_eq!(list_values(&page, "has_lost_request"), [false, true]);
}

#[tokio::test]
async fn outcomes_are_filtered_and_keep_the_name_of_a_revoked_token() {
    let mut fixture = Fixture::start();
    fixture.issue_token("bot", &[Scope::Submit], 1);
    let fee_payer = FeePayer::from_seed([1; 32]).get_address();
    let error = json!({"InstructionError": [1, {"Custom": 6001}]});
    let execution = Execution {
        error: Some(ExecutionError::from_json(&error)),
        fee_lamports: Some(5_000),
        solana_slot: Some(22_001_002),
    };
    let outcomes = [("a", "bot", 10), ("b", "operator", 20), ("c", "bot", 30), ("d", "unknown", 40)];
    fixture.engine.add_outcomes(outcomes.map(|(intent_id, token_name, time_ms)| Outcome {
        details: OutcomeDetails {
            time_ms: NonZeroU64::new(time_ms),
            token: Some(TokenId::from_name(token_name)),
            fee_payer: Some(FeePayerId::from_address(fee_payer.as_array())),
            execution,
            ..OutcomeDetails::default()
        },
        ..create_outcome(IntentKey::from_intent_id(intent_id))
    }));
    fixture.engine.add_outcomes([create_outcome(IntentKey::from_intent_id("old"))]);
    let tokens = json!(["bot", "operator", "bot", format!("#{:08x}", TokenId::from_name("unknown").0), null]);
    assert_eq!(json!(list_values(&fixture.get("/v1/outcomes").await.1, "token")), tokens);
    fixture.tokens.records.pop();
    fixture.restart(None).unwrap();

    let cases = [("token=bot", [10, 30]), ("since_ms=20&until_ms=40", [20, 30]), ("until_ms=21", [10, 20])];
    for (query, expected_times) in cases {
        let (_, page) = fixture.get(&format!("/v1/outcomes?{query}")).await;
        assert_eq!(list_values(&page, "time_ms"), expected_times, "query={query}");
        assert_eq!([&page["position"], &page["end_position"]], [5, 5]);
    }
    let (_, found) = fixture.post("/v1/outcomes/find", r#"{"intent_ids": ["c", "missing", "old"]}"#).await;
    let expected = [
        ("intent_id", json!(["c", "old"])),
        ("token", json!(["bot", null])),
        ("fee_payer", json!([fee_payer.to_string(), null])),
        ("has_failed", json!([true, false])),
        ("execution_error", json!([error.to_string(), null])),
        ("fee_lamports", json!([5_000, null])),
        ("solana_slot", json!([22_001_002, null])),
    ];
    let (_, answer) = fixture.get("/v1/intents/c").await;
    for (index, (key, values)) in expected.into_iter().enumerate() {
        assert_eq!(json!(list_values(&found, key)), values, "key={key}");
        assert!(index < 3 || answer[key] == values[0], "key={key}, answer={answer}");
    }
}

#[tokio::test]
async fn token_filter_waits_for_a_provisional_landing_and_the_checkpoint_for_the_end() {
    let fixture = Fixture::start();
    fixture.engine.state.send_modify(|state| state.checkpoint = BlockTime { slot: 7, time_ms: 9 });
    let details = OutcomeDetails { token: Some(TokenId::from_name("operator")), ..OutcomeDetails::default() };
    let [first, second, third] =
        [1, 2, 3].map(|byte| Outcome { details: details.clone(), ..create_outcome(IntentKey([byte; 16])) });
    fixture.engine.add_outcomes([first, Outcome { is_provisional: true, ..second.clone() }, third]);
    let (_, page) = fixture.get("/v1/outcomes").await;
    assert_eq!(json!(list_values(&page, "token")), json!(["operator", null, "operator"]));
    assert_eq!([&page["checkpoint_slot"], &page["checkpoint_time_ms"]], [7, 9]);
    let (_, page) = fixture.get("/v1/outcomes?token=operator").await;
    assert_eq!((&page["position"], &page["checkpoint_slot"]), (&json!(1), &Value::Null));

    let target = format!("/v1/outcomes?token=operator&wait_ms=20000&cursor={}", page["next_cursor"].as_str().unwrap());
    let complete_landing = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        assert!(fixture.engine.store.complete_outcomes(&[second]).unwrap());
    };
    let ((_, page), ()) = tokio::join!(fixture.get(&target), complete_landing);
    assert_eq!((list_values(&page, "token").len(), &page["checkpoint_slot"]), (2, &json!(7)));
}

#[tokio::test]
async fn label_reaches_the_request_unless_it_is_too_long() {
    let fixture = Fixture::start();
    let create_labelled = |length| quorate_api::Intent { label: Some("x".repeat(length)), ..create_intent("a") };
    assert_eq!(get_error(&fixture.submit(&create_labelled(65)).await), (400, "invalid_field"));
    assert_eq!(fixture.submit(&create_labelled(64)).await.0, 200);
    assert_eq!(fixture.engine.list_requests()[0].metadata.get_label(), Some(&*"x".repeat(64)));
}

#[tokio::test]
async fn status_covers_the_time_of_a_dropped_outcome() {
    const TIME_MS: u64 = 1_800_000_000_000;
    let fixture = Fixture::start();
    let details = OutcomeDetails { time_ms: TIME_MS.try_into().ok(), ..OutcomeDetails::default() };
    let create_bound_outcome = |index: u32| Outcome {
        is_slot_bound: true,
        details: details.clone(),
        ..create_outcome(IntentKey::from_intent_id(&format!("@1000:{index}")))
    };
    fixture.engine.add_outcomes((0..5_000).map(create_bound_outcome));
    assert!(fixture.get("/v1/status").await.1["retained_since_ms"].is_null());
    fixture.engine.store.set_retention_watermark(1_003);
    wait_until(async || fixture.get("/v1/status").await.1["retained_since_ms"] == TIME_MS + 1).await;
}

#[tokio::test]
async fn new_disk_names_a_revoked_token_and_a_retired_fee_payer() {
    let mut fixture = Fixture::start();
    let address = FeePayer::from_seed([8; 32]).get_address();
    let (token, fee_payer) = (Some(TokenId::from_name("revoked")), Some(FeePayerId::from_address(address.as_array())));
    let details = OutcomeDetails { token, fee_payer, ..OutcomeDetails::default() };
    fixture.engine.add_outcomes([Outcome { details, ..create_outcome(IntentKey([1; 16])) }]);
    fixture.tokens.revoked_names.insert("revoked".into());
    fixture.apply_tokens();
    std::fs::write(fixture.get_retired_fee_payers_path(), format!("{address}\n")).unwrap();
    wait_until(async || {
        let row = fixture.get("/v1/outcomes").await.1["outcomes"][0].take();
        row["token"] == "revoked" && row["fee_payer"] == address.to_string()
    })
    .await;
}
