//! The caps that the limits set, and the charge of a transaction. `quorate-spending` applies the caps.

use quorate_transaction::programs::{TOKEN_PROGRAM, build_transfer_instruction};
use quorate_transaction::{AccountMeta, Address, Instruction, Limits, SlotWindow, Snapshot, TransactionOptions};
use quorate_types::{Budget, BuildError, BuiltTransaction, Charge, RefusalReason, Request, Resource, TokenId};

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
fn default_limits_stand_in_for_no_token_that_the_document_lacks() {
    let [valid, revoked, unlisted] = ["valid", "small", "unlisted"].map(TokenId::from_name);
    let action = wrap_instructions(vec![build_transfer_instruction(get_fee_payer_address(0), OWNER, 60)]);
    let window = SlotWindow::from_snapshot(&create_snapshot(&[]));
    for limits in [Limits::default(), create_limits()] {
        let builder = create_builder(limits).with_tokens([valid].into(), [revoked].into());
        let find_error = |token| {
            let request = Request { token: Some(token), ..create_request(&action, &TransactionOptions::default()) };
            builder.build(&request, &window).err()
        };
        let expected =
            [None, Some(BuildError::Refused(RefusalReason::ActionNotAllowed)), Some(BuildError::SlotUnavailable)];
        assert_eq!([valid, revoked, unlisted].map(find_error), expected);
    }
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
    assert_eq!(settings.schedule.period_s, 60);
}

#[test]
fn charge_has_the_amounts_of_the_caps_of_the_cluster_and_the_token_in_the_period_of_the_pinned_block() {
    let action = wrap_instructions(vec![
        build_transfer_instruction(get_fee_payer_address(0), OWNER, 60),
        create_burn(MINT, 8),
        create_burn(MINT, 9),
        create_burn(Address::new_from_array([2; 32]), u64::MAX),
    ]);
    let options =
        TransactionOptions { compute_unit_limit: Some(100_000), compute_unit_price: Some(1_000), ..Default::default() };
    let window = SlotWindow::from_snapshot(&Snapshot { time_ms: 179_999, ..create_snapshot(&[]) });
    let build = |limits, token| {
        create_builder(limits).build(&Request { token, ..create_request(&action, &options) }, &window).unwrap()
    };
    let (small, mint) = (Some(TokenId::from_name("small")), Resource::Mint(MINT.to_bytes()));
    let amounts = [(None, Resource::Fee, 5_100), (small, Resource::Transfer, 60), (None, mint, 17), (small, mint, 17)];
    for token in [None, small, Some(TokenId::from_name("other"))] {
        let own = amounts.iter().filter(|entry| [None, token].contains(&entry.0));
        let amounts = own.map(|&(token, resource, amount)| (Budget { token, resource }.to_cap_id(), amount));
        let amounts = std::collections::BTreeSet::from_iter(amounts).into_iter().collect();
        let capped = build(create_limits(), token);
        assert_eq!(capped.charge, Charge { period_start_s: 120, amounts });
        assert_eq!(build(create_token_limits(), token), BuiltTransaction { charge: Charge::default(), ..capped });
    }
}
