//! Searches old blocks for a landing that an unverified store lacks. It changes nothing on the disk, so a restart finds
//! the same landing again.

use std::ops::RangeInclusive;

use quorate_types::{IntentKey, Slot};

use crate::{BlockEntry, Driver, Node, RouterInput};

/// The length of the first range. It doubles until a block is missing, and then a bisection finds the oldest block.
const FIRST_RANGE_SLOTS: Slot = 64;
const RETRY_DELAY_US: u64 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockReadError {
    /// The ledger's nodes have purged the block, or never had it.
    Missing,
    /// A later attempt can succeed.
    Unavailable,
}

enum RangeResult {
    Complete,
    MissingLanding(Slot, IntentKey),
    MissingBlock,
    RecoveryEnded,
}

impl<D: Driver> Node<D> {
    /// Carries out a [`Task::RescanBlocks`](super::Task::RescanBlocks), newest range first, as far back as the ledger has
    /// blocks. `subscribe` yields the final blocks from a slot on. Returns a landing that the store lacks.
    pub async fn rescan_blocks<I: Iterator<Item = Result<(Slot, Vec<BlockEntry>), BlockReadError>>>(
        &self,
        slots: RangeInclusive<Slot>,
        subscribe: impl Fn(Slot) -> Result<I, BlockReadError>,
    ) -> Option<(Slot, IntentKey)> {
        let (first_slot, mut end_slot, mut slot_count) = (*slots.start(), slots.end() + 1, FIRST_RANGE_SLOTS);
        let (mut landing, mut growth_factor) = (None, 2);
        while first_slot < end_slot && landing.is_none() {
            let start_slot = end_slot.saturating_sub(slot_count).max(first_slot);
            match self.rescan_range(start_slot, end_slot, &subscribe).await {
                RangeResult::Complete => (end_slot, slot_count) = (start_slot, growth_factor * slot_count),
                RangeResult::MissingLanding(slot, key) => landing = Some((slot, key)),
                RangeResult::MissingBlock if slot_count > 1 => (slot_count, growth_factor) = (slot_count / 2, 1),
                RangeResult::MissingBlock | RangeResult::RecoveryEnded => break,
            }
        }
        self.driver.send_to_router(&mut vec![RouterInput::RescanResult(landing.map(|(slot, _)| slot))]);
        landing
    }

    async fn rescan_range<I: Iterator<Item = Result<(Slot, Vec<BlockEntry>), BlockReadError>>>(
        &self,
        mut next_slot: Slot,
        end_slot: Slot,
        subscribe: &impl Fn(Slot) -> Result<I, BlockReadError>,
    ) -> RangeResult {
        let mut blocks = subscribe(next_slot);
        while next_slot < end_slot {
            if !*self.is_import_allowed.read().await {
                return RangeResult::RecoveryEnded;
            }
            let block = blocks.as_mut().map_err(|error| *error);
            match block.and_then(|blocks| blocks.next().unwrap_or(Err(BlockReadError::Unavailable))) {
                Ok((slot, entries)) => {
                    if let Some(key) = self.find_missing_landing(entries).await {
                        return RangeResult::MissingLanding(slot, key);
                    }
                    next_slot = slot + 1;
                }
                Err(BlockReadError::Missing) => return RangeResult::MissingBlock,
                Err(BlockReadError::Unavailable) => {
                    self.driver.sleep(RETRY_DELAY_US).await;
                    blocks = subscribe(next_slot);
                }
            }
        }
        RangeResult::Complete
    }

    async fn find_missing_landing(&self, entries: Vec<BlockEntry>) -> Option<IntentKey> {
        let fee_payers = self.get_fee_payers();
        let landings = entries.iter().filter(|entry| fee_payers.watched.contains(&entry.fee_payer));
        let keys = Vec::from_iter(landings.map(|entry| entry.key));
        if keys.is_empty() {
            return None;
        }
        self.driver.list_unknown_keys(keys).await.into_iter().find(|&key| !self.has_inherited_damage(key))
    }
}
