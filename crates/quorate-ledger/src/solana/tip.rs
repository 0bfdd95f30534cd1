//! Polls the own nodes for the newest confirmed and finalized blocks. Everything else in the connection waits for these polls.
//!
//! A poll reads the watched accounts, the clock, the rent and the recent blockhashes from one bank. The index of the last known blockhash
//! among those gives the bank's height, and shows that it continues the same chain.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use quorate_transaction::programs::CLOCK_SYSVAR;
use quorate_transaction::{Account, Address, Hash, RENT_SYSVAR, Rent};
use quorate_types::{SOLANA_MAX_PIN_AGE_SLOTS, Slot};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{Notify, watch};

use super::MAX_BLOCKHASH_AGE;
use super::pool::{MAX_ACCOUNTS_PER_CALL, NodePool, ROUND_COUNT};
use super::rate_limiter::{Priority, compute_backoff};
use super::rpc::{
    Base58, Call, CallError, ClusterCheck, Contextual, MIN_CONTEXT_SLOT_CODE, Reply, create_accounts_call,
    create_error, deserialize_slot, parse_accounts,
};
use super::tip_readings::{TipReading, TipReadings};
use crate::{HeightAnchor, LedgerError};

/// Entry `i` of this account is the blockhash of the bank's height minus `i`.
pub(super) const RECENT_BLOCKHASHES_SYSVAR: Address =
    Address::from_str_const("SysvarRecentB1ockHashes11111111111111111111");
const RECENT_BLOCKHASH_COUNT: usize = 150;
/// The sysvar is a count (8 bytes), then per entry a blockhash and a fee (8).
const SYSVAR_HEADER_BYTES: usize = 8;
const SYSVAR_ENTRY_BYTES: usize = 40;
/// The Clock sysvar has four other values of 8 bytes before its Unix time.
const CLOCK_TIME_OFFSET: usize = 32;
const RETAINED_BLOCK_SLOT_COUNT: usize = 32;
const RETAINED_BLOCKHASH_COUNT: usize = (MAX_BLOCKHASH_AGE + SOLANA_MAX_PIN_AGE_SLOTS) as usize;
/// A recovering executor needs no bank's accounts, and the polls must still show that the node answers.
const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(600);
/// The node that checks an anchor may trail by this many blocks.
const ANCHOR_AGE_BLOCKS: usize = 32;
/// After this long without a new bank, the polls ask for one of any slot.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The Solana slot and the height of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub(super) struct Position {
    #[serde(rename = "absoluteSlot", deserialize_with = "deserialize_slot")]
    pub solana_slot: Slot,
    #[serde(rename = "blockHeight", deserialize_with = "deserialize_slot")]
    pub height: Slot,
}

/// The state after one block.
pub(super) struct Bank {
    pub position: Position,
    /// Oldest first. The last is the block's own.
    pub blockhashes: Vec<Hash>,
    /// In the order of the watched addresses.
    pub accounts: Vec<Account>,
    pub time_ms: u64,
    pub rent: Rent,
    /// Recent slots that are known to have a block, oldest first.
    pub block_slots: Vec<Slot>,
    pub received_at: Instant,
}

impl Bank {
    /// Returns the starting point of a chain, of which only one block's position and hash are known.
    fn from_block(position: Position, blockhash: Hash) -> Self {
        Self {
            position,
            blockhashes: vec![blockhash],
            accounts: Vec::new(),
            time_ms: 0,
            rent: Rent::default(),
            block_slots: Vec::new(),
            received_at: Instant::now(),
        }
    }

    pub fn has_recent_block(&self, solana_slot: Slot) -> bool {
        self.block_slots.contains(&solana_slot)
    }

    pub fn find_blockhash(&self, height: Slot) -> Option<Hash> {
        self.blockhashes.iter().nth_back(self.position.height.checked_sub(height)? as usize).copied()
    }

    /// Returns the number of blocks after that of `blockhash`.
    pub fn find_age(&self, blockhash: Hash) -> Option<Slot> {
        Some(self.blockhashes.iter().rev().position(|&hash| hash == blockhash)? as Slot)
    }

