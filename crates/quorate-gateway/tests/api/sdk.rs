//! The Rust SDK against real gateways. The SDK's own tests cover its timing on virtual time.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorate_client::{
    ApiError, Client, ClientError, ClientOptions, Endpoint, ExecutorClient, FinalAnswer, FireOptions, Intent,
    IntentStatus, Observer, Token,
};
use quorate_config::TlsIdentity;
use quorate_gateway::{Engine, NodeState, Reply};
use quorate_types::{Answer, IntentKey, PendingReason};
use rustls::pki_types::PrivateKeyDer;

use crate::fixture::{Fixture, create_intent, wait_until};
use crate::scripted_engine::{READY, Script, create_outcome};

/// Records (context, endpoint index) of replies, and the contexts of results.
#[derive(Default)]
struct Recorder {
    replies: Mutex<Vec<(u64, usize)>>,
    finishes: Mutex<Vec<u64>>,
}

impl Observer for Recorder {
    fn on_reply(&self, context: u64, endpoint_index: usize, _: &Result<IntentStatus, ApiError>) {
        self.replies.lock().push((context, endpoint_index));
    }

    fn on_finish(&self, context: u64, result: &Result<FinalAnswer, ClientError>) {
        assert!(result.is_ok(), "{result:?}");
        self.finishes.lock().push(context);
    }
}

fn get_rejection_code<T>(result: Result<T, ClientError>) -> String {
    match result.err() {
        Some(ClientError::Rejected(error)) => error.code.into(),
        other => panic!("expected a rejection, got {other:?}"),
    }
}

#[tokio::test]
async fn intents_from_a_plain_thread_each_finish_once() {
    let (fixture, recorder) = (Fixture::start(), Arc::new(Recorder::default()));
    let options = ClientOptions { observer: Some(recorder.clone()), ..fixture.get_client_options() };
    let client = Client::connect(options).await.unwrap();
    let firing_client = client.clone();
    std::thread::spawn(move || {
        for context in 0..3_000 {
            let options = FireOptions { context, first_endpoint: None };
            assert_eq!(firing_client.fire(&create_intent(&context.to_string()), options).unwrap().pinned_slot, 1_000);
        }
    });
    wait_until(async || recorder.finishes.lock().len() >= 3_000).await;
    recorder.finishes.lock().sort_unstable();
    assert_eq!(*recorder.finishes.lock(), (0..3_000).collect::<Vec<_>>());
    assert!(client.get_intent("7", Duration::ZERO).await.unwrap().status.is_final());
    assert_eq!(get_rejection_code(client.get_intent_at(0, "other", Duration::ZERO).await), "unknown_intent");
}

#[tokio::test]
async fn backup_carries_the_same_request_and_the_late_answer_is_observed() {
    let (stalled, mut healthy, recorder) = (Fixture::start(), Fixture::start(), Arc::new(Recorder::default()));
    healthy.tokens = stalled.tokens.clone();
    healthy.restart(None).unwrap();
    *stalled.engine.script.lock() = Script::Ignore;
    let endpoints = vec![stalled.get_endpoint(), healthy.get_endpoint()];
    let options = ClientOptions { endpoints, observer: Some(recorder.clone()), ..stalled.get_client_options() };
    let client = Client::connect(options).await.unwrap();
    let intent = Intent { window_ms: 30_000, ..create_intent("a") };
    let answer = client.submit_with(&intent, FireOptions { context: 7, first_endpoint: Some(0) });
    wait_until(async || healthy.engine.promote_backups() > 0).await;
    assert_eq!(answer.await.unwrap().endpoint_index, 1);
    wait_until(async || !stalled.engine.list_requests().is_empty()).await;
    assert_eq!(stalled.engine.list_requests(), healthy.engine.list_requests());

    let (request, waiter) = stalled.engine.requests.lock().remove(0);
    waiter.send_reply(Reply::Answer(Answer::Final { outcome: create_outcome(request.key), is_conflict: false }));
    wait_until(async || *recorder.replies.lock() == [(7, 1), (7, 0)]).await;
    assert_eq!(*recorder.finishes.lock(), [7]);
}

