//! File operations whose errors name the path.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::error::{DecodeError, IoContext, Result, StorageError};
use crate::log::frame::BLOCK_BYTES;

const TEMPORARY_EXTENSION: &str = "tmp";

/// The size of a paced write. A log sync waits for at most one of these per background thread.
pub(crate) const BACKGROUND_WRITE_BYTES: usize = 64 << 10;

pub(crate) struct StorageFile {
    file: File,
    path: PathBuf,
}

impl StorageFile {
    /// Opens a file that must exist; a missing file is corruption.
    pub fn open_read_only(path: &Path) -> Result<Self> {
        Self::open_existing(path, OpenOptions::new().read(true))
    }

    /// Opens a file that must exist, with additional `open(2)` flags.
    pub fn open_writable(path: &Path, flags: i32) -> Result<Self> {
        Self::open_existing(path, OpenOptions::new().read(true).write(true).custom_flags(flags))
    }

    pub fn open_or_create(path: &Path) -> Result<Self> {
        Self::open_existing(path, OpenOptions::new().read(true).write(true).create(true).truncate(false))
    }

    fn open_existing(path: &Path, options: &OpenOptions) -> Result<Self> {
        match options.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(DecodeError::Missing.into_corrupt(path, 0)),
            result => Ok(Self { file: result.add_context("open", path)?, path: path.to_owned() }),
        }
    }

    /// Creates the temporary file that [`StorageFile::publish`] renames to `final_path`.
    pub fn create_temporary(final_path: &Path) -> Result<Self> {
        let path = final_path.with_extension(TEMPORARY_EXTENSION);
        let file = OpenOptions::new().read(true).write(true).create(true).truncate(true).open(&path);
        Ok(Self { file: file.add_context("create", &path)?, path })
    }

    /// Syncs the file and durably renames it to `final_path`.
    pub fn publish(self, final_path: &Path) -> Result<()> {
        self.sync()?;
        rename_durably(&self.path, final_path)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.metadata().add_context("stat", &self.path)?.len())
    }

    /// Reports corruption unless the file is `expected_bytes` long.
    pub fn check_length(&self, expected_bytes: u64) -> Result<()> {
        let length = self.get_length()?;
        DecodeError::check_equal("file length", expected_bytes, length)
            .map_err(|cause| cause.into_corrupt(&self.path, length.min(expected_bytes)))
    }

    pub fn truncate(&self, length: u64) -> Result<()> {
        self.file.set_len(length).add_context("truncate", &self.path)
    }

    /// Sets the modification time to the present, with the full precision if this process owns the file.
    pub fn update_modification_time(&self) -> Result<()> {
        self.file.set_modified(SystemTime::now()).or_else(|_| self.truncate(self.get_length()?))
    }

    /// Returns the length and the modification time, one of which any write changes.
    pub fn read_version(&self) -> Result<(u64, i64, i64)> {
        let metadata = self.file.metadata().add_context("stat", &self.path)?;
        Ok((metadata.len(), metadata.mtime(), metadata.mtime_nsec()))
    }

    /// Fills `buffer`; a file that ends early and a bad sector are corruption.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        match self.file.read_exact_at(buffer, offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                Err(DecodeError::Truncated.into_corrupt(&self.path, offset))
            }
            Err(error) if error.raw_os_error() == Some(libc::EIO) => {
                Err(DecodeError::Unreadable.into_corrupt(&self.path, offset))
            }
            result => result.add_context("read", &self.path),
        }
    }

    /// Fills `buffer` from the start of the file, with zeros for each block that the device cannot read. Returns the
    /// offsets of those.
    pub fn read_intact_blocks(&self, buffer: &mut [u8]) -> Result<BTreeSet<u64>> {
        let mut unreadable_offsets = BTreeSet::new();
        if !self.try_read_at(buffer, 0)? {
            for (offset, block) in (0..).step_by(BLOCK_BYTES).zip(buffer.chunks_mut(BLOCK_BYTES)) {
                if !self.try_read_at(block, offset)? {
                    tracing::error!(path = %self.path.display(), offset, "the device cannot read a block");
                    block.fill(0);
                    unreadable_offsets.insert(offset);
                }
            }
        }
        Ok(unreadable_offsets)
    }

    /// Returns the whole file, with zeros for each block that the device cannot read.
    pub fn read_intact_bytes(&self) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.get_length()? as usize];
        self.read_intact_blocks(&mut bytes).map(|_| bytes)
    }

    /// Returns false for a bad sector.
    fn try_read_at(&self, buffer: &mut [u8], offset: u64) -> Result<bool> {
        match self.read_at(buffer, offset) {
            Err(StorageError::Corrupt { cause: DecodeError::Unreadable, .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.file.write_all_at(bytes, offset).add_context("write", &self.path)
    }

    /// Writes `bytes` in small pieces and waits for the device after each, so that the kernel never accumulates a
    /// burst of dirty pages in front of a log sync. This is not a sync.
    pub fn write_paced_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        let mut pieces = (offset..).step_by(BACKGROUND_WRITE_BYTES).zip(bytes.chunks(BACKGROUND_WRITE_BYTES));
        pieces.try_for_each(|(offset, piece)| self.write_through_at(piece, offset))
    }

    /// Writes `bytes` and waits for their writeback, which does not make them durable.
    pub fn write_through_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        const FLAGS: u32 =
            libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        self.write_at(bytes, offset)?;
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), offset as _, bytes.len() as _, FLAGS) } != 0 {
            return Err(std::io::Error::last_os_error()).add_context("writeback", &self.path);
        }
        Ok(())
    }

    /// Drops the file's clean pages, which a direct write would otherwise have to invalidate one by one.
    pub fn evict_from_cache(&self) {
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open. It is advisory.
        unsafe { libc::posix_fadvise(self.file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync_data().add_context("sync", &self.path)
    }
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).add_context("sync", path)
}

