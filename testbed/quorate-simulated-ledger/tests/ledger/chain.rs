//! Skipped slots, abandoned blocks, delayed finality and failed transactions, through the feed and JSON-RPC.

use std::time::{Duration, Instant};

use quorate_ledger::{RejectionCause, Verdict};
use quorate_simulated_ledger::{ChainOptions, Ledger, LedgerRecords, LedgerSettings};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixture::*;

const CHAIN: ChainOptions = ChainOptions {
    skipped_slot_percent: 20,
    abandoned_block_percent: 30,
    finality_slots: 5,
    failed_transaction_percent: 50,
};

fn start_ledger(slot_ms: u64) -> Fixture {
    let directory = TempDir::new().unwrap();
    Fixture::resume(LedgerSettings { chain: CHAIN, ..create_settings(directory.path(), slot_ms) }, directory)
}

#[test]
fn slots_have_gaps_and_finality_trails() {
    let fixture = start_ledger(FROZEN_SLOT_MS).restart(|settings| settings.chain = ChainOptions::default());
    let call = |method, parameters| fixture.call_method(method, parameters)["result"].clone();
    let confirmed = json!({"commitment": "confirmed"});
    assert_eq!([call("getBlockHeight", json!([confirmed])), call("getBlockHeight", json!([]))], [299, 294]);
    assert_eq!([call("getSlot", json!([confirmed])), call("getSlot", json!([]))], [594, 586]);
    assert_eq!(call("getBlocks", json!([11, 23])), json!([11, 12, 14, 20, 21, 23]));
    assert_eq!(
        [call("getBlocks", json!([585])), call("getBlocks", json!([592, confirmed]))],
        [json!([586]), json!([592, 594])]
    );
    let block = call("getBlock", json!([20]));
    assert_eq!([&block["blockHeight"], &block["parentSlot"]], [10, 14]);
    for (slot, expected_code) in [(19, -32007), (588, -32004)] {
        assert_eq!(fixture.call_method("getBlock", json!([slot]))["error"]["code"], expected_code, "slot={slot}");
    }
    let hello = fixture.client.subscribe_blocks(0, TIMEOUT).unwrap().hello;
    assert_eq!((hello.finality_slots, hello.has_receipts), (5, false));
    assert_eq!(call("getGenesisHash", json!([])), hello.identity.genesis_hash.to_string());

    let (settings, _directory) = fixture.stop();
    let other = LedgerSettings { chain: ChainOptions { finality_slots: 6, ..CHAIN }, ..settings };
    assert!(Ledger::start(&other).err().unwrap().to_string().contains("finality_slots: 5"));
}

#[test]
fn transaction_of_an_abandoned_block_is_processed_and_lands_only_when_sent_again() {
    let (fixture, started_at) = (start_ledger(40), Instant::now());
    let send_transaction = |index| {
        let transaction = bs58::encode(create_transaction(index, INITIAL_SLOT)).into_string();
        fixture.call_method("sendTransaction", json!([transaction]))["result"].clone()
    };
    let get_status = |signature: &Value| {
        fixture.call_method("getSignatureStatuses", json!([[signature]]))["result"]["value"][0].clone()
    };
    let mut arrivals = Vec::new();
    let find_abandoned = |index: &u64| {
        assert!(started_at.elapsed() < TIMEOUT, "no transaction was in an abandoned block");
        let status = get_status(&send_transaction(*index));
        arrivals = LedgerRecords::open(fixture.directory.path())
            .unwrap()
            .read_arrivals()
            .unwrap()
            .map(Result::unwrap)
            .collect();
        status["confirmationStatus"] == "processed"
            && arrivals.last().unwrap().verdict == Verdict::Rejected(RejectionCause::BlockAbandoned)
    };
    let index = (0..).find(find_abandoned).unwrap();
    let signature = arrivals.last().unwrap().signature;
    let signature_json = json!(bs58::encode(signature.0).into_string());
    while !get_status(&signature_json).is_null() {
        assert!(started_at.elapsed() < TIMEOUT, "the abandoned transaction kept its status");
        std::thread::sleep(Duration::from_millis(2));
    }
    // Later transactions make both results of an execution appear.
    while get_status(&signature_json)["confirmationStatus"] != "finalized" {
        assert!(started_at.elapsed() < TIMEOUT, "the transaction did not land");
        (index..index + 20).for_each(|index| drop(send_transaction(index)));
    }

    let blocks = fixture.read_blocks(
        INITIAL_SLOT + 1,
        fixture.call_method("getBlockHeight", json!([]))["result"].as_u64().unwrap() + 4,
    );
    let confirmed_height =
        fixture.call_method("getBlockHeight", json!([{"commitment": "confirmed"}]))["result"].as_u64();
    assert!(confirmed_height.unwrap() >= blocks.last().unwrap().slot + 5);
    let entries: Vec<_> = blocks.iter().flat_map(|block| &block.transactions).collect();
    assert_eq!(entries.iter().filter(|entry| entry.signature == signature).count(), 1);
    for entry in &entries {
        let status = get_status(&json!(bs58::encode(entry.signature.0).into_string()));
        assert_eq!(status["slot"].as_u64(), entry.execution.solana_slot);
        assert_eq!(status["err"].to_string(), entry.execution.error.map_or("null".into(), |error| error.to_string()));
    }
    let failed_count = entries.iter().filter(|entry| entry.execution.error.is_some()).count();
    assert!((1..entries.len()).contains(&failed_count), "failed_count={failed_count}");
}
