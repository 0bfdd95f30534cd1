//! Runs the [`MembershipTracker`], and passes messages between the peers and the shards.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::channel::oneshot;
use quorate_membership::{
    DocumentEffect, DocumentGossip, Effect, HealthInput, HealthMonitor, LocalStatus, MembershipTracker, RecoveryWait,
};
use quorate_recovery::Replay;
use quorate_rules::{FeePayerAddress, Incarnations, LogSequence, Marker};
use quorate_spending::SpendingReporter;
use quorate_types::{Backoff, ExecutorIndex, ExecutorSet, Slot};
use quorate_wire::{
    CatchUpRequest, Delivery, Frame, GapMessage, HealthStatus, LogRecord, MAX_FEED_LAG_SLOTS, Message, NodeState,
    Reply, Ticket,
};

use crate::admission::PathMonitor;
use crate::epoch_records::RecordSender;
use crate::gap_lookups::GapQueries;
use crate::input::OperatorCommand;
use crate::pin_reports::PinReports;
use crate::{Driver, Node, PeerChannel, RouterInput, ShardBatches, ShardInput};

/// Under load, the tracker is advanced this often. An idle executor advances it for each heartbeat.
const TRACKER_INTERVAL_US: u64 = 1_000;
/// After a stall of this length the waiting packets are too old to matter, and answering them would burden the peers.
const STALE_INPUT_US: u64 = 300_000;

/// The intervals at which an unfinished recovery reports what it waits for.
const WAIT_REPORT_BACKOFF: Backoff = Backoff::from_us(2_000_000, 60_000_000);

/// Work that the driver starts beside the router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    /// Connect to `peer`, and run [`Node::fetch_state`].
    FetchState { peer: ExecutorIndex, request: Box<CatchUpRequest> },
    /// Run [`Node::scan_block`] for every block after `followed_slot`.
    ScanBlocks { followed_slot: Slot },
    /// Run [`Node::activate`].
    Activate,
    /// See [`DocumentEffect::Adopt`]. Then call [`Node::set_document`].
    AdoptDocument(Vec<u8>),
    /// Log what the recovery waits for.
    ReportWait(RecoveryWait),
}

pub struct FrameRouter<D: Driver, C> {
    pub channel: C,
    node: Arc<Node<D>>,
    tracker: MembershipTracker,
    documents: DocumentGossip,
    shard_batches: ShardBatches<ShardInput<D::Waiter>>,
    followed_slots: Vec<Slot>,
    /// The appended state records that are not durable yet.
    unsynced_records: VecDeque<(Ticket, LogSequence)>,
    tasks: VecDeque<Task>,
    state: NodeState,
    path_monitor: PathMonitor,
    pin_reports: Option<PinReports<D::Waiter>>,
    record_sender: RecordSender,
    gap_queries: GapQueries,
    spending_reporter: SpendingReporter,
    advanced_us: u64,
    /// The time of the last [`Task::ReportWait`] or of the start, and the number of reports.
    wait_reports: (u64, u32),
    is_superseded: bool,
}

impl<D: Driver, C: PeerChannel<D::Waiter>> FrameRouter<D, C> {
    /// `nonce` is random, and tells this start from any other of the same disk.
    pub fn new(node: Arc<Node<D>>, channel: C, replay: Replay, nonce: u64) -> Self {
        let cluster = Arc::clone(node.cluster.get_shared());
        let mut router = Self {
            channel,
            documents: DocumentGossip::new(cluster.get_own_index(), cluster.peers),
            pin_reports: node.settings.has_pin_reports.then(|| PinReports::new(&cluster)),
            tracker: MembershipTracker::new(cluster, replay.persistent_state, nonce),
            shard_batches: node.create_shard_batches(),
            followed_slots: vec![0; node.settings.shard_count],
            unsynced_records: VecDeque::new(),
            tasks: VecDeque::new(),
            state: NodeState::default(),
            advanced_us: node.driver.get_monotonic_us(),
            wait_reports: (node.driver.get_monotonic_us(), 0),
            path_monitor: PathMonitor::default(),
            record_sender: RecordSender::default(),
            gap_queries: GapQueries::default(),
            spending_reporter: SpendingReporter::new(nonce),
            is_superseded: false,
            node,
        };
        router.apply_effects();
        router
    }