/// Syncs the files in `path` and in its subdirectories, and the directories that lead to them. It skips what it may not open.
pub(crate) fn sync_tree(path: &Path) -> Result<()> {
    let path = path.canonicalize().add_context("resolve", path)?;
    let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let entries = list_entries(&path).flat_map(|entry| list_entries(&entry).chain([entry]));
    let device = fs::metadata(&path).add_context("stat", &path)?.dev();
    let ancestors =
        path.ancestors().take_while(|path| fs::metadata(path).is_ok_and(|metadata| metadata.dev() == device));
    for path in entries.filter(|entry| entry.is_file() || entry.is_dir()).chain(ancestors.map(Path::to_owned)) {
        match File::open(&path) {
            Err(error) if [ErrorKind::PermissionDenied, ErrorKind::NotFound].contains(&error.kind()) => {}
            result => result.and_then(|file| file.sync_all()).add_context("sync", &path)?,
        }
    }
    Ok(())
}

/// Syncs a file that another process may have written, unless it is missing.
pub(crate) fn sync_file(path: &Path) -> Result<()> {
    match StorageFile::open_read_only(path) {
        Err(error) if error.is_corrupt() => Ok(()),
        result => result?.sync(),
    }
}

pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    sync_directory(&path.parent().expect("storage paths have a parent").join("."))
}

pub(crate) fn rename_durably(source: &Path, destination: &Path) -> Result<()> {
    fs::rename(source, destination).add_context("rename", source)?;
    sync_parent(destination)
}

/// Removes `path` if it exists.
pub(crate) fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.add_context("remove", path),
    }
}

pub(crate) fn list_file_names(directory: &Path) -> Result<Vec<String>> {
    let entries = fs::read_dir(directory).add_context("list", directory)?;
    entries.map(|entry| Ok(entry.add_context("list", directory)?.file_name().to_string_lossy().into_owned())).collect()
}

/// Returns whether `file_name` is a leftover of [`StorageFile::create_temporary`].
pub(crate) fn is_temporary(file_name: &str) -> bool {
    Path::new(file_name).extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION)
}

pub(crate) fn spawn_thread(name: &str, body: impl FnOnce() + Send + 'static) -> std::thread::JoinHandle<()> {
    let run = || {
        quorate_scheduling::mark_service_thread();
        body();
    };
    std::thread::Builder::new().name(name.to_owned()).spawn(run).expect("the process can start a storage thread")
}
