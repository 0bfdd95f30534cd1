//! A cluster of two groups behaves as one, for bots and for the operator's commands.

use std::ops::Range;

use quorate::reports::{ClusterExport, ClusterGroups, ExportFilter};
use quorate_client::ClientOptions;
use quorate_transaction::encode_intent_address;
use quorate_types::{GroupId, IntentKey, PartitionMap};
use serde_json::{Value, json};

use crate::cluster::{EXECUTOR_COUNT, TestCluster, create_intent, wait_until};
use crate::health::send_transfer;
use crate::spending::{create_transfer, submit_transfer};

const GROUP_COUNT: usize = 2;

async fn start_cluster() -> TestCluster {
    TestCluster::start_with(|options| {
        options.set_group_count(GROUP_COUNT);
        (options.limits.period_s, options.limits.max_transfer_lamports_per_period) = (10_000_000_000, Some(1_000));
    })
    .await
}

fn list_executors(group_index: usize) -> Range<usize> {
    group_index * EXECUTOR_COUNT..(group_index + 1) * EXECUTOR_COUNT
}

/// Returns an id with `prefix` that the group owns.
fn find_id(group_index: usize, prefix: &str) -> String {
    let map = PartitionMap::from_group_count(GROUP_COUNT);
    let is_owned = |id: &String| map.find_owner(IntentKey::from_intent_id(id)) == GroupId(group_index as _);
    (0..).map(|number| format!("{prefix}-{number}")).find(is_owned).unwrap()
}

#[track_caller]
fn assert_command(cluster: &TestCluster, arguments: &[&str], expected_exit_code: i32, expected_text: &str) {
    let (exit_code, text) = cluster.run_command(arguments);
    assert!(exit_code == expected_exit_code && text.contains(expected_text), "{arguments:?}: {exit_code}, {text}");
}

async fn get_status(cluster: &TestCluster, executor: usize) -> Value {
    cluster.get(executor, "/v1/status").await.1
}

#[tokio::test]
async fn each_group_spends_its_share_and_audits_its_own_keys() {
    let cluster = start_cluster().await;
    for group_index in 0..GROUP_COUNT {
        let (own, other) = (list_executors(group_index).start, list_executors(1 - group_index).start);
        let intent_id = find_id(group_index, "share");
        let intent = create_transfer(&cluster, &intent_id, 500);
        for executor in [other, own] {
            assert_eq!(cluster.submit(executor, &intent).await["status"], "submitted");
        }
        assert_eq!(cluster.list_sent_signatures(&intent_id).len(), 1);
        assert_eq!(submit_transfer(&cluster, other, &find_id(group_index, "excess"), 1).await, "period_limit_exceeded");
        assert_command(&cluster, &["explain", &intent_id], 0, &cluster.list_sent_signatures(&intent_id)[0]);
    }
    let (exit_code, text) = cluster.run_command(&["outcomes"]);
    assert_eq!((exit_code, text.lines().count()), (0, 4), "{text}");
    let get_spending = |group: &Value| json!([group["caps"][0]["spent"], group["caps"][0]["maximum"]]);
    wait_until(async || {
        let (_, status) = cluster.run_json_command(&["status"]);
        status["groups"].as_array().unwrap().iter().map(get_spending).eq([json!([500, 500]), json!([500, 500])])
    })
    .await;

    // The verdict on the last theft, which has no key, follows those on all earlier landings.
    let stolen_key = IntentKey::from_intent_id(&find_id(1, "stolen"));
    send_transfer(&cluster, None, encode_intent_address(stolen_key).to_bytes()).await;
    for executor in list_executors(1) {
        wait_until(async || get_status(&cluster, executor).await["alarm_count"] == 1).await;
    }
    let signature = send_transfer(&cluster, None, [7; 32]).await;
    for executor in 0..GROUP_COUNT * EXECUTOR_COUNT {
        wait_until(async || get_status(&cluster, executor).await["last_alarm"].to_string().contains(&signature)).await;
        assert_eq!(get_status(&cluster, executor).await["alarm_count"], 1 + executor / EXECUTOR_COUNT);
    }
    assert_command(&cluster, &["clear-alarms"], 0, "cleared on 10 of 10 executors");
}

#[tokio::test]
async fn commands_cover_every_group_and_report_a_dead_one() {
    let cluster = start_cluster().await;
    let (live_id, dead_id) = (find_id(1, "live"), find_id(0, "dead"));
    cluster.apply_edit(|text| text + "\n[limits.token.testbed]\nmax_transfer_lamports = 5\n");
    for executor in 0..GROUP_COUNT * EXECUTOR_COUNT {
        let intent = create_transfer(&cluster, &find_id(executor / EXECUTOR_COUNT, "large"), 6);
        let document = cluster.open_directory().get_document().get_id().to_string();
        wait_until(async || get_status(&cluster, executor).await["configuration"]["document"] == document).await;
        assert_eq!(cluster.post_intent(executor, &intent, 30_000).await.0, 403);
    }

    assert_eq!(cluster.get(0, "/v1/status?group=g0").await.1["name"], "us-east-1");
    wait_until(async || cluster.get(0, "/v1/status?group=g1").await.1["group"] == "g1").await;
    assert_eq!(cluster.get(0, "/v1/status?group=g2").await.0, 400);

    // Without the cluster document, the endpoints of one group look like the whole cluster.
    let options = ClientOptions::from_config(&cluster.cluster.get_client_config(0).unwrap()).unwrap();
    let first_group = ClusterGroups::discover_unchecked(&ClientOptions { ca_pem: None, ..options }).await.unwrap();
    let error = ClusterExport::select(first_group, None, ExportFilter::default(), None).await.err().unwrap();
    assert!(error.to_string().contains("the cluster has several groups"), "{error:#}");

    assert_command(&cluster, &["stop"], 0, "g1-us-east-1");
    for intent_id in [&live_id, &dead_id] {
        assert_command(&cluster, &["submit", intent_id, "--example", "liquidation"], 1, "error: stopped");
    }
    assert_command(&cluster, &["resume"], 0, "g1-us-east-1");

    cluster.apply_fault(quorate_cluster::FaultKind::Kill, "g0");
    let executor = list_executors(1).start;
    let intent = create_intent(&live_id, 0);
    assert_eq!(cluster.submit(executor, &intent).await["status"], "submitted");
    let (_, answer) = cluster.post_intent(executor, &create_intent(&dead_id, 1), 3_000).await;
    assert!(answer["error"]["code"] == "no_quorum" || answer["status"] == "pending", "{answer}");
    let (exit_code, status) = cluster.run_json_command(&["status"]);
    assert_eq!((exit_code, &status["groups"][0]["answered_count"]), (1, &json!(0)), "{status}");
    let (exit_code, text) = cluster.run_command(&["outcomes"]);
    assert!(exit_code == 3 && text.contains(&live_id) && text.contains("lacks group g0"), "{text}");
    assert_command(&cluster, &["stop", "--timeout-s=1"], 1, "No majority has confirmed in the groups [g0]");
}
