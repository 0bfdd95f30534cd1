//! Rollbacks that leave no trace on the disk.

mod common;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use common::log::*;
use common::*;
use quorate_storage::{DataDirectory, Log, RecordBatch};

/// Does what a start does with the log and the location.
fn start_log(path: &Path) -> (DataDirectory, Log) {
    let directory = open_directory(path);
    let (log, _) = Log::open_with_options(&directory, create_listener().0, create_log_options()).unwrap();
    log.start_witness(false).unwrap();
    directory.claim_location().unwrap();
    (directory, log)
}

fn sync_record(log: &Log) {
    let mut batch = RecordBatch::new();
    batch.push(&create_record(0));
    log.append_mirrored(&batch);
    log.sync().unwrap();
}

fn overwrite_bytes(path: &Path, bytes: &[u8], offset: usize) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset as u64).unwrap();
}

#[test]
fn log_that_is_rolled_back_in_place_has_moved_until_a_recovery_ends() {
    let root = tempfile::tempdir().unwrap();
    sync_record(&start_log(root.path()).1);
    let segment_path = list_frames(root.path()).remove(0).path;
    let snapshot = fs::read(&segment_path).unwrap();
    let (directory, log) = start_log(root.path());
    assert!(!directory.has_moved());
    sync_record(&log);
    drop((directory, log));
    overwrite_bytes(&segment_path, &snapshot, 0);
    // Each start lets the log grow, and the first one alone is short of the witness.
    for is_recovery_complete in [false, true] {
        let (directory, log) = start_log(root.path());
        assert!(directory.has_moved(), "is_recovery_complete={is_recovery_complete}");
        sync_record(&log);
        if is_recovery_complete {
            directory.record_location().unwrap();
        }
    }
    assert!(!start_log(root.path()).0.has_moved());
}

#[test]
fn later_snapshot_has_moved_after_a_start_on_an_earlier_one() {
    for is_recovery_complete in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let (directory, log) = start_log(root.path());
        sync_record(&log);
        let segment_path = list_frames(root.path()).remove(0).path;
        let snapshots = [1, 5].map(|record_count| {
            (0..record_count).for_each(|_| sync_record(&log));
            fs::read(&segment_path).unwrap()
        });
        sync_record(&log);
        drop((directory, log));
        // A rollback of the device also brings back the inode of `location`.
        let (path, link_path) = (root.path().join("location"), root.path().join("link"));
        for snapshot in &snapshots {
            fs::hard_link(&path, &link_path).unwrap();
            overwrite_bytes(&segment_path, snapshot, 0);
            let (directory, _log) = start_log(root.path());
            assert!(directory.has_moved(), "is_recovery_complete={is_recovery_complete}");
            if is_recovery_complete {
                directory.record_location().unwrap();
            }
            fs::rename(&link_path, &path).unwrap();
        }
        fs::remove_file(path).unwrap();
        for _ in 0..2 {
            assert!(!start_log(root.path()).0.has_moved());
        }
    }
}

#[test]
fn last_frame_is_lost_only_with_both_copies() {
    for erased_count in [1, 2] {
        let root = tempfile::tempdir().unwrap();
        sync_record(&start_log(root.path()).1);
        let (copies, seals): (Vec<_>, Vec<_>) =
            list_frames(root.path()).into_iter().partition(|frame| frame.header.payload_bytes > 0);
        // A crash would have left no seal.
        for frame in copies[..erased_count].iter().chain(&seals) {
            overwrite_bytes(&frame.path, &[0; 512], frame.offset);
        }
        assert_eq!(start_log(root.path()).0.has_moved(), erased_count == 2);
    }
}

#[test]
fn emptied_directory_has_another_witness() {
    let root = tempfile::tempdir().unwrap();
    let (path, old_path) = (root.path().join("data"), root.path().join("old"));
    sync_record(&start_log(&path).1);
    fs::rename(&path, &old_path).unwrap();
    let (directory, log) = start_log(&path);
    assert!(!directory.has_moved());
    (0..3).for_each(|_| sync_record(&log));
    assert!(!start_log(&old_path).0.has_moved());
}
