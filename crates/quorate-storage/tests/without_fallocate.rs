//! The detection of a restore on a file system that cannot preallocate. It replaces this binary's `fallocate`.

mod common;

use std::ffi::c_int;
use std::path::Path;
use std::process::Command;

use common::*;

#[unsafe(no_mangle)]
extern "C" fn fallocate(_descriptor: c_int, _mode: c_int, _offset: i64, _length: i64) -> c_int {
    -1
}

#[test]
fn change_of_metadata_is_no_move() {
    let root = tempfile::tempdir().unwrap();
    let (directory, path) = (open_directory(root.path()), root.path().join("identity"));
    directory.claim_location().unwrap();
    change_metadata(&path);
    directory.check_location().unwrap();
    drop(directory);
    assert!(!open_directory(root.path()).has_moved());
    change_metadata(&path);
    let has_birth_time = path.metadata().unwrap().created().is_ok();
    assert_eq!(open_directory(root.path()).has_moved(), !has_birth_time);
}

#[test]
fn restore_in_place_is_a_move_even_without_the_file_location() {
    for option in ["--preserve=timestamps", "--no-preserve=timestamps"] {
        let root = tempfile::tempdir().unwrap();
        let (path, backup_path) = (root.path().join("data/identity"), root.path().join("backup"));
        let copy_file =
            |paths: [&Path; 2]| assert!(Command::new("cp").arg(option).args(paths).status().unwrap().success());
        let open = || open_directory(&root.path().join("data"));
        open().claim_location().unwrap();
        copy_file([&path, &backup_path]);
        open().claim_location().unwrap();
        assert!(!open().has_moved());
        change_metadata(&path);
        copy_file([&backup_path, &path]);
        assert!(open().has_moved(), "option={option}");
    }
}
