//! A client without a certificate does not disturb a start.

use std::collections::VecDeque;
use std::io::Read;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use quorate_cluster::FaultKind;
use quorate_config::ExecutorConfig;
use tokio::net::TcpSocket;

use crate::cluster::{EXECUTOR_COUNT, TestCluster};

#[tokio::test(flavor = "multi_thread")]
async fn start_completes_while_silent_connections_arrive_at_every_catch_up_port() {
    let cluster = TestCluster::start().await;
    let executors = &cluster.description.executors;
    let load_address = |index: usize| ExecutorConfig::load(&executors[index].config).unwrap().listen.catch_up;
    let addresses = Vec::from_iter((1..EXECUTOR_COUNT).map(load_address));
    let (sender, mut round_counts) = tokio::sync::watch::channel(0);
    let flood = tokio::spawn(async move {
        let mut sockets = VecDeque::new();
        loop {
            for &address in &addresses {
                let socket = TcpSocket::new_v4().unwrap();
                socket.bind(([127, 0, 0, 99], 0).into()).unwrap();
                sockets.push_front(socket.connect(address).await.unwrap());
            }
            sockets.truncate(800);
            sender.send_modify(|round_count| *round_count += 1);
            tokio::time::sleep(Duration::from_millis(15)).await;
        }
    });
    round_counts.wait_for(|&round_count| round_count >= 70).await.unwrap();
    cluster.cluster.undo_fault(cluster.apply_fault(FaultKind::Wipe, &executors[0].name)).unwrap();
    cluster.wait_until_active(0).await;
    assert!(!flood.is_finished());
    flood.abort();
}

#[tokio::test]
async fn new_catch_up_connection_has_time_for_its_handshake_after_many_silent_ones() {
    let cluster = TestCluster::start().await;
    let address = ExecutorConfig::load(&cluster.description.executors[0].config).unwrap().listen.catch_up;
    let _silent_sockets = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
    let connected_at = Instant::now();
    // The read ends when the executor closes the connection, which a handshake's timeout does after 3 s.
    _ = TcpStream::connect(address).unwrap().read(&mut [0]);
    assert!(connected_at.elapsed() > Duration::from_secs(2), "closed after {:?}", connected_at.elapsed());
}
