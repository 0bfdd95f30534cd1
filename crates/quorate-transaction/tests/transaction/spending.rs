//! The caps that the limits set, and the charge of a transaction. `quorate-spending` applies the caps.

use quorate_transaction::programs::{TOKEN_PROGRAM, build_transfer_instruction};
use quorate_transaction::{AccountMeta, Address, Instruction, Limits, TransactionOptions};
use quorate_types::{Budget, BuiltTransaction, Resource, TokenId};

use crate::fixture::*;

const MINT: Address = Address::new_from_array([1; 32]);

fn create_limits() -> Limits {
    let text = format!(
        "period_s = 60\nmax_fee_lamports_per_period = 1\nmint.{MINT}.max_amount_per_period = 2\n\
         token.small.max_transfer_lamports_per_period = 3\ntoken.small.mint.{MINT}.max_amount_per_period = 4"
    );
    Limits { allowed_programs: create_token_limits().allowed_programs, ..toml::from_str(&text).unwrap() }
}

fn create_burn(mint: Address, amount: u64) -> Instruction {
    let accounts = [OWNER, mint].map(|address| AccountMeta::new(address, false)).into();
    Instruction { program_id: TOKEN_PROGRAM, accounts, data: [&[8], &amount.to_le_bytes()[..]].concat() }
}

#[test]
fn each_cap_has_its_key_and_its_budget() {
    let builder = create_builder(create_limits());
    let settings = builder.get_message_builder().get_period_caps();
    let (token, mint) = (Some(TokenId::from_name("small")), Resource::Mint(MINT.to_bytes()));
    let expected = [
        ("limits.max_fee_lamports_per_period".into(), Budget { token: None, resource: Resource::Fee }, 1),
        (format!("limits.mint.{MINT}.max_amount_per_period"), Budget { token: None, resource: mint }, 2),
        (
            "limits.token.small.max_transfer_lamports_per_period".into(),
            Budget { token, resource: Resource::Transfer },
            3,
        ),
        (format!("limits.token.small.mint.{MINT}.max_amount_per_period"), Budget { token, resource: mint }, 4),
    ];
    assert_eq!(Vec::from_iter(settings.caps.iter().map(|cap| (cap.name.clone(), cap.budget, cap.maximum))), expected);
    assert_eq!(settings.period_s, 60);
}

#[test]
fn charge_has_the_whole_fee_the_transfers_and_every_mint_only_if_there_is_a_cap() {
    let action = wrap_instructions(vec![
        build_transfer_instruction(get_fee_payer_address(0), OWNER, 60),
        create_burn(MINT, 8),
        create_burn(MINT, 9),
        create_burn(Address::new_from_array([2; 32]), u64::MAX),
    ]);
    let options =
        TransactionOptions { compute_unit_limit: Some(100_000), compute_unit_price: Some(1_000), fee_payer: None };
    let build = |limits| create_builder(limits).build(&create_request(&action, &options), &create_window(&[])).unwrap();
    let capped = build(create_limits());
    let mints = [(Resource::Mint(MINT.to_bytes()), 17), (Resource::Mint([2; 32]), u64::MAX)];
    assert_eq!(capped.charge, [[(Resource::Fee, 5_100), (Resource::Transfer, 60)], mints].concat());
    assert_eq!(build(create_token_limits()), BuiltTransaction { charge: Vec::new(), ..capped });
}
