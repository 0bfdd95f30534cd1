//! Reads the blocks that a cold start has skipped, and raises their alarms.
//!
//! The balances prove that a node's address index omits no landing. A stolen key can sign without changing a balance, so
//! only the blocks show every theft.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use quorate_ledger::{Block, LedgerError};
use quorate_storage::SKIPPED_BLOCKS_FILE;
use quorate_storage::{DataDirectory, StorageError};
use quorate_types::{Backoff, Signature, Slot};

use super::Tasks;
use crate::alarms::Alarms;

/// The delay of the next round doubles within these bounds while the nodes supply none of the blocks.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(3600));
/// The progress is stored after this many blocks.
const STORE_INTERVAL_BLOCKS: Slot = 256;

/// The slot and the foreign signatures of each block from some slot on. An error is the last item.
type BlockSignatures<'a> = Box<dyn Iterator<Item = Result<(Slot, Vec<Signature>), LedgerError>> + 'a>;

/// The ranges that await the audit, in ascending order. A block that has raised its alarms is in none.
pub struct SkippedBlocks {
    ranges: Mutex<Vec<RangeInclusive<Slot>>>,
    directory: DataDirectory,
}

impl SkippedBlocks {
    pub fn open(directory: DataDirectory) -> Result<Self, StorageError> {
        Ok(Self { ranges: Mutex::new(SKIPPED_BLOCKS_FILE.read(&directory)?), directory })
    }

    /// Raises the alarms for `signatures`, which the scanner has found in the last block of `slots`. It has skipped the others.
    pub fn record_scan(
        &self,
        alarms: &Alarms,
        slots: RangeInclusive<Slot>,
        signatures: &[Signature],
        ledger_slot: Slot,
    ) {
        let (first_slot, slot) = slots.into_inner();
        // A new cluster skips the blocks before its first.
        if first_slot > 1 && first_slot < slot {
            self.add_range(first_slot..=slot - 1, ledger_slot);
        }
        // After a restart, the scanner can read a block that it has skipped before.
        if self.ranges.lock().iter().any(|range| range.contains(&slot)) {
            alarms.raise_for_skipped_block(slot, signatures);
        } else {
            alarms.raise_for_block(slot, signatures);
        }
        alarms.try_sync();
        if !signatures.is_empty() {
            self.remove_range(slot..=slot);
        }
    }

    /// Stores `skipped` before its blocks count as followed. A new range extends through `ledger_slot`, so that the further
    /// skips of one cold start need no write.
    fn add_range(&self, skipped: RangeInclusive<Slot>, ledger_slot: Slot) {
        let mut ranges = self.ranges.lock();
        let first_slot = ranges.last().map_or(0, |range| range.end() + 1).max(*skipped.start());
        if first_slot <= *skipped.end() {
            ranges.push(first_slot..=ledger_slot.max(*skipped.end()));
            self.store_ranges(&ranges);
        }
    }

    fn remove_range(&self, read: RangeInclusive<Slot>) {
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

    fn list_ranges(&self) -> Vec<RangeInclusive<Slot>> {
        self.ranges.lock().clone()
    }

    /// A file that cannot be written must not keep the executor from following the blocks.
    fn store_ranges(&self, ranges: &[RangeInclusive<Slot>]) {
        if let Err(error) = SKIPPED_BLOCKS_FILE.write(&self.directory, &ranges.to_vec()) {
            tracing::error!(%error, "cannot store the ranges of skipped blocks");
        }
    }
}

struct BlockAudit<'a> {
    skipped_blocks: &'a SkippedBlocks,
    alarms: &'a Alarms,
    subscribe_blocks: &'a dyn Fn(Slot) -> Result<BlockSignatures<'a>, LedgerError>,
}

