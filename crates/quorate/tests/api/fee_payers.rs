//! A fee payer that only some executors have.

use std::fs;

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultKind};
use quorate_config::{ClusterDirectory, KeyAlgorithm, Keypair};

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
