//! Clones, rollbacks, the final stop and the override.

use std::time::Duration;

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultId, FaultKind};
use quorate_simulated_ledger::LedgerRecords;
use quorate_storage::to_preloaded_intent_id;
use serde_json::{Value, json};

use crate::cluster::*;

const A: &str = "us-east-1";
const B: &str = "us-east-2";
const C: &str = "eu-central-1";
const D: &str = "eu-central-2";
const E: &str = "ap-northeast-1";

fn apply_fault(cluster: &TestCluster, kind: FaultKind, targets: &[&str]) -> FaultId {
    cluster.cluster.apply_fault(&Fault::new(kind, targets)).unwrap()
}

fn cut_links(cluster: &TestCluster, side: &[&str], other_side: &[&str]) -> FaultId {
    apply_fault(cluster, FaultKind::LinkPartition { peers: other_side.iter().map(ToString::to_string).collect() }, side)
}

/// Waits until the executor listens, and its status satisfies `condition`.
async fn wait_for_status(cluster: &TestCluster, executor: usize, condition: impl Fn(&Value) -> bool) {
    let address = cluster.description.executors[executor].http_url.replace("http://", "");
    wait_until(async || tokio::net::TcpStream::connect(&address).await.is_ok()).await;
    wait_until(async || condition(&cluster.get(executor, "/v1/status").await.1)).await;
}

fn is_waiting_for_members(status: &Value) -> bool {
    status["is_ready"] == false && status["recovery_wait"].as_str().is_some_and(|text| text.contains("too few members"))
}

async fn refuse_intent(cluster: &TestCluster, intent_id: &str) -> Value {
    let late_intent = Intent { triggered_at_ms: Some(1_700_000_000_000), ..create_intent(intent_id, 0) };
    let answer = cluster.submit(0, &late_intent).await;
    assert_eq!(answer["status"], "refused");
    answer
}

