//! Fetches each block once, as soon as it is confirmed, and passes it on when it is final.
//!
//! No error of a node proves that a slot was skipped. A block is accepted only as the child of the one before, which
//! shows that nothing is missing. No hash covers a block's list of transactions, so a source reads either the own
//! nodes or one shared fallback.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use quorate_transaction::{Address, Hash};
use quorate_types::{SOLANA_MAX_PIN_AGE_SLOTS, Slot};
use tokio::sync::{broadcast, mpsc};

use super::MAX_BLOCKHASH_AGE;
use super::address_index::IndexReader;
use super::block_json::{BlockJson, ParsedBlock, create_block_call};
use super::geyser::{LandingStream, StreamedSlot};
use super::pool::{NodePool, ROUND_COUNT};
use super::rate_limiter::{Priority, RateLimiter, compute_backoff};
use super::rpc::{BULK_TIMEOUT, CallError, ClusterCheck, Reply, create_error};
use super::sender::TransactionSender;
use super::tasks::spawn_cancellable;
use super::tip::{Bank, Position, TipPoller};
use crate::{Balance, Block, FeePayerFilter, KeyLister, LedgerError};

/// With 200 ms slots, the reader keeps up while a call takes less than 6 s on average.
pub(super) const MAX_CONCURRENT_FETCH_COUNT: usize = 32;
/// Under Tower about 32 blocks are confirmed and not final.
const MAX_UNFINALIZED_COUNT: usize = 128;
/// After this many slots without a block, a search for the next height needs fewer calls than going on.
const MAX_EMPTY_SLOT_COUNT: Slot = 64;
/// A search passes a longer run of slots without a block only if the next block's parent precedes it.
const MAX_SKIPPED_SLOT_COUNT: Slot = 1024;
/// The number of slots without a block after which a search tests for the end of the history, and the slots that it tests.
const HISTORY_SAMPLE_COUNT: Slot = 16;
/// The node has purged the slot, or keeps no history.
pub(super) const NO_HISTORY_CODES: [i64; 2] = [-32001, -32011];
/// The slot was skipped, or the node lacks its block.
pub(super) const NO_BLOCK_CODES: [i64; 3] = [-32004, -32007, -32009];
/// The node has confirmed the block, but has not finished storing it.
const BLOCK_PENDING_CODE: i64 = -32014;
/// A fetch fails if its nodes confirm the slot this much later than another node.
const MAX_TRAIL_DURATION: Duration = Duration::from_secs(5);
/// A node that denies a block which its own bank has shown is asked again at this interval, for at most the second value.
const LATE_BLOCK_RETRY_DELAY: Duration = Duration::from_millis(150);
const MAX_BLOCK_DELAY: Duration = Duration::from_secs(2);
/// The bytes that were in flight when the cluster stopped have expired after this many blocks, so those are always read.
const MIN_READ_COUNT: Slot = MAX_BLOCKHASH_AGE + SOLANA_MAX_PIN_AGE_SLOTS;
/// The address index is tried while a recovery has more blocks left than this. After a failure it is tried again this
/// many blocks later, and each further failure doubles that up to the maximum.
const INDEX_INTERVAL_BLOCKS: Slot = 128;
const MAX_INDEX_INTERVAL_BLOCKS: Slot = 4096;
/// The next attempt also waits this many times the duration of one that has failed.
const INDEX_BACKOFF_FACTOR: u32 = 4;

struct FetchedBlock {
    block: ParsedBlock,
    node_index: usize,
    /// The call had the finalized commitment.
    is_final: bool,
    /// The block came from the stream, and has only the transactions of these keys.
    streamed_keys: Option<Arc<[Address]>>,
}

/// One node's valid reply to `getBlock`.
enum BlockReply {
    Found(ParsedBlock),
    Pending,
    NoBlock,
    NoHistory,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// The search for a height, which needs no transactions.
    Search,
    /// The next slot, which may have been skipped.
    NextSlot,
    /// A block that another names as its parent.
    Parent,
}

