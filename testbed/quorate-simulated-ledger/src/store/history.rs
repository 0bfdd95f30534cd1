//! Queries over the durable part of a running ledger, for the feed and JSON-RPC.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quorate_types::{Signature, Slot};

use super::{Arrival, BodyReader, FrameReader, SlotIndex, to_time_ms};

const BODY_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct LandedTransaction {
    pub slot: Slot,
    /// The number of transactions that landed before this one.
    pub ordinal: u64,
    pub arrival: Arrival,
}

pub struct History {
    directory: PathBuf,
    index: SlotIndex,
    /// The newest slot in the index.
    newest_slot: AtomicU64,
    synced_log_offset: AtomicU64,
    flushed_body_count: AtomicU64,
}

impl History {
    pub fn open(directory: &Path, synced_log_offset: u64, transaction_count: u64) -> Result<Self> {
        let index = SlotIndex::open(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            newest_slot: (index.get_slot_count()? - 1).into(),
            index,
            synced_log_offset: synced_log_offset.into(),
            flushed_body_count: transaction_count.into(),
        })
    }

    /// Returns the newest complete slot.
    pub fn get_newest_slot(&self) -> Slot {
        self.newest_slot.load(Ordering::Acquire)
    }

    pub fn set_newest_slot(&self, slot: Slot) {
        self.newest_slot.store(slot, Ordering::Release);
    }

    pub fn set_synced_log_offset(&self, offset: u64) {
        self.synced_log_offset.store(offset, Ordering::Release);
    }

    pub fn set_flushed_body_count(&self, count: u64) {
        self.flushed_body_count.store(count, Ordering::Release);
    }

    pub fn get_index(&self) -> &SlotIndex {
        &self.index
    }

    /// Returns the timestamp of `slot`, in Unix milliseconds. The slot before it must be complete.
    pub fn read_time_ms(&self, slot: Slot) -> Result<u64> {
        Ok(to_time_ms(self.index.read_entry(slot.saturating_sub(1))?.ended_at_ns))
    }

    /// Returns the transactions of the complete `slot`.
    pub fn read_block(&self, slot: Slot) -> Result<Vec<LandedTransaction>> {
        let (start, end) = (self.index.read_previous_entry(slot)?, self.index.read_entry(slot)?);
        let expected_count = end.transaction_count.wrapping_sub(start.transaction_count);
        if expected_count == 0 {
            return Ok(Vec::new());
        }
        let transactions = self.read_transactions(start.log_offset..end.log_offset, start.transaction_count)?;
        ensure!(
            transactions.len() as u64 == expected_count && transactions.iter().all(|landed| landed.slot == slot),
            "the slot index disagrees with the log: slot={slot}, expected_count={expected_count}, actual_count={}",
            transactions.len()
        );
        Ok(transactions)
    }

    /// Looks each of `signatures` up in the open slot and in the newest `slot_count` complete ones.
    pub fn find_transactions(
        &self,
        signatures: &[Signature],
        slot_count: u64,
    ) -> Result<Vec<Option<LandedTransaction>>> {
        let newest_slot = self.get_newest_slot();
        let slots = (newest_slot + 1).saturating_sub(slot_count)..newest_slot + 1;
        let (start, end) = (self.index.read_previous_entry(slots.start)?, self.index.read_entry(newest_slot)?);
        let mut results = vec![None; signatures.len()];
        let prefixes: BTreeSet<_> = signatures.iter().map(|signature| &signature.0[..8]).collect();
        // Returns whether a signature is still missing.
        let mut match_transactions = |transactions: Vec<LandedTransaction>| {
            for landed in transactions.iter().filter(|landed| prefixes.contains(&landed.arrival.signature.0[..8])) {
                for (signature, result) in signatures.iter().zip(&mut results) {
                    if *signature == landed.arrival.signature {
                        *result = Some(landed.clone());
                    }
                }
            }
            results.iter().any(Option::is_none)
        };

        let open_offsets = end.log_offset..self.synced_log_offset.load(Ordering::Acquire);
        if match_transactions(self.read_transactions(open_offsets, end.transaction_count)?) {
            let mut searched_slot = None;
            self.index.scan_candidates(signatures, start.transaction_count..end.transaction_count, |ordinal| {
                let slot = self.index.find_slot(ordinal, slots.clone())?;
                Ok(searched_slot.replace(slot) == Some(slot) || match_transactions(self.read_block(slot)?))
            })?;
        }
        Ok(results)
    }

    /// Returns a reader of the bodies through `slot`, once they have left the write buffer.
    pub fn open_bodies(&self, slot: Slot) -> Result<BodyReader> {
        let transaction_count = self.index.read_entry(slot)?.transaction_count;
        let started_at = Instant::now();
        while self.flushed_body_count.load(Ordering::Acquire) < transaction_count
            && started_at.elapsed() < BODY_FLUSH_TIMEOUT
        {
            std::thread::sleep(Duration::from_millis(5));
        }
        BodyReader::open(&self.directory)
    }

    fn read_transactions(&self, offsets: Range<u64>, first_ordinal: u64) -> Result<Vec<LandedTransaction>> {
        let mut frames = FrameReader::open(&self.directory, offsets.start)?;
        let mut transactions = Vec::new();
        while frames.get_offset() < offsets.end {
            let frame = frames.read_synced_frame()?;
            for arrival in frame.iter_accepted().cloned() {
                let ordinal = first_ordinal + transactions.len() as u64;
                transactions.push(LandedTransaction { slot: frame.slot, ordinal, arrival });
            }
        }
        Ok(transactions)
    }
}
