//! Instructions that hand over the control of an account are forbidden, and the lamports of new accounts and the
//! amounts of tokens count.

use quorate_transaction::RefusalReason::{ProgramNotAllowed, TransferLimitExceeded};
use quorate_transaction::builtin::LENDING_PROGRAM;
use quorate_transaction::programs::{
    ASSOCIATED_TOKEN_PROGRAM, COMPUTE_BUDGET_PROGRAM, SYSTEM_PROGRAM, TOKEN_2022_PROGRAM, TOKEN_PROGRAM,
};
use quorate_transaction::{AccountMeta, Address, DataPrefix, Instruction, Limits, MintLimits, RefusalReason};
use quorate_types::{TokenId, TransactionOptions};
use serde_json::json;

use crate::fixture::*;

const ACCOUNT: Address = Address::new_from_array([0xc1; 32]);
const MINT: Address = Address::new_from_array([0xc2; 32]);
const STRANGER: Address = Address::new_from_array([0xc3; 32]);
const MAX_LAMPORTS: u64 = 3 * MILLION;

fn create_call(program: Address, accounts: &[Address], data: &[&[u8]]) -> Instruction {
    let accounts = accounts.iter().map(|address| AccountMeta::new(*address, false)).collect();
    Instruction { accounts, ..create_instruction(program, &data.concat()) }
}

fn create_account(account: Address, lamports: u64, owner: Address) -> Instruction {
    let data: [&[u8]; 4] = [&[0; 4], &lamports.to_le_bytes(), &165u64.to_le_bytes(), owner.as_ref()];
    create_call(SYSTEM_PROGRAM, &[get_fee_payer_address(0), account], &data)
}

fn create_account_with_seed(lamports: u64, owner: Address) -> Instruction {
    let (base, numbers) = (get_fee_payer_address(0), [lamports, 165].map(u64::to_le_bytes));
    let data: [&[u8]; 6] =
        [&[3, 0, 0, 0], base.as_ref(), &4u64.to_le_bytes(), b"wsol", numbers.as_flattened(), owner.as_ref()];
    create_call(SYSTEM_PROGRAM, &[base, ACCOUNT], &data)
}

/// Returns the three instructions that initialize `account`.
fn list_initializations(program: Address, account: Address, authority: Address) -> [Instruction; 3] {
    [
        create_call(program, &[account, MINT, authority], &[&[1]]),
        create_call(program, &[account, MINT], &[&[16], authority.as_ref()]),
        create_call(program, &[account, MINT], &[&[18], authority.as_ref(), b"trailing bytes"]),
    ]
}

fn find_violation_with(limits: Limits, instructions: &[Instruction]) -> Option<RefusalReason> {
    let builder = create_builder(Limits { max_transfer_lamports: MAX_LAMPORTS, ..limits });
    find_token_violation(&builder, &wrap_instructions(instructions.to_vec()), "bot")
}

fn find_violation(instructions: &[Instruction]) -> Option<RefusalReason> {
    find_violation_with(create_token_limits(), instructions)
}

#[test]
fn only_token_instructions_that_keep_control_are_allowed() {
    let allowed_tags = [3, 5, 7, 8, 10, 11, 12, 14, 15, 17, 21, 22, 23, 24];
    for (program, tag) in
        [TOKEN_PROGRAM, TOKEN_2022_PROGRAM].into_iter().flat_map(|id| (0..=255).map(move |tag| (id, tag)))
    {
        let call = create_call(program, &[ACCOUNT, STRANGER, STRANGER], &[&[tag], STRANGER.as_ref()]);
        assert_eq!(find_violation(&[call]), (!allowed_tags.contains(&tag)).then_some(ProgramNotAllowed), "tag={tag}");
    }
    assert_eq!(find_violation(&[create_call(TOKEN_2022_PROGRAM, &[], &[&[26, 1]])]), None);
    assert_eq!(find_violation(&[create_call(TOKEN_PROGRAM, &[], &[])]), Some(ProgramNotAllowed));
}

