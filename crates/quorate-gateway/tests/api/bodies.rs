//! Every request body has a size limit, a timeout and a share of its token's memory.

use std::pin::pin;
use std::time::Duration;

use axum::body::Bytes;
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use quorate_api::limits::{MAX_INTENT_ID_BYTES, MAX_MESSAGE_BYTES, MAX_OUTCOME_PAGE_LENGTH};
use quorate_config::{Scope, Token};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Fixture, create_intent};

const METHODS: [&str; 2] = ["SubmitIntent", "StreamIntents"];
const CONNECTION_COUNT: usize = 15;
const CALL_COUNT: usize = 40 * CONNECTION_COUNT;

/// Opens [`CALL_COUNT`] calls of `method`, and sends each all but the last byte of the largest message. Returns the error
/// codes in the order in which the calls end.
async fn send_unfinished_messages(
    fixture: &Fixture,
    token: &Token,
    method: &str,
) -> impl Stream<Item = String> + use<> {
    let length = (MAX_MESSAGE_BYTES as u32).to_be_bytes();
    let message = Bytes::from([&[0][..], &length, &[0; MAX_MESSAGE_BYTES - 1]].concat());
    let calls = FuturesUnordered::new();
    for _ in 0..CONNECTION_COUNT {
        let socket = TcpStream::connect(fixture.address).await.unwrap();
        let (client, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        for _ in 0..CALL_COUNT / CONNECTION_COUNT {
            let request = axum::http::Request::post(format!("http://{}/quorate.v1.Executor/{method}", fixture.address))
                .header("authorization", format!("Bearer {}", token.expose_secret()));
            let (client, message) = (client.clone(), message.clone());
            calls.push(async move {
                let mut client = client.ready().await.unwrap();
                let (response, mut sender) = client.send_request(request.body(()).unwrap(), false).unwrap();
                sender.send_data(message, false).unwrap();
                let (parts, mut body) = response.await.unwrap().into_parts();
                let mut headers = parts.headers;
                if !headers.contains_key("quorate-error-code") {
                    while body.data().await.transpose().unwrap().is_some() {}
                    headers = body.trailers().await.unwrap().unwrap();
                }
                headers["quorate-error-code"].to_str().unwrap().to_owned()
            });
        }
    }
    calls
}

/// No call times out here, so the calls that are not rejected hold their memory at once, however slowly they arrive.
#[tokio::test]
async fn unfinished_messages_count_against_their_token() {
    const MAX_HELD_BYTES: usize = 64 << 20;
    // The first page of each call is free.
    let min_rejected_count = CALL_COUNT - MAX_HELD_BYTES / (MAX_MESSAGE_BYTES - 4096);
    for method in METHODS {
        let mut fixture = Fixture::start();
        fixture.body_timeout = Duration::from_secs(3_600);
        let token = fixture.issue_token("stalled", &[Scope::Submit], 1_000_000);
        let mut calls = pin!(send_unfinished_messages(&fixture, &token, method).await);
        let codes = calls.as_mut().take(min_rejected_count).collect::<Vec<_>>();
        let codes = tokio::time::timeout(Duration::from_secs(300), codes).await.expect("too few calls were rejected");
        assert_eq!(codes, vec!["rate_limited"; min_rejected_count], "method={method}");
        assert_eq!(fixture.submit(&create_intent(method)).await.0, 200, "method={method}");
    }
}

#[tokio::test]
async fn unfinished_messages_time_out_and_release_their_memory() {
    let mut fixture = Fixture::start();
    let token = fixture.issue_token("stalled", &[Scope::Submit], 1_000_000);
    for method in METHODS {
        let (calls, intent) = (send_unfinished_messages(&fixture, &token, method).await, create_intent(method));
        let (codes, answer) = tokio::join!(calls.collect::<Vec<_>>(), fixture.submit(&intent));
        let count_codes = |expected: &str| codes.iter().filter(|&code| code == expected).count();
        let (held_count, rejected_count) = (count_codes("request_timeout"), count_codes("rate_limited"));
        assert_eq!((held_count + rejected_count, answer.0), (CALL_COUNT, 200), "method={method}");
        assert!(held_count > 0, "method={method}");
    }
}

#[tokio::test]
async fn client_that_writes_a_huge_body_before_it_reads_gets_the_error() {
    let fixture = Fixture::start();
    let body = vec![b' '; 10_000_000];
    for (secret, expected) in [(fixture.token.expose_secret(), "request_too_large"), ("qrt_wrong", "unauthenticated")] {
        let headers = format!("host: a\r\nauthorization: Bearer {secret}\r\ncontent-length: {}", body.len());
        let mut socket = TcpStream::connect(fixture.address).await.unwrap();
        socket.write_all(format!("POST /v1/intents HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await.unwrap();
        socket.write_all(&body).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.contains(expected), "{response}");
    }
}

#[tokio::test]
async fn full_page_of_the_longest_ids_is_looked_up() {
    let body = json!({"intent_ids": vec!["\u{1}".repeat(MAX_INTENT_ID_BYTES); MAX_OUTCOME_PAGE_LENGTH]});
    let (status, found) = Fixture::start().post("/v1/outcomes/find", body.to_string()).await;
    assert_eq!((status, &found["outcomes"]), (200, &json!([])), "{found}");
}
