//! Decides whether an [unverified store](MembershipTracker::mark_store_unverified) may end a cold start without a quorum of replies.
//!
//! One partial restore can have taken the same landing from this store and from those of its sources. Only the ledger's old
//! blocks show that. Such stores may lack refusals too, so a missing landing is not added; the recovery waits for a further peer.

use quorate_types::{ExecutorSet, Slot};

use super::{Effect, MembershipTracker, RecoveryWait};

/// A slow ledger node must not keep intact stores from serving. The rescan gets this long, and more for a long history.
const MIN_TIMEOUT_US: u64 = 30_000_000;
const TIMEOUT_PER_OUTCOME_US: u64 = 10;

#[derive(Clone, Copy, Debug)]
pub(super) enum Rescan {
    Running { end_us: u64 },
    Ended { missing_landing_slot: Option<Slot> },
}

impl MembershipTracker {
    /// Completes an [`Effect::RescanBlocks`].
    pub fn handle_rescan_result(&mut self, missing_landing_slot: Option<Slot>) {
        self.recovery.rescan = Some(Rescan::Ended { missing_landing_slot });
    }

    /// Starts the rescan if the store needs one, and returns what it makes the recovery wait for. The store has every outcome
    /// of `replied`, and the block scanner has started.
    pub(super) fn advance_rescan(&mut self, now_us: u64, replied: ExecutorSet) -> Option<RecoveryWait> {
        if !self.recovery.is_store_unverified || replied.len() >= self.cluster.get_quorum_size() {
            return None;
        }
        if self.recovery.rescan.is_none() {
            // A later landing may be absent only because this executor's node has omitted it. A source's scanner will see it.
            let source_slots = replied.iter().filter_map(|peer| Some(self.recovery.sources[peer].reply?.followed_slot));
            let slots = self.get_retained_slot().max(1)..=source_slots.fold(self.recovery.scan_start_slot?, Slot::min);
            self.effects.push_back(Effect::RescanBlocks { slots });
            let end_us = now_us + MIN_TIMEOUT_US + TIMEOUT_PER_OUTCOME_US * self.local.stored_count;
            self.recovery.rescan = Some(Rescan::Running { end_us });
        }
        let missing = self.cluster.peers - replied;
        match self.recovery.rescan? {
            Rescan::Running { end_us } => (now_us < end_us).then_some(RecoveryWait::OldBlocks { missing }),
            Rescan::Ended { missing_landing_slot } => {
                missing_landing_slot.map(|slot| RecoveryWait::MissingLanding { slot, missing })
            }
        }
    }
}