#[test]
fn only_system_transfers_are_allowed_without_a_new_account() {
    for (tag, length) in (0..16u32).flat_map(|tag| [4, 11, 12, 13, 100].map(|length| (tag, length))) {
        let mut data = tag.to_le_bytes().to_vec();
        data.resize(length, 0);
        let expected = (![2, 11].contains(&tag) || length < 12).then_some(ProgramNotAllowed);
        let call = create_call(SYSTEM_PROGRAM, &[ACCOUNT, get_authority_address(0)], &[&data]);
        assert_eq!(find_violation(&[call]), expected, "tag={tag}, length={length}");
    }
}

#[test]
fn handovers_of_a_token_replace_those_of_the_cluster() {
    let assign = create_call(SYSTEM_PROGRAM, &[get_fee_payer_address(0)], &[&[1, 0, 0, 0], STRANGER.as_ref()]);
    let cases = [
        (json!({}), None),
        (json!({"allowed_control_instructions": {}}), Some(ProgramNotAllowed)),
        (json!({"allowed_control_instructions": {TOKEN_PROGRAM.to_string(): ["04"]}}), Some(ProgramNotAllowed)),
    ];
    for (table, expected) in cases {
        let limits = json!({"allowed_control_instructions": {SYSTEM_PROGRAM.to_string(): ["01000000"]}, "token": {"bot": table}});
        let limits = serde_json::from_value(limits).unwrap();
        assert_eq!(find_violation_with(limits, std::slice::from_ref(&assign)), expected, "table={table}");
    }
}

#[test]
fn instructions_of_the_compute_budget_program_can_be_restricted() {
    let allowed_instructions = [(COMPUTE_BUDGET_PROGRAM, vec![DataPrefix(vec![2])])].into();
    let limits = Limits { allowed_instructions, ..Limits::default() };
    for (data, expected) in [(&[2, 1, 0, 0, 0][..], None), (&[3, 1, 0, 0, 0, 0, 0, 0, 0], Some(ProgramNotAllowed))] {
        let call = create_call(COMPUTE_BUDGET_PROGRAM, &[], &[data]);
        assert_eq!(find_violation_with(limits.clone(), &[call]), expected, "data={data:?}");
    }
}

#[test]
fn options_obey_the_prefixes_of_the_compute_budget_program() {
    let action = wrap_instructions(vec![create_call(LENDING_PROGRAM, &[], &[])]);
    let limit = TransactionOptions { compute_unit_limit: Some(5_000), ..Default::default() };
    let price = TransactionOptions { compute_unit_price: Some(1), ..Default::default() };
    for (tag, expected) in [(2, [None, None, Some(ProgramNotAllowed)]), (3, [None, Some(ProgramNotAllowed), None])] {
        let allowed_instructions = [(COMPUTE_BUDGET_PROGRAM, vec![DataPrefix(vec![tag])])].into();
        let validator = create_builder(Limits { allowed_instructions, ..Limits::default() }).get_validator().clone();
        let find_code = |options| {
            validator
                .validate_request(&action, &options, INTENT_ID, TokenId::from_name("bot"))
                .err()
                .map(|error| error.code)
        };
        assert_eq!(
            [TransactionOptions::default(), limit, price].map(find_code),
            expected.map(|reason| reason.map(RefusalReason::to_code)),
            "tag={tag}"
        );
    }
}

#[test]
fn account_closes_only_to_a_configured_key() {
    for (recipient, expected) in [
        (get_fee_payer_address(1), None),
        (get_authority_address(0), None),
        (get_temporary_signer(), Some(ProgramNotAllowed)),
        (STRANGER, Some(ProgramNotAllowed)),
    ] {
        let close = create_call(TOKEN_PROGRAM, &[ACCOUNT, recipient, get_authority_address(0)], &[&[9]]);
        assert_eq!(find_violation(&[close]), expected, "recipient={recipient}");
    }
}

