//! The outcomes that a quorum acknowledged only after their callers had got `pending`. The next call gets one at once,
//! even if its wait is shorter than a round trip.

use std::collections::VecDeque;

use hashbrown::HashMap;
use quorate_types::{IntentKey, Outcome};

/// Past this many outcomes in a shard, the oldest is dropped.
const CAPACITY: usize = 65_536;

#[derive(Default)]
pub(super) struct ConfirmedOutcomes {
    by_key: HashMap<IntentKey, Outcome>,
    keys: VecDeque<IntentKey>,
}

impl ConfirmedOutcomes {
    pub fn insert(&mut self, outcome: Outcome) {
        let key = outcome.key;
        if self.by_key.insert(key, outcome).is_none() {
            self.keys.push_back(key);
        }
        if self.keys.len() > CAPACITY {
            self.keys.pop_front().map(|key| self.by_key.remove(&key));
        }
    }

    pub fn find_outcome(&self, key: IntentKey) -> Option<&Outcome> {
        self.by_key.get(&key)
    }
}
