//! A new document ends every stream, call and quota of what it revokes, and an old one grants nothing at a start.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::channel::mpsc;
use quorate_api::limits::{MAX_BATCH_CALL_COUNT, MAX_WAITING_CALL_COUNT};
use quorate_api::proto::{CallBatch, reply};
use quorate_api::{ApiError, Call, Operation, format_intent_json};
use quorate_config::{Scope, Token, TokenHash, TokenRecord};
use quorate_gateway::NodeState;
use quorate_types::IntentKey;
use reqwest::Method;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::fixture::{APPLY_TOKEN, Fixture, add_token, create_intent, get_error, wait_until};
use crate::grpc::{OpenStream, create_call};
use crate::held_requests::{open_unread_connection, start_request};
use crate::scripted_engine::{READY, Script, create_outcome};

const TIMEOUT: Duration = Duration::from_secs(20);

/// Gives the fixture's token a second secret, as a rotation does.
fn add_secret(fixture: &mut Fixture) -> Token {
    let token = Token::generate();
    let sha256 = TokenHash::from_token(token.expose_secret());
    fixture.tokens.records.push(TokenRecord { sha256, ..fixture.tokens.records[0].clone() });
    fixture.apply_tokens();
    token
}

fn apply_edit(fixture: &Fixture, edit: impl FnOnce(&mut Vec<TokenRecord>)) {
    let mut tokens = fixture.tokens.clone();
    edit(&mut tokens.records);
    fixture.gateway.as_ref().unwrap().get_token_table().set_tokens(&tokens);
}

fn revoke_first_secret(fixture: &Fixture) {
    apply_edit(fixture, |records| drop(records.remove(0)));
}

fn remove_read_scope(fixture: &Fixture) {
    apply_edit(fixture, |records| records[0].scopes = vec![Scope::Submit]);
}

async fn wait_for_call_count(fixture: &Fixture, call_count: usize) {
    let suffix = format!("{{token=\"operator\"}} {call_count}");
    let has_count = |text: &str| text.lines().any(|line| line.starts_with("quorate_api") && line.ends_with(&suffix));
    wait_until(async || {
        has_count(fixture.send_request(Method::GET, "/metrics", None, Vec::new()).await.1.as_str().unwrap())
    })
    .await;
}