    pub fn get_tracker(&self) -> &MembershipTracker {
        &self.tracker
    }

    pub fn get_state(&self) -> NodeState {
        self.state
    }

    /// Returns the slot through which every shard has appended the outcomes of all landings to the log.
    pub fn get_followed_slot(&self) -> Slot {
        self.followed_slots.iter().copied().min().unwrap_or(0)
    }

    /// Returns the monotonic time at which [`FrameRouter::finish_pass`] has work without new input.
    pub fn get_next_timeout_us(&self) -> u64 {
        self.tracker.get_next_timeout_us()
    }

    /// Returns whether another process has taken this executor's identity. The driver must then end this one.
    pub fn is_superseded(&self) -> bool {
        self.is_superseded
    }

    /// Returns whether the driver should discard the packets that have waited for this pass.
    pub fn has_stalled(&self, now_us: u64) -> bool {
        now_us.saturating_sub(self.advanced_us) > STALE_INPUT_US
    }

    /// Judges the cluster's health, and tells the shards and the admission how far the ledger is.
    pub fn update_health(&mut self, now_us: u64, monitor: &mut HealthMonitor, input: &HealthInput) -> HealthStatus {
        // The ledger's own report freezes with the link to it.
        let ledger_slot = input.ledger_slot.max(self.tracker.find_peer_slot());
        let is_isolated = input.ledger_round_trip_us.is_none();
        let pin_expiry_us = monitor.pin_expiry.update_expiry(now_us, self.state.pin_slot, ledger_slot, is_isolated);
        let min_pin_slot =
            (ledger_slot.max(self.state.pin_slot) + 1).saturating_sub(self.node.settings.max_pin_age_slots);
        self.node.pin_gate.update_expiry(now_us, self.state.is_ready, pin_expiry_us, min_pin_slot);
        self.node.slots.ledger_slot.store(ledger_slot, Ordering::Relaxed);
        monitor.update_health(now_us, &self.node.cluster, &mut self.tracker, input)
    }

    /// Sets the fee payers whose keys the driver has. It calls this at the start and after each change.
    pub fn set_fee_payers(&mut self, addresses: &[FeePayerAddress]) {
        self.tracker.set_fee_payers(addresses);
        self.apply_effects();
    }

    /// See [`MembershipTracker::set_retired_fee_payers`]. The driver calls this before the first pass.
    pub fn set_retired_fee_payers(&mut self, retired: Vec<(FeePayerAddress, Slot)>) {
        self.tracker.set_retired_fee_payers(retired);
    }

    pub fn poll_task(&mut self) -> Option<Task> {
        self.tasks.pop_front()
    }

