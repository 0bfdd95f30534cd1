//! The executor-wide state that survives a restart.

use std::collections::BTreeMap;

use quorate_rules::{EpochKnowledge, EpochNumber, FeePayerTable, Incarnation, Incarnations};
use quorate_types::{BlockTime, MAX_EXECUTOR_COUNT, Slot};
use serde::{Deserialize, Serialize};

use crate::{StopHistory, StorePosition};

/// The key hashes of the damaged records that a source could not send, each with whether this disk was complete then.
pub type InheritedDamage = BTreeMap<u64, bool>;

/// What the synced outcome store holds by itself, whatever the log has lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// It has every landing that the scanner saw through this block. The next scan starts after it.
    pub followed: BlockTime,
    /// It has every landing through this block.
    pub verified: BlockTime,
    /// It has every outcome before this block. Only an active synced member advances it by itself.
    pub checkpoint: BlockTime,
    /// It has what a start or a join needs of each peer's outcomes before these positions.
    pub positions: [StorePosition; MAX_EXECUTOR_COUNT],
}

impl Coverage {
    /// Returns the coverage of a store that has every landing through `block`, and every refusal before it.
    pub fn from_block(block: BlockTime) -> Self {
        Self { followed: block, verified: block, checkpoint: block, ..Self::default() }
    }
}

/// The default is the state of an empty or corrupt disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PersistentState {
    /// The disk has completed `init` or a start.
    pub is_complete: bool,
    pub incarnations: Incarnations,
    pub epochs: EpochKnowledge,
    /// The epoch in which the disk completed its last start or join, unless it has since lost data.
    pub transferred_epoch: Option<EpochNumber>,
    /// The newest incarnation that a process has chosen on this disk. `incarnations` has it only once it is announced.
    pub chosen_incarnation: Incarnation,
    /// This executor dates no further close before this block, on which a peer's checkpoint may rely.
    pub final_block: BlockTime,
    /// It was read before a sync of the store that `outcome_count` covers.
    pub coverage: Coverage,
    /// An outcome store that is shorter than this has lost data.
    pub outcome_count: u64,
    /// Outcomes of slot-bound ids below this slot may have been dropped, here or at a peer that was copied.
    pub retention_watermark: Slot,
    /// The first and the last block of the refusals that this disk or a source has accepted, and has left without an outcome
    /// at the edge of the retention. One may be final, so an export reports that period.
    pub doubtful_blocks: Option<[BlockTime; 2]>,
    pub fee_payers: FeePayerTable,
    pub inherited_damage: InheritedDamage,
    pub stops: StopHistory,
}

impl PersistentState {
    /// Returns the state of a disk that `init` has formatted and no process has written to.
    pub fn from_init() -> Self {
        Self { is_complete: true, transferred_epoch: Some(0), ..Self::default() }
    }
}
