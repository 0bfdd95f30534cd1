//! The control file `location`, which shows whether the data directory was copied, restored or moved to another machine.
//!
//! Such a directory may be older than its executor's history, or its original may still run. The file holds hashes of
//! the machine's id and of file metadata that a reboot, a `chown` and a `chmod` keep, and that no copy reproduces:
//!
//! - The inode number and the birth time of each control file show a file that was replaced.
//! - Each control file has blocks allocated beyond its end. A copy in place truncates the file first, which frees them.
//!   On a file system without such blocks, each start sets the modification time of `identity`, which stands in for them.
//!   If it has no birth times either, the change time does, because the next sign then fails whenever an inode is reused.
//! - `location` holds its own inode number, and the executor replaces it whenever it has stored something new. An older
//!   one therefore differs, even if it is written back without a truncation.
//!
//! A snapshot of the block device reproduces all that, so it is detected only on a machine with another id, or by the
//! [log's witness](crate::Log::start_witness).
//!
//! A directory of a release without `location` is a copy if `log/control` was not modified after its creation, because an
//! active executor writes to it every second.
//!
//! The file also says how far the log was synced, which nothing in the log can show of its last frame.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, io};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::control::{ControlFile, ControlRecord, FORMAT_VERSION};
use crate::directory::{CONTROL_FILE_PATHS, IDENTITY_MAGIC};
use crate::error::{IoContext, Result, StorageError};
use crate::file::{StorageFile, list_file_names, sync_tree};
use crate::{DataDirectory, Ticket};

const FILE_NAME: &str = "location";
const MAGIC: [u8; 4] = *b"QRLO";
const MACHINE_ID_PATH: &str = "/etc/machine-id";
/// Far more than any file system allocates by itself for a control file.
const PREALLOCATED_BYTES: u64 = 256 << 10;
/// The first format version with a `location`.
const FIRST_LOCATION_VERSION: u32 = 4;
/// The longest time between the creation of a control file's copy and its last write.
const MAX_COPY_DURATION: Duration = Duration::from_millis(100);

/// The hashes of the machine id, of the three control files, and of `location` itself. The next value is 1 while the control
/// files are being marked, and only their inodes count then. The log's position and the witness's history id follow. Earlier releases
/// left the last four values zero, or the last two.
type Location = [u64; 8];
/// Matches no directory.
const MOVED_LOCATION: Location = [0; 8];

pub(crate) struct LocationState {
    /// It is read once, because a later read can fail for lack of a file descriptor.
    machine_hash: u64,
    has_moved: AtomicBool,
    recorded_log_position: Ticket,
    /// It is `None` for a directory without a `location`.
    history_id: Mutex<Option<u64>>,
    /// `None` before [`DataDirectory::claim_location`].
    claim: Mutex<Option<Claim>>,
}

/// What a process knows of the directory that it runs on.
struct Claim {
    machine_hash: u64,
    files: [FileIdentity; 3],
    log_position: Ticket,
    history_id: u64,
    /// What it has last written to `location`.
    location: Location,
}

/// What identifies a file. The default stands for a missing one.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct FileIdentity {
    inode_number: u64,
    /// Zero where the file system has none.
    birth_time_ns: u64,
    /// What a copy in place changes: 1 for preallocated blocks, else a modification time, or zero for nothing.
    mark: u64,
}

fn to_unix_ns(time: io::Result<SystemTime>) -> u64 {
    time.ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_nanos() as u64
}

impl FileIdentity {
    /// `is_constant` says that the executor does not write to the file while it runs.
    fn read(path: &Path, is_constant: bool) -> Result<Self> {
        let metadata = match fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            result => result.add_context("stat", path)?,
        };
        let birth_time_ns = to_unix_ns(metadata.created());
        let mark = match metadata.blocks() * 512 >= PREALLOCATED_BYTES {
            false if is_constant && birth_time_ns > 0 => to_unix_ns(metadata.modified()),
            is_preallocated => is_preallocated.into(),
        };
        Ok(Self { inode_number: metadata.ino(), birth_time_ns, mark })
    }

    fn is_preallocated(&self) -> bool {
        self.mark == 1
    }

    fn compute_hash(&self) -> u64 {
        hash_values(&[self.inode_number, self.birth_time_ns, self.mark][..2 + usize::from(self.mark > 0)])
    }
}

