//! The handle of an intent within its shard.

use std::num::NonZeroU32;

/// An intent's position in the table. The shard's queues hold these, and an index is reused after its intent has left.
/// A queue entry therefore only prompts a look at the intent's own state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct IntentIndex(NonZeroU32);

impl IntentIndex {
    pub fn from_usize(index: usize) -> Self {
        Self(NonZeroU32::MIN.saturating_add(index as u32))
    }

    pub fn to_usize(self) -> usize {
        self.0.get() as usize - 1
    }
}
