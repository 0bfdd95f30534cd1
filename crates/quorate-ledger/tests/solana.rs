//! `SolanaConnection` against a scripted node: what a test validator does not do on request.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::{Json, Router};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use quorate_ledger::{LedgerConnection, LedgerError, SolanaConnection, SolanaSettings};
use quorate_transaction::{Address, Hash, PinnedState, RefusalReason, encode_intent_address};
use quorate_types::{IntentKey, Slot};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

const WATCHED: Address = Address::new_from_array([9; 32]);

/// Every third slot is skipped.
fn convert_to_slot(height: Slot) -> Slot {
    1000 + height * 3 / 2
}

#[derive(Default)]
struct Chain {
    genesis_hash: Hash,
    confirmed_height: Slot,
    finalized_height: Slot,
    /// The node does not list these heights, as after a restart from a snapshot.
    missing_heights: Vec<Slot>,
    /// Changes every blockhash.
    fork: u8,
    transactions: BTreeMap<Slot, Vec<Value>>,
}

impl Chain {
    fn get_hash(&self, height: Slot) -> Hash {
        let mut bytes = [self.fork; 32];
        bytes[..8].copy_from_slice(&height.to_le_bytes());
        Hash::new_from_array(bytes)
    }

    fn answer_call(&self, method: &str, parameters: &Value) -> Value {
        let is_final = parameters.as_array().unwrap().last().is_some_and(|last| last["commitment"] == "finalized");
        let tip = if is_final { self.finalized_height } else { self.confirmed_height };
        let heights = (1..=tip).filter(|height| !self.missing_heights.contains(height));
        let mut heights = heights.filter(|&height| Some(convert_to_slot(height)) >= parameters[0].as_u64());
        let create_account = |lamports: u64, data: &[u8]| {
            let data = [BASE64_STANDARD.encode(data), "base64".into()];
            json!({"lamports": lamports, "owner": WATCHED.to_string(), "data": data})
        };
        match method {
            "getGenesisHash" => self.genesis_hash.to_string().into(),
            "getHealth" => "ok".into(),
            "getEpochInfo" => json!({"absoluteSlot": convert_to_slot(tip), "blockHeight": tip}),
            "getBlocksWithLimit" => {
                heights.take(parameters[1].as_u64().unwrap() as usize).map(convert_to_slot).collect()
            }
            "getBlock" => heights.next().map_or(Value::Null, |height| {
                json!({
                    "blockHeight": height,
                    "parentSlot": convert_to_slot(height - 1),
                    "blockhash": self.get_hash(height).to_string(),
                    "previousBlockhash": self.get_hash(height - 1).to_string(),
                    "transactions": self.transactions.get(&height).cloned().unwrap_or_default(),
                })
            }),
            "getMultipleAccounts" => {
                let entries = (0..150).flat_map(|age| [self.get_hash(tip - age).as_ref(), &[0; 8]].concat());
                let sysvar: Vec<u8> = 150_u64.to_le_bytes().into_iter().chain(entries).collect();
                let accounts = [create_account(tip, &[]), create_account(1, &sysvar)];
                json!({"context": {"slot": convert_to_slot(tip)}, "value": accounts})
            }
            _ => panic!("unexpected method={method}"),
        }
    }
}

async fn answer_batch(State(chain): State<Arc<Mutex<Chain>>>, Json(calls): Json<Vec<Value>>) -> Json<Value> {
    let chain = chain.lock();
    let answer_call = |call: &Value| json!({"id": call["id"], "result": chain.answer_call(call["method"].as_str().unwrap(), &call["params"])});
    Json(calls.iter().rev().map(answer_call).collect())
}

struct Fixture {
    connection: SolanaConnection,
    chain: Arc<Mutex<Chain>>,
    _runtime: Runtime,
}

impl Fixture {
    fn start(first_block_height: Slot) -> Self {
        let chain = Arc::new(Mutex::new(Chain { confirmed_height: 332, finalized_height: 300, ..Chain::default() }));
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let settings = SolanaSettings {
            rpc_url: format!("http://{}/?api-key=secret", listener.local_addr().unwrap()),
            genesis_hash: Hash::default(),
            first_block_height,
            watched_accounts: vec![WATCHED],
            compute_unit_price: 7,
            tpu_identity_seed: None,
            send_rpc_urls: Vec::new(),
        };
        let router = Router::new().fallback(answer_batch).with_state(Arc::clone(&chain));
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { connection: SolanaConnection::connect(&settings).unwrap(), chain, _runtime: runtime }
    }

    /// Returns the heights of the first `count` messages from `from_slot`, and the error that ends them early.
    fn read_heights(&self, from_slot: Slot, count: usize) -> (Vec<Slot>, Option<LedgerError>) {
        let mut heights = Vec::new();
        let result = self.connection.subscribe_blocks(from_slot).and_then(|blocks| {
            blocks.messages.take(count).try_for_each(|block| block.map(|block| heights.push(block.slot)))
        });
        (heights, result.err())
    }
}

