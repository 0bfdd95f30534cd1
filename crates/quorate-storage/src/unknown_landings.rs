//! The file of the landings that may still raise an alarm: each one's key (16 bytes) and slot (8), and a CRC-32.

use quorate_types::{IntentKey, Slot};

use crate::DataDirectory;
use crate::control::{verify_checksum, write_checksum};
use crate::error::Result;
use crate::file::StorageFile;

const FILE_NAME: &str = "unknown-landings";
const ENTRY_BYTES: usize = 24;

impl DataDirectory {
    /// A missing or damaged file has none.
    pub fn read_unknown_landings(&self) -> Result<Vec<(IntentKey, Slot)>> {
        let path = self.get_path().join(FILE_NAME);
        let bytes = if path.exists() { StorageFile::open_read_only(&path)?.read_intact_bytes()? } else { Vec::new() };
        let entries = verify_checksum(&bytes, 0).unwrap_or_default().chunks_exact(ENTRY_BYTES);
        let decode = |entry: &[u8]| Some((IntentKey(*entry.first_chunk()?), Slot::from_le_bytes(*entry.last_chunk()?)));
        Ok(entries.filter_map(decode).collect())
    }

    /// Replaces the file atomically and durably.
    pub fn write_unknown_landings(&self, landings: &[(IntentKey, Slot)]) -> Result<()> {
        let entries = landings.iter().flat_map(|(key, slot)| key.0.into_iter().chain(slot.to_le_bytes()));
        let mut bytes: Vec<u8> = entries.chain([0; 4]).collect();
        write_checksum(&mut bytes, 0);
        let path = self.get_path().join(FILE_NAME);
        let file = StorageFile::create_temporary(&path)?;
        file.write_paced_at(&bytes, 0)?;
        file.publish(&path)
    }
}
