//! Lets a start with a long history to copy end before that arrives.
//!
//! The start copies only the outcomes from a source's checkpoint on, which leaves a *gap* in the store. While the gap is open, an
//! absent outcome proves nothing until a peer has confirmed it, the executor is no source for those slots, and its log counts
//! the start as incomplete.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use quorate_types::{BlockTime, Slot};
use quorate_wire::Selection;

/// A process has at most one gap, because a peer's reply holds only for one end.
pub struct HistoryGap {
    /// A shorter history is copied before the first vote.
    min_outcome_count: u64,
    end: OnceLock<BlockTime>,
    is_filled: AtomicBool,
}

impl HistoryGap {
    pub(crate) fn new(min_outcome_count: u64) -> Self {
        Self { min_outcome_count, end: OnceLock::new(), is_filled: AtomicBool::new(false) }
    }

    /// Returns the block before which the store may lack outcomes. It must be read before the store is.
    pub fn get_open_end(&self) -> Option<BlockTime> {
        self.get_end().filter(|_| !self.is_filled())
    }

    /// Returns the end also after the gap is filled.
    pub fn get_end(&self) -> Option<BlockTime> {
        self.end.get().copied()
    }

    pub fn is_filled(&self) -> bool {
        self.is_filled.load(Ordering::Acquire)
    }

    pub(crate) fn can_open(&self, outcome_count: u64) -> bool {
        outcome_count >= self.min_outcome_count && self.get_end().is_none()
    }

    pub(crate) fn open(&self, end: BlockTime) {
        _ = self.end.set(end);
    }

    pub(crate) fn mark_filled(&self) {
        self.is_filled.store(true, Ordering::Release);
    }
}

/// Returns the end of the requester's gap if `selection` fills that. No other state transfer has a last slot.
pub(crate) fn find_gap_end_slot(selection: &Selection) -> Option<Slot> {
    if let Selection::State { filter, .. } = selection { filter.slots.end().checked_add(1) } else { None }
}

/// Fails if a reply that selects the slots from `start_slot` on may lack outcomes because of a gap. `was_filled` was read before
/// the store was.
pub(crate) fn check_selection(gap: &HistoryGap, was_filled: bool, start_slot: Slot) -> io::Result<()> {
    match gap.get_end().filter(|end| !was_filled && start_slot < end.slot) {
        Some(end) => {
            Err(io::Error::other(format!("this executor is still copying the outcomes before slot {}", end.slot)))
        }
        None => Ok(()),
    }
}
