//! The first and the last frame of a transfer between executors.

use quorate_rules::{DocumentId, EpochKnowledge, EpochNumber, Incarnation, Incarnations};
use quorate_types::{BlockTime, Outcome, OutcomeFilter, Slot};
use serde::{Deserialize, Serialize};

use crate::{Phase, StopHistory};

/// A point in an executor's outcome store. The incarnation qualifies it, because a crash or a rollback reuses counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StorePosition {
    pub incarnation: Incarnation,
    pub outcome_count: u64,
}

/// What a transfer brings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// For a start or a join: the unfinished intents, the accounts of the caps, and the outcomes that match `filter`, except
    /// for the landings through `verified_slot`. An earlier transfer has brought those before `position`. Only a supplier sends a
    /// long history.
    State { filter: OutcomeFilter, verified_slot: Slot, position: StorePosition, is_supplier: bool },
    /// The landings that match `filter`. If its slots have an end, the source waits briefly until it has followed them, and
    /// sends none if its scanner's digest of them equals `digest`.
    Landings { filter: OutcomeFilter, digest: Option<u64> },
    /// The outcomes whose keys have these hashes.
    Hashes(Vec<u64>),
    /// The refusals that match `filter`. An earlier transfer has brought those before `position`.
    Refusals { filter: OutcomeFilter, position: StorePosition },
}

impl Selection {
    pub fn get_filter(&self) -> Option<&OutcomeFilter> {
        match self {
            Self::State { filter, .. } | Self::Landings { filter, .. } | Self::Refusals { filter, .. } => Some(filter),
            Self::Hashes(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferRequest {
    pub sender: CatchUpRequest,
    pub selection: Selection,
    pub retention_watermark: Slot,
}

impl TransferRequest {
    /// Returns whether the requester may lack `outcome`, which matches the selection's filter.
    pub fn needs_outcome(&self, outcome: &Outcome) -> bool {
        let is_landing = outcome.get_signature().is_some();
        let is_selected = match self.selection {
            Selection::State { verified_slot, .. } => !is_landing || outcome.slot > verified_slot,
            Selection::Landings { .. } | Selection::Hashes(_) => is_landing,
            Selection::Refusals { .. } => !is_landing,
        };
        is_selected && outcome.is_retained(self.retention_watermark)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferReply {
    pub status: CatchUpReply,
    /// The selected hashes of which the source has sent every outcome, and has no unfinished intent. A source without data
    /// names none. A value above 40 bits is no hash, but the source's report of its own damage, which older releases ignore.
    pub settled_hashes: Vec<u64>,
    /// The source is active, and has not inherited one of the selected hashes on a disk that may be stale.
    pub is_witness: bool,
    /// The source's process has cast all of that executor's votes on the pins from this one on, and its replicas show them.
    pub first_witnessed_pin: Slot,
    /// The retention may have dropped the landings before this slot, and the source's start may have stored them again.
    pub start_watermark: Slot,
    /// The source's scanner saw the same landings in the selected blocks as the requester's.
    pub has_equal_digest: bool,
}

/// What a source syncs before it replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpRequest {
    pub incarnations: Incarnations,
    pub epochs: EpochKnowledge,
}

/// The peer's state at a moment before it listed its unfinished intents and the last of its outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpReply {
    pub incarnations: Incarnations,
    pub phase: Phase,
    pub epochs: EpochKnowledge,
    /// See [`PersistentState::transferred_epoch`](crate::PersistentState::transferred_epoch).
    pub transferred_epoch: Option<EpochNumber>,
    /// See [`Coverage`](crate::Coverage).
    pub followed: BlockTime,
    pub verified: BlockTime,
    pub retention_watermark: Slot,
    pub doubtful_blocks: Option<[BlockTime; 2]>,
    pub stops: StopHistory,
    /// The reply counts for a start or a join only once the requester's cluster document covers this one.
    pub document: DocumentId,
}