fn hash_values(values: &[u64]) -> u64 {
    xxh3_64(&Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes())))
}

fn list_control_paths(directory: &Path) -> [PathBuf; 3] {
    CONTROL_FILE_PATHS.map(|name| directory.join(name))
}

fn read_control_files(directory: &Path) -> Result<[FileIdentity; 3]> {
    let [identity, log, outcomes] = list_control_paths(directory);
    Ok([FileIdentity::read(&identity, true)?, FileIdentity::read(&log, false)?, FileIdentity::read(&outcomes, false)?])
}

fn hash_change_time(directory: &Path) -> Result<u64> {
    let [path, ..] = list_control_paths(directory);
    let identity = fs::metadata(&path).add_context("stat", &path)?;
    Ok(hash_values(&[identity.ino(), identity.ctime() as u64, identity.ctime_nsec() as u64]))
}

fn has_format_before(directory: &Path, version: u32) -> bool {
    let [path, ..] = list_control_paths(directory);
    let bytes = fs::read(path).unwrap_or_default();
    ControlRecord::<0>::decode(&bytes, IDENTITY_MAGIC).is_ok_and(|record| record.version < version)
}

/// Returns whether `directory` is a copy of one that a release without `location` has run on, and has not run since.
fn is_copy_without_location(directory: &Path) -> bool {
    let [_, path, _] = list_control_paths(directory);
    let is_unwritten = |metadata: fs::Metadata| {
        let times = metadata.modified().and_then(|modified| Ok((modified, metadata.created()?)));
        times.is_ok_and(|(modification_time, birth_time)| modification_time < birth_time + MAX_COPY_DURATION)
    };
    // The log of a directory that was only formatted has no segment.
    let has_segment = |names: Vec<String>| names.iter().any(|name| name.ends_with(".segment"));
    has_format_before(directory, FIRST_LOCATION_VERSION)
        && fs::metadata(&path).is_ok_and(is_unwritten)
        && list_file_names(&path.with_file_name("")).is_ok_and(has_segment)
}

impl LocationState {
    /// Compares `directory` with its `location`. No control file may have been opened, because an upgrade writes to it.
    pub fn read(directory: &Path) -> Result<Self> {
        // A container may have no machine id.
        let machine_hash = xxh3_64(fs::read(MACHINE_ID_PATH).unwrap_or_default().trim_ascii());
        // The upgrade ends the evidence, and this start may end before it records a location.
        if !directory.join(FILE_NAME).exists() && is_copy_without_location(directory) {
            ControlFile::create(&directory.join(FILE_NAME), MAGIC, MOVED_LOCATION)?;
        }
        let (has_moved, recorded) = detect_move(directory, machine_hash)?;
        // The upgrade changes the times of `identity`, and this start may end before it records them.
        if let Some(location) = recorded.filter(|_| !has_moved && has_format_before(directory, FORMAT_VERSION)) {
            let (files, [.., log_position, history_id]) = (read_control_files(directory)?, location);
            if !files[0].is_preallocated() {
                Claim { machine_hash, files, log_position, history_id, location }.write_location(directory, true)?;
            }
        }
        // A copy may be in the page cache alone.
        if has_moved || recorded.is_none() {
            sync_tree(directory)?;
        }
        Ok(Self {
            machine_hash,
            has_moved: has_moved.into(),
            recorded_log_position: recorded.map_or(0, |location| location[6]),
            history_id: Mutex::new(recorded.map(|location| location[7])),
            claim: Mutex::default(),
        })
    }
}

