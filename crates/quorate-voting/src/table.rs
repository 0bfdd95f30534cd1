//! The intents of a shard, by index and by key prefix.

use quorate_types::{IntentKey, KeyPrefix, prefetch_value};

use crate::context::Header;
use crate::intent::Intent;
use crate::intent_index::IntentIndex;
use crate::prefix_map::PrefixMap;

/// A batch of this many intents fits in the second-level cache.
pub const PREFETCH_BATCH_COUNT: usize = 64;
/// The table grows by this many entries at a time, so no entry moves and no burst waits for a copy.
const CHUNK_LENGTH: usize = 256;

pub(super) struct Entry<W> {
    pub header: Header,
    pub intent: Intent<W>,
}

pub(super) struct IntentTable<W> {
    /// Hashes only the prefix, so that a compact message finds its intent. Each member of a batch has an entry.
    indexes: PrefixMap,
    chunks: Vec<Box<[Option<Entry<W>>]>>,
    free_indexes: Vec<IntentIndex>,
}

impl<W> IntentTable<W> {
    pub fn new() -> Self {
        Self { indexes: PrefixMap::new(), chunks: Vec::new(), free_indexes: Vec::new() }
    }

    fn get_cell(&self, index: IntentIndex) -> &Option<Entry<W>> {
        &self.chunks[index.to_usize() / CHUNK_LENGTH][index.to_usize() % CHUNK_LENGTH]
    }

    fn get_cell_mut(&mut self, index: IntentIndex) -> &mut Option<Entry<W>> {
        &mut self.chunks[index.to_usize() / CHUNK_LENGTH][index.to_usize() % CHUNK_LENGTH]
    }

    pub fn get(&self, index: IntentIndex) -> Option<&Entry<W>> {
        self.get_cell(index).as_ref()
    }

    pub fn get_mut(&mut self, index: IntentIndex) -> Option<&mut Entry<W>> {
        self.get_cell_mut(index).as_mut()
    }

    pub fn iter_by_prefix(&self, prefix: KeyPrefix) -> impl Iterator<Item = IntentIndex> {
        self.indexes.iter_by_prefix(prefix)
    }

    pub fn find_index(&self, key: IntentKey) -> Option<IntentIndex> {
        let has_key = |Entry { header, .. }: &Entry<W>| {
            header.key == key || header.batch.as_ref().is_some_and(|batch| batch.has_key(key))
        };
        self.iter_by_prefix(key.to_prefix()).find(|&index| self.get(index).is_some_and(has_key))
    }

    pub fn list_indexes(&self) -> Vec<IntentIndex> {
        let is_first =
            |&(prefix, index): &_| self.get(index).is_some_and(|entry| entry.header.key.to_prefix() == prefix);
        self.indexes.iter_entries().filter(is_first).map(|(_, index)| index).collect()
    }

    pub fn insert(&mut self, entry: Entry<W>) -> IntentIndex {
        if self.free_indexes.is_empty() {
            let start = self.chunks.len() * CHUNK_LENGTH;
            self.free_indexes.extend((start..start + CHUNK_LENGTH).rev().map(IntentIndex::from_usize));
            self.chunks.push(std::iter::repeat_with(|| None).take(CHUNK_LENGTH).collect());
        }
        let (index, prefix) = (self.free_indexes.pop().expect("a chunk was added"), entry.header.key.to_prefix());
        self.indexes.insert(prefix, index);
        self.free_indexes.last().inspect(|next_index| prefetch_value(self.get_cell(**next_index)));
        *self.get_cell_mut(index) = Some(entry);
        index
    }

    /// Lets `key`, a further member of the batch at `index`, find it.
    pub fn insert_member(&mut self, key: IntentKey, index: IntentIndex) {
        self.indexes.insert(key.to_prefix(), index);
    }

    /// Inserts `entry`, whose members have left the batch at `old_index`.
    pub fn insert_split(&mut self, old_index: IntentIndex, entry: Entry<W>) -> IntentIndex {
        let other_keys = Vec::from_iter(entry.header.iter_other_keys());
        self.indexes.remove(entry.header.key.to_prefix(), old_index);
        let index = self.insert(entry);
        for key in other_keys {
            self.indexes.remove(key.to_prefix(), old_index);
            self.insert_member(key, index);
        }
        index
    }

    pub fn remove(&mut self, index: IntentIndex) {
        let cell = &mut self.chunks[index.to_usize() / CHUNK_LENGTH][index.to_usize() % CHUNK_LENGTH];
        let Some(Entry { header, .. }) = cell else { return };
        header.iter_other_keys().for_each(|key| self.indexes.prefetch_bucket(key.to_prefix()));
        header.iter_other_keys().chain([header.key]).for_each(|key| self.indexes.remove(key.to_prefix(), index));
        *cell = None;
        self.free_indexes.push(index);
    }

    pub fn prefetch_bucket(&self, prefix: KeyPrefix) {
        self.indexes.prefetch_bucket(prefix);
    }

    pub fn prefetch_entry(&self, index: IntentIndex) {
        prefetch_value(self.get_cell(index));
    }

    /// Starts to load what the entry at `index` refers to. The entry itself should be in the cache.
    pub fn prefetch_stage(&self, index: IntentIndex) {
        let Some(entry) = self.get(index) else { return };
        match entry.intent.get_voting() {
            Some(voting) => prefetch_value(voting),
            // A finished intent may leave the table.
            None => self.prefetch_bucket(entry.header.key.to_prefix()),
        }
    }
}
