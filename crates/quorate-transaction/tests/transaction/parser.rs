//! The parser accepts what `solana_transaction` accepts, and reads the same fields.

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_transaction::{MAX_ACCOUNT_COUNT, MessageVersion, ParseError, parse_transaction};
use solana_message::VersionedMessage;
use solana_transaction::versioned::VersionedTransaction;

use crate::fixture::*;
use crate::golden_vectors::list_golden_requests;

/// Returns the transaction if Solana would sanitize it and lock its accounts, and it has no trailing bytes.
fn parse_with_solana(bytes: &[u8]) -> Option<VersionedTransaction> {
    let transaction: VersionedTransaction = wincode::deserialize(bytes).ok()?;
    transaction.sanitize().ok()?;
    let lookups = transaction.message.address_table_lookups().unwrap_or_default();
    let loaded_count: usize =
        lookups.iter().map(|lookup| lookup.writable_indexes.len() + lookup.readonly_indexes.len()).sum();
    let is_valid = !matches!(transaction.message, VersionedMessage::V1(_))
        && transaction.message.static_account_keys().len() + loaded_count <= MAX_ACCOUNT_COUNT
        && wincode::serialize(&transaction).unwrap() == bytes;
    is_valid.then_some(transaction)
}

fn generate_mutated_transaction() -> impl Strategy<Value = Vec<u8>> {
    let (builder, window) = (create_builder(create_token_limits()), create_window(&[]));
    let transactions = list_golden_requests()
        .map(|(_, action, options)| builder.build(&create_request(&action, &options), &window).unwrap().bytes.to_vec());
    prop_oneof![19 => prop::sample::select(transactions.to_vec()).prop_flat_map(generate_mutation), 1 => vec(any::<u8>(), 0..300)]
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
    for lookup_tables in [&[][..], &[LOOKUP_TABLE]] {
        let built = build_action(&create_transfers(get_fee_payer_address(0), lookup_tables), &[]).unwrap();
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
    assert_eq!(parse_transaction(&[0; 1_233]).unwrap_err(), ParseError::TooLarge(1_233));
    assert_eq!(parse_transaction(&[0x81; 100]).unwrap_err(), ParseError::UnsupportedVersion(1));
}
