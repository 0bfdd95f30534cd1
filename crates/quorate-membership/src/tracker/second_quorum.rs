//! Detects a second quorum, which a clone of an executor can form across a partition, from the ledger's blocks.
//!
//! Every certificate has a voter in every quorum. If a whole quorum has scanned a landing that none of them voted for, then
//! another process has voted under one of their identities, a disk was rolled back, or the key was stolen. That quorum may
//! lack any of the other side's votes and refusals, so it suspends itself until it is in contact with a further executor.
//! Too few executors then remain for another quorum, and the contact spreads the newer incarnation of the clone.

use std::collections::BTreeMap;

use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{Message, UnvotedLanding};

use super::MembershipTracker;

/// The reports of about this many blocks are kept, so that they meet although the scanners are apart.
const MAX_REPORT_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct SecondQuorum {
    /// Heartbeats report the greatest, so the executors of one side choose the same landing of each block.
    pub own_landing: Option<UnvotedLanding>,
    reporters: BTreeMap<UnvotedLanding, ExecutorSet>,
    pub is_detected: bool,
}

impl MembershipTracker {
    /// Reports the [`UnvotedLanding`] with the greatest key in a final block.
    pub fn handle_unvoted_landing(&mut self, landing: UnvotedLanding) {
        if !self.may_have_dropped(landing.0) {
            self.second_quorum.own_landing = self.second_quorum.own_landing.max(Some(landing));
        }
    }

    /// Returns whether `message` must be dropped. A suspended quorum still confirms the outcomes that it has, but neither
    /// decides nor denies an intent.
    pub fn is_message_suspended(&self, message: &Message) -> bool {
        self.view.has_second_quorum
            && !matches!(
                message,
                Message::Outcome { .. }
                    | Message::OutcomeAcknowledgement { .. }
                    | Message::AcknowledgementRequest { .. }
                    | Message::Query { .. }
            )
    }

    pub(super) fn record_unvoted_landing(&mut self, reporter: ExecutorIndex, landing: Option<UnvotedLanding>) {
        let Some(landing) = landing else { return };
        let SecondQuorum { reporters, is_detected, .. } = &mut self.second_quorum;
        let executors = reporters.entry(landing).or_default();
        executors.insert(reporter);
        *is_detected |= executors.len() >= self.cluster.get_quorum_size();
        if reporters.len() > MAX_REPORT_COUNT {
            reporters.pop_first();
        }
    }

    /// Discards all evidence while more than a quorum is in contact, and agrees on the incarnations.
    pub(super) fn update_second_quorum(&mut self) {
        let contacts = (self.cluster.peers - self.silent).filter(|peer| self.peers[peer].has_same_incarnations);
        if contacts.len() >= self.cluster.get_quorum_size() {
            self.second_quorum = SecondQuorum::default();
        }
        self.record_unvoted_landing(self.cluster.get_own_index(), self.second_quorum.own_landing);
    }
}
