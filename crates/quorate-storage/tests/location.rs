//! The detection of a copied or restored data directory.

mod common;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use common::log::*;
use common::*;
use quorate_storage::{DataDirectory, StorageError};

const CONTROL_FILE_NAMES: [&str; 3] = ["identity", "log/control", "outcomes/control"];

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
    open_directory(path).has_moved()
}

/// Does what a start and the end of its recovery do.
fn record_location(path: &Path) -> DataDirectory {
    let directory = open_directory(path);
    directory.claim_location().unwrap();
    directory.record_location().unwrap();
    directory
}

#[test]
fn copy_has_moved_until_its_location_is_recorded() {
    let root = tempfile::tempdir().unwrap();
    let [initial, original, copy, renamed] = ["initial", "original", "copy", "new"].map(|name| root.path().join(name));
    write_data(&initial);
    copy_with_attributes(&initial, &original);
    assert!(!has_moved(&original));
    record_location(&original);
    write_data(&original);
    copy_with_attributes(&original, &copy);
    fs::rename(&original, &renamed).unwrap();
    assert!(!has_moved(&renamed));
    write_data(&copy);
    open_directory(&copy).claim_location().unwrap();
    assert!(has_moved(&copy));
    record_location(&copy);
    assert!(!has_moved(&copy));
    fs::write(copy.join("location"), [0; 8192]).unwrap();
    assert!(has_moved(&copy));
}

#[test]
fn restore_over_the_original_is_a_move() {
    let root = tempfile::tempdir().unwrap();
    let [original, backup] = ["original", "backup"].map(|name| root.path().join(name));
    record_location(&original);
    copy_with_attributes(&original, &backup);
    for name in ["log/control", "outcomes/control"] {
        fs::rename(backup.join(name), original.join(name)).unwrap();
        assert!(has_moved(&original), "name={name}");
        record_location(&original);
    }
    copy_with_attributes(&original, &backup);
    for name in CONTROL_FILE_NAMES {
        copy_with_attributes(&backup.join(name), &original.join(name));
        open_directory(&original).claim_location().unwrap();
        assert!(has_moved(&original), "name={name}");
        record_location(&original);
    }
    // As with `rsync --inplace`, no file is truncated.
    fs::File::options()
        .write(true)
        .open(original.join("location"))
        .unwrap()
        .write_all_at(&fs::read(backup.join("location")).unwrap(), 0)
        .unwrap();
    assert!(has_moved(&original));
}

#[test]
fn restore_under_a_running_executor_is_an_error_and_a_move() {
    let root = tempfile::tempdir().unwrap();
    let [original, backup] = ["original", "backup"].map(|name| root.path().join(name));
    for is_in_place in [true, false] {
        let directory = record_location(&original);
        copy_with_attributes(&original, &backup);
        directory.check_location().unwrap();
        if is_in_place {
            copy_with_attributes(&backup, &original);
        } else {
            fs::rename(backup.join("log/control"), original.join("log/control")).unwrap();
        }
        for result in [directory.check_location(), directory.record_location()] {
            assert!(matches!(result, Err(StorageError::Overwritten { .. })), "is_in_place={is_in_place}");
        }
        drop(directory);
        assert!(has_moved(&original), "is_in_place={is_in_place}");
    }
}

#[test]
fn snapshot_from_before_a_renewal_is_a_restore_even_without_a_truncation() {
    let root = tempfile::tempdir().unwrap();
    let (directory, path) = (record_location(root.path()), root.path().join("location"));
    let snapshot = fs::read(&path).unwrap();
    directory.renew_location(0).unwrap();
    directory.check_location().unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(&snapshot, 0).unwrap();
    assert!(matches!(directory.renew_location(0), Err(StorageError::Overwritten { .. })));
    drop(directory);
    let directory = open_directory(root.path());
    directory.claim_location().and_then(|()| directory.renew_location(0)).unwrap();
    drop(directory);
    assert!(has_moved(root.path()));
}

#[test]
fn highest_log_position_is_kept_until_the_next_claim() {
    let root = tempfile::tempdir().unwrap();
    let directory = record_location(root.path());
    [70, 0].into_iter().for_each(|position| directory.renew_location(position).unwrap());
    drop(directory);
    assert_eq!(record_location(root.path()).get_recorded_log_position(), 70);
    assert_eq!(open_directory(root.path()).get_recorded_log_position(), 0);
}

#[test]
fn start_that_ends_during_the_preallocation_is_no_move() {
    let root = tempfile::tempdir().unwrap();
    record_location(root.path());
    let (directory, path) = (open_directory(root.path()), root.path().join("outcomes/control"));
    // As in a directory of an earlier release, no control file is preallocated.
    for name in CONTROL_FILE_NAMES {
        modify_file(&root.path().join(name), |_| {});
    }
    // The last preallocation fails.
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(directory.claim_location().is_err());
    drop(directory);
    assert!(!has_moved(root.path()));
}

#[test]
fn change_of_metadata_is_no_move() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("data");
    let directory = record_location(&path);
    let get_change_time =
        || path.join("identity").metadata().map(|metadata| (metadata.ctime(), metadata.ctime_nsec())).unwrap();
    let change_time = get_change_time();
    // The kernel's file times have a resolution of several milliseconds.
    wait_until(|| {
        for name in CONTROL_FILE_NAMES.into_iter().chain(["location"]) {
            fs::set_permissions(path.join(name), fs::Permissions::from_mode(0o640)).unwrap();
            std::os::unix::fs::chown(path.join(name), Some(path.metadata().unwrap().uid()), None).unwrap();
        }
        get_change_time() != change_time
    });
    fs::hard_link(path.join("identity"), root.path().join("link")).unwrap();
    directory.check_location().unwrap();
    drop(directory);
    assert!(!has_moved(&path));
}
