//! The parser accepts what `solana_transaction` accepts, and reads the same fields.

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_transaction::{
    MAX_ACCOUNT_COUNT, MAX_INSTRUCTION_COUNT, MessageVersion, ParseError, TransactionOptions, parse_transaction,
};
use solana_message::VersionedMessage;
use solana_transaction::versioned::VersionedTransaction;

use crate::fixture::*;
use crate::golden_vectors::list_golden_requests;
use crate::version_1::VERSION_1;

/// Returns the transaction if Solana would sanitize it and lock its accounts, and it has no trailing bytes.
fn parse_with_solana(bytes: &[u8]) -> Option<VersionedTransaction> {
    let transaction: VersionedTransaction = wincode::deserialize(bytes).ok()?;
    transaction.sanitize().ok()?;
    let lookups = transaction.message.address_table_lookups().unwrap_or_default();
    let loaded_count: usize =
        lookups.iter().map(|lookup| lookup.writable_indexes.len() + lookup.readonly_indexes.len()).sum();
    // The validator's own parser checks these limits of version 1.
    let has_valid_heap = match &transaction.message {
        VersionedMessage::V1(message) => {
            message.config.heap_size.is_none_or(|size| size % 1024 == 0 && (32..=256).contains(&(size / 1024)))
        }
        _ => true,
    };
    let is_valid = has_valid_heap
        && transaction.signatures.len() <= 12
        && transaction.message.instructions().len() <= MAX_INSTRUCTION_COUNT
        && transaction.message.static_account_keys().len() + loaded_count <= MAX_ACCOUNT_COUNT
        && wincode::serialize(&transaction).unwrap() == bytes;
    is_valid.then_some(transaction)
}

fn generate_mutated_transaction() -> impl Strategy<Value = Vec<u8>> {
    let (builder, window) = (create_builder(create_token_limits()), create_window(&[]));
    let transactions = list_golden_requests().map(|(_, action, options)| {
        let versions = [None, Some(1)].map(|transaction_version| TransactionOptions { transaction_version, ..options });
        versions.map(|options| builder.build(&create_request(&action, &options), &window).unwrap().bytes.to_vec())
    });
    prop_oneof![19 => prop::sample::select(transactions.concat()).prop_flat_map(generate_mutation), 1 => vec(any::<u8>(), 0..300)]
}

proptest! {
    #![proptest_config(create_config(30_000))]

    #[test]
    fn parser_agrees_with_solana_transaction(bytes in generate_mutated_transaction()) {
        let (actual, expected) = (parse_transaction(&bytes), parse_with_solana(&bytes));
        prop_assert_eq!(actual.is_ok(), expected.is_some(), "actual={:?}", actual);
        let (Ok(actual), Some(VersionedTransaction { signatures, message })) = (actual, expected) else { return Ok(()) };
        prop_assert_eq!(&actual.signature.0[..], signatures[0].as_ref());
        prop_assert_eq!(actual.message, message.serialize());
        prop_assert_eq!(actual.account_keys, message.static_account_keys());
        prop_assert_eq!(&actual.blockhash, message.recent_blockhash());
        prop_assert_eq!(actual.version == MessageVersion::V0, message.address_table_lookups().is_some());
        let instructions = message.instructions().iter().map(|entry| (entry.program_id_index, &entry.accounts[..], &entry.data[..]));
        prop_assert!(actual.iter_instructions().map(|entry| (entry.program_index, entry.account_indexes, entry.data)).eq(instructions));
        let lookups = message.address_table_lookups().unwrap_or_default().iter();
        let lookups = lookups.map(|entry| (entry.account_key, &entry.writable_indexes[..], &entry.readonly_indexes[..]));
        prop_assert!(actual.iter_lookups().map(|entry| (entry.table_address, entry.writable_indexes, entry.readonly_indexes)).eq(lookups));
    }
}

#[test]
fn parser_agrees_with_solana_transaction_on_every_header_value() {
    let (builder, defaults) = (create_builder(create_token_limits()), TransactionOptions::default());
    for (lookup_tables, options) in [(&[][..], defaults), (&[LOOKUP_TABLE], defaults), (&[], VERSION_1)] {
        let request = create_request(&create_transfers(get_fee_payer_address(0), lookup_tables), &options);
        let built = builder.build(&request, &create_window(&[])).unwrap();
        for (offset, value) in (0..70).flat_map(|offset| (0..=u8::MAX).map(move |value| (offset, value))) {
            let mut bytes = built.bytes.to_vec();
            bytes[offset] = value;
            let is_valid = parse_with_solana(&bytes).is_some();
            assert_eq!(parse_transaction(&bytes).is_ok(), is_valid, "offset={offset}, value={value}");
        }
    }
}

#[test]
fn size_and_version_errors_name_the_value() {
    for (prefix, max_bytes) in [(0, 1_232), (0x81, 4_096)] {
        let expected = ParseError::TooLarge { byte_count: max_bytes + 1, max_bytes };
        assert_eq!(parse_transaction(&vec![prefix; max_bytes + 1]).unwrap_err(), expected);
    }
    assert_eq!(parse_transaction(&[0x82; 100]).unwrap_err(), ParseError::UnsupportedVersion(2));
}
