//! The on-disk indexes of the arrival log, which keep memory independent of the length of the history.
//!
//! `slots.index` has one [`SlotEntry`] per complete slot. `signatures.index` has a 4-byte fingerprint per landed
//! transaction; its position is the transaction's *ordinal*. Both are little-endian.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use bytes::{Buf, BufMut};
use quorate_ledger::BlockEntry;
use quorate_types::{Signature, Slot};

const SLOTS_FILE_NAME: &str = "slots.index";
const SIGNATURES_FILE_NAME: &str = "signatures.index";
const ENTRY_BYTES: u64 = 24;
const FINGERPRINT_BYTES: u64 = 4;
/// Both files are synced after this many slots, so at most this many entries are unreliable after a power loss.
const SYNC_INTERVAL_SLOTS: u64 = 4;
const SCAN_CHUNK_COUNT: u64 = 1 << 16;

/// The state of the ledger at the end of a slot. The default is the state before slot 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotEntry {
    pub log_offset: u64,
    /// The number of transactions in this slot and all earlier ones.
    pub transaction_count: u64,
    pub ended_at_ns: u64,
}

/// Returns the timestamp, in Unix milliseconds, of the block after the slot that ended at `ended_at_ns`. A block is
/// dated by its start, so that its receipts can name its timestamp.
pub fn to_time_ms(ended_at_ns: u64) -> u64 {
    ended_at_ns / 1_000_000
}

pub struct SlotIndex {
    slots: File,
    signatures: File,
}

fn compute_fingerprint(signature: &Signature) -> u32 {
    u32::from_le_bytes(*signature.0.first_chunk().expect("a signature has 64 bytes"))
}

impl SlotIndex {
    pub fn open(directory: &Path) -> Result<Self> {
        Self::open_files(directory, false)
    }

    fn open_files(directory: &Path, is_writable: bool) -> Result<Self> {
        let open_file = |name| {
            let path = directory.join(name);
            let file = File::options().read(true).write(is_writable).create(is_writable).truncate(false).open(&path);
            file.with_context(|| format!("cannot open {}", path.display()))
        };
        Ok(Self { slots: open_file(SLOTS_FILE_NAME)?, signatures: open_file(SIGNATURES_FILE_NAME)? })
    }

    pub fn get_slot_count(&self) -> Result<u64> {
        Ok(self.slots.metadata()?.len() / ENTRY_BYTES)
    }

    pub fn read_entry(&self, slot: Slot) -> Result<SlotEntry> {
        let mut bytes = [0; ENTRY_BYTES as usize];
        let result = self.slots.read_exact_at(&mut bytes, slot * ENTRY_BYTES);
        result.with_context(|| format!("cannot read {SLOTS_FILE_NAME}: slot={slot}"))?;
        let mut input = &bytes[..];
        Ok(SlotEntry {
            log_offset: input.get_u64_le(),
            transaction_count: input.get_u64_le(),
            ended_at_ns: input.get_u64_le(),
        })
    }

    /// Returns the state at the start of `slot`.
    pub fn read_previous_entry(&self, slot: Slot) -> Result<SlotEntry> {
        slot.checked_sub(1).map_or(Ok(SlotEntry::default()), |slot| self.read_entry(slot))
    }

    /// Returns the member of `slots` that holds the transaction with `ordinal`.
    pub fn find_slot(&self, ordinal: u64, mut slots: Range<Slot>) -> Result<Slot> {
        while !slots.is_empty() {
            let middle_slot = slots.start.midpoint(slots.end);
            if self.read_entry(middle_slot)?.transaction_count <= ordinal {
                slots.start = middle_slot + 1;
            } else {
                slots.end = middle_slot;
            }
        }
        Ok(slots.start)
    }

