//! The [`LedgerConnection`] to Solana. `docs/solana.md` gives the rules.
//!
//! State comes from confirmed blocks and outcomes from finalized ones, both through JSON-RPC. Transactions go to the
//! leaders over QUIC, and to any further endpoints.

mod abortable_http;
mod address_index;
mod block_json;
mod blocks;
mod endpoint_status;
mod endpoints;
mod heights;
mod leaders;
mod market_price;
mod pool;
mod quic;
mod rate_limiter;
mod redaction;
mod resolver;
mod rpc;
mod send_gate;
mod sender;
mod simulation;
mod state;
mod tables;
mod tip;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use quorate_transaction::{Address, Hash, SlotWindow};
use quorate_types::{IntentKey, Slot};
use quorate_wire::LedgerDelay;
use reqwest::Url;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::broadcast::{self};

use self::blocks::{BlockReader, BlockSource};
use self::endpoints::EndpointSender;
pub use self::endpoints::EndpointSettings;
use self::heights::PeerAnchors;
use self::leaders::LeaderSender;
use self::market_price::MarketPrice;
use self::pool::{MAX_ACCOUNTS_PER_CALL, NodePool, NodeRole};
use self::rate_limiter::RateLimiter;
use self::redaction::describe_url;
use self::rpc::{Node, create_error};
use self::sender::TransactionSender;
use self::simulation::simulate_transaction;
use self::state::StateReader;
pub use self::tables::{TableCache, TableEntries};
pub use self::tip::TipReading;
use self::tip::{PollIntervals, TipPoller};
use crate::{
    Balance, Block, FeePayerFilter, HeightAnchor, KeyLister, LedgerConnection, LedgerError, LedgerIdentity, LinkStatus,
    OwnPrice, PeerAnchor, Receipt, Route, SendReport, SimulationHandler, Submission, Subscription,
};

/// A bank accepts a blockhash that is at most 150 blocks older than its parent. So the hash of height `h` lands up to and
/// including the height `h + 151`, which is `lastValidBlockHeight + 1`. Every refusal depends on this value.
pub const MAX_BLOCKHASH_AGE: Slot = 151;
/// The nodes count as unreachable after this long without an answer to a poll.
const MAX_SILENCE: Duration = Duration::from_secs(1);
const LINK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The probes, the balances and the fees take this many requests per second.
const PERIODIC_REQUESTS_PER_S: f64 = 9.0;
const MAX_BALANCE_AGE_SLOTS: Slot = 16;
/// The node runs at most this many simulations at a time for this executor.
const MAX_SIMULATION_COUNT: usize = 4;
const CONFIRMED_QUEUE_LENGTH: usize = 64;

pub struct SolanaSettings {
    /// The executor's own nodes, in the order of preference. Only their blocks prove that a landing is absent.
    pub rpc_urls: Vec<String>,
    /// Further nodes, which other executors may use too.
    pub shared_rpc_urls: Vec<String>,
    /// For each node.
    pub max_requests_per_s: u32,
    pub slot_duration: Duration,
    pub genesis_hash: Hash,
    /// No block below this height holds a transaction of the cluster.
    pub first_block_height: Slot,
    /// One call reads 97 of them and three sysvars from one bank. More take two calls, which halves the rate of the polls.
    pub watched_accounts: Vec<Address>,
    /// The lowest price of a request that names none, in micro-lamports.
    pub compute_unit_price: u64,
    /// The percentile of the recent fees that is the market price. Zero: there is none.
    pub price_percentile: u8,
    /// The fees are those of transactions that write these accounts.
    pub price_accounts: Vec<Address>,
    /// The Ed25519 key that the leaders see. `None`: nothing is sent to them.
    pub tpu_identity_seed: Option<[u8; 32]>,
    pub send_endpoints: Vec<EndpointSettings>,
}

impl SolanaSettings {
    /// Returns the requests per second that the periodic calls and the two calls for each block leave.
    fn compute_spare_rate(&self) -> f64 {
        f64::from(self.max_requests_per_s) - PERIODIC_REQUESTS_PER_S - 2.0 / self.slot_duration.as_secs_f64()
    }

    /// The polls get two thirds of the spare rate, and at most a third while catching up, retries or lookup tables need
    /// the rest.
    fn compute_poll_intervals(&self) -> PollIntervals {
        let compute_interval =
            |share: f64| Duration::from_secs(1).div_f64((self.compute_spare_rate() * share).clamp(2.0, 100.0));
        // A poll that comes less often than the blocks misses the state of some.
        let idle = compute_interval(2.0 / 3.0);
        PollIntervals { idle, backlogged: compute_interval(1.0 / 3.0).min(self.slot_duration * 3 / 4).max(idle) }
    }

