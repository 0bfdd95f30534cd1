//! `quorate apply`, and the spread of the cluster document.

use std::fs;
use std::path::Path;
use std::process::Command;

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultKind};
use quorate_config::{ClusterDirectory, ExecutorConfig, Scope, SignedPublicDocument, TokenGrant};
use quorate_transaction::programs::{MEMO_PROGRAM, build_transfer_instruction};
use quorate_types::{Action, Address, Instruction};
use serde_json::Value;

use crate::cluster::{EXECUTOR_COUNT, TIMEOUT, TestCluster, create_intent, wait_until};

fn create_instruction_intent(intent_id: &str, instruction: Instruction) -> Intent {
    let action = Action::Instructions { instructions: vec![instruction], lookup_tables: Vec::new() };
    Intent { action, ..create_intent(intent_id, 0) }
}

fn create_memo(intent_id: &str) -> Intent {
    create_instruction_intent(
        intent_id,
        Instruction { program_id: MEMO_PROGRAM, accounts: Vec::new(), data: b"memo".into() },
    )
}

fn create_transfer(cluster: &TestCluster, intent_id: &str, lamports: u64) -> Intent {
    let sender = cluster.description.fee_payer.parse().unwrap();
    create_instruction_intent(intent_id, build_transfer_instruction(sender, Address::new_from_array([7; 32]), lamports))
}

fn add_transfer_limit(text: String) -> String {
    text + "\n[limits.token.testbed]\n# One payment.\nmax_transfer_lamports = 500\n"
}

fn forbid_memos(text: String) -> String {
    text.replace(&format!("\"{MEMO_PROGRAM}\", "), "")
}

async fn get_configuration(cluster: &TestCluster, executor: usize) -> Value {
    cluster.get(executor, "/v1/status").await.1["configuration"].take()
}

async fn wait_for_document(cluster: &TestCluster, executors: impl IntoIterator<Item = usize>, id: impl ToString) {
    for executor in executors {
        wait_until(async || get_configuration(cluster, executor).await["document"] == id.to_string()).await;
    }
}

/// Waits until us-east-1 reports `configuration_differs` for exactly `expected`, and returns its status.
async fn wait_for_differing(cluster: &TestCluster, expected: &[&str]) -> Value {
    let mut status = Value::Null;
    wait_until(async || {
        status = cluster.get(0, "/v1/status").await.1;
        let problems = status["problems"].as_array().unwrap();
        let problem = problems.iter().find(|problem| problem["code"] == "configuration_differs");
        problem.map_or(&[][..], |problem| problem["executors"].as_array().unwrap()) == expected
    })
    .await;
    status
}

fn apply_fault(cluster: &TestCluster, kind: FaultKind, targets: &[&str]) -> quorate_cluster::FaultId {
    cluster.cluster.apply_fault(&Fault { kind, targets: targets.iter().map(|&name| name.into()).collect() }).unwrap()
}

fn get_root(cluster: &TestCluster) -> std::path::PathBuf {
    cluster.get_cluster_file_path().parent().unwrap().to_owned()
}

/// Returns a copy of the cluster directory, whose documents reach an executor only through its API or its peers.
fn copy_cluster_directory(cluster: &TestCluster) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    let paths = quorate_config::ClusterLayout::CONFIGURATION_ENTRIES.map(|entry| get_root(cluster).join(entry));
    assert!(Command::new("cp").arg("--archive").args(paths).arg(copy.path()).status().unwrap().success());
    copy
}

fn edit_cluster_file(root: &Path, edit: impl FnOnce(String) -> String) {
    let path = root.join("cluster.toml");
    fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
}

