//! A map that retains the values of the most recent intents.

use std::collections::VecDeque;

use hashbrown::HashMap;
use quorate_types::IntentKey;

const CAPACITY: usize = 50_000;

#[derive(Debug)]
pub struct RecentMap<Value> {
    values: HashMap<IntentKey, Value>,
    /// The keys of `values`, oldest first.
    keys: VecDeque<IntentKey>,
}

impl<Value> Default for RecentMap<Value> {
    fn default() -> Self {
        Self { values: HashMap::new(), keys: VecDeque::new() }
    }
}

impl<Value> RecentMap<Value> {
    pub fn get(&self, key: IntentKey) -> Option<&Value> {
        self.values.get(&key)
    }

    /// Stores `value`, and removes the oldest key if the map is full.
    pub fn insert(&mut self, key: IntentKey, value: Value) {
        if self.values.insert(key, value).is_none() {
            self.keys.push_back(key);
        }
        if self.keys.len() > CAPACITY
            && let Some(oldest_key) = self.keys.pop_front()
        {
            self.values.remove(&oldest_key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_map_removes_only_its_oldest_key() {
        let (mut map, create_key) = (RecentMap::default(), |index: usize| IntentKey((index as u128).to_le_bytes()));
        (0..CAPACITY).chain([1, CAPACITY]).for_each(|index| map.insert(create_key(index), index));
        assert_eq!([0, 1, CAPACITY].map(|index| map.get(create_key(index))), [None, Some(&1), Some(&CAPACITY)]);
    }
}