#[derive(Clone)]
pub(super) struct BlockSource {
    pub pool: Arc<NodePool>,
    /// `pool` has a node that a quorum may share. Its blocks go only to their reader.
    pub is_shared: bool,
    pub tips: Arc<TipPoller>,
    pub sender: Arc<TransactionSender>,
    /// Gets each block before it is final.
    pub confirmed_blocks: broadcast::Sender<Block>,
    /// Unset: every fee payer is watched.
    pub fee_payer_filter: Arc<OnceLock<FeePayerFilter>>,
    /// Unset: every block is read.
    pub key_lister: Arc<OnceLock<KeyLister>>,
    pub earlier_balances: Arc<OnceLock<Vec<Balance>>>,
    /// When a node last supplied a block.
    pub supplied_at: Arc<Mutex<Option<Instant>>>,
    /// Limits the fetches further than the nodes' limits do.
    pub limiter: Option<Arc<RateLimiter>>,
    /// It counts as an own node, and is asked first.
    pub stream: Option<Arc<LandingStream>>,
}

pub(super) struct BlockReader {
    source: Arc<BlockSource>,
    blocks: mpsc::Receiver<FetchedBlock>,
    /// Dropping it cancels the fetches.
    task: RemoteHandle<Result<(), LedgerError>>,
}

impl BlockReader {
    /// Starts fetching on the current runtime.
    pub fn start(source: Arc<BlockSource>, first_height: Slot) -> Self {
        let (sender, blocks) = mpsc::channel(MAX_UNFINALIZED_COUNT);
        let task = spawn_cancellable(Arc::clone(&source).fetch_chain(first_height, sender));
        Self { source, blocks, task }
    }

    /// Waits until the next block is final.
    pub async fn read_block(&mut self) -> Result<Block, LedgerError> {
        let Some(FetchedBlock { block, node_index, is_final, streamed_keys }) = self.blocks.recv().await else {
            return Err((&mut self.task).await.expect_err("the task ends by an error while this reader exists"));
        };
        let (BlockSource { pool, tips, fee_payer_filter, .. }, height) = (&*self.source, block.position.height);
        // Expiries are in the heights of the confirmed chain, which another node may have supplied.
        let is_misnumbered = |bank: Arc<Bank>| {
            let known_hash = bank.find_blockhash(height);
            let is_comparable = bank.blockhashes.contains(&block.blockhash) || (is_final && known_hash.is_some());
            is_comparable && known_hash != Some(block.blockhash)
        };
        if tips.get_tip().confirmed.is_some_and(is_misnumbered) {
            return Err(create_error(format!(
                "the block of height {height} has another height in the confirmed chain; correct the node and restart the executor"
            )));
        }
        if self.source.is_shared {
            tips.wait_for_finalized(|position| position.height >= height).await;
        }
        if !is_final {
            let (finalized, finalized_hash) = tips.wait_for_finalized(|position| position.height >= height).await;
            let bank = tips.wait_for_bank(|position| position.height >= finalized.height).await;
            if [bank.find_blockhash(height), bank.find_blockhash(finalized.height)]
                != [Some(block.blockhash), Some(finalized_hash)]
            {
                return Err(create_error(format!("the confirmed block of height {height} is not known to be final")));
            }
        }
        if streamed_keys.zip(self.source.stream.as_ref()).is_some_and(|(keys, stream)| !stream.has_all_keys(&keys)) {
            return Err(create_error(format!("the block of height {height} was streamed before a key was added")));
        }
        let is_watched = |fee_payer| fee_payer_filter.get().is_none_or(|is_watched| is_watched(fee_payer));
        if let Some(fee_payer) = block.unparsed_fee_payers.iter().find(|fee_payer| is_watched(fee_payer)) {
            pool.demote_node(node_index);
            return Err(create_error(format!(
                "the block of height {height} has an invalid transaction of {fee_payer}"
            )));
        }
        let ParsedBlock { time_ms, transactions, cosigners, records, .. } = block;
        Ok(Block { slot: height, time_ms, transactions, cosigners, records })
    }
}

