//! Keeps the refusals in an active executor's store complete.
//!
//! The blocks show every landing, but a refusal leaves no trace on the ledger, and its announcement can be lost. Each
//! executor therefore compares the refusals in its peers' stores with its own, whenever a peer has stored new ones.
//! A comparison also covers whatever that peer has compared, so one peer at a time suffices.
//!
//! A recovering peer is compared too, while its store grows. Otherwise the position in a refilled store would be zero,
//! and this executor's next recovery would read the whole history.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{CatchUpReply, CatchUpScope, PersistentState, Phase, StorePosition};

use super::MembershipTracker;

/// A comparison starts at most this often.
const COMPARISON_INTERVAL_US: u64 = 500_000;
/// A backlog of builds delays a comparison by at most this long.
const MAX_DEFERRAL_US: u64 = 10_000_000;

pub(super) struct RefusalCopies {
    /// This executor has every refusal before these positions.
    positions: [StorePosition; MAX_EXECUTOR_COUNT],
    /// When each peer was last compared.
    compared_times_us: [u64; MAX_EXECUTOR_COUNT],
    fetching: ExecutorSet,
    /// Since when a backlog has delayed the next comparison.
    deferred_us: Option<u64>,
}

impl RefusalCopies {
    pub fn new(progress: &PersistentState) -> Self {
        Self {
            positions: progress.copy_positions,
            compared_times_us: Default::default(),
            fetching: ExecutorSet::EMPTY,
            deferred_us: None,
        }
    }

    pub fn get_positions(&self) -> [StorePosition; MAX_EXECUTOR_COUNT] {
        self.positions
    }

    pub fn is_fetching(&self, peer: ExecutorIndex) -> bool {
        self.fetching.contains(peer)
    }

    pub fn covers_position(&self, peer: ExecutorIndex, position: &StorePosition) -> bool {
        self.positions[peer] >= *position
    }

    pub fn handle_result(&mut self, peer: ExecutorIndex, reply: Option<&CatchUpReply>) {
        self.fetching.remove(peer);
        for (own, &copied) in self.positions.iter_mut().zip(reply.iter().flat_map(|reply| &reply.refusal_positions)) {
            *own = copied.max(*own);
        }
    }
}

impl MembershipTracker {
    /// Passes over the part of each peer's store that has no refusal, and starts a comparison of any other part.
    pub(super) fn copy_refusals(&mut self, now_us: u64) {
        let (copies, mut behind) = (&mut self.refusal_copies, ExecutorSet::EMPTY);
        let started = self.cluster.peers.filter(|peer| self.peers[peer].heartbeat.phase != Phase::Starting);
        for peer in (started - self.silent - copies.fetching).filter(|peer| !self.copies.is_running(peer)).iter() {
            let (heartbeat, position) = (&self.peers[peer].heartbeat, copies.positions[peer]);
            let incarnation = self.progress.incarnations.0[peer];
            let end = StorePosition { incarnation, outcome_count: heartbeat.outcome_count };
            if position >= (StorePosition { outcome_count: heartbeat.refusal_end, ..end }) {
                copies.positions[peer] = position.max(end);
            } else if position < end {
                behind.insert(peer);
            }
        }
        let is_due = copies.compared_times_us.iter().all(|time_us| now_us >= time_us + COMPARISON_INTERVAL_US);
        // A slow disk has a backlog for as long as it has any load, and a comparison does not add to it.
        let is_busy = self.local.backlog_us.saturating_sub(self.local.disk_backlog_us)
            >= self.cluster.settings.suspicion_timeout_us;
        copies.deferred_us = is_busy.then(|| copies.deferred_us.unwrap_or(now_us));
        let has_time =
            self.local.is_activated && copies.deferred_us.is_none_or(|time_us| now_us >= time_us + MAX_DEFERRAL_US);
        let next_peer = self.cluster.iter_nearest_peers(behind).min_by_key(|&peer| copies.compared_times_us[peer]);
        if let Some(peer) = next_peer.filter(|_| is_due && has_time) {
            copies.compared_times_us[peer] = now_us;
            copies.deferred_us = None;
            copies.fetching.insert(peer);
            self.request_copy(peer, self.refusal_copies.positions[peer], CatchUpScope::Refusals);
        }
    }
}
