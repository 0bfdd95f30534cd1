//! The exchange of the retention watermarks. A refusal needs every member, so no id below any member's watermark can get
//! one. Each executor therefore adopts the highest, or the callers of those ids would get `pending` forever.

use quorate_types::{BlockTime, MAX_EXECUTOR_COUNT, Slot};

use super::MembershipTracker;

pub(super) struct Watermarks {
    /// The watermark of the last periodic log record, and that of the one before it, which is synced.
    appended_slot: Slot,
    pub synced_slot: Slot,
}

impl Watermarks {
    pub fn new(synced_slot: Slot) -> Self {
        Self { appended_slot: synced_slot, synced_slot }
    }
}

impl MembershipTracker {
    /// Extends [`PersistentState::doubtful_blocks`](quorate_wire::PersistentState::doubtful_blocks), without the ranges that
    /// the watermark has passed.
    pub fn add_doubtful_blocks(&mut self, blocks: [BlockTime; 2]) {
        let ranges = self.persistent_state.doubtful_blocks.into_iter().chain([blocks]);
        self.persistent_state.doubtful_blocks = ranges
            .filter(|[_, last]| last.slot >= self.persistent_state.retention_watermark)
            .reduce(|[first, last], other| [first.min(other[0]), last.max(other[1])]);
    }

    /// The caller has seen that the log is synced, and appends the state next.
    pub(super) fn advance_watermark(&mut self) {
        let highest_slot = self.peers.iter().map(|peer| peer.heartbeat.get_extension().retention_watermark).max();
        // The intents below the watermark must have expired here too.
        let expired_slot = self.local.followed_slot.saturating_sub(self.cluster.settings.lifetime_slots);
        // An executor stores no further outcome below its watermark, so one that lacks refusals copies them first.
        let copied_slot = if self.is_synced() { Slot::MAX } else { self.persistent_state.coverage.checkpoint.slot };
        self.raise_retention_watermark(highest_slot.unwrap_or(0).min(expired_slot).min(copied_slot));
        self.watermarks.synced_slot =
            std::mem::replace(&mut self.watermarks.appended_slot, self.persistent_state.retention_watermark);
    }

    /// Returns [`View::member_watermarks`](quorate_wire::View::member_watermarks).
    pub(super) fn list_member_watermarks(&self) -> [Slot; MAX_EXECUTOR_COUNT] {
        let mut slots = [0; MAX_EXECUTOR_COUNT];
        for peer in self.find_current_peers().iter() {
            slots[peer] = self.peers[peer].heartbeat.get_extension().retention_watermark;
        }
        slots[self.cluster.get_own_index()] = self.watermarks.synced_slot;
        slots
    }
}
