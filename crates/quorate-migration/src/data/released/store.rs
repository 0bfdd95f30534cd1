//! The segments of a released outcome store. Its indexes and digests are not needed.
//!
//! A segment starts with its magic, the number of records that the retention dropped (4 bytes), and a CRC-32 that starts
//! from the segment's number. If only some were dropped, a bitmap of the others follows, with such a CRC-32 too. A
//! record is an outcome and a CRC-32 that starts from its sequence number.

use std::path::Path;

use bytes::Buf;

use super::files::{list_segment_numbers, read_control_file, read_intact_bytes, verify_checksum};
use super::outcome::{ENCODED_BYTES, FORMAT_1_BYTES, ReleasedOutcome};

const DEFAULT_SEGMENT_CAPACITY: u64 = 1 << 18;
const HEADER_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 4;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct StoreCounts {
    /// The sequence number after the last one that is synced or intact.
    pub end_sequence: u64,
    /// The synced records that are unreadable.
    pub damaged_count: u64,
}

/// Passes every intact outcome of the store in `directory` to `add_outcome`.
pub fn read_store(
    directory: &Path,
    mut add_outcome: impl FnMut(ReleasedOutcome) -> anyhow::Result<()>,
) -> anyhow::Result<StoreCounts> {
    let control = read_control_file(&directory.join("control"), *b"QROS")?;
    let [synced_count, capacity] = control.map_or([0; 2], |file| file.values);
    let capacity = if capacity == 0 { DEFAULT_SEGMENT_CAPACITY } else { capacity };
    // A segment is created only after the previous one is synced.
    let last_number = list_segment_numbers(directory)?.last().copied().unwrap_or(0);
    let synced_count = synced_count.max(last_number * capacity);
    let mut counts = StoreCounts { end_sequence: synced_count, damaged_count: 0 };
    for number in 0..synced_count.div_ceil(capacity).max(last_number + 1) {
        let bytes = read_intact_bytes(&directory.join(format!("{number:010}.segment")))?;
        let layout = SegmentLayout::decode(&bytes, number, capacity).unwrap_or(SegmentLayout::DENSE);
        let mut records = bytes.get(layout.records_offset..).unwrap_or_default().chunks_exact(layout.record_bytes);
        for sequence in (0..capacity).filter(|&index| layout.has_record(index)).map(|index| number * capacity + index) {
            match records.next().and_then(|record| ReleasedOutcome::decode(verify_checksum(record, sequence)?)) {
                Some(outcome) => {
                    counts.end_sequence = counts.end_sequence.max(sequence + 1);
                    add_outcome(outcome)?;
                }
                None => counts.damaged_count += u64::from(sequence < synced_count),
            }
        }
    }
    Ok(counts)
}

struct SegmentLayout<'a> {
    record_bytes: usize,
    records_offset: usize,
    /// Bit `i % 8` of byte `i / 8` stands for record `i`. `None` stands for all records.
    bitmap: Option<&'a [u8]>,
}

impl<'a> SegmentLayout<'a> {
    /// The guess for a damaged header. A record verifies only at its own offset, so a wrong guess yields no outcome.
    const DENSE: Self =
        Self { record_bytes: ENCODED_BYTES + CHECKSUM_BYTES, records_offset: HEADER_BYTES, bitmap: None };

    fn decode(bytes: &'a [u8], number: u64, capacity: u64) -> Option<Self> {
        let (magic, mut header) = verify_checksum(bytes.get(..HEADER_BYTES)?, number)?.split_first_chunk()?;
        let dense = match magic {
            b"QRSG" => Self { record_bytes: FORMAT_1_BYTES + CHECKSUM_BYTES, ..Self::DENSE },
            b"QRS2" => Self::DENSE,
            _ => return None,
        };
        Some(match u64::from(header.get_u32_le()) {
            0 => dense,
            dropped_count if dropped_count == capacity => Self { bitmap: Some(&[]), ..dense },
            _ => {
                let records_offset = HEADER_BYTES + capacity as usize / 8 + CHECKSUM_BYTES;
                let bitmap = verify_checksum(bytes.get(HEADER_BYTES..records_offset)?, number)?;
                Self { records_offset, bitmap: Some(bitmap), ..dense }
            }
        })
    }

    fn has_record(&self, index: u64) -> bool {
        self.bitmap.is_none_or(|bytes| bytes.get(index as usize / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1))
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::IntentKey;

    use super::*;

    /// Release 0.1.0 wrote 600 outcomes there in segments of 256. The retention has dropped the odd ones of the first.
    const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format_1_store");

    fn read_keys(directory: &Path) -> (Vec<IntentKey>, StoreCounts) {
        let mut keys = Vec::new();
        let add_outcome = |outcome: ReleasedOutcome| {
            keys.push(outcome.key);
            Ok(())
        };
        let counts = read_store(directory, add_outcome).unwrap();
        (keys, counts)
    }

    #[test]
    fn sparse_full_and_partial_segments_yield_every_retained_outcome_or_count_it_as_damaged() {
        // A segment, the length to which it is cut, and the sequence numbers that it then lacks.
        let cases =
            [(2, u64::MAX, 0..0), (1, 0, 256..512), (1, 12 + 108 * 255, 511..512), (2, 12 + 108 * 80 + 5, 592..600)];
        for (number, length, lost) in cases {
            let directory = tempfile::tempdir().unwrap();
            for entry in std::fs::read_dir(DIRECTORY).unwrap().map(Result::unwrap) {
                let mut bytes = std::fs::read(entry.path()).unwrap();
                if entry.file_name() == *format!("{number:010}.segment") {
                    bytes.truncate(length as usize);
                }
                std::fs::write(directory.path().join(entry.file_name()), bytes).unwrap();
            }
            let sequences =
                (0..600).filter(|sequence| (sequence % 2 == 0 || *sequence >= 256) && !lost.contains(sequence));
            let keys =
                sequences.map(|sequence: u64| IntentKey::from_intent_id(&format!("preloaded-{sequence}"))).collect();
            let counts = StoreCounts { end_sequence: 600, damaged_count: lost.end - lost.start };
            assert_eq!(read_keys(directory.path()), (keys, counts), "lost={lost:?}");
        }
    }
}