/// Also returns the record, if there is an intact one.
fn detect_move(directory: &Path, machine_hash: u64) -> Result<(bool, Option<Location>)> {
    let path = directory.join(FILE_NAME);
    if !path.exists() {
        return Ok((false, None));
    }
    let (files, own_file) = (read_control_files(directory)?, FileIdentity::read(&path, false)?);
    let recorded: Location = match ControlFile::open(&path, MAGIC) {
        Err(error) if error.is_corrupt() => return Ok((true, None)),
        result => result?.get_values(),
    };
    let claim = Claim { machine_hash, files, log_position: recorded[6], history_id: recorded[7], location: recorded };
    let mut current = claim.compute_location(directory, own_file, recorded[5] == 1)?;
    // Earlier releases recorded the change time of any `identity` that was not preallocated.
    if recorded[1] == hash_change_time(directory)? {
        current[1] = recorded[1];
    }
    Ok((if recorded[4] == 0 { recorded[..4] != current[..4] } else { recorded != current }, Some(recorded)))
}

impl Claim {
    /// `own_file` is the file that holds the result.
    fn compute_location(&self, directory: &Path, own_file: FileIdentity, is_marking: bool) -> Result<Location> {
        let [mut identity_hash, log_hash, outcomes_hash] =
            self.files.map(|file| if is_marking { FileIdentity { mark: 0, ..file } } else { file }.compute_hash());
        if self.files[0].mark == 0 && !is_marking {
            identity_hash = hash_change_time(directory)?;
        }
        let own_hash = own_file.compute_hash();
        let Self { machine_hash, log_position, history_id, .. } = *self;
        Ok([
            machine_hash,
            identity_hash,
            log_hash,
            outcomes_hash,
            own_hash,
            is_marking.into(),
            log_position,
            history_id,
        ])
    }

    /// Durably replaces `location`.
    fn write_location(&mut self, directory: &Path, is_marking: bool) -> Result<()> {
        let mut location = MOVED_LOCATION;
        ControlFile::create_with(&directory.join(FILE_NAME), MAGIC, |own_path| {
            location = self.compute_location(directory, FileIdentity::read(own_path, false)?, is_marking)?;
            Ok(location)
        })?;
        self.location = location;
        Ok(())
    }

    fn check_files(&self, directory: &Path) -> Result<()> {
        let path = directory.join(FILE_NAME);
        let bytes = match StorageFile::open_read_only(&path).and_then(|file| file.read_intact_bytes()) {
            Err(error) if error.is_corrupt() => Vec::new(),
            result => result?,
        };
        // A failed replacement may have left a newer record, which matches its own inode.
        let is_stale = |values: Location| {
            values != self.location
                && FileIdentity::read(&path, false).is_ok_and(|file| file.compute_hash() != values[4])
        };
        let is_restored = ControlRecord::decode(&bytes, MAGIC).is_ok_and(|record| is_stale(record.values));
        if is_restored || read_control_files(directory)? != self.files {
            return Err(StorageError::Overwritten { path: directory.to_owned() });
        }
        Ok(())
    }

    fn record_location(&mut self, directory: &Path) -> Result<()> {
        self.check_files(directory)?;
        self.write_location(directory, false)
    }
}

impl DataDirectory {
    /// Returns a hash that a restore in place or of the block device keeps, and that any other directory lacks.
    pub(crate) fn compute_identity_hash(&self) -> Result<u64> {
        let [path, ..] = list_control_paths(self.get_path());
        let (file, [low, high, executor_index, _]) = (FileIdentity::read(&path, false)?, self.get_identity_values());
        Ok(hash_values(&[low, high, executor_index, file.inode_number, file.birth_time_ns]))
    }

    /// Returns whether the directory was copied, restored or moved to another machine between the last
    /// [`DataDirectory::record_location`] and its opening. It is true if the record is corrupt. Without one it is
    /// true only for a copy of an earlier release's directory.
    pub fn has_moved(&self) -> bool {
        self.get_location_state().has_moved.load(Ordering::Relaxed)
    }

    /// Returns the highest position that the previous process has passed to [`DataDirectory::renew_location`]. A log that ends
    /// before it has lost synced records.
    pub fn get_recorded_log_position(&self) -> Ticket {
        self.get_location_state().recorded_log_position
    }

