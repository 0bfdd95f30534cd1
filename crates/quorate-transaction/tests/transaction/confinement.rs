//! `allowed_actions` and `allowed_recipients` confine a bot.

use quorate_transaction::RefusalReason::{ActionNotAllowed, RecipientNotAllowed};
use quorate_transaction::programs::{
    ASSOCIATED_TOKEN_PROGRAM, SYSTEM_PROGRAM, TOKEN_2022_PROGRAM, TOKEN_PROGRAM, build_transfer_instruction,
};
use quorate_transaction::{Address, DataPrefix, Instruction, Limits, RefusalReason};

use crate::fixture::*;
use crate::token_amounts::{create_batch, create_call};

const ACCOUNT: Address = Address::new_from_array([0xc1; 32]);
const MINT: Address = Address::new_from_array([0xc2; 32]);
const STRANGER: Address = Address::new_from_array([0xc3; 32]);
const LISTED: Address = Address::new_from_array([0xc4; 32]);
/// The first authority's associated accounts of `MINT` and of wrapped SOL, according to solders.
const OWN_ACCOUNT: Address = Address::from_str_const("3YNqaH21a5gnCmbhBMHXzznLZtKpmRBjGsRFJaGiFqL3");
const OWN_NATIVE_ACCOUNT: Address = Address::from_str_const("7bps9JyJgT5FWGUsvkEJBfhTHU8dEvkz4jPqPAgYvRGq");

/// Every other limit permits everything.
fn find_violation(instructions: &[Instruction]) -> Option<RefusalReason> {
    let prefixes = Vec::from_iter((0..=255).map(|tag| DataPrefix(vec![tag])));
    let limits = Limits {
        allowed_recipients: Some(vec![LISTED]),
        allowed_control_instructions: [SYSTEM_PROGRAM, TOKEN_PROGRAM, TOKEN_2022_PROGRAM]
            .map(|id| (id, prefixes.clone()))
            .into(),
        max_transfer_lamports: u64::MAX,
        ..create_token_limits()
    };
    find_token_violation(&create_builder(limits), &wrap_instructions(instructions.to_vec()), "bot")
}

#[test]
fn token_runs_only_its_actions() {
    let tokens = [("bot".into(), toml::from_str("allowed_actions = ['liquidation']").unwrap())].into();
    let builder = create_builder(Limits { tokens, ..Limits::default() });
    let actions = [create_liquidation(), create_transfers(get_fee_payer_address(0), &[])];
    for (token_name, expected) in [("bot", [None, Some(ActionNotAllowed)]), ("other", [None, None])] {
        assert_eq!(actions.each_ref().map(|action| find_token_violation(&builder, action, token_name)), expected);
    }
}

