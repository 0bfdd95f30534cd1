//! Segment files: the outcomes in sequence order, as fixed-size records.
//!
//! Segment `n` covers the sequence numbers from `n * capacity`. A full segment never changes, except that retention,
//! a repair or a completion replaces it. A sparse segment lacks some records, and has a bitmap of the others in front of them.
//!
//! The magic tells the format version. Full segments of version 1, whose records are shorter, are read as they are.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;

use bytes::{Buf, BufMut};
use quorate_types::Outcome;

use super::output::{FileOutput, Pace};
use super::segment_salvage::{FindHashes, salvage_sparse_segment};
use super::table::OutcomeBytes;
use crate::control::{verify_checksum, write_checksum};
use crate::error::{DecodeError, Result};
use crate::file::StorageFile;

pub const RECORD_BYTES: usize = Outcome::ENCODED_BYTES + 4;
pub const SEGMENT_HEADER_BYTES: usize = 12;
const SEGMENT_MAGIC: [u8; 4] = *b"QRS2";
const VERSION_1_MAGIC: [u8; 4] = *b"QRSG";
pub(super) const VERSION_1_RECORD_BYTES: usize = Outcome::VERSION_1_BYTES + 4;
/// Long reads go in pieces of this many records.
const READ_RECORD_COUNT: usize = 2048;

/// Returns the encoded outcome and its CRC-32, which starts from `sequence`.
pub fn encode_record(outcome: &OutcomeBytes, sequence: u64) -> [u8; RECORD_BYTES] {
    let mut record = [0; RECORD_BYTES];
    record[..outcome.len()].copy_from_slice(outcome);
    write_checksum(&mut record, sequence);
    record
}

/// `record` is one whole record of either format version.
pub fn decode_record(record: &[u8], sequence: u64) -> Result<Outcome, DecodeError> {
    if ![RECORD_BYTES, VERSION_1_RECORD_BYTES].contains(&record.len()) {
        return Err(DecodeError::Truncated);
    }
    let content = verify_checksum(record, sequence)?;
    Outcome::from_bytes(content).ok_or(DecodeError::OutOfRange { field: "refusal reason", value: content[101].into() })
}

/// Returns the magic, the number of records that retention dropped, and a CRC-32 that starts from `segment_number`.
pub fn encode_segment_header(dropped_count: u32, segment_number: u64) -> [u8; SEGMENT_HEADER_BYTES] {
    let mut bytes = [0; SEGMENT_HEADER_BYTES];
    let mut output = &mut bytes[..];
    output.put_slice(&SEGMENT_MAGIC);
    output.put_u32_le(dropped_count);
    write_checksum(&mut bytes, segment_number);
    bytes
}

/// Returns the number of dropped records and the length of a record.
pub fn decode_segment_header(bytes: &[u8], segment_number: u64) -> Result<(u32, usize), DecodeError> {
    let mut input = verify_checksum(bytes.get(..SEGMENT_HEADER_BYTES).ok_or(DecodeError::Truncated)?, segment_number)?;
    let (magic, dropped_count) = (input.get_u32(), input.get_u32_le());
    if magic.to_be_bytes() == VERSION_1_MAGIC {
        return Ok((dropped_count, VERSION_1_RECORD_BYTES));
    }
    DecodeError::check_equal("magic", u32::from_be_bytes(SEGMENT_MAGIC).into(), magic.into())?;
    Ok((dropped_count, RECORD_BYTES))
}

#[derive(Clone, Copy, PartialEq, Eq)]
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
    for (sequence, record) in (number * layout.segment_capacity..).zip(records) {
        match record {
            Record::Intact(outcome) => output.write(&encode_record(&outcome.to_bytes(), sequence))?,
            Record::Damaged => output.write(&[0; RECORD_BYTES])?,
            Record::Dropped => {}
        }
    }
    output.finish()?;
    file.publish(&path).map(|()| dropped_count as u32)
}

/// Returns one record for each index of a full segment. Those that the file lacks count as damaged.
pub(super) fn salvage_segment(layout: &Layout, number: u64, find_hashes: FindHashes) -> Result<Vec<Record>> {
    let mut records = salvage_stored_records(layout, number, find_hashes)?;
    records.resize(layout.segment_capacity as usize, Record::Damaged);
    Ok(records)
}

/// Returns the records of a segment up to the end of its file.
pub(super) fn salvage_stored_records(layout: &Layout, number: u64, find_hashes: FindHashes) -> Result<Vec<Record>> {
    match SegmentReader::open(layout, number) {
        Err(error) if error.is_corrupt() && !layout.get_segment_path(number).exists() => Ok(Vec::new()),
        Err(error) if error.is_corrupt() => {
            // A record verifies only at its own offset, so a wrong guess of the layout yields no wrong outcome.
            let dense = read_intact_records(layout, &SegmentReader::open_as_dense(layout, number)?)?;
            let sparse = salvage_sparse_segment(layout, number, find_hashes)?;
            let count_intact = |records: &[Record]| records.iter().filter(|r| matches!(r, Record::Intact(_))).count();
            Ok(if count_intact(&sparse) > count_intact(&dense) { sparse } else { dense })
        }
        result => read_intact_records(layout, &result?),
    }
}

