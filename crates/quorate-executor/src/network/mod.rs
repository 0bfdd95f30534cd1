//! The network thread: it owns the peer socket and the coordinator, and passes messages between peers and shards.

mod flush_schedule;
mod monitor;
mod packets;
mod stable_period;

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::bail;
use quorate_gateway::{EngineState, Reply, Waiter};
use quorate_protocol::wire::{Frame, LogRecord, Message};
use quorate_protocol::{Coordinator, Effect, ExecutorSet, IntentKey, LocalStatus, LogSequence, Phase, Progress, Slot};
use quorate_storage::{RecordBatch, Ticket};
use quorate_transport::PeerNetwork;

use self::monitor::Monitor;
use self::packets::{Packet, PacketChannel};
use crate::admission::PeerDelays;
use crate::clock::{get_monotonic_us, measure_wall_offset_us};
use crate::polling::PollPolicy;
use crate::shards::{ShardBatches, ShardInput};
use crate::shared::Shared;
use crate::{catch_up, ledger};

/// Under load, the coordinator is advanced this often. An idle executor advances it for each heartbeat.
const COORDINATOR_INTERVAL_US: u64 = 1_000;

/// A polling network thread reads its socket this often.
const SOCKET_POLL_INTERVAL_US: u64 = 15;
/// A busy network thread that does not poll starts a pass at most this often. While it sleeps nobody has to wake
/// it, and its packets and the shards' batches grow. `journal/scheduling.md` has the measurements.
const PASS_INTERVAL_US: u64 = 200;
/// A pass that handles this many frames and inputs counts as busy.
const BUSY_ITEM_COUNT: usize = 4;

/// After a stall of this length the waiting packets are too old to matter, and answering them would burden the peers.
const STALE_INPUT_US: u64 = 300_000;

type NetworkCall = Box<dyn FnOnce(&mut Network) + Send>;

pub enum NetworkInput {
    Message {
        receivers: ExecutorSet,
        message: Message,
    },
    /// Passed on after the messages of the same batch are sent, so `Accepted` means that the peers get the request.
    Reply(Waiter, Reply),
    SplitVote,
    UnknownLanding {
        key: IntentKey,
        slot: Slot,
    },
    Contradiction(IntentKey),
    Call(NetworkCall),
}

/// Runs `call` on the network thread, and waits until its effects are carried out.
pub fn call_network<R: Send + 'static>(shared: &Shared, call: impl FnOnce(&mut Network) -> R + Send + 'static) -> R {
    let (sender, receiver) = crossbeam_channel::bounded(1);
    shared.network.push(NetworkInput::Call(Box::new(move |network| {
        let result = call(network);
        network.apply_effects();
        sender.send(result).expect("the caller waits for the result");
    })));
    receiver.recv().unwrap_or_else(|_| {
        // The network thread has failed, which ends the process.
        loop {
            std::thread::park();
        }
    })
}

pub struct Network {
    shared: Arc<Shared>,
    pub coordinator: Coordinator,
    pub channel: PacketChannel,
    pub monitor: Monitor,
    shard_batches: ShardBatches,
    replies: Vec<(Waiter, Reply)>,
    /// The appended progress records that are not durable yet.
    unsynced_records: VecDeque<(Ticket, LogSequence)>,
    advanced_us: u64,
    is_superseded: bool,
}