    pub fn get_anchor(&self) -> HeightAnchor {
        let blockhash = self.blockhashes[self.blockhashes.len() - 1 - ANCHOR_AGE_BLOCKS];
        HeightAnchor { height: self.position.height.saturating_sub(ANCHOR_AGE_BLOCKS as Slot), blockhash }
    }
}

#[derive(Clone, Default)]
pub(super) struct Tip {
    pub confirmed: Option<Arc<Bank>>,
    /// It is on the chain of `confirmed`, and never goes back.
    pub finalized: Option<(Position, Hash)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct BlockhashJson {
    blockhash: Base58<Hash>,
    #[serde(deserialize_with = "deserialize_slot")]
    last_valid_block_height: Slot,
}

/// The times between two polls for the confirmed bank.
#[derive(Clone, Copy)]
pub(super) struct PollIntervals {
    pub idle: Duration,
    /// While other calls wait for the rate limit.
    pub backlogged: Duration,
}

struct AccountsReply {
    /// `None` if the node has no bank of the requested slot yet.
    accounts: Option<Contextual<Vec<Account>>>,
    round_trip: Duration,
    node_index: usize,
}

pub(super) struct TipPoller {
    pool: Arc<NodePool>,
    tip: watch::Sender<Tip>,
    last_poll: Mutex<LastPoll>,
    pub readings: Arc<TipReadings>,
    /// Moves the next poll forward.
    pub poll_request: Notify,
    /// The finalized block of the last read of lookup tables, and the index of its node.
    table_block: Mutex<Option<((Position, Hash), usize)>>,
}

#[derive(Clone, Default)]
pub(super) struct LastPoll {
    /// When a node last answered, and the round trip.
    pub reply: Option<(Instant, Duration)>,
    pub error: Option<String>,
}

impl TipPoller {
    /// Starts polling on the current runtime.
    pub fn start(pool: Arc<NodePool>, watched_addresses: &[Address], intervals: PollIntervals) -> Arc<Self> {
        let poller = Arc::new(Self {
            readings: TipReadings::start(Arc::clone(&pool)),
            pool,
            tip: watch::Sender::default(),
            last_poll: Mutex::default(),
            poll_request: Notify::new(),
            table_block: Mutex::default(),
        });
        let addresses = [watched_addresses, &[CLOCK_SYSVAR, RENT_SYSVAR, RECENT_BLOCKHASHES_SYSVAR]].concat();
        tokio::spawn(Arc::clone(&poller).poll_confirmed(addresses, intervals));
        tokio::spawn(Arc::clone(&poller).poll_finalized());
        poller
    }

    pub fn get_tip(&self) -> Tip {
        self.tip.borrow().clone()
    }

    pub fn get_last_poll(&self) -> LastPoll {
        self.last_poll.lock().clone()
    }

    /// Waits until `select_value` returns a value.
    pub async fn wait_for_tip<T>(&self, select_value: impl Fn(&Tip) -> Option<T>) -> T {
        let mut receiver = self.tip.subscribe();
        let tip = receiver.wait_for(|tip| select_value(tip).is_some()).await.expect("this poller holds the sender");
        select_value(&tip).expect("the tip has a value")
    }

    pub async fn wait_for_bank(&self, is_match: impl Fn(Position) -> bool) -> Arc<Bank> {
        self.wait_for_tip(|tip| tip.confirmed.clone().filter(|bank| is_match(bank.position))).await
    }

    pub async fn wait_for_finalized(&self, is_match: impl Fn(Position) -> bool) -> (Position, Hash) {
        self.wait_for_tip(|tip| tip.finalized.filter(|&(position, _)| is_match(position))).await
    }

