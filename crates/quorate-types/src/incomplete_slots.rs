//! The recent slots whose accounts an executor lacks on Solana.

use serde::{Deserialize, Serialize};

use crate::Slot;

/// Bit `i` of each mask is about the slot `i` before the executor's newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncompleteSlots {
    /// The polls have missed the block, and never get its accounts.
    pub unpolled: u8,
    /// The stream has not supplied the block. It may do so later.
    pub unstreamed: u8,
}

impl IncompleteSlots {
    /// Returns the masks of the slot that is `age` before the newest.
    pub fn skip_slots(self, age: Slot) -> Self {
        let shift_mask = |mask: u8| mask.unbounded_shr(age.min(8) as u32);
        Self { unpolled: shift_mask(self.unpolled), unstreamed: shift_mask(self.unstreamed) }
    }

    pub fn is_newest_polled(self) -> bool {
        self.unpolled & 1 == 0
    }

    pub fn is_newest_complete(self) -> bool {
        (self.unpolled | self.unstreamed) & 1 == 0
    }
}
