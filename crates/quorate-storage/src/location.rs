//! The control file `location`, which shows whether the data directory was copied, restored or moved to another machine.
//!
//! Such a directory may be older than its executor's history, or its original may still run. The file holds hashes of
//! the machine's id and of file metadata that a reboot, a `chown` and a `chmod` keep, and that no copy reproduces:
//!
//! - The inode number and the birth time of each control file show a file that was replaced.
//! - Each control file has blocks allocated beyond its end. A copy in place truncates the file first, which frees them.
//!   On a file system without such blocks, the change time of `identity` stands in for them.
//! - `location` holds its own inode number, and the executor replaces it whenever it has stored something new. An older
//!   one therefore differs, even if it is written back without a truncation.
//!
//! A snapshot of the block device reproduces all that, so it is detected only on a machine with another id, or by the
//! [log's witness](crate::Log::start_witness).

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use xxhash_rust::xxh3::xxh3_64;

use crate::DataDirectory;
use crate::control::{ControlFile, ControlRecord};
use crate::directory::CONTROL_FILE_PATHS;
use crate::error::{IoContext, Result, StorageError};
use crate::file::StorageFile;

const FILE_NAME: &str = "location";
const MAGIC: [u8; 4] = *b"QRLO";
const MACHINE_ID_PATH: &str = "/etc/machine-id";
/// Far more than any file system allocates by itself for a control file.
const PREALLOCATED_BYTES: u64 = 256 << 10;

/// The hashes of the machine id, of the three control files, and of `location` itself, which earlier releases left zero.
/// The last value is 1 while the control files are being preallocated, and only their inodes count then.
type Location = [u64; 6];
/// Matches no directory.
const MOVED_LOCATION: Location = [0; 6];

/// What a process knows of the directory that it runs on.
pub(crate) struct Claim {
    files: [FileIdentity; 3],
    /// What it has last written to `location`.
    location: Location,
}

/// What identifies a file. The default stands for a missing one.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct FileIdentity {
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
fn compute_location(
    directory: &Path,
    files: [FileIdentity; 3],
    own_file: FileIdentity,
    is_preallocating: bool,
) -> Result<Location> {
    // A container may have no machine id.
    let machine_id = fs::read(MACHINE_ID_PATH).unwrap_or_default();
    let files = files.map(|file| FileIdentity { is_preallocated: file.is_preallocated && !is_preallocating, ..file });
    let [mut identity_hash, log_hash, outcomes_hash] = files.map(|file| file.compute_hash());
    if !files[0].is_preallocated && !is_preallocating {
        let [path, ..] = list_control_paths(directory);
        let identity = fs::metadata(&path).add_context("stat", &path)?;
        identity_hash = hash_values(&[identity.ino(), identity.ctime() as u64, identity.ctime_nsec() as u64]);
    }
    Ok([
        xxh3_64(machine_id.trim_ascii()),
        identity_hash,
        log_hash,
        outcomes_hash,
        own_file.compute_hash(),
        is_preallocating.into(),
    ])
}

/// Compares `directory` with its `location`. No control file may have been opened, because an upgrade replaces it.
pub(crate) fn detect_move(directory: &Path) -> Result<bool> {
    let path = directory.join(FILE_NAME);
    if !path.exists() {
        return Ok(false);
    }
    let (files, own_file) = (read_control_files(directory)?, FileIdentity::read(&path)?);
    let recorded: Location = match ControlFile::open(&path, MAGIC) {
        Err(error) if error.is_corrupt() => return Ok(true),
        result => result?.get_values(),
    };
    let current = compute_location(directory, files, own_file, recorded[5] == 1)?;
    Ok(if recorded[4] == 0 { recorded[..4] != current[..4] } else { recorded != current })
}

/// Durably replaces `location`, and returns its values.
fn write_location(directory: &Path, files: [FileIdentity; 3], is_preallocating: bool) -> Result<Location> {
    let mut location = MOVED_LOCATION;
    ControlFile::create_with(&directory.join(FILE_NAME), MAGIC, |own_path| {
        location = compute_location(directory, files, FileIdentity::read(own_path)?, is_preallocating)?;
        Ok(location)
    })?;
    Ok(location)
}