    /// The blocks that a cold start has skipped get half of what the polls leave.
    fn compute_audit_rate(&self) -> u32 {
        (self.compute_spare_rate() / 6.0).max(1.0) as u32
    }

    fn compute_table_rate(&self) -> u32 {
        (self.compute_spare_rate() * 0.55).max(2.0) as u32
    }
}

pub struct SolanaConnection {
    /// Polls and sends.
    runtime: Arc<Runtime>,
    /// Fetches blocks. Decompressing and parsing one takes many milliseconds, which would delay sends.
    block_runtime: Arc<Runtime>,
    name: String,
    identity: LedgerIdentity,
    settings: SolanaSettings,
    pool: Arc<NodePool>,
    tips: Arc<TipPoller>,
    blocks: BlockSource,
    tables: Arc<TableCache>,
    market_price: Arc<MarketPrice>,
    sender: Arc<TransactionSender>,
    lost_count: Arc<AtomicU64>,
    simulation_permits: Arc<Semaphore>,
}

fn create_runtime(thread_name: &str) -> io::Result<Arc<Runtime>> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .thread_name(thread_name)
        .on_thread_start(quorate_scheduling::mark_service_thread)
        .enable_all()
        .build()
        .map(Arc::new)
}

impl SolanaConnection {
    /// Starts the connection's threads; no node need be running.
    pub fn connect(settings: SolanaSettings) -> io::Result<Self> {
        let runtime = create_runtime("solana")?;
        let handle = runtime.handle().clone();
        let _context = handle.enter();
        let urls = settings
            .rpc_urls
            .iter()
            .chain(&settings.shared_rpc_urls)
            .map(|text| Url::parse(text).map_err(io::Error::other));
        let urls = urls.collect::<io::Result<Vec<_>>>()?;
        let name = format!("the Solana ledger (rpc_url={})", describe_url(&urls[0]));
        let nodes = urls.into_iter().map(|url| Node::new(url, settings.genesis_hash, settings.max_requests_per_s));
        let pool = NodePool::start(nodes.collect::<io::Result<_>>()?, settings.rpc_urls.len(), settings.slot_duration);
        let tips = TipPoller::start(Arc::clone(&pool), &settings.watched_accounts, settings.compute_poll_intervals());
        let tables = TableCache::start(Arc::clone(&pool), Arc::clone(&tips), settings.compute_table_rate());

        let lost_count = Arc::<AtomicU64>::default();
        let start_leaders =
            |seed| LeaderSender::start((&pool, &tips), settings.slot_duration, seed, Arc::clone(&lost_count));
        let leaders = settings.tpu_identity_seed.as_ref().map(start_leaders).transpose()?;
        let endpoints = settings
            .send_endpoints
            .iter()
            .map(|each| EndpointSender::start(each, Arc::clone(&tips), Arc::clone(&lost_count)));
        let (endpoints, market_price) =
            (endpoints.collect::<io::Result<_>>()?, MarketPrice::start(Arc::clone(&pool), &settings));
        let sender = Arc::new(TransactionSender::new(
            Arc::clone(&pool),
            leaders,
            endpoints,
            Arc::clone(&tables),
            Arc::clone(&market_price),
        ));
        let blocks = BlockSource {
            nodes: pool.list_indexes(NodeRole::Own),
            pool: Arc::clone(&pool),
            tips: Arc::clone(&tips),
            sender: Arc::clone(&sender),
            confirmed_blocks: broadcast::Sender::new(CONFIRMED_QUEUE_LENGTH),
            fee_payer_filter: Arc::default(),
            key_lister: Arc::default(),
            earlier_balances: Arc::default(),
            supplied_at: Arc::default(),
            limiter: None,
        };
        Ok(Self {
            runtime,
            block_runtime: create_runtime("solana-blocks")?,
            name,
            identity: LedgerIdentity { genesis_hash: settings.genesis_hash, max_blockhash_age: MAX_BLOCKHASH_AGE },
            market_price,
            settings,
            pool,
            tips,
            blocks,
            tables,
            sender,
            lost_count,
            simulation_permits: Arc::new(Semaphore::new(MAX_SIMULATION_COUNT)),
        })
    }