    /// Handles one packet, and consumes all of `frames`.
    pub fn handle_packet(
        &mut self,
        now_us: u64,
        sender: ExecutorIndex,
        incarnations: &Incarnations,
        frames: impl Iterator<Item = Frame>,
    ) {
        let is_current = self.tracker.handle_packet(now_us, sender, incarnations);
        self.apply_effects();
        let is_accepted = is_current && !self.is_superseded;
        for frame in frames.filter(|_| is_accepted) {
            match frame {
                Frame::Heartbeat(heartbeat) => {
                    self.tracker.handle_heartbeat(now_us, sender, &heartbeat);
                    // The shards must stop sending before they get any frame that has waited through a pause.
                    if self.node.view.load().is_clock_bounded && !self.tracker.get_view().is_clock_bounded {
                        self.node.view.store(Arc::new(self.tracker.get_view()));
                    }
                }
                Frame::Spending(report) if self.node.is_ready() => {
                    let mut accounts = self.node.spending.lock_accounts();
                    let records = self.spending_reporter.handle_report(&mut accounts, sender, incarnations, &report);
                    drop(accounts);
                    self.node.append_spending_records(records);
                }
                Frame::Spending(_) => {}
                Frame::Document(message) => self.documents.handle_message(now_us, sender, *message),
                Frame::Epochs(epochs) => {
                    self.tracker.merge_epochs(&epochs);
                    self.apply_effects();
                }
                Frame::Gap(message) => self.handle_gap_message(sender, *message),
                Frame::FeePayers(report) => self.tracker.handle_fee_payer_report(sender, &report),
                Frame::Message(Message::Batch(batch)) => {
                    let mut rest = Some(batch);
                    while let Some(mut batch) = rest {
                        rest = batch.split_by_shard(self.node.settings.shard_count);
                        let (prefix, message) = (batch.get_prefix(0), Message::Batch(batch));
                        self.shard_batches.push(prefix, ShardInput::Message { sender, message });
                    }
                }
                Frame::Message(message) => {
                    self.shard_batches.push(message.get_prefix(), ShardInput::Message { sender, message });
                }
            }
        }
    }

    fn handle_gap_message(&mut self, sender: ExecutorIndex, message: GapMessage) {
        if let GapMessage::Reply { retention_watermark, .. } = message
            && retention_watermark > self.node.view.load().retention_watermark
        {
            self.tracker.raise_retention_watermark(retention_watermark);
            self.node.view.store(Arc::new(self.tracker.get_view()));
        }
        let mut batches = self.node.create_shard_batches();
        self.gap_queries.handle_message(&self.node, sender, message, &mut batches);
        // A full queue must not drop a look-up's result.
        for (shard_index, batch) in batches.iter_mut().filter(|(_, batch)| !batch.is_empty()) {
            self.node.driver.send_to_shard(shard_index, batch);
        }
    }

    /// Passes the packets' messages to the shards, drains `inputs`, and advances the tracker if that is due.
    /// Returns whether it was.
    pub fn finish_pass(&mut self, now_us: u64, inputs: &mut Vec<RouterInput<D::Waiter>>) -> bool {
        self.node.send_to_shards(&mut self.shard_batches);
        inputs.drain(..).for_each(|input| self.handle_input(now_us, input));
        if !self.is_superseded {
            self.gap_queries.send_queries(now_us, &self.node, &self.tracker, |receivers, query| {
                self.channel.send_frame(now_us, receivers, &Frame::Gap(Box::new(query)), Delivery::LIVE);
            });
        }
        let is_due = now_us >= self.get_next_timeout_us().min(self.advanced_us + TRACKER_INTERVAL_US);
        if is_due {
            self.advance_pin_reports(now_us);
            self.advance_tracker();
            self.advance_documents(now_us);
        }
        self.apply_effects();
        if is_due && !self.is_superseded {
            self.publish_fence();
            self.record_sender.send_records(&self.node, now_us, self.tracker.get_endorsed_record());
        }
        is_due
    }

    /// The effects so far are carried out, so the result of a build that the fence permits follows them in the shard's queue.
    fn publish_fence(&self) {
        let slot = self.tracker.get_max_pin_slot();
        let previous_slot = self.node.slots.max_pin_slot.swap(slot, Ordering::Release);
        if previous_slot < slot.min(self.node.slots.feed_slot.load(Ordering::Relaxed)) {
            self.node.broadcast_input(|| ShardInput::NewSlot);
        }
    }

