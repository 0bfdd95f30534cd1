//! What only Solana offers or needs, beside the traits that every ledger has.

use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::StreamExt;
use quorate_transaction::{Address, Hash, WatchRule};
use quorate_types::{ExecutionError, IntentKey, Slot};
use tokio::sync::broadcast::error::RecvError;

use super::blocks::{BlockReader, BlockSource};
use super::pool::MAX_ACCOUNTS_PER_CALL;
use super::rate_limiter::RateLimiter;
use super::rpc::{BULK_TIMEOUT, create_error};
use super::simulation::simulate_transaction;
use super::{SolanaConnection, TableCache, TipReading};
use crate::{Block, BlockEntry, LedgerError, Subscription};

const MAX_BALANCE_AGE_SLOTS: Slot = 16;
/// The longest interval between polls, and two round trips that just succeed.
const MAX_READING_AGE: Duration = Duration::from_secs(3);

/// Tells whether the executor needs the transactions of a fee payer.
pub type FeePayerFilter = Box<dyn Fn(&Address) -> bool + Send + Sync>;

/// Lists every fee payer and authority whose transactions the executor needs.
pub type KeyLister = Box<dyn Fn() -> Vec<Address> + Send + Sync>;

pub type SimulationHandler = Box<dyn FnOnce(Option<Simulation>) + Send>;

/// The targets that would get a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Those that [`crate::LinkStatus::accepts_submissions`] describes.
    Default,
    /// Only the sending services that it tips, of which one is up.
    Tipped,
    /// Like `Tipped`, while copies wait for the rate limit of each that is up.
    Saturated,
    /// None that is up, whatever the state of the default ones.
    Unavailable,
}

/// The height of one recent block, from which those of the others follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeightAnchor {
    pub height: Slot,
    pub blockhash: Hash,
}

/// The lamports that an account had in one confirmed Solana slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    pub address: Address,
    pub lamports: u64,
    pub solana_slot: Slot,
}

/// A price that a node reports for one of the cluster's own transactions, in micro-lamports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnPrice {
    pub price: u64,
    /// The time since such a transaction was last sent.
    pub age_ms: u32,
}

/// What a transaction would do if it ran now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Simulation {
    pub error: Option<ExecutionError>,
    pub compute_units: u64,
    pub logs: Vec<String>,
    /// The block on whose state it ran.
    pub solana_slot: Slot,
}

/// Routes.
impl SolanaConnection {
    /// Applies or lifts the emergency stop. Once a call with `true` has returned, no transport retransmits an earlier
    /// submission, and none gets a new one. Epoch records are exempt.
    pub fn set_stopped(&self, is_stopped: bool) {
        self.sender.gate.set_stopped(is_stopped);
    }

    /// Returns the tip accounts of all sending services.
    pub fn iter_tip_accounts(&self) -> impl Iterator<Item = &Address> {
        self.settings.send_endpoints.iter().flat_map(|endpoint| &endpoint.tip_accounts)
    }

    /// Returns the route of a transaction that names `addresses`.
    pub fn find_route(&self, addresses: &[Address]) -> Route {
        self.sender.find_route(addresses)
    }

    /// Returns whether some endpoint takes tips, and either the transactions with a tip or those without have no route
    /// with capacity.
    pub fn is_tip_route_down(&self) -> bool {
        self.sender.is_tip_route_down()
    }

    /// Like [`Self::find_route`] for the accounts of the transaction `bytes`. Returns `None` while those are unknown.
    pub fn find_transaction_route(&self, bytes: &[u8]) -> Option<Route> {
        let _context = self.runtime.enter();
        self.sender.find_transaction_route(bytes)
    }

    /// Returns whether transactions are waiting for stream credit or a rate limit, so that a new one would wait too.
    pub fn is_saturated(&self) -> bool {
        self.sender.is_saturated()
    }

    /// Returns why an endpoint did not take the transaction of a recent intent.
    pub fn find_rejection(&self, key: IntentKey) -> Option<String> {
        self.sender.find_rejection(key)
    }

    /// Returns a recent error while many of the connection's requests fail, even if their retries succeed.
    pub fn find_problem(&self) -> Option<String> {
        let pool = self.pool.get_status();
        let frequent_error = pool.last_error.clone().filter(|_| pool.has_frequent_errors());
        let health_error = pool.health_error.filter(|_| pool.start_slot.is_none());
        let problem = self.tips.get_last_poll().error.or(health_error).or(frequent_error);
        let problem = problem.or_else(|| self.sender.find_problem()).or_else(|| {
            let bank = self.tips.get_tip().confirmed;
            self.accounts
                .find_problem(bank.as_deref())
                .or_else(|| self.blocks.stream.as_ref()?.find_problem(bank.as_deref()))
        });
        problem.or_else(|| self.fallbacks.iter().find(|pool| pool.is_failing(0))?.get_status().last_error)
    }
}