impl BlockSource {
    /// Sends the confirmed blocks from `first_height` on to `output`, until that is closed.
    async fn fetch_chain(
        self: Arc<Self>,
        first_height: Slot,
        output: mpsc::Sender<FetchedBlock>,
    ) -> Result<(), LedgerError> {
        let first = self.find_block(first_height).await?;
        let mut parent = Position { solana_slot: first.parent_slot, height: first_height - 1 };
        let mut parent_hash = first.previous_blockhash;
        let start_fetch = |slot| {
            let source = Arc::clone(&self);
            spawn_cancellable(async move { (slot, source.fetch_block(slot, Purpose::NextSlot).await) })
        };
        let start_fetches = |first_slot: Slot| {
            futures::stream::iter(first_slot..).map(start_fetch).buffered(MAX_CONCURRENT_FETCH_COUNT)
        };
        let mut fetches = start_fetches(first.position.solana_slot);
        let (mut index_height, mut index_interval) = (first_height + MIN_READ_COUNT, INDEX_INTERVAL_BLOCKS);
        let mut next_index_at = Instant::now();
        while let Some((slot, result)) = fetches.next().await {
            let Some(fetched) = result? else {
                if slot > parent.solana_slot.max(first.position.solana_slot) + MAX_EMPTY_SLOT_COUNT {
                    return Err(create_error(format!("no node has a block after that of height {}", parent.height)));
                }
                continue;
            };
            for fetched in self.fetch_ancestors(fetched, parent).await?.into_iter().rev() {
                self.check_parent(&fetched, parent, parent_hash)?;
                (parent, parent_hash) = (fetched.block.position, fetched.block.blockhash);
                if !self.is_shared {
                    self.publish_confirmed_block(&fetched.block);
                }
                if output.send(fetched).await.is_err() {
                    return Ok(());
                }
            }
            if parent.height >= index_height && Instant::now() >= next_index_at {
                let started_at = Instant::now();
                let named_blocks = self.fetch_named_blocks(parent).await;
                if named_blocks.is_empty() {
                    next_index_at = Instant::now() + started_at.elapsed() * INDEX_BACKOFF_FACTOR;
                }
                for fetched in named_blocks {
                    (parent, parent_hash) = (fetched.block.position, fetched.block.blockhash);
                    fetches = start_fetches(parent.solana_slot + 1);
                    if output.send(fetched).await.is_err() {
                        return Ok(());
                    }
                }
                index_height = parent.height + index_interval;
                index_interval = MAX_INDEX_INTERVAL_BLOCKS.min(2 * index_interval);
            }
        }
        Ok(())
    }

    fn publish_confirmed_block(&self, parsed: &ParsedBlock) {
        let entries = parsed.transactions.iter().filter(|entry| entry.intent_key.is_some());
        let (time_ms, records) = (parsed.time_ms, parsed.records.clone());
        let block = Block { time_ms, records, ..Block::new(parsed.position.height, entries.copied().collect()) };
        self.sender.record_confirmed_block(&block);
        let _ = self.confirmed_blocks.send(block);
    }

    /// Returns the blocks that stand for all from the one after `parent` through a recent one, or none if the index is not
    /// needed or fails its checks.
    async fn fetch_named_blocks(&self, parent: Position) -> Vec<FetchedBlock> {
        let final_height = self.tips.get_tip().finalized.map_or(0, |(position, _)| position.height);
        let is_needed = self.pool.is_recovering() && final_height > parent.height + INDEX_INTERVAL_BLOCKS;
        let Some(addresses) = self.key_lister.get().filter(|_| is_needed).map(|list_keys| list_keys()) else {
            return Vec::new();
        };
        let is_watched = |address: &&_| self.fee_payer_filter.get().is_none_or(|is_watched| is_watched(address));
        let fee_payers = Vec::from_iter(addresses.iter().filter(is_watched).copied());
        let (addresses, fee_payers) = (&addresses, &fee_payers);
        let earlier_balances = self.earlier_balances.get().map_or(&[][..], Vec::as_slice);
        for node_index in self.pool.list_nodes() {
            let reader = IndexReader { pool: &self.pool, node_index, addresses, fee_payers, earlier_balances };
            match reader.read_named_blocks(parent).await {
                Ok(blocks) => {
                    tracing::info!(
                        first_height = parent.height + 1,
                        block_count = blocks.len(),
                        "read only the blocks that name the cluster's keys"
                    );
                    return blocks
                        .into_iter()
                        .map(|block| FetchedBlock { block, node_index, is_final: true, streamed_keys: None })
                        .collect();
                }
                Err(error) => {
                    tracing::warn!(height = parent.height, "the address index cannot replace the blocks: {error}")
                }
            }
        }
        Vec::new()
    }

    /// Returns `newest` and its ancestors after `known`, newest first. A node may have reported them as skipped.
    async fn fetch_ancestors(&self, newest: FetchedBlock, known: Position) -> Result<Vec<FetchedBlock>, LedgerError> {
        let (mut slot, mut missing_count) = (newest.block.parent_slot, 0);
        let mut chain = vec![newest];
        while slot > known.solana_slot && chain.len() as Slot <= MAX_EMPTY_SLOT_COUNT {
            if let Some(fetched) = self.fetch_block(slot, Purpose::Parent).await? {
                (slot, missing_count) = (fetched.block.parent_slot, 0);
                chain.push(fetched);
            } else if missing_count < ROUND_COUNT {
                tokio::time::sleep(compute_backoff(missing_count)).await;
                missing_count += 1;
            } else {
                return Err(LedgerError::MissingBlock(format!("no node has the block of slot {slot}")));
            }
        }
        Ok(chain)
    }

