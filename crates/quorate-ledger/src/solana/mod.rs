//! The [`LedgerConnection`] to Solana. `docs/operating/solana.md` gives the rules.
//!
//! State comes from confirmed blocks and outcomes from finalized ones, both through JSON-RPC and an optional
//! stream. Transactions go to the leaders over QUIC, and to any further endpoints.

mod abortable_http;
mod address_index;
mod block_json;
mod blocks;
mod earlier_intents;
mod endpoint_status;
mod endpoints;
mod geyser;
mod http_defaults;
mod leaders;
mod market_price;
mod other_groups;
mod pool;
mod quic;
mod rate_limiter;
mod redaction;
mod resolver;
mod rpc;
mod send_gate;
mod sender;
mod services;
mod simulation;
mod state;
mod tables;
mod tasks;
mod tip;
mod tip_readings;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use quorate_transaction::{Address, Hash, SlotWindow};
use quorate_types::Slot;
use quorate_wire::LedgerDelay;
use reqwest::Url;
use tokio::runtime::Runtime;
use tokio::sync::broadcast;
use tokio::sync::{OnceCell, Semaphore};

use self::blocks::{BlockReader, BlockSource};
use self::endpoints::EndpointSender;
pub use self::endpoints::EndpointSettings;
use self::geyser::{AccountStream, GeyserServer, LandingStream};
use self::leaders::LeaderSender;
use self::market_price::MarketPrice;
use self::pool::NodePool;
use self::redaction::describe_url;
use self::rpc::{MAX_SHARED_RESPONSE_BYTES, Node, create_error};
use self::sender::TransactionSender;
pub use self::services::{
    Balance, FeePayerFilter, HeightAnchor, KeyLister, OwnPrice, Route, Simulation, SimulationHandler,
};
use self::state::StateReader;
pub use self::tables::{TableCache, TableEntries};
use self::tip::{PollIntervals, TipPoller};
pub use self::tip_readings::TipReading;
use crate::{
    Block, ChainFeed, LedgerConnection, LedgerError, LedgerIdentity, LinkStatus, Receipt, SendReport, Submission,
    SubmissionLink, Subscription,
};

/// A bank accepts a blockhash that is at most 150 blocks older than its parent. So the hash of height `h` lands up to and
/// including the height `h + 151`, which is `lastValidBlockHeight + 1`. Every refusal depends on this value.
pub const MAX_BLOCKHASH_AGE: Slot = 151;
/// The nodes count as unreachable after this long without an answer to a poll.
const MAX_SILENCE: Duration = Duration::from_secs(1);
const LINK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The probes, the balances and the fees take this many requests per second.
const PERIODIC_REQUESTS_PER_S: f64 = 9.0;
/// The node runs at most this many simulations at a time for this executor.
const MAX_SIMULATION_COUNT: usize = 4;
const CONFIRMED_QUEUE_LENGTH: usize = 64;

