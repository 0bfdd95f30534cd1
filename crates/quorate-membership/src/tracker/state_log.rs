//! Which of the tracker's log records are durable.

use quorate_rules::{EpochNumber, Incarnations, LogSequence};
use quorate_wire::PersistentState;

pub(super) struct StateLog {
    pub appended_sequence: LogSequence,
    pub synced_sequence: LogSequence,
    /// The incarnations of the newest record, and the first record that had them.
    incarnations: (Incarnations, LogSequence),
    epoch_number: EpochNumber,
}

impl StateLog {
    pub fn new(state: &PersistentState) -> Self {
        let epoch_number = state.epochs.current.record.number;
        Self { appended_sequence: 0, synced_sequence: 0, incarnations: (state.incarnations, 0), epoch_number }
    }

    /// Returns the sequence of a new record with `state`.
    pub fn record_append(&mut self, state: &PersistentState) -> LogSequence {
        self.appended_sequence += 1;
        self.epoch_number = state.epochs.current.record.number;
        if !self.has_appended_incarnations(&state.incarnations) {
            self.incarnations = (state.incarnations, self.appended_sequence);
        }
        self.appended_sequence
    }

    pub fn is_synced(&self, sequence: LogSequence) -> bool {
        sequence <= self.synced_sequence
    }

    /// Returns whether the newest record has the incarnations and the epoch of `state`.
    pub fn has_appended(&self, state: &PersistentState) -> bool {
        self.has_appended_incarnations(&state.incarnations) && self.epoch_number == state.epochs.current.record.number
    }

    pub fn has_appended_incarnations(&self, incarnations: &Incarnations) -> bool {
        self.incarnations.0 == *incarnations
    }

    pub fn has_synced_incarnations(&self, incarnations: &Incarnations) -> bool {
        self.has_appended_incarnations(incarnations) && self.is_synced(self.incarnations.1)
    }
}
