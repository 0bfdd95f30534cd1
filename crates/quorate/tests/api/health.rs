//! `status`, `/readyz` and the metrics give one health status, and it matches what happens to a new intent.

use std::fs;

use quorate_cluster::{Fault, FaultKind};
use quorate_storage::DataDirectory;
use quorate_transaction::programs::SYSTEM_PROGRAM;
use quorate_transaction::{FeePayer, Hash, encode_intent_address};
use quorate_types::IntentKey;
use serde_json::{Value, json};

use crate::cluster::{EXECUTOR_COUNT, TIMEOUT, TestCluster, create_intent, wait_until};

const ALL_REGIONS: [&str; 3] = ["us-east", "eu-central", "ap-northeast"];

fn apply_fault(cluster: &TestCluster, kind: FaultKind, targets: &[&str]) -> quorate_cluster::FaultId {
    let targets = targets.iter().map(|&target| target.to_owned()).collect();
    cluster.cluster.apply_fault(&Fault { kind, targets }).unwrap()
}

/// Returns the executors that `status` lists under the problem `code`.
fn list_executors(status: &Value, code: &str) -> Vec<String> {
    let problem = status["problems"].as_array().unwrap().iter().find(|problem| problem["code"] == code);
    problem.map_or(Vec::new(), |problem| serde_json::from_value(problem["executors"].clone()).unwrap())
}

/// Waits until `quorate status` has `exit_code` and lists `executor_count` executors under `code`.
async fn wait_for_problem(cluster: &TestCluster, exit_code: i32, code: &str, executor_count: usize) -> Value {
    let mut status = Value::Null;
    wait_until(async || {
        let actual_exit_code;
        (actual_exit_code, status) = cluster.run_json_command(&["status"]);
        println!("expected {executor_count} {code}: exit_code={actual_exit_code}, problems={}", status["problems"]);
        actual_exit_code == exit_code && list_executors(&status, code).len() == executor_count
    })
    .await;
    status
}

async fn wait_for_margin(cluster: &TestCluster, executor: usize, margin: i32) {
    wait_until(async || cluster.get(executor, "/v1/status").await.1["quorum_margin"] == margin).await;
}

async fn assert_no_executor_is_ready(cluster: &TestCluster, code: &str) {
    for executor in 0..EXECUTOR_COUNT {
        wait_until(async || {
            let (http_status, text) = cluster.get_text(executor, "/readyz").await;
            http_status == 503 && text.starts_with("not_serving") && text.contains(code)
        })
        .await;
        assert!(cluster.get_text(executor, "/metrics").await.1.contains("\nquorate_serving 0\n"));
    }
}

async fn assert_serves_again(cluster: &TestCluster, intent_id: &str) {
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    wait_for_margin(cluster, 0, 2).await;
    assert_eq!(cluster.submit(0, &create_intent(intent_id, 0)).await["status"], "submitted");
    assert_eq!(cluster.run_command(&["status"]).0, 0);
}

#[tokio::test]
async fn cluster_without_its_ledger_is_not_serving() {
    let cluster = TestCluster::start().await;
    let loss = FaultKind::LedgerLoss { submission_loss_percent: 100.0, receipt_loss_percent: 0.0 };
    let cases = [
        (FaultKind::LedgerPartition, &ALL_REGIONS[..], "ledger_unreachable"),
        (loss, &[], "submissions_lost"),
        (FaultKind::LedgerDelay { delay_ms: 1_000.0 }, &[], "ledger_slow"),
    ];
    for (kind, targets, code) in cases {
        let fault_id = apply_fault(&cluster, kind, targets);
        wait_for_problem(&cluster, 1, code, EXECUTOR_COUNT).await;
        assert_no_executor_is_ready(&cluster, code).await;
        cluster.cluster.undo_fault(fault_id).unwrap();
        assert_serves_again(&cluster, code).await;
    }

    // Lost receipts delay answers, and stop no landing.
    apply_fault(&cluster, FaultKind::LedgerLoss { submission_loss_percent: 0.0, receipt_loss_percent: 100.0 }, &[]);
    assert_serves_again(&cluster, "no-receipt").await;
}

