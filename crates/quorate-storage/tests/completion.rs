//! Details that are added to stored outcomes.

mod common;

use std::os::unix::fs::MetadataExt;

use common::*;
use quorate_storage::OutcomeStore;
use quorate_types::{ExecutorSet, Outcome, OutcomeDetails};

/// Stores the outcomes of `indexes` as a block shows them.
fn insert_bare_outcomes(store: &OutcomeStore, indexes: std::ops::Range<u64>) {
    for outcome in indexes.map(create_outcome) {
        let details = OutcomeDetails { token: None, metadata: Default::default(), ..outcome.details };
        let bare = Outcome {
            pinned_slot: None,
            action_hash: None,
            voters: ExecutorSet::EMPTY,
            is_slot_bound: false,
            is_provisional: true,
            details,
            ..outcome
        };
        store.insert(&bare).unwrap();
    }
}

#[test]
fn completion_reaches_every_segment_beside_inserts_and_survives_a_restart() {
    for count in [10, SEGMENT_CAPACITY, 5 * SEGMENT_CAPACITY + 10] {
        for is_busy in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let store = open_store(root.path()).unwrap();
            insert_bare_outcomes(&store, 0..count);
            store.sync().unwrap();
            let fingerprint = store.create_fingerprint().unwrap();
            let mut copies = Vec::from_iter((0..count).map(create_outcome));
            copies.iter_mut().for_each(|copy| copy.details.time_ms = 1.try_into().ok());
            let end_count = if is_busy { count + 20 * SEGMENT_CAPACITY } else { count };
            std::thread::scope(|scope| {
                scope.spawn(|| insert_outcomes(&store, count..end_count));
                wait_until(|| store.complete_outcomes(&copies).unwrap());
            });
            insert_outcomes(&store, end_count..end_count + 3);
            assert_eq!((check_prefix(&store), store.sync().unwrap()), (end_count + 3, end_count + 3));
            drop(store);
            let store = open_store(root.path()).unwrap();
            assert_eq!(check_prefix(&store), end_count + 3);
            assert!(store.matches_fingerprint(&fingerprint, 0).unwrap());
        }
    }
}

#[test]
fn retention_waits_for_the_details_of_landings_that_it_may_have_to_drop() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    store.set_retention_watermark(1);
    insert_bare_outcomes(&store, 0..8 * SEGMENT_CAPACITY);
    store.sync().unwrap();
    wait_until(|| store.get_statistics().index_entry_count == 8 * SEGMENT_CAPACITY);
    let copies =
        Vec::from_iter((0..8 * SEGMENT_CAPACITY).map(|index| Outcome { is_slot_bound: true, ..create_outcome(index) }));
    wait_until(|| store.complete_outcomes(&copies).unwrap());
    store.set_retention_watermark(10 * SEGMENT_CAPACITY);
    // The newest segments stay readable in memory.
    wait_until(|| store.scan(0, 4 * SEGMENT_CAPACITY as usize).unwrap().outcomes.is_empty());
}

#[test]
fn completion_of_the_last_segment_keeps_its_file_and_later_outcomes_follow() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    insert_bare_outcomes(&store, 0..20);
    store.sync().unwrap();
    let get_inode = || root.path().join("outcomes/0000000000.segment").metadata().unwrap().ino();
    let inode = get_inode();
    for indexes in [10..20, 0..10] {
        assert!(store.complete_outcomes(&Vec::from_iter(indexes.map(create_outcome))).unwrap());
    }
    drop(store);
    let store = open_store(root.path()).unwrap();
    insert_outcomes(&store, 20..8 * SEGMENT_CAPACITY);
    drop(store);
    assert_eq!((check_prefix(&open_store(root.path()).unwrap()), get_inode()), (8 * SEGMENT_CAPACITY, inode));
}
