//! Fixtures and file damage shared by the tests.

#![allow(dead_code, reason = "each test binary uses a subset")]

pub mod log;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use quorate_storage::{
    DataDirectory, OutcomeStore, StorageError, StoreOptions, create_preloaded_outcome, to_preloaded_intent_id,
};
use quorate_types::{Outcome, OutcomeDetails, OutcomeStatus, RefusalReason, RequestMetadata, TokenId};

pub const SEGMENT_CAPACITY: u64 = 256;
pub const FIRST_TIME_MS: u64 = 1_800_000_000_000;

pub fn open_directory(path: &Path) -> DataDirectory {
    DataDirectory::open(path, [7; 16], 0).unwrap()
}

pub fn create_store_options() -> StoreOptions {
    StoreOptions { segment_capacity: SEGMENT_CAPACITY, max_table_count: 10_000, ..StoreOptions::default() }
}

pub fn open_store(path: &Path) -> Result<OutcomeStore, StorageError> {
    OutcomeStore::open_with_options(&open_directory(path), create_store_options())
}

/// Returns an outcome pinned at slot `index`. It has that slot too, and every fifth is a refusal.
pub fn create_outcome(index: u64) -> Outcome {
    let template = create_preloaded_outcome(index);
    let status = match index % 5 {
        2 => OutcomeStatus::Refused { reason: RefusalReason::QuorumTimeout },
        _ => template.status,
    };
    let details = OutcomeDetails {
        time_ms: (FIRST_TIME_MS + index).try_into().ok(),
        token: Some(TokenId::from_name(["even", "odd"][index as usize % 2])),
        metadata: RequestMetadata::new(&to_preloaded_intent_id(index), Some(&"é".repeat(index as usize % 33)), None),
        ..OutcomeDetails::default()
    };
    Outcome { status, slot: index, pinned_slot: Some(index), details, ..template }
}

pub fn insert_outcomes(store: &OutcomeStore, indexes: std::ops::Range<u64>) {
    indexes.for_each(|index| assert_eq!(store.insert(&create_outcome(index)).unwrap(), index));
}

/// Asserts that the store holds exactly the first outcomes of `create_outcome`, by scan and by key. Returns how many.
pub fn check_prefix(store: &OutcomeStore) -> u64 {
    let count = store.get_count();
    let expected: Vec<_> = (0..count).map(|index| (index, create_outcome(index))).collect();
    assert!(store.scan(0, usize::MAX).unwrap().outcomes == expected, "scan differs: count={count}");
    for index in 0..count + SEGMENT_CAPACITY {
        let outcome = create_outcome(index);
        assert_eq!(store.read(outcome.key).unwrap(), (index < count).then_some(outcome), "index={index}");
    }
    count
}

#[track_caller]
pub fn wait_until(mut predicate: impl FnMut() -> bool) {
    let start = Instant::now();
    while !predicate() {
        assert!(start.elapsed() < Duration::from_secs(60), "the condition was not met within the timeout");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Returns the sorted paths of the files in `directory` that have `extension`.
pub fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().unwrap_or_default() == extension).collect();
    paths.sort();
    paths
}

pub fn modify_file(path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    modify(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Like [`modify_file`] for a file of an open store, whose scrubber would replace a segment that it finds empty.
pub fn modify_file_in_place(path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    modify(&mut bytes);
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&bytes, 0).unwrap();
    file.set_len(bytes.len() as u64).unwrap();
}

/// Copies a directory file by file, in an order that depends on `seed`, and skips files that vanish meanwhile.
pub fn copy_directory(source: &Path, destination: &Path, seed: u64) {
    fs::create_dir_all(destination).unwrap();
    let mut names: Vec<_> = fs::read_dir(source).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort_by_key(|name| xxhash_rust::xxh3::xxh3_64_with_seed(name.as_encoded_bytes(), seed));
    for name in names {
        if source.join(&name).is_dir() {
            copy_directory(&source.join(&name), &destination.join(&name), seed);
        } else if let Err(error) = fs::copy(source.join(&name), destination.join(&name)) {
            assert_eq!(error.kind(), std::io::ErrorKind::NotFound);
        }
    }
}

/// Sets the mode that `path` has, until its change time differs.
pub fn change_metadata(path: &Path) {
    let get_change_time = || path.metadata().map(|metadata| (metadata.ctime(), metadata.ctime_nsec())).unwrap();
    let change_time = get_change_time();
    // The kernel's file times have a resolution of several milliseconds.
    wait_until(|| {
        fs::set_permissions(path, path.metadata().unwrap().permissions()).unwrap();
        get_change_time() != change_time
    });
}
