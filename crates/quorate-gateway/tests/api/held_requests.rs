//! Every request counts toward a limit until its response is sent, with or without a token, and a stop still passes.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::{Request, Response};
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use quorate_api::proto::CallBatch;
use quorate_api::{Call, Intent, Operation};
use quorate_config::{Scope, Token};
use quorate_gateway::Engine;
use reqwest::Method;
use tokio::net::TcpStream;

use crate::fixture::{Fixture, create_intent, wait_until};
use crate::grpc::OpenStream;

const REQUESTS_PER_CONNECTION: usize = 1_000;

/// Returns an HTTP/2 connection whose flow control lets no response's body pass.
pub async fn open_unread_connection(fixture: &Fixture) -> SendRequest<Bytes> {
    let socket = TcpStream::connect(fixture.address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let (client, connection) = h2::client::Builder::new().initial_window_size(0).handshake(socket).await.unwrap();
    tokio::spawn(connection);
    client
}

pub async fn start_request(
    client: &mut SendRequest<Bytes>,
    method: &str,
    path: &str,
    token: Option<&Token>,
) -> Result<(ResponseFuture, SendStream<Bytes>), h2::Error> {
    let mut request = Request::builder().method(method).uri(format!("http://a{path}"));
    if let Some(token) = token {
        request = request.header("authorization", format!("Bearer {}", token.expose_secret()));
    }
    std::future::poll_fn(|context| client.poll_ready(context)).await?;
    client.send_request(request.body(()).unwrap(), !path.starts_with("/quorate"))
}

/// Returns the unread responses of `client`, or nothing if the executor has closed it.
async fn hold_responses(
    client: &mut SendRequest<Bytes>,
    (method, path): (&str, &str),
    token: Option<&Token>,
) -> Option<Vec<Response<RecvStream>>> {
    let mut responses = Vec::new();
    for _ in 0..REQUESTS_PER_CONNECTION {
        responses.push(start_request(client, method, path, token).await.ok()?.0);
    }
    futures::future::try_join_all(responses).await.ok()
}

async fn assert_stop_and_intent_pass(fixture: &Fixture, admin_token: &Token) {
    assert_eq!(fixture.send_request(Method::POST, "/v1/stop", Some(admin_token), Vec::new()).await.0, 200);
    assert_eq!(fixture.send_request(Method::GET, "/healthz", None, Vec::new()).await.0, 200);
    assert_eq!(fixture.submit(&create_intent("other")).await.0, 200);
}

#[tokio::test]
async fn unread_responses_without_a_token_end_their_connections_beyond_a_shared_limit() {
    for path in ["/metrics", "/v1/status"] {
        let (fixture, mut held) = (Fixture::start(), Vec::new());
        // All connections get their requests at once, so that none has reached its timeout.
        let mut clients = futures::future::join_all((0..8).map(|_| open_unread_connection(&fixture))).await;
        let results = clients.iter_mut().map(|client| hold_responses(client, ("GET", path), None));
        held.extend(futures::future::join_all(results).await.into_iter().flatten());
        assert!(held.len() <= 4, "path={path}, connection_count={}", held.len());
        assert_stop_and_intent_pass(&fixture, &fixture.token).await;
    }
}

#[tokio::test]
async fn unread_reports_errors_and_stops_count_against_the_token_of_their_connection() {
    // The method, the path, whether the requests have the token, and how many connections can hold their responses.
    for (method, path, has_token, expected_count) in
        [("GET", "/v1/status", false, 4), ("GET", "/metrics", true, 5), ("POST", "/v1/resume", true, 0)]
    {
        let mut fixture = Fixture::start();
        let token = fixture.issue_token("runaway", &Scope::ALL, 1_000_000);
        let mut held = Vec::new();
        for _ in 0..8 {
            let mut client = open_unread_connection(&fixture).await;
            let admission = start_request(&mut client, "GET", "/v1/intents/a", Some(&token)).await.unwrap().0.await;
            let responses = hold_responses(&mut client, (method, path), has_token.then_some(&token)).await;
            held.extend(responses.map(|responses| (admission, responses)));
        }
        assert_eq!(held.len(), expected_count, "path={path}");
        assert_stop_and_intent_pass(&fixture, &token).await;
    }
}

#[tokio::test]
async fn cancelled_reads_keep_their_share_of_the_blocking_threads() {
    let mut fixture = Fixture::start();
    let token = fixture.issue_token("reader", &[Scope::Read], 1_000_000);
    fixture.engine.blocks_calls.store(true, Relaxed);
    let mut client = open_unread_connection(&fixture).await;
    for index in 0..8 {
        let request = start_request(&mut client, "GET", "/v1/explanations/a", Some(&token)).await.unwrap();
        wait_until(async || fixture.engine.blocking_call_count.load(Relaxed) > index.min(1)).await;
        // Its response shows that the executor has handled the earlier request.
        start_request(&mut client, "GET", "/healthz", None).await.unwrap().0.await.unwrap();
        drop(request);
    }
    let status = tokio::time::timeout(Duration::from_secs(20), fixture.get("/v1/status")).await;
    let call_count = fixture.engine.blocking_call_count.load(Relaxed);
    fixture.engine.blocks_calls.store(false, Relaxed);
    assert_eq!((status.ok().map(|(status, _)| status), call_count), (Some(200), 2));
}

pub const LARGE_INTENT_BYTES: usize = 16_000;

/// Returns a valid call whose intent an unknown field pads to a little over [`LARGE_INTENT_BYTES`].
pub fn create_large_call(intent: Intent, triggered_at_ms: u64) -> Call {
    let mut bytes = Vec::new();
    Intent { window_ms: 60_000, ..intent }.encode_with_time(Some(triggered_at_ms), &mut bytes);
    prost::encoding::bytes::encode(99, &vec![0_u8; LARGE_INTENT_BYTES], &mut bytes);
    Call { wait_ms: Some(60_000), operation: Some(Operation::Submit(bytes.into())), ..Call::default() }
}

#[tokio::test]
async fn held_backups_count_against_their_token() {
    let fixture = Fixture::start();
    let backup = create_large_call(create_intent("a"), fixture.engine.get_time_ms());
    let mut stream = OpenStream::open(&fixture, &fixture.token).await;
    for _ in 0..600 {
        stream.sender.unbounded_send(CallBatch { backups: vec![backup.clone(); 15], ..CallBatch::default() }).unwrap();
    }
    let batch =
        tokio::time::timeout(Duration::from_secs(60), stream.replies.message()).await.unwrap().unwrap().unwrap();
    assert!(format!("{batch:?}").contains("bytes of backups"), "{batch:?}");
    let held_bytes = fixture.engine.backups.lock().len() * LARGE_INTENT_BYTES;
    assert!((120 << 20..=128 << 20).contains(&held_bytes), "held_bytes={held_bytes}");
}
