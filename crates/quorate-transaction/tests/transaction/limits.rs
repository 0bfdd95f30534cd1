//! Each limit holds both at the ingress and in a build, which is all that a forwarded request passes through.

use quorate_transaction::RefusalReason::{FeeLimitExceeded, ProgramNotAllowed, ReservedMemo, TransferLimitExceeded};
use quorate_transaction::builtin::LENDING_PROGRAM;
use quorate_transaction::programs::{
    COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM, MEMO_PROGRAMS, SIGNATURE_PROGRAMS, SYSTEM_PROGRAM, build_transfer_instruction,
};
use quorate_transaction::{Action, Address, ErrorClass, Instruction, Limits, RefusalReason, TransactionOptions};
use quorate_types::{BuildError, IntentKey};

use crate::fixture::*;

fn create_call(program_id: Address, data: &[u8]) -> Action {
    wrap_instructions(vec![Instruction { program_id, accounts: vec![], data: data.to_vec() }])
}

/// Returns the limit that `action` violates at a compute-unit limit of 1,000,000.
fn find_violation(action: &Action, compute_unit_price: u64) -> Option<RefusalReason> {
    let mut limits = Limits { max_fee_lamports: 20_000, max_transfer_lamports: 100, ..Limits::default() };
    limits.allowed_programs.extend([COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAMS[1], SIGNATURE_PROGRAMS[0]]);
    let builder = create_builder(limits);
    let options = TransactionOptions {
        compute_unit_limit: Some(1_000_000),
        compute_unit_price: Some(compute_unit_price),
        fee_payer: None,
    };
    let error = builder.validate(action, &options).err();
    assert!(error.as_ref().is_none_or(|error| error.class == ErrorClass::Forbidden), "error={error:?}");
    let reason = error.map(|error| error.reason);
    assert_eq!(
        builder.build(&create_request(action, &options), &create_window(&[])).err(),
        reason.map(BuildError::Refused)
    );
    reason
}

#[test]
fn fee_limit_includes_priority_fee_and_signature_programs() {
    assert_eq!(find_violation(&create_liquidation(), 15_000), None);
    assert_eq!(find_violation(&create_liquidation(), 15_001), Some(FeeLimitExceeded));
    assert_eq!(find_violation(&create_liquidation(), u64::MAX), Some(FeeLimitExceeded));
    assert_eq!(find_violation(&create_call(SIGNATURE_PROGRAMS[0], &[3]), 0), None);
    assert_eq!(find_violation(&create_call(SIGNATURE_PROGRAMS[0], &[4]), 0), Some(FeeLimitExceeded));
}

#[test]
fn fee_limit_applies_to_the_pinned_fee_estimate() {
    let request = create_request(&create_liquidation(), &TransactionOptions::default());
    for (max_fee_lamports, expected) in [(5_432, None), (5_431, Some(BuildError::Refused(FeeLimitExceeded)))] {
        let builder = create_builder(Limits { max_fee_lamports, ..Limits::default() });
        assert_eq!(builder.build(&request, &create_window(&[])).err(), expected);
    }
}

#[test]
fn compute_budget_instructions_cannot_set_the_fee() {
    let cases: [(&[u8], _); 6] = [
        (&[3, 0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0], Some(ProgramNotAllowed)),
        (&[2, 1, 0, 0, 0], Some(ProgramNotAllowed)),
        (&[0, 1, 0, 0, 0, 9, 9, 9, 9], Some(ProgramNotAllowed)),
        (&[], Some(ProgramNotAllowed)),
        (&[1, 0, 0, 1, 0], None),
        (&[4, 0, 0, 1, 0], None),
    ];
    for (data, expected) in cases {
        assert_eq!(find_violation(&create_call(COMPUTE_BUDGET_PROGRAM, data), 0), expected, "data={data:?}");
    }
}

#[test]
fn transfer_limit_applies_to_the_sum() {
    let cases =
        [([60, 40], None), ([60, 41], Some(TransferLimitExceeded)), ([u64::MAX, 2], Some(TransferLimitExceeded))];
    for (amounts, expected) in cases {
        let transfers = amounts.map(|lamports| build_transfer_instruction(get_fee_payer_address(0), OWNER, lamports));
        assert_eq!(find_violation(&wrap_instructions(transfers.to_vec()), 0), expected, "amounts={amounts:?}");
    }
}

#[test]
fn system_instructions_other_than_transfer_are_forbidden() {
    for (tag, length) in (0..14u32).flat_map(|tag| [4, 12, 13, 52].map(|length| (tag, length))) {
        let mut data = tag.to_le_bytes().to_vec();
        data.resize(length, 0);
        let expected = ((tag, length) != (2, 12)).then_some(ProgramNotAllowed);
        assert_eq!(find_violation(&create_call(SYSTEM_PROGRAM, &data), 0), expected, "tag={tag}, length={length}");
    }
}

#[test]
fn memo_cannot_contain_an_intent_key() {
    let key = IntentKey::from_intent_id("another intent").to_string();
    for program in MEMO_PROGRAMS {
        for text in [key.clone(), key.to_uppercase(), format!("note; [32] {key}"), format!("0{key}0")] {
            assert_eq!(find_violation(&create_call(program, text.as_bytes()), 0), Some(ReservedMemo), "text={text}");
        }
    }
    assert_eq!(find_violation(&create_call(MEMO_PROGRAM, &key.as_bytes()[1..]), 0), None);
}

#[test]
fn allowed_programs_apply_to_bots_and_strategies() {
    assert_eq!(find_violation(&create_call(OWNER, &[]), 0), Some(ProgramNotAllowed));
    let builder = create_builder(Limits { allowed_programs: vec![LENDING_PROGRAM], ..Limits::default() });
    let request = create_request(&create_liquidation(), &TransactionOptions::default());
    assert_eq!(builder.build(&request, &create_window(&[])), Err(BuildError::Refused(ProgramNotAllowed)));
}

#[test]
fn limits_round_trip_through_toml_and_errors_name_the_input() {
    assert_eq!(toml::from_str::<Limits>(&toml::to_string(&Limits::default()).unwrap()).unwrap(), Limits::default());
    for (text, expected) in
        [("max_fee = 1", "unknown field `max_fee`"), ("allowed_programs = ['0x']", "\"0x\" is not a base58")]
    {
        let message = toml::from_str::<Limits>(text).unwrap_err().to_string();
        assert!(message.contains(expected), "message={message}");
    }
}
