//! Each limit holds both at the ingress and in a build, which is all that a forwarded request passes through.

use quorate_transaction::RefusalReason::{FeeLimitExceeded, ProgramNotAllowed, TransferLimitExceeded};
use quorate_transaction::builtin::LENDING_PROGRAM;
use quorate_transaction::programs::{COMPUTE_BUDGET_PROGRAM, SIGNATURE_PROGRAMS, build_transfer_instruction};
use quorate_transaction::{Action, Address, ErrorClass, Limits, RefusalReason, TransactionOptions};
use quorate_types::BuildError;

use crate::fixture::*;

fn create_call(program_id: Address, data: &[u8]) -> Action {
    wrap_instructions(vec![create_instruction(program_id, data)])
}

/// Returns the limit that `action` violates at 1,000,000 compute units, or without options if the price is zero.
fn find_violation(action: &Action, compute_unit_price: u64) -> Option<RefusalReason> {
    let builder = create_builder(Limits { max_fee_lamports: 20_000, max_transfer_lamports: 100, ..Limits::default() });
    let is_priced = compute_unit_price > 0;
    let options = TransactionOptions {
        compute_unit_limit: is_priced.then_some(1_000_000),
        compute_unit_price: is_priced.then_some(compute_unit_price),
        ..Default::default()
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
fn fee_limit_applies_to_the_compute_budget_of_the_list() {
    let create_list = |limit: Option<u32>, price: u64| {
        let data = [
            limit.map(|limit| [&[2][..], &limit.to_le_bytes()].concat()),
            Some([&[3][..], &price.to_le_bytes()].concat()),
        ];
        let budget = data.iter().flatten().map(|data| create_instruction(COMPUTE_BUDGET_PROGRAM, data));
        wrap_instructions(budget.chain([create_instruction(LENDING_PROGRAM, &[])]).collect())
    };
    // Without a limit, the ledger grants 3,000 + 200,000 compute units.
    for (limit, max_price) in [(Some(1_000_000), 15_000), (Some(u32::MAX), 10_714), (None, 73_891)] {
        assert_eq!(find_violation(&create_list(limit, max_price), 0), None);
        assert_eq!(find_violation(&create_list(limit, max_price + 1), 0), Some(FeeLimitExceeded));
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
fn allowed_programs_apply_to_bots_and_strategies() {
    assert_eq!(find_violation(&create_call(OWNER, &[]), 0), Some(ProgramNotAllowed));
    let builder = create_builder(Limits { allowed_programs: vec![LENDING_PROGRAM], ..Limits::default() });
    let request = create_request(&create_liquidation(), &TransactionOptions::default());
    assert_eq!(builder.build(&request, &create_window(&[])), Err(BuildError::Refused(ProgramNotAllowed)));
    // Every liquidation calls the lending program, so the request is rejected before it can use up its id.
    let builder = create_builder(Limits { allowed_programs: Vec::new(), ..Limits::default() });
    let error = builder.validate(&create_liquidation(), &TransactionOptions::default()).unwrap_err();
    assert_eq!(error.reason, ProgramNotAllowed);
}

#[test]
fn limits_round_trip_through_toml_and_errors_name_the_input() {
    let text = "period_s = 60\nmax_fee_lamports_per_period = 9\n[token.a]\nallowed_authorities = []\n\
                mint.11111111111111111111111111111111.max_amount = 5\n\
                [token.a.allowed_instructions]\n11111111111111111111111111111111 = ['02000000']";
    for limits in [Limits::default(), toml::from_str(text).unwrap()] {
        assert_eq!(toml::from_str::<Limits>(&toml::to_string(&limits).unwrap()).unwrap(), limits);
    }
    for (text, expected) in [
        ("max_fee = 1", "unknown field `max_fee`"),
        ("allowed_programs = ['0x']", "\"0x\" is not a base58"),
        ("token.a.period_s = 1", "unknown field `period_s`"),
        ("token.a.max_fee = 1", "unknown field `max_fee`"),
        ("token.a.max_fee_lamports = -1", "expected u64"),
        ("mint.USDC.max_amount = 1", "\"USDC\" is not a base58"),
        ("mint.11111111111111111111111111111111.amount = 1", "unknown field `amount`"),
        ("allowed_instructions.0x = []", "\"0x\" is not a base58"),
        ("allowed_instructions.11111111111111111111111111111111 = ['2']", "\"2\" is not the start"),
    ] {
        let message = toml::from_str::<Limits>(text).unwrap_err().to_string();
        assert!(message.contains(expected), "message={message}");
    }
}

#[test]
fn limits_of_a_token_replace_those_of_the_cluster() {
    let text = format!(
        "max_transfer_lamports = 4999999\n[token.wide]\nmax_transfer_lamports = 5000000\n\
         [token.cheap]\nmax_transfer_lamports = 5000000\nmax_fee_lamports = 4999\n\
         [token.narrow]\nallowed_programs = ['{LENDING_PROGRAM}']"
    );
    let (builder, action) =
        (create_builder(toml::from_str(&text).unwrap()), create_transfers(get_fee_payer_address(0), &[]));
    let actual = ["wide", "cheap", "narrow", "other"].map(|name| find_token_violation(&builder, &action, name));
    assert_eq!(actual, [None, Some(FeeLimitExceeded), Some(ProgramNotAllowed), Some(TransferLimitExceeded)]);
}
