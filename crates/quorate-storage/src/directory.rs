//! An executor's data directory: its lock, its identity, and the subdirectories of the log and the outcome store.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use quorate_types::ExecutorIndex;

use crate::control::ControlFile;
use crate::error::{DecodeError, IoContext, Result, StorageError};
use crate::file::{remove_file, rename_durably, sync_parent, sync_tree};
use crate::{log, store};

const IDENTITY_FILE_NAME: &str = "identity";
const IDENTITY_MAGIC: [u8; 4] = *b"QRID";
/// It exists while [`DataDirectory::format`] is incomplete, and nothing else has opened the directory.
const FORMATTING_FILE_NAME: &str = "formatting";
const LEDGER_FILE_NAME: &str = "ledger";
const LEDGER_MAGIC: [u8; 4] = *b"QRLG";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectoryState {
    /// The directory was created by [`DataDirectory::open`], or has replaced its log since it was formatted. The log's
    /// progress record tells whether a recovery has completed since.
    Empty,
    /// [`DataDirectory::format`] created the directory for a new cluster.
    Formatted,
}

struct Subdirectory {
    name: &'static str,
    format: fn(&Path) -> Result<()>,
}

const LOG: Subdirectory = Subdirectory { name: "log", format: log::format_directory };
const OUTCOMES: Subdirectory = Subdirectory { name: "outcomes", format: store::format_directory };

/// An exclusively locked data directory. The lock lasts until every clone, log and store of it is dropped.
#[derive(Clone)]
pub struct DataDirectory(Arc<LockedDirectory>);

struct LockedDirectory {
    path: PathBuf,
    /// The low and high halves of the cluster id, the executor index, and 1 if formatted.
    identity: Mutex<ControlFile<4>>,
    lock: File,
}

impl Drop for LockedDirectory {
    fn drop(&mut self) {
        // A child that another thread has forked shares the lock until its `exec`, so closing the file may not release it.
        _ = self.lock.unlock();
    }
}

impl DataDirectory {
    /// Creates the directory of a new cluster's executor. `path` must be missing, empty, or left by an interrupted call.
    pub fn format(path: &Path, cluster_id: [u8; 16], executor_index: ExecutorIndex) -> Result<()> {
        let marker_path = path.join(FORMATTING_FILE_NAME);
        if !path.join(IDENTITY_FILE_NAME).exists() {
            fs::create_dir_all(path).and_then(|()| File::create(&marker_path)).add_context("create", &marker_path)?;
            sync_parent(&marker_path)?;
        } else if !marker_path.exists() {
            return Err(StorageError::NotEmpty { path: path.to_owned() });
        }
        let directory = Self::lock_and_create(path, cluster_id, executor_index)?;
        directory.write_state(DirectoryState::Formatted)?;
        directory.remove_formatting_marker()
    }

    /// Locks the directory and checks its identity. A missing or wiped directory is created as
    /// [`DirectoryState::Empty`].
    pub fn open(path: &Path, cluster_id: [u8; 16], executor_index: ExecutorIndex) -> Result<Self> {
        let directory = Self::lock_and_create(path, cluster_id, executor_index)?;
        directory.remove_formatting_marker()?;
        Ok(directory)
    }

    fn remove_formatting_marker(&self) -> Result<()> {
        let path = self.0.path.join(FORMATTING_FILE_NAME);
        if path.exists() { remove_file(&path).and_then(|()| sync_parent(&path)) } else { Ok(()) }
    }

