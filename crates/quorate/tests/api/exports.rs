//! `quorate outcomes` is complete and right, or it fails and says what is missing.

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultKind};
use serde_json::Value;

use crate::cluster::{TIMEOUT, TestCluster, create_intent, wait_until};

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
        (vec!["--since", "2200-01-01", "--token", token], vec![]),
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
    let (exit_code, text) = cluster.run_command(&["outcomes", "--executor", isolated_name, "--token", "other"]);
    assert!(exit_code == 1 && text.starts_with("error: --token: expected one of"), "{text}");

    let ids_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&ids_file, "\u{feff}=first\r\nnever fired\r\n=first\r\n").unwrap();
    let (exit_code, text) =
        cluster.run_command(&["outcomes", "--format", "csv", "--ids", ids_file.path().to_str().unwrap()]);
    assert_eq!((exit_code, text.lines().count()), (4, 3), "{text}");
    assert!(text.contains(&format!(",{token},'=first,")) && text.contains("no outcome of \"never fired\""), "{text}");
    std::fs::write(&ids_file, "unseen \n").unwrap();
    let (exit_code, text) = cluster.run_command(&["outcomes", "--ids", ids_file.path().to_str().unwrap()]);
    assert!(exit_code == 1 && text.contains("remove the white space"), "{text}");

    assert_eq!(cluster.post(1, "/v1/settlements/settled?wait_ms=30000").await.1["reason"], "not_started");
    assert_eq!(export(&["--token", token]).last().unwrap()["reason"], "not_started");
}

#[tokio::test]
async fn landing_keeps_its_period_at_an_executor_that_was_paused() {
    let cluster = TestCluster::start().await;
    let name = &cluster.description.executors[0].name;
    let fault_id = cluster.apply_fault(FaultKind::Pause, name);
    assert_eq!(cluster.submit(2, &create_intent("missed", 1)).await["status"], "submitted");
    let get_time_ms = async || cluster.get(2, "/v1/status").await.1["time_ms"].as_u64().unwrap();
    let boundary_ms = get_time_ms().await + 200;
    wait_until(async || get_time_ms().await > boundary_ms + 1_000).await;
    cluster.cluster.undo_fault(fault_id).unwrap();
    for (bound, expected_count) in [("--until", 1), ("--since", 0)] {
        let arguments = ["outcomes", "--executor", name, bound, &boundary_ms.to_string()];
        wait_until(async || {
            let (exit_code, text) = cluster.run_command(&arguments);
            assert!(exit_code != 0 || text.lines().count() == expected_count, "bound={bound}: {text}");
            exit_code == 0
        })
        .await;
    }
}

#[tokio::test]
async fn executor_without_the_ledger_or_the_requests_gives_no_wrong_export() {
    let cluster = TestCluster::start().await;
    let name = &cluster.description.executors[0].name;
    let fault_id = cluster.apply_fault(FaultKind::LedgerPartition, name);
    let (exit_code, text) = cluster.run_command(&["outcomes", "--executor", name]);
    assert!(exit_code == 3 && text.contains("it lacks the landings after slot"), "{text}");
    cluster.cluster.undo_fault(fault_id).unwrap();

    let fault_id = cluster.apply_fault(FaultKind::Partition { one_way: false }, name);
    let answer = cluster.submit(1, &create_intent("unseen", 1)).await;
    wait_until(async || cluster.get(0, "/v1/outcomes?wait_ms=0").await.1["position"] == 1).await;
    let block_row = cluster.get(0, "/v1/outcomes").await.1["outcomes"][0].clone();
    assert_eq!((&block_row["token"], &block_row["fee_lamports"]), (&Value::Null, &answer["fee_lamports"]));

    let targets = cluster.description.executors[1..].iter().map(|executor| executor.name.clone()).collect();
    cluster.cluster.apply_fault(&Fault { kind: FaultKind::Kill, targets }).unwrap();
    cluster.cluster.undo_fault(fault_id).unwrap();
    let token = cluster.get(0, "/v1/status").await.1["token_names"][0].clone();
    let (exit_code, text) = cluster.run_command(&["outcomes", "--token", token.as_str().unwrap()]);
    assert!(exit_code == 3 && text.contains("knows the token of 1 landings") && !text.contains('{'), "{text}");
}

#[tokio::test]
async fn retention_starts_at_the_final_block_and_an_export_reports_it() {
    let cluster = TestCluster::start_with(|options| {
        options.settings.slot_bound_retention_slots = Some(options.settings.lifetime_slots + 1);
        options.ledger_arguments.push("--finality-slots=20".into());
    })
    .await;
    let slot = cluster.get(0, "/v1/status").await.1["pin_slot"].as_u64().unwrap();
    let intent = create_intent(&format!("@{slot}:retained"), 1);
    assert_eq!(cluster.post_intent(0, &intent, 0).await.0, 202);
    let fault_id = cluster.apply_fault(FaultKind::Kill, "ap-northeast-1");
    wait_until(async || cluster.get(0, "/v1/status").await.1["newest_slot"].as_u64().unwrap() > slot + 12).await;
    cluster.cluster.undo_fault(fault_id).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    let repeated = Intent { triggered_at_ms: Some(1_700_000_000_000), ..intent };
    for executor in [4, 0] {
        assert_eq!(cluster.submit(executor, &repeated).await["status"], "submitted");
    }

    let ids_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&ids_file, "@1:dropped\n").unwrap();
    let (exit_code, text) = cluster.run_command(&["outcomes", "--ids", ids_file.path().to_str().unwrap()]);
    assert!(exit_code == 3 && text.contains("has left the retention") && !text.contains("no outcome"), "{text}");
    let (exit_code, text) = cluster.run_command(&["outcomes"]);
    assert!(exit_code == 3 && text.contains("the retention may have dropped"), "{text}");
    assert_eq!(cluster.run_command(&["outcomes", "--since", "2200-01-01"]), (0, String::new()));
}

#[tokio::test]
async fn stalled_disk_delays_an_export_only_for_a_timeout() {
    let cluster = TestCluster::start_with(|options| options.load_shim = true).await;
    cluster.apply_fault(FaultKind::SlowDisk { delay_ms: 600_000.0 }, &cluster.description.executors[3].name);
    assert_eq!(cluster.submit(0, &create_intent("unsynced", 1)).await["status"], "submitted");
    wait_until(async || cluster.get(3, "/v1/status").await.1["outcome_count"] == 1).await;
    let (exit_code, text) = cluster.run_command(&["outcomes"]);
    assert_eq!((exit_code, text.matches("\"signature\"").count()), (0, 1), "{text}");
}