fn count_intent_arrivals(cluster: &TestCluster) -> usize {
    let arrivals = LedgerRecords::open(&cluster.cluster.get_ledger_directory()).unwrap().read_arrivals().unwrap();
    arrivals.map(Result::unwrap).filter(|arrival| arrival.intent_key.is_some()).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn clone_across_a_partition_lands_no_id_twice_and_the_original_exits() {
    let mut cluster = TestCluster::start().await;
    cut_links(&cluster, &[B, C], &[D, E]);
    cluster.start_clone(0, &[D, E]);
    // Each side gets its own action for every id, until the clone's side has landed some.
    let (mut intent_ids, mut clone_landing_count) = (Vec::new(), 0);
    let start_time = std::time::Instant::now();
    while clone_landing_count < 3 {
        assert!(start_time.elapsed() < TIMEOUT, "clone_landing_count={clone_landing_count}");
        let intent_id = format!("split-{}", intent_ids.len());
        let intents = [0, 1].map(|account_index| create_intent(&intent_id, account_index));
        let (_, (_, answer)) =
            tokio::join!(cluster.post_intent(1, &intents[0], 400), cluster.post_intent(3, &intents[1], 400));
        clone_landing_count += usize::from(answer["status"] == "submitted" && answer["conflict"] == false);
        intent_ids.push(intent_id);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(!cluster.cluster.get_description().executors[0].is_running);
    for intent_id in intent_ids {
        assert!(cluster.list_sent_signatures(&intent_id).len() <= 1, "intent_id={intent_id}");
    }
}

/// Cuts off D and E, runs `store_state`, rolls A back, and connects only A, D and E. Once A waits, it reconnects B.
async fn roll_back_beside_outdated_peers(store_state: impl AsyncFnOnce(&TestCluster)) -> TestCluster {
    let cluster = TestCluster::start_with(|options| options.load_shim = true).await;
    let first_cut = cut_links(&cluster, &[A, B, C], &[D, E]);
    let rollback = cluster.take_snapshot(A);
    store_state(&cluster).await;
    assert_eq!(cluster.get(0, "/v1/status").await.1["members"], json!([A, B, C]));
    let [cut_of_b, _] = [B, C].map(|name| cut_links(&cluster, &[name], &[A, D, E]));
    let rollback = cluster.cluster.apply_fault(&rollback).unwrap();
    [first_cut, rollback].into_iter().for_each(|fault| cluster.cluster.undo_fault(fault).unwrap());
    wait_for_status(&cluster, 0, is_waiting_for_members).await;
    // It still waits after the blocks that a two-peer start reads.
    let end_slot = cluster.get(0, "/v1/status").await.1["newest_slot"].as_u64().unwrap() + 24;
    wait_for_status(&cluster, 0, |status| status["followed_slot"].as_u64() > Some(end_slot)).await;
    assert_eq!(cluster.get(0, "/v1/status").await.1["is_ready"], false);
    cluster.cluster.undo_fault(cut_of_b).unwrap();
    wait_for_status(&cluster, 0, |status| status["is_ready"] == true).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_executor_waits_for_a_member_that_has_the_refusal() {
    let cluster = roll_back_beside_outdated_peers(async |cluster| _ = refuse_intent(cluster, "x").await).await;
    for executor in [3, 0] {
        wait_until(async || {
            cluster.post_intent(executor, &create_intent("x", 0), 5_000).await.1["status"] == "refused"
        })
        .await;
    }
    assert_eq!(count_intent_arrivals(&cluster), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_executor_waits_for_a_member_that_has_the_stop() {
    let cluster = roll_back_beside_outdated_peers(async |cluster| {
        // The command reaches only the members.
        let stop_members = async || {
            let calls = [0, 1, 2].map(|executor| cluster.post(executor, "/v1/stop?command_id=7"));
            futures::future::join_all(calls).await.iter().any(|(_, state)| state["is_final"] == true)
        };
        wait_until(stop_members).await;
    })
    .await;
    assert_eq!(cluster.get(0, "/v1/status").await.1["is_stopped"], true);
    cluster.post_intent(3, &create_intent("x", 0), 3_000).await;
    assert_eq!(count_intent_arrivals(&cluster), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_lands_after_stop_has_exited_with_0() {
    let cluster = TestCluster::start().await;
    let delay = apply_fault(&cluster, FaultKind::LedgerDelay { delay_ms: 2_000.0 }, &[]);
    let intent = Intent { window_ms: 3_000, ..create_intent("delayed", 0) };
    cluster.post_intent(0, &intent, 1).await;
    wait_for_status(&cluster, 0, |status| status["ledger_send_count"].as_u64() > Some(0)).await;
    cluster.cluster.undo_fault(delay).unwrap();
    let (exit_code, text) = cluster.run_command(&["stop"]);
    assert!(exit_code == 0 && text.starts_with("stopped") && text.contains("\nfinal"), "{text}");
    let (arrival_count, exit_slot) = (count_intent_arrivals(&cluster), cluster.call_ledger("getSlot", json!([])).await);
    let answer = cluster.submit(0, &intent).await;
    assert!(answer["slot"].as_u64() <= exit_slot.as_u64() && arrival_count > 0, "{answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stop_takes_effect_but_exits_with_3_during_a_ledger_outage() {
    let cluster = TestCluster::start().await;
    apply_fault(&cluster, FaultKind::LedgerPartition, &[A, B, C, D, E]);
    let (exit_code, text) = cluster.run_command(&["stop", "--timeout-s=6"]);
    assert!(exit_code == 3 && text.starts_with("stopped") && text.contains("NOT FINAL"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn override_starts_the_reachable_executors_with_every_landing() {
    let cluster = TestCluster::start().await;
    let (exit_code, text) = cluster.run_command(&["recover", "--force"]);
    assert!(exit_code == 1 && text.contains("without an override"), "{text}");
    let outage = apply_fault(&cluster, FaultKind::Kill, &[D, E]);
    refuse_intent(&cluster, "x").await;
    let landing = cluster.submit(0, &create_intent("landed", 0)).await;
    apply_fault(&cluster, FaultKind::Kill, &[B, C]);
    let wipe = apply_fault(&cluster, FaultKind::Wipe, &[A]);
    [outage, wipe].into_iter().for_each(|fault| cluster.cluster.undo_fault(fault).unwrap());
    for executor in [0, 3, 4] {
        wait_for_status(&cluster, executor, is_waiting_for_members).await;
    }
    assert_eq!(cluster.run_json_command(&["recover", "--force"]), (0, json!({ "members": [A, D, E] })));
    for executor in [0, 3, 4] {
        wait_for_status(&cluster, executor, |status| status["is_ready"] == true && status["is_stopped"] == true).await;
    }
    assert_eq!(cluster.run_command(&["resume"]).0, 3);
    assert_eq!(cluster.submit(3, &create_intent("landed", 1)).await["signature"], landing["signature"]);
    assert_eq!(cluster.submit(3, &create_intent("new", 2)).await["status"], "submitted");
}

/// B has no peer in its region, and the others' uplinks need over ten minutes for the history.
#[tokio::test(flavor = "multi_thread")]
async fn empty_disk_votes_before_its_history_arrives_and_lands_no_old_id_again() {
    const HISTORY_COUNT: u64 = 1_100_000;
    let cluster = TestCluster::start_with(|options| options.preloaded_intent_count = HISTORY_COUNT).await;
    let refusal = refuse_intent(&cluster, "old-refusal").await;
    for executor in 0..EXECUTOR_COUNT {
        wait_for_status(&cluster, executor, |status| status["checkpoint_slot"].as_u64() > refusal["slot"].as_u64())
            .await;
    }
    let narrow_links = apply_fault(&cluster, FaultKind::Bandwidth { mbit_s: 2.0 }, &[C, D, E]);
    let outage_of_a = apply_fault(&cluster, FaultKind::Kill, &[A]);
    cluster.cluster.undo_fault(apply_fault(&cluster, FaultKind::Wipe, &[B])).unwrap();
    let is_copying = |status: &Value| status["problems"].to_string().contains("copying_history");
    wait_for_status(&cluster, 1, |status| status["is_ready"] == true && is_copying(status)).await;
    let outage_of_e = apply_fault(&cluster, FaultKind::Kill, &[E]);

    let answer = cluster.submit(1, &Intent { window_ms: 2_500, ..create_intent("new", 0) }).await;
    assert_eq!(answer["status"], "submitted", "answer={answer}");
    assert_eq!(cluster.submit(1, &create_intent("old-refusal", 0)).await["reason"], refusal["reason"]);
    let old_id = to_preloaded_intent_id(HISTORY_COUNT - 1);
    assert_eq!(cluster.submit(1, &create_intent(&old_id, 0)).await["slot"], 1);
    assert_eq!(cluster.list_sent_signatures(&old_id), [""; 0]);
    assert_eq!(cluster.get(1, "/v1/outcomes").await.0, 503);

    [outage_of_a, outage_of_e, narrow_links].into_iter().for_each(|fault| cluster.cluster.undo_fault(fault).unwrap());
    cluster.wait_until_active(0).await;
    cluster.wait_until_active(4).await;
    apply_fault(&cluster, FaultKind::Kill, &[C, D]);
    wait_for_status(&cluster, 1, |status| !is_copying(status)).await;
    assert_eq!(cluster.get(1, "/v1/status").await.1["outcome_count"], HISTORY_COUNT + 2);
}
