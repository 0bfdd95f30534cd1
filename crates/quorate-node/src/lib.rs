//! One executor without I/O. The process and the simulator run this code through a [`Driver`].
//!
//! ```text
//! clients ──▶ Node::submit ──▶ ShardWorker ◀──▶ FrameRouter ◀──▶ peers
//!                                 ▲  ▲             │
//!             log, store, ledger ─┘  └── tasks ◀───┘
//! ```
//!
//! A driver gives each [`ShardWorker`] and the [`FrameRouter`] a queue, and calls them with its content. It also runs the
//! tasks: checkpoints, those of `quorate-recovery`, the activation and the block scanner. They are `async` only so
//! that the simulator can suspend them; the process runs each to completion on a thread of its own.

mod admission;
mod block_scanner;
mod builds;
mod checkpoint;
mod client;
mod current_cluster;
mod default_pin;
mod documents;
mod driver;
mod epoch_records;
mod fallbacks;
mod gap_lookups;
mod input;
mod pin_gate;
mod pin_reports;
mod recovery_host;
mod retention;
mod router;
mod slot_bounds;
mod spending;
mod start_state;
mod stop;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub use admission::Applicant;
use arc_swap::ArcSwap;
pub use block_scanner::BlockEntry;
pub use builds::BuildBatch;
pub use client::ClientCall;
use crossbeam_utils::atomic::AtomicCell;
pub use default_pin::{DefaultPinWait, NodeReading, PinDecision};
pub use driver::{Builder, Driver, PeerChannel};
pub use epoch_records::RecordIdentity;
pub use fallbacks::{FallbackBlock, FallbackBlocks, FallbackCheck};
use futures::channel::oneshot;
pub use input::{RouterInput, ShardBatches, ShardInput};
use quorate_recovery::{RecoveryState, Replay};
use quorate_rules::FeePayerLists;
use quorate_spending::SpendingMeter;
use quorate_types::{BlockTime, MAX_PIN_AGE_SLOTS, Slot};
use quorate_wire::{Cluster, UnfinishedIntent, VersionSchedule, View};
pub use router::{FrameRouter, Task};
pub use worker::{ShardLoad, ShardWorker};

use self::admission::QuorumPath;
use self::builds::SharedBacklog;
use self::gap_lookups::GapJobs;
use self::pin_gate::PinGate;
use self::slot_bounds::SlotBounds;
use self::start_state::StartState;

#[derive(Clone, Copy, Debug)]
pub struct NodeSettings {
    pub shard_count: usize,
    pub checkpoint_interval_us: u64,
    /// How many slots the outcomes of slot-bound ids are kept. `None` keeps them forever.
    pub retention_slots: Option<u64>,
    /// For how many more slots the intents that were accepted before then can get their outcomes.
    pub retention_grace_slots: u64,
    pub max_pin_age_slots: u64,
    /// Past this many unfinished intents in all shards, new calls are rejected. They take about 2.5 KB each.
    pub max_live_count: u64,
    /// So many closed intents do not count toward that.
    pub max_closed_count: usize,
    /// While its share of this many records awaits a sync, a shard starts no termination and restores no intent. They take
    /// under half of the log's queue even with the longest ids and labels.
    pub log_backlog_count: usize,
    /// The most damaged records in one round of the repair.
    pub repair_batch_size: usize,
    /// A start or a join that lacks this many outcomes before a source's checkpoint copies them from one source.
    pub min_history_count: u64,
    /// A start that lacks this many, and at least `min_history_count`, ends before it has them.
    pub min_gap_count: u64,
    pub record_identity: RecordIdentity,
    /// Whether landings are answered only once [`Node::find_min_pin_slot`] covers them at every executor.
    pub has_pin_reports: bool,
}

impl NodeSettings {
    pub fn new(shard_count: usize) -> Self {
        Self {
            shard_count,
            checkpoint_interval_us: 1_000_000,
            retention_slots: None,
            retention_grace_slots: retention::RETENTION_GRACE_SLOTS,
            max_pin_age_slots: MAX_PIN_AGE_SLOTS,
            max_live_count: 400_000,
            max_closed_count: 2_000_000,
            log_backlog_count: 65_536,
            repair_batch_size: 65_536,
            min_history_count: 1 << 20,
            min_gap_count: 1 << 20,
            record_identity: RecordIdentity::default(),
            has_pin_reports: false,
        }
    }
}

