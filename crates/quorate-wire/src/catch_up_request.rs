//! The first and the last frame of a transfer between executors.

use quorate_rules::{DocumentId, EpochKnowledge, EpochNumber, Incarnations};
use quorate_types::{MAX_EXECUTOR_COUNT, Outcome, Slot};
use serde::{Deserialize, Serialize};

use crate::{Phase, StopHistory, StorePosition};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatchUpScope {
    /// For a recovery: every outcome, and the unfinished intents.
    Outcomes,
    /// The same with keys in place of outcomes, while another peer sends those.
    Keys,
    /// The refusals that an active executor lacks.
    Refusals,
    /// The outcomes that an executor lacks whose ledger nodes have a gap in their blocks.
    Gap,
    /// The outcomes and the closed intents that a new member lacks.
    Join,
}

/// Asks a peer to sync `incarnations`, then to send what `scope` names, from `position` in its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpRequest {
    pub incarnations: Incarnations,
    pub epochs: EpochKnowledge,
    pub position: StorePosition,
    pub scope: CatchUpScope,
    /// The requester has every landing through this slot.
    pub followed_slot: Slot,
    pub retention_watermark: Slot,
}

impl CatchUpRequest {
    pub fn needs_outcome(&self, outcome: &Outcome) -> bool {
        let is_followed = outcome.get_signature().is_some() && outcome.slot <= self.followed_slot;
        !is_followed && outcome.is_retained(self.retention_watermark)
    }
}

/// The peer's state at a moment before it listed its unfinished intents and the last of its outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpReply {
    pub incarnations: Incarnations,
    pub phase: Phase,
    pub epochs: EpochKnowledge,
    /// See [`PersistentState::copied_number`](crate::PersistentState::copied_number).
    pub copied_number: Option<EpochNumber>,
    /// The peer has compared the landings through this slot with a quorum.
    pub verified_slot: Slot,
    pub followed_slot: Slot,
    pub retention_watermark: Slot,
    /// For each executor, a position in its store before which the requester now has every refusal.
    pub refusal_positions: [StorePosition; MAX_EXECUTOR_COUNT],
    pub stops: StopHistory,
    /// The reply counts for a start or a join only once the requester's cluster document covers this one.
    pub document: DocumentId,
}
