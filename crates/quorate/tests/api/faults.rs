//! The faults of the local cluster that other tests build on.

use quorate_cluster::{Fault, FaultKind};
use serde_json::Value;

use crate::cluster::*;

/// Returns the names of the peers whose heartbeats arrive.
async fn list_reachable_peers(cluster: &TestCluster, executor: usize) -> Vec<String> {
    let (_, status) = cluster.get(executor, "/v1/status").await;
    let peers = status["peers"].as_array().into_iter().flatten().filter(|peer| peer["health"] != "unreachable");
    peers.map(|peer: &Value| peer["name"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn clone_has_the_outcomes_and_only_its_peers_and_the_original_returns_after_it() {
    let mut cluster = TestCluster::start().await;
    let answer = cluster.submit(0, &create_intent("before", 0)).await;
    let peers = ["us-east-2", "eu-central-1", "eu-central-2"];
    let clone = cluster.start_clone(0, &peers);
    let address = cluster.description.executors[clone].http_url.replace("http://", "");
    wait_until(async || tokio::net::TcpStream::connect(&address).await.is_ok()).await;
    wait_until(async || cluster.get_text(clone, "/readyz").await.0 == 200).await;
    wait_until(async || list_reachable_peers(&cluster, clone).await == peers).await;
    assert_eq!(cluster.get(clone, "/v1/intents/before").await.1["signature"], answer["signature"]);
    wait_until(async || !cluster.cluster.get_description().executors[0].is_running).await;

    cluster.cluster.heal(&[]).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert!(!cluster.description.executors[clone].data_dir.exists());
    wait_until(async || list_reachable_peers(&cluster, 0).await.len() == EXECUTOR_COUNT - 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rotating_partition_loses_packets_and_a_rolled_back_executor_catches_up() {
    let cluster = TestCluster::start_with(|options| options.load_shim = true).await;
    let rollback = cluster.take_snapshot("eu-central-1");
    let regions = ["us-east", "eu-central", "ap-northeast"];
    cluster.cluster.apply_fault(&Fault::new(FaultKind::RotatingPartition { period_ms: 50.0 }, &regions)).unwrap();
    let answer = cluster.submit(0, &create_intent("rotating", 0)).await;
    assert!(cluster.cluster.get_network_counters().unwrap().dropped_packet_count > 0);

    cluster.cluster.apply_fault(&rollback).unwrap();
    cluster.cluster.heal(&[]).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    let (_, stored) = cluster.get(2, "/v1/intents/rotating").await;
    assert_eq!((&stored["status"], &stored["signature"]), (&answer["status"], &answer["signature"]));
}