#[test]
fn new_token_account_needs_an_own_authority_and_its_lamports_count() {
    let (authority, program) = (get_authority_address(0), TOKEN_PROGRAM);
    for create in [create_account_with_seed, |lamports, owner| create_account(ACCOUNT, lamports, owner)] {
        for index in 0..3 {
            let initialize =
                |program, account, authority| list_initializations(program, account, authority)[index].clone();
            let (creation, own) = (create(MAX_LAMPORTS, program), initialize(program, ACCOUNT, authority));
            let cases = [
                (vec![creation.clone(), own.clone()], None),
                (vec![create(MAX_LAMPORTS + 1, program), own.clone()], Some(TransferLimitExceeded)),
                (vec![creation.clone()], Some(ProgramNotAllowed)),
                (vec![own.clone(), creation.clone()], Some(ProgramNotAllowed)),
                (vec![creation.clone(), initialize(program, ACCOUNT, STRANGER), own], Some(ProgramNotAllowed)),
                (vec![creation.clone(), initialize(program, MINT, authority)], Some(ProgramNotAllowed)),
                (vec![creation, initialize(TOKEN_2022_PROGRAM, ACCOUNT, authority)], Some(ProgramNotAllowed)),
            ];
            for (case_index, (instructions, expected)) in cases.iter().enumerate() {
                assert_eq!(find_violation(instructions), *expected, "index={index}, case_index={case_index}");
            }
        }
    }
}

#[test]
fn new_account_belongs_to_an_allowed_program_and_is_no_configured_key() {
    assert_eq!(find_violation(&[create_account(ACCOUNT, 1, LENDING_PROGRAM)]), None);
    assert_eq!(find_violation(&[create_account(ACCOUNT, 1, STRANGER)]), Some(ProgramNotAllowed));
    assert_eq!(
        find_violation(&[create_account(get_authority_address(0), 1, LENDING_PROGRAM)]),
        Some(ProgramNotAllowed)
    );
}

#[test]
fn every_move_of_lamports_counts_even_if_an_operator_names_it() {
    let prefixes = [5, 13].map(|tag| DataPrefix(vec![tag, 0, 0, 0])).to_vec();
    let limits = Limits { allowed_control_instructions: [(SYSTEM_PROGRAM, prefixes)].into(), ..create_token_limits() };
    for tag in [2, 5, 11, 13] {
        for (lamports, expected) in [(MAX_LAMPORTS, None), (MAX_LAMPORTS + 1, Some(TransferLimitExceeded))] {
            let call = create_call(SYSTEM_PROGRAM, &[], &[&[tag, 0, 0, 0], &lamports.to_le_bytes(), &[0; 40]]);
            assert_eq!(find_violation_with(limits.clone(), &[call]), expected, "tag={tag}, lamports={lamports}");
        }
    }
}

#[test]
fn associated_token_account_counts_with_the_most_rent_that_its_program_can_need() {
    // Token-2022 takes 2,157,600 lamports for a mint with a transfer fee.
    for (program, rent_lamports) in [(TOKEN_PROGRAM, 2_039_280), (TOKEN_2022_PROGRAM, 2_248_080)] {
        for wallet in [get_authority_address(0), STRANGER] {
            let accounts = [get_fee_payer_address(0), ACCOUNT, wallet, STRANGER, SYSTEM_PROGRAM, program];
            let action = wrap_instructions(vec![create_call(ASSOCIATED_TOKEN_PROGRAM, &accounts, &[&[1]])]);
            for (maximum, expected) in [(rent_lamports, None), (rent_lamports - 1, Some(TransferLimitExceeded))] {
                let builder = create_builder(Limits { max_transfer_lamports: maximum, ..create_token_limits() });
                assert_eq!(
                    find_token_violation(&builder, &action, "bot"),
                    expected,
                    "program={program}, wallet={wallet}"
                );
            }
        }
    }
}

#[test]
fn named_instructions_restrict_a_program_and_only_the_control_list_permits_a_handover() {
    let name_tags = |program, tags: &[u8]| [(program, tags.iter().map(|tag| DataPrefix(vec![*tag])).collect())].into();
    let restricted = Limits { allowed_instructions: name_tags(TOKEN_PROGRAM, &[4, 12]), ..create_token_limits() };
    let with_token = |name: &str| {
        let text = format!(
            "allowed_instructions.{LENDING_PROGRAM} = ['01']\nallowed_control_instructions.{TOKEN_PROGRAM} = ['04', '06']"
        );
        Limits { tokens: [(name.into(), toml::from_str(&text).unwrap())].into(), ..restricted.clone() }
    };
    let cases = [
        (with_token("other"), TOKEN_PROGRAM, 12, true),
        (with_token("other"), TOKEN_PROGRAM, 3, false),
        (with_token("other"), TOKEN_PROGRAM, 4, false),
        (with_token("other"), LENDING_PROGRAM, 2, true),
        (with_token("bot"), TOKEN_PROGRAM, 4, true),
        (with_token("bot"), TOKEN_PROGRAM, 6, false),
        (with_token("bot"), TOKEN_2022_PROGRAM, 4, false),
        (with_token("bot"), LENDING_PROGRAM, 2, false),
    ];
    for (index, (limits, program, tag, is_allowed)) in cases.into_iter().enumerate() {
        let actual = find_violation_with(limits, &[create_call(program, &[], &[&[tag, 7]])]);
        assert_eq!(actual, (!is_allowed).then_some(ProgramNotAllowed), "index={index}");
    }
}

