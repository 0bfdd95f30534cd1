//! Publishes each ended slot: first its state update, which executors need for new pins, then its block.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Receiver;

use anyhow::Result;
use bytes::Bytes;
use quorate_ledger::Block;
use quorate_ledger::wire::FeedFrame;
use quorate_transaction::SlotUpdate;
use quorate_types::Slot;
use tokio::sync::watch;

use crate::ChainOptions;
use crate::market::Market;
use crate::store::{History, IndexWriter};

/// A slot whose last frame is synced.
pub struct EndedSlot {
    pub block: Block,
    pub log_offset: u64,
    pub ended_at_ns: u64,
}

/// The newest slot of a stream, with its encoded frame if the publisher has that.
#[derive(Clone)]
pub struct Publication {
    pub slot: Slot,
    pub frame: Option<Bytes>,
}

pub struct Publisher {
    pub chain: ChainOptions,
    pub market: Arc<Market>,
    pub history: Arc<History>,
    pub index: IndexWriter,
    /// The slot that pongs report. No subscriber has seen a later one.
    pub newest_slot: Arc<AtomicU64>,
    pub updates: watch::Sender<Publication>,
    pub blocks: watch::Sender<Publication>,
}

pub fn encode_update(update: SlotUpdate, time_ms: u64) -> Bytes {
    FeedFrame::Update(SlotUpdate { time_ms, ..update }).encode().into()
}

pub fn encode_block(chain: &ChainOptions, mut block: Block) -> Bytes {
    block.transactions.iter_mut().for_each(|entry| chain.complete_execution(entry, block.slot));
    FeedFrame::Block(block).encode().into()
}

impl Publisher {
    pub fn run(mut self, ended_slots: Receiver<EndedSlot>) -> Result<()> {
        loop {
            let slot = self.index.get_slot_count();
            // The update does not depend on transactions, so it is ready before the slot ends.
            let time_ms = self.history.read_time_ms(slot)?;
            let update_frame = encode_update(self.market.get_update(slot), time_ms);
            let Ok(EndedSlot { mut block, log_offset, ended_at_ns }) = ended_slots.recv() else { return Ok(()) };
            assert_eq!(block.slot, slot, "the committer skipped a slot");
            block.time_ms = time_ms;
            self.newest_slot.store(slot, Ordering::Release);
            self.updates.send_replace(Publication { slot, frame: Some(update_frame) });

            self.index.append_slot(&block.transactions, log_offset, ended_at_ns)?;
            self.history.set_newest_slot(slot);
            // With a delayed finality, subscribers read the newly final block from the log.
            let frame = (self.chain.finality_slots == 0).then(|| encode_block(&self.chain, block));
            self.blocks.send_replace(Publication { slot: self.chain.get_final_height(slot), frame });
            self.index.sync_if_due()?;
        }
    }
}
