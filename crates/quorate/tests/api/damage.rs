//! Flipped bits in the data directories of a majority.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultKind};
use quorate_types::IntentKey;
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
        // These blocks follow the frame that records the start, and include both copies of a mirrored frame.
        let log_path = cluster.description.executors[executor + 2].data_dir.join("log/000000000001.segment");
        (10..13).for_each(|block_index| flip_bit(&log_path, block_index * 4096 + 50));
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

/// Of the three voters, two lose their disks and one that record. The other two executors were down, and skip its block.
#[tokio::test]
async fn landing_without_an_intact_record_is_restored_from_its_block() {
    let cluster = TestCluster::start().await;
    let apply_fault = |kind, indexes: Range<usize>| {
        let targets = cluster.description.executors[indexes].iter().map(|executor| executor.name.clone()).collect();
        cluster.cluster.apply_fault(&Fault { kind, targets }).unwrap()
    };
    let get_checkpoint_slot = async |executor| cluster.get(executor, "/v1/status").await.1["checkpoint_slot"].as_u64();
    for executor in 3..EXECUTOR_COUNT {
        wait_until(async || get_checkpoint_slot(executor).await > Some(0)).await;
    }
    let outage = apply_fault(FaultKind::Kill, 3..EXECUTOR_COUNT);
    let intent = Intent { window_ms: 20_000, ..create_intent(&to_intent_id(0), 0) };
    let answer = cluster.submit(0, &intent).await;
    assert_eq!(answer["status"], "submitted");
    wait_until(async || get_checkpoint_slot(2).await > answer["slot"].as_u64()).await;
    // Each truncation rewrites this file, and the third discards the outcome.
    let log_directory = cluster.description.executors[2].data_dir.join("log");
    for _ in 0..5 {
        let control = fs::read(log_directory.join("control")).unwrap();
        wait_until(async || fs::read(log_directory.join("control")).unwrap() != control).await;
    }
    let faults = [outage, apply_fault(FaultKind::Kill, 2..3), apply_fault(FaultKind::Wipe, 0..2)];
    damage_outcome(&cluster, 2, 0);
    // The repair would find the request among the discarded records.
    let key = IntentKey::from_intent_id(&to_intent_id(0));
    for path in fs::read_dir(&log_directory).unwrap().map(|entry| entry.unwrap().path()) {
        let bytes = fs::read(&path).unwrap();
        let offsets = bytes.windows(key.0.len()).enumerate().filter(|(_, window)| *window == key.0);
        offsets.for_each(|(offset, _)| flip_bit(&path, offset));
    }
    faults.into_iter().for_each(|fault| cluster.cluster.undo_fault(fault).unwrap());
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    for executor in 0..EXECUTOR_COUNT {
        let get_rows =
            async || cluster.get(executor, "/v1/outcomes?cursor=earliest&wait_ms=0").await.1["outcomes"].clone();
        wait_until(async || get_rows().await[0]["is_provisional"] == false).await;
        assert_eq!(get_rows().await[0]["signature"], answer["signature"], "executor={executor}");
        assert_eq!(cluster.get(executor, "/v1/status").await.1["alarm_count"], 0, "executor={executor}");
    }
    let (exit_code, text) = cluster.run_command(&["outcomes"]);
    assert!(exit_code == 3 && text.contains("1 landings have lost their requests"), "{text}");
    assert!(text.contains(r#""has_lost_request":true"#), "{text}");
    let has_warning = |path| fs::read_to_string(path).unwrap().contains("a landing has lost its request");
    wait_until(async || cluster.description.executors.iter().any(|executor| has_warning(&executor.log))).await;
}

#[tokio::test]
async fn look_up_does_not_deny_an_outcome_that_was_damaged_at_every_source() {
    let cluster = TestCluster::start().await;
    let late_intent = Intent { triggered_at_ms: Some(1_700_000_000_000), ..create_intent(&to_intent_id(0), 0) };
    assert_eq!(cluster.submit(0, &late_intent).await["status"], "refused");
    let query = json!({ "intent_ids": [to_intent_id(0)] });
    let wait_for_truncations = async |executor: usize| {
        wait_until(async || {
            cluster.post_json(executor, "/v1/outcomes/find", &query).await.1["outcomes"][0].is_object()
        })
        .await;
        // Each truncation rewrites this file, and the third discards the outcome.
        let path = cluster.description.executors[executor].data_dir.join("log/control");
        for _ in 0..5 {
            let control = fs::read(&path).unwrap();
            wait_until(async || fs::read(&path).unwrap() != control).await;
        }
    };
    futures::future::join_all((1..EXECUTOR_COUNT).map(wait_for_truncations)).await;
    let faults = [(FaultKind::Wipe, 0..1), (FaultKind::Kill, 1..EXECUTOR_COUNT)].map(|(kind, indexes)| {
        let targets = cluster.description.executors[indexes].iter().map(|executor| executor.name.clone()).collect();
        cluster.cluster.apply_fault(&Fault { kind, targets }).unwrap()
    });
    (1..EXECUTOR_COUNT).for_each(|executor| damage_outcome(&cluster, executor, 0));
    faults.into_iter().for_each(|fault| cluster.cluster.undo_fault(fault).unwrap());
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    let (status, body) = cluster.post_json(0, "/v1/outcomes/find", &query).await;
    assert_eq!((status, body["error"]["code"].as_str()), (503, Some("damaged")), "{body}");
}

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
        let bytes = fs::read(&path).unwrap();
        let last_block = bytes.chunks(4096).rfind(|block| block[..8] == 1_u64.to_le_bytes()).unwrap();
        // The copies of a mirrored frame differ only in the header's checksum.
        let copies = bytes.chunks(4096).enumerate().filter(|(_, block)| block[..36] == last_block[..36]);
        copies.for_each(|(block_index, _)| flip_bit(&path, block_index * 4096 + 50));
    }
    outages.into_iter().for_each(|outage| cluster.cluster.undo_fault(outage).unwrap());
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(cluster.submit(1, &create_intent("old", 0)).await["signature"], answer["signature"]);
    assert_eq!(cluster.submit(0, &create_intent("new", 1)).await["status"], "submitted");
}

