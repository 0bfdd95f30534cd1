//! `docs/operating/rolling-upgrades.md`, with a second binary whose packets and log records have a further field.

use std::path::{Path, PathBuf};
use std::process::Command;

use quorate_config::ClusterVersion;

use crate::bot::{Bot, assert_zero_misses};
use crate::deployment::{BINARY, Deployment, EXECUTOR_NAMES};

fn build_next_release() -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-next-release");
    let output = Command::new(script).arg(Path::new(BINARY).parent().unwrap()).output().unwrap();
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
    let (next_binary, version) = (build_next_release(), ClusterVersion::NEWEST.0);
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
