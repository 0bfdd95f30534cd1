//! The calls that change or sync the contents of a file.

use std::ffi::{c_int, c_uint, c_void};
use std::io::IoSlice;

use super::intercept_call;
use crate::tracker::Modification;

/// FALLOC_FL_PUNCH_HOLE and FALLOC_FL_ZERO_RANGE.
const ERASING_MODES: c_int = 0x02 | 0x10;

fn intercept_modification(fd: c_int, modification: Modification, call_real: impl Fn() -> i64) -> i64 {
    intercept_call(call_real, |tracker, call| tracker.modify_file(fd, modification, call))
}

fn intercept_write(fd: c_int, offset: Option<i64>, length: usize, call_real: impl Fn() -> isize) -> isize {
    let modification = Modification::Write { offset: offset.map(|offset| offset as u64), length: length as u64 };
    intercept_modification(fd, modification, || call_real() as i64) as isize
}

/// # Safety
/// `parts` points to `part_count` values, if that count is positive.
unsafe fn sum_lengths(parts: *const IoSlice, part_count: c_int) -> usize {
    // SAFETY: the caller guarantees it, and `IoSlice` has the layout of `iovec`.
    (0..part_count).map(|index| unsafe { &*parts.offset(index as isize) }.len()).sum()
}

define_hook!(write: fn(fd: c_int, bytes: *const c_void, length: usize) -> isize, |call_real| {
    intercept_write(fd, None, length, call_real)
});

define_hook!(pwrite, pwrite64: fn(fd: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize, |call_real| {
    intercept_write(fd, Some(offset), length, call_real)
});

define_hook!(writev: fn(fd: c_int, parts: *const IoSlice, count: c_int) -> isize, |call_real| {
    // SAFETY: the caller upholds the contract of `writev`.
    intercept_write(fd, None, unsafe { sum_lengths(parts, count) }, call_real)
});

define_hook!(pwritev, pwritev64: fn(fd: c_int, parts: *const IoSlice, count: c_int, offset: i64) -> isize, |call_real| {
    // SAFETY: the caller upholds the contract of `pwritev`.
    intercept_write(fd, Some(offset), unsafe { sum_lengths(parts, count) }, call_real)
});

define_hook!(
    copy_file_range:
        fn(source: c_int, source_offset: *mut i64, fd: c_int, offset: *mut i64, length: usize, flags: c_uint) -> isize,
    |call_real| {
        // SAFETY: the caller passes null or a valid offset.
        intercept_write(fd, unsafe { offset.as_ref() }.copied(), length, call_real)
    }
);

define_hook!(ftruncate, ftruncate64: fn(fd: c_int, length: i64) -> c_int, |call_real| {
    intercept_modification(fd, Modification::Truncate { length: length as u64 }, || call_real().into()) as c_int
});

define_hook!(fallocate, fallocate64: fn(fd: c_int, mode: c_int, offset: i64, length: i64) -> c_int, |call_real| {
    let erased = if mode & ERASING_MODES == 0 { 0..0 } else { offset as u64..offset.saturating_add(length) as u64 };
    intercept_modification(fd, Modification::Allocate { erased }, || call_real().into()) as c_int
});

define_hook!(fsync, fdatasync: fn(fd: c_int) -> c_int, |call_real| {
    intercept_call(|| call_real().into(), |tracker, call| tracker.sync_file(fd, call)) as c_int
});
