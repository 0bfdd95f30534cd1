//! A ledger with short slots in a temporary directory, and a client for it.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, Instant};

use quorate_ledger::{Block, LedgerReply, Receipt, RemoteLedger, Submission, Verdict};
use quorate_simulated_ledger::market::Market;
use quorate_simulated_ledger::{Ledger, LedgerSettings};
use quorate_transaction::programs::MEMO_PROGRAM;
use quorate_transaction::{FeePayer, encode_intent_address, parse_transaction};
use quorate_types::{IntentKey, Signature, Slot};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const SEED: u64 = 7;
pub const ACCOUNT_COUNT: u32 = 50;
pub const SENDER_INDEX: u8 = 3;
/// The newest slot of a new ledger.
pub const INITIAL_SLOT: Slot = 299;
/// A slot length at which no slot ends during a test.
pub const FROZEN_SLOT_MS: u64 = 3_600_000;

pub struct Fixture {
    pub ledger: Ledger,
    pub client: RemoteLedger,
    pub settings: LedgerSettings,
    pub directory: TempDir,
}

pub fn create_settings(directory: &Path, slot_ms: u64) -> LedgerSettings {
    LedgerSettings {
        seed: Some(SEED),
        account_count: Some(ACCOUNT_COUNT),
        slot_duration: Duration::from_millis(slot_ms),
        verifier_count: 2,
        ..LedgerSettings::new(directory)
    }
}

pub fn create_market() -> Market {
    Market::new(SEED, ACCOUNT_COUNT as usize)
}

pub fn create_fee_payer() -> FeePayer {
    FeePayer::from_seed([1; 32])
}

pub fn create_key(index: u64) -> IntentKey {
    IntentKey::from_intent_id(&index.to_string())
}

/// Returns a signed legacy transaction of one memo, with the intent address of `create_key(index)`.
pub fn create_transaction(index: u64, reference_slot: Slot) -> Vec<u8> {
    let fee_payer = create_fee_payer();
    let message = [
        &[1, 0, 2, 3][..],
        fee_payer.get_address().as_ref(),
        MEMO_PROGRAM.as_ref(),
        encode_intent_address(create_key(index)).as_ref(),
        create_market().get_blockhash(reference_slot).as_ref(),
        &[1, 1, 0, 32],
        create_key(index).to_string().as_bytes(),
    ]
    .concat();
    [&[1], &fee_payer.sign_message(&message).0[..], &message].concat()
}

pub fn get_signature(transaction: &[u8]) -> Signature {
    parse_transaction(transaction).unwrap().signature
}

impl Fixture {
    pub fn start(slot_ms: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let settings = create_settings(directory.path(), slot_ms);
        Self::resume(settings, directory)
    }

    pub fn resume(settings: LedgerSettings, directory: TempDir) -> Self {
        let ledger = Ledger::start(&settings).unwrap();
        let client = RemoteLedger::connect(ledger.get_addresses(), SENDER_INDEX).unwrap();
        Self { ledger, client, settings, directory }
    }

    pub fn stop(self) -> (LedgerSettings, TempDir) {
        self.ledger.stop().unwrap();
        (self.settings, self.directory)
    }

    /// Stops the ledger, lets `modify_ledger` change its settings or files, and starts it again.
    pub fn restart(self, modify_ledger: impl FnOnce(&mut LedgerSettings)) -> Self {
        let (mut settings, directory) = self.stop();
        modify_ledger(&mut settings);
        Self::resume(settings, directory)
    }

    /// Sends `transactions` in one batch and returns their receipts.
    pub fn submit_transactions(&self, transactions: &[&[u8]]) -> Vec<Verdict> {
        self.collect_receipts(transactions).iter().map(|receipt| receipt.verdict).collect()
    }

    pub fn collect_receipts(&self, transactions: &[&[u8]]) -> Vec<Receipt> {
        let tags: Vec<_> = (0..transactions.len() as u64).map(create_key).collect();
        let submissions: Vec<_> =
            tags.iter().zip(transactions).map(|(&tag, bytes)| Submission { tag, bytes, deadline_us: 1 }).collect();
        assert_eq!(self.client.send_transactions(&submissions, &|| 0).sent_count, transactions.len());
        let (mut receipts, started_at) = (HashMap::new(), Instant::now());
        while receipts.len() < tags.len() {
            assert!(started_at.elapsed() < TIMEOUT, "receipt_count={}, expected={}", receipts.len(), tags.len());
            let mut handle_reply = |reply| {
                if let LedgerReply::Receipt(receipt) = reply {
                    receipts.insert(receipt.tag, receipt);
                }
            };
            self.client.receive_receipts(TIMEOUT, &mut handle_reply);
        }
        tags.iter().map(|tag| receipts[tag]).collect()
    }

    /// Submits `transaction`, expects its acceptance, and returns its landing slot.
    pub fn land_transaction(&self, transaction: &[u8]) -> Slot {
        match self.submit_transactions(&[transaction])[0] {
            Verdict::Accepted { slot } => slot,
            verdict => panic!("expected acceptance: verdict={verdict:?}"),
        }
    }

    /// Waits until `last_slot` is complete.
    pub fn read_blocks(&self, first_slot: Slot, last_slot: Slot) -> Vec<Block> {
        let blocks = self.client.subscribe_blocks(first_slot, TIMEOUT).unwrap();
        blocks.take((last_slot + 1 - first_slot) as usize).map(Result::unwrap).collect()
    }

    pub fn get_newest_slot(&self) -> Slot {
        self.call_method("getSlot", json!([]))["result"].as_u64().unwrap()
    }

    /// Returns the HTTP status and the body of the response.
    pub fn post_body(&self, body: &str) -> (u16, String) {
        let mut stream = TcpStream::connect(self.ledger.get_rpc_address()).unwrap();
        let request = format!("POST / HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
    }

    pub fn call_method(&self, method: &str, parameters: Value) -> Value {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters});
        serde_json::from_str(&self.post_body(&request.to_string()).1).unwrap()
    }
}