#[tokio::test]
async fn lagging_feeds_show_their_lag_and_nothing_lands_on_stale_state() {
    let cluster = TestCluster::start().await;
    let fault_id = apply_fault(&cluster, FaultKind::FeedLag { delay_ms: 2_500.0 }, &ALL_REGIONS);
    wait_for_problem(&cluster, 1, "stale_feed", EXECUTOR_COUNT).await;
    assert_no_executor_is_ready(&cluster, "stale_feed").await;
    let get_status = async || cluster.get(0, "/v1/status").await.1;
    let first_slot = get_status().await["newest_slot"].as_u64().unwrap();
    wait_until(async || get_status().await["newest_slot"].as_u64().unwrap() > first_slot + 8).await;
    let status = get_status().await;
    assert!(status["ledger"]["feed_lag_slots"].as_u64().unwrap() >= 5, "{status}");
    assert!(status["peers"][0]["slot_lag"].as_u64().unwrap() >= 5, "{status}");

    let (http_status, body) = cluster.post_intent(0, &create_intent("stale", 0), 5_000).await;
    assert_eq!((http_status, &body["error"]["code"]), (503, &json!("stale_feed")), "{body}");
    assert_eq!(cluster.list_sent_signatures("stale"), [""; 0]);
    cluster.cluster.undo_fault(fault_id).unwrap();
    assert_serves_again(&cluster, "stale").await;
}

#[tokio::test]
async fn executor_that_missed_the_stop_knows_that_nothing_lands() {
    let cluster = TestCluster::start().await;
    for executor in 1..EXECUTOR_COUNT {
        assert_eq!(cluster.post(executor, "/v1/stop").await.0, 200);
    }
    wait_for_problem(&cluster, 1, "stopped", EXECUTOR_COUNT - 1).await;
    let status = cluster.get(0, "/v1/status").await.1;
    assert_eq!((&status["is_stopped"], &status["verdict"]), (&json!(false), &json!("not_serving")), "{status}");
    assert!(status["peers"].as_array().unwrap().iter().all(|peer| peer["health"] == "stopped"), "{status}");
    assert_eq!(cluster.run_command(&["status"]).0, 1);
    assert_eq!(cluster.run_command(&["resume"]).0, 0);
    assert_eq!(cluster.run_command(&["status"]).0, 0);
}

#[tokio::test]
async fn wiped_executor_adopts_the_stop_of_a_majority() {
    let cluster = TestCluster::start().await;
    for executor in 0..3 {
        assert_eq!(cluster.post(executor, "/v1/stop").await.0, 200);
    }
    cluster.cluster.undo_fault(cluster.apply_fault(FaultKind::Wipe, "us-east-1")).unwrap();
    // A rolling restart must be possible during the stop.
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(cluster.get(0, "/v1/status").await.1["is_stopped"], true);
    assert_eq!(cluster.submit(3, &create_intent("stopped", 0)).await["reason"], "stopped");
    assert_eq!(cluster.list_sent_signatures("stopped"), [""; 0]);
    assert_eq!(cluster.run_command(&["resume"]).0, 0);
    assert_eq!(cluster.submit(0, &create_intent("resumed", 1)).await["status"], "submitted");
}

#[tokio::test]
async fn remote_divergent_executor_reports_itself_and_leaves_the_margin() {
    let cluster = TestCluster::start().await;
    let mut intent_count = 0;
    for (executor, name, margin) in [(4, "ap-northeast-1", 1), (3, "eu-central-2", 0)] {
        cluster.apply_fault(FaultKind::CorruptInput, name);
        wait_until(async || {
            intent_count += 1;
            assert_eq!(cluster.submit(0, &create_intent(&format!("{intent_count}"), 0)).await["status"], "submitted");
            let status = cluster.get(executor, "/v1/status").await.1;
            status["state"] == "divergent" && status["outvoted_count"] != 0 && status["quorum_margin"] == margin
        })
        .await;
        wait_for_margin(&cluster, 0, margin).await;
    }
    let status = wait_for_problem(&cluster, 0, "divergent", 2).await;
    assert_eq!(list_executors(&status, "divergent"), ["eu-central-2", "ap-northeast-1"]);
    assert_eq!(cluster.get(0, "/v1/status").await.1["outvoted_count"], 0);
}

