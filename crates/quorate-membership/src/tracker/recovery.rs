//! Recovery. A disk can be old without looking old, so every start is one.

use quorate_rules::{Incarnation, LogSequence};
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{
    CatchUpReply, CatchUpRequest, CatchUpScope, Heartbeat, LogPosition, MAX_START_COUNT, PersistentState, Phase,
    StorePosition,
};

use super::rescan::Rescan;
use super::{Effect, MembershipTracker, RecoveryWait};

/// The pause before a failed copy from a peer is tried again.
const FETCH_RETRY_US: u64 = 100_000;
/// How long heartbeats are awaited before recovery concludes that too few peers are active.
const DISCOVERY_MARGIN_US: u64 = 100_000;
/// The other copies stop waiting for the bulk once it has added no outcome for this long. Each expiry doubles the timeout,
/// because a narrow link or a slow disk at this executor would make every source look stalled.
const BULK_TIMEOUT_US: u64 = 500_000;
const MAX_BULK_DOUBLING_COUNT: u32 = 5;
/// A page of outcomes has eight times the bytes of a page of keys. The bulk gets twice that ratio of the time.
const BULK_PAGE_TIME_FACTOR: u64 = 16;
/// Until a page of keys has arrived, nothing shows that another source would be faster.
const UNKNOWN_PAGE_TIME_US: u64 = 3_000_000;
/// A cold start begins if the normal rule depends on a source whose copies have failed for this long.
const SOURCE_TIMEOUT_US: u64 = 3_000_000;
/// A slot that is further ahead of the ledger nodes of a whole quorum is not from their ledger. It is an hour on Solana.
const MAX_NODE_LAG_SLOTS: Slot = 9_000;
/// TCP, TLS and the request take one round trip each.
const SETUP_ROUND_TRIP_COUNT: u64 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Source {
    is_copying: bool,
    /// The peer's newest slot when the copy began.
    newest_slot: Slot,
    retry_us: u64,
    /// When the first copy since the last reply or the last progress began.
    first_attempt_us: Option<u64>,
    /// The last copy has failed.
    has_failed: bool,
    /// The number of pages of keys that have arrived, and the sum of their transfer times.
    key_pages: (u64, u64),
    pub reply: Option<CatchUpReply>,
}

/// The copy that sends every outcome, and for which the lists of keys wait.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bulk {
    source: ExecutorIndex,
    /// It counts as stalled from this time on, unless the store grows.
    expiry_us: u64,
    /// When it began, the store last grew, or the last page of keys arrived.
    progress_us: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Recovery {
    pub nonce: u64,
    /// The length of the outcome store before this process wrote to it.
    pub initial_outcome_count: u64,
    /// The ledger of each peer from which a heartbeat, and so its incarnations, has arrived since the start.
    pub ledger_ids: [Option<u32>; MAX_EXECUTOR_COUNT],
    /// The peers whose newest heartbeat reports an incomplete disk.
    pub incomplete_peers: ExecutorSet,
    pub wait: Option<RecoveryWait>,
    /// See [`MembershipTracker::mark_disk_moved`].
    pub has_disk_moved: bool,
    /// See [`MembershipTracker::mark_store_unverified`].
    pub is_store_unverified: bool,
    /// The log sequence that holds the chosen incarnation, and the time of the choice.
    pub incarnation_record: Option<(LogSequence, u64)>,
    pub sources: [Source; MAX_EXECUTOR_COUNT],
    /// The peers that have sent a part of their state, and so have synced an incarnation of this process.
    pub synced_peers: ExecutorSet,
    pub bulk: Option<Bulk>,
    pub expired_bulk_count: u32,
    /// The store's length at the previous step.
    pub stored_count: u64,
    /// Too few peers were active for the normal rule at some time, so the rule of a cold start applies as well.
    pub is_cold_start: bool,
    /// The newest slot of the first sources that sufficed for a cold start. A later source does not prolong the wait.
    pub cold_start_slot: Option<Slot>,
    /// The slot through which a cold start reads the blocks.
    pub end_slot: Option<Slot>,
    /// The newest slot on the state feed when the incarnation was chosen.
    pub feed_slot: Slot,
    /// The block scanner has started after this slot.
    pub scan_start_slot: Option<Slot>,
    pub rescan: Option<Rescan>,
    /// The log sequence that marks the recovery complete.
    pub completion_sequence: Option<LogSequence>,
}

