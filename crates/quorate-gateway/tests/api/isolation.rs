//! What one token holds open does not stop the others, and never the emergency stop.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Bytes;
use prost::Message;
use quorate_api::limits::HTTP2_WINDOW_BYTES;
use quorate_api::proto::{CallBatch, SetStoppedRequest};
use quorate_api::{ApiError, Call, Operation};
use quorate_config::{Scope, Token};
use quorate_types::IntentKey;
use reqwest::Method;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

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

/// Limits the kernel's receive buffer at the server's end of a connection, because it can otherwise grow to a whole
/// HTTP/2 window that the server has not read. Returns false until the server has accepted the connection.
fn limit_receive_buffer(client_address: SocketAddr) -> bool {
    std::fs::read_dir("/proc/self/fd").unwrap().any(|entry| {
        let descriptor = entry.unwrap().file_name().to_str().unwrap().parse().unwrap();
        // SAFETY: getpeername fails without an effect if another thread has closed the descriptor.
        let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let socket = SockRef::from(&descriptor);
        socket.peer_addr().is_ok_and(|address| address.as_socket() == Some(client_address))
            && socket.set_recv_buffer_size(128 << 10).is_ok()
    })
}

#[tokio::test]
async fn stop_and_other_tokens_get_through_while_one_token_holds_all_the_connections_it_can() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut fixture = Fixture::start();
    // On a busy machine the first connections would time out before the last is open, and free the token's quota.
    fixture.idle_timeout = Duration::from_secs(3_600);
    let token = fixture.issue_token("runaway", &Scope::ALL, 1_000_000);
    let mut sockets = Vec::new();
    for index in 0..8_300 {
        let (socket, response) = open_connection(&fixture, &token).await;
        let expected = if index < 4_096 { "404 Not Found" } else { "retry-after: 1" };
        assert!(response.contains(expected), "index={index}, response={response}");
        sockets.push(socket);
    }
    assert_eq!(fixture.send_request(Method::POST, "/v1/stop", Some(&token), Vec::new()).await.0, 200);
    let request = add_token(&token, SetStoppedRequest::default());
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

#[tokio::test]
async fn only_a_few_connections_of_a_token_buffer_a_window_of_input_while_their_replies_are_unread() {
    const CALL_BYTES: usize = 1_000;
    let mut fixture = Fixture::start();
    let token = fixture.issue_token("stalled", &[Scope::Submit], 1);
    let call = Call { operation: Some(Operation::Submit(vec![0; CALL_BYTES].into())), ..Call::default() };
    let (mut streams, mut byte_counts) = (Vec::new(), Vec::new());
    for _ in 0..12 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_send_buffer_size(64 << 10).unwrap();
        let socket = socket.connect(fixture.address).await.unwrap();
        wait_until(async || limit_receive_buffer(socket.local_addr().unwrap())).await;
        let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let request =
            axum::http::Request::post(format!("http://{}/quorate.v1.Executor/StreamIntents", fixture.address))
                .header("authorization", format!("Bearer {}", token.expose_secret()));
        let (response, mut sender) = client.send_request(request.body(()).unwrap(), false).unwrap();
        let (batch, byte_count) = (
            CallBatch { calls: vec![call.clone(); 100], ..CallBatch::default() }.encode_to_vec(),
            Arc::new(AtomicUsize::new(0)),
        );
        let message = Bytes::from([&[0][..], &(batch.len() as u32).to_be_bytes(), &batch].concat());
        byte_counts.push(byte_count.clone());
        streams.push(response.await.unwrap());
        tokio::spawn(async move {
            sender.reserve_capacity(1);
            while poll_fn(|context| sender.poll_capacity(context)).await.is_some_and(|capacity| capacity.is_ok()) {
                byte_count.fetch_add(message.len(), Relaxed);
                sender.send_data(message.clone(), false).unwrap();
                sender.reserve_capacity(1);
            }
        });
    }
    let list_counts = || byte_counts.iter().map(|count| count.load(Relaxed)).collect::<Vec<_>>();
    let count_full_buffers = || list_counts().into_iter().filter(|&count| count >= HTTP2_WINDOW_BYTES as usize).count();
    wait_until(async || count_full_buffers() >= 8).await;
    wait_until(async || {
        let previous_counts = list_counts();
        tokio::time::sleep(Duration::from_millis(500)).await;
        list_counts() == previous_counts
    })
    .await;
    assert_eq!(count_full_buffers(), 8, "byte_counts={:?}", list_counts());
    assert_eq!(fixture.submit(&create_intent("other")).await.0, 200);
}