#[tokio::test]
async fn resend_after_a_restart_keeps_the_pin_and_the_deadline() {
    let mut fixture = Fixture::start();
    *fixture.engine.script.lock() = Script::Reply(Reply::Accepted);
    let client = Client::connect(fixture.get_client_options()).await.unwrap();
    let answer = client.submit(&create_intent("a"));
    wait_until(async || fixture.engine.list_requests().len() == 1).await;
    *fixture.engine.script.lock() = Script::Submit;
    fixture.engine.state.send_replace(NodeState { pin_slot: 1_001, ..READY });
    fixture.restart(None).unwrap();
    assert!(answer.await.unwrap().status.is_final());
    let requests = fixture.engine.list_requests();
    assert_eq!((requests.len(), &requests[0], client.get_pin_slot()), (2, &requests[1], 1_001));
}

#[tokio::test]
async fn trigger_time_is_corrected_to_the_clusters_clock_without_extending_the_deadline() {
    for clock_lead_ms in [5_000, -5_000] {
        let fixture = Fixture::start();
        *fixture.engine.clock_lead_ms.lock() = clock_lead_ms;
        // One endpoint alone corrects nothing.
        let endpoints = vec![fixture.get_endpoint(); 2];
        let client = Client::connect(ClientOptions { endpoints, ..fixture.get_client_options() }).await.unwrap();
        let earliest_ms = fixture.engine.get_time_ms();
        let fired = client.fire(&create_intent("a"), FireOptions::default()).unwrap();
        assert!((earliest_ms - 2_000..=fixture.engine.get_time_ms()).contains(&fired.triggered_at_ms), "{fired:?}");
        wait_until(async || !fixture.engine.list_requests().is_empty()).await;
        assert_eq!(fixture.engine.list_requests()[0].deadline_ms, fired.triggered_at_ms + 300);
    }
}

#[tokio::test]
async fn stale_default_pin_is_replaced() {
    let fixture = Fixture::start();
    let client = Client::connect(fixture.get_client_options()).await.unwrap();
    // The client's tasks run on this thread, so they have not read the new state.
    fixture.engine.state.send_replace(NodeState { pin_slot: 1_006, newest_slot: 1_006, ..READY });
    client.submit(&create_intent("a")).await.unwrap();
    assert_eq!(fixture.engine.list_requests()[0].pinned_slot, 1_006);
}

#[tokio::test]
async fn settle_returns_the_outcome_and_submits_nothing() {
    let fixture = Fixture::start();
    let client = Client::connect(fixture.get_client_options()).await.unwrap();
    let mut answer = client.submit(&create_intent("a")).await.unwrap();
    let IntentStatus::Submitted { is_conflict, .. } = &mut answer.status else { panic!("answer={answer:?}") };
    assert_eq!(is_conflict.take(), Some(false));
    assert_eq!(client.settle("a").await, Ok(answer));
    assert!(matches!(client.settle("b").await.unwrap().status, IntentStatus::Refused { .. }));
    assert_eq!(fixture.engine.list_requests().len(), 1);
}

#[tokio::test]
async fn temporary_signer_is_read_on_the_open_connection() {
    let fixture = Fixture::start();
    let client = Client::connect(fixture.get_client_options()).await.unwrap();
    let executor = ExecutorClient::new(&fixture.get_endpoint(), &fixture.get_client_options()).unwrap();
    assert_eq!(client.get_temporary_signer("a").await.unwrap(), executor.get_temporary_signer("a").await.unwrap());
    assert_eq!(client.get_temporary_signer("").await.unwrap_err().code, "invalid_intent_id");
}

#[tokio::test]
async fn revoked_token_fails_at_once() {
    let mut fixture = Fixture::start();
    let client = Client::connect(ClientOptions { timeout: Duration::from_secs(3_600), ..fixture.get_client_options() });
    let client = client.await.unwrap();
    fixture.tokens.records.clear();
    fixture.apply_tokens();
    wait_until(async || fixture.get("/v1/status").await.0 == 401).await;
    let mut in_doubt_count = 0;
    for _ in 0..10 {
        match client.submit(&create_intent("a")).await {
            Err(ClientError::InDoubt { reason }) if reason.contains("unauthenticated") => in_doubt_count += 1,
            result => assert_eq!(get_rejection_code(result), "unauthenticated"),
        }
    }
    // A call that crosses the end of a stream has no reply. It lasts until every stream has ended.
    assert!(in_doubt_count <= 1);
}