impl Recovery {
    fn get_bulk_timeout_us(&self) -> u64 {
        BULK_TIMEOUT_US << self.expired_bulk_count.min(MAX_BULK_DOUBLING_COUNT)
    }

    fn extend_bulk(&mut self, now_us: u64) {
        let expiry_us = now_us + self.get_bulk_timeout_us();
        if let Some(bulk) = &mut self.bulk {
            (bulk.expiry_us, bulk.progress_us) = (bulk.expiry_us.max(expiry_us), now_us);
        }
    }

    /// Returns how long a page of outcomes may take on this executor's own link, judging by the fastest list of keys.
    fn estimate_page_time_us(&self) -> u64 {
        let mean_times_us = self.sources.iter().filter_map(|source| source.key_pages.1.checked_div(source.key_pages.0));
        let page_time_us = mean_times_us.min().map_or(UNKNOWN_PAGE_TIME_US, |time_us| BULK_PAGE_TIME_FACTOR * time_us);
        page_time_us.min(BULK_TIMEOUT_US << MAX_BULK_DOUBLING_COUNT)
    }

    pub fn record_heartbeat(&mut self, sender: ExecutorIndex, heartbeat: &Heartbeat) {
        self.ledger_ids[sender] = Some(heartbeat.ledger_id);
        self.incomplete_peers.remove(sender);
        if heartbeat.get_extension().is_disk_incomplete {
            self.incomplete_peers.insert(sender);
        }
    }
}

impl MembershipTracker {
    /// Appends the requester's incarnation, which must be synced before [`MembershipTracker::create_catch_up_reply`]. Returns
    /// the position of the first outcome to send, or `None` if this executor is no source.
    pub fn accept_catch_up(&mut self, request: &CatchUpRequest) -> Option<StorePosition> {
        self.merge_incarnations(&request.incarnations);
        let incarnation = self.incarnation.filter(|_| request.scope.permits_source(self.phase))?;
        // A requester may repeat a failing copy for hours, and the log of a recovering source is not truncated.
        if self.phase == Phase::Active || self.appended_incarnations != self.progress.incarnations {
            self.append_persistent_state();
        }
        Some(StorePosition { incarnation, outcome_count: self.progress.resolve_position(&request.position) })
    }

    /// The caller must check the reply's phase with [`CatchUpScope::permits_source`].
    pub fn create_catch_up_reply(&self, requester: ExecutorIndex) -> CatchUpReply {
        let (own_index, mut refusal_positions) = (self.cluster.get_own_index(), self.refusal_copies.get_positions());
        let incarnation = self.progress.incarnations.0[own_index];
        refusal_positions[own_index] = StorePosition { incarnation, outcome_count: self.local.outcome_count };
        CatchUpReply {
            incarnations: self.progress.incarnations,
            phase: self.phase,
            seen_position: self.progress.seen_positions[requester],
            followed_slot: self.progress.followed_slot,
            retention_watermark: self.progress.retention_watermark,
            refusal_positions,
            revoked_stop_ids: self.progress.revoked_stop_ids,
        }
    }

    /// Completes an [`Effect::FetchState`]. Before it passes a reply, the driver has synced the copied outcomes, and
    /// the shards have appended their closes of the copied intents.
    pub fn handle_catch_up_result(&mut self, now_us: u64, peer: ExecutorIndex, reply: Option<CatchUpReply>) {
        self.refusal_copies.handle_result(peer, reply.as_ref());
        if self.phase == Phase::Active {
            return;
        }
        self.recovery.bulk.take_if(|bulk| bulk.source == peer);
        let source = &mut self.recovery.sources[peer];
        *source = Source {
            is_copying: false,
            retry_us: now_us + FETCH_RETRY_US,
            first_attempt_us: source.first_attempt_us.filter(|_| reply.is_none()),
            has_failed: reply.is_none(),
            reply,
            ..*source
        };
        if let Some(reply) = reply {
            self.recovery.synced_peers.insert(peer);
            self.merge_incarnations(&reply.incarnations);
            self.check_seen_position(reply.seen_position);
            self.progress.retention_watermark = self.progress.retention_watermark.max(reply.retention_watermark);
        }
    }