    fn handle_input(&mut self, now_us: u64, input: RouterInput<D::Waiter>) {
        match input {
            RouterInput::Message { .. } if self.is_superseded => {}
            RouterInput::Message { message, .. } if self.node.is_message_stopped(&message) => {}
            RouterInput::Message { receivers, message, delivery } => {
                self.channel.send_frame(now_us, receivers, &Frame::Message(message), delivery);
            }
            RouterInput::Reply(waiter, reply) => self.send_reply(now_us, waiter, reply),
            RouterInput::Event(..) => {}
            RouterInput::GapLookup(key) => self.gap_queries.add_lookup(key),
            RouterInput::GapReply(..) if self.is_superseded => {}
            RouterInput::GapReply(peer, reply) => {
                self.channel.send_frame(now_us, ExecutorSet::from_index(peer), &Frame::Gap(reply), Delivery::LIVE);
            }
            RouterInput::AwaitedMembers { members, waited_us } => {
                self.tracker.handle_awaited_members(now_us, members, waited_us)
            }
            RouterInput::DoubtfulBlock(block) => self.tracker.add_doubtful_blocks([block; 2]),
            RouterInput::Document(document) => {
                self.tracker.set_document(document.lineage.clone());
                self.documents.set_document(document);
            }
            RouterInput::AwaitDocument(id, reply) => {
                self.advance_documents(now_us);
                let members = self.documents.list_awaited_members(id);
                if members.is_empty() {
                    self.record_sender.add_marker(Marker::AppliedDocument(self.documents.get_document().lineage.id));
                    // The marker leaves before `quorate apply` can exit.
                    self.record_sender.send_records(&self.node, now_us, None);
                }
                self.handle_input(now_us, RouterInput::AwaitedMembers { members, waited_us: 0 });
                self.reply_to_task(reply, members);
            }
            RouterInput::Followed { shard_index, slot } => {
                self.followed_slots[shard_index] = slot;
                self.node.recovery.blocks.lock().set_followed_slot(self.get_followed_slot());
            }
            RouterInput::AppendCheckpoint { synced, retention_watermark, reply } => {
                synced.into_iter().for_each(|(coverage, count)| self.tracker.raise_coverage(coverage, count));
                self.tracker.raise_retention_watermark(retention_watermark);
                self.append_checkpoint();
                self.reply_to_task(reply, ());
            }
            RouterInput::CallTracker(call) => {
                let send_reply = call(&mut self.tracker, &self.node.recovery);
                self.apply_effects();
                send_reply();
            }
            RouterInput::Command(command, reply) => {
                match command {
                    OperatorCommand::Stop(id) => self.tracker.handle_stop_command(now_us, id),
                    OperatorCommand::Resume => self.tracker.handle_resume_command(),
                    OperatorCommand::Override { accepts_older_document } => {
                        self.tracker.handle_override_command(now_us, accepts_older_document)
                    }
                }
                self.reply_to_task(reply, ());
            }
            RouterInput::LandedRecord(epoch) => {
                self.tracker.handle_landed_record(*epoch);
                self.apply_effects();
            }
            RouterInput::LandedMarker(marker) => {
                self.record_sender.handle_landed_marker(&marker);
                self.tracker.handle_landed_marker(*marker);
            }
            RouterInput::UnknownLanding => self.tracker.handle_unknown_landing(),
            RouterInput::CatchUpResult(peer, reply) => {
                self.tracker.handle_catch_up_result(now_us, peer, reply.map(|reply| *reply));
                self.apply_effects();
            }
        }
    }

    fn send_reply(&mut self, now_us: u64, waiter: D::Waiter, reply: Reply) {
        let undelayed = match &mut self.pin_reports {
            // The pass may have begun before the shard queued the reply.
            Some(reports) => reports.delay_reply(self.node.driver.get_monotonic_us(), waiter, reply),
            None => Some((waiter, reply)),
        };
        if let Some((waiter, reply)) = undelayed {
            self.channel.send_reply(now_us, waiter, reply);
        }
    }

