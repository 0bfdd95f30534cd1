//! What a bot can rely on.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use quorate_api::{Intent, IntentStatus, format_signature};
use quorate_cluster::FaultKind;
use quorate_simulated_ledger::market::AccountClass;
use quorate_transaction::programs::MEMO_PROGRAM;
use quorate_transaction::{Action, Instruction, TransactionOptions};
use quorate_types::IntentKey;
use serde_json::{Value, json};

use crate::cluster::{EXECUTOR_COUNT, TestCluster, create_intent, wait_until};

fn get_signature(answer: &Value) -> &str {
    answer["signature"].as_str().unwrap_or_else(|| panic!("expected a landing, got {answer}"))
}

#[tokio::test]
async fn equal_actions_both_land_and_one_id_lands_once() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect(0).await;
    let [intent, twin] =
        ["first", "twin"].map(|id| Intent { pinned_slot: Some(client.get_pin_slot()), ..create_intent(id, 1) });
    let (first, second) = tokio::join!(cluster.submit(0, &intent), cluster.submit(0, &twin));
    assert_ne!(get_signature(&first), get_signature(&second));
    assert_eq!(cluster.list_sent_signatures("twin"), [get_signature(&second)]);

    wait_until(async || Some(client.get_pin_slot()) > intent.pinned_slot).await;
    let with_new_slot = Intent { pinned_slot: Some(client.get_pin_slot()), ..intent.clone() };
    let after_window = Intent { triggered_at_ms: Some(1_600_000_000_000), ..intent.clone() };
    let with_new_action = create_intent("first", 2);
    for executor in 0..EXECUTOR_COUNT {
        for (resend, is_conflict) in
            [(&intent, false), (&with_new_slot, false), (&after_window, false), (&with_new_action, true)]
        {
            let answer = cluster.submit(executor, resend).await;
            let actual = (get_signature(&answer), &answer["slot"], &answer["pinned_slot"], &answer["conflict"]);
            assert_eq!(actual, (get_signature(&first), &first["slot"], &first["pinned_slot"], &json!(is_conflict)));
        }
        assert_eq!(get_signature(&cluster.get(executor, "/v1/intents/first").await.1), get_signature(&first));
    }
    assert_eq!(cluster.list_sent_signatures("first"), [get_signature(&first)]);
}

#[tokio::test]
async fn errors_and_dry_runs_leave_the_id_unused_and_refusals_are_final() {
    let cluster = TestCluster::start().await;
    let intent = create_intent("unused", 1);
    for invalid in [
        Intent { pinned_slot: Some(1 << 40), ..intent.clone() },
        Intent { triggered_at_ms: Some(1_800_000_000), ..intent.clone() },
    ] {
        assert_eq!(cluster.post_intent(0, &invalid, 1_000).await.0, 400);
    }
    assert_eq!(cluster.submit(0, &Intent { is_dry_run: true, ..intent.clone() }).await["status"], "certified");
    assert_eq!(cluster.get(4, "/v1/intents/unused").await.0, 404);
    assert_eq!(cluster.list_sent_signatures("unused"), [""; 0]);
    assert_eq!(cluster.submit(2, &intent).await["status"], "submitted");

    let healthy = Action::Liquidation { version: 1, position: AccountClass::HealthyPosition.derive_address(1) };
    let refused_intents = [
        Intent { action: healthy, ..create_intent("position_healthy", 1) },
        Intent { triggered_at_ms: Some(1_600_000_000_000), ..create_intent("window_passed", 1) },
        Intent { pinned_slot: Some(1), ..create_intent("stale_pin", 1) },
    ];
    for refused in &refused_intents {
        let intent_id = &refused.intent_id;
        let expected = json!({"intent_id": intent_id, "status": "refused", "reason": intent_id});
        assert_eq!(cluster.submit(0, refused).await, expected);
        assert_eq!(cluster.submit(3, &create_intent(intent_id, 1)).await, expected);
        assert_eq!(cluster.list_sent_signatures(intent_id), [""; 0]);
    }

    let slot = cluster.get(0, "/v1/status").await.1["pin_slot"].clone();
    let bound_id = format!("@{slot}:a");
    assert_eq!(cluster.submit(0, &create_intent(&bound_id, 1)).await["pinned_slot"], slot);

    let intent_ids = ["unused", "position_healthy", "window_passed", "stale_pin", &bound_id];
    let expected_keys = BTreeSet::from(intent_ids.map(|id| IntentKey::from_intent_id(id).to_string()));
    let (mut keys, mut cursor) = (BTreeSet::new(), "earliest".to_owned());
    wait_until(async || {
        let (_, page) = cluster.get(4, &format!("/v1/outcomes?cursor={cursor}&limit=2&wait_ms=1000")).await;
        cursor = page["next_cursor"].as_str().unwrap().to_owned();
        let mut outcomes = page["outcomes"].as_array().unwrap().iter();
        assert!(outcomes.all(|outcome| keys.insert(outcome["intent_key"].as_str().unwrap().to_owned())), "{page}");
        keys.is_superset(&expected_keys)
    })
    .await;
    assert_eq!(keys, expected_keys);
}