    /// Reports that the first `outcome_count` outcomes of this store are synced, and include all of `peer` before
    /// `position`. The next copy starts there, also after a restart.
    pub fn handle_copy_position(&mut self, peer: ExecutorIndex, position: StorePosition, outcome_count: u64) {
        self.raise_outcome_count(outcome_count);
        self.recovery.synced_peers.insert(peer);
        if position > self.progress.copy_positions[peer] {
            self.progress.copy_positions[peer] = position;
            self.recovery.sources[peer].first_attempt_us = None;
        }
    }

    /// Reports that a copy from `peer` has waited `wait_us` for a page of keys.
    pub fn handle_key_page(&mut self, now_us: u64, peer: ExecutorIndex, wait_us: u64) {
        self.recovery.synced_peers.insert(peer);
        // The bulk has only a share of the link until the lists of keys wait for it.
        self.recovery.extend_bulk(now_us);
        let round_trip_us = 2 * self.cluster.get_delay_us(self.cluster.get_own_index(), peer);
        let (count, sum_us) = &mut self.recovery.sources[peer].key_pages;
        // TCP's slow start takes round trips on a wide link too, most of them before the first page.
        let latency_us = if *count == 0 { SETUP_ROUND_TRIP_COUNT * round_trip_us } else { round_trip_us / 2 };
        (*count, *sum_us) = (*count + 1, *sum_us + wait_us.saturating_sub(latency_us));
    }

    /// Returns whether a peer that is neither silent nor stalled is sending every outcome.
    pub fn is_copying_bulk(&self) -> bool {
        self.get_bulk_source().is_some()
    }

    pub fn get_bulk_source(&self) -> Option<ExecutorIndex> {
        self.recovery.bulk.map(|bulk| bulk.source).filter(|&source| !self.silent.contains(source))
    }

    /// Forgets the bulk if the store has stopped growing. Its copy goes on until the next one replaces it.
    fn expire_bulk(&mut self, now_us: u64) {
        let previous_count = std::mem::replace(&mut self.recovery.stored_count, self.local.stored_count);
        if previous_count < self.local.stored_count {
            self.recovery.extend_bulk(now_us);
        }
        let page_time_us = self.recovery.estimate_page_time_us();
        if self.recovery.bulk.take_if(|bulk| bulk.expiry_us.max(bulk.progress_us + page_time_us) <= now_us).is_some() {
            self.recovery.expired_bulk_count += 1;
        }
    }

    /// Reports that the data directory was copied or moved since its last recovery. It may be an old backup, or the
    /// original may be running, so a cold start needs every peer's reply.
    pub fn mark_disk_moved(&mut self) {
        self.recovery.has_disk_moved = true;
    }

    /// Reports that the store may lack outcomes that the progress claims. The recovery then compares all outcomes of its sources.
    pub fn mark_store_unverified(&mut self) {
        self.recovery.is_store_unverified = true;
        self.progress.copy_positions = Default::default();
    }

    /// Returns the peers whose outcomes an unverified store may still lack.
    pub fn get_uncopied_peers(&self) -> ExecutorSet {
        self.cluster.peers.filter(|peer| self.recovery.is_store_unverified && self.get_reply(peer).is_none())
    }

    /// Returns the slot after which a cold start counts as a long wait. Its log cannot be truncated, so it must not take
    /// every landing of the executors that serve meanwhile.
    pub fn get_last_logged_slot(&self) -> Slot {
        self.recovery.end_slot.map_or(Slot::MAX, |slot| slot + self.cluster.settings.lifetime_slots)
    }