    /// It precedes the heartbeats, which echo the peers' newest ones beside this executor's report.
    fn advance_pin_reports(&mut self, now_us: u64) {
        let (Some(reports), node) = (&mut self.pin_reports, &self.node) else { return };
        // The store can lack the landings before this slot.
        let complete_slot = node.get_gap_end_slot().unwrap_or(0).max(self.tracker.get_view().retention_watermark);
        let get_last_slot = || node.driver.get_store_status().last_slot.max(complete_slot.saturating_sub(1));
        let last_slot = node.is_ready().then(get_last_slot);
        node.slots.reported_slots.store(Arc::new(reports.exchange_reports(now_us, last_slot, &mut self.tracker)));
        while let Some((waiter, reply)) = reports.pop_due_reply(now_us) {
            self.channel.send_reply(now_us, waiter, reply);
        }
    }

    fn advance_documents(&mut self, now_us: u64) {
        self.apply_effects();
        let has_incarnation = self.tracker.get_phase() != quorate_wire::Phase::Starting && !self.is_superseded;
        self.documents.advance_state(now_us, has_incarnation);
        self.documents.update_check(now_us, self.node.cluster.get_quorum_size(), self.node.is_ready());
        while let Some(effect) = self.documents.poll_effect() {
            match effect {
                DocumentEffect::Send { receivers, message, delivery } => {
                    self.channel.send_frame(now_us, receivers, &Frame::Document(Box::new(message)), delivery);
                }
                DocumentEffect::Adopt(bytes) => self.tasks.push_back(Task::AdoptDocument(bytes)),
            }
        }
    }

    fn reply_to_task<R>(&mut self, reply: oneshot::Sender<R>, result: R) {
        self.apply_effects();
        // A task ends early only with the whole executor.
        let _ = reply.send(result);
    }

    /// Appends the present persistent state, with the retention watermark raised as far as the settings permit.
    fn append_checkpoint(&mut self) {
        let followed_slot = self.tracker.get_persistent_state().coverage.followed.slot;
        self.raise_retention_watermark(if self.node.is_ready() { followed_slot } else { 0 });
        self.tracker.append_persistent_state();
    }

    /// Raises the watermark to the retention's distance from `slot`, and publishes it to the shards.
    fn raise_retention_watermark(&mut self, slot: Slot) {
        self.tracker.raise_retention_watermark(self.node.settings.compute_retention_watermark(slot));
        self.node.view.store(Arc::new(self.tracker.get_view()));
    }

    fn advance_tracker(&mut self) {
        let (node, driver) = (&self.node, &self.node.driver);
        let synced_ticket = driver.get_synced_ticket();
        while let Some((_, sequence)) = self.unsynced_records.pop_front_if(|record| record.0 <= synced_ticket) {
            self.tracker.handle_synced(sequence);
        }
        let (ledger, store) = (driver.get_ledger_status(), driver.get_store_status());
        node.slots.feed_slot.store(ledger.newest_slot.unwrap_or(0), Ordering::Relaxed);
        // A look-up at a peer delays a vote as a slow disk does.
        let disk_backlog_us = driver.get_log_backlog_us() + self.gap_queries.delay_us;
        let local = LocalStatus {
            wall_offset_us: driver.measure_wall_offset_us(),
            newest_slot: ledger.newest_slot,
            final_slot: driver.get_final_slot(),
            finality_slots: ledger.finality_slots,
            ledger_id: ledger.genesis_hash.map_or(0, |hash| u32::from_le_bytes(hash.as_chunks().0[0])),
            incomplete_slots: ledger.incomplete_slots,
            followed_slot: self.get_followed_slot(),
            is_activated: node.is_ready(),
            is_ledger_reachable: ledger.is_reachable,
            is_stopped: driver.is_stopped(),
            restored_expiry_slot: node.start.restored_expiry_slot.load(Ordering::Relaxed),
            backlog_us: node.get_max_build_delay_us() + disk_backlog_us,
            disk_backlog_us,
            ledger_backlog_us: driver.get_ledger_delay().get_backlog_us(),
            build_wait_ms: node.compute_mean_build_wait_ms(),
            outcome_count: store.synced_count,
        };
        self.advanced_us = driver.get_monotonic_us();
        self.tracker.set_cluster(node.cluster.get_shared());
        self.tracker.advance_state(self.advanced_us, &local);
        node.start.is_disk_complete.store(self.tracker.get_persistent_state().is_complete, Ordering::Relaxed);
        node.start.last_logged_slot.store(self.tracker.get_last_logged_slot(), Ordering::Relaxed);
        if node.get_view() != self.tracker.get_view() {
            node.view.store(Arc::new(self.tracker.get_view()));
        }
        let get_link_queue_us = |peer| self.channel.get_link_queue_us(self.advanced_us, peer);
        let sources = (&*node.cluster, &self.tracker);
        node.quorum_path.store(self.path_monitor.update_path(self.advanced_us, sources, &local, get_link_queue_us));
        self.state = self.compute_state(local.newest_slot.unwrap_or(0));
        self.node.pin_gate.update_quorum(self.advanced_us, &self.state);
        let (reported_us, report_count) = self.wait_reports;
        let interval_us = WAIT_REPORT_BACKOFF.compute_delay_us(report_count);
        if let Some(wait) = self.tracker.get_recovery_wait().filter(|_| self.advanced_us >= reported_us + interval_us) {
            self.wait_reports = (self.advanced_us, report_count + 1);
            self.tasks.push_back(Task::ReportWait(wait));
        }
        if local.is_activated && !self.is_superseded {
            self.send_spending_report();
        }
    }

