//! JSON-RPC. `tests/interop/web3js` checks the result shapes with a real client; these tests cover the edges.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_simulated_ledger::market::{get_lookup_table_address, get_testbed_limits};
use quorate_simulated_ledger::{LedgerRecords, RPC_SENDER_INDEX};
use quorate_transaction::builtin::ASSET_REGISTRY;
use quorate_transaction::programs::build_transfer_instruction;
use quorate_transaction::{
    AccountMeta, Action, Address, SlotWindow, StrategyRegistry, TransactionBuilder, TransactionOptions, encode_body,
};
use quorate_types::{Request, RequestFlags};
use serde_json::{Value, json};

use crate::fixture::*;

fn format_signature(transaction: &[u8]) -> String {
    bs58::encode(get_signature(transaction).0).into_string()
}

#[test]
fn bad_calls_get_solana_error_codes() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let (address, signature) = (get_lookup_table_address().to_string(), bs58::encode([1; 64]).into_string());
    let cases = [
        ("requestAirdrop", json!([]), -32601),
        ("getSlot", json!({}), -32602),
        ("getSlot", json!([{"commitment": "soon"}]), -32602),
        ("getSlot", json!([{"minContextSlot": INITIAL_SLOT + 1}]), -32016),
        ("getBlock", json!([]), -32602),
        ("getBlock", json!([-1]), -32602),
        ("getBlock", json!([INITIAL_SLOT + 1]), -32004),
        ("getBlock", json!([1, {"commitment": "processed"}]), -32602),
        ("isBlockhashValid", json!(["0OIl"]), -32602),
        ("getAccountInfo", json!([signature]), -32602),
        ("getAccountInfo", json!([address, {"encoding": "base58"}]), -32600),
        ("getMultipleAccounts", json!([vec![&address; 101]]), -32602),
        ("getSignatureStatuses", json!([vec![&signature; 257]]), -32602),
        ("getSignaturesForAddress", json!([address, {"limit": 1001}]), -32602),
        ("getSignaturesForAddress", json!([address, {"before": signature}]), -32020),
        ("sendTransaction", json!(["AAAA", {"encoding": "base64", "skipPreflight": true}]), -32602),
        ("sendTransaction", json!(["2".repeat(2000)]), -32602),
    ];
    for (method, parameters, expected_code) in cases {
        let response = fixture.call_method(method, parameters.clone());
        assert_eq!(response["error"]["code"], expected_code, "method={method}, parameters={parameters}");
    }
    let post_json = |body: &str| serde_json::from_str::<Value>(&fixture.post_body(body).1).unwrap();
    assert_eq!(post_json("{")["error"]["code"], -32700);
    assert_eq!(post_json(&"[".repeat(10_000))["error"]["code"], -32700);
    assert_eq!(post_json("[]")["error"]["code"], -32600);
    let batch = post_json(r#"[{"jsonrpc":"2.0","id":"a","method":"getSlot"},7]"#);
    assert_eq!(batch[0], json!({"jsonrpc": "2.0", "id": "a", "result": INITIAL_SLOT}));
    assert_eq!(batch[1]["error"]["code"], -32600);
    assert_eq!(fixture.post_body(&" ".repeat((50 << 10) + 1)).0, 413);
}

#[test]
fn blockhash_validity_and_preflight_follow_the_age_rule() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let send_transaction = |transaction: &[u8], should_skip_preflight: bool| {
        let options = json!({"skipPreflight": should_skip_preflight});
        fixture.call_method("sendTransaction", json!([bs58::encode(transaction).into_string(), options]))
    };
    for (reference_slot, is_valid) in [(INITIAL_SLOT - 150, false), (INITIAL_SLOT - 149, true)] {
        let blockhash = create_market().get_blockhash(reference_slot).to_string();
        assert_eq!(fixture.call_method("isBlockhashValid", json!([blockhash]))["result"]["value"], is_valid);
        let transaction = create_transaction(0, reference_slot);
        let signature = format_signature(&transaction);
        assert_eq!(send_transaction(&transaction, true)["result"], signature);
        let expected_error = if is_valid { "AlreadyProcessed" } else { "BlockhashNotFound" };
        assert_eq!(send_transaction(&transaction, false)["error"]["data"]["err"], expected_error);

        // The slot is still open, so the transaction has a status and is in no block.
        let status = &fixture.call_method("getSignatureStatuses", json!([[signature]]))["result"]["value"][0];
        assert_eq!(status["confirmationStatus"].as_str(), is_valid.then_some("processed"));
        assert_eq!(fixture.call_method("getTransaction", json!([signature])).get("result"), Some(&Value::Null));
    }
    let arrivals = LedgerRecords::open(fixture.directory.path()).unwrap().read_arrivals().unwrap();
    assert_eq!(arrivals.map(|arrival| arrival.unwrap().sender_index).collect::<Vec<_>>(), [RPC_SENDER_INDEX; 4]);
    assert_eq!(fixture.call_method("getVerdictCounts", json!([]))["result"]["verdictCount"], 4);
}

