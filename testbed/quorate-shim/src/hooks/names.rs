//! The calls that create, rename or remove a directory entry.
//!
//! `open` and `openat` are variadic in C. On x86-64 and AArch64 Linux, a fixed `mode` parameter is passed the same way.

use std::ffi::{CStr, OsStr, c_char, c_int, c_uint};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use super::intercept_call;
use crate::name_journal::{ChangeKind, NameChange};
use crate::tracker::{Tracker, get_descriptor_path};

const AT_FDCWD: c_int = -100;
const AT_REMOVEDIR: c_int = 0x200;
const O_CREAT: c_int = 0o100;
const O_TRUNC: c_int = 0o1000;

type CPath = *const c_char;

/// A path argument of a hook, relative to a directory descriptor. It lives only as long as that call.
#[derive(Clone, Copy)]
struct PathArgument(c_int, CPath);

impl PathArgument {
    /// Returns `None` unless the path is below the data directory.
    fn resolve(self, tracker: &Tracker) -> Option<PathBuf> {
        let Self(directory, pointer) = self;
        // SAFETY: the hook's caller passes null or a string that ends with NUL.
        let bytes = (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_bytes())?;
        let base = if directory == AT_FDCWD { PathBuf::new() } else { get_descriptor_path(directory) };
        tracker.resolve_tracked_path(&base.join(Path::new(OsStr::from_bytes(bytes))))
    }
}

fn intercept_move(
    kind: ChangeKind,
    source: PathArgument,
    destination: PathArgument,
    call_real: impl Fn() -> c_int,
) -> c_int {
    intercept_call(
        || call_real().into(),
        |tracker, call| match (source.resolve(tracker), destination.resolve(tracker)) {
            (Some(source), Some(destination)) => tracker.change_name(NameChange { kind, source, destination }, call),
            _ => Ok(call()),
        },
    ) as c_int
}

fn intercept_change(kind: ChangeKind, path: PathArgument, call_real: impl Fn() -> c_int) -> c_int {
    intercept_move(kind, path, path, call_real)
}

fn intercept_open(path: PathArgument, flags: c_int, call_real: impl Fn() -> c_int) -> c_int {
    if flags & (O_CREAT | O_TRUNC) == 0 {
        return call_real();
    }
    intercept_call(
        || call_real().into(),
        |tracker, call| match path.resolve(tracker) {
            Some(path) if flags & O_TRUNC != 0 && path.exists() => tracker.truncate_path(&path, call),
            Some(path) if flags & O_CREAT != 0 => tracker
                .change_name(NameChange { kind: ChangeKind::Create, source: path.clone(), destination: path }, call),
            _ => Ok(call()),
        },
    ) as c_int
}

define_hook!(open, open64: fn(path: CPath, flags: c_int, mode: c_uint) -> c_int, |call_real| {
    intercept_open(PathArgument(AT_FDCWD, path), flags, call_real)
});

define_hook!(openat, openat64: fn(directory: c_int, path: CPath, flags: c_int, mode: c_uint) -> c_int, |call_real| {
    intercept_open(PathArgument(directory, path), flags, call_real)
});

define_hook!(mkdir: fn(path: CPath, mode: c_uint) -> c_int, |call_real| {
    intercept_change(ChangeKind::Create, PathArgument(AT_FDCWD, path), call_real)
});

define_hook!(mkdirat: fn(directory: c_int, path: CPath, mode: c_uint) -> c_int, |call_real| {
    intercept_change(ChangeKind::Create, PathArgument(directory, path), call_real)
});

define_hook!(link: fn(from: CPath, to: CPath) -> c_int, |call_real| {
    intercept_change(ChangeKind::Create, PathArgument(AT_FDCWD, to), call_real)
});

define_hook!(linkat: fn(from_at: c_int, from: CPath, to_at: c_int, to: CPath, flags: c_int) -> c_int, |call_real| {
    intercept_change(ChangeKind::Create, PathArgument(to_at, to), call_real)
});

define_hook!(unlink: fn(path: CPath) -> c_int, |call_real| {
    intercept_change(ChangeKind::RemoveFile, PathArgument(AT_FDCWD, path), call_real)
});

define_hook!(rmdir: fn(path: CPath) -> c_int, |call_real| {
    intercept_change(ChangeKind::RemoveDirectory, PathArgument(AT_FDCWD, path), call_real)
});

define_hook!(unlinkat: fn(directory: c_int, path: CPath, flags: c_int) -> c_int, |call_real| {
    let kind = if flags & AT_REMOVEDIR == 0 { ChangeKind::RemoveFile } else { ChangeKind::RemoveDirectory };
    intercept_change(kind, PathArgument(directory, path), call_real)
});

define_hook!(rename: fn(from: CPath, to: CPath) -> c_int, |call_real| {
    intercept_move(ChangeKind::Rename, PathArgument(AT_FDCWD, from), PathArgument(AT_FDCWD, to), call_real)
});

define_hook!(renameat: fn(from_at: c_int, from: CPath, to_at: c_int, to: CPath) -> c_int, |call_real| {
    intercept_move(ChangeKind::Rename, PathArgument(from_at, from), PathArgument(to_at, to), call_real)
});
