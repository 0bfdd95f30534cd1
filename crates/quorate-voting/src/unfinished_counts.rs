//! How many intents have no outcome, in all, and by API token without the closed ones. Admission divides the shard's capacity by these.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use quorate_types::TokenId;

#[derive(Default)]
pub(super) struct UnfinishedCounts {
    pub total_count: usize,
    /// No count is zero.
    token_counts: HashMap<TokenId, usize>,
    /// The sum of `token_counts`.
    assigned_count: usize,
}

impl UnfinishedCounts {
    /// Attributes an intent that `total_count` includes to `token`.
    pub fn assign_intent(&mut self, token: TokenId) {
        *self.token_counts.entry(token).or_default() += 1;
        self.assigned_count += 1;
    }

    /// Reverses [`Self::assign_intent`] for an intent that is closed or has ended.
    pub fn unassign_intent(&mut self, token: Option<TokenId>) {
        if let Some(Entry::Occupied(mut entry)) = token.map(|token| self.token_counts.entry(token)) {
            *entry.get_mut() -= 1;
            self.assigned_count -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    /// Returns whether `token` has less than half of an equal share, and so is not the cause of a backlog.
    pub fn is_light_token(&self, token: Option<TokenId>) -> bool {
        2 * self.get_token_count(token) * self.token_counts.len() < self.assigned_count
    }

    pub fn get_token_count(&self, token: Option<TokenId>) -> usize {
        token.and_then(|token| self.token_counts.get(&token)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_is_light_beside_a_flood_but_not_among_equal_tokens() {
        let is_first_light = |intent_counts: &[usize]| {
            let (mut counts, to_token) =
                (UnfinishedCounts::default(), |index: usize| TokenId::from_name(&index.to_string()));
            for (index, &intent_count) in intent_counts.iter().enumerate() {
                (0..intent_count).for_each(|_| counts.assign_intent(to_token(index)));
            }
            counts.is_light_token(Some(to_token(0)))
        };
        assert_eq!(
            [&[100, 1_900][..], &[0, 1_900], &[100; 20], &[100]].map(is_first_light),
            [true, true, false, false]
        );
    }
}
