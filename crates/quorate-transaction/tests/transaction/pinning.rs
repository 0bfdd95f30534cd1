//! The bytes depend on the pinned slot alone, and the fingerprint names the input that differs.

use std::collections::HashMap;

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_transaction::builtin::OraclePrice;
use quorate_transaction::programs::LOOKUP_TABLE_PROGRAM;
use quorate_transaction::{
    Account, Address, Hash, Limits, RefusalReason, SlotGapError, SlotState, SlotUpdate, SlotWindow, Snapshot,
    StrategyRegistry, TransactionBuilder, encode_lookup_table, parse_transaction,
};
use quorate_types::{BuildError, IntentKey, Request, Slot};

use crate::fixture::*;

fn create_update(slot: Slot) -> SlotUpdate {
    let accounts = vec![(get_asset(0).oracle, OraclePrice(99 * MILLION - slot).to_account())];
    SlotUpdate { slot, time_ms: slot * 400, blockhash: get_blockhash(slot), fee_estimate: slot, accounts }
}

#[test]
fn pin_builds_equal_bytes_for_five_slots_and_is_then_stale() {
    let (builder, mut window) = (create_builder(Limits::default()), create_window(&[]));
    let request = Request { pinned_slot: SLOT + 1, ..create_request(&create_liquidation(), &Default::default()) };
    let mut results = vec![builder.build(&request, &window)];
    for slot in SLOT + 1..=SLOT + 6 {
        window.apply_update(&create_update(slot)).unwrap();
        results.push(builder.build(&request, &window));
    }
    assert_eq!(results[0], Err(BuildError::SlotUnavailable));
    assert_eq!(results[1..6], vec![Ok(results[1].clone().unwrap()); 5]);
    assert_eq!(results[6], Err(BuildError::Refused(RefusalReason::StalePin)));
}

#[test]
fn key_and_slot_change_the_bytes_and_deadline_does_not() {
    let (builder, mut window) = (create_builder(Limits::default()), create_window(&[]));
    window.apply_update(&create_update(SLOT + 1)).unwrap();
    let request = create_request(&create_liquidation(), &Default::default());
    let compute_digest = |request: Request| builder.build(&request, &window).unwrap().digest;
    let digest = compute_digest(request.clone());
    assert_eq!(digest, compute_digest(Request { deadline_ms: 99, ..request.clone() }));
    assert_ne!(digest, compute_digest(Request { pinned_slot: SLOT + 1, ..request.clone() }));
    assert_ne!(digest, compute_digest(Request { key: IntentKey::from_intent_id("other"), ..request }));
}

#[test]
fn blockhash_reaches_the_maximum_age_in_the_expiry_slot() {
    let request = create_request(&create_liquidation(), &Default::default());
    let build_with = |lifetime_slots, max_age| {
        let builder = TransactionBuilder::new(
            get_fee_payers(),
            lifetime_slots,
            max_age,
            Limits::default(),
            StrategyRegistry::new(),
        );
        builder.unwrap().build(&request, &create_window(&[]))
    };
    for (lifetime_slots, max_age) in [(1, 150), (8, 150), (150, 150), (8, 20)] {
        let built = build_with(lifetime_slots, max_age).unwrap();
        assert_eq!(built.expiry_slot, SLOT + lifetime_slots);
        assert_eq!(parse_transaction(&built.bytes).unwrap().blockhash, get_blockhash(built.expiry_slot - max_age));
    }
    assert_eq!(build_with(1, 152), Err(BuildError::Refused(RefusalReason::StalePin)));
}

#[test]
fn update_out_of_order_is_rejected_and_changes_nothing() {
    let mut window = create_window(&[]);
    for actual_slot in [SLOT, SLOT + 2] {
        assert_eq!(
            window.apply_update(&create_update(actual_slot)),
            Err(SlotGapError { expected_slot: SLOT + 1, actual_slot })
        );
    }
    assert_eq!(window.get_newest_slot(), SLOT);
}

#[test]
fn fingerprint_names_the_input_that_differs() {
    let action = create_rebalance(&[(4, 5_000), (5, 5_000)]);
    let (builder, request) = (create_builder(Limits::default()), create_request(&action, &Default::default()));
    let expected = builder.build(&request, &create_window(&[])).unwrap();
    let cases = [
        ("blockhash", Snapshot { blockhashes: vec![Hash::default(); 151], ..create_snapshot(&[]) }),
        ("fee_estimate", Snapshot { fee_estimate: 1, ..create_snapshot(&[]) }),
        ("prices", create_snapshot(&[(get_asset(4).oracle, OraclePrice(11 * MILLION).to_account())])),
        ("account_state", create_snapshot(&[create_portfolio(&[(0, BILLION), (1, MILLION), (3, MILLION)])])),
        (
            "lookup_tables",
            create_snapshot(&[(
                LOOKUP_TABLE,
                create_table_account(
                    &(0..6).rev().flat_map(|index| get_asset(index).list_addresses()).collect::<Vec<_>>(),
                ),
            )]),
        ),
    ];
    for (field, snapshot) in cases {
        let actual = builder.build(&request, &SlotWindow::from_snapshot(&snapshot)).unwrap();
        assert_ne!(actual.digest, expected.digest, "field={field}");
        assert_eq!(actual.fingerprint.find_difference(&expected.fingerprint), Some(field));
    }
}

