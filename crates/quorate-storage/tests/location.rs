//! The detection of a copied or restored data directory.

mod common;

use std::fs;
use std::path::Path;
use std::process::Command;

use common::log::*;
use common::*;
use quorate_storage::OutcomeStore;

/// Writes to the log and the store, as a run of an executor does.
fn write_data(path: &Path) {
    let log = open_log(path).unwrap().log;
    log.truncate_before(append_record(&log, 0));
    drop(log);
    let store = open_store(path).unwrap();
    insert_outcomes(&store, store.get_count()..store.get_count() + SEGMENT_CAPACITY);
}

fn copy_with_attributes(source: &Path, destination: &Path) {
    let status = Command::new("cp").args(["--archive", "--no-target-directory"]).args([source, destination]).status();
    assert!(status.unwrap().success());
}

fn has_moved(path: &Path) -> bool {
    open_directory(path).has_moved().unwrap()
}

#[test]
fn copy_has_moved_until_its_location_is_recorded() {
    let root = tempfile::tempdir().unwrap();
    let [initial, original, copy, renamed] = ["initial", "original", "copy", "new"].map(|name| root.path().join(name));
    write_data(&initial);
    copy_with_attributes(&initial, &original);
    assert!(!has_moved(&original));
    open_directory(&original).record_location().unwrap();
    write_data(&original);
    copy_with_attributes(&original, &copy);
    fs::rename(&original, &renamed).unwrap();
    assert!(!has_moved(&renamed));
    write_data(&copy);
    assert!(has_moved(&copy));
    open_directory(&copy).record_location().unwrap();
    assert!(!has_moved(&copy));
    fs::write(copy.join("location"), [0; 8192]).unwrap();
    assert!(has_moved(&copy));
}

#[test]
fn restore_over_the_original_is_a_move() {
    let root = tempfile::tempdir().unwrap();
    let [original, backup] = ["original", "backup"].map(|name| root.path().join(name));
    open_directory(&original).record_location().unwrap();
    copy_with_attributes(&original, &backup);
    for name in ["log/control", "outcomes/control"] {
        fs::rename(backup.join(name), original.join(name)).unwrap();
        assert!(has_moved(&original), "name={name}");
        open_directory(&original).record_location().unwrap();
    }
    copy_with_attributes(&original, &backup);
    // The kernel's file times have a resolution of several milliseconds.
    wait_until(|| {
        copy_with_attributes(&backup, &original);
        has_moved(&original)
    });
}

/// An active executor calls `refresh_location` periodically. See `bug-cloned-executor.md`.
#[test]
#[should_panic(expected = "refresh_location has accepted a restore in place")]
fn known_issue_restore_in_place_under_a_running_executor_is_a_move() {
    let root = tempfile::tempdir().unwrap();
    let [original, backup] = ["original", "backup"].map(|name| root.path().join(name));
    let directory = open_directory(&original);
    let store = OutcomeStore::open_with_options(&directory, create_store_options()).unwrap();
    directory.record_location().unwrap();
    copy_directory(&original, &backup, 0);
    insert_outcomes(&store, 0..3);
    store.sync().unwrap();
    drop(store);
    // The kernel's file times have a resolution of several milliseconds.
    wait_until(|| {
        copy_directory(&backup, &original, 0);
        directory.has_moved().unwrap()
    });
    directory.refresh_location().unwrap();
    assert!(directory.has_moved().unwrap(), "refresh_location has accepted a restore in place");
}