    fn check_parent(&self, fetched: &FetchedBlock, parent: Position, parent_hash: Hash) -> Result<(), LedgerError> {
        let ParsedBlock { position: Position { solana_slot, height }, previous_blockhash, .. } = fetched.block;
        let expected_height = parent.height + 1;
        if (height, previous_blockhash) == (expected_height, parent_hash) {
            return Ok(());
        }
        self.pool.demote_node(fetched.node_index);
        Err(create_error(format!(
            "the block of slot {solana_slot} has height {height} and parent {previous_blockhash}; \
             expected {expected_height} and {parent_hash}"
        )))
    }

    /// Returns the header of the block of `height`. Each step goes back as far as it would without skipped slots, so
    /// the search never needs a block before its result.
    async fn find_block(&self, height: Slot) -> Result<ParsedBlock, LedgerError> {
        let newest = self.tips.wait_for_bank(|position| position.height >= height).await.position;
        let mut slot = newest.solana_slot.saturating_sub(newest.height - height);
        let (mut empty_count, mut later_slot) = (0, newest.solana_slot);
        loop {
            let block = self.fetch_block(slot, Purpose::Search).await?.map(|fetched| fetched.block);
            empty_count = if block.is_some() { 0 } else { empty_count + 1 };
            let has_block = block.is_some();
            let mut earlier_slot = match block {
                Some(block) if block.position.height == height => return Ok(block),
                Some(block) => (block.position.height.checked_sub(height + 1))
                    .and_then(|distance| block.parent_slot.checked_sub(distance)),
                None if empty_count == HISTORY_SAMPLE_COUNT && !self.has_earlier_block(slot).await? => None,
                None => slot.checked_sub(1).filter(|_| empty_count < MAX_SKIPPED_SLOT_COUNT),
            };
            if has_block {
                later_slot = slot;
            } else if earlier_slot.is_none() {
                (earlier_slot, empty_count) = (self.find_slot_before_skip(slot, later_slot).await?, 0);
            }
            slot = earlier_slot
                .ok_or_else(|| LedgerError::MissingBlock(format!("no node has the block of height {height}")))?;
        }
    }

    /// Returns the slot of the last block before `empty_slot`, if the first block after it names that as its parent.
    /// `later_slot` has a block.
    async fn find_slot_before_skip(&self, empty_slot: Slot, later_slot: Slot) -> Result<Option<Slot>, LedgerError> {
        // A bisection between `parent_slot`, which must have a block, and the last of `empty_slots` before it.
        let (mut empty_slots, mut parent_slot) = (vec![empty_slot], later_slot);
        while let Some(&low_slot) = empty_slots.iter().rfind(|&&slot| slot <= parent_slot) {
            let slot = (low_slot + parent_slot).div_ceil(2);
            match self.fetch_block(slot, Purpose::Search).await? {
                Some(fetched) if fetched.block.parent_slot < slot => parent_slot = fetched.block.parent_slot,
                None if slot < parent_slot => empty_slots.push(slot),
                _ => return Ok(None),
            }
        }
        let has_block = self.fetch_block(parent_slot, Purpose::Search).await?.is_some();
        Ok(has_block.then_some(parent_slot))
    }

