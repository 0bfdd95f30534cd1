//! The HTTP API. The fixture checks each exchange against the OpenAPI file.

use quorate_api::{Intent, format_intent_json};
use quorate_config::{Scope, Token, TokenGrant, TokenHash, TokenRecord};
use quorate_gateway::{Engine, GatewayError, NodeState, Rejection, Reply};
use quorate_simulated_ledger::market::{ActionKind, Market};
use quorate_types::{Answer, IntentKey, Outcome, OutcomeStatus, PendingReason, RefusalReason};
use reqwest::Method;
use serde_json::json;

use crate::fixture::{Fixture, OPENAPI, create_intent, get_error, wait_until};
use crate::scripted_engine::{READY, Script, create_outcome};

#[tokio::test]
async fn every_action_kind_is_submitted_and_can_be_read() {
    let (fixture, market) = (Fixture::start(), Market::new(1, 10));
    for kind in ActionKind::ALL {
        let intent = Intent::new(format!("bot/{kind:?}"), market.generate_action(kind, 3, 1_000));
        let (status, mut body) = fixture.submit(&intent).await;
        assert_eq!(
            (status, &body["status"], &body["voters"]),
            (200, &json!("submitted"), &json!(["us-east-1", "us-east-2"]))
        );
        assert_eq!(body["conflict"].take(), false);
        assert_eq!(fixture.get(&format!("/v1/intents/{}", intent.intent_id)).await, (200, body));
        let request = fixture.engine.list_requests().pop().unwrap();
        assert_eq!(quorate_transaction::decode_body(&request.body).unwrap(), (intent.action, intent.options));
    }
    assert_eq!(get_error(&fixture.get("/v1/intents/other").await), (404, "unknown_intent"));
}

#[tokio::test]
async fn intent_id_stays_text_in_urls() {
    let fixture = Fixture::start();
    for intent_id in ["a/b", "/a//b/", "a b+c?d#e%2F", "<script>\"\n\0é😀", &"x".repeat(128)] {
        assert_eq!(fixture.submit(&create_intent(intent_id)).await.0, 200);
        let encoded: String = intent_id.bytes().map(|byte| format!("%{byte:02X}")).collect();
        assert_eq!(fixture.get(&format!("/v1/intents/{encoded}")).await.1["intent_id"], intent_id);
        let (_, explanation) = fixture.get(&format!("/v1/explanations/{encoded}")).await;
        assert_eq!(explanation["outcome"]["intent_key"], IntentKey::from_intent_id(intent_id).to_string());
    }
}

#[tokio::test]
async fn ids_that_are_dot_segments_are_read_and_settled() {
    let fixture = Fixture::start();
    for intent_id in [".", ".."] {
        let signature = fixture.submit(&create_intent(intent_id)).await.1["signature"].take();
        let read = fixture.get(&format!("/v1/intents/@{intent_id}")).await;
        for (_, answer) in [read, fixture.post(&format!("/v1/settlements/@{intent_id}"), "").await] {
            assert_eq!((&answer["intent_id"], &answer["signature"]), (&json!(intent_id), &signature));
        }
    }
}

#[tokio::test]
async fn window_without_a_trigger_time_starts_at_the_lower_bound_of_cluster_time() {
    let fixture = Fixture::start();
    *fixture.engine.max_time_lead_ms.lock() = 60_000;
    let start_ms = fixture.engine.get_time_ms();
    fixture.submit(&create_intent("default")).await;
    fixture.submit(&Intent { triggered_at_ms: Some(start_ms), ..create_intent("stated") }).await;
    let requests = fixture.engine.list_requests();
    assert!((start_ms..=fixture.engine.get_time_ms()).contains(&(requests[0].deadline_ms + 60_000 - 300)));
    assert_eq!(requests[1].deadline_ms, start_ms + 300);
}

#[tokio::test]
async fn trigger_time_is_clamped_to_the_latest_possible_time() {
    let fixture = Fixture::start();
    *fixture.engine.max_time_lag_ms.lock() = 60_000;
    let triggered_at_ms = fixture.engine.get_time_ms() + 60_000;
    assert_eq!(fixture.submit(&Intent { triggered_at_ms: Some(triggered_at_ms), ..create_intent("a") }).await.0, 200);
    assert_eq!(fixture.engine.list_requests()[0].deadline_ms, triggered_at_ms + 300);
}

#[tokio::test]
async fn defaults_and_clamping_reach_the_engine() {
    let fixture = Fixture::start();
    let start_ms = fixture.engine.get_time_ms();
    let intents = [
        create_intent("defaults"),
        Intent { triggered_at_ms: Some(start_ms + 1_000), ..create_intent("lead") },
        Intent { triggered_at_ms: Some(start_ms - 9_000), window_ms: 50, pinned_slot: Some(7), ..create_intent("old") },
        create_intent("@999:bound"),
    ];
    for intent in &intents {
        assert_eq!(fixture.submit(intent).await.0, 200);
    }
    let (requests, deadlines) = (fixture.engine.list_requests(), start_ms + 300..=fixture.engine.get_time_ms() + 300);
    assert!(deadlines.contains(&requests[0].deadline_ms) && deadlines.contains(&requests[1].deadline_ms));
    assert_eq!(requests[2].deadline_ms, start_ms - 8_950);
    let pins: Vec<_> = requests.iter().map(|request| (request.pinned_slot, request.flags.is_slot_bound)).collect();
    assert_eq!(pins, [(1_000, false), (1_000, false), (7, false), (999, true)]);

    fixture.post("/v1/intents?wait_ms=25", format_intent_json(&intents[0]).to_string()).await;
    let timeouts: Vec<_> = fixture.engine.requests.lock().iter().map(|(_, waiter)| waiter.timeout_ms).collect();
    assert_eq!(timeouts, [5_000, 5_000, 5_000, 5_000, 25]);
}