fn run_apply(root: &Path, arguments: &[&str]) -> (i32, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
    let output = command.arg("apply").arg("--cluster-dir").arg(root).args(arguments).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
fn assert_apply(root: &Path, arguments: &[&str], expected_exit_code: i32, expected_text: &str) {
    let (exit_code, text) = run_apply(root, arguments);
    assert!(exit_code == expected_exit_code && text.contains(expected_text), "exit_code={exit_code}, text={text}");
}

async fn assert_limit_holds(cluster: &TestCluster, executors: impl IntoIterator<Item = usize>, prefix: &str) {
    for executor in executors {
        let (status, body) = cluster.post_intent(executor, &create_transfer(cluster, "large", 501), 30_000).await;
        assert_eq!(status, 403, "executor={executor}, body={body}");
        let intent = create_transfer(cluster, &format!("{prefix}/{executor}"), 5);
        assert_eq!(cluster.submit(executor, &intent).await["status"], "submitted");
    }
}

#[tokio::test]
async fn no_prefix_of_the_cluster_file_or_of_the_document_lifts_a_limit() {
    let cluster = TestCluster::start().await;
    let (root, path) = (get_root(&cluster), cluster.get_cluster_file_path());
    edit_cluster_file(&root, add_transfer_limit);
    assert_apply(&root, &["--timeout-s=60"], 0, "limits.token.testbed.max_transfer_lamports: none -> 500");
    let text = fs::read_to_string(&path).unwrap();
    let line_ends = text.match_indices('\n').map(|(index, _)| index);
    for length in line_ends.chain(text.find("[limits.token").unwrap()..text.len()) {
        fs::write(&path, &text[..length]).unwrap();
        // Losing the last digits lowers the limit.
        if length <= text.len() - "500\n".len() {
            assert_apply(&root, &[], 1, "error: ");
        }
    }
    assert_limit_holds(&cluster, 0..EXECUTOR_COUNT, "cut-file").await;

    // The operator's copy is cut at two running executors, and both copies at one that restarts.
    let configs = [0, 1, 2].map(|index| cluster.cluster.get_executor_config(index));
    let document = fs::read(configs[0].get_document_path()).unwrap();
    for (index, config) in configs.iter().enumerate().take(2) {
        fs::write(config.get_document_path(), &document[..document.len() * (1 + 8 * index) / 10]).unwrap();
        wait_until(async || get_configuration(&cluster, index).await["reload_error"].to_string().contains("damaged"))
            .await;
    }
    let fault_id = cluster.apply_fault(FaultKind::Kill, &configs[2].name);
    for path in [configs[2].get_document_path(), configs[2].get_stored_document_path()] {
        fs::write(path, &document[..document.len() - 3]).unwrap();
    }
    let output = Command::new(env!("CARGO_BIN_EXE_quorate"))
        .args(["executor", "--config"])
        .arg(cluster.get_config_path(&configs[2].name))
        .output()
        .unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("damaged"), "{output:?}");
    // With the first document as its only one, it takes the limit from its peers.
    configs[2].document.save(&configs[2].get_document_path()).unwrap();
    cluster.cluster.undo_fault(fault_id).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_limit_holds(&cluster, 0..EXECUTOR_COUNT, "cut-document").await;

    fs::write(&path, text.replace("= 500\n", "= 501\n")).unwrap();
    assert_apply(&root, &[], 1, "raises limits.token.testbed.max_transfer_lamports; if the file is complete");
    assert_apply(&root, &["--allow-increase", "--timeout-s=60"], 0, "max_transfer_lamports: 500 -> 501");
    assert_eq!(cluster.submit(4, &create_transfer(&cluster, "large", 501)).await["status"], "submitted");
}

#[tokio::test]
async fn apply_exits_with_3_without_a_quorum_and_the_document_spreads_by_itself() {
    let cluster = TestCluster::start().await;
    let copy = copy_cluster_directory(&cluster);
    apply_fault(&cluster, FaultKind::Kill, &["eu-central", "ap-northeast"]);
    edit_cluster_file(copy.path(), add_transfer_limit);
    assert_apply(copy.path(), &["--timeout-s=1"], 3, "us-east-1: it has the document, and waits for eu-central-1");
    cluster.cluster.heal(&[]).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_limit_holds(&cluster, 0..EXECUTOR_COUNT, "healed").await;
    assert_apply(copy.path(), &["--timeout-s=60"], 0, "cluster.toml has no changes");

    // The operator's copies on the machines are still the first document.
    apply_fault(&cluster, FaultKind::Kill, &["us-east", "eu-central", "ap-northeast"]);
    cluster.cluster.heal(&[]).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_limit_holds(&cluster, [0], "restarted").await;
    let config = ExecutorConfig::load(&cluster.get_config_path("us-east-1")).unwrap();
    let public_part: SignedPublicDocument = serde_json::from_str(&cluster.get_text(4, "/v1/cluster").await.1).unwrap();
    let content = public_part.verify(&config.load_authority_key().unwrap()).unwrap();
    assert_eq!((content.version, &content), (config.document.version + 1, &public_part.content));
    assert_eq!(content.groups[0].executors[4].url, cluster.description.executors[4].http_url);
}