#[tokio::test]
async fn sdk_lands_every_intent_while_its_only_near_executor_fails() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect(2).await;
    for (round, kind) in [FaultKind::Pause, FaultKind::Kill].into_iter().enumerate() {
        let intent_ids: Vec<_> = (0..40).map(|index| format!("{round}/{index}")).collect();
        let (mut answers, mut fault_id) = (Vec::new(), None);
        for (index, intent_id) in intent_ids.iter().enumerate() {
            answers.push(client.submit(&create_intent(intent_id, index)));
            tokio::time::sleep(Duration::from_millis(10)).await;
            if index == 20 {
                fault_id = Some(cluster.apply_fault(kind.clone(), "ap-northeast-1"));
            }
        }
        for (intent_id, answer) in intent_ids.iter().zip(join_all(answers).await) {
            let Ok(IntentStatus::Submitted { signature, .. }) = answer.clone().map(|answer| answer.status) else {
                panic!("intent_id={intent_id}, fault={kind:?}, answer={answer:?}");
            };
            assert_eq!(cluster.list_sent_signatures(intent_id), [format_signature(&signature)]);
        }
        cluster.cluster.undo_fault(fault_id.unwrap()).unwrap();
        let probe = create_intent(&intent_ids[0], 0);
        wait_until(async || client.submit(&probe).await.unwrap().endpoint_index == 4).await;
    }
}

#[tokio::test]
async fn minority_answers_pending_and_the_sdk_follows_it_to_the_refusal() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect(2).await;
    let fault_id = cluster.apply_fault(FaultKind::Partition { one_way: false }, "ap-northeast");
    wait_until(async || cluster.get(4, "/v1/status").await.1["has_quorum"] == false).await;
    let intent = Intent { window_ms: 300, ..create_intent("minority", 1) };
    let (status, body) = cluster.post_intent(4, &intent, 600).await;
    assert_eq!((status, &body["reason"]), (202, &json!("no_quorum")));

    let answer = client.submit(&intent);
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.cluster.undo_fault(fault_id).unwrap();
    assert!(matches!(answer.await.unwrap().status, IntentStatus::Refused { .. }));
    assert_eq!(cluster.list_sent_signatures("minority"), [""; 0]);
}

#[tokio::test]
async fn stopped_executor_without_a_quorum_gives_no_error_for_an_id_that_landed() {
    let cluster = TestCluster::start().await;
    let intent = create_intent("landed", 1);
    assert_eq!(cluster.submit(0, &intent).await["status"], "submitted");
    assert_eq!(cluster.run_command(&["stop"]).0, 0);
    cluster.apply_fault(FaultKind::Partition { one_way: false }, &cluster.description.executors[0].name);
    wait_until(async || cluster.get(0, "/v1/status").await.1["has_quorum"] == false).await;
    let (status, body) = cluster.post_intent(0, &intent, 0).await;
    assert!(body["status"] == "submitted" || body["reason"] == "no_quorum", "status={status}: {body}");
    assert_eq!(cluster.post_intent(0, &create_intent("unused", 1), 0).await.1["error"]["code"], "stopped");
}

#[tokio::test]
async fn largest_version_1_transaction_lands_and_needs_a_reader_of_its_version() {
    let cluster = TestCluster::start().await;
    // The header, the signature, three keys and one instruction's header take 222 bytes.
    let memo = Instruction::new_with_bytes(MEMO_PROGRAM, &[b'a'; 4096 - 222], Vec::new());
    let intent = Intent {
        action: Action::Instructions { instructions: vec![memo], lookup_tables: Vec::new() },
        options: TransactionOptions { transaction_version: Some(1), ..TransactionOptions::default() },
        window_ms: 30_000,
        ..create_intent("large", 1)
    };
    let answer = cluster.submit(0, &intent).await;
    assert_eq!(cluster.list_sent_signatures("large"), [get_signature(&answer)]);
    wait_until(async || cluster.call_ledger("getSlot", json!([])).await.as_u64() >= answer["slot"].as_u64()).await;
    let create_parameters = |version: u8| json!([answer["slot"], {"maxSupportedTransactionVersion": version}]);
    let block = cluster.call_ledger("getBlock", create_parameters(1)).await;
    let is_own = |entry: &&Value| entry["transaction"]["signatures"][0] == answer["signature"];
    let landed = block["transactions"].as_array().unwrap().iter().find(is_own).unwrap();
    assert_eq!((&landed["version"], &landed["meta"]["fee"]), (&json!(1), &answer["fee_lamports"]));
    assert_eq!(landed["transaction"]["message"]["transactionConfig"]["loadedAccountsDataSizeLimit"], 64 << 20);
    assert_eq!(cluster.request_ledger("getBlock", create_parameters(0)).await["error"]["code"], -32015);
}
