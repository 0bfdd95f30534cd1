//! Starts and stops the threads of a ledger.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread::JoinHandle;

use crate::market::Market;
use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use quorate_ledger::wire::{Datagram, Hello};
use quorate_ledger::{DatagramSocket, LedgerAddresses};
use quorate_scheduling::{Placement, place_thread};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, watch};

use crate::pipeline::block_times::BlockTimes;
use crate::pipeline::body_writer::run_body_writer;
use crate::pipeline::committer::{AbandonedBlock, Committer, VerdictCounts};
use crate::pipeline::publisher::{Publication, Publisher, Selections};
use crate::pipeline::receiver::{Receiver, answer_request};
use crate::pipeline::verifier::{VerifiedDigests, run_verifier};
use crate::pipeline::{BatchSender, MAX_QUEUED_BATCH_COUNT};
use crate::recovery::{DirectoryLock, RecoveredLedger, recover_ledger};
use crate::settings::LedgerSettings;
use crate::store::{BodyWriter, Genesis, History};
use crate::{feed, rpc};

const MAX_QUEUED_SLOT_COUNT: usize = 4;
const MAX_BLOCKING_THREAD_COUNT: usize = 32;

/// What the feed and JSON-RPC read.
pub(crate) struct LedgerView {
    pub genesis: Genesis,
    /// Its `newest_slot` is that of the start.
    pub hello: Hello,
    pub abandoned_block: AbandonedBlock,
    pub verdict_counts: Arc<Mutex<VerdictCounts>>,
    pub market: Arc<Market>,
    pub history: Arc<History>,
    pub updates: watch::Receiver<Publication>,
    pub blocks: watch::Receiver<Publication>,
    pub selections: Arc<Selections>,
}

/// A running ledger. Dropping it stops it.
pub struct Ledger {
    addresses: LedgerAddresses,
    rpc_address: SocketAddr,
    runtime: Option<Runtime>,
    threads: Vec<JoinHandle<Result<()>>>,
    is_stopping: Arc<AtomicBool>,
    thread_exit: Arc<Notify>,
    _lock: DirectoryLock,
}

