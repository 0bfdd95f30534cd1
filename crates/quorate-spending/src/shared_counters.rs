//! Bounds the number of counters. Past the limit, the mints without a cap share a fixed number of further counters.
//!
//! A mint's own counter starts at the value of its shared one, so a cap that is added later misses no landing. It may
//! include those of other mints.

use quorate_types::{Budget, Resource};
use quorate_wire::Counter;

use crate::{MAX_COUNTER_COUNT, State};

const SHARED_COUNTER_COUNT: u64 = 4_096;

/// Returns the budget of the counter that a mint's `budget` shares with others. No real mint has its address.
fn find_shared_budget(budget: Budget) -> Option<Budget> {
    let Resource::Mint(mint) = budget.resource else { return None };
    let mut address = [0xff; 32];
    if mint[8..] == address[8..] && u64::from_le_bytes(mint.as_chunks().0[0]) < SHARED_COUNTER_COUNT {
        return None;
    }
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&mint, budget.token.map_or(0, |token| token.0.get().into()));
    address[..8].copy_from_slice(&(hash % SHARED_COUNTER_COUNT).to_le_bytes());
    Some(Budget { token: None, resource: Resource::Mint(address) })
}

impl State {
    /// Returns whether `budget` gets a counter of its own only below [`MAX_COUNTER_COUNT`].
    pub(super) fn is_optional(&self, budget: Budget) -> bool {
        matches!(budget.resource, Resource::Mint(_)) && !self.capped_budgets.contains(&budget)
    }

    /// Creates the counter for the amounts of `budget` if there is none, and returns the budget under which it is kept.
    pub(super) fn open_counter(&mut self, budget: Budget) -> Budget {
        if self.counters.contains_key(&budget) {
            return budget;
        }
        let shared_budget = find_shared_budget(budget);
        let is_shared = self.is_optional(budget) && self.counters.len() >= MAX_COUNTER_COUNT;
        let initial: Counter = shared_budget.and_then(|shared| self.counters.get(&shared).copied()).unwrap_or_default();
        let counted_budget = shared_budget.filter(|_| is_shared).unwrap_or(budget);
        self.counters.insert(counted_budget, initial);
        counted_budget
    }
}
