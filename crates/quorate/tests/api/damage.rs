//! Flipped bits in the data directories of a majority.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use quorate_cluster::{Fault, FaultKind};
use quorate_protocol::IntentKey;
use serde_json::{Value, json};

use crate::cluster::{EXECUTOR_COUNT, TIMEOUT, TestCluster, create_intent, wait_until};

const INTENT_COUNT: usize = 12;

fn to_intent_id(index: usize) -> String {
    format!("old-{index}")
}

fn flip_bit(path: &Path, offset: usize) {
    let byte = fs::read(path).unwrap()[offset];
    File::options().write(true).open(path).unwrap().write_all_at(&[byte ^ 1], offset as u64).unwrap();
}

/// Flips a bit of the key in the stored outcome of intent `index`.
fn damage_outcome(cluster: &TestCluster, executor: usize, index: usize) {
    let path = cluster.description.executors[executor].data_dir.join("outcomes/0000000000.segment");
    let key = IntentKey::from_intent_id(&to_intent_id(index));
    flip_bit(&path, fs::read(&path).unwrap().windows(key.0.len()).position(|bytes| bytes == key.0).unwrap());
}

/// Waits until every executor lists each outcome once, and expects a repeated request to get its first answer.
async fn check_outcomes(cluster: &TestCluster, answers: &[Value]) {
    for executor in 0..EXECUTOR_COUNT {
        let list_outcomes = async || cluster.get(executor, "/v1/outcomes?cursor=earliest").await.1["outcomes"].clone();
        wait_until(async || list_outcomes().await.as_array().is_some_and(|list| list.len() == INTENT_COUNT)).await;
        for (index, expected) in answers.iter().enumerate() {
            let actual = cluster.submit(executor, &create_intent(&to_intent_id(index), index)).await;
            assert_eq!(actual["signature"], expected["signature"], "executor={executor}, index={index}");
        }
    }
    (0..INTENT_COUNT).for_each(|index| assert_eq!(cluster.list_sent_signatures(&to_intent_id(index)).len(), 1));
}

#[tokio::test]
async fn three_flipped_bits_are_repaired_at_a_cold_start_and_while_running() {
    let cluster = TestCluster::start().await;
    let mut answers = Vec::new();
    for index in 0..INTENT_COUNT {
        answers.push(cluster.submit(0, &create_intent(&to_intent_id(index), index)).await);
        assert_eq!(answers[index]["status"], "submitted");
    }
    check_outcomes(&cluster, &answers).await;

    let targets = cluster.description.executors.iter().map(|executor| executor.name.clone()).collect();
    let outage = cluster.cluster.apply_fault(&Fault { kind: FaultKind::Kill, targets }).unwrap();
    for executor in 0..3 {
        damage_outcome(&cluster, executor, executor);
        // The tenth frame follows the one that records the start.
        let log_path = cluster.description.executors[executor + 2].data_dir.join("log/000000000001.segment");
        flip_bit(&log_path, 10 * 4096 + 50);
    }
    cluster.cluster.undo_fault(outage).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    check_outcomes(&cluster, &answers).await;

    // These three have closed their damaged segment, and now read it from the disk. One of them cannot reach a copy.
    let partition =
        cluster.apply_fault(FaultKind::Partition { one_way: false }, &cluster.description.executors[0].name);
    (0..3).for_each(|executor| damage_outcome(&cluster, executor, 5 + executor));
    assert_eq!(cluster.get(1, "/v1/intents/old-6?wait_ms=30000").await.1["signature"], answers[6]["signature"]);
    wait_until(async || cluster.get(0, "/v1/intents/old-5?wait_ms=100").await.0 == 503).await;
    let (status, body) = cluster.post_intent(0, &create_intent("old-5", 5), 100).await;
    assert_eq!((status, body["error"]["code"].as_str()), (503, Some("damaged")), "{body}");
    assert_eq!(cluster.get(0, "/v1/outcomes?cursor=earliest").await.0, 503);
    wait_until(async || cluster.get(0, "/v1/status").await.1["problems"].to_string().contains("damaged_outcomes"))
        .await;
    assert!(cluster.get_text(0, "/metrics").await.1.contains("\nquorate_damaged_outcomes 1\n"));
    assert_eq!(cluster.get(0, "/v1/explanations/old-4").await.1["outcome"]["signature"], answers[4]["signature"]);
    cluster.cluster.undo_fault(partition).unwrap();
    check_outcomes(&cluster, &answers).await;
    assert_eq!(cluster.submit(0, &create_intent("new", 0)).await["status"], "submitted");
}

/// The peers have seen the progress record in that frame, whose loss looks like a stale disk.
#[tokio::test]
async fn cold_start_completes_after_a_flipped_bit_in_the_last_frame_of_three_logs() {
    let cluster = TestCluster::start().await;
    let answer = cluster.submit(0, &create_intent("old", 0)).await;
    let kill_executors = async |indexes: Range<usize>| {
        let get_slot = async || cluster.call_ledger("getSlot", json!([])).await.as_u64().unwrap();
        let checkpoint_slot = get_slot().await + 10;
        wait_until(async || get_slot().await >= checkpoint_slot).await;
        let targets = cluster.description.executors[indexes].iter().map(|executor| executor.name.clone()).collect();
        cluster.cluster.apply_fault(&Fault { kind: FaultKind::Kill, targets }).unwrap()
    };
    let outages = [kill_executors(0..3).await, kill_executors(3..EXECUTOR_COUNT).await];
    for executor in &cluster.description.executors[..3] {
        let path = executor.data_dir.join("log/000000000001.segment");
        let frame_index = fs::read(&path).unwrap().chunks(4096).rposition(|block| block[..8] == 1_u64.to_le_bytes());
        flip_bit(&path, frame_index.unwrap() * 4096 + 50);
    }
    outages.into_iter().for_each(|outage| cluster.cluster.undo_fault(outage).unwrap());
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(cluster.submit(1, &create_intent("old", 0)).await["signature"], answer["signature"]);
    assert_eq!(cluster.submit(0, &create_intent("new", 1)).await["status"], "submitted");
}

#[tokio::test]
async fn active_executor_records_its_location_again_after_a_chmod() {
    let cluster = TestCluster::start().await;
    let data_dir = &cluster.description.executors[0].data_dir;
    let read_location = || fs::read(data_dir.join("location")).unwrap();
    let (location, identity_path) = (read_location(), data_dir.join("identity"));
    fs::set_permissions(&identity_path, fs::metadata(&identity_path).unwrap().permissions()).unwrap();
    wait_until(async || read_location() != location).await;
}