impl BlockAudit<'_> {
    /// Checks the blocks of `range` up to the first that fails, and those that a binary search for the end of that gap
    /// finds. All others stay in `skipped_blocks`. The pivot is random, so a later round finds the blocks between two gaps.
    fn audit_range(&self, range: RangeInclusive<Slot>) {
        let (mut failed_slot, mut last_slot) = range.into_inner();
        let Err(error) = self.audit_blocks(&mut failed_slot, last_slot) else { return };
        tracing::warn!(slot = failed_slot, "cannot check a skipped block for thefts, and will try again: {error}");
        while failed_slot < last_slot {
            let pivot_slot = rand::random_range(failed_slot + 1..=last_slot);
            let mut next_slot = pivot_slot;
            // The next round starts at a block that fails after others, and logs its error.
            let _ = self.audit_blocks(&mut next_slot, last_slot);
            if next_slot == pivot_slot {
                failed_slot = pivot_slot;
            } else {
                last_slot = pivot_slot - 1;
            }
        }
    }

    /// Advances `next_slot` past each block through `last_slot` that it has checked, and removes those from `skipped_blocks`.
    fn audit_blocks(&self, next_slot: &mut Slot, last_slot: Slot) -> Result<(), LedgerError> {
        let first_slot = *next_slot;
        let result =
            (self.subscribe_blocks)(first_slot)?.take((last_slot + 1 - first_slot) as usize).try_for_each(|block| {
                let (slot, signatures) = block?;
                self.alarms.raise_for_skipped_block(slot, &signatures);
                *next_slot = slot + 1;
                if !signatures.is_empty() || slot.is_multiple_of(STORE_INTERVAL_BLOCKS) {
                    self.alarms.try_sync();
                    self.skipped_blocks.remove_range(first_slot..=slot);
                }
                Ok(())
            });
        if *next_slot > first_slot {
            self.skipped_blocks.remove_range(first_slot..=*next_slot - 1);
        }
        result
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

    /// Returns every block from `first_slot` on, slowly enough to delay no other call of the ledger.
    pub(super) fn subscribe_past_blocks(
        &self,
        first_slot: Slot,
    ) -> Result<impl Iterator<Item = Result<Block, LedgerError>> + use<>, LedgerError> {
        let ledger = &self.node.get_driver().ledger;
        Ok(match ledger.get_solana() {
            Some(solana) => solana.subscribe_skipped_blocks(first_slot)?.messages,
            None => ledger.get_connection().subscribe_blocks(first_slot)?.messages,
        })
    }

    pub(super) fn run_block_audit(&self) -> ! {
        let (ledger, alarms) = (&self.node.get_driver().ledger, &self.node.get_driver().alarms);
        let subscribe_blocks = |first_slot| -> Result<BlockSignatures<'_>, LedgerError> {
            let blocks = self.subscribe_past_blocks(first_slot)?;
            Ok(Box::new(blocks.map(|block| {
                block.map(|block| (block.slot, self.list_foreign_signatures(&ledger.select_owned(block))))
            })))
        };
        let audit = BlockAudit { skipped_blocks: &self.skipped_blocks, alarms, subscribe_blocks: &subscribe_blocks };
        let mut failure_count = 0;
        loop {
            std::thread::sleep(RETRY_BACKOFF.compute_delay(failure_count));
            let last_slot = self.skipped_blocks.list_ranges().last().map(|range| *range.end());
            if !self.node.is_ready() || !last_slot.is_some_and(|slot| ledger.has_scanned(slot)) {
                continue;
            }
            // The scanner may have removed a block until it passed `last_slot`.
            let ranges = self.skipped_blocks.list_ranges();
            ranges.iter().cloned().for_each(|range| audit.audit_range(range));
            let remaining = self.skipped_blocks.list_ranges();
            if remaining.is_empty() {
                tracing::info!("checked the skipped blocks for thefts");
            }
            failure_count = if remaining == ranges { failure_count + 1 } else { 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_api::format_signature;

    use super::*;

    /// The stored state of an executor that has just started.
    struct Executor {
        skipped_blocks: SkippedBlocks,
        alarms: Alarms,
    }

    fn create_signatures(slot: Slot, theft_slots: &[Slot]) -> Vec<Signature> {
        let bytes = std::array::from_fn(|index| slot.to_le_bytes()[index % 8]);
        Vec::from_iter(theft_slots.contains(&slot).then_some(Signature(bytes)))
    }

    impl Executor {
        fn start(directory: &DataDirectory) -> Self {
            let alarms = Alarms::open(directory.clone()).unwrap();
            Self { skipped_blocks: SkippedBlocks::open(directory.clone()).unwrap(), alarms }
        }

        /// Passes the blocks of `slots` as the scanner does, while the ledger is at the last of them.
        fn scan_blocks(&self, mut next_slot: Slot, slots: &[Slot], theft_slots: &[Slot]) {
            for &slot in slots {
                let signatures = create_signatures(slot, theft_slots);
                self.skipped_blocks.record_scan(&self.alarms, next_slot..=slot, &signatures, slots[slots.len() - 1]);
                next_slot = slot + 1;
            }
        }

        /// Runs one round, in which the blocks for which `is_missing` holds fail. Returns the number of subscriptions.
        fn audit_ranges(&self, theft_slots: &[Slot], is_missing: impl Fn(Slot) -> bool) -> usize {
            let subscription_count = std::cell::Cell::new(0);
            let read_block = |slot| match is_missing(slot) {
                true => Err(LedgerError::MissingBlock(format!("no node has the block of height {slot}"))),
                false => Ok((slot, create_signatures(slot, theft_slots))),
            };
            let subscribe_blocks = |first_slot| -> Result<BlockSignatures<'_>, LedgerError> {
                subscription_count.set(subscription_count.get() + 1);
                Ok(Box::new((first_slot..).map(&read_block)))
            };
            let Self { skipped_blocks, alarms } = self;
            let audit = BlockAudit { skipped_blocks, alarms, subscribe_blocks: &subscribe_blocks };
            skipped_blocks.list_ranges().into_iter().for_each(|range| audit.audit_range(range));
            subscription_count.get()
        }
    }

    fn create_directory() -> (tempfile::TempDir, DataDirectory) {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path(), [1; 16], 0).unwrap();
        (path, directory)
    }

    #[test]
    fn theft_in_a_block_that_the_scanner_skips_raises_one_alarm_after_a_restart() {
        let ((_path, directory), theft_slots) = (create_directory(), [300, 400]);
        Executor::start(&directory).scan_blocks(100, &[100, 400, 500], &theft_slots);
        let executor = Executor::start(&directory);
        assert_eq!(executor.alarms.clear().unwrap(), 1);
        executor.audit_ranges(&theft_slots, |_| false);

        let executor = Executor::start(&directory);
        let expected = format!("{} before slot 400", format_signature(&create_signatures(300, &theft_slots)[0]));
        assert!(executor.alarms.describe_last_alarm().unwrap().contains(&expected));
        assert_eq!((executor.alarms.get_count(), executor.skipped_blocks.list_ranges()), (1, Vec::new()));
    }

    #[test]
    fn blocks_before_the_first_of_a_new_cluster_are_not_audited() {
        let (_path, directory) = create_directory();
        let executor = Executor::start(&directory);
        executor.scan_blocks(1, &[500, 501], &[]);
        assert_eq!(executor.skipped_blocks.list_ranges(), []);
    }

    #[test]
    fn theft_directly_after_missing_blocks_raises_its_alarm_in_the_first_round() {
        for missing_slots in [200..=200, 101..=1_000_100] {
            let ((_path, directory), theft_slots) = (create_directory(), [missing_slots.end() + 1]);
            let executor = Executor::start(&directory);
            executor.scan_blocks(100, &[100, missing_slots.end() + 300], &[]);
            let subscription_count = executor.audit_ranges(&theft_slots, |slot| missing_slots.contains(&slot));
            assert!(subscription_count < 200, "subscription_count={subscription_count}");
            assert_eq!((executor.alarms.get_count(), executor.skipped_blocks.list_ranges()), (1, vec![missing_slots]));
        }
    }

    #[test]
    fn thefts_between_gaps_and_in_blocks_that_return_raise_one_alarm_each() {
        let ((_path, directory), theft_slots) = (create_directory(), [110, 121, 130]);
        let executor = Executor::start(&directory);
        executor.scan_blocks(100, &[100, 140], &[]);
        // A round finds block 121 with a probability of at least 1 in 40.
        for _ in 0..10_000 {
            executor.audit_ranges(&theft_slots, |slot| slot != 121);
        }
        assert_eq!(executor.alarms.get_count(), 1);
        executor.audit_ranges(&theft_slots, |_| false);
        assert_eq!((executor.alarms.get_count(), executor.skipped_blocks.list_ranges()), (3, Vec::new()));
    }

    #[test]
    fn alarm_of_a_skipped_block_does_not_repeat_a_later_one_after_a_restart() {
        let ((_path, directory), theft_slots) = (create_directory(), [300, 501]);
        let executor = Executor::start(&directory);
        executor.scan_blocks(100, &[100, 500], &theft_slots);
        executor.scan_blocks(501, &[501], &theft_slots);
        executor.audit_ranges(&theft_slots, |_| false);
        assert_eq!(executor.alarms.clear().unwrap(), 2);
        let executor = Executor::start(&directory);
        executor.scan_blocks(501, &[501], &theft_slots);
        assert_eq!(executor.alarms.get_count(), 0);
    }

    #[test]
    fn crash_between_an_alarm_and_the_removal_of_its_block_does_not_repeat_it() {
        let ((_path, directory), theft_slots) = (create_directory(), [300]);
        let executor = Executor::start(&directory);
        executor.scan_blocks(100, &[100, 500], &theft_slots);
        executor.audit_ranges(&theft_slots, |_| false);
        SKIPPED_BLOCKS_FILE.write(&directory, &vec![257..=500]).unwrap();
        let executor = Executor::start(&directory);
        assert_eq!(executor.alarms.clear().unwrap(), 1);
        executor.audit_ranges(&theft_slots, |_| false);
        assert_eq!(executor.alarms.get_count(), 0);
    }

    #[test]
    fn skipped_theft_that_a_second_scan_reads_raises_its_alarm_below_an_earlier_one() {
        let ((_path, directory), theft_slots) = (create_directory(), [300, 400]);
        Executor::start(&directory).scan_blocks(100, &[100, 400, 500], &theft_slots);
        let executor = Executor::start(&directory);
        executor.scan_blocks(100, &Vec::from_iter(100..=500), &theft_slots);
        executor.audit_ranges(&theft_slots, |_| false);
        assert_eq!(executor.alarms.get_count(), 2);
    }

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
