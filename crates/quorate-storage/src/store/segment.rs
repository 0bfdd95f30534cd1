//! Segment files: the outcomes in sequence order, as [records](super::record), followed by their request data.
//!
//! Segment `n` covers the sequence numbers from `n * capacity`. The last segment has a hole for its future records. A full
//! segment never changes, except that retention, a repair or a completion replaces it. A sparse segment lacks some records,
//! and has a bitmap of the others in front of them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;

use bytes::{Buf, BufMut};
use quorate_types::Outcome;

use super::output::{FileOutput, Pace};
use super::record::{RECORD_BYTES, RecordEncoder, VerifiedRecord};
use super::segment_salvage::{FindHashes, salvage_sparse_segment};
use crate::control::{verify_checksum, write_checksum};
use crate::error::{DecodeError, Result};
use crate::file::StorageFile;

/// It aligns the records of a dense segment.
pub const SEGMENT_HEADER_BYTES: usize = RECORD_BYTES;
const SEGMENT_MAGIC: [u8; 4] = *b"QRS3";
/// Long reads go in pieces of this many records.
const READ_RECORD_COUNT: usize = 2048;

/// Returns the magic, the number of records that retention dropped, zeros, and a CRC-32 that starts from `segment_number`.
pub fn encode_segment_header(dropped_count: u32, segment_number: u64) -> [u8; SEGMENT_HEADER_BYTES] {
    let mut bytes = [0; SEGMENT_HEADER_BYTES];
    let mut output = &mut bytes[..];
    output.put_slice(&SEGMENT_MAGIC);
    output.put_u32_le(dropped_count);
    write_checksum(&mut bytes, segment_number);
    bytes
}

/// Returns the number of dropped records.
pub fn decode_segment_header(bytes: &[u8], segment_number: u64) -> Result<u32, DecodeError> {
    let mut input = verify_checksum(bytes.get(..SEGMENT_HEADER_BYTES).ok_or(DecodeError::Truncated)?, segment_number)?;
    let (magic, dropped_count) = (input.get_u32(), input.get_u32_le());
    DecodeError::check_equal("magic", u32::from_be_bytes(SEGMENT_MAGIC).into(), magic.into())?;
    Ok(dropped_count)
}

#[derive(Clone, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly every record is intact")]
pub(super) enum Record {
    Intact(Outcome),
    Dropped,
    /// It is written as zeros, which fail the checksum.
    Damaged,
}

/// Atomically replaces a segment with one that holds `records` from its first index on. Returns the dropped count.
pub(super) fn write_segment(layout: &Layout, number: u64, records: &[Record], pace: Pace) -> Result<u32> {
    let path = layout.get_segment_path(number);
    let file = StorageFile::create_temporary(&path)?;
    let mut output = FileOutput::new(&file, 0, pace);
    let dropped_count = records.iter().filter(|record| matches!(record, Record::Dropped)).count();
    output.write(&encode_segment_header(dropped_count as u32, number))?;
    let retained = RetainedSet::from_records(records, |record| !matches!(record, Record::Dropped));
    if let RetainedSet::Bitmap(mut bitmap) = retained {
        bitmap.resize(layout.get_bitmap_bytes(), 0);
        write_checksum(&mut bitmap, number);
        output.write(&bitmap)?;
    }
    let data_offset = layout.get_data_offset(dropped_count as u32);
    let mut data_output = FileOutput::new(&file, data_offset, pace);
    let mut encoder = RecordEncoder { data_offset, ..RecordEncoder::default() };
    for (sequence, record) in (number * layout.segment_capacity..).zip(records) {
        match record {
            Record::Intact(outcome) => encoder.add_outcome(sequence, outcome),
            Record::Damaged => encoder.records.extend([0; RECORD_BYTES]),
            Record::Dropped => continue,
        }
        output.write(&encoder.records)?;
        data_output.write(&encoder.request_data)?;
        encoder.clear_written_data();
    }
    output.finish()?;
    data_output.finish()?;
    file.publish(&path).map(|()| dropped_count as u32)
}

/// Returns one record for each index of a full segment. Those that the file lacks count as damaged.
pub(super) fn salvage_segment(layout: &Layout, number: u64, find_hashes: FindHashes) -> Result<Vec<Record>> {
    let mut records = salvage_stored_records(layout, number, find_hashes)?;
    records.resize(layout.segment_capacity as usize, Record::Damaged);
    Ok(records)
}