#[test]
fn every_paying_instruction_needs_a_listed_or_own_recipient() {
    // The program, the instruction's tag and the index of its recipient.
    let cases: [(Address, &[u8], usize); 24] = [
        (SYSTEM_PROGRAM, &[0, 0, 0, 0], 1),
        (SYSTEM_PROGRAM, &[2, 0, 0, 0], 1),
        (SYSTEM_PROGRAM, &[3, 0, 0, 0], 1),
        (SYSTEM_PROGRAM, &[5, 0, 0, 0], 1),
        (SYSTEM_PROGRAM, &[11, 0, 0, 0], 2),
        (SYSTEM_PROGRAM, &[13, 0, 0, 0], 0),
        (ASSOCIATED_TOKEN_PROGRAM, &[1], 1),
        (ASSOCIATED_TOKEN_PROGRAM, &[1], 2),
        (TOKEN_PROGRAM, &[3], 1),
        (TOKEN_PROGRAM, &[4], 1),
        (TOKEN_PROGRAM, &[7], 1),
        (TOKEN_PROGRAM, &[9], 1),
        (TOKEN_PROGRAM, &[12], 2),
        (TOKEN_PROGRAM, &[13], 2),
        (TOKEN_PROGRAM, &[14], 1),
        (TOKEN_PROGRAM, &[38], 1),
        (TOKEN_PROGRAM, &[45], 1),
        (TOKEN_2022_PROGRAM, &[26, 1], 2),
        (TOKEN_2022_PROGRAM, &[26, 2], 1),
        (TOKEN_2022_PROGRAM, &[27, 7], 2),
        (TOKEN_2022_PROGRAM, &[27, 13], 2),
        (TOKEN_2022_PROGRAM, &[29], 0),
        (TOKEN_2022_PROGRAM, &[37, 2], 1),
        (TOKEN_2022_PROGRAM, &[42, 3], 0),
    ];
    for (program, tag, recipient_index) in cases {
        for (recipient, expected) in
            [(LISTED, None), (get_authority_address(1), None), (STRANGER, Some(RecipientNotAllowed))]
        {
            let mut accounts = [ACCOUNT; 3];
            accounts[recipient_index] = recipient;
            let arguments: &[u8] = if program == ASSOCIATED_TOKEN_PROGRAM { &[] } else { &[0; 88] };
            let call = create_call(program, &accounts, &[tag, arguments]);
            assert_eq!(find_violation(std::slice::from_ref(&call)), expected, "program={program}, tag={tag:?}");
            if program == TOKEN_PROGRAM {
                assert_eq!(find_violation(&[create_batch(&[call])]), expected, "tag={tag:?}");
            }
        }
    }
    assert_eq!(find_violation(&[create_call(TOKEN_PROGRAM, &[ACCOUNT, MINT], &[&[8], &[0; 8]])]), None);
    assert_eq!(find_violation(&[create_call(TOKEN_PROGRAM, &[LISTED; 3], &[&[47]])]), Some(RecipientNotAllowed));
}

#[test]
fn associated_account_of_an_own_key_is_own_only_for_its_mint_and_program() {
    let transfer = |program, mint| [create_call(program, &[ACCOUNT, mint, OWN_ACCOUNT], &[&[12], &[0; 9]])];
    assert_eq!(find_violation(&transfer(TOKEN_PROGRAM, MINT)), None);
    assert_eq!(find_violation(&transfer(TOKEN_PROGRAM, STRANGER)), Some(RecipientNotAllowed));
    assert_eq!(find_violation(&transfer(TOKEN_2022_PROGRAM, MINT)), Some(RecipientNotAllowed));
    assert_eq!(find_violation(&[build_transfer_instruction(get_fee_payer_address(0), OWN_NATIVE_ACCOUNT, 1)]), None);
}

#[test]
fn new_token_account_is_own_until_it_is_closed() {
    let own_key = get_fee_payer_address(0);
    let initialize = |authority: Address| create_call(TOKEN_PROGRAM, &[ACCOUNT, MINT], &[&[18], authority.as_ref()]);
    let (pay, close) =
        (build_transfer_instruction(own_key, ACCOUNT, 1), create_call(TOKEN_PROGRAM, &[ACCOUNT, own_key], &[&[9]]));
    assert_eq!(find_violation(&[pay.clone(), initialize(own_key), pay.clone(), close.clone()]), None);
    assert_eq!(find_violation(&[initialize(own_key), close, pay.clone()]), Some(RecipientNotAllowed));
    assert_eq!(find_violation(&[pay, initialize(STRANGER)]), Some(RecipientNotAllowed));
}

#[test]
fn longer_list_or_none_is_an_increase() {
    let limits =
        Limits { allowed_actions: Some(vec!["top_up".into()]), allowed_recipients: Some(vec![]), ..Limits::default() };
    let wider = Limits { allowed_actions: None, allowed_recipients: Some(vec![LISTED]), ..Limits::default() };
    assert_eq!(limits.list_increases(&wider, []), ["limits.allowed_actions", "limits.allowed_recipients"]);
    assert!(wider.list_increases(&limits, []).is_empty());
}