#[test]
fn missing_deactivated_or_foreign_lookup_table_is_refused() {
    let table = create_table_account(&RECIPIENTS);
    let mut deactivated_data = table.data.to_vec();
    deactivated_data[4..12].copy_from_slice(&SLOT.to_le_bytes());
    let cases = [
        (Account::default(), RefusalReason::AccountNotFound),
        (Account { data: deactivated_data.into(), ..table }, RefusalReason::InvalidAccount),
        (Account { owner: OWNER, ..table }, RefusalReason::InvalidAccount),
        (create_table_account(&[OWNER; 257]), RefusalReason::InvalidAccount),
    ];
    let action = create_transfers(get_fee_payer_address(0), &[LOOKUP_TABLE]);
    for (account, expected) in cases {
        assert_eq!(build_action(&action, &[(LOOKUP_TABLE, account)]).err(), Some(expected));
    }
}

fn generate_account() -> impl Strategy<Value = (Address, Account)> {
    (generate_address(), 0..3u64, generate_address(), vec(any::<u8>(), 0..100))
        .prop_map(|(address, lamports, owner, data)| (address, Account { lamports, owner, data: data.into() }))
}

proptest! {
    #![proptest_config(create_config(300))]

    #[test]
    fn every_state_equals_a_plain_map_after_later_updates(changes in vec(vec(generate_account(), 0..40), 1..8)) {
        let snapshot = Snapshot { accounts: changes[0].clone(), ..Snapshot::default() };
        let mut states = vec![SlotState::from_snapshot(&snapshot)];
        for (slot, accounts) in (1..).zip(&changes[1..]) {
            let update = SlotUpdate { slot, accounts: accounts.clone(), ..SlotUpdate::default() };
            states.push(states[states.len() - 1].derive_next(&update)?);
        }
        let mut expected = HashMap::new();
        for (state, accounts) in states.iter().zip(&changes) {
            expected.extend(accounts.iter().cloned());
            expected.retain(|_, account| account.lamports > 0);
            prop_assert_eq!(state.get_account_count(), expected.len());
            for (address, _) in changes.iter().flatten() {
                prop_assert_eq!(state.get_account(address), expected.get(address));
            }
        }
    }
}

#[test]
fn executor_that_missed_a_block_abstains_only_from_builds_that_read_its_accounts() {
    let (builder, table) = (create_builder(Limits::default()), Address::new_from_array([77; 32]));
    let snapshot = create_snapshot(&[(table, create_table_account(&[Address::new_from_array([78; 32])]))]);
    let build_at = |action, solana_slot| {
        builder
            .build(&create_request(&action, &Default::default()), &create_watched_window(&snapshot, solana_slot, &[]))
    };
    let create_action = |tables: &[Address]| create_transfers(get_fee_payer_address(0), tables);
    assert_eq!(build_at(create_action(&[]), None).unwrap(), build_at(create_action(&[]), Some(64)).unwrap());
    for action in [create_liquidation(), create_action(&[table])] {
        assert_eq!(build_at(action.clone(), None), Err(BuildError::SlotUnavailable));
        assert!(build_at(action, Some(64)).is_ok());
    }
}

#[test]
fn watched_table_lacks_only_the_entries_of_a_recent_extension() {
    // The second entry was added in slot 0.
    let mut data = encode_lookup_table(&RECIPIENTS);
    data[20] = 1;
    let snapshot = create_snapshot(&[(LOOKUP_TABLE, Account::from_data(LOOKUP_TABLE_PROGRAM, data))]);
    let request = create_request(&create_transfers(get_fee_payer_address(0), &[LOOKUP_TABLE]), &Default::default());
    for (solana_slot, expected_indexes) in [(63, &[0][..]), (64, &[0, 1])] {
        let window = create_watched_window(&snapshot, Some(solana_slot), &[]);
        let built = create_builder(Limits::default()).build(&request, &window).unwrap();
        let lookup = parse_transaction(&built.bytes).unwrap().iter_lookups().next().unwrap();
        assert_eq!(lookup.writable_indexes, expected_indexes, "solana_slot={solana_slot}");
    }
}
