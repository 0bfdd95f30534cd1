//! A completion whose paced write stalls. The test replaces this binary's `sync_file_range`.

mod common;

use std::cell::Cell;
use std::ffi::{c_int, c_uint};
use std::sync::atomic::{AtomicBool, Ordering};

use common::*;
use quorate_types::Outcome;

static IS_STALLED: AtomicBool = AtomicBool::new(false);
thread_local!(static STALLS_ONCE: Cell<bool> = const { Cell::new(false) });

#[unsafe(no_mangle)]
extern "C" fn sync_file_range(_descriptor: c_int, _offset: i64, _length: i64, _flags: c_uint) -> c_int {
    if STALLS_ONCE.take() {
        IS_STALLED.store(true, Ordering::SeqCst);
        wait_until(|| !IS_STALLED.load(Ordering::SeqCst));
    }
    0
}

#[test]
fn store_syncs_while_its_last_segment_is_rewritten() {
    // The segment stays the last one, becomes full, or is followed by another.
    for end_count in [20, SEGMENT_CAPACITY, SEGMENT_CAPACITY + 10] {
        let root = tempfile::tempdir().unwrap();
        let store = open_store(root.path()).unwrap();
        store.insert(&Outcome { action_hash: None, ..create_outcome(0) }).unwrap();
        store.sync().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                STALLS_ONCE.set(true);
                assert!(store.complete_outcomes(0..1, &[create_outcome(0)]).unwrap());
            });
            wait_until(|| IS_STALLED.load(Ordering::SeqCst));
            insert_outcomes(&store, 1..end_count);
            assert_eq!(store.sync().unwrap(), end_count);
            IS_STALLED.store(false, Ordering::SeqCst);
        });
        insert_outcomes(&store, end_count..end_count + 3);
        drop(store);
        assert_eq!(check_prefix(&open_store(root.path()).unwrap()), end_count + 3);
    }
}