#[test]
fn blocks_start_at_any_height_across_skipped_slots_without_reading_an_earlier_one() {
    let fixture = Fixture::start(0);
    for height in [2, 101, 102, 298] {
        fixture.chain.lock().missing_heights = (1..height).collect();
        assert_eq!(fixture.read_heights(height, 3).0, [height, height + 1, height + 2]);
    }
}

#[test]
fn missing_block_is_never_passed_over() {
    let fixture = Fixture::start(0);
    fixture.chain.lock().missing_heights = vec![102, 103];
    let (heights, error) = fixture.read_heights(100, 5);
    assert_eq!(heights, [100, 101]);
    assert!(error.unwrap().to_string().contains("has height 104"));
    let (heights, error) = fixture.read_heights(102, 1);
    assert!(heights.is_empty());
    assert!(matches!(error, Some(LedgerError::Unusable(cause)) if cause.contains("lacks the block of height 102")));
}

#[test]
fn block_with_another_parent_ends_the_subscription() {
    let fixture = Fixture::start(0);
    let mut blocks = fixture.connection.subscribe_blocks(100).unwrap().messages;
    assert_eq!(blocks.next().unwrap().unwrap().slot, 100);
    fixture.chain.lock().fork = 1;
    assert!(blocks.next().unwrap().is_err() && blocks.next().is_none());
}

#[test]
fn only_a_new_cluster_skips_to_its_first_block_and_only_once_that_is_due() {
    let fixture = Fixture::start(200);
    assert_eq!(fixture.read_heights(1, 3).0, [199, 200, 201]);
    assert_eq!(fixture.read_heights(50, 2).0, [50, 51]);
    let (heights, error) = Fixture::start(convert_to_slot(200)).read_heights(1, 1);
    assert!(heights.is_empty() && error.unwrap().to_string().contains("first_block_height is 1300"));
}

#[test]
fn intent_key_is_read_from_the_last_static_key_only() {
    let fixture = Fixture::start(0);
    let key = IntentKey([5; 16]);
    let create_entry = |source: &str| {
        let keys = [(WATCHED, "transaction"), (encode_intent_address(key), source), (WATCHED, "lookupTable")];
        let keys = keys.map(|(address, source)| json!({"pubkey": address.to_string(), "source": source}));
        let transaction = json!({"signatures": [bs58::encode([3; 64]).into_string()], "accountKeys": keys});
        json!({"transaction": transaction, "meta": {"err": "AccountInUse", "fee": 5000}})
    };
    fixture.chain.lock().transactions.insert(100, vec![create_entry("transaction"), create_entry("lookupTable")]);
    let entries = fixture.connection.subscribe_blocks(100).unwrap().messages.next().unwrap().unwrap().transactions;
    assert_eq!(entries.iter().map(|entry| entry.intent_key).collect::<Vec<_>>(), [Some(key), None]);
    assert_eq!(entries[0].execution.error.unwrap().to_string(), r#""AccountInUse""#);
    assert_eq!(entries[0].execution.solana_slot, Some(convert_to_slot(100)));
}

#[test]
fn node_of_another_cluster_is_unusable_from_its_first_reply() {
    let fixture = Fixture::start(0);
    let mut blocks = fixture.connection.subscribe_blocks(100).unwrap().messages;
    blocks.next().unwrap().unwrap();
    fixture.chain.lock().genesis_hash = Hash::new_from_array([1; 32]);
    assert!(matches!(blocks.next(), Some(Err(LedgerError::Unusable(cause))) if cause.contains("genesis hash")));
    assert!(!fixture.connection.get_name().contains("secret"));
}

#[test]
fn block_between_two_polls_has_blockhashes_and_no_accounts() {
    let fixture = Fixture::start(0);
    let mut windows = fixture.connection.subscribe_state().unwrap().messages;
    assert_eq!(windows.next().unwrap().unwrap().get_newest_slot(), 332);
    fixture.chain.lock().confirmed_height = 334;
    let window = windows.next().unwrap().unwrap();
    let read_lamports = |height, address| {
        let state = window.get_pinned_state(height).unwrap();
        assert_eq!(state.get_blockhash(height - 149), Some(&fixture.chain.lock().get_hash(height - 149)));
        PinnedState::new(state, WATCHED).read_account(&address).map(|account| account.lamports)
    };
    let expected = [Ok(332), Err(RefusalReason::PinUnavailable), Ok(334)];
    assert_eq!([332, 333, 334].map(|height| read_lamports(height, WATCHED)), expected);
    assert_eq!(read_lamports(333, Address::default()), Err(RefusalReason::AccountNotWatched));

    let mut chain = fixture.chain.lock();
    (chain.confirmed_height, chain.fork) = (335, 1);
    drop(chain);
    assert!(windows.next().unwrap().is_err(), "a confirmed block of another fork must discard the window");
}
