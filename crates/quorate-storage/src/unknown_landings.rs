//! The file of the landings that may still raise an alarm. It is overwritten in place, so a full disk can store them.
//!
//! It holds two copies, [`COPY_BYTES`] apart. A copy is the number of landings (4 bytes), each one's key (16) and slot (8),
//! and a CRC-32. The first intact copy counts.

use quorate_types::{IntentKey, Slot};

use crate::DataDirectory;
use crate::control::{verify_checksum, write_checksum};
use crate::error::Result;
use crate::file::{StorageFile, remove_file, sync_parent};
use crate::log::frame::BLOCK_BYTES;

/// The file holds at most this many landings.
pub const MAX_UNKNOWN_LANDING_COUNT: usize = 16_384;

const FILE_NAME: &str = "pending-landings";
/// The file of earlier releases, which has only the entries and a CRC-32.
const LEGACY_FILE_NAME: &str = "unknown-landings";
const COUNT_BYTES: usize = 4;
const ENTRY_BYTES: usize = 24;
const COPY_BYTES: usize = compute_copy_bytes(MAX_UNKNOWN_LANDING_COUNT).next_multiple_of(BLOCK_BYTES);
const COPY_OFFSETS: [u64; 2] = [0, COPY_BYTES as u64];

const fn compute_copy_bytes(landing_count: usize) -> usize {
    COUNT_BYTES + landing_count * ENTRY_BYTES + 4
}

/// Returns the entries of the copy at `offset`, or `None` if it is torn, damaged or missing.
fn read_copy(file: &StorageFile, offset: u64) -> Result<Option<Vec<u8>>> {
    let mut count_bytes = [0; COUNT_BYTES];
    let result = file.read_at(&mut count_bytes, offset).and_then(|()| {
        let landing_count = (u32::from_le_bytes(count_bytes) as usize).min(MAX_UNKNOWN_LANDING_COUNT);
        let mut bytes = vec![0; compute_copy_bytes(landing_count)];
        file.read_at(&mut bytes, offset).map(|()| bytes)
    });
    match result {
        Err(error) if error.is_corrupt() => Ok(None),
        result => Ok(verify_checksum(&result?, 0).ok().map(|content| content[COUNT_BYTES..].to_vec())),
    }
}

impl DataDirectory {
    /// A missing or damaged file has none.
    pub fn read_unknown_landings(&self) -> Result<Vec<(IntentKey, Slot)>> {
        let (path, mut entries) = (self.get_path().join(FILE_NAME), self.read_optional_file(LEGACY_FILE_NAME)?);
        if entries.is_empty() && path.exists() {
            let file = StorageFile::open_read_only(&path)?;
            entries = read_copy(&file, COPY_OFFSETS[0])?.or(read_copy(&file, COPY_OFFSETS[1])?).unwrap_or_default();
        }
        let decode = |entry: &[u8]| Some((IntentKey(*entry.first_chunk()?), Slot::from_le_bytes(*entry.last_chunk()?)));
        Ok(entries.chunks_exact(ENTRY_BYTES).filter_map(decode).collect())
    }

    /// Allocates the space of every later [`DataDirectory::write_unknown_landings`].
    pub fn reserve_unknown_landings(&self) -> Result<()> {
        self.open_unknown_landings().map(drop)
    }

    /// Replaces the stored landings atomically and durably, with the first [`MAX_UNKNOWN_LANDING_COUNT`] of `landings`.
    pub fn write_unknown_landings(&self, landings: &[(IntentKey, Slot)]) -> Result<()> {
        let landings = &landings[..landings.len().min(MAX_UNKNOWN_LANDING_COUNT)];
        let entries = landings.iter().flat_map(|(key, slot)| key.0.into_iter().chain(slot.to_le_bytes()));
        let mut bytes = Vec::from_iter((landings.len() as u32).to_le_bytes().into_iter().chain(entries).chain([0; 4]));
        write_checksum(&mut bytes, 0);
        let (file, mut offsets) = (self.open_unknown_landings()?, COPY_OFFSETS);
        // The copy that counts is overwritten last.
        if read_copy(&file, offsets[0])?.is_some() {
            offsets.reverse();
        }
        offsets.into_iter().try_for_each(|offset| file.write_paced_at(&bytes, offset).and_then(|()| file.sync()))?;
        let legacy_path = self.get_path().join(LEGACY_FILE_NAME);
        if legacy_path.exists() {
            remove_file(&legacy_path)?;
            sync_parent(&legacy_path)?;
        }
        Ok(())
    }

    /// Creates the file if it is missing, and fills it with zeros up to its full length.
    fn open_unknown_landings(&self) -> Result<StorageFile> {
        let path = self.get_path().join(FILE_NAME);
        let file = StorageFile::open_or_create(&path)?;
        let length = file.get_length()?;
        let zeros = vec![0; (2 * COPY_BYTES).saturating_sub(length as usize)];
        if !zeros.is_empty() {
            sync_parent(&path)?;
            file.write_at(&zeros, length)?;
            file.sync()?;
        }
        Ok(file)
    }
}
