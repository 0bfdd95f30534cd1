//! What one token holds open does not stop the others, and never the emergency stop.

use quorate_api::ApiError;
use quorate_api::proto::SetStoppedRequest;
use quorate_config::{Scope, Token};
use quorate_protocol::IntentKey;
use reqwest::Method;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Fixture, add_token, create_intent, wait_until};
use crate::scripted_engine::create_outcome;

/// Returns a connection on which `token` has made one request, and the start of the response.
async fn open_connection(fixture: &Fixture, token: &Token) -> (TcpStream, String) {
    let mut socket = TcpStream::connect(fixture.address).await.unwrap();
    let request =
        format!("GET /v1/intents/a HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {}\r\n\r\n", token.expose_secret());
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = vec![0; 1_024];
    let length = socket.read(&mut response).await.unwrap();
    (socket, String::from_utf8_lossy(&response[..length]).into_owned())
}

#[tokio::test]
async fn stop_and_other_tokens_get_through_while_one_token_holds_all_the_connections_it_can() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut fixture = Fixture::start();
    let token = fixture.issue_token("runaway", &Scope::ALL, 1_000_000);
    let mut sockets = Vec::new();
    for index in 0..8_300 {
        let (socket, response) = open_connection(&fixture, &token).await;
        let expected = if index < 4_096 { "404 Not Found" } else { "retry-after: 1" };
        assert!(response.contains(expected), "index={index}, response={response}");
        sockets.push(socket);
    }
    assert_eq!(fixture.send_request(Method::POST, "/v1/stop", Some(&token), Vec::new()).await.0, 200);
    let request = add_token(&token, SetStoppedRequest { is_stopped: false });
    assert!(!fixture.connect_grpc().await.set_stopped(request).await.unwrap().into_inner().is_stopped);
    assert_eq!(fixture.submit(&create_intent("other")).await.0, 200);
    drop(sockets);
    wait_until(async || open_connection(&fixture, &token).await.1.contains("404 Not Found")).await;
}

#[tokio::test]
async fn unread_outcome_streams_are_limited_per_token() {
    let mut fixture = Fixture::start();
    let token = fixture.issue_token("reader", &[Scope::Read], 1_000_000);
    fixture.engine.add_outcomes((0..100).map(|index| create_outcome(IntentKey([index; 16]))));
    let (mut client, mut streams) = (fixture.connect_grpc().await, Vec::new());
    let error = loop {
        match client.stream_outcomes(add_token(&token, Default::default())).await {
            Ok(stream) => streams.push(stream),
            Err(status) => break ApiError::from(status),
        }
    };
    assert_eq!((streams.len(), error.http_status), (256, 429), "error={error}");
    assert_eq!(fixture.send_request(Method::GET, "/v1/outcomes", Some(&token), Vec::new()).await.0, 429);
    assert_eq!(fixture.get("/v1/outcomes").await.1["outcomes"].as_array().unwrap().len(), 100);
    drop(streams);
    wait_until(async || client.stream_outcomes(add_token(&token, Default::default())).await.is_ok()).await;
}
