//! Runs both ends of a catch-up over TLS streams.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::executor::block_on;
use quorate_recovery::{
    CatchUpStream, TransferCounts, compare_history, run_audits, run_comparisons, run_gap_transfer, serve_transfers,
};
use quorate_scheduling::{Placement, place_thread};
use quorate_transaction::Hash;
use quorate_transport::{IncomingStream, PeerStream, StreamEndpoint, StreamListener};
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{CatchUpFrame, CatchUpRequest};

use super::Tasks;
use crate::active_version::get_active_version;
use crate::alarms::AlarmCause;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The requester reads no faster than its disk writes.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Further streams are closed after their handshake. The listener limits the handshakes.
const MAX_CONNECTION_COUNT: usize = 32;
/// The pause after a failed accept, whose cause (no free file descriptor) lasts a while.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Each end first writes its ledger's genesis hash. A recovery needs a quorum, so an executor on another ledger than
/// its peers never completes one.
pub(super) struct FramedStream {
    stream: PeerStream,
    /// `None` once the peer's hash has been read.
    expected_hash: Option<Hash>,
    /// A frame that has been read, and that the next `receive_frame` returns.
    peeked_frame: Option<CatchUpFrame>,
}

impl CatchUpStream for FramedStream {
    async fn send_frame(&mut self, frame: CatchUpFrame) -> io::Result<()> {
        frame.write_to(get_active_version(), &mut self.stream)
    }

    async fn receive_frame(&mut self) -> io::Result<CatchUpFrame> {
        if let Some(own_hash) = self.expected_hash.take() {
            let mut bytes = [0; 32];
            self.stream.read_exact(&mut bytes)?;
            let peer_hash = Hash::new_from_array(bytes);
            if peer_hash != own_hash {
                tracing::error!(%peer_hash, %own_hash, "a peer's ledger has another genesis hash than this executor's");
                return Err(io::Error::other("the ledgers differ"));
            }
        }
        self.peeked_frame.take().map_or_else(|| CatchUpFrame::read_from(get_active_version(), &mut self.stream), Ok)
    }
}

/// Connections that are opened at the start, so that their two round trips pass while the executor finds its peers.
pub(super) type EarlyConnections = HashMap<ExecutorIndex, JoinHandle<io::Result<PeerStream>>>;

pub(super) fn start_early_connections(streams: &StreamEndpoint, peers: ExecutorSet) -> EarlyConnections {
    let start_connection = |peer| {
        let streams = streams.clone();
        Some((peer, std::thread::Builder::new().spawn(move || streams.connect(peer, READ_TIMEOUT)).ok()?))
    };
    peers.iter().filter_map(start_connection).collect()
}

impl Tasks {
    pub(super) fn fetch_state(&self, peer: ExecutorIndex, request: CatchUpRequest) {
        let started_at = Instant::now();
        let early_connection = self.early_connections.lock().remove(&peer);
        let early_stream = early_connection.and_then(|thread| thread.join().expect("a connect does not panic").ok());
        let stream = early_stream.map_or_else(|| self.connect(peer), |stream| self.start_stream(stream));
        let result = block_on(self.node.fetch_state(peer, request, stream));
        let (peer, duration_ms) = (&self.config.topology.get_executor_names()[peer], started_at.elapsed().as_millis());
        match result {
            Ok(TransferCounts { outcome_count, unfinished_count }) => {
                tracing::info!(peer, outcome_count, unfinished_count, duration_ms, "copied a peer's state");
            }
            Err(error) => tracing::info!(peer, "a copy from a peer ended early: {error}"),
        }
    }

    pub(super) fn run_comparisons(&self, peer: ExecutorIndex) -> ! {
        block_on(run_comparisons(&*self.node, peer, async || self.connect(peer)))
    }

