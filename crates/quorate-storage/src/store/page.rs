//! Index pages: sorted `(hash, sequence offset)` entries of 8 bytes each.
//!
//! A page is, little-endian: the first entry's hash (8 bytes), the entry count (2), the width of an offset in bits (1),
//! the overflow flag (1), 510 entries, and a CRC-32 that starts from the page number. An entry is its hash minus the
//! first one, shifted left by the offset width, plus its offset.

use bytes::{Buf, BufMut};
use quorate_types::IntentKey;

use super::table::compute_key_hash;
use crate::control::{verify_checksum, write_checksum};
use crate::error::DecodeError;

pub const PAGE_BYTES: usize = 4096;
pub const PAGE_CAPACITY: usize = 510;
/// The index knows a key by this many bits of its hash. The record in the segment settles a collision.
pub const HASH_BITS: u32 = 40;
pub const MAX_OFFSET_BITS: u32 = 32;

/// Returns the index hash that corresponds to a 64-bit key hash.
pub(super) fn to_index_hash(key_hash: u64) -> u64 {
    key_hash >> (64 - HASH_BITS)
}

/// Returns the hash by which every store's index knows `key`.
pub fn compute_index_hash(key: IntentKey) -> u64 {
    to_index_hash(compute_key_hash(key))
}

/// Maps an index hash to `0..count`, preserving order.
pub(super) fn scale_hash(hash: u64, count: u64) -> u64 {
    ((u128::from(hash) * u128::from(count)) >> HASH_BITS) as u64
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexEntry {
    pub hash: u64,
    /// The outcome's sequence number minus the first one of the run.
    pub offset: u64,
}

/// Encodes up to [`PAGE_CAPACITY`] sorted entries whose hashes differ by less than `2^(64 - offset_bits)`.
pub fn encode_page(entries: &[IndexEntry], offset_bits: u32, has_overflow: bool, page_number: u64) -> [u8; PAGE_BYTES] {
    let first_hash = entries.first().map_or(0, |entry| entry.hash);
    let mut bytes = [0; PAGE_BYTES];
    let mut output = &mut bytes[..];
    output.put_u64_le(first_hash);
    output.put_u16_le(entries.len() as u16);
    output.put_slice(&[offset_bits as u8, has_overflow.into()]);
    for (chunk, entry) in output.as_chunks_mut().0.iter_mut().zip(entries) {
        *chunk = ((entry.hash - first_hash) << offset_bits | entry.offset).to_le_bytes();
    }
    write_checksum(&mut bytes, page_number);
    bytes
}

pub struct Page<'a> {
    first_hash: u64,
    offset_bits: u32,
    /// Entries that belong to this page or an earlier one continue in the next page.
    pub has_overflow: bool,
    entries: &'a [[u8; 8]],
}

impl<'a> Page<'a> {
    pub fn decode(bytes: &'a [u8], page_number: u64) -> Result<Self, DecodeError> {
        let mut input = verify_checksum(bytes.get(..PAGE_BYTES).ok_or(DecodeError::Truncated)?, page_number)?;
        let (first_hash, entry_count) = (input.get_u64_le(), input.get_u16_le());
        let (offset_bits, has_overflow) = (u32::from(input.get_u8()), input.get_u8() != 0);
        DecodeError::check_range("entry count", entry_count.into(), PAGE_CAPACITY as u64)?;
        DecodeError::check_range("offset width", offset_bits.into(), MAX_OFFSET_BITS.into())?;
        Ok(Self { first_hash, offset_bits, has_overflow, entries: &input.as_chunks().0[..entry_count.into()] })
    }

    /// Returns the entries whose hash is at least `minimum_hash`, in order.
    pub fn iterate_from(&self, minimum_hash: u64) -> impl Iterator<Item = IndexEntry> {
        let start = self.entries.partition_point(|bytes| self.decode_entry(bytes).hash < minimum_hash);
        self.entries[start..].iter().map(|bytes| self.decode_entry(bytes))
    }

    fn decode_entry(&self, bytes: &[u8; 8]) -> IndexEntry {
        let value = u64::from_le_bytes(*bytes);
        let hash = self.first_hash.wrapping_add(value >> self.offset_bits);
        IndexEntry { hash, offset: value & ((1 << self.offset_bits) - 1) }
    }
}