    /// Returns the results of `read_message`, through its first error.
    fn create_subscription<T>(
        &self,
        mut read_message: impl FnMut(&Runtime) -> Result<T, LedgerError> + Send + 'static,
    ) -> Subscription<T> {
        let (runtime, mut has_failed) = (Arc::clone(&self.runtime), false);
        let messages = std::iter::from_fn(move || {
            (!has_failed).then(|| read_message(&runtime)).inspect(|message| has_failed = message.is_err())
        });
        Subscription { identity: self.identity, messages: Box::new(messages) }
    }

    fn follow_blocks(&self, nodes: Range<usize>, first_height: Slot) -> Subscription<Block> {
        self.follow_source(BlockSource { nodes, ..self.blocks.clone() }, first_height)
    }

    fn follow_source(&self, source: BlockSource, first_height: Slot) -> Subscription<Block> {
        let _context = self.block_runtime.enter();
        let source = BlockSource { supplied_at: Arc::default(), ..source };
        let mut reader = BlockReader::start(Arc::new(source), first_height);
        self.create_subscription(move |runtime| runtime.block_on(reader.read_block()))
    }
}

impl LedgerConnection for SolanaConnection {
    fn get_name(&self) -> String {
        self.name.clone()
    }

    fn has_configured_identity(&self) -> bool {
        true
    }

    fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport {
        let _context = self.runtime.enter();
        self.sender.send_transactions(submissions, clock)
    }

    fn set_stopped(&self, is_stopped: bool) {
        self.sender.gate.set_stopped(is_stopped);
    }

    fn set_recovering(&self, is_recovering: bool) {
        self.pool.set_recovering(is_recovering);
    }

    fn find_route(&self, addresses: &[Address]) -> Route {
        self.sender.find_route(addresses)
    }

    fn is_tip_route_down(&self) -> bool {
        self.sender.is_tip_route_down()
    }

    fn find_transaction_route(&self, bytes: &[u8]) -> Option<Route> {
        let _context = self.runtime.enter();
        self.sender.find_transaction_route(bytes)
    }

    fn is_saturated(&self) -> bool {
        self.sender.is_saturated()
    }

    fn find_rejection(&self, key: IntentKey) -> Option<String> {
        self.sender.find_rejection(key)
    }

    fn poll_link(&self, _: &mut dyn FnMut(Receipt)) -> Result<LinkStatus, LedgerError> {
        std::thread::sleep(LINK_POLL_INTERVAL);
        self.pool.check_cluster()?;
        let (pool, tip) = (self.pool.get_status(), self.tips.get_tip());
        // A node that replays its ledger after a restart reports a confirmed height far below its processed one.
        // The executor takes the newest slot for a final one while it knows of none.
        let position = tip.finalized.and(tip.confirmed).map(|bank| bank.position);
        let position = position.filter(|position| pool.start_slot.is_some_and(|slot| position.solana_slot >= slot));
        let reply = self.tips.get_last_poll().reply.filter(|(answered_at, _)| answered_at.elapsed() < MAX_SILENCE);
        Ok(LinkStatus {
            delay: LedgerDelay { lacks_receipts: true, ..LedgerDelay::default() },
            round_trip_us: reply.map(|(_, round_trip)| round_trip.as_micros() as u64),
            accepts_submissions: self.sender.has_route(),
            probe_round_trip_us: None,
            newest_slot: position.map(|position| position.height + pool.lag_slots),
            final_slot: tip.finalized.map_or(0, |(position, _)| position.height),
            lost_count: self.lost_count.load(Ordering::Relaxed),
            identity: Some(self.identity),
        })
    }

    fn find_problem(&self) -> Option<String> {
        let pool = self.pool.get_status();
        let frequent_error = pool.last_error.clone().filter(|_| pool.has_frequent_errors());
        let health_error = pool.health_error.filter(|_| pool.start_slot.is_none());
        self.tips.get_last_poll().error.or(health_error).or(frequent_error).or_else(|| self.sender.find_problem())
    }

    fn subscribe_state(&self) -> Result<Subscription<SlotWindow>, LedgerError> {
        let mut reader = StateReader {
            tips: Arc::clone(&self.tips),
            tables: Arc::clone(&self.tables),
            table_updates: self.tables.watch_updates(),
            watched_addresses: self.settings.watched_accounts.as_slice().into(),
            compute_unit_price: self.settings.compute_unit_price,
            window: None,
            solana_slot: 0,
        };
        Ok(self.create_subscription(move |runtime| Ok(runtime.block_on(reader.read_window()))))
    }