    fn lock_and_create(path: &Path, cluster_id: [u8; 16], executor_index: ExecutorIndex) -> Result<Self> {
        fs::create_dir_all(path).add_context("create", path)?;
        let lock = File::open(path).add_context("open", path)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(StorageError::Locked { path: path.to_owned() }),
            Err(TryLockError::Error(cause)) => return Err(cause).add_context("lock", path),
        }
        let cluster_id = u128::from_be_bytes(cluster_id);
        let identity_path = path.join(IDENTITY_FILE_NAME);
        if !identity_path.exists() {
            // Data of unknown origin is neither trusted nor deleted.
            if [LOG, OUTCOMES].iter().any(|subdirectory| path.join(subdirectory.name).exists()) {
                return Err(DecodeError::Missing.into_corrupt(&identity_path, 0));
            }
            let values = [cluster_id as u64, (cluster_id >> 64) as u64, executor_index as u64, 0];
            ControlFile::create(&identity_path, IDENTITY_MAGIC, values)?;
            sync_parent(&path.canonicalize().add_context("resolve", path)?)?;
        }
        let identity = ControlFile::open(&identity_path, IDENTITY_MAGIC)?;
        // A copy may be in the page cache alone.
        sync_tree(path)?;
        let [low, high, stored_index, _] = identity.get_values();
        let stored_cluster_id = u128::from(high) << 64 | u128::from(low);
        for (field, expected, actual) in [
            ("cluster_id or group", format!("{cluster_id:032x}"), format!("{stored_cluster_id:032x}")),
            ("executor_index", executor_index.to_string(), stored_index.to_string()),
        ] {
            if expected != actual {
                return Err(StorageError::IdentityMismatch { path: path.to_owned(), field, expected, actual });
            }
        }
        let directory = Self(Arc::new(LockedDirectory { path: path.to_owned(), identity: Mutex::new(identity), lock }));
        if directory.get_state() == DirectoryState::Empty {
            directory.restore_corrupt_log()?;
            directory.create_subdirectories()?;
        }
        Ok(directory)
    }

    pub fn get_path(&self) -> &Path {
        &self.0.path
    }

    /// Returns the genesis hash of the ledger to which the outcomes refer, unless none is stored or the file is corrupt.
    pub fn read_ledger_identity(&self) -> Result<Option<[u8; 32]>> {
        let path = self.0.path.join(LEDGER_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        match ControlFile::<4>::open(&path, LEDGER_MAGIC) {
            Ok(file) => Ok(file.get_values().map(u64::to_le_bytes).as_flattened().try_into().ok()),
            Err(error) if error.is_corrupt() => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub fn write_ledger_identity(&self, genesis_hash: [u8; 32]) -> Result<()> {
        let values: [u64; 4] = std::array::from_fn(|index| u64::from_le_bytes(genesis_hash.as_chunks().0[index]));
        ControlFile::create(&self.0.path.join(LEDGER_FILE_NAME), LEDGER_MAGIC, values)
    }

    pub fn get_state(&self) -> DirectoryState {
        match self.0.identity.lock().get_values() {
            [.., 1] => DirectoryState::Formatted,
            _ => DirectoryState::Empty,
        }
    }

    /// Sets the state to [`DirectoryState::Empty`] and replaces the log with an empty one. The log must be closed. The
    /// next [`DataDirectory::open`] restores the old log, unless [`DataDirectory::commit_log_replacement`] precedes it.
    pub fn begin_log_replacement(&self) -> Result<()> {
        self.write_state(DirectoryState::Empty)?;
        if self.get_log_path().exists() {
            rename_durably(&self.get_log_path(), &self.get_corrupt_log_path())?;
        }
        self.create_subdirectories()
    }

    /// Deletes the replaced log, if there is one. The new log must have synced the salvaged records.
    pub fn commit_log_replacement(&self) -> Result<()> {
        self.remove_log_atomically(&self.get_corrupt_log_path())
    }

    fn restore_corrupt_log(&self) -> Result<()> {
        if self.get_corrupt_log_path().exists() {
            self.remove_temporary_subdirectories()?;
            self.remove_log_atomically(&self.get_log_path())?;
            rename_durably(&self.get_corrupt_log_path(), &self.get_log_path())?;
        }
        Ok(())
    }

    fn remove_log_atomically(&self, path: &Path) -> Result<()> {
        if path.exists() {
            rename_durably(path, &path.with_extension("tmp"))?;
        }
        self.remove_temporary_subdirectories()
    }

    fn get_corrupt_log_path(&self) -> PathBuf {
        self.get_log_path().with_extension("corrupt")
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.0.path.join(LOG.name)
    }

    pub(crate) fn get_outcomes_path(&self) -> PathBuf {
        self.0.path.join(OUTCOMES.name)
    }

    fn write_state(&self, state: DirectoryState) -> Result<()> {
        let mut identity = self.0.identity.lock();
        let [low, high, executor_index, _] = identity.get_values();
        identity.write_values([low, high, executor_index, (state == DirectoryState::Formatted).into()])
    }

    fn create_subdirectories(&self) -> Result<()> {
        self.remove_temporary_subdirectories()?;
        for subdirectory in [LOG, OUTCOMES] {
            let path = self.0.path.join(subdirectory.name);
            if !path.exists() {
                let temporary_path = path.with_extension("tmp");
                fs::create_dir(&temporary_path).add_context("create", &temporary_path)?;
                (subdirectory.format)(&temporary_path)?;
                rename_durably(&temporary_path, &path)?;
            }
        }
        Ok(())
    }

    fn remove_temporary_subdirectories(&self) -> Result<()> {
        for path in [LOG, OUTCOMES].map(|subdirectory| self.0.path.join(subdirectory.name).with_extension("tmp")) {
            if path.exists() {
                fs::remove_dir_all(&path).add_context("remove", &path)?;
            }
        }
        Ok(())
    }
}