#[tokio::test]
async fn pending_until_the_timeout_is_in_doubt() {
    let fixture = Fixture::start();
    *fixture.engine.script.lock() = Script::Reply(Reply::Answer(Answer::Pending(PendingReason::NoQuorum)));
    let options =
        ClientOptions { timeout: Duration::from_secs(2), max_in_flight_count: 1, ..fixture.get_client_options() };
    let client = Client::connect(options).await.unwrap();
    let answer = client.submit(&create_intent("a"));
    assert_eq!(get_rejection_code(client.submit(&create_intent("b")).await), "rate_limited");
    assert_eq!(answer.await, Err(ClientError::InDoubt { reason: "no_quorum".into() }));
}

#[tokio::test]
async fn connect_names_the_cause_of_its_failure() {
    let fixture = Fixture::start();
    let options = ClientOptions { timeout: Duration::from_secs(2), ..fixture.get_client_options() };
    let with_wrong_token = ClientOptions { token: Token::generate(), ..options.clone() };
    assert_eq!(get_rejection_code(Client::connect(with_wrong_token).await), "unauthenticated");
    fixture.engine.state.send_replace(NodeState::default());
    wait_until(async || fixture.get("/readyz").await.0 == 503).await;
    assert_eq!(get_rejection_code(Client::connect(options.clone()).await), "recovering");

    let endpoint = Endpoint { url: "http://executor.invalid:7100".into(), ..fixture.get_endpoint() };
    assert!(ExecutorClient::new(&endpoint, &options).err().unwrap().message.contains("expected https"));
}

#[tokio::test]
async fn dropping_the_client_closes_its_connections() {
    let fixture = Fixture::start();
    drop(Client::connect(fixture.get_client_options()).await.unwrap());
    let get_metrics = async || fixture.get("/metrics").await.1.as_str().unwrap().to_owned();
    wait_until(async || get_metrics().await.contains("quorate_api_connections 1\n")).await;
}

#[tokio::test]
async fn outcome_subscription_resumes_after_a_restart() {
    let mut fixture = Fixture::start();
    let executor = ExecutorClient::new(&fixture.get_endpoint(), &fixture.get_client_options()).unwrap();
    let mut subscription = executor.subscribe_outcomes("latest");
    assert_eq!(subscription.read_page().await.unwrap().outcomes, []);
    for key in [IntentKey([1; 16]), IntentKey([2; 16])] {
        fixture.restart(None).unwrap();
        fixture.engine.add_outcomes([create_outcome(key)]);
        let page = subscription.read_page().await.unwrap();
        assert_eq!(page.outcomes.iter().map(|outcome| &outcome.intent_key).collect::<Vec<_>>(), [&key.to_string()]);
    }
}

#[tokio::test]
async fn tls_serves_grpc_and_http_and_a_foreign_authority_is_rejected() {
    let mut fixture = Fixture::start();
    let [own, foreign] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let private_key = PrivateKeyDer::Pkcs8(own.signing_key.serialize_der().into());
    fixture.restart(Some(TlsIdentity { certificate_chain: vec![own.cert.der().clone()], private_key })).unwrap();
    let url = format!("https://{}", fixture.address);
    let mut options = ClientOptions { ca_pem: Some(own.cert.pem()), ..fixture.get_client_options() };
    options.endpoints[0].url.clone_from(&url);
    assert!(Client::connect(options.clone()).await.unwrap().submit(&create_intent("a")).await.is_ok());

    let authority = reqwest::Certificate::from_der(own.cert.der()).unwrap();
    let http_client = reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap();
    assert_eq!(http_client.get(format!("{url}/readyz")).send().await.unwrap().status(), 200);
    assert!(http_client.get(format!("http://{}/readyz", fixture.address)).send().await.is_err());

    options.ca_pem = Some(foreign.cert.pem());
    let error = ExecutorClient::new(&options.endpoints[0], &options).unwrap().get_status().await.unwrap_err();
    assert!(error.message.contains("certificate"), "{error}");
}
