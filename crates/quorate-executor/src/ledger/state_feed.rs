//! Keeps the recent slots' state, from this executor's own feed.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use quorate_protocol::Slot;
use quorate_transaction::SlotWindow;

use super::LedgerState;
use crate::clock::get_monotonic_us;

/// The recent slots' state.
pub struct Feed {
    pub window: SlotWindow,
    /// When the newest slot arrived.
    pub updated_us: u64,
}

impl LedgerState {
    /// Returns the feed's newest slot, once the feed has reached a slot that the ledger reported after the start.
    pub fn get_newest_slot(&self) -> Option<Slot> {
        let start_slot = self.start_slot_number.load(Ordering::Relaxed).checked_sub(1)?;
        Some(self.feed.load().as_ref()?.window.get_newest_slot()).filter(|&slot| slot >= start_slot)
    }

    /// Publishes each new slot in [`LedgerState::feed`], and calls `handle_input` after any new input of builds. Returns
    /// only a failure.
    pub fn run_state_feed(&self, mut handle_input: impl FnMut()) -> anyhow::Result<()> {
        let handle_message = |window: SlotWindow| {
            // A new subscription starts some slots back. The published state never does.
            if self.feed.load().as_ref().is_none_or(|feed| feed.window.get_newest_slot() < window.get_newest_slot()) {
                self.feed.store(Some(Arc::new(Feed { window, updated_us: get_monotonic_us() })));
            }
            handle_input();
            Ok(None)
        };
        self.run_subscription("state", |_| self.connection.subscribe_state(), handle_message)
    }
}
