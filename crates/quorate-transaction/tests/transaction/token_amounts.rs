//! Limits and caps see every instruction of the Token programs that moves value, inside a batch too, and the present rent.

use quorate_transaction::RefusalReason::{ProgramNotAllowed, RecipientNotAllowed, TransferLimitExceeded};
use quorate_transaction::programs::{ASSOCIATED_TOKEN_PROGRAM, SYSTEM_PROGRAM, TOKEN_2022_PROGRAM, TOKEN_PROGRAM};
use quorate_transaction::{
    AccountMeta, ActiveBuilder, Address, DataPrefix, Instruction, Limits, MintLimits, RefusalReason, Rent, SlotState,
    SlotWindow, TransactionOptions, WatchedState,
};
use quorate_types::{Budget, BuildError, Resource};

use crate::fixture::*;

const ACCOUNT: Address = Address::new_from_array([0xc1; 32]);
const MINT: Address = Address::new_from_array([0xc2; 32]);
const STRANGER: Address = Address::new_from_array([0xc3; 32]);
const NATIVE_MINT: Address = Address::from_str_const("So11111111111111111111111111111111111111112");
const MAX_AMOUNT: u64 = 1_000;
const NO_LAMPORT_LIMIT: u64 = i64::MAX as u64;

pub fn create_call(program_id: Address, accounts: &[Address], data: &[&[u8]]) -> Instruction {
    let accounts = accounts.iter().map(|address| AccountMeta::new(*address, false)).collect();
    Instruction { program_id, accounts, data: data.concat() }
}

pub fn create_batch(entries: &[Instruction]) -> Instruction {
    let mut batch = create_instruction(entries[0].program_id, &[255]);
    for entry in entries {
        batch.data.extend([entry.accounts.len() as u8, entry.data.len() as u8].iter().chain(&entry.data));
        batch.accounts.extend_from_slice(&entry.accounts);
    }
    batch
}

fn create_transfer(program: Address, amount: u64) -> Instruction {
    create_call(program, &[ACCOUNT, MINT, STRANGER, OWNER], &[&[12], &amount.to_le_bytes(), &[6]])
}

/// Returns limits that permit the handovers with `tags`, and bound each of `mints`.
fn create_limits(tags: impl IntoIterator<Item = u8>, mints: &[Address]) -> Limits {
    let prefixes = Vec::from_iter(tags.into_iter().map(|tag| DataPrefix(vec![tag])));
    let mint_limits = MintLimits { max_amount: Some(MAX_AMOUNT), max_amount_per_period: Some(5 * MAX_AMOUNT) };
    Limits {
        allowed_control_instructions: [TOKEN_PROGRAM, TOKEN_2022_PROGRAM].map(|id| (id, prefixes.clone())).into(),
        mints: mints.iter().map(|mint| (*mint, mint_limits)).collect(),
        ..create_token_limits()
    }
}

fn find_violation(limits: &Limits, instructions: &[Instruction]) -> Option<RefusalReason> {
    find_token_violation(&create_builder(limits.clone()), &wrap_instructions(instructions.to_vec()), "bot")
}

fn find_charge(limits: &Limits, instructions: &[Instruction], resource: Resource) -> Option<u64> {
    let request = create_request(&wrap_instructions(instructions.to_vec()), &TransactionOptions::default());
    // Only a capped resource has a charge.
    let limits = match resource {
        Resource::Transfer => Limits { max_transfer_lamports_per_period: Some(u64::MAX), ..limits.clone() },
        _ => limits.clone(),
    };
    let built = create_builder(limits).build(&request, &create_window(&[])).unwrap();
    let cap = Budget { token: None, resource }.to_cap_id();
    built.charge.amounts.iter().find(|entry| entry.0 == cap).map(|entry| entry.1)
}

