//! What the router and the tasks share about this process's start.

use std::sync::atomic::{AtomicBool, AtomicU64};

use quorate_types::Slot;
use quorate_wire::PersistentState;

pub(crate) struct StartState {
    /// The disk was empty or damaged.
    pub has_lost_history: bool,
    /// See [`PersistentState::is_complete`].
    pub is_disk_complete: AtomicBool,
    /// See [`LocalStatus::restored_expiry_slot`](quorate_membership::LocalStatus::restored_expiry_slot).
    pub restored_expiry_slot: AtomicU64,
    /// A recovery that still waits after this slot stores the scanned landings without logging them.
    pub last_logged_slot: AtomicU64,
}

impl StartState {
    pub fn new(persistent_state: &PersistentState) -> Self {
        Self {
            has_lost_history: persistent_state.transferred_epoch.is_none(),
            is_disk_complete: AtomicBool::new(persistent_state.is_complete),
            restored_expiry_slot: AtomicU64::new(0),
            last_logged_slot: AtomicU64::new(Slot::MAX),
        }
    }
}
