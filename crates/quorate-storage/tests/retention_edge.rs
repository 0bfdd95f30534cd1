//! The time up to which the store reports that its retention has dropped outcomes.

mod common;

use common::*;
use quorate_storage::format::{RECORD_BYTES, SEGMENT_HEADER_BYTES};
use quorate_types::Outcome;

#[test]
fn repair_of_the_last_segment_does_not_move_the_edge_of_the_retention() {
    for is_appended in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let create = |index| Outcome { is_slot_bound: index < SEGMENT_CAPACITY, ..create_outcome(index) };
        open_store(root.path()).unwrap().import(&Vec::from_iter((0..SEGMENT_CAPACITY + 10).map(create))).unwrap();
        let (path, damaged) = (root.path().join("outcomes/0000000001.segment"), SEGMENT_CAPACITY + 3);
        modify_file(&path, |bytes| bytes[SEGMENT_HEADER_BYTES + 3 * RECORD_BYTES + 20] ^= 1);
        let store = open_store(root.path()).unwrap();
        if is_appended {
            store.import(&[create(damaged)]).unwrap();
            store.drop_damaged_records(&[damaged]).unwrap();
        } else {
            store.repair(&[create(damaged)]).unwrap();
        }
        assert_eq!(store.count_damaged_records(), 0);
        store.set_retention_watermark(SEGMENT_CAPACITY);
        wait_until(|| store.get_statistics().retention_segment_count == 2);
        let expected = Some(FIRST_TIME_MS + SEGMENT_CAPACITY - 1);
        assert_eq!(store.find_last_dropped_time_ms(), expected, "is_appended={is_appended}");
    }
}
