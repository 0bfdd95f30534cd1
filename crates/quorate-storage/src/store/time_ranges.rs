//! The earliest and the latest time in each full segment, by which a scan of a period skips the other segments. Times
//! do not ascend with sequence numbers, because a recovery appends its peers' older outcomes.
//!
//! The file has one entry per segment: both times (8 bytes each) and a CRC-32 that starts from the segment's number. It
//! is never synced, since a segment without a valid entry is only scanned needlessly.

use bytes::{Buf, BufMut};
use quorate_types::Outcome;

use super::segment::Layout;
use crate::control::{verify_checksum, write_checksum};
use crate::error::Result;
use crate::file::StorageFile;

const FILE_NAME: &str = "times";
const ENTRY_BYTES: u64 = 20;

/// Both bounds are inclusive. The default is empty.
#[derive(Clone, Copy)]
pub(super) struct TimeRange {
    pub first_ms: u64,
    pub last_ms: u64,
}

impl Default for TimeRange {
    fn default() -> Self {
        Self { first_ms: u64::MAX, last_ms: 0 }
    }
}

impl TimeRange {
    pub const UNBOUNDED: Self = Self { first_ms: 0, last_ms: u64::MAX };

    pub fn add_outcome(&mut self, outcome: &Outcome) {
        if let Some(time_ms) = outcome.details.time_ms {
            (self.first_ms, self.last_ms) = (self.first_ms.min(time_ms.get()), self.last_ms.max(time_ms.get()));
        }
    }
}

pub(super) struct TimeRangeFile(StorageFile);

impl TimeRangeFile {
    /// Durably removes the entries from `segment_count` on, whose segments will be written anew.
    pub fn open(layout: &Layout, segment_count: u64) -> Result<Self> {
        let file = StorageFile::open_or_create(&layout.directory.join(FILE_NAME))?;
        if file.get_length()? > segment_count * ENTRY_BYTES {
            file.truncate(segment_count * ENTRY_BYTES)?;
            file.sync()?;
        }
        Ok(Self(file))
    }

    pub fn write_range(&self, segment_number: u64, range: TimeRange) -> Result<()> {
        let mut entry = [0; ENTRY_BYTES as usize];
        let mut output = &mut entry[..];
        output.put_u64_le(range.first_ms);
        output.put_u64_le(range.last_ms);
        write_checksum(&mut entry, segment_number);
        self.0.write_at(&entry, segment_number * ENTRY_BYTES)
    }

    pub fn find_range(&self, segment_number: u64) -> Option<TimeRange> {
        let mut entry = [0; ENTRY_BYTES as usize];
        self.0.read_at(&mut entry, segment_number * ENTRY_BYTES).ok()?;
        let mut input = verify_checksum(&entry, segment_number).ok()?;
        Some(TimeRange { first_ms: input.get_u64_le(), last_ms: input.get_u64_le() })
    }
}