    fn set_fee_payer_filter(&self, filter: FeePayerFilter) {
        self.blocks.fee_payer_filter.get_or_init(|| filter);
    }

    fn set_key_lister(&self, lister: KeyLister) {
        self.blocks.key_lister.get_or_init(|| lister);
    }

    fn set_earlier_balances(&self, balances: Vec<Balance>) {
        self.blocks.earlier_balances.get_or_init(|| balances);
    }

    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        let (first_height, own_nodes) = (self.settings.first_block_height, self.pool.list_indexes(NodeRole::Own));
        // Only a block scanner without a position may skip blocks, so a later change of the setting hides no landing.
        if from_slot > 1 || first_height <= 1 {
            return Ok(self.follow_blocks(own_nodes, from_slot.max(1)));
        }
        let final_height = self.runtime.block_on(self.tips.wait_for_finalized(|_| true)).0.height;
        if final_height + 1 < first_height {
            let message = format!("ledger.first_block_height is {first_height}, above the final height {final_height}");
            return Err(create_error(message));
        }
        let Subscription { identity, messages } = self.follow_blocks(own_nodes, first_height);
        let skipped = Block::new(first_height - 1, Vec::new());
        Ok(Subscription { identity, messages: Box::new(std::iter::once(Ok(skipped)).chain(messages)) })
    }

    fn subscribe_skipped_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        let limiter = Some(Arc::new(RateLimiter::new(self.settings.compute_audit_rate())));
        Ok(self.follow_source(BlockSource { key_lister: Arc::default(), limiter, ..self.blocks.clone() }, from_slot))
    }

    fn subscribe_old_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        // A pass over the address index cannot be interrupted, and would go on after the activation.
        Ok(self.follow_source(BlockSource { key_lister: Arc::default(), ..self.blocks.clone() }, from_slot))
    }

    fn count_shared_fallbacks(&self) -> usize {
        self.settings.shared_rpc_urls.len()
    }

    fn subscribe_fallback_blocks(
        &self,
        fallback_index: Option<usize>,
        from_slot: Slot,
    ) -> Result<Subscription<Block>, LedgerError> {
        let shared = self.pool.list_indexes(NodeRole::Shared);
        let nodes = fallback_index.map_or(shared.clone(), |index| shared.start + index..shared.start + index + 1);
        Ok(self.follow_blocks(nodes, from_slot.max(self.settings.first_block_height).max(1)))
    }

    fn get_height_anchor(&self) -> Option<HeightAnchor> {
        self.tips.get_tip().confirmed.map(|bank| bank.get_anchor())
    }

    fn needs_peer_anchors(&self) -> bool {
        self.tips.is_unverified.load(Ordering::Relaxed)
    }

    fn set_peer_anchors(&self, anchors: Vec<PeerAnchor>, quorum_size: usize) {
        *self.tips.peer_anchors.lock() = PeerAnchors { anchors, quorum_size };
    }

    fn subscribe_confirmed_blocks(&self) -> Option<Subscription<Block>> {
        let mut receiver = self.blocks.confirmed_blocks.subscribe();
        let convert_error = |error: RecvError| create_error(error.to_string());
        Some(self.create_subscription(move |_| receiver.blocking_recv().map_err(convert_error)))
    }

    fn get_market_price(&self) -> u64 {
        self.market_price.get_price()
    }

    fn needs_peer_price(&self) -> bool {
        self.market_price.is_stale()
    }

    fn set_peer_price(&self, price: u64) {
        self.market_price.store_price(price);
    }

    fn list_own_prices(&self) -> Vec<OwnPrice> {
        self.market_price.list_own_prices()
    }

    fn needs_own_prices(&self) -> bool {
        self.market_price.get_price() > self.settings.compute_unit_price
    }

    fn add_own_prices(&self, prices: &[OwnPrice]) {
        self.market_price.add_own_prices(prices);
    }

    fn get_table_cache(&self) -> Option<&Arc<TableCache>> {
        Some(&self.tables)
    }

    fn read_balances(&self, addresses: &[Address]) -> Result<Option<Vec<Balance>>, LedgerError> {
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
        Ok(Some(balances))
    }

    fn start_simulation(&self, unsigned_bytes: Vec<u8>, deadline: Instant, handle_result: SimulationHandler) {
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
