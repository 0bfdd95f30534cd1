//! Intents while executors fail.

use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use quorate_api::Intent;
use quorate_client::{Client, ClientError, ClientOptions, ClusterSubscription, FireOptions, IntentStatus};
use quorate_cluster::FaultKind;
use quorate_types::IntentKey;
use serde_json::Value;

use crate::cluster::{TestCluster, create_intent, wait_until};

/// The only executor of the third region.
const REMOTE_INDEX: usize = 4;

/// Fires 50 intents in a quarter of a second, and requires one signature at the ledger for each.
async fn land_intents(cluster: &TestCluster, client: &Client, prefix: &str, fail_executor: impl FnOnce()) {
    let (mut answers, mut fail_executor) = (Vec::new(), Some(fail_executor));
    for index in 0..50 {
        if let Some(fail_executor) = fail_executor.take_if(|_| index == 10) {
            fail_executor();
        }
        answers.push(client.submit(&create_intent(&format!("{prefix}/{index}"), index)));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    for (index, answer) in join_all(answers).await.into_iter().enumerate() {
        let intent_id = format!("{prefix}/{index}");
        assert!(
            matches!(&answer, Ok(answer) if matches!(answer.status, IntentStatus::Submitted { .. })),
            "{intent_id}: {answer:?}"
        );
        assert_eq!(cluster.list_sent_signatures(&intent_id).len(), 1, "{intent_id}");
    }
}

async fn count_promoted_backups(cluster: &TestCluster) -> u64 {
    let mut count = 0;
    for executor in 0..REMOTE_INDEX {
        let (_, metrics) = cluster.get_text(executor, "/metrics").await;
        let value = metrics.lines().find_map(|line| line.strip_prefix("quorate_api_promoted_backups_total "));
        count += value.unwrap().parse::<u64>().unwrap();
    }
    count
}

#[tokio::test]
async fn every_intent_lands_once_when_the_nearest_executor_is_paused_or_killed() {
    let cluster = TestCluster::start().await;
    for (kind, prefix) in [(FaultKind::Pause, "paused"), (FaultKind::Kill, "killed")] {
        let client = cluster.connect(2).await;
        wait_until(async || {
            let options = FireOptions { context: 0, first_endpoint: Some(REMOTE_INDEX) };
            let answer = client.submit_with(&create_intent("warm-up", 99), options).await.unwrap();
            answer.endpoint_index == REMOTE_INDEX && client.get_statistics().datagram_backup_count > 0
        })
        .await;
        let (promoted_count, mut fault_id) = (count_promoted_backups(&cluster).await, None);
        land_intents(&cluster, &client, prefix, || {
            fault_id = Some(cluster.apply_fault(kind.clone(), "ap-northeast-1"))
        })
        .await;
        assert_eq!(client.list_blocked_endpoints(), [0; 0]);
        if prefix == "paused" {
            assert!(count_promoted_backups(&cluster).await > promoted_count);
            cluster.cluster.undo_fault(fault_id.unwrap()).unwrap();
        }
    }
}

#[tokio::test]
async fn bot_follows_replaced_machines_and_no_other_executor_restarts() {
    let cluster = TestCluster::start().await;
    let options = ClientOptions::load(&cluster.cluster.get_description().client_config).unwrap();
    let (client, before) = (Client::connect(options).await.unwrap(), cluster.cluster.get_description().executors);
    let expected = client.submit(&Intent { window_ms: 30_000, ..create_intent("first", 0) }).await.unwrap().status;
    let read_files = || Vec::from_iter(before[2..].iter().map(|executor| std::fs::read(&executor.config).unwrap()));
    let files = read_files();
    cluster.apply_fault(FaultKind::Kill, "us-east-2");
    for name in ["us-east-2", "us-east-1"] {
        cluster.apply_fault(FaultKind::Replace, name);
    }
    let after = cluster.cluster.get_description().executors;
    assert_eq!((&after[2..], read_files()), (&before[2..], files));
    // The new machines are now needed for a quorum.
    cluster.apply_fault(FaultKind::Kill, "eu-central");
    for index in 0..2 {
        assert_ne!(after[index].http_url, before[index].http_url);
        wait_until(async || {
            let status = client.get_intent_at(index, "first", Duration::ZERO).await.map(|answer| answer.status);
            let get_signature = |status: &IntentStatus| match status {
                IntentStatus::Submitted { signature, .. } => Some(*signature),
                _ => None,
            };
            status.is_ok_and(|status| get_signature(&status).is_some_and(|own| Some(own) == get_signature(&expected)))
        })
        .await;
    }
    let intent = Intent { window_ms: 30_000, ..create_intent("second", 1) };
    assert!(matches!(client.submit(&intent).await.unwrap().status, IntentStatus::Submitted { .. }));
}

/// Reads pages until `keys` has that of `intent_id`, and returns the last cursor.
async fn read_until_outcome(subscription: &mut ClusterSubscription, keys: &mut Vec<String>, intent_id: &str) -> String {
    loop {
        let page = tokio::time::timeout(Duration::from_secs(90), subscription.read_page()).await.unwrap().unwrap();
        keys.extend(page.outcomes.into_iter().map(|outcome| outcome.intent_key));
        if keys.contains(&IntentKey::from_intent_id(intent_id).to_string()) {
            return page.next_cursor;
        }
    }
}

#[tokio::test]
async fn one_seed_leads_to_all_executors_and_a_subscription_outlives_two_of_them() {
    let cluster = TestCluster::start().await;
    let mut options = ClientOptions::from_config(&cluster.cluster.get_client_config(0).unwrap()).unwrap();
    options.endpoints.truncate(1);
    let client = Client::connect(options).await.unwrap();
    let (mut subscription, mut keys) = (client.subscribe_outcomes("earliest", None).unwrap(), Vec::new());
    let mut cursors = Vec::new();
    // The second executor still runs, but learns of no refusal.
    for (index, kind) in [FaultKind::Kill, FaultKind::Partition { one_way: false }].into_iter().enumerate() {
        let intent_id = format!("landed/{index}");
        client.submit(&create_intent(&intent_id, index)).await.unwrap();
        cursors.push(read_until_outcome(&mut subscription, &mut keys, &intent_id).await);
        let cursor: Value = serde_json::from_str(&cursors[index]).unwrap();
        cluster.apply_fault(kind, cursor["g0"]["executor"].as_str().unwrap());
    }
    client.settle("refused").await.unwrap();
    read_until_outcome(&mut subscription, &mut keys, "refused").await;
    assert_eq!(keys.len(), 3, "keys={keys:?}");
    let (mut resumed, mut keys) = (client.subscribe_outcomes(&cursors[0], None).unwrap(), Vec::new());
    read_until_outcome(&mut resumed, &mut keys, "refused").await;
    assert!(keys.contains(&IntentKey::from_intent_id("landed/1").to_string()), "keys={keys:?}");
}

/// Sends `intent` again after each 503, as the SDKs do, and returns the first other answer.
async fn retry_intent(cluster: &TestCluster, executor: usize, intent: &Intent) -> Value {
    let answer = std::cell::RefCell::new(Value::Null);
    wait_until(async || {
        let (status, body) = cluster.post_intent(executor, intent, 60_000).await;
        answer.replace(body);
        status != 503
    })
    .await;
    answer.into_inner()
}

#[tokio::test]
async fn intent_with_a_default_pin_lands_after_an_outage_of_the_quorum_that_outlasts_that_pin() {
    let cluster = TestCluster::start().await;
    let fault_ids = ["eu-central", "ap-northeast"].map(|region| cluster.apply_fault(FaultKind::Pause, region));
    let get_status = async || cluster.get(0, "/v1/status").await.1;
    let get_newest_slot = async || get_status().await["newest_slot"].as_u64().unwrap();
    wait_until(async || get_status().await["has_quorum"] == false).await;
    let pinned_slot = get_newest_slot().await;
    let default_intent = Intent { window_ms: 60_000, ..create_intent("default", 0) };
    let pinned_intent = Intent { window_ms: 60_000, pinned_slot: Some(pinned_slot), ..create_intent("pinned", 1) };
    let (status, body) = cluster.post_intent(0, &default_intent, 0).await;
    assert_eq!((status, body["error"]["code"].as_str()), (503, Some("no_quorum")), "{body}");
    let end_outage = async {
        wait_until(async || get_newest_slot().await > pinned_slot + 12).await;
        fault_ids.into_iter().for_each(|fault_id| cluster.cluster.undo_fault(fault_id).unwrap());
    };
    let (default_answer, (_, pinned_answer), ()) = tokio::join!(
        retry_intent(&cluster, 0, &default_intent),
        cluster.post_intent(0, &pinned_intent, 60_000),
        end_outage
    );
    assert_eq!(pinned_answer["status"], "refused", "{pinned_answer}");
    assert_eq!(default_answer["status"], "submitted", "{default_answer}");
}

#[tokio::test]
async fn intent_that_has_got_pending_gets_an_outcome_after_a_power_loss_of_its_ingress() {
    let cluster = TestCluster::start_with(|options| options.load_shim = true).await;
    let partition_id = cluster.apply_fault(FaultKind::Partition { one_way: false }, "us-east-1");
    wait_until(async || cluster.get(0, "/v1/status").await.1["has_quorum"] == false).await;
    let disk_id = cluster.apply_fault(FaultKind::SlowDisk { delay_ms: 1_000.0 }, "us-east-1");
    assert_eq!(cluster.post_intent(0, &Intent { window_ms: 1_000, ..create_intent("pending", 0) }, 0).await.0, 202);
    let power_id = cluster.apply_fault(FaultKind::PowerLoss, "us-east-1");
    [disk_id, partition_id, power_id].into_iter().for_each(|fault_id| cluster.cluster.undo_fault(fault_id).unwrap());
    wait_until(async || cluster.get(1, "/v1/intents/pending").await.0 == 200).await;
}

#[tokio::test]
async fn ingress_that_reaches_only_its_neighbor_leaves_an_intent_with_a_default_pin_to_the_others() {
    let cluster = TestCluster::start().await;
    let peers = ["eu-central", "ap-northeast"].map(String::from).to_vec();
    cluster.apply_fault(FaultKind::LinkPartition { peers }, "us-east-1");
    wait_until(async || cluster.get(0, "/v1/status").await.1["has_quorum"] == false).await;
    let intent = Intent { window_ms: 60_000, ..create_intent("moved", 0) };
    assert_eq!(cluster.post_intent(0, &intent, 60_000).await.1["error"]["code"], "no_quorum");
    assert_eq!(cluster.submit(1, &intent).await["status"], "submitted");
}

#[tokio::test]
async fn intent_with_a_default_pin_keeps_its_id_at_an_executor_without_its_peers_and_the_ledger() {
    let cluster = TestCluster::start().await;
    let kinds = [FaultKind::Partition { one_way: false }, FaultKind::LedgerPartition];
    let fault_ids = kinds.map(|kind| cluster.apply_fault(kind, "ap-northeast"));
    wait_until(async || {
        let status = cluster.get(4, "/v1/status").await.1;
        status["has_quorum"] == false && status["problems"].to_string().contains("ledger_unreachable")
    })
    .await;
    let get_newest_slot = async || cluster.get(0, "/v1/status").await.1["newest_slot"].as_u64().unwrap();
    let end_outage = async {
        let first_slot = get_newest_slot().await;
        wait_until(async || get_newest_slot().await > first_slot + 12).await;
        fault_ids.into_iter().for_each(|fault_id| cluster.cluster.undo_fault(fault_id).unwrap());
    };
    let intent = Intent { window_ms: 60_000, ..create_intent("isolated", 0) };
    let (answer, ()) = tokio::join!(retry_intent(&cluster, 4, &intent), end_outage);
    assert_eq!(answer["status"], "submitted", "{answer}");
}

#[tokio::test]
async fn future_trigger_time_or_excessive_window_is_rejected_without_a_backup() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect(0).await;
    let triggered_at_ms = Some(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 600_000);
    let result = client.submit(&Intent { triggered_at_ms, ..create_intent("future", 0) }).await;
    assert!(matches!(&result, Err(ClientError::Rejected(error)) if error.code == "invalid_timestamp"), "{result:?}");
    let result = client.submit(&Intent { window_ms: 60_001, ..create_intent("long", 0) }).await;
    assert!(matches!(&result, Err(ClientError::Rejected(error)) if error.code == "invalid_field"), "{result:?}");
    let statistics = client.get_statistics();
    assert_eq!(statistics.datagram_backup_count + statistics.stream_backup_count, 0);
}

