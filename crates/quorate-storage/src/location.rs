//! The control file `location`, which shows whether the data directory was copied, restored or moved to another machine.
//!
//! Such a directory may be older than its executor's history, or its original may still run. The file holds hashes of
//! the machine's id and of file metadata that a reboot keeps and that no copy of the files can reproduce. A snapshot of
//! the block device reproduces the metadata, so it is detected only on a machine with another id.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use xxhash_rust::xxh3::xxh3_64;

use crate::DataDirectory;
use crate::control::ControlFile;
use crate::directory::IDENTITY_FILE_NAME;
use crate::error::{IoContext, Result};

const FILE_NAME: &str = "location";
const MAGIC: [u8; 4] = *b"QRLO";
/// The index of the value that hashes the metadata of `identity`.
const IDENTITY_INDEX: usize = 1;
const MACHINE_ID_PATH: &str = "/etc/machine-id";

impl DataDirectory {
    /// Returns whether the directory was copied, restored or moved to another machine since the last
    /// [`DataDirectory::record_location`]. It is false before the first one, and true if the record is corrupt.
    pub fn has_moved(&self) -> Result<bool> {
        let path = self.get_path().join(FILE_NAME);
        if !path.exists() {
            return Ok(false);
        }
        match ControlFile::open(&path, MAGIC) {
            Ok(file) => Ok(file.get_values() != self.compute_location()?),
            Err(error) if error.is_corrupt() => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Durably records the current location. The log must have synced the result of a completed recovery.
    pub fn record_location(&self) -> Result<()> {
        ControlFile::create(&self.get_path().join(FILE_NAME), MAGIC, self.compute_location()?)
    }

    /// Records the location again if only the metadata of `identity` has changed, as after a `chown`. The caller has run on
    /// this directory since the last record. Files that a restore has replaced meanwhile still count as moved.
    pub fn refresh_location(&self) -> Result<()> {
        let recorded: [u64; 4] = ControlFile::open(&self.get_path().join(FILE_NAME), MAGIC)?.get_values();
        let current = self.compute_location()?;
        if (0..4).all(|index| (recorded[index] != current[index]) == (index == IDENTITY_INDEX)) {
            ControlFile::create(&self.get_path().join(FILE_NAME), MAGIC, current)?;
        }
        Ok(())
    }

    fn compute_location(&self) -> Result<[u64; 4]> {
        // A container may have no machine id.
        let machine_id = fs::read(MACHINE_ID_PATH).unwrap_or_default();
        // The executor does not modify `identity`, so its change time also shows an overwrite in place.
        let identity_path = self.get_path().join(IDENTITY_FILE_NAME);
        let identity = fs::metadata(&identity_path).add_context("stat", &identity_path)?;
        let identity_values = [identity.ino(), identity.ctime() as u64, identity.ctime_nsec() as u64];
        // An incremental restore skips `identity`, and replaces the files that have changed since the backup.
        Ok([
            xxh3_64(machine_id.trim_ascii()),
            xxh3_64(identity_values.map(u64::to_le_bytes).as_flattened()),
            compute_inode_hash(&self.get_log_path().join("control"))?,
            compute_inode_hash(&self.get_outcomes_path().join("control"))?,
        ])
    }
}

/// Hashes the inode number and, where the file system has one, the birth time. A missing file has the hash 0.
fn compute_inode_hash(path: &Path) -> Result<u64> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(0),
        result => result.add_context("stat", path)?,
    };
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(xxh3_64([metadata.ino(), birth_time.as_nanos() as u64].map(u64::to_le_bytes).as_flattened()))
}
