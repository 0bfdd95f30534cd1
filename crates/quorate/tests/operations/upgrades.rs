//! `docs/operating/rolling-upgrades.md`: from the previous release, and to a binary whose packets and log records have a further
//! field.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use quorate_client::ClientOptions;
use quorate_config::ClusterVersion;

use crate::bot::{Bot, assert_zero_misses};
use crate::deployment::{BINARY, Deployment, EXECUTOR_NAMES, wait_until};

/// The present period lasts for years, so that no run crosses its end.
const PERIOD_S: u64 = 1_000_000_000;

/// Returns the path of the binary that the script prints.
fn build_binary(script_name: &str, argument: impl AsRef<OsStr>) -> PathBuf {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts").join(script_name);
    let output = Command::new(script).arg(argument).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

async fn assert_cluster_version(deployment: &Deployment, expected: u8) {
    let statuses = deployment.collect_statuses().await;
    let versions = Vec::from_iter(statuses.into_iter().map(|status| status.configuration.unwrap().cluster_version));
    assert_eq!(versions, [u32::from(expected); EXECUTOR_NAMES.len()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upgrade_rollback_and_finalization_miss_no_trigger() {
    let next_binary = build_binary("build-next-release", Path::new(BINARY).parent().unwrap());
    let version = ClusterVersion::NEWEST.0;
    let mut deployment = Deployment::start().await;
    let bot = Bot::start("bot", deployment.load_client_options("bot")).await;

    (deployment.installed_binary, deployment.operator_binary) = (next_binary.clone(), next_binary.clone());
    deployment.restart_executors(0..3).await;
    // The new release's commands write what the old one reads.
    deployment.run_quorate("token add reader --scopes read");
    deployment.run_quorate("apply --timeout-s=60");
    assert!(deployment.run_quorate_expecting(1, "upgrade finalize").contains("eu-2 runs a binary of cluster_version"));

    // The rollback reads the logs of the new binary, one of them after a crash.
    deployment.installed_binary = BINARY.into();
    deployment.kill_executor(0);
    deployment.start_executor(0);
    deployment.wait_until_healthy().await;
    deployment.restart_executors(1..3).await;

    deployment.installed_binary = next_binary.clone();
    deployment.restart_executors(0..5).await;
    deployment.kill_executor(4);
    assert!(deployment.run_quorate_expecting(1, "upgrade finalize").contains("ap-1 does not"));
    deployment.start_executor(4);
    deployment.wait_until_healthy().await;
    assert_cluster_version(&deployment, version).await;
    deployment.run_quorate("upgrade finalize --timeout-s=60");
    deployment.run_quorate("upgrade finalize --timeout-s=60");

    // This start reads a log with records of both versions, and its machine still has the earlier document.
    deployment.kill_executor(0);
    deployment.installed_binary = BINARY.into();
    deployment.start_executor(0);
    assert!(deployment.wait_for_failure(0).await.contains(&format!("the cluster has cluster_version={}", version + 1)));
    deployment.installed_binary = next_binary;
    deployment.start_executor(0);
    deployment.wait_until_healthy().await;
    assert_cluster_version(&deployment, version + 1).await;
    assert_zero_misses(&deployment, &bot.stop().await).await;
    for index in 0..EXECUTOR_NAMES.len() {
        let log = deployment.read_log(index);
        assert!(
            log.contains("received a packet with the new field") && !log.contains("dropped a peer's packet"),
            "{log}"
        );
        assert_eq!(log.contains("read a log record with the new field"), index == 0, "{log}");
    }
}

/// Waits until every executor counts `expected` lamports as spent under the only cap.
async fn wait_for_spent_lamports(deployment: &Deployment, expected: u64) {
    wait_until(&format!("every executor counts spent={expected}"), async || {
        let caps = deployment.collect_statuses().await.into_iter().flat_map(|status| status.caps);
        Vec::from_iter(caps.map(|cap| cap.spent)) == [expected; EXECUTOR_NAMES.len()]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn previous_release_upgrades_and_rolls_back_with_a_cap_and_redundant_bots() {
    let released_binary = build_binary("build-previous-release", "0.5.0");
    let mut deployment = Deployment::start_release(&released_binary, None).await;
    let path = deployment.get_path("cluster/cluster.toml");
    let limits = format!("\n[limits]\nperiod_s = {PERIOD_S}\nmax_fee_lamports_per_period = 1_000_000_000_000\n");
    let text = fs::read_to_string(&path).unwrap();
    let text = text.lines().filter(|line| !line.starts_with("period_s")).collect::<Vec<_>>().join("\n");
    fs::write(&path, text.replace("\n[limits]\n", &limits)).unwrap();
    deployment.run_quorate("apply --timeout-s=60 --allow-increase");
    wait_for_spent_lamports(&deployment, 0).await;
    let options = deployment.load_client_options("bot");
    let regional_options = ["us", "eu"].map(|region| ClientOptions { region: Some(region.into()), ..options.clone() });
    let bot = Bot::start_redundant("bot", regional_options).await;

    (deployment.installed_binary, deployment.operator_binary) = (BINARY.into(), BINARY.into());
    deployment.restart_executors(0..3).await;
    deployment.run_quorate("token add reader --scopes read");
    deployment.run_quorate("apply --timeout-s=60 --allow-increase");
    assert!(deployment.run_quorate_expecting(1, "upgrade finalize").contains("eu-2 runs a binary of cluster_version"));

    // The release reads what this binary has written: after a crash, from its peers onto an empty disk, and after a stop.
    deployment.installed_binary = released_binary.clone();
    deployment.kill_executor(0);
    deployment.start_executor(0);
    deployment.wait_until_healthy().await;
    deployment.kill_executor(3);
    fs::remove_dir_all(deployment.get_data_directory(3)).unwrap();
    deployment.start_executor(3);
    deployment.wait_until_healthy().await;
    deployment.restart_executors(1..3).await;

    deployment.installed_binary = BINARY.into();
    deployment.restart_executors(0..5).await;
    assert_cluster_version(&deployment, ClusterVersion::OLDEST.0).await;
    deployment.run_quorate("upgrade finalize --timeout-s=60");

    // These machines still have the earlier document, and the second one loses the stored document with its disk.
    deployment.kill_executor(0);
    deployment.installed_binary = released_binary;
    deployment.start_executor(0);
    let expected_error = format!("the cluster has cluster_version={}", ClusterVersion::NEWEST.0);
    assert!(deployment.wait_for_failure(0).await.contains(&expected_error));
    deployment.installed_binary = BINARY.into();
    deployment.start_executor(0);
    deployment.wait_until_healthy().await;
    deployment.kill_executor(1);
    fs::remove_dir_all(deployment.get_data_directory(1)).unwrap();
    deployment.start_executor(1);
    deployment.wait_until_healthy().await;
    let history = bot.stop().await;
    let report: serde_json::Value = serde_json::from_str(&deployment.run_quorate("report --by token --json")).unwrap();
    assert_eq!(report["total"]["submitted_count"], history.len() / 2, "{report}");

    (0..EXECUTOR_NAMES.len()).for_each(|index| deployment.kill_executor(index));
    (0..EXECUTOR_NAMES.len()).for_each(|index| deployment.start_executor(index));
    deployment.wait_until_healthy().await;
    assert_cluster_version(&deployment, ClusterVersion::NEWEST.0).await;
    assert_zero_misses(&deployment, &history).await;
    wait_for_spent_lamports(&deployment, report["total"]["fee_lamports"].as_u64().unwrap()).await;
    for index in 0..EXECUTOR_NAMES.len() {
        let log = deployment.read_log(index);
        assert!(!log.contains("dropped a peer's packet"), "{log}");
    }
}
