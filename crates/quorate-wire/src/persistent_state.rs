//! The executor-wide state that survives a restart.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_rules::{EpochKnowledge, EpochNumber, FeePayerTable, Incarnation, Incarnations};
use quorate_types::{MAX_EXECUTOR_COUNT, Slot};
use serde::{Deserialize, Serialize};

use crate::StopHistory;

/// How many of its own starts an executor remembers. A peer that was away for more copies every outcome.
pub const MAX_START_COUNT: usize = 32;

/// A point in an executor's outcome store. The incarnation qualifies it, because a rollback reuses counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StorePosition {
    pub incarnation: Incarnation,
    pub outcome_count: u64,
}

/// The key hashes of the damaged records that a source could not send, each with whether this disk was complete then.
pub type InheritedDamage = BTreeMap<u64, bool>;

/// What the synced outcome store holds by itself, whatever the log has lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// See [`PersistentState::followed_slot`].
    pub followed_slot: Slot,
    /// The block scanner resumes after this slot. A recovery advances it, but not `followed_slot`, so that its sources
    /// still send the landings that the scanner has overlooked.
    pub scanned_slot: Slot,
    /// See [`PersistentState::copy_positions`].
    pub copy_positions: [StorePosition; MAX_EXECUTOR_COUNT],
}

/// The default is the state of an empty or corrupt disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PersistentState {
    /// The disk has completed `init` or a start.
    pub is_complete: bool,
    pub incarnations: Incarnations,
    pub epochs: EpochKnowledge,
    /// The epoch in which the disk completed its last start or join, unless it has since lost data.
    pub copied_number: Option<EpochNumber>,
    /// Recovery copies each peer's outcomes from here. This disk has the earlier ones, as far as they are retained.
    pub copy_positions: [StorePosition; MAX_EXECUTOR_COUNT],
    /// The length of this executor's outcome store at each start, oldest first.
    pub starts: Vec<StorePosition>,
    /// Every landing through this slot has an outcome on this disk.
    pub followed_slot: Slot,
    /// An outcome store that is shorter than this has lost data.
    pub outcome_count: u64,
    /// Outcomes of slot-bound ids below this slot may have been dropped, here or at a peer that was copied.
    pub retention_watermark: Slot,
    pub fee_payers: FeePayerTable,
    /// It was read before a sync of the store that `outcome_count` covers.
    pub checkpoint: Option<Checkpoint>,
    pub inherited_damage: InheritedDamage,
    pub stops: StopHistory,
    /// The progress from which too few peers have compared their landings with this executor's.
    pub uncompared_start: Option<Checkpoint>,
    /// The part of the store whose landings may lack details that a peer has.
    pub incomplete_sequences: Option<Range<u64>>,
}

impl PersistentState {
    /// Returns the state of a disk that `init` has formatted and no process has written to.
    pub fn from_init() -> Self {
        Self { is_complete: true, copied_number: Some(0), ..Self::default() }
    }

    pub fn record_start(&mut self, start: StorePosition) {
        self.starts.drain(..self.starts.len().saturating_sub(MAX_START_COUNT - 1));
        self.starts.push(start);
    }

    /// Returns how many outcomes of the present store were already in it when a peer saw `position`.
    pub fn resolve_position(&self, position: &StorePosition) -> u64 {
        // A start that this disk does not know wrote another history, of which no part is known to be shared.
        let Some(index) = self.starts.iter().position(|start| start.incarnation == position.incarnation) else {
            return 0;
        };
        self.starts[index + 1..].iter().map(|start| start.outcome_count).fold(position.outcome_count, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_position(counter: u64, outcome_count: u64) -> StorePosition {
        StorePosition { incarnation: Incarnation { counter, ..Incarnation::default() }, outcome_count }
    }

    #[test]
    fn position_is_cut_to_the_shortest_store_since() {
        let starts = vec![create_position(1, 0), create_position(2, 40), create_position(3, 20)];
        let progress = PersistentState { starts, ..PersistentState::default() };
        assert_eq!(progress.resolve_position(&create_position(1, 50)), 20);
        assert_eq!(progress.resolve_position(&create_position(3, 50)), 50);
    }

    /// Start 2 ran on an older backup, and start 3 on a newer one, so their stores share an unknown prefix.
    #[test]
    fn position_of_a_forgotten_start_resolves_to_zero() {
        let progress = PersistentState {
            starts: vec![create_position(1, 0), create_position(3, 50)],
            ..PersistentState::default()
        };
        assert_eq!(progress.resolve_position(&create_position(2, 30)), 0);
    }
}
