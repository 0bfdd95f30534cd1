//! The executor-wide state machine: heartbeats, suspicion, cluster time, durable progress and recovery.
//!
//! The driver passes input to the `handle_*` methods, calls [`MembershipTracker::advance_state`] by
//! [`MembershipTracker::get_next_timeout_us`], and after each call carries out the effects, in order.

mod clock;
mod fee_payers;
mod inherited_damage;
mod majority_watermark;
mod recovery;
mod recovery_wait;
mod refusal_copies;
mod rescan;
mod second_quorum;
mod send_lease;
mod stop;
mod view;

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

pub use clock::CLOCK_TOLERANCE_US;
use quorate_rules::{FeePayerLists, FeePayerReport, FeePayerTable, Incarnation, Incarnations, LogSequence};
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{
    CatchUpRequest, CatchUpScope, Checkpoint, ClockSample, Cluster, HealthReport, Heartbeat, HeartbeatExtension,
    LogPosition, Membership, PersistentState, Phase, StorePosition, View,
};
pub use recovery_wait::RecoveryWait;
pub use send_lease::MAX_LEASE_US;
use smallvec::SmallVec;
pub use view::PeerStatus;

use self::clock::{BackwardSteps, PeerClock};
use self::inherited_damage::UnloggedDamage;
use self::recovery::Recovery;
use self::refusal_copies::RefusalCopies;
use self::second_quorum::SecondQuorum;
use self::send_lease::SendLease;
use self::view::Peer;

const HEARTBEAT_INTERVAL_US: u64 = 10_000;
const PROGRESS_INTERVAL_US: u64 = 100_000;
/// A peer's clock is left out after this much silence, if a quorum of clocks remains.
const CLOCK_EXPIRY_US: u64 = 10_000_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Pass this to every shard before any further message, and put its incarnations on every further packet.
    SetMembership(Membership),
    SendHeartbeat {
        peer: ExecutorIndex,
        heartbeat: Heartbeat,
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
        progress: Box<PersistentState>,
    },
    /// Copy the peer's state, then call [`MembershipTracker::handle_catch_up_result`].
    FetchState {
        peer: ExecutorIndex,
        request: CatchUpRequest,
    },
    /// Pass an empty block of `followed_slot` to every shard, then every later block.
    StartBlockScan {
        followed_slot: Slot,
    },
    /// Search these blocks for a landing that the store lacks, then call [`MembershipTracker::handle_rescan_result`].
    RescanBlocks {
        slots: RangeInclusive<Slot>,
    },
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
    /// The first bytes of the ledger's genesis hash, or zero while that is unknown.
    pub ledger_id: u32,
    /// See [`Heartbeat::incomplete_slots`].
    pub incomplete_slots: u8,
    /// The lowest followed slot among the shards, whose outcomes through it are appended to the log.
    pub followed_slot: Slot,
    /// Whether the shards are activated, and so every imported outcome is synced.
    pub is_activated: bool,
    pub is_ledger_reachable: bool,
    pub is_stopped: bool,
    /// How long work currently waits for a core or a sync.
    pub backlog_us: u64,
    /// The part of `backlog_us` that is spent waiting for a sync.
    pub disk_backlog_us: u64,
    /// See [`LedgerDelay::get_backlog_us`](quorate_wire::LedgerDelay::get_backlog_us).
    pub ledger_backlog_us: u64,
    /// The number of outcomes in the store, synced or not.
    pub stored_count: u64,
    /// The number of outcomes that the store has synced.
    pub outcome_count: u64,
    /// At least the highest slot in which one of them landed.
    pub highest_outcome_slot: Slot,
    /// No outcome from this sequence number on is a refusal.
    pub refusal_end: u64,
}

