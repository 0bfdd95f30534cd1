//! Reuses the memory of finished intents.

use quorate_types::prefetch_value;

use super::Voting;
use super::exchange::Exchange;
use crate::compact::CompactMessages;

/// Returns the most recently released memory, which is still in the cache. The allocator returns the oldest instead.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "the pool keeps the allocations")]
pub struct VotingPool(Vec<Box<Voting>>);

impl VotingPool {
    pub(crate) fn create_voting(&mut self, early_messages: CompactMessages) -> Box<Voting> {
        let mut voting = self.0.pop().unwrap_or_default();
        if let Some(next) = self.0.last() {
            prefetch_value(&**next);
        }
        if !early_messages.is_empty() {
            voting.exchange = Exchange::new(early_messages);
        }
        voting
    }

    pub(crate) fn release_voting(&mut self, mut voting: Box<Voting>) {
        *voting = Voting::default();
        self.0.push(voting);
    }
}
