//! A copy of the log's synced position in shared memory, which outlives the process and no restore of the disk reaches.
//!
//! A log that ends before that position has lost synced records, although nothing on the disk may show it: the device was
//! rolled back, a tool has written an earlier snapshot over the files, or the last write was erased. A reboot ends the witness.
//!
//! A start on a restored or replaced log begins another history, whose positions say nothing about the earlier one. The witness
//! therefore also has a history id, which `location` repeats.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use super::{Log, Ticket};
use crate::DataDirectory;
use crate::error::Result;

/// A write to it never waits for a device.
const SHARED_MEMORY_PATH: &str = "/dev/shm";

pub(super) struct Witness(File);

impl Witness {
    /// Opens or creates the file at `path`, and returns its position, and its history id if it has one.
    fn open(path: &str) -> io::Result<(Self, Ticket, Option<u64>)> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW)
            .open(path)?;
        if !is_own_file(&file.metadata()?) {
            return Err(io::Error::other("the file belongs to another user"));
        }
        let mut values = [[0; 8]; 2];
        let has_history_id = file.read_at(values.as_flattened_mut(), 0)? == size_of_val(&values);
        // This allocates the page, so no later write lacks space.
        file.write_all_at(&values[0], 0)?;
        let [position, history_id] = values.map(u64::from_le_bytes);
        Ok((Self(file), position, has_history_id.then_some(history_id)))
    }

    /// A failed write leaves an earlier position, which never makes an intact log look short.
    pub fn write_position(&self, position: Ticket) {
        _ = self.0.write_all_at(&position.to_le_bytes(), 0);
    }
}

impl DataDirectory {
    /// Returns whether this executor has ended a recovery at this path since the machine's start, on any directory. A
    /// directory of a release without a witness is then a restored one.
    pub fn has_recovered_at_path(&self) -> bool {
        let metadata = std::fs::symlink_metadata(self.get_recovery_marker_path());
        metadata.is_ok_and(|metadata| is_own_file(&metadata))
    }

    /// [`Log::start_witness`] has already reported that shared memory is not writable.
    pub(crate) fn record_recovery(&self) {
        _ = File::create_new(self.get_recovery_marker_path());
    }

    fn get_recovery_marker_path(&self) -> String {
        format!("{SHARED_MEMORY_PATH}/quorate-{:016x}", self.compute_path_hash())
    }
}

fn is_own_file(metadata: &Metadata) -> bool {
    // SAFETY: the call takes no argument, and cannot fail.
    metadata.uid() == unsafe { libc::geteuid() }
}

impl Log {
    /// Records each synced position from now on, before anybody learns of the sync. It must precede the first append.
    ///
    /// The directory [has moved](crate::DataDirectory::has_moved) if an earlier process has synced more than the log holds.
    /// The positions of a log that `is_replaced` start again, so nothing is compared then.
    pub fn start_witness(&self, is_replaced: bool) -> Result<()> {
        let path = format!("{SHARED_MEMORY_PATH}/quorate-{:016x}", self.directory.compute_identity_hash()?);
        let (witness, witnessed_position, witnessed_id) = match Witness::open(&path) {
            Ok(opened) => opened,
            Err(error) => {
                tracing::warn!(path, "cannot keep the log's position, so a rollback may go undetected: {error}");
                return Ok(());
            }
        };
        let position = self.get_synced_ticket();
        let recorded_id = self.directory.get_history_id();
        let is_other_history = witnessed_id.zip(recorded_id).is_some_and(|(witnessed, recorded)| witnessed != recorded);
        if !is_replaced && position < witnessed_position || is_other_history && !self.directory.has_moved() {
            tracing::warn!(
                position,
                witnessed_position,
                "the log has lost synced records, as after a restore; a cold start now needs every executor"
            );
            self.directory.invalidate_location()?;
        }
        let is_new_history = is_replaced || self.directory.has_moved();
        let history_id = if is_new_history { rand::random() } else { witnessed_id.or(recorded_id).unwrap_or(0) };
        self.directory.set_history_id(history_id);
        _ = witness.0.write_all_at([position, history_id].map(u64::to_le_bytes).as_flattened(), 0);
        _ = self.shared.witness.set(witness);
        Ok(())
    }
}
