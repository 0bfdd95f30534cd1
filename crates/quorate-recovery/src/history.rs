//! Chooses the one source that supplies a long history.
//!
//! A source has every outcome before its checkpoint. So one *supplier* sends those, while the other sources wait, and are then
//! asked only for the later ones. The copy raises this executor's own checkpoint as it goes, so that it resumes there after a
//! restart, and with another supplier.

use std::ops::RangeInclusive;

use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, Slot};
use quorate_wire::PersistentState;

/// Another source takes over if the supplier has not made the required progress for this long. Each takeover doubles the
/// timeout, because a narrow link or a slow disk at the requester makes every supplier look slow.
const SUPPLIER_TIMEOUT_US: u64 = 1_000_000;
const MAX_DOUBLING_COUNT: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryProgress {
    pub supplier: ExecutorIndex,
    /// The supplier's estimates, when it began and now.
    pub total_count: u64,
    pub remaining_count: u64,
}

pub struct HistoryTransfer {
    /// A history with fewer outcomes comes from all sources at once, which saves round trips.
    pub(crate) min_outcome_count: u64,
    /// The store has every outcome before this block, but may not have synced them.
    complete_block: BlockTime,
    progress: Option<HistoryProgress>,
    /// When the supplier's timeout began, and its remaining count then.
    mark: (u64, u64),
    takeover_count: u32,
    /// The checkpoint of the disk at the start, and whether an unfinished copy had raised it.
    start_slot: Slot,
    is_resumed: bool,
    /// The peers that have reported `complete_block`.
    suppliers: ExecutorSet,
}

impl HistoryTransfer {
    pub(crate) fn new(min_outcome_count: u64, persistent_state: &PersistentState) -> Self {
        let start_slot = persistent_state.coverage.checkpoint.slot;
        Self {
            min_outcome_count,
            complete_block: BlockTime::default(),
            progress: None,
            mark: (0, 0),
            takeover_count: 0,
            start_slot,
            is_resumed: start_slot > 0 && !persistent_state.is_complete,
            suppliers: ExecutorSet::EMPTY,
        }
    }

    pub fn get_complete_block(&self) -> BlockTime {
        self.complete_block
    }

    /// Returns `None` unless a supplier is sending.
    pub fn get_progress(&self) -> Option<HistoryProgress> {
        self.progress
    }

    /// Returns the slots whose outcomes have come from one peer each, and that peer if it is the same for all.
    pub(crate) fn find_supplied_slots(&self) -> Option<(RangeInclusive<Slot>, Option<ExecutorIndex>)> {
        let first_slot = if self.is_resumed { 0 } else { self.start_slot };
        let slots = first_slot..=self.complete_block.slot.max(self.start_slot).checked_sub(1)?;
        let supplier = self.suppliers.iter().next().filter(|_| self.suppliers.len() == 1 && !self.is_resumed);
        (!slots.is_empty()).then_some((slots, supplier))
    }

    pub(crate) fn is_supplier(&self, peer: ExecutorIndex) -> bool {
        self.progress.is_some_and(|progress| progress.supplier == peer)
    }

    /// Makes `peer`, which has `outcome_count` to send, the supplier unless a timely one exists. Returns whether it did.
    pub(crate) fn try_assign_supplier(&mut self, now_us: u64, peer: ExecutorIndex, outcome_count: u64) -> bool {
        if self.progress.is_some() {
            if now_us < self.mark.0 + (SUPPLIER_TIMEOUT_US << self.takeover_count.min(MAX_DOUBLING_COUNT)) {
                return false;
            }
            self.takeover_count += 1;
        }
        self.progress =
            Some(HistoryProgress { supplier: peer, total_count: outcome_count, remaining_count: outcome_count });
        self.mark = (now_us, outcome_count);
        true
    }

    /// Reports that the store has every outcome before `block`. A `remaining_count` of zero ends the role of `peer`.
    pub(crate) fn record_progress(&mut self, now_us: u64, peer: ExecutorIndex, block: BlockTime, remaining_count: u64) {
        self.complete_block = self.complete_block.max(block);
        self.suppliers.insert(peer);
        let Some(progress) = self.progress.as_mut().filter(|progress| progress.supplier == peer) else { return };
        progress.total_count = progress.total_count.max(remaining_count);
        progress.remaining_count = remaining_count;
        if remaining_count == 0 {
            self.progress = None;
        } else if remaining_count + self.min_outcome_count / 16 < self.mark.1 {
            self.mark = (now_us, remaining_count);
        }
    }

    pub(crate) fn release_supplier(&mut self, peer: ExecutorIndex) {
        self.progress.take_if(|progress| progress.supplier == peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_supplier_is_replaced_and_each_takeover_doubles_the_timeout() {
        let (mut copy, block) =
            (HistoryTransfer::new(1_600, &PersistentState::default()), BlockTime { slot: 5, time_ms: 7 });
        assert!(copy.try_assign_supplier(0, 1, 5_000));
        copy.record_progress(10, 1, block, 4_899);
        copy.record_progress(20, 1, block, 4_800);
        assert!(!copy.try_assign_supplier(SUPPLIER_TIMEOUT_US + 9, 2, 4_800));
        assert!(copy.try_assign_supplier(SUPPLIER_TIMEOUT_US + 10, 2, 4_800) && !copy.is_supplier(1));
        assert!(!copy.try_assign_supplier(3 * SUPPLIER_TIMEOUT_US + 9, 3, 4_800));
        copy.record_progress(3 * SUPPLIER_TIMEOUT_US, 2, BlockTime::default(), 0);
        assert_eq!((copy.get_progress(), copy.get_complete_block()), (None, block));
    }
}
