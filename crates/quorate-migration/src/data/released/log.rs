//! The frames of a released log.
//!
//! A frame starts at a multiple of 4 KiB. Its header has the segment's number, the frame's position in the byte stream,
//! the position that was synced before it (8 bytes each), the payload's length (4) and XXH3-64 (8), and a CRC-32 that
//! starts from the frame's offset. The payload has records, each after its length (4).

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Buf;

use super::files::{BLOCK_BYTES, list_segment_numbers, read_control_file, read_intact_bytes, verify_checksum};

const FRAME_HEADER_BYTES: usize = 40;

pub struct ReleasedLog {
    /// The intact payloads by their positions.
    payloads: BTreeMap<u64, Vec<u8>>,
    /// The *chain* is the adjacent frames from the last truncation on.
    chain_start: u64,
    chain_end: u64,
    /// The log was synced beyond the end of the chain.
    pub has_gap: bool,
}

impl ReleasedLog {
    /// Returns every intact record in order, each with whether it is in the chain.
    pub fn iter_records(&self) -> impl Iterator<Item = (&[u8], bool)> {
        self.payloads.iter().flat_map(move |(&position, payload)| {
            let mut input = &payload[..];
            std::iter::from_fn(move || {
                let record_position = position + (payload.len() - input.len()) as u64;
                let (length, rest) = input.split_first_chunk()?;
                let record;
                (record, input) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
                Some((record, (self.chain_start..self.chain_end).contains(&record_position)))
            })
        })
    }
}

pub fn read_log(data_dir: &Path) -> anyhow::Result<ReleasedLog> {
    // The replacement of a corrupt log was interrupted, and the release would undo it.
    let corrupt_directory = data_dir.join("log.corrupt");
    let directory = if corrupt_directory.try_exists()? { corrupt_directory } else { data_dir.join("log") };
    let control = read_control_file(&directory.join("control"), *b"QRLG")?.map(|file| file.values);
    let [first_number, end_number, chain_start, _, mut synced_position] = control.unwrap_or([0, u64::MAX, 0, 0, 0]);
    let mut payloads = BTreeMap::new();
    for number in list_segment_numbers(&directory)?.into_iter().filter(|n| (first_number..end_number).contains(n)) {
        let bytes = read_intact_bytes(&directory.join(format!("{number:012}.segment")))?;
        for offset in (0..bytes.len()).step_by(BLOCK_BYTES) {
            let Some((header, rest)) = bytes[offset..].split_at_checked(FRAME_HEADER_BYTES) else { break };
            let Some(mut header) = verify_checksum(header, offset as u64) else { continue };
            // A recycled segment still has the frames of its earlier number.
            if header.get_u64_le() != number {
                continue;
            }
            let position = header.get_u64_le();
            synced_position = synced_position.max(header.get_u64_le());
            let (payload, checksum) = (rest.get(..header.get_u32_le() as usize), header.get_u64_le());
            if let Some(payload) = payload.filter(|p| !p.is_empty() && xxhash_rust::xxh3::xxh3_64(p) == checksum) {
                payloads.insert(position, payload.to_vec());
            }
        }
    }
    let extend_chain = |end: u64, (&position, payload): (&u64, &Vec<u8>)| {
        if position <= end { end.max(position + payload.len() as u64) } else { end }
    };
    let chain_end = payloads.iter().fold(chain_start, extend_chain);
    Ok(ReleasedLog { payloads, chain_start, chain_end, has_gap: control.is_none() || synced_position > chain_end })
}
