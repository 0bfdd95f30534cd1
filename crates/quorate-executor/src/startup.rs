//! Starts the executor's threads, and waits for a signal or a failure.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::RwLock;
use quorate_config::ExecutorConfig;
use quorate_gateway::{EngineState, GatewaySettings};
use quorate_ledger::LedgerConnection;
use quorate_protocol::{Coordinator, View};
use quorate_scheduling::{Placement, get_process_cpu_count, start_threads};
use quorate_transaction::{ActiveBuilder, StrategyRegistry};
use quorate_transport::{PeerNetwork, StreamEndpoint};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tokio::sync::watch;

use crate::clock::measure_wall_offset_us;
use crate::disk::Disk;
use crate::engine::ExecutorEngine;
use crate::ledger::LedgerState;
use crate::mailbox::Mailbox;
use crate::network::Network;
use crate::shards::Shards;
use crate::shared::Shared;
use crate::{catch_up, checkpoint, ledger, shards};

/// After a termination signal the executor takes no request, and keeps voting for this long so that its clients get
/// their answers.
const DRAIN_TIME: Duration = Duration::from_millis(400);
/// Each further gateway thread makes batches smaller and wake-ups more frequent.
const SHARDS_PER_GATEWAY_THREAD: usize = 3;

/// Runs an executor until SIGINT, SIGTERM or a failure. The caller must then end the process: its threads never stop.
pub fn run_executor(
    config: ExecutorConfig,
    strategies: StrategyRegistry,
    ledger: Box<dyn LedgerConnection>,
) -> anyhow::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let (exit_sender, exit_receiver) = crossbeam_channel::bounded(1);

    let builder = Arc::new(ActiveBuilder::new(config.create_transaction_builder(strategies)?));
    let shard_count = config.settings.shard_count.unwrap_or_else(shards::get_shard_cpu_count);
    let network_cpu_index = get_process_cpu_count().unwrap_or(0).saturating_sub(2).max(1);
    let gateway_settings =
        GatewaySettings::from_executor_config(&config, shard_count.div_ceil(SHARDS_PER_GATEWAY_THREAD))?;
    let shards = Arc::new(Shards::new(shard_count));
    let (disk, replay) = Disk::open(&config, Arc::clone(&shards), exit_sender.clone())?;
    let transport = PeerNetwork::bind(&config)?;
    let streams = StreamEndpoint::new(&config)?;
    let listener = streams.listen()?;
    let ledger_state = LedgerState::new(ledger, disk.directory.clone(), config.settings.max_blockhash_age)?;
    tracing::info!(name = config.name, shard_count, unfinished_count = replay.unfinished.len(), "recovering");

    let shared = Arc::new(Shared {
        cluster: Arc::new(config.settings.create_cluster(&config.topology, config.get_own_index())),
        config,
        builder: Arc::clone(&builder),
        disk,
        shards,
        network: Mailbox::new_pollable()?,
        streams,
        ledger_state,
        view: ArcSwap::from_pointee(View { clock_offset_us: measure_wall_offset_us(), ..View::default() }),
        engine_state: watch::Sender::new(EngineState::default()),
        is_ready: AtomicBool::new(false),
        admission: Default::default(),
        is_copying_allowed: RwLock::new(true),
        exit_sender,
    });
    ledger::start_ledger_threads(&shared);
    shards::start_shards(&shared);
    // The disk's intents are restored before any peer can copy them.
    shared.shards.restore_intents(&replay.unfinished);
    let coordinator =
        Coordinator::new(Arc::clone(&shared.cluster), replay.progress, replay.initial_outcome_count, rand::random());
    shared.spawn_thread("network", Placement::Cpu(network_cpu_index), |shared| {
        Network::new(Arc::clone(shared), coordinator, transport).run()
    });
    shared.spawn_thread("checkpoint", Placement::Any, checkpoint::run_checkpoints);
    shared.spawn_thread("catch-up", Placement::Any, move |shared| catch_up::run_catch_up_server(shared, &listener));
    shared.spawn_thread("signals", Placement::Any, move |shared| {
        signals.forever().next();
        if shared.is_ready.swap(false, Ordering::Release) {
            std::thread::sleep(DRAIN_TIME);
        }
        Ok(shared.exit_sender.send(Ok(()))?)
    });
    let engine = Arc::new(ExecutorEngine(Arc::clone(&shared)));
    let gateway = start_threads(Placement::LastCpu, || quorate_gateway::serve(gateway_settings, engine, builder))?;
    let result = exit_receiver.recv()?;
    // Stopping the gateway would wait for calls into threads that may have failed.
    std::mem::forget(gateway);
    result
}
