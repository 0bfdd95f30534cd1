//! Files of two stores that hold the same outcomes in another order, as a backup and a refill do.

mod common;

use std::fs;
use std::path::Path;

use common::*;
use quorate_storage::format::{RECORD_BYTES, SEGMENT_HEADER_BYTES};
use quorate_storage::{OutcomeStore, StoreFingerprint, StoreOptions};
use quorate_types::Outcome;

const COUNT: u64 = 1100;

/// Creates a closed store with one run, whose outcomes from `shared_count` on are rotated by one.
fn create_history(root: &Path, shared_count: usize, is_slot_bound: bool) -> StoreFingerprint {
    let mut outcomes: Vec<_> = (0..=COUNT).map(|index| Outcome { is_slot_bound, ..create_outcome(index) }).collect();
    outcomes[shared_count..].rotate_left(1);
    create_store(root, &outcomes)
}

fn create_store(root: &Path, outcomes: &[Outcome]) -> StoreFingerprint {
    let store = open_store(root).unwrap();
    store.import(outcomes).unwrap();
    store.sync().unwrap();
    wait_until(|| store.get_statistics().index_entry_count == 1024 && store.get_statistics().run_count == 1);
    let mut bytes = Vec::new();
    store.create_fingerprint().unwrap().encode(&mut bytes);
    StoreFingerprint::decode(&bytes).unwrap()
}

#[test]
fn any_segment_or_run_of_another_history_is_detected() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let fingerprint = create_history(own.path(), COUNT as usize, false);
    create_history(other.path(), 250, false);
    assert!(open_store(own.path()).unwrap().matches_fingerprint(&fingerprint, 0).unwrap());
    for path in ["segment", "index"].map(|extension| list_files(&other.path().join("outcomes"), extension)).concat() {
        let root = tempfile::tempdir().unwrap();
        copy_directory(own.path(), root.path(), 0);
        fs::copy(&path, root.path().join("outcomes").join(path.file_name().unwrap())).unwrap();
        for _ in 0..2 {
            match open_store(root.path()) {
                Ok(store) => assert!(!store.matches_fingerprint(&fingerprint, 0).unwrap(), "path={path:?}"),
                Err(error) => assert!(error.is_corrupt(), "error={error}"),
            }
        }
        let options = StoreOptions { drops_unknown_records: true, ..create_store_options() };
        let store = OutcomeStore::open_with_options(&open_directory(root.path()), options).unwrap();
        for (_, outcome) in store.scan(0, usize::MAX).unwrap().outcomes {
            assert_eq!(store.read(outcome.key).unwrap(), Some(outcome), "path={path:?}");
        }
    }
    assert!(!open_store(other.path()).unwrap().matches_fingerprint(&fingerprint, u64::MAX).unwrap());
}

#[test]
fn few_foreign_records_are_detected_and_never_read_as_absent() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    create_history(own.path(), COUNT as usize, false);
    create_history(other.path(), 0, false);
    let name = "outcomes/0000000000.segment";
    let mut foreign_bytes = fs::read(other.path().join(name)).unwrap();
    let [records_end, data_offset] =
        [2, SEGMENT_CAPACITY as usize].map(|count| SEGMENT_HEADER_BYTES + count * RECORD_BYTES);
    foreign_bytes[records_end..data_offset].fill(0);
    foreign_bytes.truncate(data_offset + 256);
    let store = open_store(own.path()).unwrap();
    modify_file_in_place(&own.path().join(name), |bytes| {
        for range in [0..records_end, data_offset..foreign_bytes.len()] {
            bytes[range.clone()].copy_from_slice(&foreign_bytes[range]);
        }
    });
    // The store fails, because the key may be anywhere. An import would otherwise wait for a repair that never comes.
    assert!(store.import(&[create_outcome(0)]).unwrap_err().is_mixed_histories());
    assert!(store.read(create_outcome(0).key).unwrap_err().is_corrupt() && store.sync().is_err());
    drop(store);
    assert!(open_store(own.path()).err().unwrap().is_mixed_histories());
    // An unfinished segment of the other history.
    fs::write(own.path().join(name), foreign_bytes).unwrap();
    assert!(open_store(own.path()).err().unwrap().is_corrupt());
}

