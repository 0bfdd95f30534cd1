//! A refusal is permanent, and has one value at every executor.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use futures::future::join_all;
use quorate_api::Intent;
use quorate_client::IntentStatus;
use quorate_cluster::FaultKind;
use serde_json::Value;

use crate::cluster::*;

fn create_expired_intent(intent_id: &str) -> Intent {
    let triggered_at_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 2 * u64::from(WINDOW_MS);
    Intent { triggered_at_ms: Some(triggered_at_ms), ..create_intent(intent_id, 0) }
}

/// Returns the executor's whole outcome stream by intent key. It is empty while the executor does not serve it.
async fn read_stream(cluster: &TestCluster, executor: usize) -> BTreeMap<String, Value> {
    let (mut outcomes, mut cursor) = (BTreeMap::new(), "earliest".to_owned());
    loop {
        let (_, page) = cluster.get(executor, &format!("/v1/outcomes?cursor={cursor}&wait_ms=0")).await;
        let Some(rows) = page["outcomes"].as_array().filter(|rows| !rows.is_empty()) else { return outcomes };
        outcomes.extend(rows.iter().map(|row| (row["intent_key"].as_str().unwrap().to_owned(), row.clone())));
        cursor = page["next_cursor"].as_str().unwrap().to_owned();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn streamed_refusal_survives_a_power_loss_of_all_and_a_start_from_two_rolled_back_disks() {
    let cluster = TestCluster::start_with(|options| options.load_shim = true).await;
    let rollbacks = ["us-east-1", "us-east-2"].map(|name| cluster.take_snapshot(name));
    let intent = create_intent("streamed", 0);
    cluster.post_intent(0, &create_expired_intent("streamed"), 0).await;
    let (_, page) = cluster.get(0, "/v1/outcomes?cursor=earliest&wait_ms=60000").await;
    let names = ["us-east", "eu-central-1", "eu-central-2", "ap-northeast-1"];
    let [us_east_id, _, _, ap_northeast_id] = names.map(|name| cluster.apply_fault(FaultKind::PowerLoss, name));
    let streamed = &page["outcomes"][0];
    assert_eq!(streamed["reason"], "window_passed", "{page}");

    let rollback_ids = rollbacks.map(|fault| cluster.cluster.apply_fault(&fault).unwrap());
    for fault_id in rollback_ids.into_iter().chain([us_east_id, ap_northeast_id]) {
        cluster.cluster.undo_fault(fault_id).unwrap();
    }
    join_all([0, 1, 4].map(|executor| cluster.wait_until_active(executor))).await;
    let answer = cluster.submit(1, &intent).await;
    assert_eq!((&answer["status"], &answer["reason"]), (&streamed["status"], &streamed["reason"]), "{answer}");
    assert_eq!(cluster.list_sent_signatures("streamed"), [""; 0]);
    wait_until(async || read_stream(&cluster, 0).await.values().eq([streamed])).await;
}

/// One region settles each id while another sends its expired trigger, so the provers begin with different reasons.
#[tokio::test(flavor = "multi_thread")]
async fn each_of_10000_refusals_has_one_value_although_links_are_cut_and_provers_are_killed() {
    const BATCH_COUNT: usize = 10;
    const BATCH_SIZE: usize = 1_000;
    let cluster = TestCluster::start().await;
    let (settling_client, triggering_client) = (cluster.connect(0).await, cluster.connect(1).await);
    for batch_index in 0..BATCH_COUNT {
        let peers = vec![["eu-central", "ap-northeast"][batch_index % 2].to_owned()];
        let link_id = cluster.apply_fault(FaultKind::LinkPartition { peers }, "us-east");
        let expired = create_expired_intent("");
        let start_calls = |index| {
            let intent = Intent { intent_id: format!("{batch_index}/{index}"), ..expired.clone() };
            tokio::spawn(futures::future::join(
                settling_client.settle(&intent.intent_id),
                triggering_client.submit(&intent),
            ))
        };
        let calls: Vec<_> = (0..BATCH_SIZE).map(start_calls).collect();
        let prover = 2 * (batch_index / 2 % 2);
        let last_target = format!("/v1/explanations/{batch_index}/{}", BATCH_SIZE - 1);
        wait_until(async || cluster.get(prover, &last_target).await.1.to_string().contains("close")).await;
        let kill_id = cluster.apply_fault(FaultKind::Kill, &cluster.description.executors[prover].name);
        [link_id, kill_id].into_iter().for_each(|fault_id| cluster.cluster.undo_fault(fault_id).unwrap());
        for (index, answers) in join_all(calls).await.into_iter().enumerate() {
            let (settled, triggered) = answers.unwrap();
            let (settled, triggered) = (settled.unwrap().status, triggered.unwrap().status);
            assert!(matches!(settled, IntentStatus::Refused { .. }), "id={batch_index}/{index}: {settled:?}");
            assert_eq!(settled, triggered, "id={batch_index}/{index}");
        }
        cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    }
    let mut streams = Vec::new();
    for executor in 0..EXECUTOR_COUNT {
        wait_until(async || read_stream(&cluster, executor).await.len() == BATCH_COUNT * BATCH_SIZE).await;
        streams.push(read_stream(&cluster, executor).await);
    }
    for (key, outcome) in &streams[0] {
        assert!(outcome["intent_id"].is_string() && outcome["time_ms"].is_u64(), "{outcome}");
        assert_eq!(streams.iter().find(|stream| stream[key] != *outcome).map(|stream| &stream[key]), None, "{outcome}");
    }
}