    /// Samples the slots before `slot`. Reading all of them would take minutes at the default rate limit.
    async fn has_earlier_block(&self, slot: Slot) -> Result<bool, LedgerError> {
        let slots = slot.saturating_sub(MAX_SKIPPED_SLOT_COUNT)..slot;
        for slot in slots.rev().step_by((MAX_SKIPPED_SLOT_COUNT / HISTORY_SAMPLE_COUNT) as usize) {
            if self.fetch_block(slot, Purpose::Search).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Waits until `slot` is not after the confirmed block. Returns `None` if a node says that it has no block, and no
    /// other has one.
    async fn fetch_block(&self, slot: Slot, purpose: Purpose) -> Result<Option<FetchedBlock>, LedgerError> {
        let bank = self.tips.wait_for_bank(|position| position.solana_slot >= slot).await;
        let stream = self.stream.as_ref().filter(|_| purpose == Purpose::NextSlot);
        if let Some((stream, node_index)) = stream.zip(self.pool.list_nodes().into_iter().next()) {
            match stream.read_slot(slot, &bank, node_index).await {
                StreamedSlot::Block(block, keys) => {
                    return Ok(Some(FetchedBlock {
                        block: *block,
                        node_index,
                        is_final: false,
                        streamed_keys: Some(keys),
                    }));
                }
                StreamedSlot::Skipped => return Ok(None),
                StreamedSlot::Unknown => {}
            }
        }
        if let Some(limiter) = &self.limiter {
            // This limiter is never paused.
            let _ = limiter.acquire(1, Priority::Live).await;
        }
        // An old block must be fetched as final, because the confirmed bank no longer has its hash.
        let (finalized, _) = self.tips.wait_for_finalized(|_| true).await;
        let (details, check) = match purpose {
            Purpose::Search => ("none", ClusterCheck::Genesis),
            Purpose::NextSlot | Purpose::Parent => ("accounts", ClusterCheck::Blockhash),
        };
        let mut last_error = create_error(format!("no usable node has stored the block of slot {slot}"));
        let started_at = Instant::now();
        let is_awaited = || bank.has_recent_block(slot) && started_at.elapsed() < MAX_BLOCK_DELAY;
        let mut round = 0;
        while round < ROUND_COUNT {
            self.pool.check_cluster()?;
            let (mut is_absent, mut is_late, mut trailing_nodes) = (false, false, Vec::new());
            for node_index in self.pool.list_nodes() {
                // A node that hangs must not delay every skipped slot.
                if is_absent && purpose == Purpose::NextSlot && self.pool.is_demoted(node_index) {
                    break;
                }
                // The polls may have gone to another node, so their slots say nothing about this one.
                let node_slots = self.pool.get_node_slots(node_index);
                let is_probed = node_slots.finalized > 0;
                let is_final = slot <= if is_probed { node_slots.finalized } else { finalized.solana_slot };
                let calls = [create_block_call(slot, details, is_final)];
                let parse_replies = |[reply]: [Reply; 1], _| parse_reply(&reply, slot, purpose);
                match self.pool.call_node(node_index, &calls, (Priority::Bulk, check), parse_replies).await {
                    Ok(BlockReply::Found(block)) => {
                        *self.supplied_at.lock() = Some(Instant::now());
                        return Ok(Some(FetchedBlock { block, node_index, is_final, streamed_keys: None }));
                    }
                    Ok(BlockReply::Pending) => {}
                    Ok(BlockReply::NoBlock) if node_slots.confirmed < slot => trailing_nodes.push(node_index),
                    // The backend that serves blocks may trail the one that has answered the polls.
                    Ok(BlockReply::NoBlock) if is_awaited() => is_late = true,
                    Ok(BlockReply::NoBlock) => is_absent = true,
                    // The next call to a load balancer can reach a backend with a longer history.
                    Ok(BlockReply::NoHistory) => {
                        last_error = LedgerError::MissingBlock(format!("no node's history reaches back to slot {slot}"))
                    }
                    Err(error) => last_error = error,
                }
            }
            if is_absent {
                return Ok(None);
            }
            if is_late {
                tokio::time::sleep(LATE_BLOCK_RETRY_DELAY).await;
                continue;
            }
            // Further timeouts of nodes that hang would only delay the gap fill.
            if started_at.elapsed() >= BULK_TIMEOUT && *self.supplied_at.lock() < Some(started_at) {
                break;
            }
            if trailing_nodes.is_empty() {
                tokio::time::sleep(compute_backoff(round)).await;
            } else if tokio::time::timeout(MAX_TRAIL_DURATION, self.pool.wait_for_slot(&trailing_nodes, slot))
                .await
                .is_err()
            {
                return Err(create_error(format!("the node has not reached slot {slot}")));
            }
            round += 1;
        }
        Err(last_error)
    }
}

fn parse_reply(reply: &Reply, slot: Slot, purpose: Purpose) -> Result<BlockReply, CallError> {
    match reply.parse_result::<Option<BlockJson<'_>>>() {
        Ok(Some(json)) => json.parse_block(slot, purpose != Purpose::Search).map(BlockReply::Found),
        Ok(None) => Ok(BlockReply::NoBlock),
        Err(error) => match error.get_code() {
            Some(BLOCK_PENDING_CODE) => Ok(BlockReply::Pending),
            Some(code) if NO_BLOCK_CODES.contains(&code) => Ok(BlockReply::NoBlock),
            Some(code) if NO_HISTORY_CODES.contains(&code) => Ok(BlockReply::NoHistory),
            _ => Err(error),
        },
    }
}
