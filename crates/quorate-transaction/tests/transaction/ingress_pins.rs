//! The market price and the table lengths that the ingress pins give equal bytes on executors whose nodes differ.

use std::sync::Arc;

use quorate_transaction::{
    Action, Address, Limits, TransactionOptions, compute_action_hash, list_lookup_tables, parse_transaction, pin_body,
};
use quorate_types::{ActionHash, BuildError, BuiltTransaction, Request};

use crate::fixture::*;

const STRANGER: Address = Address::new_from_array([0xc1; 32]);

/// Returns the request of an ingress that has read `entries` for each table of `action`.
fn pin_request(action: &Action, options: &TransactionOptions, market_price: u64, entries: &[Address]) -> Request {
    let request = create_request(action, options);
    let tables = vec![Arc::from(entries); list_lookup_tables(&request.body).len()];
    Request {
        body: pin_body(&request.body, market_price, Limits::default().max_fee_lamports, &tables, [].iter()).unwrap(),
        ..request
    }
}

fn build_request(request: &Request, entries: &[Address]) -> Result<BuiltTransaction, BuildError> {
    create_builder(Limits::default()).build(request, &create_watched_window(&create_snapshot(&[]), Some(1), entries))
}

#[test]
fn extension_of_a_table_changes_neither_the_request_nor_the_bytes() {
    let (action, options) = (create_transfers(get_fee_payer_address(0), &[STRANGER]), TransactionOptions::default());
    let entries = [OWNER, RECIPIENTS[0], POSITION, RECIPIENTS[1]];
    let request = pin_request(&action, &options, 0, &entries[..2]);
    assert_eq!(request, pin_request(&action, &options, 0, &entries[..3]));
    let built = build_request(&request, &entries[..2]).unwrap();
    assert_eq!(build_request(&request, &entries).unwrap().bytes, built.bytes);
    let transaction = parse_transaction(&built.bytes).unwrap();
    let lookups: Vec<_> = transaction.iter_lookups().map(|each| (each.table_address, each.writable_indexes)).collect();
    assert_eq!(lookups, [(STRANGER, &[1][..])]);
    assert!(transaction.account_keys.contains(&RECIPIENTS[1]));
    assert_eq!(build_request(&request, &entries[..1]), Err(BuildError::SlotUnavailable));
}

#[test]
fn pins_are_no_part_of_the_action() {
    let (action, options) = (create_transfers(get_fee_payer_address(0), &[STRANGER]), TransactionOptions::default());
    let expected = ActionHash::from_body(&[&create_request(&action, &options).body]);
    assert_eq!(compute_action_hash(&pin_request(&action, &options, 7, &RECIPIENTS).body), Some(expected));
}

#[test]
fn table_without_a_used_entry_need_not_be_read() {
    let create_action = |tables| create_transfers(get_fee_payer_address(0), tables);
    let request = pin_request(&create_action(&[STRANGER]), &TransactionOptions::default(), 0, &[OWNER]);
    assert_eq!(build_request(&request, &[]).unwrap().bytes, build_action(&create_action(&[]), &[]).unwrap().bytes);
}

#[test]
fn market_price_applies_without_an_own_price_and_up_to_the_fee_limit() {
    let action = create_transfers(get_fee_payer_address(0), &[]);
    let compute_fee_lamports = |compute_unit_price, market_price| {
        let options = TransactionOptions {
            compute_unit_limit: Some(100_000),
            compute_unit_price,
            ..TransactionOptions::default()
        };
        let built = build_request(&pin_request(&action, &options, market_price, &[]), &[]).unwrap();
        parse_transaction(&built.bytes).unwrap().compute_fee_lamports().unwrap()
    };
    assert_eq!(compute_fee_lamports(None, 0), 5_000 + FEE_ESTIMATE.div_ceil(10));
    assert_eq!(compute_fee_lamports(None, 20_000), 7_000);
    assert_eq!(compute_fee_lamports(Some(10), 20_000), 5_001);
    assert_eq!(compute_fee_lamports(None, u64::MAX), Limits::default().max_fee_lamports);
}

#[test]
fn requests_of_tokens_with_different_fee_limits_differ_and_each_has_the_same_bytes_under_both_limits() {
    let request = create_request(&create_transfers(get_fee_payer_address(0), &[]), &TransactionOptions::default());
    let [low, high] = [50_000, 60_000].map(|max_fee_lamports| Request {
        body: pin_body(&request.body, u64::MAX, max_fee_lamports, &[], [].iter()).unwrap(),
        ..request.clone()
    });
    assert_ne!(low.compute_hashes().0, high.compute_hashes().0);
    let window = create_watched_window(&create_snapshot(&[]), Some(1), &[]);
    let [first, second] = [50_000, 60_000].map(|max_fee_lamports| {
        create_builder(Limits { max_fee_lamports, ..Limits::default() }).build(&low, &window).unwrap().bytes
    });
    assert_eq!(first, second);
}

#[test]
fn tip_account_stays_in_the_message_although_a_table_lists_it() {
    let options = TransactionOptions::default();
    let transfers = create_transfers(get_fee_payer_address(0), &[STRANGER]);
    for (action, tip) in [
        (transfers, RECIPIENTS[0]),
        (create_rebalance(&(0..8).map(|index| (index, 1_250)).collect::<Vec<_>>()), get_asset(0).pool),
    ] {
        let request = create_request(&action, &options);
        let tables = vec![Arc::from(RECIPIENTS); list_lookup_tables(&request.body).len()];
        let has_static_tip = |tips: &[Address]| {
            let body = pin_body(&request.body, 0, 0, &tables, tips.iter()).unwrap();
            let request = Request { body, ..request.clone() };
            let built = match tables.is_empty() {
                true => create_builder(Limits::default()).build(&request, &create_window(&[])),
                false => build_request(&request, &RECIPIENTS),
            };
            let bytes = built.unwrap().bytes;
            let transaction = parse_transaction(&bytes).unwrap();
            assert_eq!(transaction.iter_lookups().count(), 1);
            transaction.account_keys.contains(&tip)
        };
        assert!(has_static_tip(&[STRANGER, tip]) && !has_static_tip(&[STRANGER]), "action={action:?}");
    }
}
