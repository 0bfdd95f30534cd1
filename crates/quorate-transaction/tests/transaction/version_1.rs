//! Version 1 transactions equal those of `solana_message`, and the limits read their header.

use proptest::prelude::*;
use quorate_transaction::programs::{COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM, SIGNATURE_PROGRAMS};
use quorate_transaction::{
    AccountMeta, Action, Instruction, Limits, MAX_VERSION_1_BYTES, MessageVersion, RefusalReason, TransactionConfig,
    TransactionOptions, compute_action_hash, encode_intent_address, list_lookup_tables, parse_transaction, pin_body,
};
use quorate_types::{BuildError, BuiltTransaction, IntentKey, Request, Signature};
use solana_message::v1;

use crate::fixture::*;

pub const VERSION_1: TransactionOptions = TransactionOptions {
    compute_unit_limit: None,
    compute_unit_price: None,
    fee_payer: None,
    lifetime_slots: None,
    transaction_version: Some(1),
};

fn build_list(instructions: Vec<Instruction>, options: &TransactionOptions) -> Result<BuiltTransaction, BuildError> {
    create_builder(Limits::default())
        .build(&create_request(&wrap_instructions(instructions), options), &create_window(&[]))
}

fn get_config(built: &BuiltTransaction) -> TransactionConfig {
    let transaction = parse_transaction(&built.bytes).unwrap();
    assert_eq!(transaction.compute_fee_lamports(), Ok(built.fee_lamports));
    let MessageVersion::V1(config) = transaction.version else { panic!("version={:?}", transaction.version) };
    config
}

fn create_budget_instruction(tag: u8, value: u64) -> Instruction {
    create_instruction(COMPUTE_BUDGET_PROGRAM, &[&[tag][..], &value.to_le_bytes()].concat())
}

proptest! {
    #![proptest_config(create_config(1_000))]

    #[test]
    fn message_equals_solana_message(mut instructions in generate_instructions(), padding_bytes in 0..3_500_usize, authority_count in 0..4_usize) {
        instructions[0].data.resize(padding_bytes, 7);
        let authorities = (0..authority_count).map(|index| AccountMeta { pubkey: get_authority_address(index), is_signer: true, is_writable: index == 1 });
        instructions[0].accounts.extend(authorities);
        // 10,000 units at the fee estimate cost 12.34 lamports.
        let config = v1::TransactionConfig::empty().with_priority_fee(13).with_compute_unit_limit(10_000).with_loaded_accounts_data_size_limit(64 << 20);
        let (fee_payer, blockhash) = (get_fee_payer_address(0), get_blockhash(SLOT + 8 - 150));
        let mut expected = v1::Message::try_compile_with_config(&fee_payer, &instructions, blockhash, config).unwrap();
        expected.header.num_readonly_unsigned_accounts += 1;
        expected.account_keys.push(encode_intent_address(IntentKey::from_intent_id(INTENT_ID)));

        let allowed_programs = instructions.iter().map(|instruction| instruction.program_id).collect();
        let builder = create_builder(Limits { allowed_programs, ..Limits::default() });
        // The ledger has no such table.
        let action = Action::Instructions { instructions, lookup_tables: vec![OWNER] };
        let options = TransactionOptions { compute_unit_limit: Some(10_000), ..VERSION_1 };
        let validation = builder.validate(&action, &options);
        if expected.serialize().len() + 64 * (1 + authority_count) > MAX_VERSION_1_BYTES {
            prop_assert_eq!(validation.unwrap_err().code, RefusalReason::TransactionTooLarge.to_code());
            return Ok(());
        }
        let body = validation?;
        prop_assert_eq!(list_lookup_tables(&body), []);
        let built = builder.build(&create_request(&action, &options), &create_window(&[]))?;
        let transaction = parse_transaction(&built.bytes)?;
        prop_assert_eq!((transaction.message, transaction.signature), (&expected.serialize()[..], built.signature));
        prop_assert_eq!(Signature::from_transaction(&built.bytes), built.signature);
        for (signature, key) in transaction.signatures.iter().zip(&expected.account_keys) {
            let key = ed25519_dalek::VerifyingKey::from_bytes(key.as_array()).unwrap();
            prop_assert!(key.verify_strict(transaction.message, &signature.into()).is_ok());
        }
    }
}

#[test]
fn largest_transaction_has_4096_bytes_and_leaves_room_for_the_pins() {
    let create_memo = |length| vec![create_instruction(MEMO_PROGRAM, &vec![b'a'; length])];
    let length = MAX_VERSION_1_BYTES - build_list(create_memo(0), &VERSION_1).unwrap().bytes.len();
    assert_eq!(build_list(create_memo(length), &VERSION_1).unwrap().bytes.len(), MAX_VERSION_1_BYTES);
    assert_eq!(
        build_list(create_memo(length + 1), &VERSION_1),
        Err(BuildError::Refused(RefusalReason::TransactionTooLarge))
    );
    let body = create_request(&wrap_instructions(create_memo(length)), &VERSION_1).body;
    assert!(pin_body(&body, u64::MAX, u64::MAX, &[], [].iter()).is_ok());
}

