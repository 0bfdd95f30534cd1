//! Caps, tokens and conflicts hold through restarts, rotations and changes of the configuration.

use std::fs;

use quorate_api::Intent;
use quorate_cluster::{Fault, FaultKind};
use quorate_transaction::programs::build_transfer_instruction;
use quorate_types::{Action, Address};
use serde_json::{Value, json};

use crate::cluster::{EXECUTOR_COUNT, TIMEOUT, TestCluster, create_intent, wait_until};

const CAP_KEY: &str = "max_transfer_lamports_per_period";

pub fn create_transfer(cluster: &TestCluster, intent_id: &str, lamports: u64) -> Intent {
    let sender = cluster.description.fee_payer.parse().unwrap();
    let instructions = vec![build_transfer_instruction(sender, Address::new_from_array([7; 32]), lamports)];
    Intent { action: Action::Instructions { instructions, lookup_tables: Vec::new() }, ..create_intent(intent_id, 0) }
}

/// Returns the reason of the refusal, or else the status.
pub async fn submit_transfer(cluster: &TestCluster, executor: usize, intent_id: &str, lamports: u64) -> Value {
    let answer = cluster.submit(executor, &create_transfer(cluster, intent_id, lamports)).await;
    answer.get("reason").filter(|reason| reason.is_string()).unwrap_or(&answer["status"]).clone()
}

/// Caps the transfers of the cluster's one token at 1,000 lamports in a period of centuries. Returns its name.
async fn add_cap(cluster: &TestCluster) -> String {
    let token_name = cluster.get(0, "/v1/status").await.1["token_names"][0].as_str().unwrap().to_owned();
    cluster.apply_edit(|text| {
        let text = text.replace("[limits]\n", "[limits]\nperiod_s = 10_000_000_000\n");
        format!("{text}\n[limits.token.{token_name}]\n{CAP_KEY} = 1000\n")
    });
    wait_for_spending(cluster, 0).await;
    token_name
}

/// Waits until every executor has spent `lamports` and reserves nothing.
async fn wait_for_spending(cluster: &TestCluster, lamports: u64) {
    for executor in 0..EXECUTOR_COUNT {
        wait_until(async || {
            let cap = &cluster.get(executor, "/v1/status").await.1["caps"][0];
            cap["spent"] == lamports && cap["reserved"] == 0
        })
        .await;
    }
}

fn restart_executors(cluster: &TestCluster, kind: FaultKind, indexes: impl Iterator<Item = usize>) {
    let targets = indexes.map(|index| cluster.description.executors[index].name.clone()).collect();
    let fault_id = cluster.cluster.apply_fault(&Fault { kind, targets }).unwrap();
    cluster.cluster.undo_fault(fault_id).unwrap();
    cluster.cluster.wait_until_ready(TIMEOUT).unwrap();
}

#[tokio::test]
async fn cap_is_shown_and_outlives_a_typo_a_rotation_a_crash_and_lost_disks() {
    let mut cluster = TestCluster::start().await;
    let token_name = add_cap(&cluster).await;
    assert_eq!(submit_transfer(&cluster, 0, "first", 600).await, "submitted");
    restart_executors(&cluster, FaultKind::Kill, 0..EXECUTOR_COUNT);
    for index in 0..EXECUTOR_COUNT {
        restart_executors(&cluster, FaultKind::Wipe, index..index + 1);
    }
    wait_for_spending(&cluster, 600).await;

    let cap_name = format!("limits.token.{token_name}.{CAP_KEY}");
    let text = cluster.run_command(&["status"]).1;
    let expected_row = format!("all that answered {cap_name} 600 0 1000 10000000000");
    assert!(text.lines().any(|line| line.split_whitespace().eq(expected_row.split(' '))), "{text}");
    assert!(text.contains("limits.max_fee_lamports = 1000000"), "{text}");
    let metrics = cluster.get_text(0, "/metrics").await.1;
    for (metric, value) in [("spent", 600), ("reserved", 0), ("maximum", 1000)] {
        assert!(metrics.contains(&format!("quorate_cap_{metric}{{cap=\"{cap_name}\"}} {value}\n")), "{metrics}");
    }

    let misspelled = token_name.to_uppercase();
    let (path, tables) =
        (cluster.get_cluster_file_path(), [&token_name, &misspelled].map(|name| format!("token.{name}]")));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&tables[0], &tables[1])).unwrap();
    let (exit_code, text) = cluster.run_command(&["apply", "--allow-increase"]);
    assert!(
        exit_code == 1 && text.contains(&format!("[limits.token.NAME] = \"{misspelled}\": expected one")),
        "{text}"
    );
    assert_eq!(submit_transfer(&cluster, 1, "after-typo", 401).await, "period_limit_exceeded");

    cluster.rotate_token(&token_name).await;
    assert_eq!(submit_transfer(&cluster, 2, "after-rotation", 401).await, "period_limit_exceeded");
    assert_eq!(submit_transfer(&cluster, 2, "rest", 400).await, "submitted");
}

