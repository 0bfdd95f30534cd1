//! Publishes each ended slot: first its state update, which executors need for new pins, then its block.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Weak};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use quorate_ledger::Block;
use quorate_ledger::wire::FeedFrame;
use quorate_transaction::SlotUpdate;
use quorate_types::{Ownership, Slot};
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

/// The part of a block that a subscriber gets: one group's, or with `None` all of it.
pub type Selection = Option<Box<Ownership>>;

/// The distinct selections of the present subscribers. Each is encoded once per block.
#[derive(Default)]
pub struct Selections(Mutex<Vec<Weak<Selection>>>);

impl Selections {
    /// Blocks are encoded for `selection` until the result is dropped.
    pub fn add_selection(&self, selection: Selection) -> Arc<Selection> {
        let mut selections = self.0.lock();
        selections.retain(|known| known.strong_count() > 0);
        let known = selections.iter().filter_map(Weak::upgrade).find(|known| **known == selection);
        known.unwrap_or_else(|| {
            let selection = Arc::new(selection);
            selections.push(Arc::downgrade(&selection));
            selection
        })
    }

    fn list_selections(&self) -> Vec<Arc<Selection>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

/// The newest slot of a stream, with the frames that the publisher has encoded for it.
pub struct Publication {
    pub slot: Slot,
    pub frames: Vec<(Selection, Bytes)>,
}

impl Publication {
    pub fn from_slot(slot: Slot) -> Self {
        Self { slot, frames: Vec::new() }
    }

    pub fn find_frame(&self, slot: Slot, selection: &Selection) -> Option<Bytes> {
        let (_, frame) = self.frames.iter().find(|(known, _)| self.slot == slot && known == selection)?;
        Some(frame.clone())
    }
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
    pub selections: Arc<Selections>,
}

pub fn encode_update(update: SlotUpdate, time_ms: u64) -> Bytes {
    FeedFrame::Update(SlotUpdate { time_ms, ..update }).encode().into()
}

pub fn encode_block(chain: &ChainOptions, block: &Block, selection: &Selection) -> Bytes {
    let mut block = selection.as_ref().map_or_else(|| block.clone(), |ownership| block.select_owned(ownership));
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
            self.updates.send_replace(Publication { slot, frames: vec![(None, update_frame)] });

            self.index.append_slot(&block.transactions, log_offset, ended_at_ns)?;
            self.history.set_newest_slot(slot);
            // With a delayed finality, subscribers read the newly final block from the log.
            let selections = self.selections.list_selections().into_iter().filter(|_| self.chain.finality_slots == 0);
            let frames = selections
                .map(|selection| ((*selection).clone(), encode_block(&self.chain, &block, &selection)))
                .collect();
            self.blocks.send_replace(Publication { slot: self.chain.get_final_height(slot), frames });
            self.index.sync_if_due()?;
        }
    }
}
