//! The executor-wide state machine: heartbeats, suspicion, cluster time, durable persistent state and recovery.
//!
//! The driver passes input to the `handle_*` methods, calls [`MembershipTracker::advance_state`] by
//! [`MembershipTracker::get_next_timeout_us`], and after each call carries out the effects, in order.

mod clock;
mod cold_start;
mod epochs;
mod fee_payers;
mod inherited_damage;
mod member_policy;
mod recovery_wait;
mod send_lease;
mod sources;
mod start;
mod state_log;
mod stop;
mod transfers;
mod view;
mod watermarks;

use std::collections::VecDeque;
use std::sync::Arc;

pub use clock::CLOCK_TOLERANCE_US;
use quorate_rules::{EpochKnowledge, FeePayerLists, FeePayerReport, Incarnation, Incarnations, LogSequence, Marker};
use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, IncompleteSlots, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{
    CatchUpRequest, ClockSample, Cluster, HealthReport, Heartbeat, HeartbeatExtension, MAX_FEED_LAG_SLOTS, Membership,
    PersistentState, Phase, PinGaps, PinReport, View,
};
pub use recovery_wait::RecoveryWait;
pub use send_lease::MAX_LEASE_US;
use smallvec::SmallVec;
pub use start::RecoveryStage;
pub use view::PeerStatus;

use self::clock::{ClusterClock, PeerClock};
use self::cold_start::ColdStart;
use self::epochs::EpochTracker;
use self::fee_payers::FeePayerExchange;
use self::inherited_damage::EarlierState;
use self::member_policy::MemberPolicy;
use self::send_lease::SendLease;
use self::sources::SourceTransfers;
use self::start::Start;
use self::state_log::StateLog;
use self::stop::Stops;
use self::view::Peer;

pub const HEARTBEAT_INTERVAL_US: u64 = 10_000;
const STATE_RECORD_INTERVAL_US: u64 = 100_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Pass this to every shard before any further message, and put its incarnations on every further packet.
    SetMembership(Membership),
    SendHeartbeat {
        peer: ExecutorIndex,
        heartbeat: Heartbeat,
    },
    SendEpochs {
        peers: ExecutorSet,
        epochs: Box<EpochKnowledge>,
    },
    /// Publish these to the block scanner and the shards before any further effect.
    PublishFeePayers(FeePayerLists),
    SendFeePayerReport {
        peers: ExecutorSet,
        report: FeePayerReport,
    },
    /// Append to the log, then report `sequence` to [`MembershipTracker::handle_synced`].
    AppendPersistentState {
        sequence: LogSequence,
        persistent_state: Box<PersistentState>,
    },
    /// Copy the peer's state, then call [`MembershipTracker::handle_catch_up_result`].
    FetchState {
        peer: ExecutorIndex,
        request: Box<CatchUpRequest>,
    },
    /// Pass an empty block `followed` to every shard, then every later block.
    StartBlockScan {
        followed: BlockTime,
    },
    /// Send this to the ledger until a block has it.
    SendMarker(Marker),
    /// Abandon the copies in progress, then activate every shard.
    Activate,
    /// Apply or lift the emergency stop, and store that before any further effect.
    SetEmergencyStop {
        is_stopped: bool,
    },
    /// Another process has taken this executor's identity. Send nothing more.
    Exit,
}

