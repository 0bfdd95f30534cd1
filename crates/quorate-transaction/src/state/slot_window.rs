//! The slots that a request may pin.

use std::sync::Arc;

use quorate_types::{BuildError, IncompleteSlots, RefusalReason, Slot};

use super::{SlotGapError, SlotState, SlotUpdate, Snapshot, StreamedState, WatchedState};

/// The states of the newest slot and of the earlier ones that are not stale. Cloning copies one pointer.
#[derive(Clone, Debug)]
pub struct SlotWindow {
    /// Indexed by age; never empty.
    states: Arc<[SlotState]>,
}

impl SlotWindow {
    pub fn from_snapshot(snapshot: &Snapshot) -> Self {
        Self { states: Arc::new([SlotState::from_snapshot(snapshot)]) }
    }

    /// Returns the window that ends with `state`. It keeps the states of `previous` if that ends one slot earlier.
    pub fn from_state(state: SlotState, previous: Option<&Self>) -> Self {
        let previous = previous.filter(|window| window.get_newest_slot() + 1 == state.get_slot());
        let max_older_count = state.get_max_pin_age_slots() as usize;
        let older_states = previous.into_iter().flat_map(|window| window.states.iter().take(max_older_count));
        Self { states: [state].into_iter().chain(older_states.cloned()).collect() }
    }

    /// Advances this window by one slot. Its clones do not change.
    pub fn apply_update(&mut self, update: &SlotUpdate) -> Result<(), SlotGapError> {
        *self = Self::from_state(self.get_newest_state().derive_next(update)?, Some(self));
        Ok(())
    }

    /// Returns the states by age. Clones of this window do not change.
    pub fn get_states_mut(&mut self) -> &mut [SlotState] {
        Arc::make_mut(&mut self.states)
    }

    pub fn get_newest_slot(&self) -> Slot {
        self.get_newest_state().get_slot()
    }

    pub fn get_newest_state(&self) -> &SlotState {
        &self.states[0]
    }

    pub fn find_incomplete_slots(&self) -> IncompleteSlots {
        let compute_mask = |is_missed: fn(&WatchedState) -> bool| {
            let bits = self.states.iter().map(|state| state.get_watched_state().is_some_and(is_missed));
            bits.rev().fold(0, |mask, bit| mask << 1 | u8::from(bit))
        };
        IncompleteSlots {
            unpolled: compute_mask(|watched| watched.solana_slot.is_none()),
            unstreamed: compute_mask(|watched| matches!(watched.streamed, StreamedState::Missing)),
        }
    }

    /// Returns a window of only the newest slot, as an executor without a stream has it.
    pub fn copy_without_stream(&self) -> Self {
        let mut state = self.get_newest_state().clone();
        let streamed = state.get_watched_state_mut().map(|watched| &mut watched.streamed);
        if let Some(streamed @ StreamedState::Present(_)) = streamed {
            *streamed = StreamedState::Missing;
        }
        Self::from_state(state, None)
    }

    /// Returns the state of `pinned_slot`. A slot before the window's snapshot never arrives, so it is stale too.
    pub fn get_pinned_state(&self, pinned_slot: Slot) -> Result<&SlotState, BuildError> {
        let age = self.get_newest_slot().checked_sub(pinned_slot).ok_or(BuildError::SlotUnavailable)?;
        let state = usize::try_from(age).ok().and_then(|age| self.states.get(age));
        state.ok_or(BuildError::Refused(RefusalReason::StalePin))
    }
}