impl Network {
    pub fn new(shared: Arc<Shared>, coordinator: Coordinator, transport: PeerNetwork) -> Self {
        Self {
            channel: PacketChannel::new(transport, &shared.cluster),
            shard_batches: ShardBatches::new(&shared.shards),
            shared,
            coordinator,
            monitor: Monitor::default(),
            replies: Vec::new(),
            unsynced_records: VecDeque::new(),
            advanced_us: 0,
            is_superseded: false,
        }
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        let (mut inputs, mut packets, mut frames) = (Vec::new(), Vec::new(), Vec::new());
        quorate_scheduling::disable_timer_slack();
        self.apply_effects();
        let mut poll_policy = PollPolicy::new(self.shared.shards.has_own_cpus());
        let mut is_polling = false;
        loop {
            let timeout = if is_polling { Duration::ZERO } else { self.compute_timeout() };
            self.shared.network.receive(&mut inputs, timeout, Some(self.channel.transport.as_fd()));
            if get_monotonic_us() - self.advanced_us > STALE_INPUT_US {
                self.channel.discard_waiting_packets();
            }
            self.channel.receive(&mut packets, &mut frames);
            let now_us = get_monotonic_us();
            let item_count = frames.len() + inputs.len();
            self.handle_packets(now_us, packets.drain(..), frames.drain(..));
            inputs.drain(..).for_each(|input| self.handle_input(now_us, input));
            if now_us >= self.coordinator.get_next_timeout_us().min(self.advanced_us + COORDINATOR_INTERVAL_US) {
                self.advance_coordinator();
            }
            if self.is_superseded {
                bail!("a later incarnation of this executor exists; another process may use its identity");
            }
            is_polling = poll_policy.find_poll_end_us(now_us).is_some();
            if self.channel.flush_due_packets(if is_polling { now_us } else { u64::MAX }) {
                self.replies.drain(..).for_each(|(waiter, reply)| waiter.send_reply(reply));
            }
            if is_polling {
                self.shared.network.spin_until(now_us + SOCKET_POLL_INTERVAL_US);
            } else if item_count >= BUSY_ITEM_COUNT {
                std::thread::sleep(Duration::from_micros(
                    (now_us + PASS_INTERVAL_US).saturating_sub(get_monotonic_us()),
                ));
            }
            if item_count > 0 {
                poll_policy.record_work(now_us, get_monotonic_us());
            }
        }
    }

    fn compute_timeout(&self) -> Duration {
        let coordinator_us = self.coordinator.get_next_timeout_us().saturating_sub(get_monotonic_us());
        let transport_timeout = self.channel.transport.get_next_timeout().saturating_duration_since(Instant::now());
        transport_timeout.min(Duration::from_micros(coordinator_us))
    }

    fn handle_packets(
        &mut self,
        now_us: u64,
        packets: impl Iterator<Item = Packet>,
        mut frames: impl Iterator<Item = Frame>,
    ) {
        for Packet { sender, incarnations, frame_count } in packets {
            let is_current = self.coordinator.handle_packet(now_us, sender, &incarnations);
            self.apply_effects();
            for frame in frames.by_ref().take(frame_count).filter(|_| is_current) {
                match frame {
                    Frame::Heartbeat(heartbeat) => self.coordinator.handle_heartbeat(now_us, sender, &heartbeat),
                    Frame::Message(message) => {
                        self.shard_batches.push(message.get_prefix(), ShardInput::Message { sender, message });
                    }
                }
            }
        }
        self.deliver_messages();
    }

    /// Passes the received messages to the shards. Those that do not fit count as lost.
    fn deliver_messages(&mut self) {
        self.shard_batches.try_send(&self.shared.shards);
    }

    fn handle_input(&mut self, now_us: u64, input: NetworkInput) {
        match input {
            NetworkInput::Message { .. } if self.is_superseded => {}
            NetworkInput::Message { receivers, message } => {
                self.channel.send_frame(now_us, receivers, &Frame::Message(message))
            }
            NetworkInput::Reply(waiter, reply) => {
                self.channel.schedule.add_reply(now_us);
                self.replies.push((waiter, reply));
            }
            NetworkInput::SplitVote => self.coordinator.handle_split_votes(now_us, 1),
            NetworkInput::UnknownLanding { key, slot } => {
                self.coordinator.handle_unknown_landing(slot);
                self.monitor.check_unknown_landing(&self.shared, key, slot);
            }
            NetworkInput::Contradiction(key) => {
                self.monitor.raise_alarm(key, "a block or a peer contradicts the intent's certificate or outcome");
            }
            NetworkInput::Call(call) => call(self),
        }
    }