/// What the driver observes of its own process.
#[derive(Clone, Copy, Debug, Default)]
pub struct LocalStatus {
    /// The wall clock minus the monotonic clock.
    pub wall_offset_us: i64,
    /// The newest slot on the state feed, once one has arrived that the ledger completed or reported after the start.
    pub newest_slot: Option<Slot>,
    pub final_slot: Slot,
    /// See [`LedgerStatus::finality_slots`](quorate_wire::LedgerStatus::finality_slots).
    pub finality_slots: u64,
    /// The first bytes of the ledger's genesis hash, or zero while that is unknown.
    pub ledger_id: u32,
    pub incomplete_slots: IncompleteSlots,
    /// The lowest followed slot among the shards, whose outcomes through it are appended to the log.
    pub followed_slot: Slot,
    /// Whether the shards are activated, and so every imported outcome is synced.
    pub is_activated: bool,
    pub is_ledger_reachable: bool,
    pub is_stopped: bool,
    /// The latest expiry of the unfinished intents that the log and the sources have supplied.
    pub restored_expiry_slot: Slot,
    /// How long work currently waits for a core or a sync.
    pub backlog_us: u64,
    /// The part of `backlog_us` that is spent waiting for a sync.
    pub disk_backlog_us: u64,
    /// See [`LedgerDelay::get_backlog_us`](quorate_wire::LedgerDelay::get_backlog_us).
    pub ledger_backlog_us: u64,
    /// See [`HeartbeatExtension::build_wait_ms`].
    pub build_wait_ms: u32,
    /// The number of outcomes that the store has synced.
    pub outcome_count: u64,
}

pub struct MembershipTracker {
    cluster: Arc<Cluster>,
    /// What heartbeats report of the stage of `start`.
    phase: Phase,
    incarnation: Option<Incarnation>,
    persistent_state: PersistentState,
    local: LocalStatus,
    health: HealthReport,
    pin_report: Option<PinReport>,
    peers: [Peer; MAX_EXECUTOR_COUNT],
    /// The ledger of each peer from which a heartbeat, and so its incarnations, has arrived since the start.
    ledger_ids: [Option<u32>; MAX_EXECUTOR_COUNT],
    silent: ExecutorSet,
    view: View,
    effects: VecDeque<Effect>,
    log: StateLog,
    start: Start,
    cold_start: ColdStart,
    transfers: SourceTransfers,
    epochs: EpochTracker,
    member_policy: MemberPolicy,
    stops: Stops,
    send_lease: SendLease,
    clock: ClusterClock,
    fee_payers: FeePayerExchange,
    is_scanning: bool,
    /// See [`Membership::final_block`].
    initial_final_block: BlockTime,
    unlogged_damage: Option<EarlierState>,
    state_before_gap: Option<EarlierState>,
    sync_peak: view::RecentPeak,
    load: view::LoadDetector,
    watermarks: watermarks::Watermarks,
    next_heartbeat_us: u64,
    next_state_record_us: u64,
    /// The newest slot on which this executor can vote, and when it arrived.
    newest_slot: (Slot, u64),
}

impl MembershipTracker {
    /// `persistent_state` is the newest on the disk.
    pub fn new(cluster: Arc<Cluster>, persistent_state: PersistentState, nonce: u64) -> Self {
        let mut tracker = Self {
            silent: cluster.peers,
            cluster,
            phase: Phase::Starting,
            incarnation: None,
            local: LocalStatus::default(),
            health: HealthReport::default(),
            pin_report: None,
            peers: Default::default(),
            ledger_ids: Default::default(),
            view: View::default(),
            effects: VecDeque::new(),
            log: StateLog::new(&persistent_state),
            start: Start::new(nonce),
            cold_start: ColdStart::new(&persistent_state),
            transfers: SourceTransfers::new(persistent_state.transferred_epoch),
            epochs: EpochTracker::new(&persistent_state.epochs),
            member_policy: MemberPolicy::default(),
            stops: Stops::default(),
            send_lease: SendLease::default(),
            clock: ClusterClock::default(),
            fee_payers: FeePayerExchange::new(&persistent_state.fee_payers),
            is_scanning: false,
            initial_final_block: persistent_state.final_block,
            unlogged_damage: None,
            state_before_gap: None,
            sync_peak: view::RecentPeak::default(),
            load: view::LoadDetector::default(),
            watermarks: watermarks::Watermarks::new(persistent_state.retention_watermark),
            next_heartbeat_us: 0,
            next_state_record_us: 0,
            newest_slot: (0, 0),
            persistent_state,
        };
        tracker.publish_membership();
        tracker
    }