    /// Returns whether the disk shows a sign of being stale, short of a proof.
    pub(super) fn is_disk_suspect(&self) -> bool {
        self.progress.has_unknown_landing || self.progress.is_possibly_old || self.recovery.has_disk_moved
    }

    /// Returns whether the retention may have dropped the outcome of a landing in `slot`.
    pub(super) fn may_have_dropped(&self, slot: Slot) -> bool {
        slot < self.get_retained_slot()
    }

    /// Returns the first slot whose landings the retention has all kept. It drops an outcome by its pin, which can be a whole
    /// lifetime older than the landing.
    pub(super) fn get_retained_slot(&self) -> Slot {
        let floor = self.progress.retention_watermark;
        if floor > 0 { floor + self.cluster.settings.lifetime_slots } else { 0 }
    }

    /// Marks the disk as possibly old if a peer knows a start of this executor, since the disk's last recovery, that the
    /// disk has not recorded. An incarnation is synced before it is announced, so that start ran on another disk. It may
    /// have voted, even if no peer that is heard has seen it active.
    pub(super) fn check_known_incarnation(&mut self, known: Incarnation) {
        let PersistentState { starts, log_position, is_possibly_old, .. } = &mut self.progress;
        let may_be_truncated = starts.len() == MAX_START_COUNT && known < starts[0].incarnation;
        *is_possibly_old |= self.recovery.completion_sequence.is_none()
            && known > log_position.incarnation
            && !may_be_truncated
            && starts.iter().all(|start| start.incarnation != known);
    }

    /// Reports an [`Event::UnknownLanding`](quorate_voting::Event::UnknownLanding).
    pub fn handle_unknown_landing(&mut self, slot: Slot) {
        let is_before_start = self.incarnation.is_some_and(|incarnation| slot <= incarnation.slot);
        if self.phase != Phase::Active
            && self.recovery.completion_sequence.is_none()
            && is_before_start
            && !self.may_have_dropped(slot)
            && !std::mem::replace(&mut self.progress.has_unknown_landing, true)
        {
            self.progress.suspect_sources = self.cluster.peers.filter(|peer| self.get_reply(peer).is_some());
            self.append_persistent_state();
        }
    }

    /// Marks the disk stale if a peer has seen more of this executor's log than the disk holds. One damaged frame can
    /// hide the newest progress record, and at the log's end it looks like a torn write. That loss counts as a gap.
    pub(super) fn check_seen_position(&mut self, seen_position: LogPosition) {
        let position = self.progress.log_position;
        if self.recovery.completion_sequence.is_some() || !self.progress.is_complete || seen_position <= position {
            return;
        }
        if seen_position > (LogPosition { sequence: position.sequence + 1, ..position }) {
            self.progress.is_complete = false;
            self.append_persistent_state();
            if self.phase == Phase::Recovering {
                self.phase = Phase::Rebuilding;
            }
        } else if !self.progress.has_unknown_landing || !self.progress.suspect_sources.is_empty() {
            (self.progress.has_unknown_landing, self.progress.suspect_sources) = (true, ExecutorSet::EMPTY);
            self.append_persistent_state();
        }
    }