    fn advance_coordinator(&mut self) {
        let (shared, store) = (&self.shared, &self.shared.disk.store);
        let synced_ticket = shared.disk.log.get_synced_ticket();
        while let Some((_, sequence)) = self.unsynced_records.pop_front_if(|record| record.0 <= synced_ticket) {
            self.coordinator.handle_synced(sequence);
        }
        let build_delay_us = shared.shards.get_max_build_delay_us();
        let local = LocalStatus {
            wall_offset_us: measure_wall_offset_us(),
            newest_slot: shared.ledger_state.get_newest_slot(),
            followed_slot: shared.shards.get_followed_slot(),
            is_activated: shared.is_ready.load(Ordering::Acquire),
            is_ledger_reachable: shared.ledger_state.can_submit() && !shared.is_stopped(),
            backlog_us: build_delay_us + shared.disk.log.get_backlog_age().as_micros() as u64,
            build_delay_us,
            // The count is read first, so that the slot covers it.
            outcome_count: store.get_synced_count(),
            highest_outcome_slot: store.get_highest_slot(),
        };
        // A shard reports an unknown landing before it publishes the block as followed. Recovery must see both.
        let mut inputs = Vec::new();
        if self.coordinator.get_phase() != Phase::Active {
            self.shared.network.receive(&mut inputs, Duration::ZERO, None);
        }
        let previous_us = std::mem::replace(&mut self.advanced_us, get_monotonic_us());
        inputs.into_iter().for_each(|input| self.handle_input(self.advanced_us, input));
        self.coordinator.advance(self.advanced_us, &local);
        self.shared.view.store(Arc::new(self.coordinator.get_view()));
        self.apply_effects();
        let quorum_size = self.shared.cluster.get_quorum_size();
        let peer_delays = PeerDelays {
            with_own_us: self.coordinator.find_peer_build_delay_us(quorum_size - 1).unwrap_or(0),
            without_own_us: self.coordinator.find_peer_build_delay_us(quorum_size).unwrap_or(u64::MAX),
        };
        self.shared.admission.record_delays(self.advanced_us - previous_us, build_delay_us, peer_delays);
        self.publish_engine_state(local.newest_slot.unwrap_or(0));
        let peers = self.shared.cluster.peers.iter();
        let lost_count = peers.map(|peer| self.channel.transport.get_statistics(peer).lost_datagram_count).sum();
        self.monitor.observe(&self.shared, &self.coordinator, self.advanced_us, local.wall_offset_us, lost_count);
    }

    fn publish_engine_state(&self, own_slot: Slot) {
        let (shared, view) = (&self.shared, self.coordinator.get_view());
        let peer_slots =
            shared.cluster.peers.iter().map(|peer| self.coordinator.get_peer_status(peer).heartbeat.newest_slot);
        let unreached =
            shared.cluster.peers.filter(|peer| view.silent_at[peer].contains(shared.cluster.get_own_index()));
        let state = EngineState {
            pin_slot: self.coordinator.choose_pin_slot(),
            newest_slot: peer_slots.fold(own_slot, Slot::max),
            retention_floor: self.coordinator.get_progress().retention_floor,
            is_ready: shared.is_ready.load(Ordering::Acquire),
            has_quorum: shared.cluster.find_quorum_delay_us(view.inactive | unreached).is_some(),
            is_stopped: shared.is_stopped(),
            certificate_delay_us: 0,
        };
        shared.engine_state.send_if_modified(|published| std::mem::replace(published, state) != state);
    }

    /// Appends the present progress, with the retention floor raised as far as `retention_slots` permits. Returns the floor.
    ///
    /// It must not advance the coordinator: the rest of its batch of inputs may hold an unknown landing.
    pub fn append_checkpoint(&mut self, outcome_count: u64, retention_slots: Option<u64>) -> Slot {
        self.coordinator.raise_outcome_count(outcome_count);
        let followed_slot = self.coordinator.get_progress().followed_slot;
        self.coordinator.raise_retention_floor(retention_slots.map_or(0, |count| followed_slot.saturating_sub(count)));
        self.coordinator.append_progress();
        self.coordinator.get_progress().retention_floor
    }

    fn apply_effects(&mut self) {
        while let Some(effect) = self.coordinator.poll_effect().filter(|_| !self.is_superseded) {
            match effect {
                Effect::MergeIncarnations(incarnations) => {
                    self.deliver_messages();
                    self.shared.shards.broadcast(|| ShardInput::Incarnations(Box::new(incarnations)));
                    self.channel.set_incarnations(&incarnations);
                }
                Effect::SendHeartbeat { peer, heartbeat } => {
                    self.channel.send_frame(
                        self.advanced_us,
                        ExecutorSet::from_index(peer),
                        &Frame::Heartbeat(heartbeat),
                    );
                }
                Effect::AppendProgress { sequence, progress } => self.append_progress(sequence, progress),
                Effect::FetchState { peer, request } => catch_up::start_fetch(&self.shared, peer, request),
                Effect::StartFollower { followed_slot } => ledger::start_follower(&self.shared, followed_slot),
                Effect::Activate => catch_up::start_activation(&self.shared),
                Effect::Stop => self.is_superseded = true,
            }
        }
    }

    fn append_progress(&mut self, sequence: LogSequence, progress: Box<Progress>) {
        let mut batch = RecordBatch::new();
        batch.push_with(|output| LogRecord::Progress(progress).encode(output));
        self.unsynced_records.push_back((self.shared.disk.log.append(&batch), sequence));
    }
}
