//! Sectors that the device cannot read. The test replaces this binary's `pread64`.

mod common;

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use common::log::*;
use common::*;
use parking_lot::Mutex;
use quorate_storage::format::BLOCK_BYTES;
use quorate_storage::salvage_log;

/// The file and the offset of each bad block. The open file keeps its inode number from being reused.
static BAD_BLOCKS: Mutex<Vec<(File, usize)>> = Mutex::new(Vec::new());

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize {
    let inode = std::fs::metadata(format!("/proc/self/fd/{descriptor}")).unwrap().ino();
    let is_hit = |(file, block_offset): &(File, usize)| {
        let overlaps = *block_offset < offset as usize + length && (offset as usize) < block_offset + BLOCK_BYTES;
        overlaps && file.metadata().unwrap().ino() == inode
    };
    // SAFETY: the caller's arguments pass through unchanged, and `errno` belongs to this thread.
    unsafe {
        if BAD_BLOCKS.lock().iter().any(is_hit) {
            *libc::__errno_location() = libc::EIO;
            return -1;
        }
        libc::syscall(libc::SYS_pread64, descriptor, buffer, length, offset) as isize
    }
}

fn add_bad_block(path: &Path, block_index: usize) {
    BAD_BLOCKS.lock().push((File::open(path).unwrap(), block_index * BLOCK_BYTES));
}

/// Writes one block for each of the records 0 to 4, and perhaps empty frames. Returns the block index of `record_index`.
fn write_log(root: &Path, record_index: u64) -> usize {
    let frames = write_frames(root, 5);
    frames.iter().filter(|frame| frame.header.payload_bytes > 0).nth(record_index as usize).unwrap().offset
        / BLOCK_BYTES
}

#[test]
fn bad_sector_outside_the_records_loses_nothing() {
    let root = tempfile::tempdir().unwrap();
    write_log(root.path(), 0);
    let store = open_store(root.path()).unwrap();
    insert_outcomes(&store, 0..10);
    let names: Vec<_> = (0..1000).map(|index| format!("token-{index}")).collect();
    store.merge_names(names).unwrap();
    drop(store);
    for name in ["identity", "log/control", "outcomes/control", "outcomes/epochs", "outcomes/names"] {
        add_bad_block(&root.path().join(name), 0);
    }
    list_files(&root.path().join("log"), "segment").iter().for_each(|path| add_bad_block(path, 100));
    assert_eq!(to_range(&open_log(root.path()).unwrap().indexes), 0..5);
    let store = open_store(root.path()).unwrap();
    assert_eq!(check_prefix(&store), 10);
    assert!(store.merge_names([]).unwrap().contains("token-999"));
}

#[test]
fn bad_sector_in_a_frame_loses_only_that_frame() {
    for (record_index, is_sealed) in [(2, true), (4, false)] {
        let root = tempfile::tempdir().unwrap();
        let (block_index, path) = (write_log(root.path(), record_index), root.path().join("log/000000000001.segment"));
        if !is_sealed {
            modify_file(&path, |bytes| bytes[(block_index + 1) * BLOCK_BYTES..].fill(0));
        }
        add_bad_block(&path, block_index);
        assert!(open_log(root.path()).err().unwrap().is_corrupt());
        let salvaged = salvage_log(&open_directory(root.path())).unwrap();
        assert!(salvaged.before_gap.iter().eq((0..record_index).map(create_record)));
        assert!(salvaged.after_gap.iter().eq((record_index + 1..5).map(create_record)));
    }
}
