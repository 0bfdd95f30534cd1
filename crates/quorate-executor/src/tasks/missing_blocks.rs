//! Takes the block scanner past the blocks that its own nodes lack.

use std::sync::Arc;

use futures::executor::block_on;
use quorate_node::{FallbackBlock, FallbackBlocks, FallbackCheck};
use quorate_types::Slot;

use super::{Tasks, iter_entries};

impl Tasks {
    /// See [`quorate_node::Node::skip_missing_blocks`].
    pub(super) fn skip_blocks(&self, next_slot: Slot, checks: &mut Vec<FallbackCheck>) -> Option<Slot> {
        let independent_peers = self.node.get_driver().ledger.list_independent_peers();
        let last_slot = block_on(self.node.skip_missing_blocks(
            next_slot,
            (&independent_peers, checks),
            |fallback_index, first_slot| self.read_fallback_blocks(fallback_index, first_slot),
            async |peer| self.connect(peer),
        ));
        for (fallback_index, check) in checks.iter_mut().enumerate() {
            if let Some(slot) = check.unconfirmed_slot.take() {
                tracing::warn!(
                    fallback_index,
                    slot,
                    "a fallback lists a landing or a record that no own node has shown"
                );
            }
        }
        last_slot.inspect(|&last_slot| {
            tracing::warn!(first_slot = next_slot, last_slot, "copied the peers' landings in place of missing blocks")
        })
    }

    fn read_fallback_blocks(&self, fallback_index: usize, first_slot: Slot) -> FallbackBlocks {
        let node = Arc::clone(&self.node);
        let solana = self.node.get_driver().ledger.get_solana().expect("only Solana has fallbacks");
        Box::new(solana.subscribe_fallback_blocks(fallback_index, first_slot).messages.map_while(move |result| {
            let block = result.inspect_err(|error| tracing::warn!(fallback_index, "a fallback has failed: {error}"));
            Some(block.ok()?.map(|block| {
                let block = node.get_driver().ledger.select_owned(block);
                FallbackBlock { slot: block.slot, entries: iter_entries(&block).collect(), records: block.records }
            }))
        }))
    }
}
