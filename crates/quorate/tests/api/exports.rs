//! `quorate outcomes` is complete and right, or it fails and says what is missing.

use std::io::Read;
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultKind};
use serde_json::Value;

use crate::cluster::{EXECUTOR_COUNT, TIMEOUT, TestCluster, create_intent, wait_until};

fn spawn_export(cluster: &TestCluster, executor: usize, arguments: &[&str]) -> Child {
    let name = &cluster.description.executors[executor].name;
    cluster.spawn_command(&[&["outcomes", "--executor", name], arguments].concat(), Stdio::piped())
}

/// Returns the rows of a complete export, in the order of their keys.
fn read_export(process: Child) -> Vec<Value> {
    let output = process.wait_with_output().unwrap();
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    let mut rows: Vec<Value> =
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect();
    rows.sort_by_key(|row| row["intent_key"].to_string());
    rows
}

async fn get_status_field(cluster: &TestCluster, executor: usize, field: &str) -> u64 {
    cluster.get(executor, "/v1/status").await.1[field].as_u64().unwrap()
}

#[tokio::test]
async fn outcomes_are_exported_by_period_token_and_id() {
    let cluster = TestCluster::start().await;
    let first = cluster.submit(0, &Intent { label: Some("desk 7".into()), ..create_intent("=first", 1) }).await;
    let export = |arguments: &[&str]| {
        let (exit_code, text) = cluster.run_command(&[&["outcomes"], arguments].concat());
        assert_eq!(exit_code, 0, "{text}");
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect::<Vec<serde_json::Value>>()
    };
    let [row] = &export(&[])[..] else { panic!("expected one outcome") };
    assert_eq!((&row["signature"], &row["fee_lamports"]), (&first["signature"], &first["fee_lamports"]));
    assert!(row["fee_lamports"].as_u64().unwrap() >= 5_000, "{row}");
    assert_eq!(row["fee_payer"], cluster.description.fee_payer);
    assert_eq!([&row["intent_id"], &row["label"], &row["strategy"]], ["=first", "desk 7", "liquidation"]);
    let (token, boundary_ms) = (row["token"].as_str().unwrap(), (row["time_ms"].as_u64().unwrap() + 1).to_string());

    // A refusal may have the slot of the newest followed block.
    wait_until(async || get_status_field(&cluster, 0, "checkpoint_slot").await > row["slot"].as_u64().unwrap()).await;
    let late = Intent { triggered_at_ms: Some(1_700_000_000_000), ..create_intent("late", 2) };
    cluster.submit(0, &late).await;
    let cases = [
        (vec!["--until", &boundary_ms], vec!["submitted"]),
        (vec!["--since", &boundary_ms, "--token", token], vec!["refused"]),
        (vec!["--since", "2200-01-01", "--token", token], vec![]),
    ];
    for (arguments, expected) in cases {
        assert_eq!(export(&arguments).iter().map(|row| row["status"].clone()).collect::<Vec<_>>(), expected);
    }
    let (exit_code, text) = cluster.run_command(&["outcomes", "--until", "2200-01-01"]);
    assert!(exit_code == 3 && text.matches("intent_key").count() == 2 && text.contains("checkpoint"), "{text}");
    let (exit_code, report) = cluster.run_json_command(&["report", "--by", "label"]);
    let [unlabelled, labelled] = [0, 1].map(|index| &report["groups"][index]);
    assert_eq!((exit_code, &unlabelled["name"], &unlabelled["refused_count"]), (0, &Value::Null, &1.into()));
    assert_eq!([&labelled["name"], &labelled["fee_lamports"]], [&row["label"], &row["fee_lamports"]]);
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let (exit_code, text) = cluster.run_command_into(&["outcomes"], closed_pipe);
    assert!(exit_code == 3 && text.contains("closed the pipe"), "{text}");

    let isolated_name = &cluster.description.executors[0].name;
    let fault_id = cluster.apply_fault(FaultKind::Partition { one_way: false }, isolated_name);
    wait_until(async || cluster.run_command(&["outcomes", "--executor", isolated_name]).0 == 3).await;
    let unseen = cluster.submit(1, &create_intent("unseen", 3)).await;
    assert_eq!(export(&[]).len(), 3);
    wait_until(async || cluster.get(0, "/v1/outcomes?wait_ms=0").await.1["position"] == 3).await;
    let block_row = &cluster.get(0, "/v1/outcomes").await.1["outcomes"][2];
    assert_eq!((&block_row["token"], &block_row["is_provisional"]), (&Value::Null, &true.into()));
    assert_eq!(cluster.get(0, &format!("/v1/outcomes?token={token}")).await.1["position"], 2);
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
    let row = export(&["--token", token]).pop().unwrap();
    assert_eq!([&row["reason"], &row["intent_id"]], ["not_started", "settled"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_executor_exports_equal_rows_after_all_disks_were_replaced_under_load() {
    const BOUND_COUNT: u64 = 1_000;
    let cluster = TestCluster::start().await;
    let (client, is_finished) = (Arc::new(cluster.connect(0).await), Arc::new(AtomicBool::new(false)));
    let load = tokio::spawn({
        let is_finished = is_finished.clone();
        async move {
            let mut answers = Vec::new();
            for number in (0..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                let triggered_at_ms = (number % 3 == 0).then_some(1_700_000_000_000);
                let intent = Intent { triggered_at_ms, ..create_intent(&number.to_string(), number % 100) };
                let client = client.clone();
                answers.push(tokio::spawn(async move { client.submit(&intent).await.is_ok() }));
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            futures::future::try_join_all(answers).await.unwrap()
        }
    });
    for executor in &cluster.description.executors {
        cluster.cluster.undo_fault(cluster.apply_fault(FaultKind::Wipe, &executor.name)).unwrap();
        cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    }
    is_finished.store(true, Ordering::Relaxed);
    let are_answered = load.await.unwrap();

    let rows = read_export(spawn_export(&cluster, 0, &[]));
    for number in (0..are_answered.len()).filter(|&number| are_answered[number]) {
        let intent_id = number.to_string();
        assert!(rows.iter().any(|row| row["intent_id"] == intent_id), "no row of intent_id={intent_id}");
    }
    assert!(["submitted", "refused"].iter().all(|status| rows.iter().any(|row| row["status"] == *status)));
    let get_time_ms = |row: &Value| row["time_ms"].as_u64().unwrap();
    let (first_ms, last_ms) =
        (rows.iter().map(get_time_ms).min().unwrap(), rows.iter().map(get_time_ms).max().unwrap());
    // Every second bound is the time of a row, and the others are anywhere.
    let draw_bound_ms = |number: u64| {
        let random = u64::from_le_bytes(
            quorate_types::IntentKey::from_intent_id(&number.to_string()).0[..8].try_into().unwrap(),
        );
        match number % 2 {
            0 => get_time_ms(&rows[random as usize % rows.len()]),
            _ => first_ms + random % (last_ms + 1 - first_ms),
        }
    };
    for number in (0..BOUND_COUNT).step_by(2) {
        let bounds_ms = [draw_bound_ms(number), draw_bound_ms(number + 1)];
        let period_ms =
            bounds_ms[0].min(bounds_ms[1])..bounds_ms[0].max(bounds_ms[1]).max(bounds_ms[0].min(bounds_ms[1]) + 1);
        let expected = Vec::from_iter(rows.iter().filter(|row| period_ms.contains(&get_time_ms(row))).cloned());
        let arguments = ["--since", &period_ms.start.to_string(), "--until", &period_ms.end.to_string()];
        // Each period is read from one executor in turn, and every tenth from all.
        let executors =
            (0..EXECUTOR_COUNT).filter(|&index| number % 20 == 0 || index == number as usize / 2 % EXECUTOR_COUNT);
        for (executor, process) in
            Vec::from_iter(executors.map(|index| (index, spawn_export(&cluster, index, &arguments))))
        {
            assert!(read_export(process) == expected, "executor={executor}, period_ms={period_ms:?}");
        }
    }
}

#[tokio::test]
async fn executor_that_was_isolated_past_the_retention_filters_exactly() {
    let cluster = TestCluster::start_with(|options| {
        options.settings.slot_bound_retention_slots = Some(options.settings.lifetime_slots + 1);
    })
    .await;
    let fault_id = cluster.apply_fault(FaultKind::Partition { one_way: false }, &cluster.description.executors[0].name);
    let slot = get_status_field(&cluster, 1, "pin_slot").await;
    let bound_id = format!("@{slot}:expired");
    for intent in [create_intent(&bound_id, 1), create_intent("kept", 2)] {
        assert_eq!(cluster.submit(1, &intent).await["status"], "submitted");
    }
    let token = cluster.get(1, "/v1/outcomes").await.1["outcomes"][0]["token"].as_str().unwrap().to_owned();
    wait_until(async || get_status_field(&cluster, 0, "outcome_count").await == 2).await;
    let (_, page) = cluster.get(0, &format!("/v1/outcomes?token={token}")).await;
    assert_eq!(page["position"], 0, "{page}");
    let target = format!("/v1/intents/@{}:unused", slot + 40);
    wait_until(async || cluster.get(1, &target).await.0 == 410).await;

    cluster.cluster.undo_fault(fault_id).unwrap();
    wait_until(async || cluster.get(0, "/v1/outcomes?token=other").await.1["position"] == 2).await;
    assert_eq!(cluster.get(0, "/v1/outcomes?token=other").await.1["outcomes"], serde_json::json!([]));
    let (_, page) = cluster.get(0, &format!("/v1/outcomes?token={token}")).await;
    assert_eq!([0, 1].map(|index| &page["outcomes"][index]["intent_id"]), [&bound_id, "kept"], "{page}");
    assert_eq!(get_status_field(&cluster, 0, "alarm_count").await, 0);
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
    assert!(exit_code == 3 && text.contains("it may lack outcomes from its checkpoint on"), "{text}");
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
    assert!(exit_code == 3 && text.contains("it reaches no quorum") && !text.contains('{'), "{text}");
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
async fn stalled_disk_does_not_fail_an_export() {
    let cluster = TestCluster::start_with(|options| options.load_shim = true).await;
    cluster.apply_fault(FaultKind::SlowDisk { delay_ms: 600_000.0 }, &cluster.description.executors[3].name);
    assert_eq!(cluster.submit(0, &create_intent("unsynced", 1)).await["status"], "submitted");
    wait_until(async || cluster.get(3, "/v1/status").await.1["outcome_count"] == 1).await;
    let (exit_code, text) = cluster.run_command(&["outcomes"]);
    assert_eq!((exit_code, text.matches("\"signature\"").count()), (0, 1), "{text}");
}

#[tokio::test]
async fn empty_disk_exports_a_copied_segment_and_a_disk_that_is_lost_during_an_export_is_reported() {
    const OUTCOME_COUNT: u64 = 300_000;
    let cluster = TestCluster::start_with(|options| options.preloaded_intent_count = OUTCOME_COUNT).await;
    cluster.cluster.undo_fault(cluster.apply_fault(FaultKind::Wipe, &cluster.description.executors[0].name)).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
    let [copied, original] = [0, 1].map(|executor| {
        let output = spawn_export(&cluster, executor, &[]).wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let mut lines = Vec::from_iter(String::from_utf8(output.stdout).unwrap().lines().map(str::to_owned));
        lines.sort_unstable();
        lines
    });
    assert!(copied.len() as u64 == OUTCOME_COUNT && copied == original, "row_count={}", copied.len());

    // The pipe and the stream's window hold only a part of the rows.
    let mut process = spawn_export(&cluster, 1, &[]);
    process.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    cluster.cluster.undo_fault(cluster.apply_fault(FaultKind::Wipe, &cluster.description.executors[1].name)).unwrap();
    let output = process.wait_with_output().unwrap();
    let text = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(3) && text.contains("after position") | text.contains("at position"),
        "{text}"
    );
}