/// Two executors stay down, so the others start only if none counts as damaged.
#[tokio::test]
async fn cold_start_keeps_a_refusal_after_a_chmod_and_an_overwritten_sector_of_the_last_log_write() {
    let cluster = TestCluster::start().await;
    let late_intent = Intent { triggered_at_ms: Some(1_700_000_000_000), ..create_intent("late", 0) };
    assert_eq!(cluster.submit(0, &late_intent).await["status"], "refused");
    let key = IntentKey::from_intent_id("late");
    let bytes = fs::read(cluster.description.executors[0].data_dir.join("log/000000000001.segment")).unwrap();
    let blocks = Vec::from_iter(bytes.chunks(4096).filter(|block| block.windows(16).any(|bytes| bytes == key.0)));
    // The copies of a mirrored frame differ only in the header's checksum.
    assert!(blocks.windows(2).any(|pair| pair[0][40..] == pair[1][40..]), "the ingress has not mirrored its close");
    let kill_executors = |indexes: Range<usize>| {
        let targets = cluster.description.executors[indexes].iter().map(|executor| executor.name.clone()).collect();
        cluster.cluster.apply_fault(&Fault { kind: FaultKind::Kill, targets }).unwrap()
    };
    let [outage, _] = [0..3, 3..EXECUTOR_COUNT].map(kill_executors);
    for executor in &cluster.description.executors[..3] {
        let status = Command::new("chmod").args(["--recursive", "go-rwx"]).arg(&executor.data_dir).status();
        assert!(status.unwrap().success());
        let path = executor.data_dir.join("log/000000000001.segment");
        let bytes = fs::read(&path).unwrap();
        let blocks = Vec::from_iter(bytes.chunks(4096));
        // The replay reads the second copy only if the first is bad. A later frame, if there is one, is an empty seal.
        let is_mirrored = |pair: &[&[u8]]| pair[0][..8] == 1_u64.to_le_bytes() && pair[0][40..] == pair[1][40..];
        let offset = blocks.windows(2).rposition(is_mirrored).unwrap() as u64 * 4096;
        File::options().write(true).open(path).unwrap().write_all_at(&[0; 512], offset).unwrap();
    }
    cluster.cluster.undo_fault(outage).unwrap();
    let address = cluster.description.executors[0].http_url.trim_start_matches("http://");
    wait_until(async || std::net::TcpStream::connect(address).is_ok()).await;
    wait_until(async || cluster.get(0, "/v1/intents/late?wait_ms=100").await.1["status"] == "refused").await;
}

#[tokio::test]
async fn executor_exits_when_a_backup_is_copied_over_it() {
    let cluster = TestCluster::start().await;
    let executor = &cluster.description.executors[0];
    let path = executor.data_dir.join("log/control");
    let backup = fs::read(&path).unwrap();
    // No file is truncated. A write in progress replaces what one attempt writes.
    let restore_backup = || File::options().write(true).open(&path).unwrap().write_all_at(&backup, 0).unwrap();
    wait_until(async || {
        restore_backup();
        fs::read_to_string(&executor.log).unwrap().contains("has overwritten or replaced")
    })
    .await;
}