/// Prices.
impl SolanaConnection {
    /// Returns the price that the ingress pins for a request without one, in micro-lamports, or zero for none.
    /// The build lowers it to fit the limit on fees.
    pub fn get_market_price(&self) -> u64 {
        self.market_price.get_price()
    }

    /// Returns whether there is a market price, and no node has supplied it recently.
    pub fn needs_peer_price(&self) -> bool {
        self.market_price.is_stale()
    }

    /// Replaces the market price until a node supplies it again.
    pub fn set_peer_price(&self, price: u64) {
        self.market_price.store_price(price);
    }

    /// Returns a bounded number of the prices that the market price ignores, because the cluster has paid them.
    pub fn list_own_prices(&self) -> Vec<OwnPrice> {
        self.market_price.list_own_prices()
    }

    /// Returns whether [`Self::add_own_prices`] could lower the market price.
    pub fn needs_own_prices(&self) -> bool {
        self.market_price.get_price() > self.settings.compute_unit_price
    }

    /// Takes a recent landing of another group of the cluster, whose price the market price then ignores.
    pub fn add_other_landing(&self, entry: &BlockEntry) {
        self.market_price.other_landings.lock().add_entry(entry);
    }

    /// Takes the [`Self::list_own_prices`] of another connection of the cluster.
    pub fn add_own_prices(&self, prices: &[OwnPrice]) {
        self.market_price.add_own_prices(prices);
    }
}

/// Heights.
impl SolanaConnection {
    /// Moves the next poll for the confirmed block forward, as far as the rate limit allows.
    pub fn request_poll(&self) {
        self.tips.poll_request.notify_one();
    }

    /// Returns the result of the last poll for the confirmed block, or `None` while the polls fail.
    pub fn get_tip_reading(&self) -> Option<TipReading> {
        self.tips
            .readings
            .get_newest()
            .filter(|reading| reading.sent_at.elapsed() < MAX_READING_AGE && self.tips.get_last_poll().error.is_none())
    }

    /// Returns a block that is old enough for a peer's node to have it. Release 0.5.0 asks for it.
    pub fn get_height_anchor(&self) -> Option<HeightAnchor> {
        self.tips.get_tip().confirmed.map(|bank| bank.get_anchor())
    }
}

/// Cold starts, audits and fallbacks.
impl SolanaConnection {
    /// Calls [`Self::check_fee_payer`] for the settings' `unused_fee_payers`, and the blocks before the cluster's first.
    pub fn check_earlier_intents(&self) -> Result<(), LedgerError> {
        let check_fee_payers = async || {
            for fee_payer in &self.settings.unused_fee_payers {
                self.ask_all_nodes(fee_payer, self.settings.first_block_height).await?;
            }
            Ok(())
        };
        self.runtime.block_on(self.earlier_intent_check.get_or_try_init(check_fee_payers)).copied()
    }

    /// Tells whether the executor is not ready, or has not followed the blocks from before that. Reading those is then all
    /// that is urgent.
    pub fn set_recovering(&self, is_recovering: bool) {
        self.fallbacks.iter().chain([&self.pool]).for_each(|pool| pool.set_recovering(is_recovering));
    }

    /// Tells whether the executor votes, so that it needs the accounts of every block even during a recovery.
    pub fn set_voting(&self, is_voting: bool) {
        self.pool.set_voting(is_voting);
    }

    /// Lets blocks hold only the signers of an invalid transaction whose fee payer `filter` rejects. Only the first
    /// call counts.
    pub fn set_fee_payer_filter(&self, filter: FeePayerFilter) {
        self.blocks.fee_payer_filter.get_or_init(|| filter);
    }

    /// Lets the subscriptions of a recovering executor leave out blocks that name none of the keys of `lister`, and lets
    /// streamed blocks hold only the transactions of those keys. Only the first call counts.
    pub fn set_key_lister(&self, lister: KeyLister) {
        self.blocks.key_lister.get_or_init(|| lister);
    }

    /// Supplies earlier results of [`Self::read_balances`], without which a funded fee payer whose transactions the nodes
    /// have pruned lets no subscription leave out blocks. Only the first call counts.
    pub fn set_earlier_balances(&self, balances: Vec<Balance>) {
        self.blocks.earlier_balances.get_or_init(|| balances);
    }