#[test]
fn amounts_inside_a_batch_count_whether_or_not_the_batch_is_named() {
    for program in [TOKEN_PROGRAM, TOKEN_2022_PROGRAM] {
        for limits in [create_limits([], &[MINT]), create_limits([255], &[MINT])] {
            let create_action = |amount| {
                let sync = create_call(program, &[ACCOUNT], &[&[17]]);
                let batch = create_batch(&[sync, create_transfer(program, 300), create_transfer(program, amount)]);
                [create_transfer(program, 200), batch]
            };
            assert_eq!(find_charge(&limits, &create_action(500), Resource::Mint(MINT.to_bytes())), Some(MAX_AMOUNT));
            assert_eq!(find_violation(&limits, &create_action(501)), Some(TransferLimitExceeded));
        }
    }
}

#[test]
fn every_instruction_has_the_same_verdict_inside_a_batch() {
    let allowed_instructions = [(TOKEN_PROGRAM, vec![DataPrefix(vec![12]), DataPrefix(vec![255])])].into();
    let restricted = Limits { allowed_instructions, ..create_limits([], &[]) };
    for limits in [create_limits([255], &[]), create_limits(0..=255, &[MINT]), restricted] {
        for tag in 0..255 {
            let call = create_call(TOKEN_PROGRAM, &[MINT, MINT, STRANGER], &[&[tag], &[1; 40]]);
            let expected = find_violation(&limits, std::slice::from_ref(&call));
            assert_eq!(find_violation(&limits, &[create_batch(&[call])]), expected, "tag={tag}");
        }
    }
}

#[test]
fn malformed_or_nested_batch_is_forbidden_even_if_it_is_named() {
    let batch = create_batch(&[create_transfer(TOKEN_PROGRAM, 1)]);
    let mut cases = vec![create_batch(std::slice::from_ref(&batch))];
    cases
        .extend((1..batch.data.len()).map(|length| Instruction { data: batch.data[..length].into(), ..batch.clone() }));
    cases.push(Instruction { accounts: batch.accounts[..3].into(), ..batch.clone() });
    cases.push(Instruction { data: [&batch.data[..], &[0, 0]].concat(), ..batch.clone() });
    for case in cases {
        let actual = find_violation(&create_limits(0..=255, &[]), std::slice::from_ref(&case));
        assert_eq!(actual, Some(ProgramNotAllowed), "data={:?}", case.data);
    }
}

#[test]
fn batch_can_initialize_a_new_account() {
    let (payer, authority) = (get_fee_payer_address(0), get_authority_address(0));
    let creation = create_call(SYSTEM_PROGRAM, &[payer, ACCOUNT], &[&[0; 20], TOKEN_PROGRAM.as_ref()]);
    for (owner, expected) in [(authority, None), (STRANGER, Some(ProgramNotAllowed))] {
        let batch = create_batch(&[create_call(TOKEN_PROGRAM, &[ACCOUNT, MINT], &[&[18], owner.as_ref()])]);
        assert_eq!(find_violation(&create_limits([], &[]), &[creation.clone(), batch]), expected);
    }
}

#[test]
fn unwrapped_amount_counts_as_wrapped_sol_and_as_a_transfer_to_a_stranger() {
    let limits = Limits { max_transfer_lamports: 700, ..create_limits([45], &[NATIVE_MINT]) };
    let unwrap = |recipient, amount: u64| {
        [create_call(TOKEN_PROGRAM, &[ACCOUNT, recipient], &[&[45, 1], &amount.to_le_bytes()])]
    };
    for (recipient, max_amount, lamports) in [(get_fee_payer_address(0), MAX_AMOUNT, 0), (STRANGER, 700, 700)] {
        let instructions = unwrap(recipient, max_amount);
        assert_eq!(find_charge(&limits, &instructions, Resource::Mint(NATIVE_MINT.to_bytes())), Some(max_amount));
        assert_eq!(find_charge(&limits, &instructions, Resource::Transfer).unwrap_or(0), lamports);
        assert_eq!(find_violation(&limits, &unwrap(recipient, max_amount + 1)), Some(TransferLimitExceeded));
    }
}