#[tokio::test]
async fn limit_that_was_applied_without_two_executors_holds_at_their_return() {
    let cluster = TestCluster::start().await;
    let copy = copy_cluster_directory(&cluster);
    apply_fault(&cluster, FaultKind::Kill, &["us-east"]);
    edit_cluster_file(copy.path(), add_transfer_limit);
    assert_apply(copy.path(), &["--timeout-s=60"], 0, "in force");
    assert_eq!(cluster.get(2, "/v1/status").await.1["members"].as_array().unwrap().len(), 3);
    cluster.cluster.heal(&[]).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_limit_holds(&cluster, 0..2, "returned").await;
}

#[tokio::test]
async fn outdated_copy_of_the_directory_lifts_no_limit_even_with_a_higher_version() {
    let cluster = TestCluster::start().await;
    let (root, copy) = (get_root(&cluster), copy_cluster_directory(&cluster));
    edit_cluster_file(copy.path(), add_transfer_limit);
    assert_apply(copy.path(), &["--timeout-s=60"], 0, "in force");
    for name in ["first", "second"] {
        let grant = TokenGrant::new(name, [Scope::Read], 1);
        cluster.open_directory().add_token(&grant).unwrap();
    }
    for executor in 0..EXECUTOR_COUNT {
        let has_error =
            async || get_configuration(&cluster, executor).await["reload_error"].to_string().contains("descend");
        wait_until(has_error).await;
    }
    assert_apply(&root, &["--allow-increase"], 1, "another copy of the cluster directory");
    assert_apply(&root, &["--supersede"], 1, "raises limits.token.testbed.max_transfer_lamports");
    assert_limit_holds(&cluster, 0..EXECUTOR_COUNT, "forked").await;

    edit_cluster_file(&root, add_transfer_limit);
    assert_apply(&root, &["--supersede", "--allow-increase", "--timeout-s=60"], 0, "  token.second.scopes: none ->");
    assert_limit_holds(&cluster, [0], "merged").await;
    wait_until(async || get_configuration(&cluster, 0).await["reload_error"].is_null()).await;
}

#[tokio::test]
async fn two_documents_of_one_version_lower_the_margin_until_one_supersedes_both() {
    let cluster = TestCluster::start().await;
    let copies = [(); 2].map(|()| copy_cluster_directory(&cluster));
    edit_cluster_file(copies[0].path(), forbid_memos);
    edit_cluster_file(copies[1].path(), add_transfer_limit);
    let fault_id = apply_fault(&cluster, FaultKind::Partition { one_way: false }, &["us-east"]);
    for (copy, executors) in copies.iter().zip([0..2, 2..EXECUTOR_COUNT]) {
        let mut directory = ClusterDirectory::open(copy.path()).unwrap();
        directory.save_changes(directory.read_pending_changes().unwrap(), &[]).unwrap();
        for index in executors.clone() {
            directory.get_document().save(&cluster.cluster.get_executor_config(index).get_document_path()).unwrap();
        }
        wait_for_document(&cluster, executors, directory.get_document().get_id()).await;
    }
    cluster.cluster.undo_fault(fault_id).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(wait_for_differing(&cluster, &["us-east-1", "us-east-2"]).await["quorum_margin"], 0);
    let text = cluster.run_command(&["status"]).1;
    assert!(text.lines().any(|line| line.starts_with("us-east-1, us-east-2  ") && line.contains(" limits ")), "{text}");
    assert_eq!(cluster.post_intent(0, &create_memo("forbidden"), 5_000).await.0, 403);
    assert_eq!(cluster.submit(2, &create_memo("three-voters")).await["status"], "submitted");
    let fault_id = cluster.apply_fault(FaultKind::Pause, "ap-northeast-1");
    assert_eq!(cluster.submit(2, &create_memo("two-voters")).await["status"], "refused");
    cluster.cluster.undo_fault(fault_id).unwrap();

    assert_apply(copies[1].path(), &["--supersede"], 1, "raises limits.allowed_programs");
    assert_apply(copies[1].path(), &["--supersede", "--allow-increase", "--timeout-s=60"], 0, "in force");
    wait_for_differing(&cluster, &[]).await;
    wait_for_document(&cluster, [0], ClusterDirectory::open(copies[1].path()).unwrap().get_document().get_id()).await;
    assert_eq!(cluster.submit(0, &create_memo("forbidden")).await["status"], "submitted");
}