/// Returns the records of a segment up to the last one that it has.
pub(super) fn salvage_stored_records(layout: &Layout, number: u64, find_hashes: FindHashes) -> Result<Vec<Record>> {
    let path = layout.get_segment_path(number);
    let bytes = match StorageFile::open_read_only(&path) {
        Err(error) if error.is_corrupt() => return Ok(Vec::new()),
        result => result?.read_intact_bytes()?,
    };
    match SegmentReader::open(layout, number) {
        Err(error) if error.is_corrupt() => {
            // A record verifies only at its own offset, so a wrong guess of the layout yields no wrong outcome.
            let dense = decode_records(layout, number, &bytes, &RetainedSet::All);
            let sparse = salvage_sparse_segment(layout, number, &bytes, find_hashes)?;
            let count_intact = |records: &[Record]| records.iter().filter(|r| matches!(r, Record::Intact(_))).count();
            Ok(if count_intact(&sparse) > count_intact(&dense) { sparse } else { dense })
        }
        result => Ok(decode_records(layout, number, &bytes, &result?.retained)),
    }
}

/// `bytes` is the whole file.
fn decode_records(layout: &Layout, number: u64, bytes: &[u8], retained: &RetainedSet) -> Vec<Record> {
    let (capacity, is_dense) = (layout.segment_capacity as usize, matches!(retained, RetainedSet::All));
    let offset = SEGMENT_HEADER_BYTES + if is_dense { 0 } else { layout.get_bitmap_bytes() };
    let stored = bytes.get(offset..).unwrap_or_default().as_chunks::<RECORD_BYTES>().0;
    let last_index = || stored[..stored.len().min(capacity)].iter().rposition(|record| *record != [0; RECORD_BYTES]);
    let length = if is_dense { last_index().map_or(0, |index| index + 1) } else { capacity };
    let mut stored = stored.iter();
    let decode_record = |(sequence, index)| {
        if !retained.contains(index) {
            return Record::Dropped;
        }
        let record = stored.next().and_then(|record| VerifiedRecord::decode(record, sequence).ok());
        record.and_then(|record| record.to_outcome(bytes, 0).ok()).map_or(Record::Damaged, Record::Intact)
    };
    (number * layout.segment_capacity..).zip(0..length).map(decode_record).collect()
}

pub(super) fn list_damaged_sequences(layout: &Layout, number: u64, records: &[Record]) -> BTreeSet<u64> {
    let numbered_records = (number * layout.segment_capacity..).zip(records);
    numbered_records.filter(|(_, record)| matches!(record, Record::Damaged)).map(|(sequence, _)| sequence).collect()
}

/// Verifies the header and the length of a full segment, and returns its number of dropped records.
pub(super) fn verify_full_segment(layout: &Layout, number: u64) -> Result<u32> {
    let reader = SegmentReader::open(layout, number)?;
    if let Some(index) = (0..layout.segment_capacity as usize).rfind(|&index| reader.retained.contains(index)) {
        let mut record = [0; RECORD_BYTES];
        reader.file.read_at(&mut record, layout.get_data_offset(reader.dropped_count) - RECORD_BYTES as u64)?;
        if let Ok(record) = VerifiedRecord::decode(&record, reader.first_sequence + index as u64) {
            reader.file.read_at(&mut [0], record.data_range.end as u64 - 1)?;
        }
    }
    Ok(reader.dropped_count)
}

/// Where the store's files are, and how sequence numbers map to them.
#[derive(Clone)]
pub(super) struct Layout {
    pub directory: PathBuf,
    /// Outcomes per segment, a power of two.
    pub segment_capacity: u64,
}

impl Layout {
    pub fn get_segment_path(&self, segment_number: u64) -> PathBuf {
        self.directory.join(format!("{segment_number:010}.segment"))
    }

    pub fn get_run_path(&self, segments: &Range<u64>) -> PathBuf {
        self.directory.join(format!("{:010}-{:010}.index", segments.start, segments.end))
    }

    pub fn parse_segment_name(file_name: &str) -> Option<u64> {
        file_name.strip_suffix(".segment")?.parse().ok()
    }

    pub fn parse_run_name(file_name: &str) -> Option<Range<u64>> {
        let (start, end) = file_name.strip_suffix(".index")?.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?)
    }

    /// Returns the segment number of `sequence` and its index in that segment.
    pub fn split_sequence(&self, sequence: u64) -> (u64, usize) {
        (sequence >> self.segment_capacity.trailing_zeros(), (sequence & (self.segment_capacity - 1)) as usize)
    }

    /// Returns the length of a sparse segment's bitmap with its checksum.
    pub fn get_bitmap_bytes(&self) -> usize {
        self.segment_capacity as usize / 8 + 4
    }

    /// Returns the offset at which the request data begins.
    pub fn get_data_offset(&self, dropped_count: u32) -> u64 {
        let record_count = self.segment_capacity - u64::from(dropped_count);
        let bitmap_bytes = if dropped_count > 0 && record_count > 0 { self.get_bitmap_bytes() } else { 0 };
        Self::get_record_offset(record_count as usize) + bitmap_bytes as u64
    }

    /// Returns the offset of record `index` in a segment without dropped records.
    pub fn get_record_offset(index: usize) -> u64 {
        (SEGMENT_HEADER_BYTES + index * RECORD_BYTES) as u64
    }
}