pub struct MembershipTracker {
    cluster: Arc<Cluster>,
    phase: Phase,
    incarnation: Option<Incarnation>,
    progress: PersistentState,
    recovery: Recovery,
    unlogged_damage: Option<UnloggedDamage>,
    local: LocalStatus,
    health: HealthReport,
    fee_payer_lists: FeePayerLists,
    next_fee_payer_report_us: u64,
    /// The table of the newest progress record.
    appended_fee_payers: FeePayerTable,
    /// The record whose sync the next fee payer report waits for.
    fee_payer_sequence: LogSequence,
    peers: [Peer; MAX_EXECUTOR_COUNT],
    silent: ExecutorSet,
    /// The peers with an emergency stop. A peer's silence or restart does not remove it.
    stopped_peers: ExecutorSet,
    /// The executors that each peer has reported as stopped.
    relayed_stops: [ExecutorSet; MAX_EXECUTOR_COUNT],
    /// The heartbeats from this time on have the present state of this executor's stop.
    stop_changed_us: u64,
    send_lease: SendLease,
    second_quorum: SecondQuorum,
    view: View,
    /// The last bounded value of cluster time minus the monotonic clock.
    clock_offset_us: Option<i64>,
    backward_steps: BackwardSteps,
    pending_watermark: Option<majority_watermark::PendingWatermark>,
    sync_peak: view::RecentPeak,
    effects: VecDeque<Effect>,
    appended_sequence: LogSequence,
    /// The incarnations of the newest progress record.
    appended_incarnations: Incarnations,
    synced_sequence: LogSequence,
    next_heartbeat_us: u64,
    next_progress_us: u64,
    refusal_copies: RefusalCopies,
    /// The newest slot on the state feed, and when it arrived.
    newest_slot: (Slot, u64),
}

fn create_membership(cluster: &Cluster, state: &PersistentState) -> Membership {
    Membership { incarnations: state.incarnations, members: cluster.members, is_synced: true, ..Membership::default() }
}

impl MembershipTracker {
    /// `progress` is the newest on the disk, and `initial_outcome_count` the store's length before the log's replay.
    pub fn new(cluster: Arc<Cluster>, mut progress: PersistentState, initial_outcome_count: u64, nonce: u64) -> Self {
        // This disk was once complete, and was then declared old. Every peer's reply is safe for such a disk too, and a
        // peer that has seen more of its log says so again.
        if !progress.is_complete && progress.log_position != LogPosition::default() {
            (progress.is_complete, progress.is_possibly_old) = (true, true);
        }
        let membership = create_membership(&cluster, &progress);
        Self {
            silent: cluster.peers,
            stopped_peers: ExecutorSet::EMPTY,
            relayed_stops: Default::default(),
            stop_changed_us: 0,
            send_lease: SendLease::default(),
            second_quorum: SecondQuorum::default(),
            view: View::default(),
            cluster,
            phase: Phase::Starting,
            incarnation: None,
            effects: [Effect::SetMembership(membership)].into(),
            newest_slot: (0, 0),
            refusal_copies: RefusalCopies::new(&progress),
            appended_incarnations: progress.incarnations,
            appended_fee_payers: progress.fee_payers.clone(),
            fee_payer_sequence: 0,
            progress,
            recovery: Recovery { nonce, initial_outcome_count, ..Recovery::default() },
            unlogged_damage: None,
            local: LocalStatus::default(),
            health: HealthReport::default(),
            fee_payer_lists: FeePayerLists::default(),
            next_fee_payer_report_us: 0,
            peers: Default::default(),
            clock_offset_us: None,
            backward_steps: BackwardSteps::default(),
            pending_watermark: None,
            sync_peak: view::RecentPeak::default(),
            appended_sequence: 0,
            synced_sequence: 0,
            next_heartbeat_us: 0,
            next_progress_us: 0,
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
        &self.progress
    }

    /// Sets the report that heartbeats carry from now on.
    pub fn set_health_report(&mut self, report: HealthReport) {
        self.health = report;
    }

    /// Handles a packet's header. Returns false if the sender is superseded; the driver then drops the packet.
    pub fn handle_packet(&mut self, now_us: u64, sender: ExecutorIndex, incarnations: &Incarnations) -> bool {
        self.merge_incarnations(incarnations);
        let is_current = self.progress.incarnations.is_current(sender, incarnations.0[sender]);
        if is_current {
            if self.silent.contains(sender) {
                self.peers[sender].heartbeat_due_us = now_us + 2 * HEARTBEAT_INTERVAL_US;
            }
            self.peers[sender].heard_us = Some(now_us);
            self.peers[sender].has_same_incarnations = *incarnations == self.progress.incarnations;
            self.peers[sender].knows_own_incarnation =
                self.incarnation == Some(incarnations.0[self.cluster.get_own_index()]);
        }
        is_current
    }

    fn merge_incarnations(&mut self, incarnations: &Incarnations) {
        self.check_known_incarnation(incarnations.0[self.cluster.get_own_index()]);
        let superseded = self.progress.incarnations.merge(incarnations);
        if superseded.is_empty() {
            return;
        }
        let own_index = self.cluster.get_own_index();
        if self.incarnation.is_some_and(|own| own < self.progress.incarnations.0[own_index]) {
            self.incarnation = None;
            self.phase = Phase::Starting;
            if self.recovery.completion_sequence.is_some() {
                self.recovery.completion_sequence = Some(LogSequence::MAX);
                return self.effects.push_front(Effect::Exit);
            }
        }
        self.peers.iter_mut().for_each(|peer| peer.has_same_incarnations = false);
        (superseded & self.cluster.peers).iter().for_each(|peer| self.peers[peer] = Peer::default());
        self.effects.push_back(Effect::SetMembership(create_membership(&self.cluster, &self.progress)));
    }

    /// Handles a heartbeat from a packet that [`MembershipTracker::handle_packet`] accepted.
    pub fn handle_heartbeat(&mut self, now_us: u64, sender: ExecutorIndex, heartbeat: &Heartbeat) {
        self.recovery.record_heartbeat(sender, heartbeat);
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
            self.record_grant(sender, heartbeat, echo.map(|(echoed_us, _)| echoed_us));
            self.record_unvoted_landing(sender, heartbeat.get_extension().unvoted_landing);
        }
        let incarnation = self.progress.incarnations.0[sender];
        if heartbeat.phase == Phase::Active {
            let seen_position = &mut self.progress.seen_positions[sender];
            *seen_position = LogPosition { incarnation, sequence: heartbeat.log_sequence }.max(*seen_position);
            self.peers[sender].recovered_outcome_count.get_or_insert(heartbeat.outcome_count);
        }
        if heartbeat.phase != Phase::Starting && self.phase == Phase::Active {
            let position = StorePosition { incarnation, outcome_count: heartbeat.outcome_count };
            self.peers[sender].next_copy_position.get_or_insert((position, heartbeat.highest_outcome_slot));
        }
        if let Some(seen_position) = heartbeat.seen_position {
            self.check_seen_position(seen_position);
        }
    }