#[test]
fn damage_and_growth_keep_a_fingerprint_valid() {
    let root = tempfile::tempdir().unwrap();
    let fingerprint = create_history(root.path(), COUNT as usize, false);
    let paths = list_files(&root.path().join("outcomes"), "segment");
    fs::remove_file(&paths[1]).unwrap();
    modify_file(&paths[4], |bytes| bytes[SEGMENT_HEADER_BYTES..].fill(0));
    for start in [5000, 6000] {
        let store = open_store(root.path()).unwrap();
        assert!(store.matches_fingerprint(&fingerprint, 0).unwrap());
        store.import(&Vec::from_iter((start..start + 1000).map(create_outcome))).unwrap();
    }
}

#[test]
fn dropped_outcomes_match_only_below_the_retention_watermark() {
    let root = tempfile::tempdir().unwrap();
    let fingerprint = create_history(root.path(), COUNT as usize, true);
    let store = open_store(root.path()).unwrap();
    store.set_retention_watermark(1024);
    wait_until(|| store.get_statistics().index_entry_count == 0);
    drop(store);
    let copy = tempfile::tempdir().unwrap();
    copy_directory(root.path(), copy.path(), 0);
    let manifest_names = ["outcomes/manifest", "outcomes/manifest-copy"];
    for name in manifest_names {
        modify_file(&copy.path().join(name), |bytes| bytes[5] ^= 1);
        assert!(open_store(copy.path()).unwrap().is_proven_by(&fingerprint).unwrap(), "name={name}");
    }
    // The keys of the dropped outcomes are then lost, which is no sign of another history.
    manifest_names.iter().for_each(|name| fs::remove_file(root.path().join(name)).unwrap());
    let store = open_store(root.path()).unwrap();
    assert!(!store.is_proven_by(&fingerprint).unwrap());
    assert_eq!([1000, 1024].map(|floor| store.matches_fingerprint(&fingerprint, floor).unwrap()), [false, true]);
}

/// Creates two stores that differ only in the outcome at `sequence`, and returns the first one's fingerprint.
fn create_similar_stores(own: &Path, other: &Path, sequence: usize) -> StoreFingerprint {
    let mut outcomes = Vec::from_iter((0..=COUNT).map(create_outcome));
    let fingerprint = create_store(own, &outcomes);
    outcomes[sequence] = create_outcome(COUNT + 1);
    create_store(other, &outcomes);
    fingerprint
}

#[test]
fn foreign_run_that_differs_in_one_record_is_rebuilt_beside_whole_segments() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let fingerprint = create_similar_stores(own.path(), other.path(), 0);
    for path in list_files(&other.path().join("outcomes"), "index") {
        fs::copy(&path, own.path().join("outcomes").join(path.file_name().unwrap())).unwrap();
    }
    assert!(open_store(own.path()).err().unwrap().is_mixed_histories());
    let options = StoreOptions { rebuilds_foreign_runs: true, ..create_store_options() };
    let store = OutcomeStore::open_with_options(&open_directory(own.path()), options).unwrap();
    assert!(store.is_proven_by(&fingerprint).unwrap());
    assert_eq!(check_prefix(&store), COUNT + 1);
}

#[test]
fn store_that_differs_in_one_record_does_not_match_the_fingerprint() {
    for sequence in [0, 700, 1030] {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let fingerprint = create_similar_stores(own.path(), other.path(), sequence);
        let store = open_store(other.path()).unwrap();
        assert!(!store.matches_fingerprint(&fingerprint, u64::MAX).unwrap(), "sequence={sequence}");
    }
}

