//! A renewal of the location in a process that has run out of file descriptors. The limit applies to this whole binary.

mod common;

use std::fs::File;

use common::*;

#[test]
fn renewal_with_too_few_descriptors_is_no_move() {
    let limit = libc::rlimit { rlim_cur: 64, rlim_max: 64 };
    // SAFETY: `limit` outlives the call.
    assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &limit) }, 0);
    for free_count in 0..3 {
        let root = tempfile::tempdir().unwrap();
        let directory = open_directory(root.path());
        directory.claim_location().unwrap();
        let mut files = Vec::from_iter(std::iter::from_fn(|| File::open(root.path()).ok()));
        files.truncate(files.len() - free_count);
        assert_eq!(directory.renew_location(0).is_ok(), free_count == 2);
        drop(files);
        directory.check_location().unwrap();
        drop(directory);
        assert!(!open_directory(root.path()).has_moved(), "free_count={free_count}");
    }
}