/// The state that the workers, the router and the tasks of one executor publish to each other.
pub struct Node<D> {
    driver: D,
    cluster: current_cluster::CurrentCluster,
    settings: NodeSettings,
    view: ArcSwap<View>,
    versions: AtomicCell<VersionSchedule>,
    fee_payers: ArcSwap<FeePayerLists>,
    shard_loads: Vec<ShardLoad>,
    /// `None` while this executor has no quorum.
    quorum_path: AtomicCell<Option<QuorumPath>>,
    /// Recovery is complete, and the process is not shutting down.
    is_ready: AtomicBool,
    slots: SlotBounds,
    start: StartState,
    pin_gate: PinGate,
    /// See [`NodeState::retention_watermark`].
    client_watermark: AtomicU64,
    backlog: SharedBacklog,
    /// See [`Node::get_checkpoint`].
    checkpoint: AtomicCell<BlockTime>,
    recovery: RecoveryState,
    gap_jobs: GapJobs,
    /// Orders the operators' stops and resumes.
    stop_lock: futures::lock::Mutex<()>,
    spending: Arc<SpendingMeter>,
}

impl<D: Driver> Node<D> {
    /// The unfinished intents of `replay` are the first input of the shards, so no peer can copy them without those.
    pub fn new(driver: D, cluster: Arc<Cluster>, settings: NodeSettings, replay: &Replay) -> Self {
        let spending = Arc::new(SpendingMeter::new(cluster.get_own_index(), cluster.members.len()));
        replay.spending.iter().for_each(|record| spending.lock_accounts().apply_record(record));
        if replay.persistent_state.transferred_epoch.is_none() {
            spending.lock_accounts().record_loss(quorate_wire::SpendingLoss::OwnDisk);
        }
        let offset_us = driver.measure_wall_offset_us();
        let view = View {
            clock_offset_us: offset_us,
            timestamp_offset_us: offset_us,
            earliest_offset_us: offset_us,
            ..View::default()
        };
        let node = Self {
            driver,
            cluster: current_cluster::CurrentCluster::new(cluster),
            settings,
            view: ArcSwap::from_pointee(view),
            versions: AtomicCell::default(),
            fee_payers: ArcSwap::default(),
            shard_loads: (0..settings.shard_count).map(|_| ShardLoad::default()).collect(),
            quorum_path: AtomicCell::new(None),
            is_ready: AtomicBool::new(false),
            slots: SlotBounds::default(),
            start: StartState::new(&replay.persistent_state),
            pin_gate: PinGate::new(),
            client_watermark: AtomicU64::new(0),
            backlog: SharedBacklog::default(),
            checkpoint: AtomicCell::new(replay.persistent_state.coverage.checkpoint),
            recovery: RecoveryState::new(replay, settings.min_history_count, settings.min_gap_count),
            gap_jobs: GapJobs::new(),
            stop_lock: Default::default(),
            spending,
        };
        node.restore_intents(&replay.unfinished);
        node
    }

    pub fn get_driver(&self) -> &D {
        &self.driver
    }

    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn get_view(&self) -> View {
        **self.view.load()
    }

    pub fn get_fee_payers(&self) -> Arc<FeePayerLists> {
        self.fee_payers.load_full()
    }

    /// Returns how far [`Self::get_timestamp_us`] may be ahead of the cluster's clock.
    pub fn get_max_timestamp_lead_us(&self) -> u64 {
        let view = self.view.load();
        view.timestamp_offset_us.abs_diff(view.earliest_offset_us)
    }

    /// Returns the Unix time that clients get.
    pub fn get_timestamp_us(&self) -> u64 {
        self.driver.get_monotonic_us().saturating_add_signed(self.view.load().timestamp_offset_us)
    }

    /// Returns the upper bound of Unix time on the cluster's clock.
    pub fn get_cluster_time_us(&self) -> u64 {
        self.driver.get_monotonic_us().saturating_add_signed(self.view.load().clock_offset_us)
    }