/// Signs a transfer with the fee payer's key file, sends it past the executors, and returns its signature. `other_payer`
/// pays the fee instead, and `recipient` is the last key.
pub async fn send_transfer(cluster: &TestCluster, other_payer: Option<FeePayer>, recipient: [u8; 32]) -> String {
    let config = cluster.cluster.get_executor_config(0);
    let keypair = config.fee_payers[0].load_keypair(&config.base_directory).unwrap();
    let signers: Vec<_> = other_payer.into_iter().chain([FeePayer::from_seed(*keypair.expose_secret())]).collect();
    let blockhash = cluster.call_ledger("getLatestBlockhash", json!([])).await["value"]["blockhash"].clone();
    let blockhash: Hash = blockhash.as_str().unwrap().parse().unwrap();
    // A legacy message: the header, the keys, the blockhash, and one System Program transfer of one lamport.
    let signer_keys = signers.iter().map(|signer| signer.get_address().to_bytes());
    let keys: Vec<_> = signer_keys.chain([SYSTEM_PROGRAM.to_bytes(), recipient]).collect();
    let count = signers.len() as u8;
    let instructions = [1, count, 2, count - 1, count + 1, 12, 2, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0];
    let message = [&[count, 0, 0, count + 2], keys.as_flattened(), blockhash.as_ref(), &instructions].concat();
    let signatures: Vec<_> = signers.iter().map(|signer| signer.sign_message(&message).0).collect();
    let transaction = [&[count], signatures.as_flattened(), &message].concat();
    let signature = cluster.call_ledger("sendTransaction", json!([bs58::encode(transaction).into_string()])).await;
    signature.as_str().unwrap().to_owned()
}

#[tokio::test]
async fn plain_transfer_of_the_fee_payer_raises_an_alarm_that_survives_a_restart_and_a_wipe() {
    let cluster = TestCluster::start().await;
    let signature = send_transfer(&cluster, None, [7; 32]).await;
    wait_for_problem(&cluster, 0, "alarm", EXECUTOR_COUNT).await;
    let restart_executors = async || {
        cluster.cluster.undo_fault(apply_fault(&cluster, FaultKind::Kill, &ALL_REGIONS)).unwrap();
        cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    };
    restart_executors().await;
    for executor in 0..EXECUTOR_COUNT {
        let status = cluster.get(executor, "/v1/status").await.1;
        assert!(status["last_alarm"].as_str().unwrap().contains(&signature), "{status}");
        assert!(cluster.get_text(executor, "/metrics").await.1.contains("\nquorate_alarms 1\n"));
    }
    // A replaced disk gets the alarm from a peer, and also the name of a token that is no longer in force.
    let names_path = cluster.cluster.get_executor_config(1).data_dir.join("outcomes/names");
    wait_until(async || names_path.exists()).await;
    fs::write(&names_path, fs::read_to_string(&names_path).unwrap() + "token revoked\n").unwrap();
    cluster.cluster.undo_fault(cluster.apply_fault(FaultKind::Wipe, "us-east-1")).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    wait_until(async || {
        let status = cluster.get(0, "/v1/status").await.1;
        status["last_alarm"].to_string().contains(&signature) && status["token_names"].to_string().contains("revoked")
    })
    .await;
    assert_eq!(cluster.run_command(&["clear-alarms"]).0, 0);
    restart_executors().await;
    assert_eq!(list_executors(&cluster.run_json_command(&["status"]).1, "alarm"), [""; 0]);
}

#[tokio::test]
async fn theft_in_a_skipped_block_raises_its_alarm_after_the_recovery() {
    let cluster = TestCluster::start().await;
    let get_status = async || cluster.get(0, "/v1/status").await.1;
    let first_slot = get_status().await["followed_slot"].as_u64().unwrap();
    let signature = send_transfer(&cluster, None, [7; 32]).await;
    wait_for_problem(&cluster, 0, "alarm", EXECUTOR_COUNT).await;
    // Only a Solana cold start skips blocks, so the test supplies the file that one leaves.
    let ranges = [first_slot..=cluster.call_ledger("getSlot", json!([])).await.as_u64().unwrap()];
    // The block of the last alarm raises no second one, so a later theft takes its place in the record.
    wait_until(async || get_status().await["followed_slot"].as_u64() > Some(*ranges[0].end())).await;
    send_transfer(&cluster, None, [8; 32]).await;
    for executor in 0..EXECUTOR_COUNT {
        wait_until(async || cluster.get(executor, "/v1/status").await.1["alarm_count"] == 2).await;
    }
    assert_eq!(cluster.run_command(&["clear-alarms"]).0, 0);

    let source = tempfile::tempdir().unwrap();
    quorate_storage::SKIPPED_BLOCKS_FILE
        .write(&DataDirectory::open(source.path(), [1; 16], 0).unwrap(), &ranges.to_vec())
        .unwrap();
    let path = cluster.cluster.get_executor_config(0).data_dir.join("skipped-blocks");
    let fault_id = cluster.apply_fault(FaultKind::Kill, "us-east-1");
    let first_size = fs::copy(source.path().join("skipped-blocks"), &path).unwrap();
    cluster.cluster.undo_fault(fault_id).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    wait_until(async || fs::metadata(&path).unwrap().len() < first_size).await;
    let status = get_status().await;
    assert!(status["alarm_count"] == 1 && status["last_alarm"].to_string().contains(&signature), "{status}");
}

