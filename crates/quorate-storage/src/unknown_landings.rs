//! The file of the landings that may still raise an alarm: each one's key (16 bytes) and slot (8), and a CRC-32.

use quorate_types::{IntentKey, Slot};

use crate::DataDirectory;
use crate::error::Result;

const FILE_NAME: &str = "unknown-landings";
const ENTRY_BYTES: usize = 24;

impl DataDirectory {
    /// A missing or damaged file has none.
    pub fn read_unknown_landings(&self) -> Result<Vec<(IntentKey, Slot)>> {
        let decode = |entry: &[u8]| Some((IntentKey(*entry.first_chunk()?), Slot::from_le_bytes(*entry.last_chunk()?)));
        Ok(self.read_optional_file(FILE_NAME)?.chunks_exact(ENTRY_BYTES).filter_map(decode).collect())
    }

    /// Replaces the file atomically and durably.
    pub fn write_unknown_landings(&self, landings: &[(IntentKey, Slot)]) -> Result<()> {
        let entries = landings.iter().flat_map(|(key, slot)| key.0.into_iter().chain(slot.to_le_bytes()));
        self.write_optional_file(FILE_NAME, entries)
    }
}
