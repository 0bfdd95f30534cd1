//! The file of the blocks that a cold start has skipped, and that may still raise an alarm: the first and the last slot
//! of each range (8 bytes each), and a CRC-32.

use std::ops::RangeInclusive;

use quorate_types::Slot;

use crate::DataDirectory;
use crate::error::Result;

const FILE_NAME: &str = "skipped-blocks";
const ENTRY_BYTES: usize = 16;

impl DataDirectory {
    /// A missing or damaged file has none.
    pub fn read_skipped_blocks(&self) -> Result<Vec<RangeInclusive<Slot>>> {
        let decode =
            |entry: &[u8]| Some(Slot::from_le_bytes(*entry.first_chunk()?)..=Slot::from_le_bytes(*entry.last_chunk()?));
        Ok(self.read_optional_file(FILE_NAME)?.chunks_exact(ENTRY_BYTES).filter_map(decode).collect())
    }

    /// Replaces the file atomically and durably.
    pub fn write_skipped_blocks(&self, ranges: &[RangeInclusive<Slot>]) -> Result<()> {
        let slots = ranges.iter().flat_map(|range| [*range.start(), *range.end()]);
        self.write_optional_file(FILE_NAME, slots.flat_map(Slot::to_le_bytes))
    }
}