/// Allows approvals, and at most 100 base units of `MINT` in a transaction.
fn create_mint_limits() -> Limits {
    let approvals = vec![DataPrefix(vec![4]), DataPrefix(vec![13])];
    Limits {
        mints: [(MINT, MintLimits { max_amount: Some(100), ..Default::default() })].into(),
        allowed_control_instructions: [TOKEN_PROGRAM, TOKEN_2022_PROGRAM].map(|id| (id, approvals.clone())).into(),
        ..create_token_limits()
    }
}

#[test]
fn amounts_of_a_mint_sum_within_a_transaction() {
    let mint_indexes: [(&[u8], usize); 7] =
        [(&[7], 0), (&[14], 0), (&[8], 1), (&[12], 1), (&[13], 1), (&[15], 1), (&[26, 1], 1)];
    for (program, (tag, mint_index)) in
        [TOKEN_PROGRAM, TOKEN_2022_PROGRAM].into_iter().flat_map(|id| mint_indexes.map(|entry| (id, entry)))
    {
        for (amounts, is_allowed) in [
            (&[(MINT, 100)][..], true),
            (&[(MINT, 101)], false),
            (&[(MINT, 60), (STRANGER, u64::MAX), (MINT, 40)], true),
            (&[(MINT, 60), (MINT, 41)], false),
            (&[(MINT, 1), (MINT, u64::MAX)], false),
        ] {
            let calls = Vec::from_iter(amounts.iter().map(|(mint, amount)| {
                let mut accounts = [ACCOUNT; 3];
                accounts[mint_index] = *mint;
                create_call(program, &accounts, &[tag, &amount.to_le_bytes(), b"trailing bytes"])
            }));
            let expected = (!is_allowed).then_some(TransferLimitExceeded);
            assert_eq!(find_violation_with(create_mint_limits(), &calls), expected, "tag={tag:?}, amounts={amounts:?}");
        }
    }
}

#[test]
fn amount_without_a_mint_is_forbidden_only_if_a_mint_has_limits() {
    for call in [
        create_call(TOKEN_PROGRAM, &[ACCOUNT, STRANGER], &[&[3], &[0; 8]]),
        create_call(TOKEN_2022_PROGRAM, &[ACCOUNT, STRANGER], &[&[4], &[0; 8]]),
        create_call(TOKEN_PROGRAM, &[ACCOUNT], &[&[12], &[0; 9]]),
        create_call(TOKEN_PROGRAM, &[ACCOUNT, MINT], &[&[8], &[0; 7]]),
    ] {
        let (calls, unlimited) = ([call], Limits { mints: Default::default(), ..create_mint_limits() });
        assert_eq!(find_violation_with(create_mint_limits(), &calls), Some(TransferLimitExceeded), "calls={calls:?}");
        assert_eq!(find_violation_with(unlimited, &calls), None, "calls={calls:?}");
    }
}

#[test]
fn max_amount_of_a_token_replaces_that_of_the_cluster_only_if_it_is_set() {
    let calls = [create_call(TOKEN_PROGRAM, &[ACCOUNT, MINT], &[&[8], &101u64.to_le_bytes()])];
    for (max_amount, expected) in [("max_amount = 101", None), ("", Some(TransferLimitExceeded))] {
        let text = format!("[mint.{MINT}]\nmax_amount_per_period = 1_000\n{max_amount}");
        let tokens = [("bot".into(), toml::from_str(&text).unwrap())].into();
        assert_eq!(find_violation_with(Limits { tokens, ..create_mint_limits() }, &calls), expected);
    }
}