    async fn poll_confirmed(self: Arc<Self>, addresses: Vec<Address>, intervals: PollIntervals) {
        let (mut known, mut next_poll_at) = (None, tokio::time::Instant::now());
        let call_count = addresses.len().div_ceil(MAX_ACCOUNTS_PER_CALL) as u32;
        loop {
            let polled_at = tokio::time::Instant::now();
            let is_yielding = self.pool.is_backlogged() || self.pool.have_tables_precedence();
            let interval = call_count * if is_yielding { intervals.backlogged } else { intervals.idle };
            // A requested poll takes the turn of the next one, so requests do not raise the rate.
            let earliest_poll_at = next_poll_at.max(polled_at);
            next_poll_at = earliest_poll_at + interval;
            let result = self.poll_bank(&addresses, &mut known).await;
            self.last_poll.lock().error = result.as_ref().err().map(ToString::to_string);
            if result.is_ok() {
                tokio::time::sleep_until(earliest_poll_at).await;
                let _ = tokio::time::timeout_at(next_poll_at, self.poll_request.notified()).await;
            } else {
                tokio::time::sleep(compute_backoff(ROUND_COUNT - 1)).await;
            }
            while self.pool.is_replaying() && polled_at.elapsed() < REPLAY_POLL_INTERVAL {
                tokio::time::sleep(intervals.idle).await;
            }
        }
    }

    /// Publishes the newest confirmed bank if it is later than `known`, which is `None` until a chain is known.
    async fn poll_bank(&self, addresses: &[Address], known: &mut Option<Arc<Bank>>) -> Result<(), LedgerError> {
        let mut earlier_block = None;
        let previous = match known {
            Some(bank) => Arc::clone(bank),
            None => {
                // Every later height is counted from this one, so a second reply must agree with it.
                earlier_block = Some(self.read_latest_block("confirmed", ClusterCheck::Genesis).await?.0);
                let ((position, blockhash), _) = self.read_latest_block("confirmed", ClusterCheck::Genesis).await?;
                Arc::new(Bank::from_block(position, blockhash))
            }
        };
        // A node answers with a short error until it has a later bank, so a node that trails changes nothing.
        let min_slot = previous.position.solana_slot + u64::from(known.is_some());
        // No hash covers a slot, so a wrong one could stay above every node's.
        let is_stalled = known.is_some() && previous.received_at.elapsed() > STALL_TIMEOUT;
        let sent_at = Instant::now();
        let chunks = addresses.chunks(MAX_ACCOUNTS_PER_CALL);
        let replies =
            try_join_all(chunks.map(|chunk| self.read_accounts(chunk, if is_stalled { 0 } else { min_slot }))).await?;
        let AccountsReply { round_trip, node_index, .. } = replies[0];
        let get_slot = |reply: &AccountsReply| reply.accounts.as_ref().map(|accounts| accounts.context.slot);
        if !replies.iter().map(get_slot).all_equal() {
            // A block was confirmed between two calls.
            return Ok(());
        }
        let accounts = replies.into_iter().filter_map(|reply| reply.accounts).reduce(|mut all, next| {
            all.value.extend(next.value);
            all
        });
        let is_later = |accounts: &Contextual<Vec<Account>>| {
            let blockhashes = accounts.value.last().map(|sysvar| parse_blockhashes(&sysvar.data)).unwrap_or_default();
            let is_descendant = blockhashes.iter().rev().skip(1).any(|hash| Some(hash) == previous.blockhashes.last());
            accounts.context.slot >= min_slot || is_descendant
        };
        if let Some(accounts) = accounts.filter(is_later) {
            let is_confirmed = |bank: &Bank| {
                earlier_block.is_none_or(|(position, hash)| bank.find_blockhash(position.height) == Some(hash))
            };
            *known = derive_bank(&previous, accounts)?.filter(is_confirmed).map(Arc::new);
            if let Some(bank) = known {
                self.pool.update_node_slots(node_index, |slots| slots.confirmed = bank.position.solana_slot);
            }
            self.tip.send_modify(|tip| tip.confirmed = known.clone().or(tip.confirmed.take()));
        }
        self.last_poll.lock().reply = Some((Instant::now(), round_trip));
        if let Some(bank) = known {
            let Position { solana_slot, height } = bank.position;
            self.readings.record_poll(TipReading { sent_at, height, solana_slot }, node_index);
        }
        Ok(())
    }

