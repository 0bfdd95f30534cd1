//! The log's two framings: records within the byte stream, and frames of that stream within a segment.
//!
//! A record is its length (4 bytes, little-endian) and its bytes. A frame is one group commit: a header, whole records,
//! a trailer, and zeros up to the next block. No block is written twice, so a torn write cannot damage an earlier frame.
//! A mirrored frame is followed by a copy, which differs only in its header's checksum.

use bytes::{Buf, BufMut};

use super::trailer::compute_trailer_bytes;
use crate::control::{verify_checksum, write_checksum};
use crate::error::DecodeError;

/// The alignment of frames in a segment, and of buffers for direct I/O.
pub const BLOCK_BYTES: usize = 4096;
pub const FRAME_HEADER_BYTES: usize = 40;
const LENGTH_BYTES: usize = 4;

/// The largest record.
pub const MAX_RECORD_BYTES: usize = 256 << 10;

/// Framed records for one [`Log::append`](crate::Log::append). Clear and reuse it to avoid allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordBatch(pub(super) Vec<u8>);

impl RecordBatch {
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a record. Panics if it is longer than [`MAX_RECORD_BYTES`].
    pub fn push(&mut self, record: &[u8]) {
        self.push_with(|output| output.extend_from_slice(record));
    }

    /// Adds the record that `encode` appends to its argument. Panics if it is longer than [`MAX_RECORD_BYTES`].
    pub fn push_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.0.len();
        self.0.put_u32_le(0);
        encode(&mut self.0);
        let length = self.0.len() - start - LENGTH_BYTES;
        assert!(length <= MAX_RECORD_BYTES, "log record is too long: length={length}, limit={MAX_RECORD_BYTES}");
        self.0[start..][..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    }

    /// Returns the records in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || take_record(&mut input))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// Removes the first record from `input`. Returns `None` if `input` does not start with a whole record.
pub fn take_record<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = input.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *input = rest;
    Some(record)
}

/// Returns the length of the longest run of whole records at the start of `records` that fits in `max_frame_bytes`.
pub(super) fn measure_payload(records: &[u8], max_frame_bytes: usize) -> usize {
    let max_payload_bytes = max_frame_bytes - FRAME_HEADER_BYTES - compute_trailer_bytes(max_frame_bytes);
    if records.len() <= max_payload_bytes {
        return records.len();
    }
    let mut rest = &records[..max_payload_bytes];
    while take_record(&mut rest).is_some() {}
    max_payload_bytes - rest.len()
}

/// Like [`measure_payload`], for a frame and its copy. Also returns how many copies fit, which is one only for a record
/// that takes over half of a segment of the smallest size.
pub(super) fn measure_mirrored_payload(records: &[u8], max_total_bytes: usize) -> (usize, usize) {
    match measure_payload(records, max_total_bytes / (2 * BLOCK_BYTES) * BLOCK_BYTES) {
        0 => (take_record(&mut &records[..]).map_or(0, |record| LENGTH_BYTES + record.len()), 1),
        payload_bytes => (payload_bytes, 2),
    }
}

/// Returns whether `payload` consists of whole records on both sides of `offset`.
pub(super) fn is_record_boundary(payload: &[u8], offset: usize) -> bool {
    let mut rest = &payload[..offset];
    while take_record(&mut rest).is_some() {}
    rest.is_empty()
}

/// Returns the space that a frame takes in a segment.
pub(super) const fn compute_frame_bytes(payload_bytes: usize) -> usize {
    (FRAME_HEADER_BYTES + payload_bytes + compute_trailer_bytes(payload_bytes)).next_multiple_of(BLOCK_BYTES)
}

/// Stored little-endian in field order, followed by its CRC-32, which starts from the frame's offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameHeader {
    /// Distinguishes this frame from the former contents of a recycled segment.
    pub segment_number: u64,
    /// The position of the payload in the byte stream.
    pub start_position: u64,
    /// The stream was synced up to here before this frame was written.
    pub synced_position: u64,
    pub payload_bytes: u32,
    /// The XXH3-64 of the payload.
    pub payload_checksum: u64,
}

impl FrameHeader {
    pub fn encode(&self, offset: u64) -> [u8; FRAME_HEADER_BYTES] {
        let mut bytes = [0; FRAME_HEADER_BYTES];
        let mut output = &mut bytes[..];
        output.put_u64_le(self.segment_number);
        output.put_u64_le(self.start_position);
        output.put_u64_le(self.synced_position);
        output.put_u32_le(self.payload_bytes);
        output.put_u64_le(self.payload_checksum);
        write_checksum(&mut bytes, offset);
        bytes
    }

    /// Decodes the header at the start of `bytes`, which were read at `offset` of segment `segment_number`.
    pub fn decode(bytes: &[u8], segment_number: u64, offset: u64) -> Result<Self, DecodeError> {
        let mut input = verify_checksum(bytes.get(..FRAME_HEADER_BYTES).ok_or(DecodeError::Truncated)?, offset)?;
        DecodeError::check_equal("segment number", segment_number, input.get_u64_le())?;
        Ok(Self {
            segment_number,
            start_position: input.get_u64_le(),
            synced_position: input.get_u64_le(),
            payload_bytes: input.get_u32_le(),
            payload_checksum: input.get_u64_le(),
        })
    }

    pub fn get_end_position(&self) -> u64 {
        self.start_position + u64::from(self.payload_bytes)
    }

    /// Returns the verified payload of the frame at the start of `bytes`.
    pub fn decode_payload<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8], DecodeError> {
        let range = FRAME_HEADER_BYTES..FRAME_HEADER_BYTES + self.payload_bytes as usize;
        let payload = bytes.get(range).ok_or(DecodeError::Truncated)?;
        DecodeError::check_equal("payload checksum", self.payload_checksum, xxhash_rust::xxh3::xxh3_64(payload))?;
        Ok(payload)
    }
}
