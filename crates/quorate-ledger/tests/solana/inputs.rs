//! The inputs that the ingress pins: lookup tables and the market price.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use itertools::Itertools;
use quorate_ledger::{Balance, BlockEntry, ChainFeed, OwnPrice, TableCache};
use quorate_transaction::programs::{COMPUTE_BUDGET_PROGRAM, LOOKUP_TABLE_PROGRAM};
use quorate_transaction::{Account, Address, TableSource, encode_lookup_table};
use quorate_types::{Execution, IntentKey, Signature, Slot};

use crate::fixture::*;
use crate::sending::{create_transaction, offer_copy};

pub const TABLE: Address = Address::new_from_array([8; 32]);

/// Stores a table whose entries from `previous_length` on were added at `extended_height`.
pub fn store_table(fixture: &Fixture, entries: &[Address], previous_length: u8, extended_height: Slot) {
    let mut data = encode_lookup_table(entries);
    data[12..20].copy_from_slice(&convert_to_slot(extended_height).to_le_bytes());
    data[20] = previous_length;
    fixture.chain.lock().accounts.insert(TABLE.to_string(), Account::from_data(LOOKUP_TABLE_PROGRAM, data));
}

/// Returns the number of entries, unless it stays below `min_length`.
fn load_table(fixture: &Fixture, min_length: usize) -> Option<usize> {
    let (sender, receiver) = std::sync::mpsc::channel();
    let cache = fixture.connection.get_table_cache();
    cache.load_tables(
        vec![TABLE],
        move |tables| tables[0].len() >= min_length,
        move |tables| sender.send(tables).unwrap(),
    );
    receiver.recv().unwrap().map(|tables| tables[0].len())
}

#[test]
fn entries_count_from_the_finalized_block_after_their_own() {
    let fixture = Fixture::start();
    store_table(&fixture, &[WATCHED; 3], 2, 300);
    wait_until(|| load_table(&fixture, 0) == Some(2));
    assert_eq!(load_table(&fixture, 3), None);
    fixture.chain.lock().finalized_height = 301;
    wait_until(|| load_table(&fixture, 3) == Some(3));
}

#[test]
fn deactivated_table_is_not_pinned_but_serves_earlier_pins() {
    let fixture = Fixture::start();
    let cache = fixture.connection.get_table_cache();
    store_table(&fixture, &[WATCHED; 3], 0, 100);
    wait_until(|| load_table(&fixture, 0) == Some(3));
    fixture.chain.lock().accounts.clear();
    wait_until(|| load_table(&fixture, 0) == Some(0));
    assert_eq!(cache.find_entries(&TABLE, 3).unwrap().len(), 3);
}

#[test]
fn table_that_is_first_read_after_its_deactivation_serves_earlier_pins() {
    let fixture = Fixture::start();
    store_table(&fixture, &[WATCHED; 3], 0, 100);
    let mut chain = fixture.chain.lock();
    let account = chain.accounts.get_mut(&TABLE.to_string()).unwrap();
    account.data = [&account.data[..4], &convert_to_slot(290).to_le_bytes(), &account.data[12..]].concat().into();
    drop(chain);
    wait_until(|| load_table(&fixture, 0) == Some(0));
    assert_eq!(fixture.connection.get_table_cache().find_entries(&TABLE, 3).unwrap().len(), 3);
}

#[test]
fn table_of_another_chain_is_not_stored() {
    let fixture = Fixture::start();
    wait_until(|| fixture.poll_link().unwrap().newest_slot.is_some());
    fixture.chain.lock().fork = 1;
    store_table(&fixture, &[WATCHED], 0, 100);
    assert_eq!(load_table(&fixture, 0), None);
}

#[test]
fn new_tables_are_read_ahead_of_waiting_blocks_with_one_request_each() {
    let fixture = Fixture::start_with(|settings| settings.max_requests_per_s = 50);
    store_table(&fixture, &[WATCHED], 0, 100);
    let _blocks = fixture.connection.subscribe_blocks(2).unwrap();
    wait_until(|| !fixture.chain.lock().list_fetched_slots().is_empty());
    fixture.chain.lock().calls.clear();
    (0..20).for_each(|_| wait_until(|| load_table(&fixture, 1).is_some()));
    let calls = &fixture.chain.lock().calls;
    let is_table_read = |call: &serde_json::Value| call["params"][0][0] == TABLE.to_string();
    assert!(calls.windows(2).all(|pair| !is_table_read(&pair[0]) || pair[1]["method"] != "getGenesisHash"));
}

