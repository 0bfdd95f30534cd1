//! One executor's evidence of an outcome.

use serde::{Deserialize, Serialize};

use super::released::ReleasedOutcome;

/// Where a copy comes from, the most complete source first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Origin {
    Store,
    Log,
    /// A block that the migration has read. The copy has that block's timestamp.
    Block,
    /// A vote or a close without an outcome. The copy is the refusal that applies if no executor has another copy.
    UnfinishedIntent,
    /// The same in format 1, whose log does not say whether an id is slot-bound.
    UnfinishedIntentOfUnknownKind,
}

impl Origin {
    /// Returns whether the earlier release had recorded the outcome.
    pub fn is_recorded(self) -> bool {
        self <= Self::Log
    }
}

/// Copies are ordered by their keys first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OutcomeCopy {
    pub outcome: ReleasedOutcome,
    pub origin: Origin,
}