    fn send_spending_report(&mut self) {
        let (node, now_us) = (&self.node, self.advanced_us);
        let receivers = node.cluster.peers - self.tracker.get_view().inactive;
        let verified = node.recovery.blocks.lock().get_verified_block();
        let mut accounts = node.spending.lock_accounts();
        accounts.set_verified_block(verified.slot, verified.time_ms / 1000);
        let poll_report = || self.spending_reporter.poll_report(&mut accounts, now_us, receivers);
        let reports = Vec::from_iter(std::iter::from_fn(poll_report));
        node.spending.publish_checks(&accounts);
        node.append_spending_records(Vec::from_iter(accounts.poll_loss_end()));
        drop(accounts);
        for report in reports {
            self.channel.send_frame(now_us, receivers, &Frame::Spending(report), Delivery::REPAIR);
        }
    }

    fn compute_state(&self, own_slot: Slot) -> NodeState {
        let (cluster, view) = (&self.node.cluster, self.tracker.get_view());
        let peer_slots = cluster.peers.iter().map(|peer| self.tracker.get_peer_status(peer).heartbeat.newest_slot);
        let unreached = cluster.peers.filter(|peer| view.silent_at[peer].contains(cluster.get_own_index()));
        let suspecting =
            (cluster.peers - view.suspected).filter(|peer| view.suspected_at[peer].contains(cluster.get_own_index()));
        // This executor measures a long round trip before a quorum's suspicion reaches it.
        let is_suspected = suspecting.len() >= cluster.get_quorum_size() || view.is_quorum_distant;
        let has_quorum = cluster.find_quorum_delay_us(view.inactive | unreached).is_some();
        let path = self.node.quorum_path.load().unwrap_or_default();
        let (pin_slot, pin_gaps) = self.tracker.choose_pin();
        // Without receipts, only its own node lets an executor pin a strategy and see a landing.
        let lacks_node = self.node.driver.get_ledger_delay().lacks_receipts && own_slot + MAX_FEED_LAG_SLOTS < pin_slot;
        NodeState {
            pin_slot,
            pin_gaps,
            newest_slot: peer_slots.fold(own_slot, Slot::max),
            retention_watermark: self.publish_client_watermark(),
            checkpoint: self.node.get_checkpoint(),
            is_ready: self.node.is_ready(),
            has_cluster_time: view.has_cluster_time,
            has_history_gap: self.node.get_gap_end_slot().is_some(),
            has_quorum,
            is_stopped: self.node.driver.is_stopped(),
            is_intact_member: self.tracker.is_intact_member(),
            document_version: self.documents.get_document().lineage.id.version,
            has_checked_document: self.documents.is_checked() || self.node.is_ready(),
            is_slow: cluster.find_quorum_delay_us(view.inactive).is_some()
                && (!has_quorum
                    || !view.has_cluster_time
                    || lacks_node
                    || (path.has_link_congestion || is_suspected) && !path.has_cpu_congestion),
        }
    }

