//! The transaction of an epoch record.

use std::collections::BTreeSet;

use ed25519_dalek::VerifyingKey;
use quorate_transaction::programs::build_transfer_instruction;
use quorate_transaction::{
    ErrorClass, Limits, MAX_RECORD_MEMO_BYTES, RECORD_FEE_LAMPORTS, RecordMemo, RecordSizeError, SigningKey,
    TransactionOptions, build_record_transaction, decode_record_memo, encode_record_address, parse_transaction,
};
use quorate_types::TokenId;
use solana_transaction::versioned::VersionedTransaction;

use crate::fixture::*;

fn get_record_payer() -> SigningKey {
    SigningKey::from_seed([9; 32])
}

#[test]
fn memo_of_every_length_gives_a_valid_transaction_and_is_read_back() {
    let record_payer = get_record_payer();
    let verifying_key = VerifyingKey::from_bytes(record_payer.get_address().as_array()).unwrap();
    for length in 0..=MAX_RECORD_MEMO_BYTES {
        // Equal bytes must not give equal keys.
        for memo in [vec![0; length], (0..length).map(|index| (index * 7) as u8).collect()] {
            let built = build_record_transaction(&record_payer, 3, &memo, &get_blockhash(SLOT)).unwrap();
            wincode::deserialize::<VersionedTransaction>(&built.bytes).unwrap().sanitize().unwrap();
            let parsed = parse_transaction(&built.bytes).unwrap();
            assert_eq!(BTreeSet::from_iter(parsed.account_keys).len(), parsed.account_keys.len(), "length={length}");
            assert_eq!(parsed.get_record(), Some(RecordMemo { group: 3, bytes: memo.into() }));
            assert_eq!((parsed.get_intent_key(), parsed.signature), (None, built.signature));
            assert_eq!(parsed.compute_fee_lamports().unwrap(), RECORD_FEE_LAMPORTS);
            if length % 100 == 0 {
                verifying_key.verify_strict(parsed.message, &built.signature.0.into()).unwrap();
            }
        }
    }
}

#[test]
fn longer_memo_is_rejected() {
    let memo = [0; MAX_RECORD_MEMO_BYTES + 1];
    let result = build_record_transaction(&get_record_payer(), 0, &memo, &get_blockhash(SLOT));
    assert_eq!(result, Err(RecordSizeError(memo.len())));
}

#[test]
fn keys_with_another_layout_hold_no_record() {
    let built = build_record_transaction(&get_record_payer(), 0, &[7; 100], &get_blockhash(SLOT)).unwrap();
    let keys = parse_transaction(&built.bytes).unwrap().account_keys;
    for removed_index in 0..keys.len() {
        let mut other_keys = keys.to_vec();
        other_keys.remove(removed_index);
        assert_eq!(decode_record_memo(&other_keys), None, "removed_index={removed_index}");
    }
    assert_eq!(decode_record_memo(&[encode_record_address(0)]), None);
}

#[test]
fn action_cannot_name_a_record_address() {
    let builder = create_builder(Limits::default());
    for group in [0, 1, u32::MAX] {
        let transfer = build_transfer_instruction(get_fee_payer_address(0), encode_record_address(group), 1);
        let (action, options) = (wrap_instructions(vec![transfer]), TransactionOptions::default());
        let result = builder.get_validator().validate_request(&action, &options, INTENT_ID, TokenId::from_name("bot"));
        let error = result.unwrap_err();
        assert!(error.class == ErrorClass::Invalid && error.message.contains("quorate.record.1"), "{error}");
        assert!(builder.build(&create_request(&action, &options), &create_window(&[])).is_err());
    }
}
