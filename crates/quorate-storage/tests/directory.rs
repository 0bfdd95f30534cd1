//! The data directory's lock, identity and state.

use std::fs;

use quorate_storage::format::ControlRecord;
use quorate_storage::{AlarmRecord, DataDirectory, DirectoryState, OWN_PRICES_FILE, StorageError};

const CLUSTER_ID: [u8; 16] = *b"0123456789abcdef";

#[test]
fn formatted_directory_is_locked_and_checks_its_identity() {
    let root = tempfile::tempdir().unwrap();
    DataDirectory::format(root.path(), CLUSTER_ID, 2).unwrap();
    assert!(matches!(DataDirectory::format(root.path(), CLUSTER_ID, 2), Err(StorageError::NotEmpty { .. })));
    let directory = DataDirectory::open(root.path(), CLUSTER_ID, 2).unwrap();
    assert_eq!(directory.get_state(), DirectoryState::Formatted);
    assert!(matches!(DataDirectory::open(root.path(), CLUSTER_ID, 2), Err(StorageError::Locked { .. })));
    drop(directory);
    for (cluster_id, executor_index, expected_text) in
        [([0; 16], 2, "actual=30313233343536373839616263646566"), (CLUSTER_ID, 3, "executor_index")]
    {
        let message = DataDirectory::open(root.path(), cluster_id, executor_index).err().unwrap().to_string();
        assert!(message.contains(expected_text), "message={message}");
    }
}

#[test]
fn missing_or_discarded_directory_stays_empty_across_restarts() {
    let root = tempfile::tempdir().unwrap();
    let open_directory = |name: &str| DataDirectory::open(&root.path().join(name), CLUSTER_ID, 0).unwrap();
    for _ in 0..2 {
        assert_eq!(open_directory("missing/data").get_state(), DirectoryState::Empty);
    }
    DataDirectory::format(&root.path().join("log"), CLUSTER_ID, 0).unwrap();
    assert_eq!(open_directory("log").get_state(), DirectoryState::Formatted);
    open_directory("log").begin_log_replacement().unwrap();
    assert_eq!(open_directory("log").get_state(), DirectoryState::Empty);
}

#[test]
fn identity_survives_one_damaged_4_kib_sector_and_is_never_guessed() {
    let root = tempfile::tempdir().unwrap();
    DataDirectory::format(root.path(), CLUSTER_ID, 0).unwrap();
    let path = root.path().join("identity");
    let mut bytes = fs::read(&path).unwrap();
    bytes[..4096].fill(0xff);
    fs::write(&path, &bytes).unwrap();
    assert_eq!(DataDirectory::open(root.path(), CLUSTER_ID, 0).unwrap().get_state(), DirectoryState::Formatted);
    bytes[4096 + 20] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert!(DataDirectory::open(root.path(), CLUSTER_ID, 0).err().unwrap().is_corrupt());
    fs::remove_file(&path).unwrap();
    assert!(DataDirectory::open(root.path(), CLUSTER_ID, 0).err().unwrap().is_corrupt());
}

#[test]
fn another_format_version_is_not_corruption() {
    let root = tempfile::tempdir().unwrap();
    let record = ControlRecord { magic: *b"QRID", version: 8, update_count: 0, values: [0; 4] };
    fs::write(root.path().join("identity"), record.encode().repeat(2)).unwrap();
    let result = DataDirectory::open(root.path(), CLUSTER_ID, 0);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { expected: 7, actual: 8, .. })));
}

#[test]
fn directory_of_an_earlier_release_names_the_migration_and_stays_unchanged() {
    for version in 1..7 {
        let root = tempfile::tempdir().unwrap();
        let bytes = ControlRecord { magic: *b"QRID", version, update_count: 0, values: [0; 4] }.encode().repeat(2);
        fs::write(root.path().join("identity"), &bytes).unwrap();
        let error = DataDirectory::open(root.path(), CLUSTER_ID, 0).err().unwrap();
        assert!(error.to_string().contains("run `quorate migrate`"), "error={error}");
        assert_eq!(
            (fs::read_dir(root.path()).unwrap().count(), fs::read(root.path().join("identity")).unwrap()),
            (1, bytes)
        );
    }
}

#[test]
fn state_file_keeps_its_value_and_a_damaged_one_has_the_default() {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(root.path(), CLUSTER_ID, 0).unwrap();
    assert_eq!(OWN_PRICES_FILE.read(&directory).unwrap(), [0; 0]);
    OWN_PRICES_FILE.write(&directory, &vec![1, u64::MAX]).unwrap();
    assert_eq!(OWN_PRICES_FILE.read(&directory).unwrap(), [1, u64::MAX]);
    let (path, bytes) = (root.path().join("own-prices"), fs::read(root.path().join("own-prices")).unwrap());
    for length in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[length] ^= 1;
        for damaged in [&bytes[..length], &flipped] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(OWN_PRICES_FILE.read(&directory).unwrap(), [0; 0], "damaged={damaged:?}");
        }
    }
}

#[test]
fn alarms_are_stored_without_a_new_file() {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(root.path(), [7; 16], 0).unwrap();
    AlarmRecord::reserve_space(&directory).unwrap();
    assert_eq!(AlarmRecord::read(&directory).unwrap(), AlarmRecord::EMPTY);
    // As on a full disk, the temporary file cannot be created.
    std::fs::create_dir(root.path().join("alarms.tmp")).unwrap();
    for count in 1..3 {
        let record = AlarmRecord { count, ..AlarmRecord::EMPTY };
        record.write(&directory).unwrap();
        assert_eq!(AlarmRecord::read(&directory).unwrap(), record);
    }
}

#[test]
fn interrupted_formatting_resumes_unless_the_directory_was_opened() {
    for (is_opened, expected) in [(false, DirectoryState::Formatted), (true, DirectoryState::Empty)] {
        let root = tempfile::tempdir().unwrap();
        // This file fails the creation of the subdirectories, which follows that of the identity.
        fs::write(root.path().join("outcomes.tmp"), []).unwrap();
        assert!(DataDirectory::format(root.path(), CLUSTER_ID, 0).is_err() && root.path().join("identity").exists());
        fs::remove_file(root.path().join("outcomes.tmp")).unwrap();
        if is_opened {
            DataDirectory::open(root.path(), CLUSTER_ID, 0).unwrap();
        }
        assert_eq!(DataDirectory::format(root.path(), CLUSTER_ID, 0).is_ok(), !is_opened);
        assert_eq!(DataDirectory::open(root.path(), CLUSTER_ID, 0).unwrap().get_state(), expected);
    }
}