#[tokio::test]
async fn dry_run_does_not_consume_the_id() {
    let fixture = Fixture::start();
    let (status, body) = fixture.submit(&Intent { is_dry_run: true, ..create_intent("a") }).await;
    assert_eq!((status, &body["status"]), (200, &json!("certified")));
    assert_ne!(fixture.engine.list_requests()[0].key, IntentKey::from_intent_id("a"));
}

#[tokio::test]
async fn dry_run_outlasts_a_wait_that_is_shorter_than_a_vote() {
    let fixture = Fixture::start();
    for is_dry_run in [false, true] {
        let body = quorate_api::format_intent_json(&Intent { is_dry_run, ..create_intent("a") });
        fixture.post("/v1/intents?wait_ms=10", body.to_string()).await;
    }
    let timeouts_ms = Vec::from_iter(fixture.engine.requests.lock().iter().map(|(_, waiter)| waiter.timeout_ms));
    assert_eq!(timeouts_ms, [10, 1_000]);
}

#[tokio::test]
async fn engine_replies_map_to_statuses() {
    let fixture = Fixture::start();
    let status = OutcomeStatus::Refused { reason: RefusalReason::StalePin };
    let outcome = Outcome { status, ..create_outcome(IntentKey([0; 16])) };
    let cases = [
        (Reply::Answer(Answer::Final { outcome, is_conflict: false }), 200, "/reason", "stale_pin"),
        (Reply::Answer(Answer::Pending(PendingReason::NoQuorum)), 202, "/reason", "no_quorum"),
        (Reply::Rejected(Rejection::Overloaded), 503, "/error/code", "overloaded"),
        (Reply::Rejected(Rejection::Stopped), 503, "/error/code", "stopped"),
    ];
    for (reply, expected_status, pointer, expected_code) in cases {
        *fixture.engine.script.lock() = Script::Reply(reply);
        for (status, body) in [fixture.submit(&create_intent("a")).await, fixture.get("/v1/intents/a").await] {
            assert_eq!((status, body.pointer(pointer)), (expected_status, Some(&json!(expected_code))));
        }
    }
}

#[tokio::test]
async fn slot_bound_id_outside_the_retention_is_gone() {
    let fixture = Fixture::start();
    // The floor follows the final blocks, however far they trail the newest slot.
    let oldest_slot = READY.newest_slot - 100;
    fixture.engine.state.send_replace(NodeState { retention_watermark: oldest_slot, ..READY });
    assert_eq!(fixture.submit(&create_intent(&format!("@{oldest_slot}:a"))).await.0, 200);
    let intent_id = format!("@{}:a", oldest_slot - 1);
    assert_eq!(get_error(&fixture.submit(&create_intent(&intent_id)).await), (410, "outside_retention"));
    assert_eq!(get_error(&fixture.get(&format!("/v1/intents/{intent_id}")).await), (410, "outside_retention"));

    let request = json!({"intent_ids": [intent_id, format!("@{oldest_slot}:unused"), "unused"]});
    let (_, found) = fixture.post("/v1/outcomes/find", request.to_string()).await;
    assert_eq!(found, json!({"outcomes": [], "outside_retention_ids": [intent_id]}));
}

#[tokio::test]
async fn recovering_executor_is_healthy_but_gives_no_answer() {
    let fixture = Fixture::start();
    assert_eq!(fixture.get("/readyz").await.0, 200);
    fixture.engine.state.send_replace(NodeState { has_checked_document: true, ..NodeState::default() });
    for (target, expected_status) in [("/healthz", 200), ("/metrics", 200), ("/v1/status", 200), ("/readyz", 503)] {
        assert_eq!(fixture.get(target).await.0, expected_status, "target={target}");
    }
    for target in ["/v1/intents/a", "/v1/explanations/a", "/v1/outcomes"] {
        assert_eq!(get_error(&fixture.get(target).await), (503, "recovering"));
    }
    assert_eq!(get_error(&fixture.submit(&create_intent("a")).await), (503, "recovering"));
}

