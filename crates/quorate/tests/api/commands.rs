//! `submit`, `status`, `explain`, `settle`, `stop` and `resume`.

use quorate::reports::{ClearReport, ClusterGroups, ClusterStatus, StopCommand};
use quorate_api::proto::SetStoppedRequest;
use quorate_client::{ClientOptions, ExecutorGroup};
use quorate_cluster::FaultKind;
use serde_json::{Value, json};

use crate::cluster::{TIMEOUT, TestCluster, WINDOW_MS, wait_until};

fn submit_example(cluster: &TestCluster, intent_id: &str, kind: &str) -> (i32, Value) {
    cluster.run_json_command(&["submit", intent_id, "--example", kind, "--window-ms", &WINDOW_MS.to_string()])
}

#[tokio::test]
async fn submit_status_and_explain_report_a_divergent_executor() {
    let cluster = TestCluster::start().await;
    for kind in ["liquidation", "rebalance", "instructions"] {
        let (exit_code, answer) = submit_example(&cluster, kind, kind);
        assert_eq!(exit_code, 0, "{answer}");
        assert_eq!(cluster.list_sent_signatures(kind), [answer["signature"].as_str().unwrap()]);
    }
    let stale = ["submit", "stale", "--example", "liquidation", "--pinned-slot", "1"];
    assert_eq!(cluster.run_command(&stale), (3, "refused: stale_pin\n".to_owned()));
    let (exit_code, text) = cluster.run_command(&["submit", "a", "--action", r#"{"kind":"swap"}"#]);
    assert!(exit_code == 1 && text.contains("action.kind"), "{text}");
    assert_eq!(cluster.run_command(&["explain", "unknown"]).0, 1);

    cluster.apply_fault(FaultKind::CorruptInput, "us-east-2");
    let get_pin_slot = async || cluster.get(1, "/v1/status").await.1["pin_slot"].as_u64().unwrap();
    let fault_slot = get_pin_slot().await;
    wait_until(async || get_pin_slot().await > fault_slot + 3).await;
    let (_, answer) = submit_example(&cluster, "divergent", "liquidation");
    assert_eq!(answer["status"], "submitted");
    wait_until(async || cluster.run_json_command(&["explain", "divergent"]).1["mismatches"] != json!([])).await;
    let (exit_code, explanation) = cluster.run_json_command(&["explain", "divergent"]);
    assert_eq!((exit_code, &explanation["outcome"]["signature"]), (0, &answer["signature"]));
    let mismatches = explanation["mismatches"].as_array().unwrap();
    let mismatches: Vec<_> = mismatches.iter().map(|mismatch| (&mismatch["executor"], &mismatch["field"])).collect();
    assert_eq!(mismatches, [(&json!("us-east-2"), &json!("prices"))], "{explanation}");
    assert!(explanation["votes"].as_array().unwrap().len() >= 4, "{explanation}");
    assert!(cluster.run_command(&["explain", "divergent"]).1.contains("FIRST DIFFERENCE"));

    cluster.apply_fault(FaultKind::Kill, "eu-central-1");
    wait_until(async || {
        let (exit_code, text) = cluster.run_command(&["status"]);
        let has_margin = text.starts_with("serving: 4 of 5 executors answered, quorum margin 1");
        exit_code == 0 && has_margin && text.contains("(last in prices)")
    })
    .await;
    cluster.apply_fault(FaultKind::Kill, "us-east");
    wait_until(async || cluster.run_command(&["status"]).0 == 1).await;
    assert_eq!(cluster.run_json_command(&["stop", "--timeout-s=1"]).1["is_effective"], false);
}

#[tokio::test]
async fn emergency_stop_survives_a_restart_and_consumes_no_id() {
    let cluster = TestCluster::start().await;
    assert_eq!(cluster.run_command(&["stop"]).0, 0);
    let fault_id = cluster.apply_fault(FaultKind::Kill, "us-east-1");
    assert_eq!(cluster.run_command(&["stop"]).0, 0, "the silent member is removed");
    cluster.cluster.undo_fault(fault_id).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(cluster.get(0, "/v1/status").await.1["is_stopped"], true);
    assert_eq!(cluster.run_command(&["status"]).0, 1);

    let (exit_code, text) = cluster.run_command(&["submit", "a", "--example", "liquidation"]);
    assert!(exit_code == 1 && text.starts_with("error: stopped"), "{text}");
    assert_eq!(cluster.list_sent_signatures("a"), [""; 0]);

    let options = ClientOptions::from_config(&cluster.cluster.get_client_config(0).unwrap()).unwrap();
    let mut three_executors = ClusterGroups::discover(&options).await.unwrap();
    three_executors.groups[0].executors.truncate(3);
    let ExecutorGroup { name: group, executors } = three_executors.groups[0].clone();
    let request = SetStoppedRequest { is_stopped: true, ..SetStoppedRequest::default() };
    let command = StopCommand::new(group, executors, Vec::new(), request);
    let failures = command.apply().await.failures;
    assert!(failures.iter().any(|failure| failure.message.contains("3 of the cluster's 5")), "{failures:?}");
    assert_eq!(ClearReport::apply(&three_executors).await.failures, failures);
    assert_eq!(ClusterStatus::collect(&three_executors).await.failures.len(), 2);
    assert_eq!(cluster.run_command(&["resume"]).0, 0);
    assert_eq!(submit_example(&cluster, "a", "liquidation").1["status"], "submitted");

    // An output that cannot be written does not hide the effect.
    for (arguments, expected) in [(&["settle", "a"][..], "signature: "), (&["stop"], "stopped: confirmed")] {
        let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let (exit_code, text) = cluster.run_command_into(arguments, full_device);
        assert!(exit_code == 0 && text.contains(expected), "{text}");
    }
}

#[tokio::test]
async fn failed_transaction_is_shown_as_a_failure() {
    let failure_argument = "--failed-transaction-percent=100".to_owned();
    let cluster = TestCluster::start_with(|options| options.ledger_arguments.push(failure_argument)).await;
    let (exit_code, answer) = submit_example(&cluster, "failing", "liquidation");
    assert_eq!((exit_code, &answer["has_failed"]), (6, &json!(true)), "{answer}");
    let error = answer["execution_error"].as_str().unwrap();
    for (command, expected_exit_code) in [("settle", 6), ("explain", 0)] {
        let (exit_code, text) = cluster.run_command(&[command, "failing"]);
        assert!(text.lines().next().unwrap().contains("FAILED") && text.contains(error), "{text}");
        assert_eq!(exit_code, expected_exit_code, "command={command}");
    }
    wait_until(async || cluster.get_text(0, "/metrics").await.1.contains("quorate_failed_transactions_total 1\n"))
        .await;
    assert_eq!(cluster.run_command(&["settle", "unused"]), (3, "refused: not_started\n".to_owned()));
}
