//! The intent address, and where the executor adds a compute budget.

use quorate_transaction::programs::{
    COMPUTE_BUDGET_PROGRAM, INSTRUCTIONS_SYSVAR, MEMO_PROGRAM, SIGNATURE_PROGRAMS, build_transfer_instruction,
};
use quorate_transaction::{
    AccountMeta, Action, ErrorClass, Instruction, Limits, RefusalReason, TransactionOptions, encode_intent_address,
    parse_transaction,
};
use quorate_types::IntentKey;

use crate::fixture::*;

/// The `transfers` golden vector of release 0.1.0, which ends in a memo.
const RELEASED_TRANSACTION: &str = include_str!("../released_transaction.hex");

fn list_data(action: &Action, options: &TransactionOptions) -> Vec<Vec<u8>> {
    let built = create_builder(Limits::default()).build(&create_request(action, options), &create_window(&[])).unwrap();
    parse_transaction(&built.bytes).unwrap().iter_instructions().map(|entry| entry.data.to_vec()).collect()
}

fn create_transfer() -> Instruction {
    build_transfer_instruction(get_fee_payer_address(0), OWNER, 1)
}

#[test]
fn intent_key_comes_from_the_intent_address_and_never_from_a_memo() {
    let (key, other_key) = (IntentKey::from_intent_id(INTENT_ID), IntentKey::from_intent_id("other"));
    // These instructions have exactly the layout of release 0.1.0.
    let memo = create_instruction(MEMO_PROGRAM, other_key.to_string().as_bytes());
    let built = build_action(&wrap_instructions(vec![create_transfer(), memo]), &[]).unwrap();
    let parsed = parse_transaction(&built.bytes).unwrap();
    assert_eq!(parsed.account_keys.last().unwrap().as_ref(), [&key.0[..], b"quorate.intent.1"].concat());
    assert_eq!(parsed.get_intent_key(), Some(key));
}

#[test]
fn transaction_of_the_first_release_keeps_its_intent_key() {
    let bytes = hex::decode(RELEASED_TRANSACTION.trim()).unwrap();
    assert_eq!(parse_transaction(&bytes).unwrap().get_intent_key(), Some(IntentKey::from_intent_id(INTENT_ID)));
}

#[test]
fn action_cannot_name_an_intent_address() {
    let address = encode_intent_address(IntentKey::from_intent_id("other"));
    let actions = [
        wrap_instructions(vec![build_transfer_instruction(get_fee_payer_address(0), address, 1)]),
        wrap_instructions(vec![create_instruction(address, &[])]),
        create_transfers(get_fee_payer_address(0), &[address]),
        Action::Liquidation { version: 1, position: address },
    ];
    for action in actions {
        let error = create_builder(Limits::default()).validate(&action, &Default::default()).unwrap_err();
        assert!(error.class == ErrorClass::Invalid && error.message.contains(&address.to_string()), "error={error:?}");
        assert_eq!(build_action(&action, &[]).err(), Some(RefusalReason::InvalidAction));
    }
}

#[test]
fn observable_list_goes_out_unchanged_and_takes_no_budget_option() {
    let mut inspecting = create_instruction(MEMO_PROGRAM, b"x");
    inspecting.accounts.push(AccountMeta::new_readonly(INSTRUCTIONS_SYSVAR, false));
    let precompiles = SIGNATURE_PROGRAMS.map(|program| create_instruction(program, &[1, 0]));
    let heap_request = create_instruction(COMPUTE_BUDGET_PROGRAM, &[1, 0, 0, 1, 0]);
    for instruction in [inspecting, heap_request].into_iter().chain(precompiles) {
        let expected = [create_transfer().data, instruction.data.clone()];
        let (action, defaults) = (wrap_instructions(vec![create_transfer(), instruction]), Default::default());
        assert_eq!(list_data(&action, &defaults), expected);
        for (options, expected_text) in [
            (TransactionOptions { compute_unit_limit: Some(9), ..defaults }, "compute_unit_limit is 9, but"),
            (TransactionOptions { compute_unit_price: Some(7), ..defaults }, "compute_unit_price is 7, but"),
        ] {
            let error = create_builder(Limits::default()).validate(&action, &options).unwrap_err();
            assert!(error.class == ErrorClass::Invalid && error.message.contains(expected_text), "error={error:?}");
        }
    }
}

