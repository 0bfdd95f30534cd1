//! The shell functions of `docs/operating/operations.md`, and the readiness probe of the manifest.

use std::fs;
use std::path::Path;
use std::process::Command;

use quorate_config::{ClusterDirectory, ClusterPlan, KeyAlgorithm, Keypair, Machine, initialize_cluster};

use crate::deployment::{Deployment, copy_directory, wait_until};

const GUIDE: &str = include_str!("../../../../docs/operating/operations.md");
const MANIFEST: &str = include_str!("../../../../deploy/containers/executor.yaml");
/// The machine's `/etc` is the directory `etc`.
const REMOTE_COMMANDS: &str = r#"ssh() { sh -c "${2//\/etc/etc}"; }; rsync() { echo copied; }"#;

/// Returns whether `copy_configuration` of the cluster directory `source` calls rsync.
fn run_copy(directory: &Path, source: &str) -> bool {
    let definitions = GUIDE.split("```").nth(1).unwrap().trim_start_matches("sh");
    let script =
        format!("{definitions}{REMOTE_COMMANDS}\nQUORATE_CLUSTER_DIR={source}; copy_configuration us-east-1 host");
    let output = Command::new("bash").args(["-c", &script]).current_dir(directory).output().unwrap();
    assert_eq!(output.status.success(), output.stdout == b"copied\n", "{output:?}");
    output.status.success()
}

#[test]
fn copy_configuration_undoes_no_default_retirement_or_replacement() {
    let directory = tempfile::tempdir().unwrap();
    let [root, machine] = ["cluster", "etc/quorate"].map(|name| directory.path().join(name));
    initialize_cluster(&ClusterPlan::parse(include_str!("../../../../deploy/cluster.toml")).unwrap(), &root).unwrap();
    let (mut cluster, key) = (ClusterDirectory::open(&root).unwrap(), Keypair::generate(KeyAlgorithm::Ed25519));
    let old_address = cluster.get_fee_payers()[0].address;
    cluster.add_fee_payer(&key).unwrap();
    copy_directory(&root.join("executors/us-east-1"), &machine);
    for step in ["set-default", "retire", "replace"] {
        let backup = directory.path().join(step);
        copy_directory(&root, &backup);
        match step {
            "set-default" => cluster.set_default_fee_payer(key.get_public_key(), 10).unwrap(),
            "retire" => drop(cluster.retire_fee_payer(old_address, 1000).unwrap()),
            _ => cluster.replace_machine("us-east-1", &Machine::from_address("10.1.0.1".parse().unwrap())).unwrap(),
        }
        assert!(run_copy(directory.path(), "cluster"), "step={step}");
        copy_directory(&root.join("executors/us-east-1"), &machine);
        assert!(run_copy(directory.path(), "cluster"), "step={step}");
        assert!(!run_copy(directory.path(), step), "step={step}");
    }
    // After a takeover without the machine's files, the directory has the new document and the old keys.
    fs::copy(
        machine.join("cluster-document.json"),
        directory.path().join("replace/executors/us-east-1/cluster-document.json"),
    )
    .unwrap();
    assert!(!run_copy(directory.path(), "replace"));
}

#[test]
fn copy_configuration_removes_only_retired_keys_from_a_machine() {
    type Change = fn(&mut ClusterDirectory, &Keypair);
    let changes: [Change; 3] = [
        |cluster, key| cluster.add_fee_payer(key).unwrap(),
        |cluster, key| cluster.add_authority(key).unwrap(),
        |cluster, key| drop(cluster.rotate_record_payer(key).unwrap()),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        let [root, backup, machine] = ["cluster", "backup", "etc/quorate"].map(|name| directory.path().join(name));
        initialize_cluster(&ClusterPlan::parse(include_str!("../../../../deploy/cluster.toml")).unwrap(), &root)
            .unwrap();
        let is_copied = |source| run_copy(directory.path(), source);
        assert!(is_copied("cluster"), "a new machine has no files");
        copy_directory(&root, &backup);
        copy_directory(&root.join("executors/us-east-1"), &machine);
        let (mut cluster, key) = (ClusterDirectory::open(&root).unwrap(), Keypair::generate(KeyAlgorithm::Ed25519));
        change(&mut cluster, &key);
        assert!(is_copied("cluster"), "index={index}");
        copy_directory(&root.join("executors/us-east-1"), &machine);
        assert!(!is_copied("backup"), "index={index}");
        if index == 0 {
            cluster.retire_fee_payer(key.get_public_key(), 0).unwrap();
            assert!(is_copied("cluster"));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn readiness_probe_fails_while_a_further_eviction_would_leave_no_quorum_of_disks() {
    let mut deployment = Deployment::start().await;
    let probe_path = MANIFEST.split("httpGet: { path: ").nth(1).unwrap().split(',').next().unwrap().trim_matches('"');
    let ca_pem = fs::read(deployment.get_path("cluster/clients/operator/ca.pem")).unwrap();
    let builder = reqwest::Client::builder().no_proxy();
    let client = builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(&ca_pem).unwrap()).build().unwrap();
    let url = deployment.load_client_options("operator").endpoints.remove(0).url;
    let get_status = async |path| client.get(format!("{url}{path}")).send().await.unwrap().status();
    deployment.kill_executor(4);
    wait_until("the probe passes beside one lost disk", async || get_status(probe_path).await == 200).await;
    deployment.kill_executor(3);
    wait_until("the probe fails beside two, and /readyz passes", async || {
        get_status(probe_path).await == 503 && get_status("/readyz").await == 200
    })
    .await;
    fs::remove_dir_all(deployment.get_data_directory(3)).unwrap();
    deployment.start_executor(3);
    wait_until("the probe passes again", async || get_status(probe_path).await == 200).await;
}
