//! The loss of a quorum of disks, as in `docs/operating/restoring.md`.

use std::fs;

use quorate_client::{Client, IntentStatus};

use crate::bot::create_intent;
use crate::deployment::{Deployment, EXECUTOR_NAMES, copy_directory, wait_until};

async fn submit_intent(deployment: &Deployment, fee_payer: Option<&str>) -> IntentStatus {
    let client = Client::connect(deployment.load_client_options("bot")).await.unwrap();
    let mut intent = create_intent("payment", 0);
    (intent.window_ms, intent.options.fee_payer) = (10_000, fee_payer.map(|address| address.parse().unwrap()));
    client.submit(&intent).await.unwrap().status
}

fn get_signature(status: &IntentStatus) -> [u8; 64] {
    let IntentStatus::Submitted { signature, .. } = status else { panic!("status={status:?}") };
    signature.0
}

/// Kills the first `count` executors, and deletes their data directories.
fn lose_disks(deployment: &mut Deployment, count: usize) {
    (0..count).for_each(|index| deployment.kill_executor(index));
    (0..count).for_each(|index| fs::remove_dir_all(deployment.get_data_directory(index)).unwrap());
}

async fn wait_for_advice(deployment: &Deployment, expected_count: usize, expected_text: &str) {
    wait_until(&format!("{expected_count} executors wait with {expected_text:?}"), async || {
        let statuses = deployment.collect_statuses().await;
        statuses.iter().filter(|status| status.recovery_wait().contains(expected_text)).count() == expected_count
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn three_empty_directories_serve_only_after_a_forced_recovery() {
    let mut deployment = Deployment::start().await;
    let signature = get_signature(&submit_intent(&deployment, None).await);
    lose_disks(&mut deployment, 3);
    (0..3).for_each(|index| deployment.start_executor(index));
    wait_for_advice(&deployment, 3, "mount their volumes").await;
    deployment.run_quorate("recover --force");
    deployment.repeat_quorate("resume").await;
    deployment.wait_until_healthy().await;
    assert_eq!(get_signature(&submit_intent(&deployment, None).await), signature);
}

/// The machines keep the first document, and the fee payer of the landing is retired.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn forced_recovery_without_any_disk_keeps_landings_and_revocations() {
    let mut deployment = Deployment::start().await;
    deployment.run_quorate("fee-payer add");
    let address = deployment.run_quorate("fee-payer list").lines().last().unwrap().to_owned();
    (0..EXECUTOR_NAMES.len()).for_each(|index| deployment.copy_configuration(index));
    wait_until("every executor can pay with the new key", async || {
        let keys = deployment.collect_statuses().await.into_iter().flat_map(|status| status.configuration);
        let keys = keys.flat_map(|configuration| configuration.fee_payers);
        keys.filter(|key| key.address == address && !key.is_pending).count() == EXECUTOR_NAMES.len()
    })
    .await;
    let signature = get_signature(&submit_intent(&deployment, Some(&address)).await);
    deployment.repeat_quorate(&format!("fee-payer retire {address}")).await;
    (0..EXECUTOR_NAMES.len()).for_each(|index| deployment.copy_configuration(index));
    copy_directory(&deployment.get_path("cluster/clients/bot"), &deployment.get_path("leaked"));
    deployment.run_quorate("token rotate bot");
    deployment.run_quorate("token revoke bot --previous");

    lose_disks(&mut deployment, 5);
    (0..3).for_each(|index| deployment.start_executor(index));
    wait_for_advice(&deployment, 3, "quorate recover").await;
    let error = deployment.run_quorate_expecting(1, "recover --force --cluster-dir absent");
    assert!(error.contains("--without-cluster-dir"), "{error}");
    deployment.run_quorate("recover --force");
    deployment.run_quorate_expecting(3, "resume");
    assert_eq!(get_signature(&submit_intent(&deployment, None).await), signature);
    let error = deployment.run_quorate_expecting(1, "settle other --config leaked/client.toml");
    assert!(error.contains("unauthenticated"), "{error}");
}
