//! A copy of the log's synced position in shared memory, which outlives the process and no restore of the disk reaches.
//!
//! A log that ends before that position has lost synced records, although nothing on the disk may show it: the device was
//! rolled back, a tool has written an earlier snapshot over the files, or the last write was erased. A reboot ends the witness.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use super::{Log, Ticket};
use crate::error::Result;

/// A write to it never waits for a device.
const SHARED_MEMORY_PATH: &str = "/dev/shm";

pub(super) struct Witness(File);

impl Witness {
    /// Opens or creates the file at `path`, and returns its position.
    fn open(path: &str) -> io::Result<(Self, Ticket)> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW)
            .open(path)?;
        // SAFETY: the call takes no argument, and cannot fail.
        if file.metadata()?.uid() != unsafe { libc::geteuid() } {
            return Err(io::Error::other("the file belongs to another user"));
        }
        let mut bytes = [0; 8];
        file.read_at(&mut bytes, 0)?;
        // This allocates the page, so no later write lacks space.
        file.write_all_at(&bytes, 0)?;
        Ok((Self(file), Ticket::from_le_bytes(bytes)))
    }

    /// A failed write leaves an earlier position, which never makes an intact log look short.
    pub fn write_position(&self, position: Ticket) {
        _ = self.0.write_all_at(&position.to_le_bytes(), 0);
    }
}

impl Log {
    /// Records each synced position from now on, before anybody learns of the sync. It must precede the first append.
    ///
    /// The directory [has moved](crate::DataDirectory::has_moved) if an earlier process has synced more than the log holds.
    /// The positions of a log that `is_replaced` start again, so nothing is compared then.
    pub fn start_witness(&self, is_replaced: bool) -> Result<()> {
        let path = format!("{SHARED_MEMORY_PATH}/quorate-{:016x}", self.directory.compute_identity_hash()?);
        let (witness, witnessed_position) = match Witness::open(&path) {
            Ok(opened) => opened,
            Err(error) => {
                tracing::warn!(path, "cannot keep the log's position, so a rollback may go undetected: {error}");
                return Ok(());
            }
        };
        let position = self.get_synced_ticket();
        if !is_replaced && position < witnessed_position {
            tracing::warn!(
                position,
                witnessed_position,
                "the log has lost synced records, as after a restore; a cold start now needs every executor"
            );
            self.directory.invalidate_location()?;
        }
        witness.write_position(position);
        _ = self.shared.witness.set(witness);
        Ok(())
    }
}
