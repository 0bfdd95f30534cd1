//! `quorate outcomes` is complete and right, or it fails and says what is missing.

use std::io::Read;

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultKind};
use quorate_config::TokenGrant;
use serde_json::Value;

use crate::cluster::{EXECUTOR_COUNT, TIMEOUT, TestCluster, create_intent, wait_until};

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

/// Empties the data directories of `indexes`, one after another.
async fn replace_disks(cluster: &TestCluster, indexes: &[usize]) {
    for &index in indexes {
        let fault_id = cluster.apply_fault(FaultKind::Wipe, &cluster.description.executors[index].name);
        cluster.cluster.undo_fault(fault_id).unwrap();
        cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    }
}

#[tokio::test]
async fn replaced_disks_move_no_outcome_across_a_bound_with_exit_code_0() {
    let cluster = TestCluster::start().await;
    assert_eq!(cluster.submit(0, &create_intent("first", 1)).await["status"], "submitted");
    let mut copies = Vec::new();
    for index in 0..EXECUTOR_COUNT {
        wait_until(async || cluster.get(index, "/v1/outcomes?wait_ms=0").await.1["position"] == 1).await;
        copies.push((cluster.get(index, "/v1/outcomes").await.1["outcomes"][0]["time_ms"].as_u64().unwrap(), index));
    }
    copies.sort_unstable();
    let (median_ms, last_ms) = (copies[2].0, copies[4].0);
    let export = |bound: &str, time_ms: u64| {
        let (exit_code, text) = cluster.run_command(&["outcomes", bound, &time_ms.to_string()]);
        (exit_code, text.matches("\"signature\"").count())
    };
    wait_until(async || export("--since", median_ms) == (0, 1)).await;

    replace_disks(&cluster, &[copies[2].1, copies[3].1]).await;
    wait_until(async || export("--until", last_ms + 1) == (0, 1)).await;
    // Two lost copies leave any time from the earliest to the latest of the other three.
    if copies[0].0 < last_ms {
        assert_eq!([export("--until", last_ms).0, export("--since", last_ms).0], [3, 3], "copies={copies:?}");
    }
    replace_disks(&cluster, &[copies[4].1]).await;
    let bound_ms = (last_ms + 1).min(copies[0].0 + 900);
    assert_eq!([export("--until", bound_ms).0, export("--since", bound_ms).0], [3, 3], "copies={copies:?}");
    assert_eq!([export("--until", last_ms + 1).1, export("--since", last_ms + 1).1], [1, 0]);
    wait_until(async || export("--until", last_ms + 1_001) == (0, 1)).await;
    wait_until(async || export("--since", copies[0].0 - 1_001) == (0, 1)).await;
    let token = cluster.get(0, "/v1/outcomes").await.1["outcomes"][0]["token"].clone();
    wait_until(async || cluster.run_command(&["outcomes", "--token", token.as_str().unwrap()]).0 == 0).await;

    let (_, closed_pipe) = std::io::pipe().unwrap();
    let (exit_code, text) = cluster.run_command_into(&["outcomes"], closed_pipe);
    assert!(exit_code == 3 && text.contains("closed the pipe"), "{text}");
}

/// A drop needs a full segment, so the refusal is still copied here. The replaced disks cannot know that.
#[tokio::test]
async fn replaced_disks_do_not_prove_that_no_expired_refusal_was_dropped() {
    const RETENTION_SLOTS: u64 = 140;
    let cluster =
        TestCluster::start_with(|options| options.settings.slot_bound_retention_slots = Some(RETENTION_SLOTS)).await;
    let get_status = async || cluster.get(0, "/v1/status").await.1;
    wait_until(async || get_status().await["retained_since_ms"].is_u64()).await;
    // The refusal is recorded long after its slot, so it leaves the retention long before its time does.
    let status = get_status().await;
    let (slot, since_ms) = (status["pin_slot"].as_u64().unwrap() - RETENTION_SLOTS + 15, status["time_ms"].to_string());
    let target = format!("/v1/settlements/@{slot}:late?wait_ms=30000");
    assert_eq!(cluster.post(0, &target).await.1["status"], "refused");
    wait_until(async || get_status().await["followed_slot"].as_u64().unwrap() > slot + RETENTION_SLOTS + 1).await;
    replace_disks(&cluster, &[0, 1, 2]).await;
    let targets = cluster.description.executors[3..].iter().map(|executor| executor.name.clone()).collect();
    cluster.cluster.apply_fault(&Fault { kind: FaultKind::Kill, targets }).unwrap();
    let (exit_code, text) = cluster.run_command(&["outcomes", "--since", &since_ms]);
    assert!(exit_code == 3 && text.contains("the retention may have dropped"), "{text}");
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

#[tokio::test]
async fn token_that_no_stream_lists_is_uncertain_without_a_quorum_of_original_copies() {
    let cluster = TestCluster::start().await;
    assert_eq!(cluster.submit(0, &create_intent("first", 1)).await["status"], "submitted");
    let token = cluster.get(0, "/v1/outcomes").await.1["outcomes"][0]["token"].clone();
    let grant = TokenGrant { name: "other".into(), scopes: TokenGrant::get_default_scopes(), max_requests_per_s: 1 };
    cluster.open_directory().add_token(&grant).unwrap();
    let other_token = &Value::from(grant.name);
    let export = |token: &Value| {
        let (exit_code, text) = cluster.run_command(&["outcomes", "--token", token.as_str().unwrap()]);
        (exit_code, text.matches("\"signature\"").count())
    };
    replace_disks(&cluster, &[0]).await;
    wait_until(async || [&token, other_token].map(export) == [(0, 1), (0, 0)]).await;
    let targets = cluster.description.executors[3..].iter().map(|executor| executor.name.clone()).collect();
    cluster.cluster.apply_fault(&Fault { kind: FaultKind::Kill, targets }).unwrap();
    assert_eq!([&token, other_token].map(export), [(3, 1), (3, 0)]);
}

/// The export waits in a write to a full pipe meanwhile. Later look-ups would count the new copies as originals.
#[tokio::test]
async fn disk_that_is_replaced_during_an_export_is_a_gap() {
    let cluster = TestCluster::start().await;
    // The rows must exceed the pipe's 64 KiB and the export's buffer of 8 KiB.
    for chunk_index in 0..10 {
        let submit_late_intent = async |index| {
            let intent = create_intent(&format!("late/{chunk_index}/{index}"), 1);
            cluster.submit(0, &Intent { triggered_at_ms: Some(1_700_000_000_000), ..intent }).await
        };
        futures::future::join_all((0..50).map(submit_late_intent)).await;
    }
    let token = cluster.get(0, "/v1/outcomes").await.1["outcomes"][0]["token"].as_str().unwrap().to_owned();
    let (mut reader, writer) = std::io::pipe().unwrap();
    let export = cluster.spawn_command(&["outcomes", "--token", &token], writer);
    reader.read_exact(&mut [0]).unwrap();
    replace_disks(&cluster, &[1]).await;
    std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
    let output = export.wait_with_output().unwrap();
    let text = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(3) && text.contains("from its peers during the export"), "{text}");
}
