//! A fee payer that only some executors have.

use std::fs;

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultKind};
use quorate_config::{ClusterDirectory, KeyAlgorithm, Keypair};
use serde_json::Value;

use crate::cluster::{EXECUTOR_COUNT, TIMEOUT, TestCluster, create_intent, wait_until};

#[tokio::test]
async fn key_of_three_executors_is_used_only_once_all_watch_it() {
    let cluster = TestCluster::start().await;
    let apply_fault = |kind, targets: &[&str]| {
        let targets = targets.iter().map(|&target| target.to_owned()).collect();
        cluster.cluster.apply_fault(&Fault { kind, targets }).unwrap()
    };
    let keypair = Keypair::generate(KeyAlgorithm::Ed25519);
    let create_paid_intent = |intent_id| -> Intent {
        let mut intent = create_intent(intent_id, 0);
        intent.options.fee_payer = Some(keypair.get_public_key().0.into());
        intent
    };
    let is_pending = async |executor| {
        cluster.get(executor, "/v1/status").await.1["configuration"]["keys"].to_string().contains("pending")
    };

    // The three others restart with the key, so only their disks tell them of the executor that is cut off.
    let pause_id = apply_fault(FaultKind::Pause, &["ap-northeast-1"]);
    let kill_id = apply_fault(FaultKind::Kill, &["us-east", "eu-central"]);
    let old_files = ["eu-central-2", "ap-northeast-1"].map(|name| {
        let path = cluster.get_config_path(name);
        (fs::read(&path).unwrap(), path)
    });
    let root = cluster.cluster.get_ledger_directory().parent().unwrap().to_owned();
    ClusterDirectory::open(&root).unwrap().add_fee_payer(&keypair).unwrap();
    old_files.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    cluster.cluster.undo_fault(kill_id).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert!(is_pending(0).await);
    assert_eq!(cluster.submit(0, &create_paid_intent("early")).await["reason"], "fee_payer_pending");
    assert_eq!(cluster.list_sent_signatures("early"), [""; 0]);
    assert_eq!(cluster.submit(0, &create_intent("old-key", 0)).await["status"], "submitted");

    cluster.cluster.undo_fault(pause_id).unwrap();
    wait_until(async || !is_pending(0).await && !is_pending(1).await && !is_pending(2).await).await;
    // The executors without the key can learn of this landing only from its block.
    apply_fault(FaultKind::LedgerLoss { submission_loss_percent: 0.0, receipt_loss_percent: 100.0 }, &[]);
    apply_fault(FaultKind::Partition { one_way: false }, &["ap-northeast-1"]);
    let answer = cluster.submit(0, &create_paid_intent("watched")).await;
    assert_eq!(answer["status"], "submitted");
    for executor in 0..EXECUTOR_COUNT {
        let get_outcome = async || cluster.get(executor, "/v1/explanations/watched").await.1["outcome"].clone();
        wait_until(async || !get_outcome().await.is_null()).await;
        assert_eq!(get_outcome().await["signature"], answer["signature"], "executor={executor}");
    }
}

#[tokio::test]
async fn executor_that_overlooks_a_landing_neither_refuses_it_nor_omits_it_from_an_export() {
    let cluster = TestCluster::start().await;
    let partition_id = cluster.apply_fault(FaultKind::Partition { one_way: false }, "us-east-1");
    for name in ["us-east-2", "eu-central-1", "eu-central-2"] {
        cluster.cluster.undo_fault(cluster.apply_fault(FaultKind::Wipe, name)).unwrap();
        let is_ready = |status: &Value| status["name"] == name && status["is_ready"] == true;
        wait_until(async || {
            cluster.run_json_command(&["status"]).1["executors"].as_array().unwrap().iter().any(is_ready)
        })
        .await;
    }
    let keypair = Keypair::generate(KeyAlgorithm::Ed25519);
    let (pause_id, path) = (cluster.apply_fault(FaultKind::Pause, "us-east-1"), cluster.get_config_path("us-east-1"));
    let old_content = fs::read(&path).unwrap();
    let root = cluster.cluster.get_ledger_directory().parent().unwrap().to_owned();
    ClusterDirectory::open(&root).unwrap().add_fee_payer(&keypair).unwrap();
    fs::write(&path, old_content).unwrap();
    cluster.cluster.undo_fault(pause_id).unwrap();
    for executor in 1..4 {
        let get_configuration = async || cluster.get(executor, "/v1/status").await.1["configuration"].clone();
        wait_until(async || {
            let fee_payers = &get_configuration().await["fee_payers"];
            fee_payers[0]["is_pending"] == false && fee_payers[1]["is_pending"] == false
        })
        .await;
    }

    let bound_id = format!("@{}:asked", cluster.get(1, "/v1/status").await.1["pin_slot"]);
    let mut signatures = Vec::new();
    for intent_id in [bound_id.as_str(), "overlooked"] {
        let mut intent = create_intent(intent_id, 0);
        intent.options.fee_payer = Some(keypair.get_public_key().0.into());
        signatures.push(cluster.submit(1, &intent).await["signature"].as_str().unwrap().to_owned());
    }
    let get_followed_slot = async || cluster.get(0, "/v1/status").await.1["followed_slot"].as_u64().unwrap();
    let expiry_slot = get_followed_slot().await + cluster.description.lifetime_slots;
    wait_until(async || get_followed_slot().await > expiry_slot).await;
    assert_eq!(cluster.post(0, &format!("/v1/settlements/{bound_id}?wait_ms=500")).await.0, 202);
    cluster.cluster.undo_fault(partition_id).unwrap();
    let answer = cluster.get(0, &format!("/v1/intents/{bound_id}?wait_ms=30000")).await.1;
    assert_eq!(answer["signature"], signatures[0]);

    wait_until(async || cluster.get(0, "/v1/status").await.1["has_quorum"] == true).await;
    let ids_file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&ids_file, format!("{bound_id}\noverlooked\n")).unwrap();
    for filter in [["--since", "2020-01-01"], ["--ids", ids_file.path().to_str().unwrap()]] {
        let (exit_code, text) = cluster.run_command(&["outcomes", "--executor", "us-east-1", filter[0], filter[1]]);
        assert_eq!((exit_code, text.lines().count()), (0, 2), "{text}");
        assert!(signatures.iter().all(|signature| text.contains(signature)), "{text}");
    }
}

#[tokio::test]
async fn executor_without_the_ledger_judges_the_default_fee_payer_of_the_present_pin() {
    let cluster = TestCluster::start().await;
    // The paused executor confirms no new key, and the other's own slot stays before the switch.
    cluster.apply_fault(FaultKind::Pause, "ap-northeast-1");
    cluster.apply_fault(FaultKind::LedgerPartition, "us-east-1");
    let has_problem = async |code: &str| {
        let status = cluster.get(0, "/v1/status").await.1;
        let is_own = |problem: &Value| problem["executors"].as_array().unwrap().contains(&status["name"]);
        status["problems"].as_array().unwrap().iter().any(|problem| problem["code"] == code && is_own(problem))
    };
    wait_until(async || has_problem("stale_feed").await).await;
    let (keypair, pin_slot) =
        (Keypair::generate(KeyAlgorithm::Ed25519), cluster.get(1, "/v1/status").await.1["pin_slot"].as_u64().unwrap());
    let mut directory = ClusterDirectory::open(cluster.cluster.get_ledger_directory().parent().unwrap()).unwrap();
    directory.add_fee_payer(&keypair).unwrap();
    directory.set_default_fee_payer(keypair.get_public_key(), pin_slot + 1).unwrap();
    wait_until(async || has_problem("fee_payer_pending").await).await;
}