    /// Returns a hash that any directory of this executor at this path has.
    pub(crate) fn compute_path_hash(&self) -> u64 {
        let (path, [low, high, executor_index, _]) = (self.get_path(), self.get_identity_values());
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        hash_values(&[low, high, executor_index, xxh3_64(path.as_os_str().as_encoded_bytes())])
    }

    pub(crate) fn get_history_id(&self) -> Option<u64> {
        *self.get_location_state().history_id.lock()
    }

    /// It must precede [`DataDirectory::claim_location`].
    pub(crate) fn set_history_id(&self, history_id: u64) {
        *self.get_location_state().history_id.lock() = Some(history_id);
    }

    /// Makes this start and every later one count the directory as moved, until [`DataDirectory::record_location`]. It must precede
    /// [`DataDirectory::claim_location`].
    pub fn invalidate_location(&self) -> Result<()> {
        self.get_location_state().has_moved.store(true, Ordering::Relaxed);
        ControlFile::create(&self.get_path().join(FILE_NAME), MAGIC, MOVED_LOCATION)
    }

    /// Takes the present control files for this process's own, once it has opened the log and the store. A directory that
    /// [has moved](DataDirectory::has_moved) still counts as moved at every start until [`DataDirectory::record_location`].
    pub fn claim_location(&self) -> Result<()> {
        let (directory, state) = (self.get_path(), self.get_location_state());
        let (files, history_id) = (read_control_files(directory)?, self.get_history_id().unwrap_or(0));
        let mut claim =
            Claim { machine_hash: state.machine_hash, files, log_position: 0, history_id, location: MOVED_LOCATION };
        let has_moved = self.has_moved();
        // A crash while the files are marked must neither erase the sign of a copy in place nor create one.
        if has_moved {
            self.invalidate_location()?;
        } else if !files.iter().all(FileIdentity::is_preallocated) {
            claim.write_location(directory, true)?;
        }
        for (path, _) in list_control_paths(directory).iter().zip(files).filter(|(_, file)| !file.is_preallocated()) {
            let file = StorageFile::open_writable(path, 0)?;
            file.update_modification_time()?;
            file.try_preallocate(PREALLOCATED_BYTES)?;
        }
        claim.files = read_control_files(directory)?;
        if !has_moved {
            claim.write_location(directory, false)?;
        }
        *state.claim.lock() = Some(claim);
        Ok(())
    }

    /// Fails with [`StorageError::Overwritten`] if another process has replaced or overwritten a control file since
    /// [`DataDirectory::claim_location`]. It writes only after a change of metadata on a file system where that would
    /// count as a restore.
    pub fn check_location(&self) -> Result<()> {
        self.use_claim(|claim| {
            let uses_change_time = claim.location != MOVED_LOCATION && claim.files[0].mark == 0;
            match uses_change_time && hash_change_time(self.get_path())? != claim.location[1] {
                true => claim.record_location(self.get_path()),
                false => claim.check_files(self.get_path()),
            }
        })
    }

    /// Durably records the location that was claimed. If the directory has moved, the log must have synced the result of
    /// a completed recovery.
    pub fn record_location(&self) -> Result<()> {
        self.record_recovery();
        self.use_claim(|claim| claim.record_location(self.get_path()))
    }

    /// Makes every earlier backup count as one, even if it is restored in place, and records that the log is synced through
    /// at least `log_position`. A moved directory stays moved.
    pub fn renew_location(&self, log_position: Ticket) -> Result<()> {
        self.use_claim(|claim| {
            claim.log_position = claim.log_position.max(log_position);
            match claim.location {
                MOVED_LOCATION => claim.check_files(self.get_path()),
                _ => claim.record_location(self.get_path()),
            }
        })
    }

    fn use_claim(&self, action: impl FnOnce(&mut Claim) -> Result<()>) -> Result<()> {
        action(self.get_location_state().claim.lock().as_mut().expect("the location is claimed first"))
    }
}
