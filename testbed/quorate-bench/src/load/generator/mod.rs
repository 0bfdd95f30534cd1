//! The open-loop load generator.
//!
//! ```text
//! pacer --fire--> bots (SDK clients) --result--> call table --> history file
//! ```
//!
//! Each thread runs one pacer and its own bots. A pacer never waits for an answer, so a slow cluster does not slow the load.

mod bot;
mod bot_thread;
mod call_table;
mod drain;
mod http;
mod http_connector;
mod local_link;
mod local_network;
mod pacer;
mod traffic;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
pub use drain::{DrainPlan, RereadWindow};
pub use local_network::LocalAddresses;
use quorate_client::Statistics;
use quorate_cluster::NetworkCounters;
use quorate_config::{ClientConfig, Settings, Token};
use quorate_scheduling::get_process_cpu_count;
use quorate_simulated_ledger::market::Market;
use tokio::task::JoinSet;

use self::bot::Bot;
use self::bot_thread::BotThread;
use self::pacer::Pacer;
use crate::load::clock::Clock;
use crate::load::history::{Header, HistorySender, HistoryWriter};
use crate::load::schedule::{SlotGrid, compute_burst_rate};
use crate::load::workload::Workload;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Many bots send one trigger per message, over connections whose state has left the CPU's caches.
const MAX_THREAD_BOT_COUNT: usize = 75;

/// How bots send their triggers. Pins and queries always use the SDK.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    /// The Rust SDK's gRPC stream, and its backups as datagrams.
    #[default]
    Grpc,
    /// The same, with the backups on the streams.
    GrpcOnly,
    /// JSON over HTTP/1.1, with one connection per waiting request.
    Http,
    /// JSON over HTTP/2, with one connection per bot and executor.
    Http2,
}

impl Protocol {
    /// Returns the triggers per second of one thread on shared CPUs. Fewer threads make larger batches and fewer wake-ups.
    fn get_max_thread_rate(self) -> f64 {
        match self {
            Self::Grpc | Self::GrpcOnly => 50_000.0,
            // Each trigger is a request of its own, which takes up to 100 us, and more while connections open.
            Self::Http | Self::Http2 => 5_000.0,
        }
    }
}

pub struct GeneratorSettings<'a> {
    pub workload: &'a Workload,
    /// By region index; `None` for a region whose share another generator fires.
    pub client_configs: Vec<Option<ClientConfig>>,
    /// One for each bot, in place of the configuration's token, or none.
    pub bot_tokens: Vec<Token>,
    /// Present if the cluster runs behind the emulator.
    pub local_addresses: Option<LocalAddresses>,
    pub protocol: Protocol,
    pub clock: Clock,
}

/// The bots of one process, connected to a cluster.
pub struct Generator {
    /// By region index; empty for another generator's region.
    bots: Vec<Vec<Arc<Bot>>>,
    clock: Clock,
    history: Arc<OnceLock<HistorySender>>,
    threads: Vec<BotThread>,
}

/// A generator with an open history.
pub struct Run {
    generator: Generator,
    header: Arc<Header>,
    market: Arc<Market>,
    history_path: PathBuf,
    writer: HistoryWriter,
}

impl Generator {
    /// Returns once every bot has a pin.
    pub fn connect(settings: GeneratorSettings) -> anyhow::Result<Self> {
        let GeneratorSettings { workload, client_configs, bot_tokens, local_addresses, protocol, clock } = settings;
        let bot_count = client_configs.iter().flatten().count() * workload.load.clients_per_region;
        let thread_count = choose_thread_count(workload, protocol, bot_count)?;
        let threads: Vec<_> = (0..thread_count).map(BotThread::start).collect::<Result<_, _>>()?;

        let groups = workload.to_groups()?;
        let history = Arc::new(OnceLock::new());
        let (mut bots, mut bot_tokens) = (Vec::new(), bot_tokens.into_iter());
        for (region_index, config) in client_configs.iter().enumerate() {
            let mut connecting = Vec::new();
            if let Some(config) = config {
                let create_transports = |thread: &BotThread| {
                    let create = |addresses| local_network::create_transports(&groups, addresses, region_index, thread);
                    local_addresses.as_ref().map(create).transpose()
                };
                let transports = threads.iter().map(create_transports).collect::<Result<Vec<_>, _>>()?;
                for bot_index in 0..workload.load.clients_per_region {
                    let thread_index = (bots.iter().map(Vec::len).sum::<usize>() + bot_index) % threads.len();
                    let calls = call_table::CallTable::new(region_index as u8, clock, history.clone());
                    let mut options = bot::create_options(config, &groups, region_index)?;
                    options.token = bot_tokens.next().unwrap_or(options.token);
                    (options.connector, options.datagram_sender) = transports[thread_index].clone().unzip();
                    connecting.push(threads[thread_index].runtime.spawn(Bot::connect(
                        options,
                        protocol,
                        calls,
                        thread_index,
                    )));
                }
            }
            let connected = threads[0].runtime.block_on(futures::future::try_join_all(connecting))?;
            bots.push(connected.into_iter().map(|bot| bot.map(Arc::new)).collect::<anyhow::Result<Vec<_>>>()?);
        }
        let start = Instant::now();
        while bots.iter().flatten().any(|bot| bot.get_pin_slot() == 0) {
            ensure!(start.elapsed() < CONNECT_TIMEOUT, "no executor gave the bots a pin in {CONNECT_TIMEOUT:?}");
            thread::sleep(POLL_INTERVAL);
        }
        Ok(Self { bots, clock, history, threads })
    }

