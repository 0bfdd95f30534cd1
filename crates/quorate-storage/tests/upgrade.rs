//! Opens `version_1/`, which the storage crate of commit fdfd5ff wrote: 600 outcomes in a segment that retention has
//! rewritten, a full one and a partial one.

mod common;

use std::path::Path;

use common::*;
use quorate_types::Outcome;

const OLD_COUNT: u64 = 600;

fn create_old_outcome(index: u64) -> Outcome {
    Outcome { is_slot_bound: index % 2 == 1, details: Default::default(), ..create_outcome(index) }
}

#[test]
fn version_1_store_keeps_every_outcome_and_takes_new_ones() {
    let root = tempfile::tempdir().unwrap();
    copy_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/version_1"), root.path(), 0);
    let check_outcomes = |retention_watermark: u64| {
        let store = open_store(root.path()).unwrap();
        let old = (0..OLD_COUNT).filter(|index| index % 2 == 0 || *index >= retention_watermark);
        let new = (OLD_COUNT..store.get_count()).map(|index| (index, create_outcome(index)));
        let expected: Vec<_> = old.map(|index| (index, create_old_outcome(index))).chain(new).collect();
        assert_eq!(store.scan(0, usize::MAX).unwrap().outcomes, expected);
        expected.iter().for_each(|(_, outcome)| assert_eq!(store.read(outcome.key).unwrap(), Some(*outcome)));
        store
    };
    insert_outcomes(&check_outcomes(SEGMENT_CAPACITY), OLD_COUNT..2_000);
    let store = check_outcomes(SEGMENT_CAPACITY);
    assert_eq!(store.get_count(), 2_000);
    store.set_retention_watermark(2 * SEGMENT_CAPACITY);
    wait_until(|| store.scan(SEGMENT_CAPACITY + 1, 1).unwrap().outcomes.is_empty());
    drop(store);
    list_files(&root.path().join("outcomes"), "index").iter().for_each(|path| std::fs::remove_file(path).unwrap());
    check_outcomes(2 * SEGMENT_CAPACITY);
}