#[tokio::test]
async fn refused_and_failed_transfers_leave_the_cap_unused() {
    let cluster = TestCluster::start_with(|options| {
        options.ledger_arguments.push("--failed-transaction-percent=100".into());
    })
    .await;
    let token_name = add_cap(&cluster).await;
    let stale = Intent { pinned_slot: Some(1), ..create_transfer(&cluster, "stale", 600) };
    assert_eq!(cluster.submit(0, &stale).await["reason"], "stale_pin");
    tokio::join!(
        submit_transfer(&cluster, 0, "a", 600),
        submit_transfer(&cluster, 2, "b", 600),
        submit_transfer(&cluster, 4, "c", 600)
    );
    wait_for_spending(&cluster, 0).await;
    assert_eq!(cluster.submit(0, &create_transfer(&cluster, "whole", 1000)).await["has_failed"], true);
    wait_for_spending(&cluster, 0).await;

    // No fee fits, so nothing can land.
    let token_table = format!("[limits.token.{token_name}]\n");
    for (table, key) in [
        ("[limits]\n", "max_fee_lamports_per_period"),
        (&token_table, "max_fee_lamports_per_period"),
        (&token_table, "max_fee_lamports"),
    ] {
        let edited_table = format!("{table}{key} = 4999\n");
        cluster.apply_edit(|text| text.replace(table, &edited_table));
        wait_until(async || {
            let (exit_code, text) = cluster.run_command(&["status"]);
            exit_code == 1 && text.contains("cap_spent")
        })
        .await;
        cluster.apply_edit(|text| text.replace(&edited_table, table));
        wait_until(async || !cluster.run_command(&["status"]).1.contains("cap_spent")).await;
    }
}

#[tokio::test]
async fn outcome_that_awaited_finality_through_restarts_knows_its_token_its_action_and_its_charge() {
    let cluster = TestCluster::start_with(|options| options.ledger_arguments.push("--finality-slots=40".into())).await;
    let token_name = add_cap(&cluster).await;
    let create_priced = |lamports, price| {
        let mut intent = create_transfer(&cluster, "restarted", lamports);
        intent.options.compute_unit_price = Some(price);
        intent
    };
    assert_eq!(cluster.post_intent(0, &create_priced(600, 1), 0).await.0, 202);
    wait_until(async || !cluster.list_sent_signatures("restarted").is_empty()).await;
    restart_executors(&cluster, FaultKind::Kill, 0..EXECUTOR_COUNT);

    for executor in 0..EXECUTOR_COUNT {
        for (lamports, price, expected) in [(601, 1, true), (600, 1, false), (600, 2, false)] {
            let answer = cluster.submit(executor, &create_priced(lamports, price)).await;
            assert_eq!([&answer["status"], &answer["conflict"]], [&json!("submitted"), &json!(expected)], "{answer}");
        }
    }
    // Every voter has restarted, so the stored landing is provisional until all executors have compared their logs.
    let get_row = async || cluster.get(0, "/v1/outcomes").await.1["outcomes"][0].clone();
    wait_until(async || get_row().await["is_provisional"] == false).await;
    let row = get_row().await;
    assert_eq!(row["token"], token_name, "{row}");
    assert_eq!(submit_transfer(&cluster, 0, "beyond", 401).await, "period_limit_exceeded");
}