    pub(super) fn advance_recovery(&mut self, now_us: u64) {
        self.recovery.wait = None;
        if let Some(sequence) = self.recovery.completion_sequence {
            if sequence <= self.synced_sequence {
                self.phase = Phase::Active;
                self.effects.push_back(Effect::Activate);
            }
            return;
        }
        let Some((incarnation, (sequence, chosen_us))) = self.incarnation.zip(self.recovery.incarnation_record) else {
            return self.choose_incarnation(now_us);
        };
        if sequence > self.synced_sequence {
            return;
        }
        if self.phase == Phase::Starting {
            self.phase = if self.progress.is_complete { Phase::Recovering } else { Phase::Rebuilding };
            self.progress.incarnations.0[self.cluster.get_own_index()] = incarnation;
            self.effects.push_back(Effect::SetMembership(super::create_membership(&self.cluster, &self.progress)));
        }
        let quorum_size = self.cluster.get_quorum_size();
        let replied = self.cluster.peers.filter(|peer| self.get_reply(peer).is_some());
        let active_replied =
            replied.filter(|peer| self.get_reply(peer).is_some_and(|reply| reply.phase == Phase::Active));
        let is_discovery_over = now_us >= chosen_us + self.cluster.max_round_trip_us + DISCOVERY_MARGIN_US;
        let is_failing = |Source { has_failed, first_attempt_us, .. }| {
            has_failed && first_attempt_us.is_some_and(|attempt_us| now_us >= attempt_us + SOURCE_TIMEOUT_US)
        };
        // An unverified store would otherwise have to copy such a peer again, under load.
        let is_worth_waiting = |peer: ExecutorIndex| {
            let source = self.recovery.sources[peer];
            (source.is_copying || self.peers[peer].is_active()) && !is_failing(source)
        };
        let has_copied_working_peers = (self.get_uncopied_peers() - self.silent).filter(is_worth_waiting).is_empty();
        if active_replied.len() >= quorum_size && has_copied_working_peers {
            let followed_slots = active_replied.iter().filter_map(|peer| Some(self.get_reply(peer)?.followed_slot));
            // This executor vouches for the blocks that it skips, so a whole quorum must have followed them.
            self.start_block_scan(followed_slots.min().unwrap_or(0).max(self.progress.followed_slot));
            if self.decide_stop(replied, is_discovery_over) {
                self.complete_recovery(incarnation);
            }
            return;
        }
        self.expire_bulk(now_us);
        let reachable = self.cluster.peers - self.silent;
        let active = reachable.filter(|peer| self.peers[peer].is_active());
        let failing = active.filter(|peer| is_failing(self.recovery.sources[peer]));
        if active.len() >= quorum_size {
            // Every active peer is asked, and the first replies suffice.
            self.fetch_state(now_us, active - active_replied);
        }
        // A failing source still counts as active below, so such a cold start needs as many replies as the normal rule.
        if (active - failing).len() < quorum_size && self.progress.is_complete && is_discovery_over {
            self.recovery.is_cold_start = true;
            let sources = active | reachable.filter(|peer| self.peers[peer].heartbeat.phase == Phase::Recovering);
            self.fetch_state(now_us, sources - replied);
        }
        let missing = self.cluster.peers - replied;
        self.recovery.wait = Some(match self.progress.is_complete {
            false if active.len() < quorum_size => RecoveryWait::ActivePeers { missing: self.cluster.peers - active },
            _ => RecoveryWait::Replies { missing, failing },
        });
        // A cold start goes on when others complete it first. The normal rule would need new copies, under load.
        if self.recovery.is_cold_start && self.progress.is_complete && replied.len() + 1 >= quorum_size {
            self.start_block_scan(self.progress.followed_slot);
            // Whatever this executor voted for before its start has then landed or expired.
            // The peers' slots count too, because this executor's own ledger node may have fallen behind its votes.
            let source_slot = replied.iter().map(|peer| self.recovery.sources[peer].newest_slot).fold(0, Slot::max);
            let source_slot = *self.recovery.cold_start_slot.get_or_insert(source_slot);
            let node_slot = source_slot.max(self.recovery.feed_slot);
            // The incarnation inherits the slot of every earlier one, which before version 4 could be another ledger's.
            let is_foreign = incarnation.slot > node_slot + MAX_NODE_LAG_SLOTS;
            let start_slot = if is_foreign { node_slot } else { incarnation.slot.max(source_slot) };
            let end_slot = start_slot + self.cluster.settings.lifetime_slots;
            self.recovery.end_slot = Some(end_slot);
            // A suspect disk calls for every reply that can be had. A rebuilding peer has none to give, but a quorum of
            // replies is needed even so: two such peers may be the other holders of a refusal that this disk lacks.
            // A source that explains an unknown landing by proving stale has already given what it had.
            let is_own_disk_old = self.progress.is_possibly_old || self.recovery.has_disk_moved;
            let copied = if is_own_disk_old { replied } else { replied | self.progress.suspect_sources };
            let awaited = match copied.len() < quorum_size {
                true => missing,
                false => missing - (reachable & self.recovery.incomplete_peers),
            };
            // A stall of this process also begins a cold start, so two replies suffice only while no quorum is active.
            let has_replies = active.len() < quorum_size || replied.len() >= quorum_size;
            // Two sources may be unverified too, and lack the same outcome. Only a working peer is worth the wait.
            let is_working = |peer: ExecutorIndex| {
                CatchUpScope::Outcomes.permits_source(self.peers[peer].heartbeat.phase)
                    && !is_failing(self.recovery.sources[peer])
            };
            let has_replies = has_replies && (self.get_uncopied_peers() & reachable).filter(is_working).is_empty();
            let rescan_wait = if has_replies { self.advance_rescan(now_us, replied) } else { None };
            if self.is_disk_suspect() && !awaited.is_empty() {
                self.recovery.wait = Some(RecoveryWait::EveryPeer { missing: awaited });
            } else if self.local.followed_slot < end_slot {
                let followed_slot = self.local.followed_slot;
                self.recovery.wait = Some(RecoveryWait::Blocks { followed_slot, end_slot });
            } else if rescan_wait.is_some() {
                self.recovery.wait = rescan_wait;
            } else if has_replies && self.decide_stop(replied, is_discovery_over) {
                self.complete_recovery(incarnation);
            }
        }
    }