impl Claim {
    fn check_files(&self, directory: &Path) -> Result<()> {
        let bytes = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        // A failed replacement may have left a newer record, which matches its own inode.
        let is_stale = |values: Location| {
            values != self.location
                && FileIdentity::read(&directory.join(FILE_NAME)).is_ok_and(|file| file.compute_hash() != values[4])
        };
        let is_restored = ControlRecord::decode(&bytes, MAGIC).is_ok_and(|record| is_stale(record.values));
        if is_restored || read_control_files(directory)? != self.files {
            return Err(StorageError::Overwritten { path: directory.to_owned() });
        }
        Ok(())
    }

    fn record_location(&mut self, directory: &Path) -> Result<()> {
        self.check_files(directory)?;
        write_location(directory, self.files, false).map(|location| self.location = location)
    }
}

impl DataDirectory {
    /// Returns a hash that a restore in place or of the block device keeps, and that any other directory lacks.
    pub(crate) fn compute_identity_hash(&self) -> Result<u64> {
        let [path, ..] = list_control_paths(self.get_path());
        let (file, [low, high, executor_index, _]) = (FileIdentity::read(&path)?, self.get_identity_values());
        Ok(hash_values(&[low, high, executor_index, file.inode_number, file.birth_time_ns]))
    }

    /// Makes every later start count the directory as moved, until [`DataDirectory::record_location`]. It must precede
    /// [`DataDirectory::claim_location`].
    pub fn invalidate_location(&self) -> Result<()> {
        self.get_invalidation_flag().store(true, Ordering::Relaxed);
        ControlFile::create(&self.get_path().join(FILE_NAME), MAGIC, MOVED_LOCATION)
    }

    /// Takes the present control files for this process's own, once it has opened the log and the store. A directory that
    /// [has moved](DataDirectory::has_moved) still counts as moved at every start until [`DataDirectory::record_location`].
    pub fn claim_location(&self) -> Result<()> {
        let (directory, files) = (self.get_path(), read_control_files(self.get_path())?);
        let has_moved = self.has_moved() || self.get_invalidation_flag().load(Ordering::Relaxed);
        // A crash during the preallocation must neither erase the sign of a copy in place nor create one.
        if has_moved {
            self.invalidate_location()?;
        } else if files.iter().any(|file| !file.is_preallocated) {
            write_location(directory, files, true)?;
        }
        for (path, _) in list_control_paths(directory).iter().zip(files).filter(|(_, file)| !file.is_preallocated) {
            StorageFile::open_writable(path, 0)?.try_preallocate(PREALLOCATED_BYTES)?;
        }
        let files = read_control_files(directory)?;
        let location = if has_moved { MOVED_LOCATION } else { write_location(directory, files, false)? };
        *self.get_claim().lock() = Some(Claim { files, location });
        Ok(())
    }

    /// Fails with [`StorageError::Overwritten`] if another process has replaced or overwritten a control file since
    /// [`DataDirectory::claim_location`]. It writes only after a change of metadata on a file system where that would
    /// count as a restore.
    pub fn check_location(&self) -> Result<()> {
        self.use_claim(|claim| {
            claim.check_files(self.get_path())?;
            if claim.location == MOVED_LOCATION || claim.files[0].is_preallocated {
                return Ok(());
            }
            let [_, identity_hash, ..] =
                compute_location(self.get_path(), claim.files, FileIdentity::default(), false)?;
            if identity_hash == claim.location[1] { Ok(()) } else { claim.record_location(self.get_path()) }
        })
    }

    /// Durably records the location that was claimed. If the directory has moved, the log must have synced the result of
    /// a completed recovery.
    pub fn record_location(&self) -> Result<()> {
        self.use_claim(|claim| claim.record_location(self.get_path()))
    }

    /// Makes every earlier backup count as one, even if it is restored in place. A moved directory stays moved.
    pub fn renew_location(&self) -> Result<()> {
        self.use_claim(
            |claim| if claim.location == MOVED_LOCATION { Ok(()) } else { claim.record_location(self.get_path()) },
        )
    }

    fn use_claim(&self, action: impl FnOnce(&mut Claim) -> Result<()>) -> Result<()> {
        action(self.get_claim().lock().as_mut().expect("the location is claimed first"))
    }
}
