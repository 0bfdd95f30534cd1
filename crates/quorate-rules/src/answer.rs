//! What an executor may conclude from an absent outcome, and when it may tell a client.

use quorate_types::{ExecutorSet, Request, Slot};
use serde::{Deserialize, Serialize};

use crate::Quorums;

/// The part of an intent's id that the rules depend on. Every record carries it, because a key does not show it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IntentKind {
    #[default]
    Ordinary,
    /// Every version is pinned to this slot, and a store may drop the outcome after the retention.
    SlotBound(Slot),
    /// It is never sent, and has no outcome.
    DryRun,
}

impl IntentKind {
    pub fn from_request(request: &Request) -> Self {
        if request.flags.is_dry_run {
            Self::DryRun
        } else {
            Self::from_bound_slot(request.flags.is_slot_bound.then_some(request.pinned_slot))
        }
    }

    pub fn from_bound_slot(bound_slot: Option<Slot>) -> Self {
        bound_slot.map_or(Self::Ordinary, Self::SlotBound)
    }

    pub fn get_bound_slot(self) -> Option<Slot> {
        match self {
            Self::SlotBound(slot) => Some(slot),
            _ => None,
        }
    }
}

/// The landings that an executor's outcome store is known to hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreCoverage {
    /// Every landing that this executor's blocks showed through this slot has had an outcome.
    pub followed_slot: Slot,
    /// The outcomes of slot-bound ids below this slot may have been dropped since.
    pub retention_watermark: Slot,
}

impl StoreCoverage {
    /// Returns whether the intent may have landed and been dropped. The executor must then not vote, close, refuse or
    /// deny it: each would claim that it never landed here. The coverage must be read after the store was.
    pub fn is_outside_retention(&self, kind: IntentKind) -> bool {
        kind.get_bound_slot().is_some_and(|slot| slot < self.retention_watermark)
    }
}

/// Returns whether a client may hear an outcome that this executor and `synced_peers` have synced.
pub fn is_answer_durable(synced_peers: ExecutorSet, quorums: &Quorums) -> bool {
    synced_peers.len() + 1 >= quorums.get_size()
}

/// Returns whether a client may hear that an intent is unknown, given that this executor and `denying_peers` had no
/// record after the client asked.
pub fn is_intent_unknown(denying_peers: ExecutorSet, quorums: &Quorums) -> bool {
    denying_peers.len() + 1 >= quorums.get_size()
}