#[test]
fn old_transactions_are_found_and_paged_across_slots() {
    let fixture = Fixture::start(20);
    let mut landings = Vec::new();
    for index in 0..6 {
        let transaction = create_transaction(index, fixture.get_newest_slot());
        let slot = fixture.land_transaction(&transaction);
        landings.push((format_signature(&transaction), slot));
        if index % 2 == 1 {
            fixture.read_blocks(slot, slot + 1);
        }
    }
    let fixture = fixture.restart(|settings| settings.slot_duration = Duration::from_millis(1));
    fixture.read_blocks(landings[5].1 + 300, landings[5].1 + 300);

    let records = quorate_simulated_ledger::LedgerRecords::open(fixture.directory.path()).unwrap();
    let arrivals = Vec::from_iter(records.read_arrivals().unwrap().map(Result::unwrap));
    for part_count in [1, 7, 1000] {
        let parts = records.read_arrival_parts(part_count).unwrap();
        assert_eq!(
            Vec::from_iter(parts.into_iter().flatten().map(Result::unwrap)),
            arrivals,
            "part_count={part_count}"
        );
    }

    let signatures: Vec<_> = landings.iter().map(|landing| &landing.0).collect();
    let get_statuses = |options| fixture.call_method("getSignatureStatuses", json!([signatures, options]));
    assert_eq!(get_statuses(json!({}))["result"]["value"], json!(vec![Value::Null; 6]));
    let statuses = get_statuses(json!({"searchTransactionHistory": true}));
    for (index, (signature, slot)) in landings.iter().enumerate() {
        assert_eq!(statuses["result"]["value"][index]["slot"], *slot);
        assert_eq!(fixture.call_method("getTransaction", json!([signature]))["result"]["slot"], *slot);
    }

    let list_indexes = |options: Value| -> Vec<usize> {
        let address = create_fee_payer().get_address().to_string();
        let response = fixture.call_method("getSignaturesForAddress", json!([address, options]));
        let entries = response["result"].as_array().unwrap().iter();
        entries
            .map(|entry| signatures.iter().position(|&signature| entry["signature"] == *signature).unwrap())
            .collect()
    };
    assert_eq!(list_indexes(json!({})), [5, 4, 3, 2, 1, 0]);
    assert_eq!(list_indexes(json!({"before": signatures[5], "limit": 2})), [4, 3]);
    assert_eq!(list_indexes(json!({"before": signatures[3], "until": signatures[0]})), [2, 1]);
}

#[test]
fn version_0_transaction_is_rendered_with_its_loaded_addresses() {
    let market = create_market();
    let builder =
        TransactionBuilder::new(vec![create_fee_payer()], 150, 150, get_testbed_limits(), StrategyRegistry::default());
    let (builder, window) = (builder.unwrap(), SlotWindow::from_snapshot(&market.get_snapshot(INITIAL_SLOT)));
    let options =
        TransactionOptions { compute_unit_limit: Some(400_000), compute_unit_price: Some(1000), ..Default::default() };
    let mut instruction =
        build_transfer_instruction(create_fee_payer().get_address(), Address::new_from_array([9; 32]), 1);
    instruction.accounts.push(AccountMeta::new_readonly(ASSET_REGISTRY, false));
    let action =
        Action::Instructions { instructions: vec![instruction], lookup_tables: vec![get_lookup_table_address()] };
    let (body, flags) = (encode_body(&action, &options).unwrap(), RequestFlags::default());
    let request = Request {
        key: create_key(0),
        pinned_slot: INITIAL_SLOT,
        deadline_ms: 0,
        flags,
        token: None,
        body,
        metadata: Default::default(),
    };
    let bytes = builder.build(&request, &window).unwrap().bytes;
    let fixture = Fixture::start(50);
    let (slot, signature) = (fixture.land_transaction(&bytes), format_signature(&bytes));
    fixture.read_blocks(slot, slot);

    assert_eq!(fixture.call_method("getTransaction", json!([signature]))["error"]["code"], -32015);
    let options = json!({"encoding": "base64", "maxSupportedTransactionVersion": 0});
    let result = &fixture.call_method("getTransaction", json!([signature, options]))["result"];
    assert_eq!(result["transaction"], json!([BASE64_STANDARD.encode(&bytes), "base64"]));
    assert_eq!((&result["version"], &result["meta"]["fee"]), (&json!(0), &json!(5400)));
    let loaded_address = ASSET_REGISTRY.to_string();
    assert_eq!(result["meta"]["loadedAddresses"], json!({"writable": [], "readonly": [loaded_address]}));
    let history = fixture.call_method("getSignaturesForAddress", json!([loaded_address]));
    assert_eq!(history["result"][0]["signature"], signature);
}
