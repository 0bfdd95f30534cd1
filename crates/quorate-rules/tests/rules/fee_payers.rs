//! A fee payer is used only while every executor would see its landings.

use quorate_rules::{FeePayerAddress, FeePayerTable};
use quorate_types::FeePayerId;

const OLD: FeePayerAddress = [1; 32];
const NEW: FeePayerAddress = [2; 32];

type Tables = [FeePayerTable; 5];

/// Passes the reports among the first `count` executors until nothing changes.
fn exchange_reports(tables: &mut Tables, count: usize) {
    for sender in (0..count).chain(0..count) {
        let report = tables[sender].create_report(sender, 0);
        (0..count)
            .filter(|&index| index != sender)
            .for_each(|index| tables[index].apply_report(sender, &report, false));
    }
}

fn create_tables() -> Tables {
    let mut tables = Tables::default();
    tables.iter_mut().enumerate().for_each(|(index, table)| table.set_configured(index, &[OLD]));
    exchange_reports(&mut tables, 5);
    tables
}

fn is_usable(tables: &Tables, index: usize, address: FeePayerAddress) -> bool {
    tables[index].create_lists(index).usable.contains(&FeePayerId::from_address(&address))
}

fn list_watchers(tables: &Tables, address: FeePayerAddress) -> Vec<usize> {
    (0..5).filter(|&index| tables[index].create_lists(index).watched.contains(&address)).collect()
}

#[test]
fn new_key_is_unusable_until_an_unreachable_peer_watches_it() {
    let mut tables = create_tables();
    (0..3).for_each(|index| tables[index].set_configured(index, &[OLD, NEW]));
    exchange_reports(&mut tables, 4);
    assert_eq!(list_watchers(&tables, NEW), [0, 1, 2, 3]);
    assert!((0..5).all(|index| !is_usable(&tables, index, NEW) && is_usable(&tables, index, OLD)));
    exchange_reports(&mut tables, 5);
    assert_eq!([0, 1, 2, 3, 4].map(|index| is_usable(&tables, index, NEW)), [true, true, true, false, false]);
}

#[test]
fn executor_with_foreign_keys_watches_the_others_and_stops_nobody() {
    let mut tables = create_tables();
    tables[4] = FeePayerTable::default();
    tables[4].set_configured(4, &[NEW]);
    exchange_reports(&mut tables, 5);
    assert_eq!(list_watchers(&tables, OLD), [0, 1, 2, 3, 4]);
    assert!((0..4).all(|index| is_usable(&tables, index, OLD)));
}

#[test]
fn removed_key_is_watched_until_nobody_has_it_and_its_transactions_have_expired() {
    let mut tables = create_tables();
    let follow_blocks =
        |tables: &mut Tables, slot| tables.iter_mut().for_each(|table| table.remove_expired(slot, slot + 16));
    (0..4).for_each(|index| tables[index].set_configured(index, &[NEW]));
    exchange_reports(&mut tables, 5);
    [100, 200].into_iter().for_each(|slot| follow_blocks(&mut tables, slot));
    assert_eq!(list_watchers(&tables, OLD), [0, 1, 2, 3, 4]);

    tables[4].set_configured(4, &[NEW]);
    exchange_reports(&mut tables, 5);
    [300, 315].into_iter().for_each(|slot| follow_blocks(&mut tables, slot));
    // An executor that recovers with an empty disk learns of the transactions in flight.
    tables[4] = FeePayerTable::default();
    let report = tables[0].create_report(0, 0);
    tables[4].apply_report(0, &report, true);
    assert_eq!(list_watchers(&tables, OLD), [0, 1, 2, 3, 4]);

    follow_blocks(&mut tables, 316);
    exchange_reports(&mut tables, 5);
    assert_eq!(list_watchers(&tables, OLD), [4]);
    follow_blocks(&mut tables, 332);
    assert_eq!(list_watchers(&tables, OLD), [0; 0]);
}

/// The disk is from before the key was added again, and the key has been retired a second time.
#[test]
fn recovery_discards_the_last_slot_of_a_key_that_a_peer_still_watches() {
    let mut tables = create_tables();
    (0..5).for_each(|index| tables[index].set_configured(index, &[NEW]));
    exchange_reports(&mut tables, 5);
    tables[0].remove_expired(100, 116);
    let (stored, report) = (tables[0].clone(), tables[1].create_report(1, 0));
    tables[0].apply_report(1, &report, true);
    assert!(!stored.covers_table(&tables[0]) && tables[0].covers_table(&stored));
    tables[0].remove_expired(200, 216);
    assert_eq!(list_watchers(&tables, OLD), [0, 1, 2, 3, 4]);
}