#[test]
fn balance_of_a_node_that_trails_is_not_used() {
    let fixture = Fixture::start();
    let expected = Balance { address: WATCHED, lamports: 332, solana_slot: convert_to_slot(332) };
    assert_eq!(fixture.connection.read_balances(&[WATCHED]).unwrap(), [expected]);
    fixture.chain.lock().confirmed_height = 300;
    assert!(fixture.connection.read_balances(&[WATCHED]).is_err());
}

#[test]
fn simulation_ends_at_its_deadline_also_behind_others_that_hang() {
    let fixture = Fixture::start();
    let start_simulation = |timeout| {
        let (sender, receiver) = std::sync::mpsc::channel();
        let handle_result = Box::new(move |result| _ = sender.send(result));
        fixture.connection.start_simulation(vec![0], Instant::now() + timeout, handle_result);
        receiver
    };
    assert_eq!(start_simulation(TIMEOUT).recv().unwrap().unwrap().compute_units, 150);
    fixture.chain.lock().hanging_method = Some("simulateTransaction");
    let earlier = [TIMEOUT; 4].map(start_simulation);
    assert_eq!(start_simulation(Duration::from_millis(50)).recv().unwrap(), None);
    assert!(earlier.iter().all(|receiver| receiver.try_recv().is_err()));
}

#[test]
fn market_price_is_not_sustained_by_the_clusters_own_transactions() {
    let fixture = Fixture::start_with_chain(|chain| chain.fees = vec![16_000; 4]);
    wait_until(|| fixture.connection.get_market_price() == 16_384);
    // The pinned price, one that the fee in whole lamports raises, and one that `max_fee_lamports` has lowered.
    for (index, (limit, price, reported_price)) in
        (1..).zip([(1_000_000, 16_384, 16_384), (3_300, 16_384, 16_666), (1_000_000, 995_000, 995_000)])
    {
        offer_copy(&fixture, IntentKey([index; 16]), &create_priced_transaction(index, limit, price), 0);
        let other_price = 64 << index;
        fixture.chain.lock().fees = vec![reported_price, reported_price, reported_price, other_price];
        wait_until(|| fixture.connection.get_market_price() == other_price);
    }
}

#[test]
fn one_transaction_of_another_group_keeps_its_price_out_of_the_market_price() {
    let fixture = Fixture::start_with_chain(|chain| chain.fees = vec![4_000_000, 4_000_000, 4_000_000, 64]);
    wait_until(|| fixture.connection.get_market_price() > 4_000_000);
    let text = BASE64_STANDARD.encode(create_priced_transaction(1, 200_000, 4_000_000));
    let reply = serde_json::json!({"result": {"transaction": [text, "base64"]}});
    fixture.chain.lock().scripted_replies = vec![("getTransaction", reply); 3].into();
    for solana_slot in 0..3 {
        let execution = Execution { error: None, fee_lamports: Some(805_000), solana_slot: Some(solana_slot) };
        let entry = BlockEntry { signature: Signature([1; 64]), fee_payer: WATCHED, intent_key: None, execution };
        fixture.connection.add_other_landing(&entry);
    }
    wait_until(|| fixture.connection.get_market_price() == 64);
    assert_eq!(fixture.chain.lock().scripted_replies.len(), 2);
}

fn create_priced_transaction(signature_byte: u8, limit: u32, price: u64) -> Vec<u8> {
    let mut bytes = create_transaction(signature_byte, COMPUTE_BUDGET_PROGRAM, &[]);
    let instructions = [&[2, 1, 0, 5, 2][..], &limit.to_le_bytes(), &[1, 0, 9, 3], &price.to_le_bytes(), &[0]].concat();
    bytes.splice(bytes.len() - 2.., instructions);
    bytes
}

#[test]
fn price_of_strangers_counts_although_it_equals_the_market_price() {
    let fixture = Fixture::start_with_chain(|chain| chain.fees = vec![81_920; 4]);
    let count_polls =
        || fixture.chain.lock().calls.iter().filter(|call| call["method"] == "getRecentPrioritizationFees").count();
    wait_until(|| fixture.connection.get_market_price() == 81_920);
    wait_until(|| {
        assert_eq!(fixture.connection.get_market_price(), 81_920);
        count_polls() >= 3
    });
}