    pub fn start_run(self, header: Header, history_path: &Path) -> anyhow::Result<Run> {
        let writer = HistoryWriter::create(history_path, &header)?;
        self.history.get_or_init(|| writer.get_sender());
        let market = Arc::new(Market::new(header.market_seed, header.workload.load.account_count as usize));
        Ok(Run { generator: self, header: Arc::new(header), market, history_path: history_path.to_owned(), writer })
    }
}

/// Uses every CPU that the process was given, and otherwise as few threads as the load allows.
fn choose_thread_count(workload: &Workload, protocol: Protocol, bot_count: usize) -> anyhow::Result<usize> {
    let slot_us = Settings::default().slot_ms as i64 * 1000;
    let rate_thread_count = (compute_burst_rate(workload, slot_us) / protocol.get_max_thread_rate()).ceil() as usize;
    let shared_thread_count = rate_thread_count.max(bot_count.div_ceil(MAX_THREAD_BOT_COUNT));
    let thread_count =
        get_process_cpu_count().unwrap_or(shared_thread_count.min(thread::available_parallelism()?.get()));
    Ok(thread_count.min(bot_count).max(1))
}

/// Counts since the start of a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoadProgress {
    pub waiting_count: u64,
    pub submitted_count: u64,
    pub refused_count: u64,
    /// Calls that ended without a final answer.
    pub failed_count: u64,
}

impl std::fmt::Display for LoadProgress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { waiting_count, submitted_count, refused_count, failed_count } = self;
        write!(formatter, "{submitted_count} submitted, {refused_count} refused, ")?;
        write!(formatter, "{failed_count} without a final answer, {waiting_count} waiting")
    }
}

impl Run {
    pub fn get_history(&self) -> HistorySender {
        self.writer.get_sender()
    }

    pub fn get_progress(&self) -> LoadProgress {
        let mut progress = LoadProgress::default();
        self.generator.bots.iter().flatten().for_each(|bot| bot.calls.add_progress(&mut progress));
        progress
    }

    /// Adds the packets of the links that the bots emulate themselves.
    pub fn add_traffic(&self, totals: &mut NetworkCounters) {
        self.generator.threads.iter().for_each(|thread| thread.traffic.add_totals(totals));
    }

    pub fn sum_statistics(&self) -> Statistics {
        self.generator.bots.iter().flatten().map(|bot| bot.get_statistics()).sum()
    }

    /// Fires the whole schedule, including the retries that fall after its end. Stops early if `is_cancelled` is set.
    pub fn fire_load(&self, grid: SlotGrid, is_cancelled: &AtomicBool) -> anyhow::Result<()> {
        let mut pacers = JoinSet::new();
        for (thread_index, thread) in self.generator.threads.iter().enumerate() {
            let pacer = Pacer::new(self, thread_index);
            pacers.spawn_on(pacer.fire_schedule(grid, thread.timer.clone()), &thread.runtime);
        }
        while !pacers.is_empty() {
            thread::sleep(POLL_INTERVAL);
            if is_cancelled.load(Ordering::Relaxed) {
                pacers.abort_all();
            }
            if let Some(Err(error)) = pacers.try_join_next() {
                ensure!(error.is_cancelled(), "a pacer failed: {error}");
            }
        }
        Ok(())
    }

    /// Returns when no call is waiting, when `timeout` has passed, or when `is_cancelled` is set.
    fn wait_for_calls(&self, timeout: Duration, is_cancelled: &AtomicBool) {
        let start = Instant::now();
        while self.get_progress().waiting_count > 0
            && start.elapsed() < timeout
            && !is_cancelled.load(Ordering::Relaxed)
        {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Records the calls that still wait as unanswered, and closes the history.
    pub fn finish(self) -> anyhow::Result<()> {
        drop(self.generator.threads);
        self.generator.bots.iter().flatten().for_each(|bot| bot.calls.abandon_calls());
        self.writer.finish()
    }
}