    /// `cluster` differs from the present one only in its regions and delays.
    pub fn set_cluster(&mut self, cluster: &Arc<Cluster>) {
        if !Arc::ptr_eq(&self.cluster, cluster) {
            self.cluster = Arc::clone(cluster);
        }
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn get_next_timeout_us(&self) -> u64 {
        self.next_heartbeat_us
    }

    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    pub fn get_view(&self) -> View {
        self.view
    }

    pub fn get_persistent_state(&self) -> &PersistentState {
        &self.persistent_state
    }

    /// Sets the report that heartbeats carry from now on.
    pub fn set_health_report(&mut self, report: HealthReport) {
        self.health = report;
    }

    /// Sets the report that heartbeats carry from now on.
    pub fn set_pin_report(&mut self, report: Option<PinReport>) {
        self.pin_report = report;
    }

    /// Returns the newest report of each peer's current incarnation, and a monotonic time after which it was created.
    pub fn iter_pin_reports(&self) -> impl Iterator<Item = (PinReport, u64)> {
        let heartbeats = self.peers.iter().filter(|peer| peer.has_current_heartbeat).map(|peer| &peer.heartbeat);
        heartbeats.filter_map(|heartbeat| Some((heartbeat.extension?.pin_report?, heartbeat.clock.echo?.0)))
    }

    /// Handles a packet's header. Returns false if the sender is superseded; the driver then drops the packet.
    pub fn handle_packet(&mut self, now_us: u64, sender: ExecutorIndex, incarnations: &Incarnations) -> bool {
        self.merge_incarnations(incarnations);
        let is_current = self.persistent_state.incarnations.is_current(sender, incarnations.0[sender]);
        if is_current {
            if self.silent.contains(sender) {
                self.peers[sender].heartbeat_due_us = now_us + 2 * HEARTBEAT_INTERVAL_US;
            }
            self.peers[sender].heard_us = Some(now_us);
            self.peers[sender].knows_own_incarnation =
                self.incarnation == Some(incarnations.0[self.cluster.get_own_index()]);
        }
        is_current
    }

    fn merge_incarnations(&mut self, incarnations: &Incarnations) {
        self.check_unused_disk(incarnations.0[self.cluster.get_own_index()]);
        let superseded = self.persistent_state.incarnations.merge(incarnations);
        if superseded.is_empty() {
            return;
        }
        if self.incarnation.is_some_and(|own| own < self.persistent_state.incarnations.0[self.cluster.get_own_index()])
        {
            self.yield_incarnation();
        }
        (superseded & self.cluster.peers).iter().for_each(|peer| self.peers[peer] = Peer::default());
        self.publish_membership();
    }

    /// Handles a heartbeat from a packet that [`MembershipTracker::handle_packet`] accepted.
    pub fn handle_heartbeat(&mut self, now_us: u64, sender: ExecutorIndex, heartbeat: &Heartbeat) {
        self.ledger_ids[sender] = Some(heartbeat.ledger_id);
        let peer = &mut self.peers[sender];
        // A starting process still uses its predecessor's incarnation, and may have another monotonic clock.
        if heartbeat.phase == Phase::Starting {
            peer.heartbeat.phase = Phase::Starting;
        } else if heartbeat.clock.sent_us > peer.heartbeat.clock.sent_us {
            (peer.heartbeat, peer.heartbeat_us) = (*heartbeat, now_us);
            peer.has_current_heartbeat = peer.knows_own_incarnation;
            // Until the peer knows this incarnation, it echoes the monotonic clock of an earlier process.
            let echo = heartbeat.clock.echo.filter(|_| peer.knows_own_incarnation);
            let round_trip_us = 2 * self.cluster.get_delay_us(self.cluster.get_own_index(), sender);
            let sample = ClockSample { echo, ..heartbeat.clock };
            if peer.clock.detect_pause(now_us, &sample) {
                self.peers.iter_mut().for_each(|peer| peer.clock.discard_bounds(now_us));
                self.view.is_clock_bounded = false;
            }
            self.peers[sender].clock.add_sample(now_us, &sample, round_trip_us);
            self.record_stop(sender, heartbeat);
            self.send_lease.record_grant(sender, heartbeat, echo.map(|(echoed_us, _)| echoed_us));
        }
    }

    /// Reports that every [`Effect::AppendPersistentState`] through `sequence` is durable.
    pub fn handle_synced(&mut self, sequence: LogSequence) {
        self.log.synced_sequence = sequence;
    }

    /// Reports that the outcome store has synced `count` outcomes.
    pub fn raise_outcome_count(&mut self, count: u64) {
        self.persistent_state.outcome_count = self.persistent_state.outcome_count.max(count);
    }

    /// Raises the retention watermark. The driver drops outcomes below it only after a later state record is synced, and
    /// every shard has the new view.
    pub fn raise_retention_watermark(&mut self, slot: Slot) {
        self.persistent_state.retention_watermark = self.persistent_state.retention_watermark.max(slot);
        self.view.retention_watermark = self.persistent_state.retention_watermark;
    }

    /// Appends the present persistent state to the log, and returns its sequence.
    pub fn append_persistent_state(&mut self) -> LogSequence {
        let sequence = self.log.record_append(&self.persistent_state);
        self.fee_payers.appended_table.clone_from(&self.persistent_state.fee_payers);
        let mut persistent_state = Box::new(self.persistent_state.clone());
        if let Some(earlier) = self.unlogged_damage.or(self.state_before_gap) {
            earlier.rewind_state(&mut persistent_state);
        }
        self.effects.push_back(Effect::AppendPersistentState { sequence, persistent_state });
        sequence
    }

    /// Updates the view and the recovery, and sends heartbeats if they are due.
    pub fn advance_state(&mut self, now_us: u64, local: &LocalStatus) {
        if std::mem::replace(&mut self.local, *local).is_stopped != local.is_stopped {
            self.stops.changed_us = now_us;
        }
        self.raise_outcome_count(local.outcome_count);
        self.update_durable_epoch();
        self.follow_epochs();
        if let Some(slot) = self.get_votable_slot().filter(|&slot| slot != self.newest_slot.0) {
            self.newest_slot = (slot, now_us);
        }
        self.advance_stop(now_us);
        self.update_view(now_us);
        self.advance_start(now_us);
        self.publish_membership();
        if self.phase == Phase::Active
            && now_us >= self.next_state_record_us
            && self.log.is_synced(self.log.appended_sequence)
        {
            self.next_state_record_us = now_us + STATE_RECORD_INTERVAL_US;
            self.advance_watermark();
            self.append_persistent_state();
        }
        if now_us >= self.next_heartbeat_us {
            self.next_heartbeat_us = now_us + HEARTBEAT_INTERVAL_US;
            let is_granting = self.phase == Phase::Active && !self.local.is_stopped;
            self.send_lease
                .record_grants(now_us, is_granting.then(|| self.peers.each_ref().map(|peer| peer.heartbeat_us)));
            self.advance_fee_payers(now_us);
            self.advance_proposal(now_us);
            let started = self.cluster.peers.filter(|peer| self.peers[peer].heartbeat.phase != Phase::Starting);
            let peers = started - self.silent - self.find_agreeing_peers();
            if !peers.is_empty() {
                self.effects.push_back(Effect::SendEpochs { peers, epochs: Box::new(self.persistent_state.epochs) });
            }
            for peer in self.cluster.peers.iter() {
                self.effects.push_back(Effect::SendHeartbeat { peer, heartbeat: self.create_heartbeat(now_us, peer) });
            }
        }
    }

    /// Returns the newest slot that the state feed has and the fence permits. Peers treat a fenced executor as a lagging one.
    fn get_votable_slot(&self) -> Option<Slot> {
        let max_slot = if self.phase == Phase::Active { self.epochs.max_pin_slot } else { Slot::MAX };
        Some(self.local.newest_slot?.min(max_slot))
    }

    /// Returns [`Heartbeat::incomplete_slots`] for that slot.
    fn get_incomplete_slots(&self) -> IncompleteSlots {
        let fenced_count = self.local.newest_slot.unwrap_or(0) - self.get_votable_slot().unwrap_or(0);
        self.local.incomplete_slots.skip_slots(fenced_count)
    }

    fn create_heartbeat(&self, now_us: u64, receiver: ExecutorIndex) -> Heartbeat {
        let peer = &self.peers[receiver];
        let extension = HeartbeatExtension {
            build_wait_ms: self.local.build_wait_ms,
            retention_watermark: self.watermarks.synced_slot,
            stop: self.create_stop_status(),
            candidate_digest: self.epochs.candidate_digest,
            proposal: self.epochs.proposal,
            endorsement: self.create_endorsement(&peer.heartbeat),
            is_forced: self.is_forced(now_us),
            pin_report: self.pin_report,
        };
        Heartbeat {
            phase: self.phase,
            clock: ClockSample {
                sent_us: now_us,
                wall_offset_us: self.local.wall_offset_us,
                echo: peer.clock.get_echo(),
            },
            newest_slot: self.get_votable_slot().unwrap_or(0),
            incomplete_slots: self.get_incomplete_slots(),
            backlog_us: self.local.backlog_us,
            disk_backlog_us: self.local.disk_backlog_us,
            ledger_backlog_us: self.local.ledger_backlog_us,
            can_submit: self.local.is_ledger_reachable
                && self.view.is_clock_bounded
                && !self.local.is_stopped
                && now_us < self.view.lease_end_us,
            health: self.health,
            suspected: self.view.suspected,
            silent: self.silent,
            stopped: self.get_stopped_executors(),
            epoch: self.create_epoch_status(),
            ledger_id: self.local.ledger_id,
            extension: (extension != HeartbeatExtension::default()).then_some(extension),
        }
    }

    fn update_view(&mut self, now_us: u64) {
        for peer in self.cluster.peers.iter() {
            let round_trip_us = 2 * self.cluster.get_delay_us(self.cluster.get_own_index(), peer);
            self.peers[peer].update_excess(now_us, round_trip_us, self.cluster.settings.suspicion_timeout_us);
        }
        let timeout_us = self.cluster.settings.suspicion_timeout_us;
        self.silent = self.cluster.peers.filter(|peer| !self.peers[peer].is_heard_within(now_us, timeout_us));
        let (settings, all_peers, peers) = (&self.cluster.settings, self.cluster.peers, &self.peers);
        let reached = (all_peers - self.silent).filter(|peer| peers[peer].is_active());
        let unmeasured = all_peers.filter(|peer| {
            now_us < peers[peer].heartbeat_due_us && peers[peer].has_old_heartbeat(settings.suspicion_timeout_us)
        });
        let inactive = (all_peers - reached) | unmeasured;
        let get_round_trip_us = |peer: ExecutorIndex| 2 * settings.peer_delays_us[settings.own_index][peer];
        let get_excess_us = |peer: ExecutorIndex| peers[peer].excess_us;
        // Under a load that slows a whole quorum, suspicion would only move the work and spoil votes.
        let mut excesses_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> =
            (all_peers - inactive).iter().map(get_excess_us).collect();
        excesses_us.sort_unstable();
        let common_excess_us = excesses_us.get(self.cluster.get_quorum_size() - 2).copied().unwrap_or(0);
        let find_slow =
            |base_us: u64| all_peers.filter(|peer| get_excess_us(peer) > base_us + settings.suspicion_timeout_us);
        let get_cpu_backlog_us = |peer: ExecutorIndex| {
            peers[peer].heartbeat.backlog_us.saturating_sub(peers[peer].heartbeat.disk_backlog_us)
        };
        let own_backlog = (settings.own_index, self.local.backlog_us - self.local.disk_backlog_us);
        let backlogs = (all_peers - inactive).iter().map(|peer| (peer, get_cpu_backlog_us(peer))).chain([own_backlog]);
        let is_loaded = self.load.update_load(now_us, backlogs);
        let suspected = inactive | find_slow(common_excess_us + if is_loaded { view::LOAD_MARGIN_US } else { 0 });
        let max_backlog_us = (all_peers - suspected).iter().map(get_cpu_backlog_us).max().unwrap_or(0);
        let (newest_slot, slot_arrived_us) = self.newest_slot;
        let is_lagging = |peer: ExecutorIndex| {
            let due_us = slot_arrived_us + get_round_trip_us(peer) + settings.suspicion_timeout_us;
            peers[peer].heartbeat.newest_slot + u64::from(peers[peer].heartbeat_us < due_us) < newest_slot
        };
        // The round trip to a peer that does not hear this executor is that of the last heartbeat that it heard.
        let listeners =
            (all_peers - inactive).filter(|peer| !peers[peer].heartbeat.silent.contains(settings.own_index));
        let compute_quorum_excess_us = |measure_us: fn(&PeerClock) -> u64| {
            let get_reply_time_us = |peer: ExecutorIndex| {
                measure_us(&peers[peer].clock).max(get_round_trip_us(peer)) + peers[peer].heartbeat.backlog_us
            };
            let mut reply_times_us: SmallVec<[(u64, ExecutorIndex); MAX_EXECUTOR_COUNT]> =
                listeners.iter().map(|peer| (get_reply_time_us(peer), peer)).collect();
            reply_times_us.sort_unstable();
            let quorum_reply = reply_times_us.get(self.cluster.get_quorum_size() - 2);
            quorum_reply.map_or(0, |&(time_us, peer)| (time_us - get_round_trip_us(peer)) / 1000 * 1000)
        };
        let own_offset_us = self.local.wall_offset_us;
        let bounds_us =
            self.clock.update_bounds_us(&self.cluster, peers.each_ref().map(|peer| &peer.clock), own_offset_us);
        let earliest_offset_us = bounds_us.map_or(own_offset_us, |(earliest_us, _)| earliest_us);
        let clock_offset_us = self.clock.offset_us.unwrap_or(own_offset_us);
        self.view = View {
            inactive,
            overdue: all_peers.filter(|peer| !peers[peer].is_heard_within(now_us, settings.suspicion_timeout_us / 2)),
            slow: find_slow(0),
            delayed: inactive | find_slow(common_excess_us),
            suspected,
            load_backlog_us: is_loaded.then_some(max_backlog_us / 1000 * 1000),
            cpu_backlogs_us: std::array::from_fn(|index| {
                (if index == own_backlog.0 { own_backlog.1 } else { get_cpu_backlog_us(index) }) / 1000 * 1000
            }),
            confirmed_suspects: suspected
                .filter(|peer| view::is_suspicion_confirmed(&self.cluster, peers, inactive, peer)),
            lagging: all_peers.filter(is_lagging),
            missing_slot: Some(self.find_held_slot(all_peers - inactive, self.cluster.get_quorum_size()))
                .filter(|&slot| slot > newest_slot),
            unable_to_submit: inactive | all_peers.filter(|peer| !peers[peer].heartbeat.can_submit),
            stopped: self.stops.stopped_peers,
            silent_at: peers.each_ref().map(|peer| peer.heartbeat.silent),
            suspected_at: peers.each_ref().map(|peer| peer.heartbeat.suspected),
            quorum_excess_us: compute_quorum_excess_us(|clock| clock.round_trip_us.unwrap_or(0)),
            sync_time_us: self.sync_peak.update_peak(now_us, self.local.disk_backlog_us) / 1000 * 1000,
            is_quorum_distant: compute_quorum_excess_us(|clock| {
                clock.outbound_us + clock.overdue_us + clock.inbound_us.min(clock.outbound_us)
            }) > settings.suspicion_timeout_us,
            link_excess_us: peers.each_ref().map(|peer| peer.link_excess_us / 1000 * 1000),
            suspect_delays_us: std::array::from_fn(|peer| {
                if (find_slow(0) - inactive).contains(peer) { peers[peer].vote_delay_us / 1000 * 1000 } else { 0 }
            }),
            retention_watermark: self.persistent_state.retention_watermark,
            verified_slot: self.persistent_state.coverage.verified.slot,
            member_watermarks: self.list_member_watermarks(),
            clock_offset_us,
            timestamp_offset_us: own_offset_us.max(earliest_offset_us).min(clock_offset_us),
            earliest_offset_us: earliest_offset_us.min(clock_offset_us),
            is_clock_bounded: bounds_us.is_some(),
            has_cluster_time: self.clock.offset_us.is_some(),
            is_majority_stopped: self.is_majority_stopped(inactive),
            acknowledged_stop: self.find_acknowledged_stop(now_us, reached),
            final_stop: self.find_final_stop(),
            epoch_number: self.persistent_state.epochs.current.record.number,
            members: self.get_members(),
            synced_members: self.find_synced_members(),
            is_fenced: self.local.newest_slot > Some(newest_slot + MAX_FEED_LAG_SLOTS),
            fence_end_us: self.find_fence_end_us(),
            working_disks: (all_peers - self.silent)
                .filter(|peer| peers[peer].heartbeat.phase.has_data() && now_us >= peers[peer].disk_stalled_until_us),
            lease_end_us: self.send_lease.find_end_us(self.cluster.get_quorum_size()),
        };
    }

    /// Returns the slot that a request without a pin should get, and the accounts that no quorum has of it.
    pub fn choose_pin(&self) -> (Slot, PinGaps) {
        let mut newest_slots = self.peers.each_ref().map(|peer| peer.heartbeat.newest_slot);
        newest_slots[self.cluster.get_own_index()] = self.get_votable_slot().unwrap_or(0);
        let mut incomplete_slots = self.peers.each_ref().map(|peer| peer.heartbeat.incomplete_slots);
        incomplete_slots[self.cluster.get_own_index()] = self.get_incomplete_slots();
        let has_old_heartbeat =
            |index: ExecutorIndex| self.peers[index].has_old_heartbeat(self.cluster.settings.suspicion_timeout_us);
        let outdated = self.cluster.peers.filter(has_old_heartbeat);
        view::choose_pin(
            &self.cluster,
            self.view.inactive | outdated,
            (self.cluster.peers - self.silent - outdated).filter(|peer| !self.peers[peer].is_active()),
            &newest_slots,
            &incomplete_slots,
        )
    }

    /// Returns the newest slot that two active peers have, so that one wrong feed cannot make every pin stale.
    pub fn find_peer_slot(&self) -> Slot {
        self.find_held_slot(self.cluster.peers - self.view.inactive, 2)
    }

    /// Returns the newest slot that `holder_count` of `peers` have, or zero.
    fn find_held_slot(&self, peers: ExecutorSet, holder_count: usize) -> Slot {
        let mut slots: SmallVec<[Slot; MAX_EXECUTOR_COUNT]> =
            peers.iter().map(|peer| self.peers[peer].heartbeat.newest_slot).collect();
        slots.sort_unstable();
        slots.into_iter().nth_back(holder_count - 1).unwrap_or(0)
    }

    pub fn get_peer_status(&self, index: ExecutorIndex) -> PeerStatus {
        let peer = &self.peers[index];
        let wall_offset_us = peer.clock.estimate_wall_offset_us();
        PeerStatus {
            is_silent: self.silent.contains(index),
            heartbeat: peer.heartbeat,
            round_trip_us: peer.clock.round_trip_us,
            clock_offset_us: wall_offset_us.map(|offset_us| offset_us.saturating_sub(self.view.clock_offset_us)),
        }
    }
}