pub struct SolanaSettings {
    /// The executor's own nodes, in the order of preference.
    pub rpc_urls: Vec<String>,
    /// Nodes that a quorum may share. They supply only [`SolanaConnection::subscribe_fallback_blocks`].
    pub shared_rpc_urls: Vec<String>,
    /// A Yellowstone gRPC server, which counts as an own node.
    pub geyser_url: Option<String>,
    /// By the URL of a node: headers for every request to it. The values are secret.
    pub rpc_headers: BTreeMap<String, BTreeMap<String, String>>,
    /// For each node.
    pub max_requests_per_s: u32,
    pub slot_duration: Duration,
    pub genesis_hash: Hash,
    /// No block below this height holds a transaction of the cluster.
    pub first_block_height: Slot,
    /// The keys that [`SolanaConnection::check_earlier_intents`] checks.
    pub unused_fee_payers: Vec<Address>,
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
    /// Reads the streams. A snapshot of their accounts can occupy a thread for seconds.
    _stream_runtime: Option<Arc<Runtime>>,
    name: String,
    identity: LedgerIdentity,
    settings: SolanaSettings,
    /// The own nodes.
    pool: Arc<NodePool>,
    /// One pool for each shared fallback.
    fallbacks: Vec<Arc<NodePool>>,
    tips: Arc<TipPoller>,
    blocks: BlockSource,
    accounts: AccountStream,
    tables: Arc<TableCache>,
    market_price: Arc<MarketPrice>,
    sender: Arc<TransactionSender>,
    lost_count: Arc<AtomicU64>,
    simulation_permits: Arc<Semaphore>,
    /// Set once the check for earlier intents has passed.
    earlier_intent_check: OnceCell<()>,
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
        let create_node = |text: &String| {
            let (url, headers) = (Url::parse(text).map_err(io::Error::other)?, settings.rpc_headers.get(text));
            Node::new(url, headers.unwrap_or(&BTreeMap::new()), settings.genesis_hash, settings.max_requests_per_s)
        };
        let nodes: Vec<_> = settings.rpc_urls.iter().map(create_node).collect::<io::Result<_>>()?;
        let start_fallback = |text| {
            let node = create_node(text)?.with_max_response_bytes(MAX_SHARED_RESPONSE_BYTES);
            Ok(NodePool::start(vec![node], settings.slot_duration))
        };
        let fallbacks = settings.shared_rpc_urls.iter().map(start_fallback).collect::<io::Result<_>>()?;
        let name = format!("the Solana ledger (rpc_url={})", describe_url(nodes[0].get_url()));
        let pool = NodePool::start(nodes, settings.slot_duration);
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
        let create_server = |text: &String| {
            let (url, headers) = (Url::parse(text).map_err(io::Error::other)?, settings.rpc_headers.get(text));
            GeyserServer::new(url, headers.unwrap_or(&BTreeMap::new())).map(Arc::new)
        };
        let server = settings.geyser_url.as_ref().map(create_server).transpose()?;
        let stream_runtime = server.is_some().then(|| create_runtime("solana-streams")).transpose()?;
        let stream_handle = stream_runtime.as_ref().unwrap_or(&runtime).handle().clone();
        let accounts = AccountStream::new(server.clone(), Arc::clone(&pool), stream_handle.clone());
        let key_lister = Arc::default();
        let start_landings = |server| {
            let _context = stream_handle.enter();
            LandingStream::start(server, Arc::clone(&pool), Arc::clone(&key_lister))
        };
        let blocks = BlockSource {
            stream: server.map(start_landings),
            pool: Arc::clone(&pool),
            is_shared: false,
            tips: Arc::clone(&tips),
            sender: Arc::clone(&sender),
            confirmed_blocks: broadcast::Sender::new(CONFIRMED_QUEUE_LENGTH),
            fee_payer_filter: Arc::default(),
            key_lister,
            earlier_balances: Arc::default(),
            supplied_at: Arc::default(),
            limiter: None,
        };
        Ok(Self {
            runtime,
            block_runtime: create_runtime("solana-blocks")?,
            _stream_runtime: stream_runtime,
            name,
            identity: LedgerIdentity { genesis_hash: settings.genesis_hash, max_blockhash_age: MAX_BLOCKHASH_AGE },
            market_price,
            settings,
            pool,
            fallbacks,
            tips,
            blocks,
            accounts,
            tables,
            sender,
            lost_count,
            simulation_permits: Arc::new(Semaphore::new(MAX_SIMULATION_COUNT)),
            earlier_intent_check: OnceCell::new(),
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

    fn follow_source(&self, source: BlockSource, first_height: Slot) -> Subscription<Block> {
        let _context = self.block_runtime.enter();
        let source = BlockSource { supplied_at: Arc::default(), ..source };
        let mut reader = BlockReader::start(Arc::new(source), first_height);
        self.create_subscription(move |runtime| runtime.block_on(reader.read_block()))
    }
}

impl SubmissionLink for SolanaConnection {
    fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport {
        let _context = self.runtime.enter();
        self.sender.send_transactions(submissions, clock)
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
}

impl ChainFeed for SolanaConnection {
    fn subscribe_state(&self) -> Result<Subscription<SlotWindow>, LedgerError> {
        let mut reader = StateReader {
            tips: Arc::clone(&self.tips),
            tables: Arc::clone(&self.tables),
            table_updates: self.tables.watch_updates(),
            streamed_accounts: self.accounts.watch_accounts(),
            watched_addresses: self.settings.watched_accounts.as_slice().into(),
            compute_unit_price: self.settings.compute_unit_price,
            window: None,
            solana_slot: 0,
        };
        Ok(self.create_subscription(move |runtime| Ok(runtime.block_on(reader.read_window()))))
    }

    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        let first_height = self.settings.first_block_height;
        // Only a block scanner without a position may skip blocks, so a later change of the setting hides no landing.
        if from_slot > 1 || first_height <= 1 {
            return Ok(self.follow_source(self.blocks.clone(), from_slot.max(1)));
        }
        let final_height = self.runtime.block_on(self.tips.wait_for_finalized(|_| true)).0.height;
        if final_height + 1 < first_height {
            let message = format!("ledger.first_block_height is {first_height}, above the final height {final_height}");
            return Err(create_error(message));
        }
        let Subscription { identity, messages } = self.follow_source(self.blocks.clone(), first_height);
        let skipped = Block::new(first_height - 1, Vec::new());
        Ok(Subscription { identity, messages: Box::new(std::iter::once(Ok(skipped)).chain(messages)) })
    }
}

impl LedgerConnection for SolanaConnection {
    fn get_name(&self) -> String {
        self.name.clone()
    }

    fn as_solana(&self) -> Option<&SolanaConnection> {
        Some(self)
    }
}
