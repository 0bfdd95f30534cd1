//! What the preloaded library does around each file operation below the data directory.

use std::collections::HashMap;
use std::ffi::c_int;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::FromRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crate::control::MappedControl;
use crate::file_journal::FileJournal;
use crate::name_journal::{ChangeKind, NameChange, NameJournal};
use crate::state_directory::{FileId, StateDirectory, encode_words, ignore_missing};

const ENOSPC: c_int = 28;
const F_GETFL: c_int = 3;
const O_APPEND: c_int = 0o2000;
/// O_SYNC includes this bit.
const O_DSYNC: c_int = 0o10000;
const SEEK_CUR: c_int = 1;

unsafe extern "C" {
    safe fn lseek(fd: c_int, offset: i64, whence: c_int) -> i64;
    fn fcntl(fd: c_int, command: c_int, ...) -> c_int;
}

/// The return value of an intercepted call, or its `errno`.
pub type CallResult = Result<i64, c_int>;

/// How a call changes the contents of a file.
pub enum Modification {
    /// `offset` is `None` for the descriptor's position.
    Write {
        offset: Option<u64>,
        length: u64,
    },
    Truncate {
        length: u64,
    },
    /// `erased` is the range that reads as zeros afterwards.
    Allocate {
        erased: Range<u64>,
    },
}

type SharedJournal = Arc<Mutex<FileJournal>>;

/// The `io::Error` of each method is a failure of the tracker itself, not of the call that it wraps.
pub struct Tracker {
    pub control: MappedControl,
    data_directory: PathBuf,
    state_directory: StateDirectory,
    /// `None` for a file outside the data directory.
    files: Mutex<HashMap<FileId, Option<SharedJournal>>>,
    names: Mutex<NameJournal>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn get_descriptor_path(descriptor: c_int) -> PathBuf {
    format!("/proc/self/fd/{descriptor}").into()
}

/// Returns `None` for an invalid descriptor, which the real call then reports.
fn get_metadata(descriptor: c_int) -> Option<Metadata> {
    // SAFETY: the `File` is never dropped, so it only borrows the caller's descriptor for one `statx`.
    (descriptor >= 0).then(|| ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) }).metadata().ok())?
}

impl Tracker {
    /// `data_directory` has no symbolic links.
    pub fn open(data_directory: PathBuf, state_directory: StateDirectory) -> io::Result<Self> {
        Ok(Self {
            control: MappedControl::open(&state_directory.get_control_path())?,
            names: Mutex::new(NameJournal::open(state_directory.get_names_directory())?),
            files: Mutex::default(),
            data_directory,
            state_directory,
        })
    }

    /// Returns `path` with its directory resolved, if it is below the data directory.
    pub fn resolve_tracked_path(&self, path: &Path) -> Option<PathBuf> {
        let directory = std::path::absolute(path).ok()?.parent()?.canonicalize().ok()?;
        directory.starts_with(&self.data_directory).then(|| Some(directory.join(path.file_name()?)))?
    }

    /// `path` is the file's name or its link in `/proc/self/fd`.
    fn find_journal(
        &self,
        metadata: &Metadata,
        get_path: impl FnOnce() -> PathBuf,
    ) -> io::Result<Option<SharedJournal>> {
        if !metadata.is_file() {
            return Ok(None);
        }
        let (id, mut files) = (FileId::from(metadata), lock(&self.files));
        if let Some(journal) = files.get(&id) {
            return Ok(journal.clone());
        }
        let path = get_path();
        let Ok(name) = path.canonicalize() else { return Ok(None) };
        let mut journal = None;
        if name.starts_with(&self.data_directory) {
            let reader = File::open(path)?;
            let journal_path = self.state_directory.get_file_journal_path(id);
            journal = Some(Arc::new(Mutex::new(FileJournal::open(&journal_path, reader)?)));
        }
        files.insert(id, journal.clone());
        Ok(journal)
    }

    /// Returns whether a call that needs space fails now.
    fn check_disk_full(&self) -> bool {
        let is_disk_full = self.control.is_disk_full.load(SeqCst);
        self.control.failed_write_count.fetch_add(is_disk_full.into(), SeqCst);
        is_disk_full
    }

    /// The delay comes before the real call, so that nothing is durable while it lasts.
    fn delay_sync(&self) {
        std::thread::sleep(Duration::from_nanos(self.control.sync_delay_ns.load(SeqCst)));
    }