/// The records of a segment that retention has kept.
pub(super) enum RetainedSet {
    All,
    None,
    /// Bit `i % 8` of byte `i / 8` stands for record `i`.
    Bitmap(Vec<u8>),
}

impl RetainedSet {
    pub fn from_records(records: &[Record], is_included: impl Fn(&Record) -> bool) -> Self {
        match records.iter().filter(|record| is_included(record)).count() {
            0 => Self::None,
            count if count == records.len() => Self::All,
            _ => {
                let to_byte =
                    |chunk: &[Record]| chunk.iter().rfold(0, |byte, record| byte << 1 | u8::from(is_included(record)));
                Self::Bitmap(records.chunks(8).map(to_byte).collect())
            }
        }
    }

    pub fn contains(&self, index: usize) -> bool {
        match self {
            Self::All => true,
            Self::None => false,
            Self::Bitmap(bytes) => bytes[index / 8] >> (index % 8) & 1 == 1,
        }
    }

    fn count_before(&self, index: usize) -> usize {
        match self {
            Self::All => index,
            Self::None => 0,
            Self::Bitmap(bytes) => {
                let whole_byte_count: u32 = bytes[..index / 8].iter().map(|byte| byte.count_ones()).sum();
                whole_byte_count as usize + (index / 8 * 8..index).filter(|&bit| self.contains(bit)).count()
            }
        }
    }
}

pub(super) struct SegmentReader {
    pub file: StorageFile,
    pub segment_number: u64,
    pub dropped_count: u32,
    pub retained: RetainedSet,
    first_sequence: u64,
    records_offset: u64,
}

impl SegmentReader {
    pub fn open(layout: &Layout, segment_number: u64) -> Result<Self> {
        let path = layout.get_segment_path(segment_number);
        let file = StorageFile::open_read_only(&path)?;
        let mut header = [0; SEGMENT_HEADER_BYTES];
        file.read_at(&mut header, 0)?;
        let dropped_count = decode_segment_header(&header, segment_number)
            .and_then(|count| {
                DecodeError::check_range("dropped count", count.into(), layout.segment_capacity).map(|()| count)
            })
            .map_err(|cause| cause.into_corrupt(&path, 0))?;
        let mut records_offset = SEGMENT_HEADER_BYTES as u64;
        let retained = match u64::from(dropped_count) {
            0 => RetainedSet::All,
            count if count == layout.segment_capacity => RetainedSet::None,
            _ => {
                let mut bitmap = vec![0; layout.get_bitmap_bytes()];
                file.read_at(&mut bitmap, records_offset)?;
                verify_checksum(&bitmap, segment_number).map_err(|cause| cause.into_corrupt(&path, records_offset))?;
                records_offset += bitmap.len() as u64;
                RetainedSet::Bitmap(bitmap)
            }
        };
        let first_sequence = segment_number * layout.segment_capacity;
        Ok(Self { file, segment_number, dropped_count, retained, first_sequence, records_offset })
    }

    /// Verifies the retained records among `indexes`, and calls `visit` with the sequence number and outcome of each.
    pub fn read_records(&self, indexes: Range<usize>, mut visit: impl FnMut(u64, Outcome)) -> Result<()> {
        let mut offset = self.records_offset + (self.retained.count_before(indexes.start) * RECORD_BYTES) as u64;
        let (mut buffer, mut request_data) = (Vec::new(), Vec::new());
        for start in indexes.clone().step_by(READ_RECORD_COUNT) {
            let piece = (start..indexes.end.min(start + READ_RECORD_COUNT)).filter(|&i| self.retained.contains(i));
            buffer.resize(piece.clone().count() * RECORD_BYTES, 0);
            self.file.read_at(&mut buffer, offset)?;
            let mut records = Vec::with_capacity(buffer.len() / RECORD_BYTES);
            for (index, record) in piece.zip(buffer.chunks(RECORD_BYTES)) {
                let sequence = self.first_sequence + index as u64;
                let record = VerifiedRecord::decode(record, sequence);
                records.push((sequence, record.map_err(|cause| cause.into_corrupt(self.file.get_path(), offset))?));
                offset += RECORD_BYTES as u64;
            }
            // Only a completion puts request data out of order.
            for group in records.chunk_by(|(_, first), (_, second)| first.data_range.end == second.data_range.start) {
                let data_offset = group[0].1.data_range.start;
                request_data.resize(group[group.len() - 1].1.data_range.end - data_offset, 0);
                self.file.read_at(&mut request_data, data_offset as u64)?;
                for (sequence, record) in group {
                    let to_error =
                        |cause: DecodeError| cause.into_corrupt(self.file.get_path(), record.data_range.start as u64);
                    visit(*sequence, record.to_outcome(&request_data, data_offset).map_err(to_error)?);
                }
            }
        }
        Ok(())
    }
}
