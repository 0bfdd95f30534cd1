//! Raises the retention watermark to that of a majority of the cluster. No quorum closes or denies the ids below it any more,
//! so their callers would get `pending` forever.

use quorate_types::MAX_EXECUTOR_COUNT;

use super::MembershipTracker;

impl MembershipTracker {
    /// An executor stores no further outcome below its watermark, so that never passes the outcomes that it lacks.
    pub(super) fn adopt_majority_watermark(&mut self) {
        let mut floors = self.peers.each_ref().map(|peer| peer.heartbeat.get_extension().retention_watermark);
        floors.sort_unstable();
        // The intents below the floor must have expired here too.
        let expired_slot = self.local.followed_slot.saturating_sub(self.cluster.settings.lifetime_slots);
        let slot = floors[MAX_EXECUTOR_COUNT - self.cluster.get_quorum_size()].min(expired_slot);
        self.raise_retention_watermark(slot.min(self.progress.coverage.checkpoint.slot));
    }
}