#[test]
fn unstated_lamports_go_to_a_stranger_only_without_a_limit() {
    // The last is no instruction yet.
    for data in [&[9][..], &[38], &[45, 0], &[47]] {
        let pay = |recipient| [create_call(TOKEN_PROGRAM, &[ACCOUNT, recipient], &[data])];
        let unlimited = Limits { max_transfer_lamports: NO_LAMPORT_LIMIT, ..create_limits([data[0]], &[]) };
        let capped = Limits { max_transfer_lamports_per_period: Some(NO_LAMPORT_LIMIT), ..unlimited.clone() };
        let native = Limits { mints: create_limits([], &[NATIVE_MINT]).mints, ..unlimited.clone() };
        let actual = [&create_limits([data[0]], &[]), &capped, &native, &unlimited]
            .map(|limits| find_violation(limits, &pay(STRANGER)).map(|reason| reason == TransferLimitExceeded));
        assert_eq!(actual, [Some(true), Some(true), (data != [38]).then_some(true), None], "data={data:?}");
        let own_violation = find_violation(&create_limits([], &[NATIVE_MINT]), &pay(get_authority_address(0)));
        let expected =
            (data == [47]).then_some(ProgramNotAllowed).or((data == [45, 0]).then_some(TransferLimitExceeded));
        assert_eq!(own_violation, expected, "data={data:?}");
    }
}

#[test]
fn unwrap_without_an_amount_to_an_own_key_passes_without_a_limit_on_wrapped_sol() {
    let unwrap = create_call(TOKEN_PROGRAM, &[ACCOUNT, get_fee_payer_address(0)], &[&[45, 0]]);
    assert_eq!(find_violation(&create_limits([], &[MINT]), &[unwrap]), None);
}

#[test]
fn unknown_instruction_of_the_associated_token_account_program_passes_no_limit() {
    let accounts = [get_fee_payer_address(0), ACCOUNT, STRANGER, MINT, SYSTEM_PROGRAM, TOKEN_2022_PROGRAM];
    let unlimited = Limits { max_transfer_lamports: NO_LAMPORT_LIMIT, ..create_token_limits() };
    let with_mint = Limits { mints: create_limits([], &[MINT]).mints, ..unlimited.clone() };
    let with_recipients = Limits { allowed_recipients: Some(vec![STRANGER]), ..unlimited.clone() };
    let find_violations = |data: &[u8]| {
        let call = [create_call(ASSOCIATED_TOKEN_PROGRAM, &accounts, &[data])];
        [&create_token_limits(), &with_mint, &with_recipients, &unlimited].map(|limits| find_violation(limits, &call))
    };
    for data in [&[][..], &[0], &[1], &[2]] {
        assert_eq!(find_violations(data), [None; 4], "data={data:?}");
    }
    // The first is CreateWithArgs for an account of 10,240 bytes.
    for data in [&[3, 0, 0, 0, 40, 0, 0][..], &[1, 0], &[2, 0], &[4]] {
        let expected = [Some(TransferLimitExceeded), Some(TransferLimitExceeded), Some(RecipientNotAllowed), None];
        assert_eq!(find_violations(data), expected, "data={data:?}");
    }
}

