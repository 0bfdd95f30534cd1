//! Reads a sparse segment whose header or bitmap is damaged, from its records alone.
//!
//! A record's checksum includes its sequence number, and so reveals it. A flipped bit in the checksum reveals
//! another number, so the index must confirm the key's hash.

use std::collections::{BTreeSet, HashMap};

use quorate_types::Outcome;

use super::page::compute_index_hash;
use super::record::{RECORD_BYTES, VerifiedRecord, compute_sequence_bits};
use super::segment::{Layout, Record, SEGMENT_HEADER_BYTES, decode_segment_header};
use crate::error::Result;

/// Returns the key hash of each of the sequence numbers, as far as it is known.
pub(super) type FindHashes<'a> = &'a dyn Fn(&BTreeSet<u64>) -> Result<HashMap<u64, u64>>;

/// Returns one record for each index. An index is dropped only if the stored records on both sides of it are intact.
pub(super) fn salvage_sparse_segment(
    layout: &Layout,
    number: u64,
    bytes: &[u8],
    find_hashes: FindHashes,
) -> Result<Vec<Record>> {
    let (capacity, records_offset) = (layout.segment_capacity, SEGMENT_HEADER_BYTES + layout.get_bitmap_bytes());
    let sequences: BTreeSet<u64> = (number * capacity..(number + 1) * capacity).collect();
    let count_intact = |stored: &[Option<(u64, Outcome)>]| stored.iter().flatten().count();
    let verified = verify_records(bytes.get(records_offset..).unwrap_or_default(), &sequences);
    // The request data of the first record follows the last record. If the first is damaged, this is a little late.
    let data_offset = verified.iter().flatten().map(|(_, record)| record.data_range.start).min().unwrap_or(0);
    let records_bytes = data_offset.saturating_sub(records_offset);
    let decode_record = |record: &Option<(u64, VerifiedRecord)>| {
        record.as_ref().and_then(|(sequence, record)| Some((*sequence, record.to_outcome(bytes, 0).ok()?)))
    };
    let mut stored = Vec::from_iter(verified.iter().take(records_bytes / RECORD_BYTES).map(decode_record));

    let hashes = find_hashes(&sequences)?;
    // Without the index, only their number shows that the records do not verify by chance.
    let is_plausible = hashes.is_empty() && 2 * count_intact(&stored) > stored.len();
    let is_confirmed =
        |(sequence, outcome): &(u64, Outcome)| hashes.get(sequence) == Some(&compute_index_hash(outcome.key));
    stored.iter_mut().for_each(|record| _ = record.take_if(|record| !is_plausible && !is_confirmed(record)));

    let mut records = vec![Record::Damaged; capacity as usize];
    // The index after the previous stored record, if the index confirms that one.
    let mut gap_start = Some(0);
    let stored_count = stored.len();
    for record in stored {
        let Some((sequence, outcome)) = record else {
            gap_start = None;
            continue;
        };
        let (_, index) = layout.split_sequence(sequence);
        if let Some(gap) = gap_start.filter(|_| !is_plausible).and_then(|start| records.get_mut(start..index)) {
            gap.fill(Record::Dropped);
        }
        (records[index], gap_start) = (Record::Intact(outcome), Some(index + 1));
    }
    let is_length_intact = match decode_segment_header(bytes, number) {
        Ok(dropped_count) => u64::from(dropped_count) + stored_count as u64 == capacity,
        Err(_) => stored_count > 0 && stored_count == records_bytes / RECORD_BYTES,
    };
    if let Some(start) = gap_start.filter(|_| is_length_intact && !is_plausible) {
        records[start..].fill(Record::Dropped);
    }
    Ok(records)
}

/// Returns the sequence number and the record of each part of `body` that verifies under one of `sequences`.
fn verify_records<'a>(body: &'a [u8], sequences: &BTreeSet<u64>) -> Vec<Option<(u64, VerifiedRecord<'a>)>> {
    // No segment crosses a multiple of 2^32.
    let high_bits = sequences.first().map_or(0, |first| first >> 32 << 32);
    let decode = |record: &'a [u8; RECORD_BYTES]| {
        let sequence = *sequences.get(&(high_bits | u64::from(compute_sequence_bits(record))))?;
        Some((sequence, VerifiedRecord::decode(record, sequence).ok()?))
    };
    body.as_chunks().0.iter().take(sequences.len()).map(decode).collect()
}
