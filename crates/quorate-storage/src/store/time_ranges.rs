//! The earliest and the latest time in a full segment, by which a scan of a period skips the other segments. Times do
//! not ascend with sequence numbers, because a recovery appends its peers' older outcomes.

use bytes::Buf;
use quorate_types::Outcome;

use super::segment::Layout;
use crate::control::verify_checksum;
use crate::file::StorageFile;

/// Stores without a manifest kept the ranges here: both times (8 bytes each) and a CRC-32 that starts from the segment's
/// number.
const LEGACY_FILE_NAME: &str = "times";
const LEGACY_ENTRY_BYTES: u64 = 20;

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
            *self = self.merge(Self { first_ms: time_ms.get(), last_ms: time_ms.get() });
        }
    }

    pub fn merge(self, other: Self) -> Self {
        Self { first_ms: self.first_ms.min(other.first_ms), last_ms: self.last_ms.max(other.last_ms) }
    }

    pub fn is_empty(&self) -> bool {
        self.first_ms > self.last_ms
    }
}

/// Returns the range that an earlier release has stored, which includes the outcomes that it has dropped since.
pub(super) fn find_legacy_range(layout: &Layout, segment_number: u64) -> Option<TimeRange> {
    let file = StorageFile::open_read_only(&layout.directory.join(LEGACY_FILE_NAME)).ok()?;
    let mut entry = [0; LEGACY_ENTRY_BYTES as usize];
    file.read_at(&mut entry, segment_number * LEGACY_ENTRY_BYTES).ok()?;
    let mut input = verify_checksum(&entry, segment_number).ok()?;
    Some(TimeRange { first_ms: input.get_u64_le(), last_ms: input.get_u64_le() })
}
