//! `submit`, `status`, `explain`, `outcomes`, `stop` and `resume`.

use quorate_cluster::FaultKind;
use serde_json::{Value, json};

use crate::cluster::{TIMEOUT, TestCluster, WINDOW_MS, create_intent, wait_until};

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
    wait_until(async || cluster.run_json_command(&["status"]).1["quorum_margin"] == 1).await;
    let (exit_code, text) = cluster.run_command(&["status"]);
    assert!(exit_code == 0 && text.starts_with("serving: 4 of 5") && text.contains("(last in prices)"), "{text}");
    cluster.apply_fault(FaultKind::Kill, "us-east");
    wait_until(async || cluster.run_command(&["status"]).0 == 1).await;
    assert_eq!(cluster.run_json_command(&["stop"]).1["is_effective"], false);
}

#[tokio::test]
async fn emergency_stop_survives_a_restart_and_consumes_no_id() {
    let cluster = TestCluster::start().await;
    assert_eq!(cluster.run_command(&["stop"]).0, 0);
    let fault_id = cluster.apply_fault(FaultKind::Kill, "us-east-1");
    assert_eq!(cluster.run_command(&["stop"]).0, 3);
    cluster.cluster.undo_fault(fault_id).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(cluster.get(0, "/v1/status").await.1["is_stopped"], true);
    assert_eq!(cluster.run_command(&["status"]).0, 1);

    let (exit_code, text) = cluster.run_command(&["submit", "a", "--example", "liquidation"]);
    assert!(exit_code == 1 && text.starts_with("error: stopped"), "{text}");
    assert_eq!(cluster.list_sent_signatures("a"), [""; 0]);
    assert_eq!(cluster.run_command(&["resume"]).0, 0);
    assert_eq!(submit_example(&cluster, "a", "liquidation").1["status"], "submitted");
}

#[tokio::test]
async fn outcomes_are_exported_by_period_token_and_id() {
    let cluster = TestCluster::start().await;
    let first = cluster.submit(0, &create_intent("=first", 1)).await;
    let export = |arguments: &[&str]| {
        let (exit_code, text) = cluster.run_command(&[&["outcomes"], arguments].concat());
        assert_eq!(exit_code, 0, "{text}");
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect::<Vec<serde_json::Value>>()
    };
    let [row] = &export(&[])[..] else { panic!("expected one outcome") };
    assert_eq!((&row["signature"], &row["fee_lamports"]), (&first["signature"], &first["fee_lamports"]));
    assert!(row["fee_lamports"].as_u64().unwrap() >= 5_000, "{row}");
    assert_eq!(row["fee_payer"], cluster.description.fee_payer);
    let (token, boundary_ms) = (row["token"].as_str().unwrap(), (row["time_ms"].as_u64().unwrap() + 1).to_string());

    let late = quorate_api::Intent { triggered_at_ms: Some(1_700_000_000_000), ..create_intent("late", 2) };
    cluster.submit(0, &late).await;
    let cases = [
        (vec!["--until", &boundary_ms], vec!["submitted"]),
        (vec!["--since", &boundary_ms, "--token", token], vec!["refused"]),
        (vec!["--token", "other"], vec![]),
    ];
    for (arguments, expected) in cases {
        assert_eq!(export(&arguments).iter().map(|row| row["status"].clone()).collect::<Vec<_>>(), expected);
    }
    for executor in &cluster.description.executors {
        let rows = export(&["--executor", &executor.name]);
        let actual = ["token", "fee_payer", "fee_lamports"].map(|key| &rows[0][key]);
        assert_eq!(actual, ["token", "fee_payer", "fee_lamports"].map(|key| &row[key]), "executor={}", executor.name);
    }

    let isolated_name = &cluster.description.executors[0].name;
    let fault_id = cluster.apply_fault(FaultKind::Partition { one_way: false }, isolated_name);
    wait_until(async || cluster.run_command(&["outcomes", "--executor", isolated_name]).0 == 3).await;
    let unseen = cluster.submit(1, &create_intent("unseen", 3)).await;
    assert_eq!(export(&[]).len(), 3);
    wait_until(async || cluster.get(0, "/v1/outcomes?wait_ms=0").await.1["position"] == 3).await;
    assert!(cluster.get(0, "/v1/outcomes").await.1["outcomes"][2]["token"].is_null());
    cluster.cluster.undo_fault(fault_id).unwrap();
    wait_until(async || cluster.run_command(&["outcomes", "--executor", isolated_name]).0 == 0).await;
    let rows = export(&["--executor", isolated_name, "--token", token]);
    assert_eq!((rows[2]["token"].as_str(), &rows[2]["fee_lamports"]), (Some(token), &unseen["fee_lamports"]));
    assert_eq!(export(&["--executor", isolated_name, "--token", "other"]).len(), 0);

    let ids_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&ids_file, "\u{feff}=first\r\nnever fired\r\n").unwrap();
    let (exit_code, text) =
        cluster.run_command(&["outcomes", "--format", "csv", "--ids", ids_file.path().to_str().unwrap()]);
    assert_eq!((exit_code, text.lines().count()), (4, 3), "{text}");
    assert!(text.contains(&format!(",{token},'=first,")) && text.contains("no outcome of \"never fired\""), "{text}");
}
