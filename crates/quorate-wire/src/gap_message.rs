//! The look-ups of an executor that votes while its store has a gap.

use quorate_types::{IntentKey, Outcome, Slot};
use serde::{Deserialize, Serialize};

/// No later event makes a reply untrue, so it needs no id and counts from any process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GapMessage {
    /// Asks for the outcomes of `keys` before `end_slot`.
    Query { end_slot: Slot, keys: Vec<IntentKey> },
    /// The sender's checkpoint has reached `end_slot`. `absent_keys` have no outcome before that slot, unless they are bound to a
    /// slot below the watermark.
    Reply { end_slot: Slot, retention_watermark: Slot, absent_keys: Vec<IntentKey>, outcomes: Vec<Outcome> },
}