#[test]
fn permitted_instruction_moves_no_tokens_past_a_limit() {
    let stated: [&[u8]; 9] = [&[7], &[8], &[12], &[13], &[14], &[15], &[26, 1], &[46, 1], &[46, 2]];
    let unstated = [[26, 2], [26, 3], [27, 7], [27, 13], [37, 1], [37, 2], [42, 3], [42, 4], [46, 3]];
    let limits = Limits { max_transfer_lamports: NO_LAMPORT_LIMIT, ..create_limits(0..=255, &[MINT]) };
    let find_token_violation = |mint, tag: &[u8], amount: u64| {
        let call = create_call(TOKEN_2022_PROGRAM, &[mint, mint, STRANGER], &[tag, &amount.to_le_bytes()]);
        find_violation(&limits, &[call])
    };
    for tag in stated.into_iter().chain(unstated.iter().map(|tag| &tag[..])) {
        let expected = (!stated.contains(&tag)).then_some(TransferLimitExceeded);
        assert_eq!(find_token_violation(MINT, tag, MAX_AMOUNT), expected, "tag={tag:?}");
        assert_eq!(find_token_violation(MINT, tag, MAX_AMOUNT + 1), Some(TransferLimitExceeded), "tag={tag:?}");
        assert_eq!(find_token_violation(STRANGER, tag, u64::MAX), None, "tag={tag:?}");
    }
    for unknown_tag in [&[26, 6][..], &[27, 15], &[37, 6], &[42, 6], &[46, 4], &[47], &[254]] {
        assert_eq!(find_token_violation(STRANGER, unknown_tag, 0), Some(TransferLimitExceeded), "tag={unknown_tag:?}");
    }
    let update_metadata_field = [0xdd, 0xe9, 0x31, 0x2d, 0xb5, 0xca, 0xdc, 0xc8];
    for tag in [&[6][..], &[26, 5], &[27, 5], &[44, 1], &update_metadata_field] {
        assert_eq!(find_token_violation(MINT, tag, u64::MAX), None, "tag={tag:?}");
    }
}

#[test]
fn rent_of_a_reallocation_counts() {
    for tag in [&[29][..], &[27, 14], &[31]] {
        let limits = Limits { max_transfer_lamports: MILLION, ..create_limits([tag[0]], &[]) };
        let call = create_call(TOKEN_2022_PROGRAM, &[ACCOUNT], &[tag]);
        assert_eq!(find_violation(&limits, &[call]), Some(TransferLimitExceeded), "tag={tag:?}");
    }
}

#[test]
fn rent_sysvar_has_a_rate_and_a_factor() {
    for (rate, factor, lamports_per_byte) in [(3_480u64, 2f64, 6_960), (696, 1.0, 696)] {
        let data = [&rate.to_le_bytes()[..], &factor.to_le_bytes(), &[50]].concat();
        assert_eq!(Rent::from_sysvar(&data), Some(Rent { lamports_per_byte }));
    }
    assert_eq!(Rent::from_sysvar(&[0; 15]), None);
}

#[test]
fn new_account_counts_at_the_present_rent_in_validation_and_at_the_pinned_rent_in_a_build() {
    let (low_rent, options) = (Rent { lamports_per_byte: 696 }, TransactionOptions::default());
    let accounts = [get_fee_payer_address(0), ACCOUNT, STRANGER, MINT, SYSTEM_PROGRAM, TOKEN_PROGRAM];
    let action = wrap_instructions(vec![create_call(ASSOCIATED_TOKEN_PROGRAM, &accounts, &[&[1]])]);
    let limits = Limits {
        max_transfer_lamports: MILLION,
        max_transfer_lamports_per_period: Some(MILLION),
        ..create_limits([], &[MINT])
    };
    let builder = ActiveBuilder::new(create_builder(limits.clone()));
    assert!(builder.load().validate(&action, &options).is_err());
    builder.set_rent(low_rent);
    builder.replace(create_builder(limits));
    assert!(builder.load().validate(&action, &options).is_ok());

    let snapshot = create_snapshot(&[]);
    let window = create_watched_window(&snapshot, Some(1), &[]);
    let build = |window| builder.load().build(&create_request(&action, &options), window);
    assert_eq!(build(&window).err(), Some(BuildError::Refused(TransferLimitExceeded)));
    let watched = window.get_newest_state().get_watched_state().unwrap();
    let watched = WatchedState { rent: low_rent, ..watched.clone() };
    let window = SlotWindow::from_state(SlotState::from_watched_snapshot(&snapshot, watched), None);
    let transfers = Budget { token: None, resource: Resource::Transfer }.to_cap_id();
    assert!(build(&window).unwrap().charge.amounts.contains(&(transfers, 203_928)));
}