#[tokio::test]
async fn foreign_transactions_during_a_downtime_raise_alarms() {
    let cluster = TestCluster::start().await;
    let fault = apply_fault(&cluster, FaultKind::Kill, &ALL_REGIONS);
    send_transfer(&cluster, Some(FeePayer::from_seed([9; 32])), [7; 32]).await;
    send_transfer(&cluster, None, encode_intent_address(IntentKey([1; 16])).to_bytes()).await;
    cluster.cluster.undo_fault(fault).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    // An executor whose peers recover first copies their outcomes instead of reading these blocks.
    wait_until(async || {
        let statuses = (0..EXECUTOR_COUNT).map(|executor| cluster.get(executor, "/v1/status"));
        futures::future::join_all(statuses).await.iter().any(|(_, status)| status["alarm_count"] == 2)
    })
    .await;
}

#[tokio::test]
async fn theft_raises_an_alarm_although_its_only_readers_crash_before_the_audit() {
    let cluster = TestCluster::start().await;
    let absent = apply_fault(&cluster, FaultKind::Kill, &ALL_REGIONS[1..]);
    let key = IntentKey([1; 16]);
    send_transfer(&cluster, None, encode_intent_address(key).to_bytes()).await;
    let slot = cluster.call_ledger("getSlot", json!([])).await.as_u64();
    for executor in [0, 1] {
        wait_until(async || cluster.get(executor, "/v1/status").await.1["followed_slot"].as_u64() > slot).await;
    }
    let readers = apply_fault(&cluster, FaultKind::Kill, &ALL_REGIONS[..1]);
    // The third executor copies the outcome from the readers before it scans the block.
    apply_fault(&cluster, FaultKind::Kill, &["eu-central-2", "ap-northeast-1"]);
    [readers, absent].into_iter().for_each(|fault| cluster.cluster.undo_fault(fault).unwrap());
    wait_until(async || cluster.run_json_command(&["status"]).1.to_string().contains(&key.to_string())).await;
}

#[tokio::test]
async fn blocks_that_overtake_their_requests_raise_no_alarm() {
    let cluster = TestCluster::start().await;
    let fault = cluster.apply_fault(FaultKind::Delay { delay_ms: 1_000.0, jitter_ms: 0.0 }, "ap-northeast-1");
    for index in 0..3 {
        assert_eq!(cluster.submit(0, &create_intent(&format!("{index}"), index)).await["status"], "submitted");
    }
    // The verdict on this landing follows those on the earlier ones.
    let key = IntentKey([1; 16]);
    send_transfer(&cluster, None, encode_intent_address(key).to_bytes()).await;
    let has_alarm = async |executor| {
        cluster.get(executor, "/v1/status").await.1["last_alarm"].to_string().contains(&key.to_string())
    };
    wait_until(async || has_alarm(0).await).await;
    cluster.cluster.undo_fault(fault).unwrap();
    wait_until(async || has_alarm(4).await).await;
    assert_eq!(cluster.get(4, "/v1/status").await.1["alarm_count"], 1);
}

#[tokio::test]
async fn latency_is_measured_although_finality_outlasts_the_call() {
    let cluster = TestCluster::start_with(|options| options.ledger_arguments.push("--finality-slots=32".into())).await;
    let (status, answer) = cluster.post_intent(0, &create_intent("a", 1), 3_000).await;
    assert!(status == 202 && answer["provisional"].is_object(), "{answer}");
    assert!(cluster.get_text(0, "/metrics").await.1.contains("\nquorate_answer_latency_seconds_count 1\n"));
}
