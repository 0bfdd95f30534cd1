//! Reads landings from the shared fallbacks while the executor's own nodes hold up the block scanner.
//!
//! A quorum may share such a node, so its blocks alone never count as followed. They answer the intents that have
//! landed, and replace one follower in a gap fill.

use std::sync::atomic::Ordering;
use std::time::Duration;

use quorate_ledger::Block;
use quorate_protocol::ExecutorSet;
use quorate_protocol::node::FallbackCoverage;

use super::LedgerState;

/// The fallbacks are read once the scanner has not applied a block that has been final for this long.
const MAX_SCANNER_DELAY: Duration = Duration::from_millis(500);

impl LedgerState {
    pub fn get_fallback_coverage(&self) -> FallbackCoverage {
        *self.fallback.lock()
    }

    /// `peers` are known to have none of this executor's shared fallbacks as an own node.
    pub fn set_independent_peers(&self, peers: ExecutorSet) {
        self.fallback.lock().independent_peers = peers;
    }

    /// Passes final blocks that the scanner has not reached to `handle_block`. Returns at once without a fallback.
    pub fn follow_fallback_blocks(
        &self,
        mut handle_block: impl FnMut(Block) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut read_slot = 0;
        while self.connection.has_shared_fallback() {
            let final_slot = self.report.lock().link.final_slot;
            std::thread::sleep(MAX_SCANNER_DELAY);
            let Some(scanned_slot) = self.next_block_slot.load(Ordering::Relaxed).checked_sub(1) else { continue };
            read_slot = scanned_slot.max(read_slot);
            if read_slot >= final_slot {
                continue;
            }
            // The connection reports failed requests itself.
            let blocks = self.connection.subscribe_fallback_blocks(read_slot + 1).into_iter();
            for block in blocks.flat_map(|subscription| subscription.messages).map_while(Result::ok) {
                if block.slot < self.next_block_slot.load(Ordering::Relaxed) {
                    break;
                }
                read_slot = block.slot;
                handle_block(block)?;
                self.fallback.lock().slot = read_slot;
            }
        }
        Ok(())
    }
}
