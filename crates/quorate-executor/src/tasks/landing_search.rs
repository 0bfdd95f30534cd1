//! Searches the blocks that the start has skipped for the landings whose records are damaged at its sources.
//!
//! The start trusts a source for the blocks that it has verified, and inherits the hashes of its damaged records. If no peer
//! has an intact replica, such a hash holds the checkpoint, and with it every export, although the ledger has the landing.

use std::time::Duration;

use futures::executor::block_on;
use quorate_ledger::LedgerError;
use quorate_recovery::Host;
use quorate_types::{Backoff, Slot};

use super::{Tasks, get_block_time, iter_entries};

/// The first delay lets the repair ask the peers, whose replicas also have the requests.
const SEARCH_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(3600));

impl Tasks {
    /// Reads the blocks since the disk was last in use. An empty disk has no such bound, and searches nothing.
    pub(super) fn search_inherited_landings(&self) {
        while !self.node.is_ready() {
            std::thread::sleep(SEARCH_BACKOFF.compute_delay(0));
        }
        let state = self.node.get_recovery_state();
        let last_slot = state.blocks.lock().get_followed_block().slot;
        let mut next_slot = state.resumed_slot + 1;
        for failure_count in 0.. {
            std::thread::sleep(SEARCH_BACKOFF.compute_delay(failure_count));
            if state.resumed_slot == 0 || next_slot > last_slot || self.node.count_inherited_hashes() == 0 {
                return;
            }
            if let Err(error) = self.search_blocks(&mut next_slot, last_slot) {
                tracing::warn!(
                    slot = next_slot,
                    "cannot search a block for damaged landings, and will try again: {error}"
                );
            }
        }
    }

    /// Advances `next_slot` past each block that it has read, until that is `last_slot` or no inherited hash is left.
    fn search_blocks(&self, next_slot: &mut Slot, last_slot: Slot) -> Result<(), LedgerError> {
        for block in self.subscribe_past_blocks(*next_slot)? {
            let block = self.node.get_driver().ledger.select_owned(block?);
            block_on(self.node.resolve_inherited_landings(get_block_time(&block), iter_entries(&block)));
            *next_slot = block.slot + 1;
            if *next_slot > last_slot || self.node.count_inherited_hashes() == 0 {
                break;
            }
        }
        Ok(())
    }
}