#[test]
fn start_reads_no_segment_that_the_store_has_written_or_verified() {
    let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    create_history(original.path(), COUNT as usize, false);
    create_history(&copy.path().join("other"), 0, false);
    copy_directory(original.path(), copy.path(), 0);
    open_store(copy.path()).unwrap();
    // A read would find these records of another history.
    let name = "outcomes/0000000001.segment";
    for path in [&original, &copy].map(|root| root.path().to_owned()) {
        let time = path.join(name).metadata().unwrap().modified().unwrap();
        let mut foreign_bytes = fs::read(copy.path().join("other").join(name)).unwrap();
        foreign_bytes.resize(path.join(name).metadata().unwrap().len() as usize, 0);
        fs::write(path.join(name), foreign_bytes).unwrap();
        fs::File::open(path.join(name)).unwrap().set_modified(time).unwrap();
        let store = open_store(&path).unwrap();
        // The first read that meets one makes the next start verify everything.
        assert!(store.read(create_outcome(300).key).unwrap_err().is_mixed_histories());
        drop(store);
        assert!(open_store(&path).err().unwrap().is_mixed_histories());
    }
}

#[test]
fn record_that_a_sparse_segment_without_its_header_lacks_is_quarantined() {
    let root = tempfile::tempdir().unwrap();
    let create = |index| Outcome { is_slot_bound: index < 100, ..create_outcome(index) };
    let fingerprint = create_store(root.path(), &Vec::from_iter((0..=COUNT).map(create)));
    let store = open_store(root.path()).unwrap();
    store.set_retention_watermark(100);
    wait_until(|| store.scan(0, 1).unwrap().outcomes.is_empty());
    drop(store);
    modify_file(&root.path().join("outcomes/0000000000.segment"), |bytes| {
        bytes[0] ^= 1;
        bytes.truncate(bytes.len() - RECORD_BYTES);
    });
    let store = open_store(root.path()).unwrap();
    assert!(store.matches_fingerprint(&fingerprint, 100).unwrap());
    wait_until(|| store.is_quarantined(create(255).key));
}

#[test]
fn outcomes_that_become_slot_bound_and_expire_keep_a_fingerprint_valid() {
    let root = tempfile::tempdir().unwrap();
    let provisional =
        Vec::from_iter((0..=COUNT).map(|index| Outcome { is_provisional: true, ..create_outcome(index) }));
    let fingerprint = create_store(root.path(), &provisional);
    let store = open_store(root.path()).unwrap();
    let copies = Vec::from_iter((0..1024).map(|index| Outcome { is_slot_bound: true, ..create_outcome(index) }));
    assert!(store.complete_outcomes(&copies).unwrap());
    store.set_retention_watermark(1024);
    wait_until(|| store.get_statistics().index_entry_count == 0);
    assert!(store.matches_fingerprint(&fingerprint, 1024).unwrap());
}

#[test]
fn epochs_of_another_history_validate_no_position() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    create_similar_stores(own.path(), other.path(), 0);
    let epoch = open_store(other.path()).unwrap().get_epoch();
    fs::copy(other.path().join("outcomes/epochs"), own.path().join("outcomes/epochs")).unwrap();
    assert!(!open_store(own.path()).unwrap().has_kept_prefix(epoch, 1));
}

#[test]
fn foreign_run_that_is_copied_over_an_open_store_hides_no_key() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    create_similar_stores(own.path(), other.path(), 0);
    let store = open_store(own.path()).unwrap();
    let name = "outcomes/0000000000-0000000004.index";
    fs::copy(other.path().join(name), own.path().join(name)).unwrap();
    // The read fails until the run is rebuilt.
    wait_until(|| store.read(create_outcome(0).key).inspect(|found| assert!(found.is_some())).is_ok());
    assert_eq!(check_prefix(&store), COUNT + 1);
}

#[test]
fn foreign_sparse_segment_that_is_copied_over_an_open_store_hides_no_key() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    create_history(own.path(), COUNT as usize, false);
    create_history(other.path(), 0, true);
    let store = open_store(other.path()).unwrap();
    store.set_retention_watermark(1024);
    wait_until(|| store.scan(0, 1).unwrap().outcomes.is_empty());
    let (store, name) = (open_store(own.path()).unwrap(), "outcomes/0000000000.segment");
    modify_file_in_place(&own.path().join(name), |bytes| *bytes = fs::read(other.path().join(name)).unwrap());
    assert!(store.read(create_outcome(5).key).unwrap_err().is_mixed_histories());
}