fn read_intact_records(layout: &Layout, reader: &SegmentReader) -> Result<Vec<Record>> {
    let stored_count = reader.file.get_length()? / reader.record_bytes as u64;
    let end_index =
        if reader.dropped_count > 0 { layout.segment_capacity } else { stored_count.min(layout.segment_capacity) }
            as usize;
    let create_record = |index| if reader.retained.contains(index) { Record::Damaged } else { Record::Dropped };
    let mut records: Vec<_> = (0..end_index).map(create_record).collect();
    let mut pieces: Vec<_> =
        (0..end_index).step_by(READ_RECORD_COUNT).map(|i| i..end_index.min(i + READ_RECORD_COUNT)).collect();
    while let Some(piece) = pieces.pop() {
        let store_outcome = |sequence, outcome| records[layout.split_sequence(sequence).1] = Record::Intact(outcome);
        match reader.read_records(piece.clone(), store_outcome) {
            Err(error) if error.is_corrupt() && piece.len() > 1 => pieces.extend(piece.map(|index| index..index + 1)),
            Err(error) if error.is_corrupt() => {}
            result => result?,
        }
    }
    Ok(records)
}

pub(super) fn list_damaged_sequences(layout: &Layout, number: u64, records: &[Record]) -> BTreeSet<u64> {
    let numbered_records = (number * layout.segment_capacity..).zip(records);
    numbered_records.filter(|(_, record)| matches!(record, Record::Damaged)).map(|(sequence, _)| sequence).collect()
}

/// Verifies the header and the length of a full segment, and returns its number of dropped records.
pub(super) fn verify_full_segment(layout: &Layout, number: u64) -> Result<u32> {
    let reader = SegmentReader::open(layout, number)?;
    let record_count = layout.segment_capacity - u64::from(reader.dropped_count);
    reader.file.check_length(reader.records_offset + record_count * reader.record_bytes as u64)?;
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

    /// Returns the offset of record `index` in a segment of the present version without dropped records.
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
    pub record_bytes: usize,
    first_sequence: u64,
    records_offset: u64,
}

impl SegmentReader {
    pub fn open(layout: &Layout, segment_number: u64) -> Result<Self> {
        let path = layout.get_segment_path(segment_number);
        let file = StorageFile::open_read_only(&path)?;
        let mut header = [0; SEGMENT_HEADER_BYTES];
        file.read_at(&mut header, 0)?;
        let (dropped_count, record_bytes) = decode_segment_header(&header, segment_number)
            .and_then(|fields| {
                DecodeError::check_range("dropped count", fields.0.into(), layout.segment_capacity).map(|()| fields)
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
        Ok(Self { file, segment_number, dropped_count, retained, record_bytes, first_sequence, records_offset })
    }

    /// Opens a segment without reading its header. The file's length tells a full segment of version 1.
    fn open_as_dense(layout: &Layout, segment_number: u64) -> Result<Self> {
        let file = StorageFile::open_read_only(&layout.get_segment_path(segment_number))?;
        let (first_sequence, records_offset) = (segment_number * layout.segment_capacity, SEGMENT_HEADER_BYTES as u64);
        let is_version_1 =
            file.get_length()? == records_offset + layout.segment_capacity * VERSION_1_RECORD_BYTES as u64;
        let record_bytes = if is_version_1 { VERSION_1_RECORD_BYTES } else { RECORD_BYTES };
        let retained = RetainedSet::All;
        Ok(Self { file, segment_number, dropped_count: 0, retained, record_bytes, first_sequence, records_offset })
    }

    /// Verifies the retained records among `indexes`, and calls `visit` with the sequence number and outcome of each.
    pub fn read_records(&self, indexes: Range<usize>, mut visit: impl FnMut(u64, Outcome)) -> Result<()> {
        let mut offset = self.records_offset + (self.retained.count_before(indexes.start) * self.record_bytes) as u64;
        let mut buffer = Vec::new();
        for start in indexes.clone().step_by(READ_RECORD_COUNT) {
            let piece = (start..indexes.end.min(start + READ_RECORD_COUNT)).filter(|&i| self.retained.contains(i));
            buffer.resize(piece.clone().count() * self.record_bytes, 0);
            self.file.read_at(&mut buffer, offset)?;
            for (index, record) in piece.zip(buffer.chunks(self.record_bytes)) {
                let sequence = self.first_sequence + index as u64;
                let outcome = decode_record(record, sequence);
                visit(sequence, outcome.map_err(|cause| cause.into_corrupt(self.file.get_path(), offset))?);
                offset += self.record_bytes as u64;
            }
        }
        Ok(())
    }
}