#[tokio::test(flavor = "multi_thread")]
async fn superseding_from_a_backup_with_another_period_length_keeps_the_count_of_a_cap() {
    let cluster = TestCluster::start_with(|options| {
        (options.limits.period_s, options.limits.max_transfer_lamports_per_period) = (1, Some(1_000));
    })
    .await;
    let lengthen_period = |text: String| text.replace("period_s = 1\n", "period_s = 10000000000\n");
    let [current, backup] = [(); 2].map(|()| copy_cluster_directory(&cluster));
    [&current, &backup].into_iter().for_each(|copy| edit_cluster_file(copy.path(), lengthen_period));
    assert_apply(current.path(), &["--timeout-s=60"], 0, "limits.period_s");
    let has_long_period =
        async || cluster.get(0, "/v1/status").await.1["caps"][0]["period_end_s"] == 10_000_000_000_u64;
    wait_until(has_long_period).await;
    assert_eq!(crate::spending::submit_transfer(&cluster, 0, "whole", 1_000).await, "submitted");

    assert_apply(backup.path(), &["--supersede", "--timeout-s=60"], 0, "in force");
    assert_eq!(crate::spending::submit_transfer(&cluster, 0, "beyond", 1).await, "period_limit_exceeded");
}

#[tokio::test]
async fn rejected_apply_leaves_its_document_at_no_executor() {
    let cluster = TestCluster::start().await;
    let copies = [(); 2].map(|()| copy_cluster_directory(&cluster));
    let first_id = cluster.open_directory().get_document().get_id();
    apply_fault(&cluster, FaultKind::Partition { one_way: false }, &["ap-northeast"]);
    edit_cluster_file(copies[0].path(), add_transfer_limit);
    // The partition does not cut the operator off, so the document goes to one executor of the majority.
    let mut directory = ClusterDirectory::open(copies[0].path()).unwrap();
    directory.save_changes(directory.read_pending_changes().unwrap(), &[]).unwrap();
    directory.get_document().save(&cluster.cluster.get_executor_config(0).get_document_path()).unwrap();
    wait_for_document(&cluster, 0..4, directory.get_document().get_id()).await;

    ClusterDirectory::open(copies[1].path()).unwrap().add_token(&TokenGrant::new("other", [Scope::Read], 1)).unwrap();
    assert_apply(copies[1].path(), &["--timeout-s=60"], 1, "another copy of the cluster directory");
    assert_eq!(get_configuration(&cluster, 4).await["document"], first_id.to_string());
}

#[tokio::test]
async fn executor_rejects_a_successor_with_a_lower_cluster_version() {
    let cluster = TestCluster::start().await;
    let (copy, first_id) = (copy_cluster_directory(&cluster), cluster.open_directory().get_document().get_id());
    ClusterDirectory::open(copy.path())
        .unwrap()
        .set_cluster_version(quorate_config::ClusterVersion::OLDEST, 0)
        .unwrap();
    wait_until(async || run_apply(copy.path(), &["--timeout-s=0"]).1.contains("the logs already have the formats"))
        .await;
    assert_eq!(get_configuration(&cluster, 0).await["document"], first_id.to_string());
}