    /// Like [`crate::ChainFeed::subscribe_blocks`], without a gap and slowly enough to delay no other call.
    pub fn subscribe_skipped_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        let limiter = Some(Arc::new(RateLimiter::new(self.settings.compute_audit_rate())));
        let source = BlockSource { key_lister: Arc::default(), limiter, stream: None, ..self.blocks.clone() };
        Ok(self.follow_source(source, from_slot))
    }

    /// Returns the number of nodes that a quorum may share.
    pub fn count_shared_fallbacks(&self) -> usize {
        self.settings.shared_rpc_urls.len()
    }

    /// Like [`crate::ChainFeed::subscribe_blocks`], from the shared fallback of `fallback_index`. These blocks prove neither
    /// a landing nor a record. Together with two other nodes' blocks they prove that one is absent.
    ///
    /// A read that exceeds the timeout of one `getBlock` yields [`Poll::Pending`], and the next read resumes it.
    pub fn subscribe_fallback_blocks(&self, fallback_index: usize, from_slot: Slot) -> Subscription<Poll<Block>> {
        let pool = Arc::clone(&self.fallbacks[fallback_index]);
        let source =
            BlockSource { pool, is_shared: true, stream: None, supplied_at: Arc::default(), ..self.blocks.clone() };
        let _context = self.block_runtime.enter();
        let reader = BlockReader::start(Arc::new(source), from_slot.max(self.settings.first_block_height).max(1));
        // `read_block` loses a block if it is cancelled, so the stream keeps its future across timeouts.
        let read_block = |mut reader: BlockReader| async move { Some((reader.read_block().await, reader)) };
        let mut blocks = futures::stream::unfold(reader, read_block).boxed();
        self.create_subscription(move |runtime| {
            match runtime.block_on(async { tokio::time::timeout(BULK_TIMEOUT, blocks.next()).await }) {
                Ok(result) => result.expect("the stream is infinite").map(Poll::Ready),
                Err(_) => Ok(Poll::Pending),
            }
        })
    }

    /// Yields the blocks of [`crate::ChainFeed::subscribe_blocks`] once they are confirmed, which proves nothing.
    pub fn subscribe_confirmed_blocks(&self) -> Subscription<Block> {
        let mut receiver = self.blocks.confirmed_blocks.subscribe();
        let convert_error = |error: RecvError| create_error(error.to_string());
        self.create_subscription(move |_| receiver.blocking_recv().map_err(convert_error))
    }
}

/// Reads of accounts.
impl SolanaConnection {
    pub fn get_table_cache(&self) -> &Arc<TableCache> {
        &self.tables
    }

    /// Replaces the accounts to stream. The previous ones stay readable until the new ones have been read.
    pub fn set_watch_rules(&self, rules: &[WatchRule]) {
        self.accounts.set_rules(rules);
    }

    /// Returns the balance of each address.
    pub fn read_balances(&self, addresses: &[Address]) -> Result<Vec<Balance>, LedgerError> {
        // A node that trails, or replays its ledger, shows an account from before its funding.
        let bank = self.runtime.block_on(self.tips.wait_for_bank(|_| true));
        let (min_slot, mut balances) = (bank.position.solana_slot.saturating_sub(MAX_BALANCE_AGE_SLOTS), Vec::new());
        for chunk in addresses.chunks(MAX_ACCOUNTS_PER_CALL) {
            let accounts = self.runtime.block_on(self.pool.read_accounts(chunk, min_slot))?;
            let solana_slot = accounts.context.slot;
            let entries = chunk.iter().zip(accounts.value);
            balances.extend(entries.map(|(&address, account)| Balance {
                address,
                lamports: account.lamports,
                solana_slot,
            }));
        }
        Ok(balances)
    }

    /// Runs a transaction whose signatures are zeros on the newest state. `handle_result` is called by `deadline`, with
    /// `None` if there is no result yet.
    pub fn start_simulation(&self, unsigned_bytes: Vec<u8>, deadline: Instant, handle_result: SimulationHandler) {
        let (pool, permits) = (Arc::clone(&self.pool), Arc::clone(&self.simulation_permits));
        self.runtime.spawn(async move {
            let simulation = async {
                let _permit = permits.acquire().await;
                let result = simulate_transaction(&pool, &unsigned_bytes).await;
                result.inspect_err(|error| tracing::debug!("a simulation failed: {error}")).ok()
            };
            handle_result(tokio::time::timeout_at(deadline.into(), simulation).await.ok().flatten());
        });
    }
}
