//! Reads the blocks that a cold start has skipped, and raises their alarms.
//!
//! The balances prove that a node's address index omits no landing. A stolen key can sign without changing a balance, so
//! only the blocks show every theft.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use quorate_ledger::{Block, LedgerError};
use quorate_protocol::{Signature, Slot};
use quorate_storage::{DataDirectory, StorageError};

use super::Tasks;

const RETRY_DELAY: Duration = Duration::from_secs(2);
/// The progress is stored after this many blocks.
const STORE_INTERVAL_BLOCKS: Slot = 256;
/// The audit passes over this many blocks if the own nodes lack the next one.
const MISSING_STEP_BLOCKS: Slot = 256;

/// The ranges that await the audit, in ascending order. A block that has raised its alarms is in none.
pub struct SkippedBlocks {
    ranges: Mutex<Vec<RangeInclusive<Slot>>>,
    directory: DataDirectory,
}

impl SkippedBlocks {
    pub fn open(directory: DataDirectory) -> Result<Self, StorageError> {
        Ok(Self { ranges: Mutex::new(directory.read_skipped_blocks()?), directory })
    }

    /// Stores `skipped` before its blocks count as followed. A new range extends through `ledger_slot`, so that the further
    /// skips of one cold start need no write.
    pub fn add_range(&self, skipped: RangeInclusive<Slot>, ledger_slot: Slot) {
        let mut ranges = self.ranges.lock();
        let first_slot = ranges.last().map_or(0, |range| range.end() + 1).max(*skipped.start());
        if first_slot <= *skipped.end() {
            ranges.push(first_slot..=ledger_slot.max(*skipped.end()));
            self.store_ranges(&ranges);
        }
    }

    pub fn remove_range(&self, read: RangeInclusive<Slot>) {
        let mut ranges = self.ranges.lock();
        let split_range = |range: &RangeInclusive<Slot>| {
            let (first_slot, last_slot) = (*range.start(), *range.end());
            [first_slot..=last_slot.min(read.start().saturating_sub(1)), first_slot.max(read.end() + 1)..=last_slot]
        };
        let remaining = Vec::from_iter(ranges.iter().flat_map(split_range).filter(|range| !range.is_empty()));
        if remaining != *ranges {
            self.store_ranges(&remaining);
            *ranges = remaining;
        }
    }

    fn get_first_range(&self) -> Option<RangeInclusive<Slot>> {
        self.ranges.lock().first().cloned()
    }

    /// A file that cannot be written must not keep the executor from following the blocks.
    fn store_ranges(&self, ranges: &[RangeInclusive<Slot>]) {
        if let Err(error) = self.directory.write_skipped_blocks(ranges) {
            tracing::error!(%error, "cannot store the ranges of skipped blocks");
        }
    }
}

impl Tasks {
    /// Returns the transactions of `block` that one of the cluster's keys has signed, and that are no intents.
    pub(super) fn list_foreign_signatures(&self, block: &Block) -> Vec<Signature> {
        // The audit of landings checks the votes for the intents of watched fee payers. A retired key is watched but no
        // longer in `builder`, so the operator may move its funds.
        let (builder, watched) = (self.node.get_driver().builder.load(), &self.node.get_fee_payers().watched);
        let foreign = block
            .find_signed(|signer| builder.has_key(signer))
            .filter(|entry| entry.intent_key.is_none() || !watched.contains(entry.fee_payer.as_array()));
        foreign.map(|entry| entry.signature).collect()
    }

    pub(super) fn run_block_audit(&self) -> ! {
        let ledger = &self.node.get_driver().ledger;
        loop {
            std::thread::sleep(RETRY_DELAY);
            let is_due = |range: &RangeInclusive<Slot>| self.node.is_ready() && ledger.has_scanned(*range.end());
            let Some(range) = self.skipped_blocks.get_first_range().filter(is_due) else { continue };
            let mut next_slot = *range.start();
            // The connection reports other failed requests itself.
            if let Err(LedgerError::MissingBlock(cause)) = self.audit_blocks(&mut next_slot, *range.end()) {
                let last_slot = (next_slot + MISSING_STEP_BLOCKS - 1).min(*range.end());
                tracing::warn!(
                    first_slot = next_slot,
                    last_slot,
                    "skipped blocks were not checked for thefts: {cause}"
                );
                next_slot = last_slot + 1;
            }
            self.skipped_blocks.remove_range(*range.start()..=next_slot - 1);
        }
    }

    /// Advances `next_slot` past each block through `last_slot` that it has checked.
    fn audit_blocks(&self, next_slot: &mut Slot, last_slot: Slot) -> Result<(), LedgerError> {
        let (driver, first_slot) = (self.node.get_driver(), *next_slot);
        for block in driver.ledger.get_connection().subscribe_skipped_blocks(first_slot)?.messages {
            let block = block?;
            let signatures = self.list_foreign_signatures(&block);
            driver.alarms.raise_for_skipped_block(block.slot, &signatures);
            *next_slot = block.slot + 1;
            if !signatures.is_empty() || block.slot.is_multiple_of(STORE_INTERVAL_BLOCKS) {
                driver.alarms.try_sync();
                self.skipped_blocks.remove_range(first_slot..=block.slot);
            }
            if block.slot >= last_slot {
                tracing::info!(last_slot, "checked the skipped blocks for thefts");
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_blocks_outlast_a_restart_apart_from_those_that_have_been_read() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path(), [1; 16], 0).unwrap();
        let open = || SkippedBlocks::open(directory.clone()).unwrap();
        let skipped = open();
        skipped.add_range(100..=149, 500);
        skipped.remove_range(150..=150);
        skipped.add_range(151..=300, 510);
        assert_eq!(*open().ranges.lock(), [100..=149, 151..=500]);

        let skipped = open();
        skipped.add_range(400..=600, 700);
        skipped.remove_range(100..=200);
        assert_eq!(*open().ranges.lock(), [201..=500, 501..=700]);
    }
}
