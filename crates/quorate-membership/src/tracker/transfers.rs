//! Schedules the transfers of a start, and answers those of the peers.

use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{CatchUpReply, CatchUpRequest, CatchUpScope, PersistentState, Phase, StorePosition};

use super::{Effect, MembershipTracker};

/// The other copies stop waiting for the bulk once it has added no outcome for this long. Each expiry doubles the timeout,
/// because a narrow link or a slow disk at this executor would make every source look stalled.
const BULK_TIMEOUT_US: u64 = 500_000;
const MAX_BULK_DOUBLING_COUNT: u32 = 5;
/// A page of outcomes has eight times the bytes of a page of keys. The bulk gets twice that ratio of the time.
const BULK_PAGE_TIME_FACTOR: u64 = 16;
/// Until a page of keys has arrived, nothing shows that another source would be faster.
const UNKNOWN_PAGE_TIME_US: u64 = 3_000_000;
/// TCP, TLS and the request take one round trip each.
const SETUP_ROUND_TRIP_COUNT: u64 = 3;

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
pub(super) struct Transfers {
    /// The number of pages of keys that have arrived from each peer, and the sum of their transfer times.
    key_pages: [(u64, u64); MAX_EXECUTOR_COUNT],
    bulk: Option<Bulk>,
    expired_bulk_count: u32,
    /// The store's length at the previous step.
    stored_count: u64,
    is_scanning: bool,
}

impl Transfers {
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
        let mean_times_us = self.key_pages.iter().filter_map(|(count, sum_us)| sum_us.checked_div(*count));
        let page_time_us = mean_times_us.min().map_or(UNKNOWN_PAGE_TIME_US, |time_us| BULK_PAGE_TIME_FACTOR * time_us);
        page_time_us.min(BULK_TIMEOUT_US << MAX_BULK_DOUBLING_COUNT)
    }
}

impl MembershipTracker {
    /// Appends the requester's incarnation and epoch, which must be synced before [`MembershipTracker::create_catch_up_reply`].
    /// Returns the position of the first outcome to send, or `None` if this executor is no source.
    pub fn accept_catch_up(&mut self, request: &CatchUpRequest) -> Option<StorePosition> {
        self.merge_incarnations(&request.incarnations);
        self.merge_epochs(&request.epochs);
        let incarnation = self.incarnation.filter(|_| self.phase != Phase::Starting)?;
        // A requester may repeat a failing copy for hours, and the log of a recovering source is not truncated.
        if self.phase == Phase::Active || !self.log.has_appended(&self.progress) {
            self.append_persistent_state();
        }
        Some(StorePosition { incarnation, outcome_count: self.progress.resolve_position(&request.position) })
    }

    /// The caller must not send a reply of the phase [`Phase::Starting`].
    pub fn create_catch_up_reply(&self) -> CatchUpReply {
        let (own_index, mut refusal_positions) = (self.cluster.get_own_index(), self.refusal_copies.get_positions());
        let incarnation = self.progress.incarnations.0[own_index];
        refusal_positions[own_index] = StorePosition { incarnation, outcome_count: self.local.outcome_count };
        CatchUpReply {
            incarnations: self.progress.incarnations,
            phase: self.phase,
            epochs: self.progress.epochs,
            copied_number: self.copies.durable_number,
            verified_slot: self.progress.uncompared_start.map_or(0, |start| start.followed_slot),
            followed_slot: self.progress.followed_slot,
            retention_watermark: self.progress.retention_watermark,
            refusal_positions,
            stops: self.progress.stops,
            document: self.copies.document.id,
        }
    }

    /// Completes an [`Effect::FetchState`]. Before it passes a reply, the driver has synced the copied outcomes, and
    /// the shards have appended their closes of the copied intents.
    pub fn handle_catch_up_result(&mut self, now_us: u64, peer: ExecutorIndex, reply: Option<CatchUpReply>) {
        self.refusal_copies.handle_result(peer, reply.as_ref());
        self.transfers.bulk.take_if(|bulk| bulk.source == peer);
        if let Some(reply) = &reply {
            self.merge_incarnations(&reply.incarnations);
            self.merge_epochs(&reply.epochs);
            if self.copies.is_running(peer) {
                self.raise_retention_watermark(reply.retention_watermark);
            }
        }
        self.copies.record_result(now_us, peer, reply);
    }

    /// Reports that the first `outcome_count` outcomes of this store are synced, and include all of `peer` before
    /// `position`. The next copy starts there, also after a restart.
    pub fn handle_copy_position(&mut self, peer: ExecutorIndex, position: StorePosition, outcome_count: u64) {
        self.raise_outcome_count(outcome_count);
        if position > self.progress.copy_positions[peer] {
            self.progress.copy_positions[peer] = position;
        }
    }

