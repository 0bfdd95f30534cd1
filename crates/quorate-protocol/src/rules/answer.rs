//! What an executor may conclude from an absent outcome, and when it may tell a client.

use serde::{Deserialize, Serialize};

use super::{Quorums, Tally};
use crate::{ExecutorSet, Request, Slot};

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
    /// Every landing through this slot has had an outcome.
    pub followed_slot: Slot,
    /// The outcomes of slot-bound ids below this slot may have been dropped since.
    pub retention_floor: Slot,
    pub lifetime_slots: u64,
}

impl StoreCoverage {
    /// Returns the last slot in which a slot-bound id can land.
    pub fn find_expiry_slot(&self, kind: IntentKind) -> Option<Slot> {
        kind.get_bound_slot().map(|slot| slot.saturating_add(self.lifetime_slots))
    }

    fn has_expired(&self, kind: IntentKind) -> bool {
        self.find_expiry_slot(kind).is_some_and(|slot| slot <= self.followed_slot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The intent can still land, as far as this executor knows.
    Undecided,
    /// The records prove that it never lands.
    Refused,
    /// The blocks alone prove that it never lands.
    Expired,
    /// It may have landed and been dropped. The executor must not vote, close or refuse: a close without a vote
    /// would claim that it never took part.
    OutsideRetention,
}

/// Judges an intent for which the store has no outcome. `coverage` must be read after the store was.
pub fn judge_missing_outcome(kind: IntentKind, tally: &Tally, quorums: &Quorums, coverage: &StoreCoverage) -> Verdict {
    if kind.get_bound_slot().is_some_and(|slot| slot < coverage.retention_floor) {
        Verdict::OutsideRetention
    } else if tally.has_refusal_proof(quorums, coverage.followed_slot) {
        Verdict::Refused
    } else if coverage.has_expired(kind) {
        Verdict::Expired
    } else {
        Verdict::Undecided
    }
}

/// Returns whether a client may hear an outcome that this executor and `synced_peers` have synced. The outcome of an
/// expired slot-bound id follows from the ledger, so no disk has to keep it.
pub fn is_answer_durable(
    kind: IntentKind,
    synced_peers: ExecutorSet,
    quorums: &Quorums,
    coverage: &StoreCoverage,
) -> bool {
    synced_peers.len() + 1 >= quorums.get_size() || coverage.has_expired(kind)
}

/// Returns whether a client may hear that an intent is unknown, given that this executor and `denying_peers` had no
/// record after the client asked. A slot-bound id is never unknown, because one executor can have answered it alone.
pub fn is_intent_unknown(kind: IntentKind, denying_peers: ExecutorSet, quorums: &Quorums) -> bool {
    kind.get_bound_slot().is_none() && denying_peers.len() + 1 >= quorums.get_size()
}