    pub fn modify_file(
        &self,
        descriptor: c_int,
        change: Modification,
        call: impl FnOnce() -> CallResult,
    ) -> io::Result<CallResult> {
        let Some(metadata) = get_metadata(descriptor) else { return Ok(call()) };
        let Some(journal) = self.find_journal(&metadata, || get_descriptor_path(descriptor))? else {
            return Ok(call());
        };
        if !matches!(change, Modification::Truncate { .. }) && self.check_disk_full() {
            return Ok(Err(ENOSPC));
        }
        let range = match change {
            Modification::Truncate { length } => length..u64::MAX,
            Modification::Allocate { erased } => erased,
            Modification::Write { offset, length } => {
                // SAFETY: F_GETFL takes no argument.
                let flags = unsafe { fcntl(descriptor, F_GETFL) };
                let start = match offset {
                    _ if flags & O_APPEND != 0 => metadata.len(),
                    Some(offset) => offset,
                    None => lseek(descriptor, 0, SEEK_CUR) as u64,
                };
                if flags & O_DSYNC != 0 {
                    return self.write_synchronously(&journal, metadata.ino(), start, call);
                }
                start..start.saturating_add(length)
            }
        };
        self.overwrite_range(&journal, metadata.ino(), range, call)
    }

    /// Wraps a call that empties the existing file at `path`.
    pub fn truncate_path(&self, path: &Path, call: impl FnOnce() -> CallResult) -> io::Result<CallResult> {
        let Ok(metadata) = path.metadata() else { return Ok(call()) };
        match self.find_journal(&metadata, || path.to_owned())? {
            Some(journal) => self.overwrite_range(&journal, metadata.ino(), 0..u64::MAX, call),
            None => Ok(call()),
        }
    }

    fn overwrite_range(
        &self,
        journal: &SharedJournal,
        inode: u64,
        range: Range<u64>,
        call: impl FnOnce() -> CallResult,
    ) -> io::Result<CallResult> {
        let started_at = lock(journal).start_write(&range)?;
        let result = call();
        lock(journal).finish_write(started_at);
        self.log_write(inode, range)?;
        Ok(result)
    }

    fn write_synchronously(
        &self,
        journal: &SharedJournal,
        inode: u64,
        start: u64,
        call: impl FnOnce() -> CallResult,
    ) -> io::Result<CallResult> {
        self.delay_sync();
        let result = call();
        if let Ok(byte_count @ 1..) = result {
            let range = start..start + byte_count as u64;
            lock(journal).finish_synchronous_write(&range)?;
            self.log_write(inode, range)?;
        }
        Ok(result)
    }

    /// Runs after the write and before its return, so a snapshot misses only writes that have not returned.
    fn log_write(&self, inode: u64, range: Range<u64>) -> io::Result<()> {
        if self.control.is_logging_writes.load(SeqCst) {
            let mut log = File::options().append(true).open(self.state_directory.get_write_log_path())?;
            log.write_all(&encode_words(&[inode, range.start, range.end - range.start]))?;
        }
        Ok(())
    }

    pub fn sync_file(&self, descriptor: c_int, call: impl FnOnce() -> CallResult) -> io::Result<CallResult> {
        let Some(metadata) = get_metadata(descriptor) else { return Ok(call()) };
        if metadata.is_dir() {
            return self.sync_directory(metadata.ino(), call);
        }
        let Some(journal) = self.find_journal(&metadata, || get_descriptor_path(descriptor))? else {
            return Ok(call());
        };
        let ticket = lock(&journal).start_sync()?;
        self.delay_sync();
        let result = call();
        if result.is_ok() {
            lock(&journal).finish_sync(ticket)?;
        }
        Ok(result)
    }

    fn sync_directory(&self, inode: u64, call: impl FnOnce() -> CallResult) -> io::Result<CallResult> {
        let end_sequence = lock(&self.names).start_sync();
        self.delay_sync();
        let result = call();
        if result.is_ok() {
            let deleted_files = lock(&self.names).finish_sync(inode, end_sequence)?;
            for id in deleted_files.iter().map(FileId::from) {
                // Closing the last descriptor frees the file's blocks, which is slow, so it happens outside the lock.
                let journal = lock(&self.files).remove(&id);
                drop(journal);
                ignore_missing(fs::remove_file(self.state_directory.get_file_journal_path(id)))?;
            }
        }
        Ok(result)
    }

    /// The paths of `change` come from [`Self::resolve_tracked_path`].
    pub fn change_name(&self, change: NameChange, call: impl FnOnce() -> CallResult) -> io::Result<CallResult> {
        let mut names = lock(&self.names);
        let is_creation = change.kind == ChangeKind::Create;
        // Creating what exists, or moving what does not, changes no name.
        if change.source.symlink_metadata().is_ok() == is_creation {
            return Ok(call());
        }
        if is_creation && self.check_disk_full() {
            return Ok(Err(ENOSPC));
        }
        names.start_change(change)?;
        let result = call();
        if result.is_err() {
            names.cancel_change()?;
        }
        Ok(result)
    }
}
