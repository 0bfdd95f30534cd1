//! The file `parity`: partial digests of each full segment, which give the key hashes of damaged records whose index
//! entries are lost too.
//!
//! A record belongs to one group for each of [`GROUP_COUNTS`], by the remainder of its *position*: its sequence number
//! minus the dropped records before it in its segment. The file has each group's digest in 8 bytes.
//! It has no checksum and is not synced, because the manifest's digest confirms any result.

use std::collections::{BTreeSet, HashMap};

use super::digest::Digest;
use super::segment::{Layout, Record};
use crate::error::Result;
use crate::file::StorageFile;

const FILE_NAME: &str = "parity";
/// Each exceeds the records of a 4 KiB sector. Two records share both groups only at a distance of their product.
const GROUP_COUNTS: [u64; 2] = [64, 63];
const DIGEST_COUNT: usize = (GROUP_COUNTS[0] + GROUP_COUNTS[1]) as usize;
const ENTRY_BYTES: usize = DIGEST_COUNT * size_of::<u64>();

pub(super) struct Parity([Digest; DIGEST_COUNT]);

impl Default for Parity {
    fn default() -> Self {
        Self([Digest::default(); DIGEST_COUNT])
    }
}

fn list_groups(position: u64) -> [usize; 2] {
    [position % GROUP_COUNTS[0], GROUP_COUNTS[0] + position % GROUP_COUNTS[1]].map(|group| group as usize)
}

/// Returns the position of each of a segment's `records`.
pub(super) fn iter_positions(first_sequence: u64, records: &[Record]) -> impl Iterator<Item = u64> {
    records.iter().scan(first_sequence, |position, record| {
        Some(std::mem::replace(position, *position + u64::from(!matches!(record, Record::Dropped))))
    })
}

impl Parity {
    /// `digest` is that of the record at `position` alone.
    pub fn add_record(&mut self, position: u64, digest: Digest) {
        list_groups(position).into_iter().for_each(|group| self.0[group] += digest);
    }

    /// It must cover every record that the segment retains.
    pub fn write(&self, layout: &Layout, segment_number: u64) -> Result<()> {
        let file = StorageFile::open_or_create(&layout.directory.join(FILE_NAME))?;
        file.write_at(self.0.map(|digest| digest.0.to_le_bytes()).as_flattened(), segment_number * ENTRY_BYTES as u64)
    }

    fn read(layout: &Layout, segment_number: u64) -> Option<Self> {
        let (mut bytes, offset) = ([0; ENTRY_BYTES], segment_number * ENTRY_BYTES as u64);
        StorageFile::open_read_only(&layout.directory.join(FILE_NAME)).ok()?.read_at(&mut bytes, offset).ok()?;
        Some(Self(std::array::from_fn(|index| Digest(u64::from_le_bytes(bytes.as_chunks().0[index])))))
    }
}

/// Moves each of `unknown_sequences` that is the last unknown record of a group into `hashes`, which has the key hashes of
/// the other damaged `records`.
pub(super) fn recover_hashes(
    layout: &Layout,
    segment_number: u64,
    records: &[Record],
    unknown_sequences: &mut BTreeSet<u64>,
    hashes: &mut HashMap<u64, u64>,
) {
    let Some(stored) = unknown_sequences.first().and_then(|_| Parity::read(layout, segment_number)) else { return };
    let first_sequence = segment_number * layout.segment_capacity;
    let sequences = first_sequence..first_sequence + records.len() as u64;
    let positions = Vec::from_iter(iter_positions(first_sequence, records));
    let get_position = |sequence: u64| positions[(sequence - first_sequence) as usize];
    let get_groups = |sequence| list_groups(get_position(sequence));
    let mut known = Parity::default();
    for (sequence, record) in sequences.zip(records) {
        if let Record::Intact(outcome) = record {
            known.add_record(get_position(sequence), Digest::from_key(sequence, outcome.key));
        }
    }
    for (&sequence, &hash) in &*hashes {
        known.add_record(get_position(sequence), Digest::from_hash(sequence, hash));
    }
    let mut unknown_counts = [0_usize; DIGEST_COUNT];
    unknown_sequences.iter().flat_map(|&sequence| get_groups(sequence)).for_each(|group| unknown_counts[group] += 1);
    while let Some((sequence, hash)) = unknown_sequences.iter().find_map(|&sequence| {
        let mut groups = get_groups(sequence).into_iter().filter(|&group| unknown_counts[group] == 1);
        Some((sequence, groups.find_map(|group| (stored.0[group] - known.0[group]).find_hash(sequence))?))
    }) {
        known.add_record(get_position(sequence), Digest::from_hash(sequence, hash));
        get_groups(sequence).into_iter().for_each(|group| unknown_counts[group] -= 1);
        unknown_sequences.remove(&sequence);
        hashes.insert(sequence, hash);
    }
}