    /// Returns a slot at or after every landing that any executor has answered before the monotonic `time_us`. It is `None`
    /// until a quorum has reported that.
    pub fn find_min_pin_slot(&self, time_us: u64) -> Option<Slot> {
        self.slots.reported_slots.load().find_min_pin_slot(time_us, self.cluster.get_quorum_size())
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Acquire)
    }

    /// Returns whether the disk was empty or damaged at the start.
    pub fn has_lost_history(&self) -> bool {
        self.start.has_lost_history
    }

    /// Rejects all further calls of clients. Returns whether any were accepted before.
    pub fn begin_shutdown(&self) -> bool {
        self.is_ready.swap(false, Ordering::Release)
    }

    pub fn get_unfinished_count(&self) -> u64 {
        self.shard_loads.iter().map(ShardLoad::get_unfinished_count).sum()
    }

    /// Returns the earliest block that the refusal of an undecided close here can name. Every other refusal before the
    /// checkpoint is in the store, if the checkpoint was read before this call and the store after it.
    pub fn find_earliest_close_time(&self) -> Option<BlockTime> {
        self.shard_loads.iter().filter_map(ShardLoad::find_earliest_close).min()
    }

    pub fn get_max_build_delay_us(&self) -> u64 {
        self.shard_loads.iter().map(ShardLoad::get_build_delay_us).max().unwrap_or(0)
    }

    fn compute_mean_build_wait_ms(&self) -> u32 {
        let total_us: u64 = self.shard_loads.iter().map(ShardLoad::get_build_wait_us).sum();
        (total_us / self.shard_loads.len() as u64 / 1000) as u32
    }

    /// Creates empty batches for [`Node::send_to_shards`].
    pub fn create_shard_batches<T>(&self) -> ShardBatches<T> {
        ShardBatches::new(self.settings.shard_count)
    }

    /// Drains `batches` into the shards' queues. Input for a full queue counts as lost, and a client is told so.
    pub fn send_to_shards(&self, batches: &mut ShardBatches<ShardInput<D::Waiter>>) {
        for (shard_index, batch) in batches.iter_mut().filter(|(_, batch)| !batch.is_empty()) {
            if self.driver.get_shard_queue_length(shard_index) < input::MAX_QUEUE_LENGTH {
                self.driver.send_to_shard(shard_index, batch);
            }
            batch.drain(..).for_each(|input| self.reject_input(input));
        }
    }

    /// Gives every shard one input, whatever the length of its queue.
    pub fn broadcast_input(&self, mut create_input: impl FnMut() -> ShardInput<D::Waiter>) {
        (0..self.settings.shard_count).for_each(|index| self.driver.send_to_shard(index, &mut vec![create_input()]));
    }

    fn restore_intents(&self, intents: &[UnfinishedIntent]) {
        let expiry_slot = intents.iter().map(|intent| intent.max_expiry_slot).max().unwrap_or(0);
        self.start.restored_expiry_slot.fetch_max(expiry_slot, Ordering::Relaxed);
        let mut batches = self.create_shard_batches();
        intents
            .iter()
            .for_each(|intent| batches.push(intent.terms.key.to_prefix(), ShardInput::Restore(intent.clone())));
        batches.iter_mut().for_each(|(shard_index, batch)| self.driver.send_to_shard(shard_index, batch));
    }

    /// Returns the reply of every shard. A shard replies once the log records of all its earlier input are appended.
    async fn query_shards<R>(&self, create_input: fn(oneshot::Sender<R>) -> ShardInput<D::Waiter>) -> Vec<R> {
        let mut receivers = Vec::new();
        self.broadcast_input(|| {
            let (sender, receiver) = oneshot::channel();
            receivers.push(receiver);
            create_input(sender)
        });
        futures::future::try_join_all(receivers).await.expect("a shard replies to every request")
    }

    /// Returns the router's reply, which follows the effects of the input.
    async fn query_router<R>(&self, create_input: impl FnOnce(oneshot::Sender<R>) -> RouterInput<D::Waiter>) -> R {
        let (sender, receiver) = oneshot::channel();
        self.driver.send_to_router(&mut vec![create_input(sender)]);
        receiver.await.expect("the router replies to every request")
    }
}
