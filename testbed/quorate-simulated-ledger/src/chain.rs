//! The optional behavior of a real chain: skipped slots, abandoned blocks, delayed finality and failed transactions.
//!
//! The rest of this crate numbers blocks by height, which has no gaps, and calls that number `slot`. Only this module and
//! JSON-RPC know Solana's slots, which also count the slots without a block.

use anyhow::{Result, ensure};
use quorate_ledger::BlockEntry;
use quorate_transaction::MAX_PIN_AGE_SLOTS;
use quorate_types::{ExecutionError, Signature, Slot};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// A leader that is down skips this many consecutive slots.
const LEADER_SLOT_COUNT: u64 = 4;
const MAX_MISSING_SLOT_PERCENT: u8 = 50;
const MAX_FINALITY_SLOTS: u16 = 200;
const _: () = assert!(MAX_FINALITY_SLOTS as u64 + MAX_PIN_AGE_SLOTS < crate::recovery::MIN_INITIAL_SLOT_COUNT);

/// All are off by default, because the requirements specify a ledger without them. Turn them on to test what a real
/// chain does to bots and executors. With any of them, the ledger sends no receipts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct ChainOptions {
    /// The share of slots without a block, in evenly spaced runs of four. Submissions wait for the next block.
    #[arg(long, default_value_t = 0)]
    pub skipped_slot_percent: u8,
    /// The share of slots whose block is processed and then abandoned. Its transactions have not landed.
    #[arg(long, default_value_t = 0)]
    pub abandoned_block_percent: u8,
    /// The number of later blocks after which a block is final.
    #[arg(long, default_value_t = 0)]
    pub finality_slots: u16,
    /// The share of transactions that land with an error.
    #[arg(long, default_value_t = 0)]
    pub failed_transaction_percent: u8,
}

impl ChainOptions {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let Self { skipped_slot_percent, abandoned_block_percent, finality_slots, failed_transaction_percent } = *self;
        ensure!(
            skipped_slot_percent.saturating_add(abandoned_block_percent) <= MAX_MISSING_SLOT_PERCENT,
            "skipped_slot_percent={skipped_slot_percent} and abandoned_block_percent={abandoned_block_percent} sum to more than {MAX_MISSING_SLOT_PERCENT}"
        );
        ensure!(finality_slots <= MAX_FINALITY_SLOTS, "finality_slots={finality_slots} is above {MAX_FINALITY_SLOTS}");
        ensure!(
            failed_transaction_percent <= 100,
            "failed_transaction_percent={failed_transaction_percent} is above 100"
        );
        Ok(())
    }

    /// Returns the number of slots before the block of `height` that are missing in runs of `run_length`.
    fn count_missing_slots(&self, height: Slot, percent: u8, run_length: u64) -> u64 {
        let block_percent = u64::from(100 - self.skipped_slot_percent - self.abandoned_block_percent);
        height * u64::from(percent) / block_percent / run_length * run_length
    }

    pub fn to_solana_slot(&self, height: Slot) -> Slot {
        height
            + self.count_missing_slots(height, self.skipped_slot_percent, LEADER_SLOT_COUNT)
            + self.count_missing_slots(height, self.abandoned_block_percent, 1)
    }

    /// Returns the first of the heights below `end_height` whose slot is at least `solana_slot`, or else `end_height`.
    pub fn find_height(&self, solana_slot: Slot, end_height: Slot) -> Slot {
        let mut heights = 0..end_height;
        while !heights.is_empty() {
            let middle = heights.start.midpoint(heights.end);
            heights =
                if self.to_solana_slot(middle) < solana_slot { middle + 1..heights.end } else { heights.start..middle };
        }
        heights.start
    }

    /// Returns the number of slots from the previous block to that of `height`.
    pub fn count_slots(&self, height: Slot) -> u32 {
        (self.to_solana_slot(height) - self.to_solana_slot(height - 1)) as u32
    }

    /// Returns whether the first slot after the previous block has a block that is abandoned.
    pub fn follows_abandoned_block(&self, height: Slot) -> bool {
        let count_abandoned = |height| self.count_missing_slots(height, self.abandoned_block_percent, 1);
        count_abandoned(height) > count_abandoned(height - 1)
    }

    pub fn get_final_height(&self, newest_height: Slot) -> Slot {
        newest_height - Slot::from(self.finality_slots)
    }

    /// Returns the value of `meta.err` of a landed transaction.
    pub fn find_error_json(&self, signature: &Signature) -> Option<Value> {
        let sample = u32::from_le_bytes(*signature.0[32..].first_chunk().expect("a signature has 64 bytes")) % 100;
        (sample < self.failed_transaction_percent.into()).then(|| json!({"InstructionError": [0, {"Custom": 1}]}))
    }

    /// Adds to `entry`, which landed at `height`, what depends on these options.
    pub fn complete_execution(&self, entry: &mut BlockEntry, height: Slot) {
        entry.execution.error = self.find_error_json(&entry.signature).as_ref().map(ExecutionError::from_json);
        entry.execution.solana_slot = (!self.is_default()).then(|| self.to_solana_slot(height));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_slots_have_their_shares_and_map_back_to_heights() {
        let chain = ChainOptions { skipped_slot_percent: 20, abandoned_block_percent: 30, ..ChainOptions::default() };
        assert_eq!(chain.to_solana_slot(500), 1000);
        assert_eq!((1..=500).filter(|&height| chain.follows_abandoned_block(height)).count(), 300);
        for height in 1..500 {
            assert_eq!(chain.find_height(chain.to_solana_slot(height - 1) + 1, 1000), height);
            assert_eq!(chain.find_height(chain.to_solana_slot(height), 1000), height);
        }
        assert_eq!(chain.find_height(Slot::MAX, 1000), 1000);
        let error = ChainOptions { skipped_slot_percent: 255, ..chain }.validate().unwrap_err();
        assert!(error.to_string().contains("skipped_slot_percent=255"));
    }
}