    /// Passes to `visit_candidate`, newest first, each of `ordinals` whose fingerprint matches one of `signatures`.
    /// Stops when it returns false.
    pub fn scan_candidates(
        &self,
        signatures: &[Signature],
        mut ordinals: Range<u64>,
        mut visit_candidate: impl FnMut(u64) -> Result<bool>,
    ) -> Result<()> {
        let fingerprints: Vec<u32> = signatures.iter().map(compute_fingerprint).collect();
        let mut prefilter = vec![false; 1 << 16];
        fingerprints.iter().for_each(|&fingerprint| prefilter[fingerprint as u16 as usize] = true);
        let mut chunk = Vec::new();
        while !ordinals.is_empty() {
            let first_ordinal = ordinals.end.saturating_sub(SCAN_CHUNK_COUNT).max(ordinals.start);
            chunk.resize(((ordinals.end - first_ordinal) * FINGERPRINT_BYTES) as usize, 0);
            self.signatures.read_exact_at(&mut chunk, first_ordinal * FINGERPRINT_BYTES)?;
            for (index, bytes) in chunk.as_chunks().0.iter().enumerate().rev() {
                let fingerprint = u32::from_le_bytes(*bytes);
                let is_candidate = prefilter[fingerprint as u16 as usize] && fingerprints.contains(&fingerprint);
                if is_candidate && !visit_candidate(first_ordinal + index as u64)? {
                    return Ok(());
                }
            }
            ordinals.end = first_ordinal;
        }
        Ok(())
    }

    fn sync_files(&self) -> Result<()> {
        self.signatures.sync_data()?;
        Ok(self.slots.sync_data()?)
    }
}

pub struct IndexWriter {
    index: SlotIndex,
    slot_count: u64,
    last_entry: SlotEntry,
    synced_slot_count_at_open: u64,
}

impl IndexWriter {
    /// Opens or creates the indexes, positioned before the entries that may not have been synced and
    /// `replay_slot_count` more. The caller appends the remaining slots again from the log.
    pub fn open(directory: &Path, replay_slot_count: u64) -> Result<Self> {
        let index = SlotIndex::open_files(directory, true)?;
        let mut synced_slot_count_at_open = index.get_slot_count()?.saturating_sub(SYNC_INTERVAL_SLOTS);
        let mut slot_count = synced_slot_count_at_open.saturating_sub(replay_slot_count);
        let mut last_entry = index.read_previous_entry(slot_count)?;
        if index.signatures.metadata()?.len() < last_entry.transaction_count * FINGERPRINT_BYTES {
            (synced_slot_count_at_open, slot_count, last_entry) = (0, 0, SlotEntry::default());
        }
        Ok(Self { index, slot_count, last_entry, synced_slot_count_at_open })
    }

    pub fn exists_in(directory: &Path) -> bool {
        directory.join(SLOTS_FILE_NAME).exists()
    }

    /// Returns a number of slots that the log must contain.
    pub fn get_synced_slot_count_at_open(&self) -> u64 {
        self.synced_slot_count_at_open
    }

    /// Ends recovery: removes whatever follows the last appended slot, and syncs.
    pub fn truncate_and_sync(&self) -> Result<()> {
        self.index.slots.set_len(self.slot_count * ENTRY_BYTES)?;
        self.index.signatures.set_len(self.last_entry.transaction_count * FINGERPRINT_BYTES)?;
        self.index.sync_files()
    }

    pub fn get_slot_count(&self) -> u64 {
        self.slot_count
    }

    pub fn get_last_entry(&self) -> SlotEntry {
        self.last_entry
    }

    /// Appends the next slot. Call [`IndexWriter::sync_if_due`] before the following one.
    pub fn append_slot(&mut self, transactions: &[BlockEntry], log_offset: u64, ended_at_ns: u64) -> Result<()> {
        let mut bytes = Vec::with_capacity(transactions.len() * FINGERPRINT_BYTES as usize);
        transactions.iter().for_each(|entry| bytes.put_u32_le(compute_fingerprint(&entry.signature)));
        self.index.signatures.write_all_at(&bytes, self.last_entry.transaction_count * FINGERPRINT_BYTES)?;

        let transaction_count = self.last_entry.transaction_count + transactions.len() as u64;
        let bytes = [log_offset, transaction_count, ended_at_ns].map(u64::to_le_bytes);
        self.index.slots.write_all_at(bytes.as_flattened(), self.slot_count * ENTRY_BYTES)?;
        self.last_entry = SlotEntry { log_offset, transaction_count, ended_at_ns };
        self.slot_count += 1;
        Ok(())
    }

    pub fn sync_if_due(&self) -> Result<()> {
        // An entry that recovery rewrote with equal bytes needs no sync.
        let is_due =
            self.slot_count.is_multiple_of(SYNC_INTERVAL_SLOTS) && self.slot_count >= self.synced_slot_count_at_open;
        if is_due { self.index.sync_files() } else { Ok(()) }
    }
}