#[test]
fn written_limit_covers_the_added_instructions() {
    let cases = [(None, 6_300), (Some(330), 630), (Some(3_200), 3_300), (Some(3_300), 3_300), (Some(50_000), 50_000)];
    for (compute_unit_limit, expected) in cases {
        let options = TransactionOptions { compute_unit_limit, ..Default::default() };
        let data = list_data(&create_transfers(get_fee_payer_address(0), &[]), &options);
        assert_eq!(data[0][1..], u32::to_le_bytes(expected), "compute_unit_limit={compute_unit_limit:?}");
    }
    // On a validator, the Memo program needs more than 200,000 compute units for 600 bytes.
    let long_memo = wrap_instructions(vec![create_instruction(MEMO_PROGRAM, &[b'x'; 600])]);
    assert_eq!(list_data(&long_memo, &Default::default())[0][1..], u32::to_le_bytes(600_300));
    // It needs 265,000 for 20 Korean characters.
    let korean_memo = wrap_instructions(vec![create_instruction(MEMO_PROGRAM, "한 ".repeat(20).as_bytes())]);
    assert_eq!(list_data(&korean_memo, &Default::default())[0][1..], u32::to_le_bytes(380_300));
    // Each signer adds about 13,400.
    let accounts = vec![AccountMeta::new_readonly(get_fee_payer_address(0), true); 4];
    let signed_memo = Instruction { accounts, ..create_instruction(MEMO_PROGRAM, "한".repeat(11).as_bytes()) };
    assert_eq!(
        list_data(&wrap_instructions(vec![signed_memo]), &Default::default())[0][1..],
        u32::to_le_bytes(258_300)
    );
}

#[test]
fn list_that_no_leader_accepts_is_invalid() {
    let create_budget =
        |tag, value: u32| create_instruction(COMPUTE_BUDGET_PROGRAM, &[&[tag][..], &value.to_le_bytes()].concat());
    let create_call = |account_count| Instruction {
        accounts: vec![AccountMeta::new(OWNER, false); account_count],
        ..create_instruction(MEMO_PROGRAM, b"x")
    };
    let cases = [
        (vec![create_budget(1, 32_768), create_budget(1, 32_768)], "instructions[1] repeats the compute-budget tag 1"),
        (vec![create_budget(2, 1), create_budget(4, 1), create_budget(2, 1)], "tag 2 of instructions[0]"),
        (vec![create_budget(1, 31_744)], "a heap of 31744 bytes"),
        (vec![create_budget(1, 32_769)], "a heap of 32769 bytes"),
        (vec![create_budget(1, 263_168)], "a heap of 263168 bytes"),
        (vec![create_budget(4, 0)], "data size limit to 0"),
        (vec![create_budget(3, 1)], "tag=3, length=5"),
        (vec![create_budget(200, 1)], "tag=200, length=5"),
        (vec![create_instruction(COMPUTE_BUDGET_PROGRAM, &[])], "length=0"),
        (vec![create_call(256)], "instructions[0] has 256 accounts"),
    ];
    let builder = create_builder(Limits::default());
    for (instructions, expected_text) in cases {
        let action = wrap_instructions(instructions);
        let error = builder.validate(&action, &Default::default()).unwrap_err();
        assert!(error.class == ErrorClass::Invalid && error.message.contains(expected_text), "error={error:?}");
        assert_eq!(build_action(&action, &[]).err(), Some(RefusalReason::InvalidAction));
    }
    build_action(&wrap_instructions(vec![create_budget(1, 262_144), create_call(255)]), &[]).unwrap();
}
