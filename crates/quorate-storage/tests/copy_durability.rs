//! A start makes copied files durable. The test replaces this binary's `fsync` and `fdatasync`.

mod common;

use std::ffi::c_int;
use std::fs;
use std::path::PathBuf;

use common::*;
use parking_lot::Mutex;

static SYNCED_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    SYNCED_PATHS.lock().push(fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap());
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[test]
fn start_syncs_a_whole_copy_and_each_restored_file() {
    let root = tempfile::tempdir().unwrap();
    let [original, copy] = ["original", "volume/copy"].map(|name| root.path().canonicalize().unwrap().join(name));
    let store = open_store(&original).unwrap();
    insert_outcomes(&store, 0..SEGMENT_CAPACITY + 1);
    wait_until(|| store.get_statistics().run_count == 1);
    drop(store);
    let assert_synced = |paths: &[PathBuf]| {
        let synced_paths = std::mem::take(&mut *SYNCED_PATHS.lock());
        paths.iter().for_each(|path| assert!(synced_paths.contains(path), "path={path:?}"));
    };
    let names = ["outcomes/0000000000.segment", "outcomes/0000000000-0000000001.index"];
    copy_directory(&original, &copy, 0);
    open_directory(&copy);
    assert_synced(&Vec::from_iter(names.iter().chain(&["outcomes/manifest", "log"]).map(|name| copy.join(name))));
    open_directory(&copy);
    assert_synced(&Vec::from_iter(copy.ancestors().take(3).map(PathBuf::from)));
    for name in names {
        fs::rename(copy.join(name), original.join(name)).unwrap();
    }
    open_store(&original).unwrap();
    assert_synced(&names.map(|name| original.join(name)));
}
