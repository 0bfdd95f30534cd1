//! Which nodes show that no earlier cluster has used a fee payer.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quorate_ledger::LedgerError;
use quorate_transaction::{Account, Address, encode_intent_address};
use quorate_types::IntentKey;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::sending::create_transaction;

/// Returns a block's entry in which `address` receives funds.
pub fn create_funding(address: Address, pre_lamports: u64) -> Vec<Value> {
    let mut entry = create_entry(address, IntentKey([1; 16]), [1; 64]);
    (entry["meta"]["preBalances"], entry["meta"]["postBalances"]) = (json!([pre_lamports]), json!([1_000_000]));
    entry["bytes"] = "".into();
    vec![entry]
}

fn get_error_message(fixture: &Fixture, fee_payer: &Address) -> Option<String> {
    match fixture.connection.check_fee_payer(fee_payer, 200) {
        Err(LedgerError::Unusable(message)) => Some(message),
        result => result.map(|()| None).unwrap(),
    }
}

#[test]
fn key_is_unused_only_if_a_node_has_its_history_back_to_its_funding() {
    // The balance, and the one before the oldest listed transaction.
    for (lamports, pre_lamports, is_unused) in
        [(0, None, true), (5, None, false), (5, Some(0), true), (5, Some(1), false)]
    {
        let fixture = Fixture::start_with_chain(|chain| {
            chain.accounts.insert(WATCHED.to_string(), Account { lamports, ..Account::default() });
            chain.transactions.extend(pre_lamports.map(|lamports| (10, create_funding(WATCHED, lamports))));
        });
        let message = get_error_message(&fixture, &WATCHED);
        assert_eq!(message.is_none(), is_unused, "lamports={lamports}, pre_lamports={pre_lamports:?}");
        assert!(message.is_none_or(|message| message.contains("back to its funding")));
    }
}

/// Returns a fee payer, and a block's entry in which it pays for an intent.
fn create_intent(is_signed: bool) -> (Address, Vec<Value>) {
    let keypair = Ed25519KeyPair::from_seed_unchecked(&[9; 32]).unwrap();
    let fee_payer = Address::try_from(keypair.public_key().as_ref()).unwrap();
    let mut bytes = create_transaction(1, encode_intent_address(IntentKey([5; 16])), &[]);
    bytes[70..102].copy_from_slice(fee_payer.as_ref());
    let signature = keypair.sign(if is_signed { &bytes[65..] } else { &[] });
    bytes[1..65].copy_from_slice(signature.as_ref());
    (fee_payer, vec![json!({"address": fee_payer.to_string(), "bytes": BASE64_STANDARD.encode(bytes)})])
}

#[test]
fn shared_fallback_never_shows_that_a_key_is_unused() {
    let fixture = Fixture::start_with_shared_fallback();
    fixture.fallback_chain.lock().transactions.insert(10, create_funding(WATCHED, 0));
    let message = get_error_message(&fixture, &WATCHED);
    assert!(message.is_some_and(|message| message.contains("back to its funding")));
    fixture.chain.lock().failure_period = Some(1);
    let result = fixture.connection.check_fee_payer(&WATCHED, 200);
    assert!(result.is_err_and(|error| !matches!(error, LedgerError::Unusable(_))));
}

#[test]
fn own_node_overrules_the_height_of_an_intent_at_a_shared_fallback() {
    let (fee_payer, intent) = create_intent(true);
    // The height in the fallback's index, and the one at which the own node has the intent. The own node's tip is 332.
    for (indexed_height, own_height, is_earlier) in
        [(200, None, false), (400, None, false), (20, Some(250), false), (199, None, true)]
    {
        let fixture = Fixture::start_with_shared_fallback();
        let mut own_intent = intent.clone();
        own_intent[0]["transaction"] = json!({"signatures": [indexed_height.to_string()]});
        let mut own = fixture.chain.lock();
        own.transactions.insert(10, create_funding(fee_payer, 0));
        own.transactions.extend(own_height.map(|height| (height, own_intent)));
        drop(own);
        let mut shared = fixture.fallback_chain.lock();
        shared.confirmed_height = 400;
        shared.transactions.insert(indexed_height, intent.clone());
        let hash = shared.get_hash(1).to_string();
        let block = json!({"blockHeight": 1, "parentSlot": 0, "blockhash": hash, "previousBlockhash": hash});
        shared.scripted_replies.extend(vec![("getBlock", json!({"result": block})); 2]);
        drop(shared);
        let message = get_error_message(&fixture, &fee_payer);
        assert_eq!(message.is_some(), is_earlier, "indexed_height={indexed_height}, message={message:?}");
    }
}

#[test]
fn signed_intent_at_a_fallback_counts_although_the_own_node_has_pruned_it() {
    for is_signed in [true, false] {
        let (fee_payer, intent) = create_intent(is_signed);
        let fixture = Fixture::start_with_shared_fallback();
        // The key was emptied, so the own node takes it for unused.
        fixture.chain.lock().accounts.insert(fee_payer.to_string(), Account::default());
        fixture.chain.lock().missing_heights = vec![10, 20];
        fixture.fallback_chain.lock().transactions.extend([(10, create_funding(fee_payer, 0)), (20, intent)]);
        let message = get_error_message(&fixture, &fee_payer);
        assert_eq!(message.is_some(), is_signed, "message={message:?}");
        assert!(message.is_none_or(|message| message.contains("an earlier cluster's intent")));
    }
}