    /// Chooses an incarnation above all that the disk and enough peers know. It is announced only after its sync.
    fn choose_incarnation(&mut self, now_us: u64) {
        let known = self.progress.incarnations.0[self.cluster.get_own_index()];
        let Some(newest_slot) = self.local.newest_slot else {
            return self.recovery.wait = Some(RecoveryWait::Ledger);
        };
        self.recovery.wait = self.find_missing_peers();
        if self.recovery.wait.is_some() {
            return;
        }
        let known = self.progress.starts.last().map_or(known, |start| known.max(start.incarnation));
        let incarnation =
            Incarnation { slot: newest_slot.max(known.slot), counter: known.counter + 1, nonce: self.recovery.nonce };
        self.incarnation = Some(incarnation);
        self.recovery.feed_slot = newest_slot;
        self.progress.record_start(StorePosition { incarnation, outcome_count: self.recovery.initial_outcome_count });
        self.recovery.incarnation_record = Some((self.append_persistent_state(), now_us));
    }

    /// Returns the peers that this executor must hear before it chooses an incarnation, which all of them then store.
    fn find_missing_peers(&self) -> Option<RecoveryWait> {
        let (peers, quorum_size) = (self.cluster.peers, self.cluster.get_quorum_size());
        // Every later incarnation would inherit the slot of another ledger, and its cold start would wait for that slot.
        let heard = peers.filter(|peer| self.recovery.ledger_ids[peer] == Some(self.local.ledger_id));
        let foreign = (peers - heard).filter(|peer| self.recovery.ledger_ids[peer].is_some_and(|id| id != 0));
        // An empty directory may stand in for an unmounted volume, which an incarnation would make look stale. It
        // therefore takes none before it can recover.
        let active = (heard - self.silent).filter(|peer| self.peers[peer].is_active());
        // An empty disk knows no earlier incarnation of this executor, and is no source either.
        let informed = heard - self.recovery.incomplete_peers;
        let wait = match self.progress.is_complete {
            true if informed.len() + 1 < quorum_size => RecoveryWait::Heartbeats { missing: peers - informed },
            false if active.len() < quorum_size => RecoveryWait::ActivePeers { missing: peers - active },
            _ => return None,
        };
        Some(if foreign.is_empty() { wait } else { RecoveryWait::SameLedger { foreign } })
    }