    /// Reports that every [`Effect::AppendPersistentState`] through `sequence` is durable.
    pub fn handle_synced(&mut self, sequence: LogSequence) {
        self.synced_sequence = sequence;
    }

    /// Reports that the outcome store has synced `count` outcomes.
    pub fn raise_outcome_count(&mut self, count: u64) {
        self.progress.outcome_count = self.progress.outcome_count.max(count);
    }

    /// Returns what the store will hold after its next sync. The shards have followed the blocks through `scanned_slot`.
    pub fn create_checkpoint(&self, scanned_slot: Slot) -> Checkpoint {
        let PersistentState { followed_slot, copy_positions, .. } = self.progress;
        Checkpoint { followed_slot, scanned_slot: scanned_slot.max(self.get_scanned_slot()), copy_positions }
    }

    /// Reports that the store has synced since `checkpoint` was created.
    pub fn set_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.progress.checkpoint = Some(checkpoint);
    }

    /// See [`PersistentState::uncompared_start`].
    pub fn set_uncompared_start(&mut self, start: Checkpoint) {
        self.progress.uncompared_start = Some(start);
    }

    /// See [`PersistentState::incomplete_sequences`].
    pub fn set_incomplete_sequences(&mut self, sequences: Option<Range<u64>>) {
        self.progress.incomplete_sequences = sequences;
    }

    fn get_scanned_slot(&self) -> Slot {
        self.progress.checkpoint.map_or(0, |checkpoint| checkpoint.scanned_slot)
    }

    /// Raises the retention watermark. The driver drops outcomes below it only after a later progress record is synced, and
    /// every shard has the new view.
    pub fn raise_retention_watermark(&mut self, slot: Slot) {
        self.progress.retention_watermark = self.progress.retention_watermark.max(slot);
        self.view.retention_watermark = self.progress.retention_watermark;
    }

    /// Appends the present progress to the log, and returns its sequence.
    pub fn append_persistent_state(&mut self) -> LogSequence {
        self.appended_sequence += 1;
        self.appended_incarnations = self.progress.incarnations;
        self.appended_fee_payers.clone_from(&self.progress.fee_payers);
        // Heartbeats report the synced sequence, so every record from the end of recovery on must hold its own.
        if self.recovery.completion_sequence.is_some() {
            self.progress.log_position.sequence = self.appended_sequence;
        }
        let mut progress = Box::new(self.progress.clone());
        if let Some(damage) = &self.unlogged_damage {
            damage.rewind_progress(&mut progress);
        }
        self.effects.push_back(Effect::AppendPersistentState { sequence: self.appended_sequence, progress });
        self.appended_sequence
    }

    /// Updates the view and the recovery, and sends heartbeats if they are due.
    pub fn advance_state(&mut self, now_us: u64, local: &LocalStatus) {
        if std::mem::replace(&mut self.local, *local).is_stopped != local.is_stopped {
            self.stop_changed_us = now_us;
        }
        self.raise_outcome_count(local.outcome_count);
        // The block scanner passes over a landing that is in the store, where an import may have put it without a sync.
        if local.is_activated {
            self.progress.followed_slot = self.progress.followed_slot.max(local.followed_slot);
        }
        if let Some(slot) = local.newest_slot.filter(|&slot| slot != self.newest_slot.0) {
            self.newest_slot = (slot, now_us);
        }
        self.update_view(now_us);
        if self.phase != Phase::Active {
            self.advance_recovery(now_us);
        } else if now_us >= self.next_progress_us && self.synced_sequence == self.appended_sequence {
            self.next_progress_us = now_us + PROGRESS_INTERVAL_US;
            self.copy_refusals(now_us);
            self.adopt_majority_watermark(now_us);
            for (index, peer) in self.peers.iter_mut().enumerate() {
                let is_covered = |&mut (position, slot): &mut _| {
                    slot <= self.progress.followed_slot && self.refusal_copies.covers_position(index, &position)
                };
                if let Some((position, _)) = peer.next_copy_position.take_if(is_covered) {
                    self.progress.copy_positions[index] = position;
                }
            }
            self.append_persistent_state();
        }
        if now_us >= self.next_heartbeat_us {
            self.next_heartbeat_us = now_us + HEARTBEAT_INTERVAL_US;
            self.record_grants(now_us);
            self.ensure_stop_id();
            self.advance_fee_payers(now_us);
            for peer in self.cluster.peers.iter() {
                self.effects.push_back(Effect::SendHeartbeat { peer, heartbeat: self.create_heartbeat(now_us, peer) });
            }
        }
    }

    fn create_heartbeat(&self, now_us: u64, receiver: ExecutorIndex) -> Heartbeat {
        let peer = &self.peers[receiver];
        let extension = HeartbeatExtension {
            retention_watermark: self.progress.retention_watermark,
            is_disk_incomplete: !self.progress.is_complete,
            stop_id: self.progress.stop_ids[self.cluster.get_own_index()].filter(|_| self.local.is_stopped),
            unvoted_landing: self.second_quorum.own_landing,
        };
        Heartbeat {
            phase: self.phase,
            clock: ClockSample {
                sent_us: now_us,
                wall_offset_us: self.local.wall_offset_us,
                echo: peer.clock.get_echo(),
            },
            newest_slot: self.local.newest_slot.unwrap_or(0),
            incomplete_slots: self.local.incomplete_slots,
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
            log_sequence: self.synced_sequence.min(self.progress.log_position.sequence),
            seen_position: (!peer.is_active() || self.silent.contains(receiver))
                .then_some(self.progress.seen_positions[receiver]),
            outcome_count: self.local.outcome_count,
            highest_outcome_slot: self.local.highest_outcome_slot,
            refusal_end: if self.local.is_activated { self.local.refusal_end } else { u64::MAX },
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
        self.update_second_quorum();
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
        let suspected = inactive | find_slow(common_excess_us);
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
        let (clocks, own_clock) = (peers.each_ref().map(|peer| &peer.clock), (settings.own_index, own_offset_us));
        let steps_us = self.backward_steps.update_steps(clocks, own_clock, self.cluster.get_quorum_size());
        let find_bounds_us = |contributors: ExecutorSet| {
            let get_bounds_us =
                |peer: ExecutorIndex| Some((peer, clocks[peer].bound_wall_offset_us(get_round_trip_us(peer))?));
            let own_bounds_us = (settings.own_index, (own_offset_us, own_offset_us));
            let bounds_us = contributors.iter().filter_map(get_bounds_us).chain([own_bounds_us]).map(
                |(index, (low_us, high_us))| {
                    (low_us.saturating_add(steps_us[index]), high_us.saturating_add(steps_us[index]))
                },
            );
            clock::find_cluster_bounds_us(bounds_us, self.clock_offset_us, self.cluster.get_quorum_size())
        };
        let recent = all_peers.filter(|peer| peers[peer].is_heard_within(now_us, CLOCK_EXPIRY_US));
        let bounds_us = find_bounds_us(recent).or_else(|| find_bounds_us(all_peers));
        let earliest_offset_us = bounds_us.map_or(own_offset_us, |(earliest_us, _)| earliest_us);
        self.clock_offset_us = bounds_us.map(|(_, latest_us)| latest_us).or(self.clock_offset_us);
        let clock_offset_us = self.clock_offset_us.unwrap_or(own_offset_us);
        self.view = View {
            inactive,
            overdue: all_peers.filter(|peer| !peers[peer].is_heard_within(now_us, settings.suspicion_timeout_us / 2)),
            slow: find_slow(0),
            suspected,
            confirmed_suspects: suspected
                .filter(|peer| view::is_suspicion_confirmed(&self.cluster, peers, inactive, peer)),
            lagging: all_peers.filter(is_lagging),
            missing_slot: Some(self.find_held_slot(all_peers - inactive, self.cluster.get_quorum_size()))
                .filter(|&slot| slot > newest_slot),
            unable_to_submit: inactive | all_peers.filter(|peer| !peers[peer].heartbeat.can_submit),
            stopped: self.stopped_peers,
            silent_at: peers.each_ref().map(|peer| peer.heartbeat.silent),
            suspected_at: peers.each_ref().map(|peer| peer.heartbeat.suspected),
            quorum_excess_us: compute_quorum_excess_us(|clock| clock.round_trip_us.unwrap_or(0)),
            sync_time_us: self.sync_peak.update_peak(now_us, self.local.disk_backlog_us) / 1000 * 1000,
            is_quorum_distant: compute_quorum_excess_us(|clock| {
                clock.outbound_us + clock.inbound_us.min(clock.outbound_us)
            }) > settings.suspicion_timeout_us,
            link_excess_us: peers.each_ref().map(|peer| peer.link_excess_us / 1000 * 1000),
            suspect_delays_us: std::array::from_fn(|peer| {
                if (find_slow(0) - inactive).contains(peer) { peers[peer].vote_delay_us / 1000 * 1000 } else { 0 }
            }),
            retention_watermark: self.progress.retention_watermark,
            clock_offset_us,
            timestamp_offset_us: own_offset_us.max(earliest_offset_us).min(clock_offset_us),
            earliest_offset_us: earliest_offset_us.min(clock_offset_us),
            is_clock_bounded: bounds_us.is_some(),
            has_cluster_time: self.clock_offset_us.is_some(),
            is_majority_stopped: self.is_majority_stopped(inactive),
            acknowledged_stop: self.find_acknowledged_stop(now_us, reached),
            may_be_temporary_disk: self.may_be_temporary_disk(),
            working_disks: (all_peers - self.silent).filter(|peer| {
                CatchUpScope::Outcomes.permits_source(peers[peer].heartbeat.phase)
                    && now_us >= peers[peer].disk_stalled_until_us
            }),
            lease_end_us: self.find_lease_end_us(),
            has_second_quorum: self.second_quorum.is_detected,
        };
    }

    /// Returns the slot that a request without a pin should get.
    pub fn choose_pin_slot(&self) -> Slot {
        let mut newest_slots = self.peers.each_ref().map(|peer| peer.heartbeat.newest_slot);
        newest_slots[self.cluster.get_own_index()] = self.local.newest_slot.unwrap_or(0);
        let mut incomplete_slots = self.peers.each_ref().map(|peer| peer.heartbeat.incomplete_slots);
        incomplete_slots[self.cluster.get_own_index()] = self.local.incomplete_slots;
        let has_old_heartbeat =
            |index: ExecutorIndex| self.peers[index].has_old_heartbeat(self.cluster.settings.suspicion_timeout_us);
        let outdated = self.cluster.peers.filter(has_old_heartbeat);
        view::choose_pin_slot(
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
        let compared = self.refusal_copies.get_positions()[index];
        let is_current = compared.incarnation == self.progress.incarnations.0[index]
            && peer.recovered_outcome_count.is_some_and(|count| count <= compared.outcome_count);
        PeerStatus {
            compared_outcome_count: if is_current { compared.outcome_count } else { 0 },
            is_silent: self.silent.contains(index),
            heartbeat: peer.heartbeat,
            round_trip_us: peer.clock.round_trip_us,
            clock_offset_us: wall_offset_us.map(|offset_us| offset_us.saturating_sub(self.view.clock_offset_us)),
        }
    }
}