impl Ledger {
    /// Creates or recovers the data directory, and returns once all three ports serve.
    pub fn start(settings: &LedgerSettings) -> Result<Self> {
        settings.validate()?;
        let RecoveredLedger { lock, genesis, market, log, index, admission, open_block } = recover_ledger(settings)?;
        let slot = index.get_slot_count() - 1;
        let transaction_count = index.get_last_entry().transaction_count + open_block.transactions.len() as u64;
        let market = Arc::new(market);
        let history = Arc::new(History::open(&settings.data_directory, log.get_end_offset(), transaction_count)?);
        let body_writer = BodyWriter::open(&settings.data_directory, settings.body_limit_bytes, transaction_count)?;

        let socket = DatagramSocket::bind(settings.submission_address)
            .with_context(|| format!("cannot bind submission_address={}", settings.submission_address))?;
        let socket = Arc::new(socket);
        let feed_listener = bind_listener("feed_address", settings.feed_address)?;
        let rpc_listener = bind_listener("rpc_address", settings.rpc_address)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .thread_name("ledger-server")
            .enable_all()
            .build()?;
        let runtime_handle = runtime.handle().clone();
        let mut ledger = Self {
            addresses: LedgerAddresses {
                submission: socket.get_socket().local_addr()?,
                feed: feed_listener.local_addr()?,
            },
            rpc_address: rpc_listener.local_addr()?,
            runtime: Some(runtime),
            threads: Vec::new(),
            is_stopping: Arc::default(),
            thread_exit: Arc::default(),
            _lock: lock,
        };

        let (batch_sender, verifier_queues, verified_batches) = BatchSender::create_queues(settings.verifier_count);
        let (ended_slots, ended_slot_receiver) = sync_channel(MAX_QUEUED_SLOT_COUNT);
        let (accepted_bodies, body_receiver) = sync_channel(MAX_QUEUED_BATCH_COUNT);
        let newest_slot = Arc::new(AtomicU64::new(slot));
        let publisher = Publisher {
            chain: genesis.chain,
            market: market.clone(),
            history: history.clone(),
            index,
            newest_slot: newest_slot.clone(),
            updates: watch::Sender::new(Publication::from_slot(slot)),
            blocks: watch::Sender::new(Publication::from_slot(genesis.chain.get_final_height(slot))),
            selections: Arc::default(),
        };
        let identity = genesis.to_identity(history.get_index().read_entry(0)?.ended_at_ns);
        let hello = Hello {
            identity,
            newest_slot: slot,
            finality_slots: genesis.chain.finality_slots,
            has_receipts: genesis.chain.is_default(),
        };
        let abandoned_block = AbandonedBlock::default();
        let view = Arc::new(LedgerView {
            abandoned_block: abandoned_block.clone(),
            verdict_counts: Arc::default(),
            hello,
            genesis,
            market: market.clone(),
            history: history.clone(),
            updates: publisher.updates.subscribe(),
            blocks: publisher.blocks.subscribe(),
            selections: publisher.selections.clone(),
        });
        let committer = Committer {
            chain: genesis.chain,
            abandoned_block,
            abandoned_at: None,
            verdict_counts: view.verdict_counts.clone(),
            market,
            history: history.clone(),
            socket: socket.clone(),
            log,
            admission,
            open_block,
            transaction_count,
            block_times: BlockTimes::load(&history, genesis.max_blockhash_age)?,
            slot_duration: settings.slot_duration,
            sync_interval: settings.sync_interval,
            ended_slots,
            accepted_bodies,
        };
        ledger.spawn_thread("ledger-publish", Placement::Cpu(1), move || publisher.run(ended_slot_receiver))?;
        ledger.spawn_thread("ledger-bodies", Placement::Any, move || {
            run_body_writer(body_writer, &history, body_receiver)
        })?;
        ledger.spawn_thread("ledger-commit", Placement::LastCpu, move || committer.run(verified_batches))?;
        let verified_digests = settings.verifies_signatures.then(Arc::<VerifiedDigests>::default);
        for (index, queue) in verifier_queues.into_iter().enumerate() {
            let verified_digests = verified_digests.clone();
            ledger.spawn_thread("ledger-verify", Placement::Cpu(index), move || {
                run_verifier(queue, verified_digests.as_deref())
            })?;
        }
        let (is_stopping, datagram_batch_sender) = (ledger.is_stopping.clone(), batch_sender.clone());
        let needs_bodies = settings.verifies_signatures || settings.body_limit_bytes > 0;
        let receiver_ips = settings.receiver_ips.clone();
        ledger.spawn_thread("ledger-receive", Placement::LastCpu, move || {
            let get_hello = || Hello { newest_slot: newest_slot.load(Ordering::Acquire), ..hello };
            let handle_request =
                |datagram: Datagram<'_>, request: &_| answer_request(&socket, get_hello(), datagram, request);
            Receiver::new(&socket, datagram_batch_sender, &handle_request, &receiver_ips, needs_bodies)
                .run(&is_stopping)
        })?;

        let _runtime_context = runtime_handle.enter();
        tokio::spawn(feed::serve_feed(TcpListener::from_std(feed_listener)?, view.clone()));
        tokio::spawn(rpc::serve_rpc(TcpListener::from_std(rpc_listener)?, view, batch_sender));
        tracing::info!(
            newest_slot = slot,
            transaction_count,
            submission_address = %ledger.addresses.submission,
            feed_address = %ledger.addresses.feed,
            rpc_address = %ledger.rpc_address,
            "ledger started"
        );
        Ok(ledger)
    }

    pub fn get_addresses(&self) -> LedgerAddresses {
        self.addresses
    }

    pub fn get_rpc_address(&self) -> SocketAddr {
        self.rpc_address
    }

    /// Serves until SIGINT, SIGTERM or a failure, and then stops.
    pub fn run_until_signal(self) -> Result<()> {
        self.runtime.as_ref().expect("the ledger is running").block_on(async {
            let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                () = self.thread_exit.notified() => {}
            }
            std::io::Result::Ok(())
        })?;
        self.stop()
    }

    /// Records everything already received, and returns the first failure of a thread. The open slot stays open.
    pub fn stop(mut self) -> Result<()> {
        self.join_threads()
    }

    fn spawn_thread(
        &mut self,
        name: &str,
        placement: Placement,
        run: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let thread_exit = self.thread_exit.clone();
        self.threads.push(std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            place_thread(placement);
            let result = run();
            thread_exit.notify_one();
            result
        })?);
        Ok(())
    }

    fn join_threads(&mut self) -> Result<()> {
        self.is_stopping.store(true, Ordering::Relaxed);
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
        let join_thread = |thread: JoinHandle<_>| thread.join().unwrap_or_else(|_| Err(anyhow!("a thread panicked")));
        self.threads.drain(..).map(join_thread).collect::<Vec<_>>().into_iter().collect()
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        if let Err(error) = self.join_threads() {
            tracing::error!("the ledger failed: {error:#}");
        }
    }
}

fn bind_listener(name: &str, address: SocketAddr) -> Result<std::net::TcpListener> {
    let listener = std::net::TcpListener::bind(address).with_context(|| format!("cannot bind {name}={address}"))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}