    pub(super) fn run_gap_transfer(&self) -> anyhow::Result<()> {
        if block_on(run_gap_transfer(&*self.node, async |peer| self.connect(peer)))? {
            tracing::info!(outcome_count = self.node.get_driver().disk.store.get_count(), "the history is complete");
        }
        if let Some(missing_count) = block_on(compare_history(&*self.node, async |peer| self.connect(peer))) {
            tracing::info!(missing_count, "compared the history with a second peer");
        }
        Ok(())
    }

    pub(super) fn run_audits(&self) -> ! {
        let alarms = &self.node.get_driver().alarms;
        block_on(run_audits(
            &*self.node,
            async |peer| self.connect(peer),
            |keys| {
                keys.iter().for_each(|&key| alarms.raise_for_intent(AlarmCause::NoVotes, key));
                alarms.try_sync()
            },
            |outcome| {
                let (intent_key, slot) = (outcome.key, outcome.slot);
                tracing::warn!(%intent_key, slot, "a landing has lost its request, and is a theft unless a bot has sent it");
            },
        ))
    }

    pub(super) fn run_repairs(&self) -> ! {
        block_on(self.node.run_repairs(async |peer| self.connect(peer)))
    }

    pub(super) fn accept_catch_up_streams(self: &Arc<Self>, listener: &StreamListener) -> ! {
        let connection_counter = Arc::new(());
        loop {
            let Ok(incoming) = listener.accept() else {
                std::thread::sleep(ACCEPT_RETRY_DELAY);
                continue;
            };
            let connection_counter = Arc::downgrade(&connection_counter);
            let tasks = Arc::clone(self);
            let spawned = std::thread::Builder::new().name("catch-up-serve".to_owned()).spawn(move || {
                // Until its own start has ended, the executor has no better use for its CPUs.
                place_thread(if tasks.node.is_ready() { Placement::Idle } else { Placement::Any });
                let source = incoming.get_source();
                if let Err(error) = tasks.serve_peer(incoming, &connection_counter) {
                    tracing::info!(%source, "a catch-up stream ended early: {error:#}");
                }
            });
            if let Err(error) = spawned {
                tracing::warn!("closed a catch-up connection whose thread cannot start: {error}");
            }
        }
    }

    pub(super) fn connect(&self, peer: ExecutorIndex) -> io::Result<FramedStream> {
        self.start_stream(self.streams.connect(peer, READ_TIMEOUT).map_err(io::Error::other)?)
    }

    fn start_stream(&self, mut stream: PeerStream) -> io::Result<FramedStream> {
        let genesis_hash = self.node.get_driver().ledger.get_genesis_hash();
        let genesis_hash =
            genesis_hash.ok_or_else(|| io::Error::other("this executor has not reached its ledger yet"))?;
        stream.write_all(genesis_hash.as_ref())?;
        stream.flush()?;
        Ok(FramedStream { stream, expected_hash: Some(genesis_hash), peeked_frame: None })
    }

    /// Each authenticated stream holds a strong reference to `connection_counter`, as does the listener's thread.
    fn serve_peer(&self, incoming: IncomingStream, connection_counter: &Weak<()>) -> anyhow::Result<()> {
        let (stream, _connection) = (incoming.authenticate()?, connection_counter.upgrade());
        ensure!(
            connection_counter.strong_count() <= MAX_CONNECTION_COUNT + 1,
            "{MAX_CONNECTION_COUNT} others are open"
        );
        let mut stream = self.start_stream(stream)?;
        stream.stream.set_timeout(WRITE_TIMEOUT)?;
        match block_on(stream.receive_frame())? {
            CatchUpFrame::AnnotationRequest => self.serve_annotations(&mut stream)?,
            CatchUpFrame::HeightAnchorRequest => self.serve_height_anchor(&mut stream)?,
            CatchUpFrame::MarketPriceRequest => self.serve_market_price(&mut stream)?,
            CatchUpFrame::OwnPriceRequest => self.serve_own_prices(&mut stream)?,
            frame => {
                stream.peeked_frame = Some(frame);
                block_on(serve_transfers(&*self.node, &mut stream))?;
            }
        }
        Ok(stream.stream.close()?)
    }
}
