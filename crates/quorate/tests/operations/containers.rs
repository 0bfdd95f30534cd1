//! The start of `docs/operating/containers.md`, with the files as a pod sees them.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};

use jiff::{SignedDuration, Timestamp};
use quorate_client::{Client, IntentStatus};

use crate::bot::create_intent;
use crate::deployment::{Deployment, EXECUTOR_NAMES, wait_until};

/// Writes an executor's configuration as the kubelet projects a secret: each name links into `..data`, which is swapped.
fn mount_secret(deployment: &Deployment, name: &str, revision: &str) {
    let mount = deployment.get_path("etc").join(name);
    fs::create_dir_all(mount.join(revision)).unwrap();
    for entry in fs::read_dir(deployment.get_path("cluster/executors").join(name)).unwrap().map(Result::unwrap) {
        let (copy, link) = (mount.join(revision).join(entry.file_name()), mount.join(entry.file_name()));
        fs::copy(entry.path(), &copy).unwrap();
        fs::set_permissions(copy, Permissions::from_mode(0o440)).unwrap();
        if !link.is_symlink() {
            symlink(format!("..data/{}", entry.file_name().display()), link).unwrap();
        }
    }
    symlink(revision, mount.join("..data_tmp")).unwrap();
    fs::rename(mount.join("..data_tmp"), mount.join("..data")).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cluster_starts_on_empty_volumes_and_follows_its_mounted_secrets() {
    let mut deployment = Deployment::create(Some("localhost")).await;
    fs::remove_dir_all(deployment.get_path("cluster/data")).unwrap();
    deployment.executor_options = format!("--first-start-before={}", Timestamp::now() + SignedDuration::from_mins(30));
    for (index, name) in EXECUTOR_NAMES.into_iter().enumerate() {
        mount_secret(&deployment, name, "..1");
        deployment.start_executor(index);
    }
    deployment.wait_until_healthy().await;

    let client = Client::connect(deployment.load_client_options("bot")).await.unwrap();
    let mut intent = create_intent("first", 0);
    intent.window_ms = 10_000;
    let answer = client.submit(&intent).await.unwrap();
    assert!(matches!(answer.status, IntentStatus::Submitted { .. }), "answer={answer:?}");

    let list_hashes = async || -> Vec<_> {
        let statuses = deployment.collect_statuses().await;
        statuses.into_iter().filter_map(|status| Some(status.configuration?.hash)).collect()
    };
    let mut previous_hashes = Vec::new();
    wait_until("every executor answers", async || {
        previous_hashes = list_hashes().await;
        previous_hashes.len() == EXECUTOR_NAMES.len()
    })
    .await;
    deployment.run_quorate("fee-payer add");
    EXECUTOR_NAMES.into_iter().for_each(|name| mount_secret(&deployment, name, "..2"));
    wait_until("every executor reloads its keys", async || {
        list_hashes().await.iter().filter(|hash| !previous_hashes.contains(hash)).count() == EXECUTOR_NAMES.len()
    })
    .await;
}
