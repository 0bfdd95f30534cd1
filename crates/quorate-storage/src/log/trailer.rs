//! A frame's trailer, which tells a torn write from damage to a complete one. No later frame proves the last one's sync.
//!
//! A device writes each 512-byte sector whole or not at all. A valid header and a valid trailer show that their sectors
//! were written. For each sector between them, the trailer has a 16-bit hash of each quarter. A sector that was not
//! written differs in all quarters, and flipped bits change few. A CRC-32 that starts from the payload's checksum ends
//! the trailer. An empty frame has none, and neither has a frame of a format version before 4.

use xxhash_rust::xxh3::xxh3_64;

use super::frame::{FRAME_HEADER_BYTES, FrameHeader};
use crate::control::{verify_checksum, write_checksum};

pub(super) const SECTOR_BYTES: usize = 512;
const QUARTER_BYTES: usize = SECTOR_BYTES / 4;
const HASH_BYTES: usize = 2;
/// An unwritten sector can keep the hash of one quarter by chance.
const MIN_TORN_QUARTER_COUNT: usize = 3;

pub(super) const fn compute_trailer_bytes(payload_bytes: usize) -> usize {
    let sector_count = ((FRAME_HEADER_BYTES + payload_bytes) / SECTOR_BYTES).saturating_sub(1);
    if payload_bytes == 0 { 0 } else { sector_count * 4 * HASH_BYTES + 4 }
}

/// Returns the hashes of the whole sectors of `content`, which is a header and its payload, after the first.
fn compute_hashes(content: &[u8]) -> impl Iterator<Item = [u8; HASH_BYTES]> {
    let quarters = content.chunks_exact(SECTOR_BYTES).skip(1).flat_map(|sector| sector.chunks(QUARTER_BYTES));
    quarters.map(|quarter| (xxh3_64(quarter) as u16).to_le_bytes())
}

/// Writes the trailer and the padding of `frame`, which holds the payload of `header`.
pub(super) fn write_trailer(header: &FrameHeader, frame: &mut [u8]) {
    let payload_bytes = header.payload_bytes as usize;
    let (content, rest) = frame.split_at_mut(FRAME_HEADER_BYTES + payload_bytes);
    let (trailer, padding) = rest.split_at_mut(compute_trailer_bytes(payload_bytes));
    padding.fill(0);
    if !trailer.is_empty() {
        trailer.as_chunks_mut().0.iter_mut().zip(compute_hashes(content)).for_each(|(output, hash)| *output = hash);
        write_checksum(trailer, header.payload_checksum);
    }
}

/// Returns whether the device wrote every sector of the frame at the start of `bytes`, whose payload does not verify.
pub(super) fn is_completely_written(header: &FrameHeader, bytes: &[u8]) -> bool {
    let payload_bytes = header.payload_bytes as usize;
    let Some((content, rest)) = bytes.split_at_checked(FRAME_HEADER_BYTES + payload_bytes) else { return false };
    if content.len() <= SECTOR_BYTES {
        return true;
    }
    let trailer = rest.get(..compute_trailer_bytes(payload_bytes)).unwrap_or_default();
    let Ok(stored_hashes) = verify_checksum(trailer, header.payload_checksum) else { return false };
    let differences: Vec<_> =
        stored_hashes.chunks(HASH_BYTES).zip(compute_hashes(content)).map(|(stored, hash)| stored != hash).collect();
    differences.chunks(4).all(|sector| sector.iter().filter(|&&differs| differs).count() < MIN_TORN_QUARTER_COUNT)
}
