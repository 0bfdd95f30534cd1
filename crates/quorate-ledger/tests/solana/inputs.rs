//! The inputs that the ingress pins: lookup tables and the market price.

use quorate_ledger::LedgerConnection;
use quorate_transaction::programs::LOOKUP_TABLE_PROGRAM;
use quorate_transaction::{Account, Address, TableSource, encode_lookup_table};
use quorate_types::Slot;

use crate::fixture::*;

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
    let cache = fixture.connection.get_table_cache().unwrap();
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
    let cache = fixture.connection.get_table_cache().unwrap();
    store_table(&fixture, &[WATCHED; 3], 0, 100);
    wait_until(|| load_table(&fixture, 0) == Some(3));
    fixture.chain.lock().accounts.clear();
    wait_until(|| load_table(&fixture, 0) == Some(0));
    assert_eq!(cache.find_entries(&TABLE, 3).unwrap().len(), 3);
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
fn market_price_is_the_rounded_percentile_while_that_exceeds_the_configured_price() {
    let fixture = Fixture::start();
    for (fees, expected) in [(vec![1_000_000, 0, 1_100, 10], 1_280), (vec![7, 7, 7, 900], 0)] {
        fixture.chain.lock().fees = fees;
        wait_until(|| fixture.connection.get_market_price() == expected);
    }
}