    /// Reports that a copy from `peer` has waited `wait_us` for a page of keys.
    pub fn handle_key_page(&mut self, now_us: u64, peer: ExecutorIndex, wait_us: u64) {
        // The bulk has only a share of the link until the lists of keys wait for it.
        self.transfers.extend_bulk(now_us);
        let round_trip_us = 2 * self.cluster.get_delay_us(self.cluster.get_own_index(), peer);
        let (count, sum_us) = &mut self.transfers.key_pages[peer];
        // TCP's slow start takes round trips on a wide link too, most of them before the first page.
        let latency_us = if *count == 0 { SETUP_ROUND_TRIP_COUNT * round_trip_us } else { round_trip_us / 2 };
        (*count, *sum_us) = (*count + 1, *sum_us + wait_us.saturating_sub(latency_us));
    }

    /// Returns whether a peer that is neither silent nor stalled is sending every outcome.
    pub fn is_copying_bulk(&self) -> bool {
        self.get_bulk_source().is_some()
    }

    pub fn get_bulk_source(&self) -> Option<ExecutorIndex> {
        self.transfers.bulk.map(|bulk| bulk.source).filter(|&source| !self.silent.contains(source))
    }

    /// Forgets the bulk if the store has stopped growing. Its copy goes on until the next one replaces it.
    pub(super) fn expire_bulk(&mut self, now_us: u64) {
        let previous_count = std::mem::replace(&mut self.transfers.stored_count, self.local.stored_count);
        if previous_count < self.local.stored_count {
            self.transfers.extend_bulk(now_us);
        }
        let page_time_us = self.transfers.estimate_page_time_us();
        if self.transfers.bulk.take_if(|bulk| bulk.expiry_us.max(bulk.progress_us + page_time_us) <= now_us).is_some() {
            self.transfers.expired_bulk_count += 1;
        }
    }

    pub(super) fn request_copy(&mut self, peer: ExecutorIndex, position: StorePosition, scope: CatchUpScope) {
        self.effects.push_back(Effect::FetchState { peer, request: Box::new(self.create_request(position, scope)) });
    }

    pub fn create_gap_request(&self, peer: ExecutorIndex) -> CatchUpRequest {
        self.create_request(self.progress.copy_positions[peer], CatchUpScope::Gap)
    }

    /// Starts the copy from `peer`. It sends the bulk, unless another peer is doing so.
    pub(super) fn fetch_state(&mut self, now_us: u64, peer: ExecutorIndex) {
        let scope = match self.phase {
            Phase::Active => CatchUpScope::Join,
            Phase::Rebuilding | Phase::Recovering if self.is_copying_bulk() => CatchUpScope::Keys,
            _ => CatchUpScope::Outcomes,
        };
        let round_trip_us = 2 * self.cluster.get_delay_us(self.cluster.get_own_index(), peer);
        let expiry_us = now_us + SETUP_ROUND_TRIP_COUNT * round_trip_us + self.transfers.get_bulk_timeout_us();
        if scope == CatchUpScope::Outcomes {
            self.transfers.bulk = Some(Bulk { source: peer, expiry_us, progress_us: now_us });
        }
        self.request_copy(peer, self.progress.copy_positions[peer], scope);
    }

    fn create_request(&self, position: StorePosition, scope: CatchUpScope) -> CatchUpRequest {
        let PersistentState { incarnations, epochs, followed_slot, retention_watermark, .. } = self.progress;
        CatchUpRequest { incarnations, epochs, position, scope, followed_slot, retention_watermark }
    }

    /// Starts the scanner, once. This executor vouches for the blocks that it skips, so a quorum must have followed them.
    pub(super) fn start_block_scan(&mut self) {
        let replies =
            Vec::from_iter(self.iter_replies(0).map(|(_, reply)| reply).filter(|reply| reply.phase.has_data()));
        if self.transfers.is_scanning || replies.is_empty() && !self.progress.is_complete {
            return;
        }
        let mut followed_slots = Vec::from_iter(replies.iter().map(|reply| reply.followed_slot));
        followed_slots.sort_unstable();
        let quorum_slot = followed_slots.into_iter().nth_back(self.cluster.get_quorum_size() - 1);
        let verified_slots = replies.iter().map(|reply| reply.verified_slot).chain(quorum_slot);
        self.progress.followed_slot = verified_slots.fold(self.progress.followed_slot, Slot::max);
        self.transfers.is_scanning = true;
        let followed_slot = self.progress.followed_slot.max(self.get_scanned_slot());
        self.effects.push_back(Effect::StartBlockScan { followed_slot });
    }
}
