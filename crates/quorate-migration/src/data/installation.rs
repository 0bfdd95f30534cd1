//! Replaces the contents of a data directory, which may be a mount point, so that a crash at any step loses nothing.
//!
//! | Entries of `migration/` | `identity` | State |
//! | --- | --- | --- |
//! | `prepared/` | old | The preparation is under way. The earlier release can start. |
//! | `prepared/`, `digest` | old | Prepared. The earlier release can start, which voids the preparation. |
//! | `prepared/`, `digest` | new | Committed. The old entries are being deleted. |
//! | `installing/`, `digest` | new | The new entries are being moved in. |
//! | `digest` | new | Installed. The coordinator stays here until every participant has committed. |

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};

use super::channel::Digest;
use super::released::{ENTRY_NAMES, IDENTITY_FILE_NAME, compute_log_hash, read_identity};

pub const WORK_DIRECTORY_NAME: &str = "migration";

pub struct Installation {
    data_dir: PathBuf,
    work_directory: PathBuf,
    /// The lock that every release takes.
    lock: File,
}

impl Drop for Installation {
    fn drop(&mut self) {
        // A child that another thread has forked shares the lock until its `exec`.
        _ = self.lock.unlock();
    }
}

impl Installation {
    pub fn lock(data_dir: &Path) -> anyhow::Result<Self> {
        let lock = File::open(data_dir)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is using the directory"),
            result => result?,
        }
        Ok(Self { data_dir: data_dir.to_owned(), work_directory: data_dir.join(WORK_DIRECTORY_NAME), lock })
    }

    pub fn get_data_dir(&self) -> &Path {
        &self.data_dir
    }

    pub fn get_work_directory(&self) -> &Path {
        &self.work_directory
    }

    /// Discards any earlier preparation, and returns the path of the directory to write.
    pub fn begin_preparation(&self) -> anyhow::Result<PathBuf> {
        self.remove_work_directory()?;
        fs::create_dir(&self.work_directory)?;
        sync_path(&self.data_dir)?;
        Ok(self.work_directory.join("prepared"))
    }

    /// The directory of [`Self::begin_preparation`] must be durable.
    pub fn end_preparation(&self, digest: Digest) -> anyhow::Result<()> {
        let path = self.work_directory.join("digest");
        fs::write(&path, [digest, compute_log_hash(&self.data_dir)?].map(u128::to_le_bytes).as_flattened())?;
        sync_path(&path)?;
        Ok(sync_path(&self.work_directory)?)
    }

    /// Returns the prepared directory's digest, and the hash of the old log from which it was prepared.
    fn read_digests(&self) -> io::Result<Option<[u128; 2]>> {
        let bytes = ignore_missing(fs::read(self.work_directory.join("digest")))?;
        Ok(<[[u8; 16]; 2]>::try_from(bytes.as_chunks().0).ok().map(|values| values.map(u128::from_le_bytes)))
    }

    /// Installs the prepared directory. Returns false unless it has `digest`, and the old data has not changed since.
    pub fn commit(&self, digest: Digest) -> anyhow::Result<bool> {
        if self.read_digests()? != Some([digest, compute_log_hash(&self.data_dir)?]) {
            return Ok(false);
        }
        let prepared_identity = self.work_directory.join("prepared").join(IDENTITY_FILE_NAME);
        rename_durably(&prepared_identity, &self.data_dir.join(IDENTITY_FILE_NAME))?;
        tracing::info!("migration: installing the new data directory");
        self.resume_commit().map(|digest| digest.is_some())
    }

    /// Completes the installation and returns its digest, if the commit has begun.
    pub fn resume_commit(&self) -> anyhow::Result<Option<Digest>> {
        let [prepared, installing] = ["prepared", "installing"].map(|name| self.work_directory.join(name));
        let has_new_identity =
            self.data_dir.join(IDENTITY_FILE_NAME).try_exists()? && read_identity(&self.data_dir)?.is_none();
        // A damaged old identity is no commit.
        if !has_new_identity || prepared.join(IDENTITY_FILE_NAME).try_exists()? {
            return Ok(None);
        }
        let Some([digest, _]) = self.read_digests()? else { return Ok(None) };
        // A killed process may have left its last rename unsynced.
        [&self.data_dir, &self.work_directory].into_iter().try_for_each(|path| sync_path(path))?;
        if prepared.try_exists()? {
            ENTRY_NAMES.iter().try_for_each(|name| remove_entry(&self.data_dir.join(name)))?;
            sync_path(&self.data_dir)?;
            rename_durably(&prepared, &installing)?;
        }
        if installing.try_exists()? {
            for entry in fs::read_dir(&installing)?.collect::<io::Result<Vec<_>>>()? {
                rename_durably(&entry.path(), &self.data_dir.join(entry.file_name()))?;
            }
            fs::remove_dir(&installing)?;
        }
        Ok(Some(digest))
    }

    /// The digest goes first, so that it never describes a part of a prepared directory.
    pub fn remove_work_directory(&self) -> anyhow::Result<()> {
        remove_entry(&self.work_directory.join("digest"))?;
        ignore_missing(sync_path(&self.work_directory))?;
        remove_entry(&self.work_directory)?;
        Ok(sync_path(&self.data_dir)?)
    }
}

fn ignore_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

fn remove_entry(path: &Path) -> anyhow::Result<()> {
    let result = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    ignore_missing(result).with_context(|| format!("cannot remove {}", path.display()))
}

fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn rename_durably(source: &Path, destination: &Path) -> anyhow::Result<()> {
    fs::rename(source, destination).with_context(|| format!("cannot rename {}", source.display()))?;
    Ok([destination, source].into_iter().filter_map(Path::parent).try_for_each(sync_path)?)
}
