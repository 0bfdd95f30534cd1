//! How many intents have no outcome, in all, and by API token without the closed ones. Admission divides the shard's capacity by these.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use quorate_types::TokenId;

#[derive(Default)]
pub(super) struct UnfinishedCounts {
    pub total_count: usize,
    /// No count is zero.
    token_counts: HashMap<TokenId, usize>,
}

impl UnfinishedCounts {
    /// Attributes an intent that `total_count` includes to `token`.
    pub fn assign_intent(&mut self, token: TokenId) {
        *self.token_counts.entry(token).or_default() += 1;
    }

    /// Reverses [`Self::assign_intent`] for an intent that is closed or has ended.
    pub fn unassign_intent(&mut self, token: Option<TokenId>) {
        if let Some(Entry::Occupied(mut entry)) = token.map(|token| self.token_counts.entry(token)) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    pub fn count_active_tokens(&self) -> usize {
        self.token_counts.len()
    }

    pub fn get_token_count(&self, token: Option<TokenId>) -> usize {
        token.and_then(|token| self.token_counts.get(&token)).copied().unwrap_or(0)
    }
}