    async fn read_accounts(&self, addresses: &[Address], min_slot: Slot) -> Result<AccountsReply, LedgerError> {
        let parse_replies = |[reply]: [Reply; 1], round_trip| match parse_accounts(&reply, addresses.len()) {
            Err(error) if error.get_code() == Some(MIN_CONTEXT_SLOT_CODE) => Ok((None, round_trip)),
            result => Ok((Some(result?), round_trip)),
        };
        let call = create_accounts_call(addresses, "confirmed", min_slot);
        let ((accounts, round_trip), node_index) =
            self.pool.call_batch([call], (Priority::Live, ClusterCheck::Blockhash), parse_replies).await?;
        Ok(AccountsReply { accounts, round_trip, node_index })
    }

    /// Reads the finalized block once after each confirmed one.
    async fn poll_finalized(self: Arc<Self>) {
        /// A chain that has stopped can still finalize its last blocks.
        const MAX_INTERVAL: Duration = Duration::from_secs(1);
        let mut position = self.wait_for_bank(|_| true).await.position;
        let mut check = ClusterCheck::Genesis;
        loop {
            let table_block = self.table_block.lock().take().filter(|_| self.pool.have_tables_precedence());
            let reply = match table_block {
                Some(_) => table_block,
                None => self.read_latest_block("finalized", check).await.ok(),
            };
            let publish_reply = |(block, node_index)| self.publish_finalized_reply(block, node_index, check);
            let is_published = reply.is_some_and(publish_reply);
            // The node that gets the polls may report a wrong block, or one that no longer advances.
            for block in self.pool.list_finalized_blocks() {
                self.publish_finalized(block, ClusterCheck::Genesis);
            }
            let next_bank = tokio::time::timeout(MAX_INTERVAL, self.wait_for_bank(|next| next != position)).await;
            position = next_bank.map_or(position, |bank| bank.position);
            // Under Alpenglow a block can be final before the poll has read its bank.
            let is_linked = (is_published || reply.is_some_and(publish_reply))
                && reply.is_some_and(|((position, _), _)| self.find_confirmed_hash(position.height).is_some());
            check = if is_linked { ClusterCheck::Blockhash } else { ClusterCheck::Genesis };
        }
    }

    /// Takes the finalized block of a reply with lookup tables, which can replace the next poll for one.
    pub fn record_table_block(&self, solana_slot: Slot, hash: Hash, node_index: usize) {
        let find_height = |bank: Arc<Bank>| bank.position.height.checked_sub(bank.find_age(hash)?);
        let Some(height) = self.get_tip().confirmed.and_then(find_height) else { return };
        let block = (Position { solana_slot, height }, hash);
        if self.publish_finalized_reply(block, node_index, ClusterCheck::Blockhash) {
            *self.table_block.lock() = Some((block, node_index));
        }
    }

    /// Like [`Self::publish_finalized`] for a reply that has just arrived, which also shows what its node serves.
    fn publish_finalized_reply(&self, block: (Position, Hash), node_index: usize, check: ClusterCheck) -> bool {
        let is_on_chain = self.publish_finalized(block, check);
        if is_on_chain {
            self.pool.update_node_slots(node_index, |slots| slots.finalized = block.0.solana_slot);
        }
        is_on_chain
    }

    fn find_confirmed_hash(&self, height: Slot) -> Option<Hash> {
        self.tip.borrow().confirmed.as_ref()?.find_blockhash(height)
    }

    /// Accepts a block only if the confirmed chain contains it. One that is older than the retained blockhashes needs a
    /// check of the genesis hash instead. Returns whether it has accepted the block.
    fn publish_finalized(&self, (mut position, hash): (Position, Hash), check: ClusterCheck) -> bool {
        let is_on_chain = self.get_tip().confirmed.is_some_and(|bank| {
            position.height =
                bank.find_age(hash).map_or(position.height, |age| bank.position.height.saturating_sub(age));
            position.height <= bank.position.height
                && position.solana_slot <= bank.position.solana_slot
                && bank.find_blockhash(position.height).map_or(check == ClusterCheck::Genesis, |known| known == hash)
        });
        if is_on_chain {
            self.tip.send_modify(|tip| {
                tip.finalized =
                    tip.finalized.filter(|(known, _)| known.height > position.height).or(Some((position, hash)));
            });
        }
        is_on_chain
    }

