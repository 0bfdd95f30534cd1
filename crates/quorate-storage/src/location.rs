//! The control file `location`, which shows whether the data directory was copied, restored or moved to another machine.
//!
//! Such a directory may be older than its executor's history, or its original may still run. The file holds hashes of
//! the machine's id and of file metadata that a reboot, a `chown` and a `chmod` keep, and that no copy reproduces:
//!
//! - The inode number and the birth time of each control file show a file that was replaced.
//! - Each control file has blocks allocated beyond its end. A copy in place truncates the file first, which frees them.
//!   On a file system without such blocks, the change time of `identity` stands in for them.
//! - Each start replaces `location`, which holds its own inode number. An older one differs however it is written back.
//!
//! A snapshot of the block device reproduces all that, so it is detected only on a machine with another id.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use xxhash_rust::xxh3::xxh3_64;

use crate::DataDirectory;
use crate::control::ControlFile;
use crate::directory::CONTROL_FILE_PATHS;
use crate::error::{IoContext, Result, StorageError};
use crate::file::StorageFile;

const FILE_NAME: &str = "location";
const MAGIC: [u8; 4] = *b"QRLO";
const MACHINE_ID_PATH: &str = "/etc/machine-id";
/// Far more than any file system allocates by itself for a control file.
const PREALLOCATED_BYTES: u64 = 256 << 10;

/// The hashes of the machine id, of the three control files, and of `location` itself, which earlier releases left zero.
type Location = [u64; 5];
/// Matches no directory.
const MOVED_LOCATION: Location = [0; 5];

/// What identifies a file. The default stands for a missing one.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct FileIdentity {
    inode_number: u64,
    /// Zero where the file system has none.
    birth_time_ns: u64,
    is_preallocated: bool,
}

impl FileIdentity {
    fn read(path: &Path) -> Result<Self> {
        let metadata = match fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            result => result.add_context("stat", path)?,
        };
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(Self {
            inode_number: metadata.ino(),
            birth_time_ns: birth_time.unwrap_or_default().as_nanos() as u64,
            is_preallocated: metadata.blocks() * 512 >= PREALLOCATED_BYTES,
        })
    }

    fn compute_hash(&self) -> u64 {
        hash_values(&[self.inode_number, self.birth_time_ns, 1][..2 + usize::from(self.is_preallocated)])
    }
}

fn hash_values(values: &[u64]) -> u64 {
    xxh3_64(&Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes())))
}

fn list_control_paths(directory: &Path) -> [PathBuf; 3] {
    CONTROL_FILE_PATHS.map(|name| directory.join(name))
}

fn read_control_files(directory: &Path) -> Result<[FileIdentity; 3]> {
    let [identity, log, outcomes] = list_control_paths(directory).map(|path| FileIdentity::read(&path));
    Ok([identity?, log?, outcomes?])
}

/// `own_file` is the file that holds the result.
fn compute_location(directory: &Path, files: [FileIdentity; 3], own_file: FileIdentity) -> Result<Location> {
    // A container may have no machine id.
    let machine_id = fs::read(MACHINE_ID_PATH).unwrap_or_default();
    let [mut identity_hash, log_hash, outcomes_hash] = files.map(|file| file.compute_hash());
    if !files[0].is_preallocated {
        let [path, ..] = list_control_paths(directory);
        let identity = fs::metadata(&path).add_context("stat", &path)?;
        identity_hash = hash_values(&[identity.ino(), identity.ctime() as u64, identity.ctime_nsec() as u64]);
    }
    Ok([xxh3_64(machine_id.trim_ascii()), identity_hash, log_hash, outcomes_hash, own_file.compute_hash()])
}

/// Compares `directory` with its `location`. No control file may have been opened, because an upgrade replaces it.
pub(crate) fn detect_move(directory: &Path) -> Result<bool> {
    let path = directory.join(FILE_NAME);
    if !path.exists() {
        return Ok(false);
    }
    let current = compute_location(directory, read_control_files(directory)?, FileIdentity::read(&path)?)?;
    match ControlFile::<5>::open(&path, MAGIC).map(|file| file.get_values()) {
        Ok([recorded @ .., 0]) => Ok(recorded != current[..4]),
        Ok(recorded) => Ok(recorded != current),
        Err(error) if error.is_corrupt() => Ok(true),
        Err(error) => Err(error),
    }
}

impl DataDirectory {
    /// Takes the present control files for this process's own, once it has opened the log and the store. A directory that
    /// [has moved](DataDirectory::has_moved) still counts as moved at every start until [`DataDirectory::record_location`].
    pub fn claim_location(&self) -> Result<()> {
        // The preallocation below erases the sign of a copy in place.
        if self.has_moved() {
            ControlFile::create(&self.get_path().join(FILE_NAME), MAGIC, MOVED_LOCATION)?;
        }
        for path in list_control_paths(self.get_path()) {
            if !FileIdentity::read(&path)?.is_preallocated {
                StorageFile::open_writable(&path, 0)?.try_preallocate(PREALLOCATED_BYTES)?;
            }
        }
        *self.get_claimed_files().lock() = Some(read_control_files(self.get_path())?);
        if self.has_moved() { Ok(()) } else { self.record_location() }
    }

    /// Fails with [`StorageError::Overwritten`] if another process has replaced or overwritten a control file since
    /// [`DataDirectory::claim_location`]. It writes nothing.
    pub fn check_location(&self) -> Result<()> {
        self.read_claimed_files().map(drop)
    }

    /// Durably records the location that was claimed. If the directory has moved, the log must have synced the result of
    /// a completed recovery.
    pub fn record_location(&self) -> Result<()> {
        let files = self.read_claimed_files()?;
        ControlFile::create_with(&self.get_path().join(FILE_NAME), MAGIC, |own_path| {
            compute_location(self.get_path(), files, FileIdentity::read(own_path)?)
        })
    }

    fn read_claimed_files(&self) -> Result<[FileIdentity; 3]> {
        let claimed_files = self.get_claimed_files().lock().expect("the location is claimed first");
        if read_control_files(self.get_path())? != claimed_files {
            return Err(StorageError::Overwritten { path: self.get_path().to_owned() });
        }
        Ok(claimed_files)
    }
}
