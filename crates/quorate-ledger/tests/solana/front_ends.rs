//! A node behind a provider's firewall or load balancer, and an image without root certificates.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use quorate_ledger::EndpointSettings;
use reqwest::Url;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

use crate::fixture::*;

#[test]
fn node_gets_a_user_agent_and_its_headers_and_its_reason_is_shown_without_them() {
    // One error for the whole batch can come with any status.
    for status in [StatusCode::FORBIDDEN, StatusCode::OK] {
        let runtime = create_runtime();
        let answer_batch = async move |headers: HeaderMap| {
            let [agent, key] = ["user-agent", "x-api-key"].map(|name| headers[name].to_str().unwrap().to_owned());
            (status, format!("{{\"error\": \"{key} of {agent} has no credit\"}}"))
        };
        let url = start_server(&runtime, Router::new().fallback(answer_batch));
        let fixture = Fixture::start_with(|own| {
            own.rpc_headers = [(url.clone(), BTreeMap::from([("x-api-key".into(), "header-key".into())]))].into();
            own.rpc_urls = vec![url];
        });
        wait_until(|| fixture.connection.find_problem().is_some());
        let problem = fixture.connection.find_problem().unwrap();
        assert!(problem.contains("of quorate/") && problem.contains("has no credit"), "{problem}");
        assert!(!problem.contains("header-key"), "{problem}");
    }
}

#[derive(Default)]
struct Failover {
    /// Makes the connections that are open go silent.
    start: Notify,
    open_count: AtomicUsize,
    /// The silent connections that have got a request.
    retried_count: AtomicUsize,
}

async fn relay_connection(mut client: TcpStream, node_url: Url, failover: Arc<Failover>) {
    let start = failover.start.notified();
    let mut node = TcpStream::connect(("127.0.0.1", node_url.port().unwrap())).await.unwrap();
    failover.open_count.fetch_add(1, Ordering::SeqCst);
    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut client, &mut node) => return,
        () = start => {}
    }
    if client.read_to_end(&mut Vec::new()).await.is_ok_and(|byte_count| byte_count > 0) {
        failover.retried_count.fetch_add(1, Ordering::SeqCst);
    }
}

#[test]
fn one_timeout_discards_every_idle_connection() {
    let (runtime, failover) = (create_runtime(), Arc::<Failover>::default());
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let fixture = Fixture::start_with(|own| {
        let relay_url = format!("http://{}", listener.local_addr().unwrap());
        let node_url = Url::parse(&std::mem::replace(&mut own.rpc_urls[0], relay_url)).unwrap();
        let failover = Arc::clone(&failover);
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(client, node_url.clone(), Arc::clone(&failover)));
            }
        });
    });
    // Slow blocks are fetched over many connections.
    fixture.chain.lock().delay = Duration::from_millis(100);
    assert_eq!(fixture.read_heights(100, 60).0.len(), 60);
    assert!(failover.open_count.load(Ordering::SeqCst) >= 24);
    fixture.chain.lock().delay = Duration::ZERO;

    failover.start.notify_waiters();
    fixture.chain.lock().confirmed_height = 340;
    wait_until(|| fixture.connection.get_tip_reading().is_some_and(|reading| reading.height == 340));
    // Each of the periodic calls can try one before the first timeout.
    let retried_count = failover.retried_count.load(Ordering::SeqCst);
    assert!(retried_count <= 8, "retried_count={retried_count}");
}

#[test]
fn connection_starts_without_the_systems_root_certificates() {
    if std::env::var_os("SSL_CERT_DIR").is_some_and(|path| path == "/nonexistent") {
        let runtime = create_runtime();
        let endpoint = EndpointSettings { url: start_server(&runtime, Router::new()), ..EndpointSettings::default() };
        let fixture = Fixture::start_with(|own| own.send_endpoints = vec![endpoint]);
        return assert_eq!(fixture.read_heights(100, 1).0, [100]);
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command
        .arg("connection_starts_without_the_systems")
        .envs([("SSL_CERT_DIR", "/nonexistent"), ("SSL_CERT_FILE", "/dev/null")]);
    let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(output.contains("1 passed"), "{output}");
}