    /// Also returns the index of the node that has answered.
    async fn read_latest_block(
        &self,
        commitment: &str,
        check: ClusterCheck,
    ) -> Result<((Position, Hash), usize), LedgerError> {
        let calls = [create_latest_block_call(commitment)];
        self.pool.call_batch(calls, (Priority::Live, check), |[reply], _| parse_latest_block(&reply)).await
    }
}

pub(super) fn create_latest_block_call(commitment: &str) -> Call {
    ("getLatestBlockhash", json!([{"commitment": commitment}]))
}

/// Parses the reply to [`create_latest_block_call`].
pub(super) fn parse_latest_block(reply: &Reply) -> Result<(Position, Hash), CallError> {
    let Contextual::<BlockhashJson> { context, value } = reply.parse_result()?;
    let height = value.last_valid_block_height.checked_sub(MAX_BLOCKHASH_AGE - 1);
    let height = height.ok_or_else(|| CallError::Failed("lastValidBlockHeight is below 150".into()))?;
    Ok((Position { solana_slot: context.slot, height }, value.blockhash.0))
}

/// Returns the bank of `accounts`, whose last three are the sysvars, or `None` if `previous` is not among its recent ancestors.
fn derive_bank(previous: &Bank, accounts: Contextual<Vec<Account>>) -> Result<Option<Bank>, LedgerError> {
    let Contextual { context, value: mut accounts } = accounts;
    let sysvars = accounts.split_off(accounts.len() - 3);
    let (time_s, rent) =
        (sysvars[0].data.get(CLOCK_TIME_OFFSET..).and_then(<[u8]>::first_chunk), Rent::from_sysvar(&sysvars[1].data));
    let (time_s, rent) =
        time_s.zip(rent).ok_or_else(|| create_error("the Clock sysvar or the Rent sysvar is too short"))?;
    let (time_ms, recent) = (u64::from_le_bytes(*time_s).saturating_mul(1000), parse_blockhashes(&sysvars[2].data));
    if recent.len() < RECENT_BLOCKHASH_COUNT {
        let count = recent.len();
        return Err(create_error(format!(
            "the chain has {count} recent blockhashes; expected {RECENT_BLOCKHASH_COUNT}"
        )));
    }
    let Some(new_count) = recent.iter().rev().position(|hash| Some(hash) == previous.blockhashes.last()) else {
        return Ok(None);
    };
    let older_count = previous.blockhashes.len().saturating_sub(recent.len() - new_count);
    let mut blockhashes = [&previous.blockhashes[..older_count], &recent].concat();
    blockhashes.drain(..blockhashes.len().saturating_sub(RETAINED_BLOCKHASH_COUNT));
    let position = Position { solana_slot: context.slot, height: previous.position.height + new_count as Slot };
    // Each slot since the previous bank has a block if there are as many new blocks.
    let is_dense = previous.position.solana_slot + new_count as Slot == context.slot;
    let first_slot = if is_dense { previous.position.solana_slot + 1 } else { context.slot };
    let mut block_slots = Vec::from_iter(previous.block_slots.iter().copied().chain(first_slot..=context.slot));
    block_slots.drain(..block_slots.len().saturating_sub(RETAINED_BLOCK_SLOT_COUNT));
    Ok(Some(Bank { position, blockhashes, accounts, time_ms, rent, block_slots, received_at: Instant::now() }))
}

/// Returns the sysvar's blockhashes, oldest first.
pub(super) fn parse_blockhashes(data: &[u8]) -> Vec<Hash> {
    let (header, entries) = data.split_first_chunk::<SYSVAR_HEADER_BYTES>().unwrap_or((&[0; 8], &[]));
    let entries = entries.as_chunks::<SYSVAR_ENTRY_BYTES>().0.iter().take(Slot::from_le_bytes(*header) as usize);
    entries.rev().map(|entry| Hash::new_from_array(*entry.first_chunk().expect("an entry has a hash"))).collect()
}