#[test]
fn header_takes_the_values_of_the_list_and_leaves_the_list_unchanged() {
    let values = [(1, 65_536), (2, 30_000), (3, 1_000_001), (4, 123_456)];
    let instructions = Vec::from(values.map(|(tag, value)| create_budget_instruction(tag, value)));
    let built = build_list(instructions.clone(), &VERSION_1).unwrap();
    let expected = TransactionConfig {
        priority_fee_lamports: Some(30_001),
        compute_unit_limit: Some(30_000),
        loaded_data_bytes: Some(123_456),
        heap_bytes: Some(65_536),
    };
    assert_eq!((get_config(&built), built.fee_lamports), (expected, 35_001));
    let parsed = parse_transaction(&built.bytes).unwrap();
    assert!(parsed.iter_instructions().map(|entry| entry.data).eq(instructions.iter().map(|entry| &entry.data[..])));
    let with_price = TransactionOptions { compute_unit_price: Some(1), ..VERSION_1 };
    assert_eq!(build_list(instructions, &with_price), Err(BuildError::Refused(RefusalReason::InvalidAction)));
}

#[test]
fn list_with_a_precompile_takes_the_options() {
    let options = TransactionOptions { compute_unit_limit: Some(10_000), compute_unit_price: Some(700), ..VERSION_1 };
    let built = build_list(vec![create_instruction(SIGNATURE_PROGRAMS[0], &[2])], &options).unwrap();
    assert_eq!((get_config(&built).priority_fee_lamports, built.fee_lamports), (Some(7), 15_007));
}

#[test]
fn max_fee_bounds_the_fee_of_the_header() {
    let (builder, memo) = (create_builder(Limits::default()), create_instruction(MEMO_PROGRAM, b"a"));
    let (limit, max_price) = (1_000_000, Limits::default().max_fee_lamports - 5_000);
    for (price, is_allowed) in [(max_price, true), (max_price + 1, false), (u64::MAX, false)] {
        let options =
            TransactionOptions { compute_unit_limit: Some(limit), compute_unit_price: Some(price), ..VERSION_1 };
        let own_budget =
            vec![create_budget_instruction(2, limit.into()), create_budget_instruction(3, price), memo.clone()];
        for (instructions, options) in [(vec![memo.clone()], options), (own_budget, VERSION_1)] {
            assert_eq!(builder.validate(&wrap_instructions(instructions.clone()), &options).is_ok(), is_allowed);
            let fee = build_list(instructions, &options).map(|built| get_config(&built).priority_fee_lamports);
            assert_eq!(fee.ok(), is_allowed.then_some(Some(max_price)), "price={price}");
        }
    }
    let request = create_request(
        &wrap_instructions(vec![memo]),
        &TransactionOptions { compute_unit_limit: Some(limit), ..VERSION_1 },
    );
    let body = pin_body(&request.body, u64::MAX, 9_000, &[], [].iter()).unwrap();
    assert_eq!(
        get_config(&builder.build(&Request { body, ..request }, &create_window(&[])).unwrap()).priority_fee_lamports,
        Some(4_000)
    );
}

#[test]
fn lifetime_selects_the_blockhash_and_the_expiry() {
    let (builder, action) = (create_builder(Limits::default()), create_liquidation());
    for (lifetime_slots, transaction_version) in [(1, None), (3, Some(1)), (8, None)] {
        let options =
            TransactionOptions { lifetime_slots: Some(lifetime_slots), transaction_version, ..Default::default() };
        let built = builder.build(&create_request(&action, &options), &create_window(&[])).unwrap();
        assert_eq!(built.expiry_slot, SLOT + u64::from(lifetime_slots));
        assert_eq!(parse_transaction(&built.bytes).unwrap().blockhash, get_blockhash(built.expiry_slot - 150));
        let plain_hash = create_request(&action, &TransactionOptions::default()).compute_hashes().1;
        assert_eq!(compute_action_hash(&create_request(&action, &options).body), Some(plain_hash));
    }
    // Fences, stops and the retention rely on the cluster's lifetime as an upper bound, so every voter checks it.
    for lifetime_slots in [0, 9, u32::MAX] {
        let options = TransactionOptions { lifetime_slots: Some(lifetime_slots), ..Default::default() };
        let message = builder.validate(&action, &options).unwrap_err().message;
        assert_eq!(message, format!("lifetime_slots is {lifetime_slots}; expected 1 to the cluster's 8"));
        let result = builder.build(&create_request(&action, &options), &create_window(&[]));
        assert_eq!(result, Err(BuildError::Refused(RefusalReason::InvalidAction)));
    }
}

#[test]
fn other_version_is_rejected() {
    for version in [0, 2] {
        let options = TransactionOptions { transaction_version: Some(version), ..Default::default() };
        let error = create_builder(Limits::default()).validate(&create_liquidation(), &options).unwrap_err();
        assert!(error.message.starts_with(&format!("transaction_version is {version}; expected 1")), "{error}");
    }
}