    /// Returns the reply of `peer` if it comes from a complete disk, and neither side's incarnation is superseded.
    fn get_reply(&self, peer: ExecutorIndex) -> Option<CatchUpReply> {
        self.recovery.sources[peer].reply.filter(|reply| {
            CatchUpScope::Outcomes.permits_source(reply.phase)
                && reply.incarnations.0[peer] == self.progress.incarnations.0[peer]
                && Some(reply.incarnations.0[self.cluster.get_own_index()]) == self.incarnation
        })
    }

    /// Starts the copies from `peers`. The nearest sends the bulk, unless another peer is doing so.
    fn fetch_state(&mut self, now_us: u64, peers: ExecutorSet) {
        for peer in Vec::from_iter(self.cluster.iter_nearest_peers(peers)) {
            // An unverified store probably has nearly every outcome. A list of keys fails if it lacks many.
            let expects_few = self.recovery.is_store_unverified && !self.recovery.sources[peer].has_failed;
            let scope = if self.is_copying_bulk() || expects_few { CatchUpScope::Keys } else { CatchUpScope::Outcomes };
            let source = &mut self.recovery.sources[peer];
            // The blocks are scanned for the fee payers of every source.
            if !source.is_copying && now_us >= source.retry_us && self.peers[peer].fee_payer_report_us.is_some() {
                source.is_copying = true;
                source.first_attempt_us.get_or_insert(now_us);
                source.newest_slot = self.peers[peer].heartbeat.newest_slot;
                let round_trip_us = 2 * self.cluster.get_delay_us(self.cluster.get_own_index(), peer);
                let expiry_us = now_us + SETUP_ROUND_TRIP_COUNT * round_trip_us + self.recovery.get_bulk_timeout_us();
                if scope == CatchUpScope::Outcomes {
                    self.recovery.bulk = Some(Bulk { source: peer, expiry_us, progress_us: now_us });
                }
                self.request_copy(peer, self.progress.copy_positions[peer], scope);
            }
        }
    }

    pub(super) fn request_copy(&mut self, peer: ExecutorIndex, position: StorePosition, scope: CatchUpScope) {
        self.effects.push_back(Effect::FetchState { peer, request: self.create_request(position, scope) });
    }

    pub fn create_gap_request(&self, peer: ExecutorIndex) -> CatchUpRequest {
        self.create_request(self.progress.copy_positions[peer], CatchUpScope::Gap)
    }

    fn create_request(&self, position: StorePosition, scope: CatchUpScope) -> CatchUpRequest {
        let PersistentState { incarnations, followed_slot, retention_watermark, .. } = self.progress;
        let is_recovery = matches!(scope, CatchUpScope::Outcomes | CatchUpScope::Keys);
        let followed_slot = if is_recovery && self.recovery.is_store_unverified { 0 } else { followed_slot };
        CatchUpRequest { incarnations, position, scope, followed_slot, retention_watermark }
    }

    fn start_block_scan(&mut self, followed_slot: Slot) {
        if self.recovery.scan_start_slot.is_none() {
            self.progress.followed_slot = followed_slot;
            let followed_slot = followed_slot.max(self.get_scanned_slot());
            self.recovery.scan_start_slot = Some(followed_slot);
            self.effects.push_back(Effect::StartBlockScan { followed_slot });
        }
    }

    fn complete_recovery(&mut self, incarnation: Incarnation) {
        self.recovery.wait = None;
        let is_disk_stale = !self.progress.is_complete || self.is_disk_suspect();
        if let Some(damage) = &mut self.unlogged_damage {
            damage.is_disk_stale = is_disk_stale;
        }
        if !std::mem::replace(&mut self.progress.is_complete, true) {
            self.remove_unheard_reporters();
        }
        (self.progress.has_unknown_landing, self.progress.is_possibly_old) = (false, false);
        (self.progress.has_new_stop, self.progress.suspect_sources) = (false, ExecutorSet::EMPTY);
        for reply in self.recovery.sources.map(|source| source.reply).iter().flatten() {
            self.inherit_revocations(&reply.revoked_stop_ids);
        }
        self.progress.log_position = LogPosition { incarnation, sequence: self.appended_sequence + 1 };
        self.recovery.completion_sequence = Some(self.append_persistent_state());
    }
}
