//! A block's position in the ledger and in time.

use serde::{Deserialize, Serialize};

use super::Slot;

/// A block's slot and timestamp. Timestamps never decrease with the slot, so both fields give the same order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockTime {
    pub slot: Slot,
    /// Unix time. Zero stands for an unknown one.
    pub time_ms: u64,
}
