//! Every request body has a size limit, a timeout and a share of its token's memory.

use axum::body::Bytes;
use futures::future::join_all;
use quorate_api::limits::{MAX_INTENT_ID_BYTES, MAX_MESSAGE_BYTES, MAX_OUTCOME_PAGE_LENGTH};
use quorate_config::{Scope, Token};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Fixture, create_intent};

/// Opens `call_count` calls of `method` on one connection, and sends each all but the last byte of the largest message.
/// Returns the error codes with which they end.
async fn send_unfinished_messages(fixture: &Fixture, token: &Token, method: &str, call_count: usize) -> Vec<String> {
    let (client, connection) = h2::client::handshake(TcpStream::connect(fixture.address).await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    let length = (MAX_MESSAGE_BYTES as u32).to_be_bytes();
    let message = Bytes::from([&[0][..], &length, &[0; MAX_MESSAGE_BYTES - 1]].concat());
    let send_message = async |_| {
        let request = axum::http::Request::post(format!("http://{}/quorate.v1.Executor/{method}", fixture.address))
            .header("authorization", format!("Bearer {}", token.expose_secret()));
        let mut client = client.clone().ready().await.unwrap();
        let (response, mut sender) = client.send_request(request.body(()).unwrap(), false).unwrap();
        sender.send_data(message.clone(), false).unwrap();
        let (parts, mut body) = response.await.unwrap().into_parts();
        let mut headers = parts.headers;
        if !headers.contains_key("quorate-error-code") {
            while body.data().await.transpose().unwrap().is_some() {}
            headers = body.trailers().await.unwrap().unwrap();
        }
        headers["quorate-error-code"].to_str().unwrap().to_owned()
    };
    join_all((0..call_count).map(send_message)).await
}

#[tokio::test]
async fn unfinished_messages_count_against_their_token_and_time_out() {
    const MAX_HELD_BYTES: usize = 64 << 20;
    let mut fixture = Fixture::start();
    let token = fixture.issue_token("stalled", &[Scope::Submit], 1_000_000);
    for method in ["SubmitIntent", "StreamIntents"] {
        let connections = (0..15).map(|_| send_unfinished_messages(&fixture, &token, method, 40));
        let intent = create_intent(method);
        let (codes, answer) = tokio::join!(join_all(connections), fixture.submit(&intent));
        let codes = codes.concat();
        let count_codes = |expected: &str| codes.iter().filter(|&code| code == expected).count();
        let (held_count, rejected_count) = (count_codes("request_timeout"), count_codes("rate_limited"));
        assert_eq!((held_count + rejected_count, answer.0), (600, 200), "method={method}");
        // The first page of each call is free.
        assert!((1..=MAX_HELD_BYTES / (MAX_MESSAGE_BYTES - 4096)).contains(&held_count), "{method}: {held_count}");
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
