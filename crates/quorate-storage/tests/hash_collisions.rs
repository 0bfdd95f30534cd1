//! Two keys with one index hash, beside damage.

mod common;

use std::path::Path;

use common::*;
use quorate_storage::format::{RECORD_BYTES, SEGMENT_HEADER_BYTES};
use quorate_storage::{OutcomeStore, compute_index_hash};
use quorate_types::{IntentKey, Outcome};

const COUNT: u64 = 600;
const FIRST_INDEX: u64 = 9;
const MANIFEST_ENTRY_BYTES: usize = 128;
/// Release 0.5.0 writes zeros from here to the entry's checksum.
const MANIFEST_FLAGS_OFFSET: usize = 73;

fn create_colliding_outcomes() -> [Outcome; 2] {
    let keys = ["order/1232967", "order/1606841"].map(IntentKey::from_intent_id);
    assert_eq!(compute_index_hash(keys[0]), compute_index_hash(keys[1]));
    keys.map(|key| Outcome { key, ..create_outcome(FIRST_INDEX) })
}

/// Creates a closed store that has each of `outcomes` at its sequence number.
fn create_store(root: &Path, outcomes: &[(u64, &Outcome)]) {
    let store = open_store(root).unwrap();
    for index in 0..COUNT {
        let outcome = outcomes.iter().find(|(sequence, _)| *sequence == index).map(|(_, outcome)| (*outcome).clone());
        assert_eq!(store.insert(&outcome.unwrap_or_else(|| create_outcome(index))).unwrap(), index);
    }
    wait_until(|| store.get_statistics().index_entry_count == 2 * SEGMENT_CAPACITY);
}

fn damage_record(root: &Path, sequence: u64) {
    let path = &list_files(&root.join("outcomes"), "segment")[(sequence / SEGMENT_CAPACITY) as usize];
    let offset = SEGMENT_HEADER_BYTES + (sequence % SEGMENT_CAPACITY) as usize * RECORD_BYTES;
    modify_file(path, |bytes| bytes[offset + 20] ^= 1);
}

fn list_sequences(store: &OutcomeStore, outcome: &Outcome) -> Vec<u64> {
    let outcomes = store.scan(0, usize::MAX).unwrap().outcomes;
    outcomes.into_iter().filter(|(_, stored)| stored == outcome).map(|(sequence, _)| sequence).collect()
}

#[test]
fn intact_record_is_readable_beside_a_damaged_one_and_replaces_nothing() {
    let (root, [damaged, intact]) = (tempfile::tempdir().unwrap(), create_colliding_outcomes());
    create_store(root.path(), &[(FIRST_INDEX, &damaged), (300, &intact)]);
    damage_record(root.path(), FIRST_INDEX);
    let store = open_store(root.path()).unwrap();
    assert_eq!(store.read(intact.key).unwrap().as_ref(), Some(&intact));
    store.repair(std::slice::from_ref(&intact)).unwrap();
    assert!(store.read(damaged.key).unwrap_err().is_corrupt());
    store.repair(&[damaged.clone(), intact.clone()]).unwrap();
    assert_eq!([&damaged, &intact].map(|outcome| list_sequences(&store, outcome)), [[FIRST_INDEX], [300]]);
}

#[test]
fn import_adds_a_new_key_beside_a_damaged_record_and_ends_no_quarantine() {
    let (root, [damaged, new]) = (tempfile::tempdir().unwrap(), create_colliding_outcomes());
    create_store(root.path(), &[(FIRST_INDEX, &damaged)]);
    damage_record(root.path(), FIRST_INDEX);
    let store = open_store(root.path()).unwrap();
    assert_eq!(store.list_unknown_keys(vec![new.key]).unwrap(), [new.key]);
    assert_eq!(store.import(std::slice::from_ref(&new)).unwrap(), 1);
    assert!(store.read(damaged.key).unwrap_err().is_corrupt());
    let records = store.read_by_hash(compute_index_hash(new.key)).unwrap();
    assert_eq!((records.intact, records.damaged_sequences), (vec![(COUNT, new)], vec![FIRST_INDEX]));
}

#[test]
fn replicas_of_two_damaged_records_with_one_hash_are_appended() {
    let (root, outcomes) = (tempfile::tempdir().unwrap(), create_colliding_outcomes());
    create_store(root.path(), &[(FIRST_INDEX, &outcomes[0]), (300, &outcomes[1])]);
    [FIRST_INDEX, 300].into_iter().for_each(|sequence| damage_record(root.path(), sequence));
    let store = open_store(root.path()).unwrap();
    store.repair(&outcomes).unwrap();
    assert_eq!(store.count_damaged_records(), 2);
    store.drop_damaged_records(&[FIRST_INDEX, 300, COUNT]).unwrap();
    assert_eq!(outcomes.map(|outcome| list_sequences(&store, &outcome)), [[COUNT], [COUNT + 1]]);
}

#[test]
fn retention_keeps_an_outcome_whose_hash_is_quarantined() {
    let root = tempfile::tempdir().unwrap();
    create_store(root.path(), &[]);
    damage_record(root.path(), FIRST_INDEX);
    let store = open_store(root.path()).unwrap();
    let create = |index| Outcome { is_slot_bound: true, ..create_outcome(index) };
    store.import(&Vec::from_iter([FIRST_INDEX].into_iter().chain(COUNT..4 * COUNT).map(create))).unwrap();
    store.set_retention_watermark(4 * COUNT);
    wait_until(|| store.scan(COUNT + 1, 1).unwrap().outcomes.is_empty());
    assert_eq!(store.scan(COUNT, 1).unwrap().outcomes, [(COUNT, create(FIRST_INDEX))]);
}

#[test]
fn key_that_release_0_5_0_has_stored_twice_keeps_its_later_record() {
    // The second record is in a full segment, or in the last one.
    for later_sequence in [300, COUNT - 1] {
        let (root, [other, duplicate]) = (tempfile::tempdir().unwrap(), create_colliding_outcomes());
        create_store(root.path(), &[(FIRST_INDEX, &other), (later_sequence, &duplicate)]);
        // That release's repair wrote `duplicate` over the damaged record of `other`.
        let misplaced = tempfile::tempdir().unwrap();
        create_store(misplaced.path(), &[(FIRST_INDEX, &duplicate)]);
        let segment_path = "outcomes/0000000000.segment";
        std::fs::copy(misplaced.path().join(segment_path), root.path().join(segment_path)).unwrap();
        assert_eq!(list_sequences(&open_store(root.path()).unwrap(), &duplicate), [FIRST_INDEX, later_sequence]);
        for name in ["manifest", "manifest-copy"] {
            modify_file(&root.path().join("outcomes").join(name), |bytes| {
                for (number, entry) in (0..).zip(bytes.chunks_mut(MANIFEST_ENTRY_BYTES)) {
                    entry[MANIFEST_FLAGS_OFFSET..].fill(0);
                    let (content, checksum) = entry.split_at_mut(MANIFEST_ENTRY_BYTES - 4);
                    let mut hasher = crc32fast::Hasher::new_with_initial(number);
                    hasher.update(content);
                    checksum.copy_from_slice(&hasher.finalize().to_le_bytes());
                }
            });
        }
        for _ in 0..2 {
            let store = open_store(root.path()).unwrap();
            assert_eq!(list_sequences(&store, &duplicate), [later_sequence]);
            assert_eq!(store.scan(0, usize::MAX).unwrap().outcomes.len() as u64, COUNT - 1);
            assert_eq!(store.read(duplicate.key).unwrap().as_ref(), Some(&duplicate));
        }
    }
}
