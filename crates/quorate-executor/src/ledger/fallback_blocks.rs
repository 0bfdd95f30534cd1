//! Reads landings from the shared fallbacks while the executor's own nodes hold up the block scanner.
//!
//! A quorum may share such a node, so its blocks alone never count as followed. They answer the intents that have
//! landed, and replace one follower in a gap fill. One reader takes each block from any fallback. Its blocks cannot count
//! together with a peer whose own node is one of them, so each fallback then has a reader of its own too.

use std::sync::atomic::Ordering;
use std::time::Duration;

use quorate_ledger::Block;
use quorate_recovery::FallbackCoverage;
use quorate_types::BlockTime;
use quorate_types::{ExecutorIndex, ExecutorSet};

use super::LedgerState;

/// The fallbacks are read once the scanner has not applied a block that has been final for this long.
const MAX_SCANNER_DELAY: Duration = Duration::from_millis(500);

/// The coverage of each reader.
pub(super) struct FallbackReaders {
    combined: FallbackCoverage,
    /// By the index of the fallback.
    separate: Vec<FallbackCoverage>,
}

impl FallbackReaders {
    pub fn new(fallback_count: usize) -> Self {
        Self { combined: FallbackCoverage::default(), separate: vec![FallbackCoverage::default(); fallback_count] }
    }

    fn get_coverage(&mut self, fallback_index: Option<usize>) -> &mut FallbackCoverage {
        fallback_index.map_or(&mut self.combined, |index| &mut self.separate[index])
    }

    fn is_needed(&self, fallback_index: Option<usize>) -> bool {
        fallback_index.is_none_or(|index| self.separate[index].independent_peers != self.combined.independent_peers)
    }
}

impl LedgerState {
    pub fn list_fallback_coverages(&self) -> Vec<FallbackCoverage> {
        let readers = self.fallbacks.lock();
        [&[readers.combined], &readers.separate[..]].concat()
    }

    /// `find_peers` returns the peers that are known not to have the fallback of an index as an own node.
    pub fn set_independent_peers(&self, find_peers: impl Fn(usize) -> ExecutorSet) {
        let FallbackReaders { combined, separate } = &mut *self.fallbacks.lock();
        separate.iter_mut().enumerate().for_each(|(index, coverage)| coverage.independent_peers = find_peers(index));
        let peer_sets = separate.iter().map(|coverage| coverage.independent_peers);
        combined.independent_peers = peer_sets.reduce(|first, second| first & second).unwrap_or_default();
    }

    /// Returns the indexes of the fallbacks that are known not to be own nodes of `peer`.
    pub fn list_independent_fallbacks(&self, peer: ExecutorIndex) -> Vec<usize> {
        let separate = &self.fallbacks.lock().separate;
        (0..separate.len()).filter(|&index| separate[index].independent_peers.contains(peer)).collect()
    }

    /// Returns the arguments with which [`Self::follow_fallback_blocks`] must run.
    pub fn list_fallback_readers(&self) -> Vec<Option<usize>> {
        match self.get_solana().map_or(0, |solana| solana.count_shared_fallbacks()) {
            0 => Vec::new(),
            1 => vec![None],
            count => (0..count).map(Some).chain([None]).collect(),
        }
    }

    /// Passes final blocks that the scanner has not reached to `handle_block`. They come from the fallback of
    /// `fallback_index`, or from any.
    pub fn follow_fallback_blocks(&self, fallback_index: Option<usize>, mut handle_block: impl FnMut(Block)) -> ! {
        let (solana, mut read_slot) = (self.get_solana().expect("only Solana has fallbacks"), 0);
        loop {
            let final_slot = self.report.lock().link.final_slot;
            std::thread::sleep(MAX_SCANNER_DELAY);
            let Some(scanned_slot) = self.next_block_slot.load(Ordering::Relaxed).checked_sub(1) else { continue };
            read_slot = scanned_slot.max(read_slot);
            if read_slot >= final_slot || !self.fallbacks.lock().is_needed(fallback_index) {
                continue;
            }
            // The connection reports failed requests itself.
            let blocks = solana.subscribe_fallback_blocks(fallback_index, read_slot + 1).into_iter();
            for block in blocks.flat_map(|subscription| subscription.messages).map_while(Result::ok) {
                if block.slot < self.next_block_slot.load(Ordering::Relaxed) {
                    break;
                }
                read_slot = block.slot;
                let block_time = BlockTime { slot: block.slot, time_ms: block.time_ms };
                handle_block(self.select_owned(block));
                self.fallbacks.lock().get_coverage(fallback_index).block = block_time;
            }
        }
    }
}