    fn publish_client_watermark(&self) -> Slot {
        let (persistent_state, lifetime_slots) =
            (self.tracker.get_persistent_state(), self.node.cluster.settings.lifetime_slots);
        let slot = self.node.settings.compute_client_watermark(
            persistent_state.retention_watermark,
            persistent_state.coverage.followed.slot.max(self.get_followed_slot()),
            lifetime_slots,
        );
        self.node.client_watermark.fetch_max(slot, Ordering::Release).max(slot)
    }

    fn apply_effects(&mut self) {
        while let Some(effect) = self.tracker.poll_effect().filter(|_| !self.is_superseded) {
            match effect {
                Effect::SetMembership(membership) => {
                    self.node.send_to_shards(&mut self.shard_batches);
                    self.node.broadcast_input(|| ShardInput::Membership(Box::new(membership)));
                    self.channel.set_incarnations(&membership.incarnations);
                    self.documents.set_membership(&membership);
                }
                Effect::SendHeartbeat { peer, heartbeat } => {
                    let (receivers, frame) = (ExecutorSet::from_index(peer), Frame::Heartbeat(Box::new(heartbeat)));
                    self.channel.send_frame(self.advanced_us, receivers, &frame, Delivery::HEARTBEAT);
                }
                Effect::SendEpochs { peers, epochs } => {
                    self.channel.send_frame(self.advanced_us, peers, &Frame::Epochs(epochs), Delivery::HEARTBEAT);
                }
                Effect::PublishFeePayers(lists) => self.node.fee_payers.store(Arc::new(lists)),
                Effect::SendFeePayerReport { peers, report } => {
                    self.channel.send_frame(self.advanced_us, peers, &Frame::FeePayers(report), Delivery::HEARTBEAT);
                }
                Effect::AppendPersistentState { sequence, persistent_state } => {
                    let ticket = self.node.driver.append_log(&[LogRecord::PersistentState(persistent_state)]);
                    self.unsynced_records.push_back((ticket, sequence));
                }
                Effect::FetchState { peer, request } => {
                    self.tasks.push_back(Task::FetchState { peer, request });
                }
                Effect::StartBlockScan { followed } => {
                    self.node.recovery.blocks.lock().restart_scan(followed);
                    self.node.broadcast_input(|| ShardInput::Block(followed));
                    self.tasks.push_back(Task::ScanBlocks { followed_slot: followed.slot });
                }
                Effect::SendMarker(marker) => self.record_sender.add_marker(marker),
                Effect::Activate => {
                    let start_watermark = self.tracker.get_persistent_state().retention_watermark;
                    *self.node.recovery.start_watermark.lock() = Some(start_watermark);
                    // A log that was rolled back has a lower watermark than the store has applied. The watermark never
                    // falls again, so the state feed, whose slots are verified, bounds the reported final slot.
                    let feed_slot = self.node.slots.feed_slot.load(Ordering::Relaxed);
                    self.raise_retention_watermark(self.node.driver.get_final_slot().min(feed_slot));
                    self.tasks.push_back(Task::Activate);
                }
                // After a failed write the stop holds until the next start, whose recovery adopts it again.
                Effect::SetEmergencyStop { is_stopped } => {
                    if self.node.driver.store_stop(is_stopped).is_err() {
                        self.tracker.handle_stop_write_failure();
                    }
                }
                Effect::Exit => self.is_superseded = true,
            }
        }
    }
}