#[tokio::test]
async fn every_documented_operation_enforces_its_documented_scope() {
    let mut fixture = Fixture::start();
    let tokens = Scope::ALL.map(|scope| (scope, fixture.issue_token(scope.to_name(), &[scope], 1_000)));
    fixture.submit(&create_intent("a")).await;
    for (template, item) in OPENAPI["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let (method, target): (Method, _) =
                (method.to_uppercase().parse().unwrap(), template.replace("{intent_id}", "a"));
            let body = operation.get("requestBody").map(|body| {
                let example = body["content"]["application/json"].get("example").cloned();
                example.unwrap_or_else(|| format_intent_json(&create_intent("a"))).to_string()
            });
            let send = async |token: Option<&Token>| {
                fixture.send_request(method.clone(), &target, token, body.clone().unwrap_or_default().into()).await.0
            };
            if operation["security"] == json!([]) {
                assert_eq!(send(None).await, 200, "target={target}");
                continue;
            }
            assert_eq!((send(None).await, send(Some(&Token::generate())).await), (401, 401), "target={target}");
            for (scope, token) in &tokens {
                let is_allowed =
                    operation["summary"].as_str().unwrap().ends_with(&format!("Scope `{}`.", scope.to_name()));
                assert_eq!(send(Some(token)).await, if is_allowed { 200 } else { 403 }, "target={target}, {scope:?}");
            }
        }
    }
    assert_eq!(get_error(&fixture.get("/v2/intents").await), (404, "unknown_path"));
    assert_eq!(get_error(&fixture.get("/v1/resume").await), (405, "method_not_allowed"));
}

#[tokio::test]
async fn emergency_stop_works_while_the_token_exceeds_its_rate() {
    let mut fixture = Fixture::start();
    fixture.token = fixture.issue_token("shared", &Scope::ALL, 1);
    wait_until(async || get_error(&fixture.get("/v1/status").await) == (429, "rate_limited")).await;
    for (target, is_stopped) in [("/v1/stop", true), ("/v1/resume", false)] {
        assert_eq!(
            fixture.post(target, "").await,
            (
                200,
                json!({"executor": "us-east-1", "group": "g0", "group_count": 1, "is_stopped": is_stopped, "is_final": false, "is_revoked": false, "resume_nonce": null, "stop_age_ms": null, "quorum_size": 2})
            )
        );
        assert_eq!(fixture.engine.state.borrow().is_stopped, is_stopped);
    }
}

#[tokio::test]
async fn tokens_rotate_without_a_restart() {
    let mut fixture = Fixture::start();
    let get_configuration = async |fixture: &Fixture| fixture.get("/v1/status").await.1["configuration"].take();
    let first_hash = get_configuration(&fixture).await["tokens_hash"].take();
    fixture.tokens.records.clear();
    let grant = TokenGrant::new("new", [Scope::Read], 1_000);
    let new_token = fixture.tokens.issue_token(&grant).unwrap();
    fixture.apply_tokens();
    wait_until(async || fixture.get("/v1/status").await.0 == 401).await;
    fixture.token = new_token;
    assert_eq!(fixture.get("/v1/status").await.0, 200);
    assert_ne!(get_configuration(&fixture).await["tokens_hash"], first_hash);
}

#[tokio::test]
async fn public_document_needs_no_token_and_an_offer_needs_the_authority_or_an_admin() {
    let mut fixture = Fixture::start();
    let (status, body) = fixture.send_request(Method::GET, "/v1/cluster", None, Vec::new()).await;
    assert_eq!((status, &body["groups"][0]["name"]), (200, &json!("g0")));
    assert!(["limits", "token", "sha256"].iter().all(|word| !body.to_string().contains(word)), "{body}");

    let bot_token = fixture.issue_token("bot", &[Scope::Submit, Scope::Read], 1_000);
    let apply_token = quorate_config::Token::parse(crate::fixture::APPLY_TOKEN).unwrap();
    let document = json!({"padding": "x".repeat(500_000)}).to_string();
    for (token, expected) in
        [(None, 401), (Some(&bot_token), 403), (Some(&apply_token), 200), (Some(&fixture.token), 200)]
    {
        assert_eq!(fixture.send_request(Method::POST, "/v1/cluster", token, document.clone().into()).await.0, expected);
    }
    assert_eq!(fixture.send_request(Method::GET, "/v1/status", Some(&apply_token), Vec::new()).await.0, 403);
}

#[tokio::test]
async fn both_secrets_of_a_rotation_share_one_rate() {
    let mut fixture = Fixture::start();
    let previous_secret = fixture.issue_token("rotated", &[Scope::Read], 1);
    let (record, new_secret) = (fixture.tokens.records.last_mut().unwrap(), Token::generate());
    let newer = TokenRecord { sha256: TokenHash::from_token(new_secret.expose_secret()), ..record.clone() };
    record.is_previous = true;
    fixture.tokens.records.push(newer);
    fixture.restart(None).unwrap();
    // With a rate of its own, the new secret would pass once per attempt.
    wait_until(async || {
        let get_status = async |token| fixture.send_request(Method::GET, "/v1/status", Some(token), Vec::new()).await.0;
        get_status(&previous_secret).await == 200 && get_status(&new_secret).await == 429
    })
    .await;
}

#[test]
fn address_other_than_loopback_needs_tls() {
    let mut fixture = Fixture::start();
    fixture.address = ([0, 0, 0, 0], 0).into();
    assert!(matches!(fixture.restart(None), Err(GatewayError::TlsRequired(_))));
}
