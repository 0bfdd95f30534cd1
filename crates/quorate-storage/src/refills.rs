//! The file of the periods whose outcomes were copied from the peers after a loss: each one's start and end in Unix
//! milliseconds (8 bytes each), and a CRC-32.

use std::ops::Range;

use crate::DataDirectory;
use crate::control::{verify_checksum, write_checksum};
use crate::error::Result;
use crate::file::StorageFile;

const FILE_NAME: &str = "refills";
const ENTRY_BYTES: usize = 16;

impl DataDirectory {
    /// A missing file has none. Returns `None` if the file is damaged.
    pub fn read_refilled_periods(&self) -> Result<Option<Vec<Range<u64>>>> {
        let path = self.get_path().join(FILE_NAME);
        if !path.exists() {
            return Ok(Some(Vec::new()));
        }
        let bytes = StorageFile::open_read_only(&path)?.read_intact_bytes()?;
        let decode =
            |entry: &[u8]| Some(u64::from_le_bytes(*entry.first_chunk()?)..u64::from_le_bytes(*entry.last_chunk()?));
        Ok(verify_checksum(&bytes, 0).ok().and_then(|entries| entries.chunks(ENTRY_BYTES).map(decode).collect()))
    }

    /// Replaces the file atomically and durably.
    pub fn write_refilled_periods(&self, periods_ms: &[Range<u64>]) -> Result<()> {
        let entries = periods_ms.iter().flat_map(|period| [period.start, period.end]).flat_map(u64::to_le_bytes);
        let mut bytes: Vec<u8> = entries.chain([0; 4]).collect();
        write_checksum(&mut bytes, 0);
        let path = self.get_path().join(FILE_NAME);
        let file = StorageFile::create_temporary(&path)?;
        file.write_at(&bytes, 0)?;
        file.publish(&path)
    }
}
