//! A file system with neither preallocation nor birth times. It replaces this binary's `fallocate` and `statx`.

mod common;

use std::ffi::{c_int, c_uint, c_void};

use common::*;

#[unsafe(no_mangle)]
extern "C" fn fallocate(_descriptor: c_int, _mode: c_int, _offset: i64, _length: i64) -> c_int {
    -1
}

#[unsafe(no_mangle)]
extern "C" fn statx(
    _directory: c_int,
    _path: *const c_void,
    _flags: c_int,
    _mask: c_uint,
    _output: *mut c_void,
) -> c_int {
    // SAFETY: `errno` belongs to this thread.
    unsafe { *libc::__errno_location() = libc::ENOSYS };
    -1
}

/// See `bug-chown-counts-as-move.md`. A running executor records the change.
#[test]
#[should_panic(expected = "the stopped directory counts as moved")]
fn known_issue_change_of_metadata_is_no_move_without_birth_times() {
    let root = tempfile::tempdir().unwrap();
    let (directory, path) = (open_directory(root.path()), root.path().join("identity"));
    directory.claim_location().unwrap();
    change_metadata(&path);
    directory.check_location().unwrap();
    drop(directory);
    assert!(!open_directory(root.path()).has_moved());
    change_metadata(&path);
    assert!(!open_directory(root.path()).has_moved(), "the stopped directory counts as moved");
}
