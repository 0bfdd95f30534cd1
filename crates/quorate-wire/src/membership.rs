//! The configuration in which a shard counts votes and closes.

use quorate_rules::{EpochNumber, Incarnations};
use quorate_types::{BlockTime, ExecutorSet};

/// A shard gets each change in order with the messages, so it counts none under an earlier one than its packet carried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    pub incarnations: Incarnations,
    pub epoch_number: EpochNumber,
    /// The block of the epoch's record, or the default in epoch 0.
    pub epoch_time: BlockTime,
    /// The [`PersistentState::final_block`](crate::PersistentState::final_block) of earlier processes.
    pub final_block: BlockTime,
    /// The in-sync set, each of which must store every refusal.
    pub members: ExecutorSet,
    /// This executor is a member, and has completed a copy during its present membership.
    pub is_synced: bool,
}