#[tokio::test]
async fn no_expired_trigger_lands_while_two_of_three_clocks_are_10_s_behind() {
    let cluster = TestCluster::start_with(|options| options.load_shim = true).await;
    let outage = cluster.apply_fault(FaultKind::Kill, "eu-central");
    cluster.apply_fault(FaultKind::ClockSkew { offset_ms: -10_000.0 }, "us-east");
    // A start forgets the earlier clocks, by which a backward step would be undone.
    for (name, executors) in [("us-east", &[0, 1][..]), ("ap-northeast", &[REMOTE_INDEX])] {
        cluster.cluster.undo_fault(cluster.apply_fault(FaultKind::Kill, name)).unwrap();
        join_all(executors.iter().map(|&executor| cluster.wait_until_active(executor))).await;
    }
    // The wrong clocks take each for a trigger of this moment.
    let create_expired_intent = |executor: usize| {
        let triggered_at_ms = Some(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 10_000);
        Intent { triggered_at_ms, ..create_intent(&format!("expired/{executor}"), executor) }
    };
    // One clock that is ahead would look the same, so no executor has a cluster time.
    for executor in [0, REMOTE_INDEX] {
        let (status, answer) = cluster.post_intent(executor, &create_expired_intent(executor), 2_000).await;
        assert_eq!((status, &answer["error"]["code"]), (503, &"recovering".into()), "{answer}");
    }
    cluster.cluster.undo_fault(outage).unwrap();
    for executor in [0, REMOTE_INDEX] {
        wait_until(async || cluster.get_text(executor, "/readyz").await.0 == 200).await;
        let answer = retry_intent(&cluster, executor, &create_expired_intent(executor)).await;
        assert_eq!(cluster.list_sent_signatures(&format!("expired/{executor}")), [""; 0], "{answer}");
        assert_eq!(answer["status"], "refused", "{answer}");
    }
}
