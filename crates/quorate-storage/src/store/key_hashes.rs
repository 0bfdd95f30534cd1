//! A second copy of the newest outcomes' key hashes, which identifies a damaged record that no index run covers yet.
//!
//! The file is a ring of two segments' entries: the index hash (5 bytes) and a checksum (3) that is seeded with the sequence
//! number. An entry is synced after its record and before the control file counts that, so a counted record has a current
//! entry also after a power loss.

use std::collections::{BTreeSet, HashMap};

use quorate_types::IntentKey;

use super::page::{HASH_BITS, compute_index_hash};
use super::record::compute_short_checksum;
use super::segment::Layout;
use crate::error::Result;
use crate::file::StorageFile;

const FILE_NAME: &str = "key-hashes";
const ENTRY_BYTES: usize = 8;

/// The checksum is never zero, so a sector of zeros has no valid entry.
fn encode_entry(sequence: u64, hash: u64) -> [u8; ENTRY_BYTES] {
    let checksum = (compute_short_checksum(&hash.to_le_bytes(), sequence) >> (HASH_BITS - 32)).max(1);
    (u64::from(checksum) << HASH_BITS | hash).to_le_bytes()
}

pub(super) struct KeyHashFile {
    file: StorageFile,
    entry_count: u64,
}

impl KeyHashFile {
    pub fn open(layout: &Layout) -> Result<Self> {
        let file = StorageFile::open_or_create(&layout.directory.join(FILE_NAME))?;
        Ok(Self { file, entry_count: 2 * layout.segment_capacity })
    }

    /// Writes and syncs the hashes of `keys`, whose records are consecutive in one segment from `first_sequence` on.
    pub fn write_hashes(&self, first_sequence: u64, keys: impl Iterator<Item = IntentKey>) -> Result<()> {
        let entries =
            (first_sequence..).zip(keys).map(|(sequence, key)| encode_entry(sequence, compute_index_hash(key)));
        let bytes = Vec::from_iter(entries).into_flattened();
        self.file.write_paced_at(&bytes, self.get_offset(first_sequence))?;
        self.file.sync()
    }

    /// Returns the hash of each of `sequences` that has an intact entry.
    pub fn find_hashes(&self, sequences: &BTreeSet<u64>) -> HashMap<u64, u64> {
        sequences.iter().filter_map(|&sequence| Some((sequence, self.find_hash(sequence)?))).collect()
    }

    fn find_hash(&self, sequence: u64) -> Option<u64> {
        let mut entry = [0; ENTRY_BYTES];
        self.file.read_at(&mut entry, self.get_offset(sequence)).ok()?;
        let hash = u64::from_le_bytes(entry) & ((1 << HASH_BITS) - 1);
        (entry == encode_entry(sequence, hash)).then_some(hash)
    }

    fn get_offset(&self, sequence: u64) -> u64 {
        sequence % self.entry_count * ENTRY_BYTES as u64
    }
}