#[test]
fn read_of_a_table_takes_only_the_bytes_of_a_full_one() {
    let fixture = Fixture::start();
    store_table(&fixture, &[WATCHED; 256], 0, 100);
    wait_until(|| load_table(&fixture, 0) == Some(256));
    let calls = &fixture.chain.lock().calls;
    let mut reads = calls.iter().filter(|call| call["params"][0][0] == TABLE.to_string());
    assert!(reads.all(|call| call["params"][1]["dataSlice"]["length"] == 8249));
}

/// Starts each read on the connection's own thread as soon as the previous one ends.
fn load_table_continuously(cache: Arc<TableCache>) {
    Arc::clone(&cache).load_tables(vec![TABLE], |_| true, |_| load_table_continuously(cache));
}

#[test]
fn tables_take_the_requests_of_the_polls_at_the_lowest_rate_limit() {
    let fixture = Fixture::start_with(|settings| settings.max_requests_per_s = 30);
    store_table(&fixture, &[WATCHED], 0, 100);
    wait_until(|| load_table(&fixture, 1).is_some());
    fixture.chain.lock().advances_with_polls = true;
    load_table_continuously(Arc::clone(fixture.connection.get_table_cache()));
    // Fifty reads come with about 30 other calls, and without the precedence with about 80.
    let table_address = TABLE.to_string();
    wait_until(|| {
        let read_indexes =
            fixture.chain.lock().calls.iter().positions(|call| call["params"][0][0] == table_address).collect_vec();
        read_indexes.windows(51).any(|indexes| indexes[50] - indexes[0] - 50 < 50)
    });
}

#[test]
fn build_that_lacks_a_table_starts_a_read_and_is_notified() {
    let fixture = Fixture::start();
    store_table(&fixture, &[WATCHED], 0, 100);
    let mut windows = fixture.connection.subscribe_state().unwrap().messages;
    let window = windows.next().unwrap().unwrap();
    let tables = &window.get_newest_state().get_watched_state().unwrap().tables;
    assert_eq!(tables.find_entries(&TABLE, 1), None);
    assert_eq!(windows.next().unwrap().unwrap().get_newest_slot(), window.get_newest_slot());
    assert_eq!(tables.find_entries(&TABLE, 1).as_deref(), Some(&[WATCHED][..]));
}

#[test]
fn market_price_is_the_rounded_percentile_and_at_least_the_configured_price() {
    let fixture = Fixture::start();
    for (fees, expected) in [(vec![1_000_000, 0, 1_100, 10], 1_280), (vec![5, 5, 5, 900], 7)] {
        fixture.chain.lock().fees = fees;
        wait_until(|| fixture.connection.get_market_price() == expected);
    }
}

#[test]
fn peer_supplies_the_market_price_while_the_node_fails() {
    let fixture = Fixture::start_with_chain(|chain| chain.fees = vec![1_024; 4]);
    let get_state = || (fixture.connection.needs_peer_price(), fixture.connection.get_market_price());
    wait_until(|| get_state() == (false, 1_024));
    fixture.chain.lock().failure_period = Some(1);
    wait_until(|| get_state() == (true, 1_024));
    fixture.connection.set_peer_price(64);
    assert_eq!(get_state(), (true, 64));
    fixture.chain.lock().failure_period = None;
    wait_until(|| get_state() == (false, 1_024));
}

#[test]
fn restarted_ingress_recognizes_the_clusters_own_price_in_the_list_of_a_peer() {
    let fees = vec![2_000_000, 2_000_000, 2_000_000, 64];
    let peer = Fixture::start();
    offer_copy(&peer, IntentKey([1; 16]), &create_priced_transaction(1, 1_000_000, 2_000_000), 0);
    peer.chain.lock().fees = fees.clone();
    wait_until(|| peer.connection.get_market_price() == 64);
    let restarted = Fixture::start_with_chain(|chain| chain.fees = fees.clone());
    wait_until(|| restarted.connection.needs_own_prices());
    restarted.connection.add_own_prices(&peer.connection.list_own_prices());
    wait_until(|| restarted.connection.get_market_price() == 64);
}

#[test]
fn copy_of_an_own_price_does_not_extend_its_life() {
    let fixture = Fixture::start();
    let prices = [OwnPrice { price: 5, age_ms: 10_000 }, OwnPrice { price: 6, age_ms: 90_000 }];
    fixture.connection.add_own_prices(&prices);
    let listed = fixture.connection.list_own_prices();
    assert!(matches!(listed[..], [OwnPrice { price: 5, age_ms: 12_000.. }]), "listed={listed:?}");
}