async fn offer_document(fixture: &Fixture, secret: &str) -> u16 {
    let request = fixture.http_client.post(format!("http://{}/v1/cluster", fixture.address));
    request.bearer_auth(secret).send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn unread_streams_of_a_revoked_secret_leave_their_quota_to_its_successor() {
    let mut fixture = Fixture::start();
    let new_token = add_secret(&mut fixture);
    let mut streams = Vec::new();
    for (method, connection_count, stream_count) in [("StreamIntents", 4, 1_024), ("StreamOutcomes", 1, 256)] {
        for _ in 0..connection_count {
            let (mut client, path) = (open_unread_connection(&fixture).await, format!("/quorate.v1.Executor/{method}"));
            for _ in 0..stream_count {
                let (response, mut sender) =
                    start_request(&mut client, "POST", &path, Some(&fixture.token)).await.unwrap();
                sender.send_data(vec![0; 5].into(), method == "StreamOutcomes").unwrap();
                streams.push((response.await.unwrap(), sender));
            }
        }
    }
    let count_admitted_calls = async || {
        let (mut client, (_sender, receiver)) = (fixture.connect_grpc().await, mpsc::unbounded::<CallBatch>());
        usize::from(client.stream_intents(add_token(&new_token, receiver)).await.is_ok())
            + usize::from(client.stream_outcomes(add_token(&new_token, Default::default())).await.is_ok())
    };
    assert_eq!(count_admitted_calls().await, 0);
    revoke_first_secret(&fixture);
    wait_until(async || count_admitted_calls().await == 2).await;
}

#[tokio::test]
async fn idle_connection_of_a_revoked_secret_closes_unless_another_token_uses_it() {
    let mut fixture = Fixture::start();
    fixture.idle_timeout = Duration::from_secs(3_600);
    let other_token = fixture.issue_token("other", &Scope::ALL, 1_000);
    let mut socket = TcpStream::connect(fixture.address).await.unwrap();
    let secret = fixture.token.expose_secret();
    let request = format!("GET /v1/intents/a HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {secret}\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_u8().await.unwrap();
    let (mut shared_client, (sender, receiver)) = (fixture.connect_grpc().await, mpsc::unbounded());
    shared_client.get_status(add_token(&fixture.token, Default::default())).await.unwrap();
    let mut replies = shared_client.stream_intents(add_token(&other_token, receiver)).await.unwrap().into_inner();
    let first_batch = replies.message().await.unwrap().unwrap();

    revoke_first_secret(&fixture);
    timeout(TIMEOUT, socket.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    // A connection with a revoked request closes after 1 s.
    tokio::time::sleep(Duration::from_millis(1_500)).await;
    let stream = OpenStream { sender, replies, first_batch };
    assert_eq!(stream.finish_with(vec![create_call(1, &create_intent("a"))]).await.unwrap().1, ["submitted"]);
}

#[tokio::test]
async fn waiting_calls_count_for_both_secrets_of_a_rotation_until_one_is_revoked() {
    let mut fixture = Fixture::start();
    let new_token = add_secret(&mut fixture);
    *fixture.engine.script.lock() = Script::Ignore;
    let (stream, call) = (OpenStream::open(&fixture, &fixture.token).await, create_call(1, &create_intent("a")));
    vec![call; MAX_WAITING_CALL_COUNT].chunks(MAX_BATCH_CALL_COUNT).for_each(|calls| stream.send_calls(calls.into()));
    wait_until(async || fixture.engine.requests.lock().len() == MAX_WAITING_CALL_COUNT).await;
    let get_status = async || fixture.send_request(Method::GET, "/v1/status", Some(&new_token), Vec::new()).await.0;
    assert_eq!(get_status().await, 429);
    revoke_first_secret(&fixture);
    assert_eq!(get_status().await, 200);
}

#[tokio::test]
async fn waiting_reads_end_with_their_scope() {
    for (edit, expected_error) in
        [(revoke_first_secret as fn(&Fixture), (401, "unauthenticated")), (remove_read_scope, (403, "missing_scope"))]
    {
        let fixture = Fixture::start();
        *fixture.engine.script.lock() = Script::Ignore;
        let request = add_token(&fixture.token, Default::default());
        let mut pages = fixture.connect_grpc().await.stream_outcomes(request).await.unwrap().into_inner();
        pages.message().await.unwrap();
        let mut stream = OpenStream::open(&fixture, &fixture.token).await;
        stream.send_calls(vec![Call { operation: Some(Operation::GetIntentId("a".into())), ..Call::default() }]);
        let revoke = async {
            wait_for_call_count(&fixture, 4).await;
            edit(&fixture);
            fixture.engine.add_outcomes([create_outcome(IntentKey::from_intent_id("a"))]);
        };
        let reads =
            async { tokio::join!(fixture.get("/v1/outcomes?wait_ms=60000"), fixture.get("/v1/intents/a"), revoke) };
        let (page, answer, ()) = timeout(TIMEOUT, reads).await.unwrap();
        assert_eq!([get_error(&page), get_error(&answer)], [expected_error; 2]);
        let error = loop {
            match pages.message().await {
                Ok(page) => assert_eq!(page.unwrap().to_page().unwrap().outcomes, []),
                Err(status) => break ApiError::from(status),
            }
        };
        assert_eq!(error.code, expected_error.1);
        let error = ApiError::from(timeout(TIMEOUT, stream.replies.message()).await.unwrap().unwrap_err());
        assert_eq!(error.is_transient(), expected_error.0 == 403, "error={error}");
    }
}

#[tokio::test]
async fn stream_without_reads_outlasts_the_scope_read() {
    let fixture = Fixture::start();
    let mut stream = OpenStream::open(&fixture, &fixture.token).await;
    remove_read_scope(&fixture);
    stream.send_calls(vec![create_call(1, &create_intent("a"))]);
    let reply = stream.replies.message().await.unwrap().unwrap().replies.remove(0);
    assert!(matches!(reply.result, Some(reply::Result::Answer(_))), "{reply:?}");
}

#[tokio::test]
async fn started_submission_of_a_revoked_secret_is_pending_and_no_error() {
    let fixture = Fixture::start();
    *fixture.engine.script.lock() = Script::Ignore;
    let revoke = async {
        wait_until(async || fixture.engine.requests.lock().len() == 1).await;
        revoke_first_secret(&fixture);
    };
    let intent = create_intent("a");
    let ((status, body), ()) = timeout(TIMEOUT, async { tokio::join!(fixture.submit(&intent), revoke) }).await.unwrap();
    assert_eq!((status, body["status"].as_str()), (202, Some("pending")));
}

#[tokio::test]
async fn body_that_arrives_after_the_revocation_starts_nothing() {
    let fixture = Fixture::start();
    let (mut socket, body) =
        (TcpStream::connect(fixture.address).await.unwrap(), format_intent_json(&create_intent("a")));
    let head = format!(
        "POST /v1/intents HTTP/1.1\r\nhost: a\r\nexpect: 100-continue\r\ncontent-length: {}\r\nauthorization: Bearer {}\r\n\r\n",
        body.to_string().len(),
        fixture.token.expose_secret()
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    socket.read_u8().await.unwrap();
    revoke_first_secret(&fixture);
    _ = socket.write_all(body.to_string().as_bytes()).await;
    _ = timeout(TIMEOUT, socket.read_to_end(&mut Vec::new())).await.unwrap();
    assert_eq!(fixture.engine.list_requests(), []);
}

#[tokio::test]
async fn offers_of_a_token_neither_delay_the_authority_nor_run_after_its_revocation() {
    let fixture = Fixture::start();
    let (engine, secret) = (&fixture.engine, fixture.token.expose_secret());
    engine.blocks_calls.store(true, Relaxed);
    let token_offers = futures::future::join_all((0..20).map(|_| offer_document(&fixture, secret)));
    let revoke = async {
        wait_for_call_count(&fixture, 20).await;
        let release_offers = async {
            wait_until(async || engine.blocking_call_count.load(Relaxed) >= 2).await;
            revoke_first_secret(&fixture);
            engine.blocks_calls.store(false, Relaxed);
        };
        tokio::join!(offer_document(&fixture, APPLY_TOKEN), release_offers).0
    };
    let (statuses, authority_status) = tokio::join!(token_offers, revoke);
    assert_eq!((authority_status, engine.blocking_call_count.load(Relaxed)), (200, 2));
    assert_eq!(statuses.iter().filter(|&&status| status == 401).count(), 19);
}

#[tokio::test]
async fn start_uses_its_tokens_only_after_it_has_checked_its_document() {
    let mut fixture = Fixture::start();
    let (kept_token, unknown_token) = (add_secret(&mut fixture), Token::generate());
    fixture.engine.state.send_replace(NodeState { has_checked_document: false, is_ready: false, ..READY });
    let stop = async |token| fixture.send_request(Method::POST, "/v1/stop", Some(token), Vec::new()).await;
    assert_eq!(get_error(&stop(&unknown_token).await), (503, "recovering"));
    assert_eq!(get_error(&stop(&fixture.token).await), (503, "recovering"));
    assert_eq!(offer_document(&fixture, APPLY_TOKEN).await, 200);

    let adopt_document = async {
        // The stops wait by then, unless the machine is slow. Their results are the same either way.
        tokio::time::sleep(Duration::from_millis(100)).await;
        revoke_first_secret(&fixture);
        assert!(!fixture.engine.state.borrow().is_stopped);
        fixture.engine.state.send_modify(|state| state.has_checked_document = true);
    };
    let repeat_stop = async |token| loop {
        match stop(token).await {
            (503, _) => {}
            (status, _) => break status,
        }
    };
    assert_eq!(tokio::join!(repeat_stop(&fixture.token), repeat_stop(&kept_token), adopt_document), (401, 200, ()));
    assert_eq!(stop(&unknown_token).await.0, 401);
}
