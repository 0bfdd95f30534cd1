//! Raises the retention watermark to that of a majority of the cluster. No quorum closes or denies the ids below it any more,
//! so their callers would get `pending` forever.
//!
//! An executor stores no further outcome below its floor, so it first copies the refusals that its peers have kept.

use quorate_types::{ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::StorePosition;

use super::MembershipTracker;

/// After a partition, the heartbeats of all peers arrive within this time.
const MIN_AGE_US: u64 = 500_000;

/// A majority's floor, and the ends of the stores of the peers that were heard at that time.
pub(super) struct PendingWatermark {
    slot: Slot,
    created_us: u64,
    peers: ExecutorSet,
    positions: [StorePosition; MAX_EXECUTOR_COUNT],
}

impl MembershipTracker {
    pub(super) fn adopt_majority_watermark(&mut self, now_us: u64) {
        let peers = (self.cluster.peers - self.silent).filter(|peer| self.peers[peer].is_active());
        if let Some(pending) = self.pending_watermark.take().filter(|pending| (peers - pending.peers).is_empty()) {
            let is_copied =
                peers.iter().all(|peer| self.refusal_copies.covers_position(peer, &pending.positions[peer]));
            if !is_copied || now_us < pending.created_us + MIN_AGE_US {
                self.pending_watermark = Some(pending);
                return;
            }
            self.raise_retention_watermark(pending.slot);
        }
        let mut floors = self.peers.each_ref().map(|peer| peer.heartbeat.get_extension().retention_watermark);
        floors.sort_unstable();
        // The intents below the floor must have expired here too.
        let expired_slot = self.local.followed_slot.saturating_sub(self.cluster.settings.lifetime_slots);
        let slot = floors[MAX_EXECUTOR_COUNT - self.cluster.get_quorum_size()].min(expired_slot);
        let positions = std::array::from_fn(|index| StorePosition {
            incarnation: self.progress.incarnations.0[index],
            outcome_count: self.peers[index].heartbeat.outcome_count,
        });
        let pending = PendingWatermark { slot, created_us: now_us, peers, positions };
        self.pending_watermark = (slot > self.progress.retention_watermark).then_some(pending);
    }
}
