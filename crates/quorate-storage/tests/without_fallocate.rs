//! The detection of a restore on a file system that cannot preallocate. It replaces this binary's `fallocate`.

mod common;

use std::ffi::c_int;
use std::fs;
use std::os::unix::fs::MetadataExt;

use common::*;

#[unsafe(no_mangle)]
extern "C" fn fallocate(_descriptor: c_int, _mode: c_int, _offset: i64, _length: i64) -> c_int {
    -1
}

#[test]
fn change_of_metadata_is_a_move_only_while_the_executor_is_stopped() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("identity");
    let get_change_time = || path.metadata().map(|metadata| (metadata.ctime(), metadata.ctime_nsec())).unwrap();
    // The kernel's file times have a resolution of several milliseconds.
    let change_metadata = || {
        let change_time = get_change_time();
        wait_until(|| {
            fs::set_permissions(&path, path.metadata().unwrap().permissions()).unwrap();
            get_change_time() != change_time
        });
    };
    let directory = open_directory(root.path());
    directory.claim_location().unwrap();
    change_metadata();
    directory.check_location().unwrap();
    drop(directory);
    assert!(!open_directory(root.path()).has_moved());
    change_metadata();
    assert!(open_directory(root.path()).has_moved());
}
