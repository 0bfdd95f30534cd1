//! Fixes request bodies and transaction bytes. A difference would split the vote during a rolling upgrade.
//!
//! `UPDATE_GOLDEN_VECTORS=1` rewrites the file. Use it to add a vector, never to change one.

use std::{env, fs};

use quorate_transaction::builtin::LENDING_PROGRAM;
use quorate_transaction::programs::{
    COMPUTE_BUDGET_PROGRAM, INSTRUCTIONS_SYSVAR, MEMO_PROGRAM, SIGNATURE_PROGRAMS, SYSTEM_PROGRAM, TOKEN_PROGRAM,
    build_transfer_instruction,
};
use quorate_transaction::{AccountMeta, Action, Address, Instruction, TransactionOptions, parse_transaction};
use serde_json::{Map, Value, json};

use crate::fixture::*;

/// Returns an Ed25519 precompile call that finds its key, signature and message in the instruction with index 0.
fn create_signature_check() -> Instruction {
    let (signer, message) = (&get_fee_payers()[1], b"quote");
    let offsets = [48, 0, 16, 0, 112, message.len() as u16, 0].map(u16::to_le_bytes);
    let data =
        [&[1, 0], offsets.as_flattened(), signer.get_address().as_ref(), &signer.sign_message(message).0, message]
            .concat();
    create_instruction(SIGNATURE_PROGRAMS[0], &data)
}

/// Returns a call that holds its own index and the length of the list. The program in `tests/litesvm` checks both.
fn create_inspecting_call(index: u8, instruction_count: u8) -> Instruction {
    let accounts = vec![AccountMeta::new_readonly(INSTRUCTIONS_SYSVAR, false)];
    Instruction { accounts, ..create_instruction(LENDING_PROGRAM, &[index, instruction_count]) }
}

/// Wraps SOL in the temporary signer's account for an authority, which then closes it to itself.
fn create_wrapping() -> Action {
    let (account, authority) = (get_temporary_signer(), get_authority_address(0));
    let native_mint = Address::from_str_const("So11111111111111111111111111111111111111112");
    let creation_data =
        [&[0; 4], [5 * MILLION, 165].map(u64::to_le_bytes).as_flattened(), TOKEN_PROGRAM.as_ref()].concat();
    let (payer, created) = (AccountMeta::new(get_fee_payer_address(0), true), AccountMeta::new(account, true));
    let calls = [
        (SYSTEM_PROGRAM, vec![payer, created.clone()], creation_data),
        (
            TOKEN_PROGRAM,
            vec![created.clone(), AccountMeta::new_readonly(native_mint, false)],
            [&[18], authority.as_ref()].concat(),
        ),
        (
            TOKEN_PROGRAM,
            vec![created, AccountMeta::new(authority, false), AccountMeta::new_readonly(authority, true)],
            vec![9],
        ),
    ];
    wrap_instructions(calls.map(|(program_id, accounts, data)| Instruction { program_id, accounts, data }).to_vec())
}

pub fn list_golden_requests() -> [(&'static str, Action, TransactionOptions); 13] {
    let (defaults, second_payer) = (TransactionOptions::default(), get_fee_payer_address(1));
    let options = TransactionOptions {
        compute_unit_limit: Some(50_000),
        compute_unit_price: Some(77),
        fee_payer: Some(second_payer),
        ..defaults
    };
    let transfer = || build_transfer_instruction(get_fee_payer_address(0), RECIPIENTS[0], 2 * MILLION);
    let price = create_instruction(COMPUTE_BUDGET_PROGRAM, &[&[3][..], &MILLION.to_le_bytes()].concat());
    let with_limit = |limit| TransactionOptions { compute_unit_limit: Some(limit), ..defaults };
    let priced_list = vec![create_signature_check(), price, transfer(), create_instruction(MEMO_PROGRAM, b"order 17")];
    [
        ("wrapped_sol", create_wrapping(), defaults),
        ("inspected_list", wrap_instructions((0..4).map(|index| create_inspecting_call(index, 4)).collect()), defaults),
        ("precompile", wrap_instructions(vec![create_signature_check(), transfer()]), defaults),
        ("own_price", wrap_instructions(priced_list), defaults),
        ("simulated_limit", wrap_instructions(vec![transfer()]), with_limit(165)),
        ("simulated_limit_with_budget", wrap_instructions(vec![transfer()]), with_limit(495)),
        ("liquidation", create_liquidation(), defaults),
        ("liquidation_with_options", create_liquidation(), options),
        ("rebalance", create_rebalance(&[(0, 2_500), (1, 2_500), (2, 5_000)]), defaults),
        ("rebalance_v0", create_rebalance(&[(4, 2_500), (5, 2_500), (6, 2_500), (7, 2_500)]), defaults),
        ("transfers", create_transfers(get_fee_payer_address(0), &[]), defaults),
        ("transfers_with_options", create_transfers(second_payer, &[]), options),
        ("transfers_v0", create_transfers(get_fee_payer_address(0), &[LOOKUP_TABLE]), defaults),
    ]
}

#[test]
fn bodies_and_transactions_match_golden_vectors() {
    let (builder, window) = (create_builder(create_token_limits()), create_window(&[]));
    let mut vectors = Map::new();
    for (name, action, options) in list_golden_requests() {
        let request = create_request(&action, &options);
        let built = builder.build(&request, &window).unwrap();
        let vector = json!({
            "intent_id": INTENT_ID,
            "intent_key": request.key.to_string(),
            "body": hex::encode(&request.body),
            "transaction": hex::encode(&built.bytes),
            "fee_lamports": parse_transaction(&built.bytes).unwrap().compute_fee_lamports().unwrap(),
            "digest": hex::encode(quorate_types::Digest::from_bytes(&built.bytes).0),
            "fingerprint": hex::encode(built.fingerprint.0.map(u16::to_be_bytes).as_flattened()),
        });
        vectors.insert(name.to_owned(), vector);
    }
    let table_data = hex::encode(&window.get_newest_state().get_account(&LOOKUP_TABLE).unwrap().data);
    let actual = json!({"lookup_table": {"address": LOOKUP_TABLE.to_string(), "data": table_data}, "vectors": vectors});

    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden_vectors.json");
    if env::var_os("UPDATE_GOLDEN_VECTORS").is_some() {
        fs::write(path, format!("{actual:#}\n")).unwrap();
    }
    assert_eq!(actual, serde_json::from_str::<Value>(&fs::read_to_string(path).unwrap()).unwrap());
}
