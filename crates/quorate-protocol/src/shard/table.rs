//! The intents of a shard, by key and by key prefix.

use hashbrown::HashTable;
use smallvec::SmallVec;

use super::intent::{Intent, Stage};
use super::prefetch::prefetch_value;
use crate::{IntentKey, KeyPrefix};

/// A batch of this many intents fits in the first-level cache.
pub const PREFETCH_BATCH_COUNT: usize = 16;

/// Hashes only the prefix, so that a compact message finds its intent.
pub(super) struct IntentTable<W>(HashTable<(IntentKey, Box<Intent<W>>)>);

/// A prefix is uniform except for its top bits, which select the shard; the multiplication spreads the rest.
fn hash_prefix(prefix: KeyPrefix) -> u64 {
    u64::from(prefix.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl<W> IntentTable<W> {
    pub fn new() -> Self {
        Self(HashTable::new())
    }

    pub fn get_mut(&mut self, key: IntentKey) -> Option<&mut Intent<W>> {
        self.0.find_mut(hash_prefix(key.to_prefix()), |entry| entry.0 == key).map(|entry| &mut *entry.1)
    }

    pub fn get_or_insert_with(&mut self, key: IntentKey, create: impl FnOnce() -> Intent<W>) -> &mut Intent<W> {
        let hash = hash_prefix(key.to_prefix());
        let entry = self.0.entry(hash, |entry| entry.0 == key, |entry| hash_prefix(entry.0.to_prefix()));
        &mut entry.or_insert_with(|| (key, Box::new(create()))).into_mut().1
    }

    pub fn iter_keys(&self, prefix: KeyPrefix) -> impl Iterator<Item = IntentKey> {
        self.0.iter_hash(hash_prefix(prefix)).map(|entry| entry.0).filter(move |key| key.to_prefix() == prefix)
    }

    /// Starts to load the intents with `prefixes` into the cache.
    pub fn prefetch(&self, prefixes: impl Iterator<Item = KeyPrefix>) {
        let find_intent = |prefix| self.0.find(hash_prefix(prefix), |entry| entry.0.to_prefix() == prefix);
        let intents: SmallVec<[&Intent<W>; PREFETCH_BATCH_COUNT]> =
            prefixes.filter_map(find_intent).map(|entry| &*entry.1).inspect(|intent| prefetch_value(*intent)).collect();
        for intent in intents {
            if let Stage::Voting(voting) = &intent.stage {
                prefetch_value(&**voting);
            }
        }
    }

    pub fn remove(&mut self, key: IntentKey) {
        if let Ok(entry) = self.0.find_entry(hash_prefix(key.to_prefix()), |entry| entry.0 == key) {
            entry.remove();
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (IntentKey, &mut Intent<W>)> {
        self.0.iter_mut().map(|entry| (entry.0, &mut *entry.1))
    }
}
