//! How a connection opens, against a server that only accepts it.

use std::time::Duration;

use quorate_api::config::{Endpoint, Token};
use quorate_client::{Client, ClientOptions};
use tokio::net::TcpListener;

/// Returns once a client with `timeout` has connected to `host`.
async fn wait_for_connection(host: &str, timeout: Duration) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{host}:{}", listener.local_addr().unwrap().port());
    let endpoints = vec![Endpoint { name: "us-1".into(), region: "us".into(), url }];
    let options = ClientOptions { timeout, ..ClientOptions::new(endpoints, Token::generate()) };
    tokio::select! {
        result = Client::connect(options) => panic!("connect ended: error={:?}", result.err()),
        result = listener.accept() => drop(result.unwrap()),
    }
}

#[tokio::test]
async fn unbounded_timeout_is_accepted() {
    wait_for_connection("127.0.0.1", Duration::MAX).await;
}

#[test]
fn slow_name_lookup_costs_only_time() {
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
    // Each lookup waits for the only blocking thread, for longer than the connect timeout.
    runtime.spawn(async {
        let sleep = || tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_millis(1_200)));
        let mut sleeps = std::collections::VecDeque::from([sleep(), sleep(), sleep()]);
        while let Some(first) = sleeps.pop_front() {
            first.await.unwrap();
            sleeps.push_back(sleep());
        }
    });
    runtime.block_on(async {
        tokio::task::yield_now().await;
        wait_for_connection("localhost", Duration::from_secs(20)).await;
    });
    runtime.shutdown_background();
}
