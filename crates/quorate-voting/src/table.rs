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
    /// Hashes only the prefix, so that a compact message finds its intent.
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
        self.iter_by_prefix(key.to_prefix()).find(|&index| self.get(index).is_some_and(|entry| entry.header.key == key))
    }

    pub fn list_indexes(&self) -> Vec<IntentIndex> {
        self.indexes.iter_indexes().collect()
    }

    pub fn insert(&mut self, key: IntentKey, intent: Intent<W>) -> IntentIndex {
        if self.free_indexes.is_empty() {
            let start = self.chunks.len() * CHUNK_LENGTH;
            self.free_indexes.extend((start..start + CHUNK_LENGTH).rev().map(IntentIndex::from_usize));
            self.chunks.push(std::iter::repeat_with(|| None).take(CHUNK_LENGTH).collect());
        }
        let (index, prefix) = (self.free_indexes.pop().expect("a chunk was added"), key.to_prefix());
        self.indexes.insert(prefix, index);
        self.free_indexes.last().inspect(|next_index| prefetch_value(self.get_cell(**next_index)));
        *self.get_cell_mut(index) = Some(Entry { header: Header::new(key), intent });
        index
    }

    pub fn remove(&mut self, index: IntentIndex) {
        let Some(prefix) = self.get(index).map(|entry| entry.header.key.to_prefix()) else { return };
        *self.get_cell_mut(index) = None;
        self.indexes.remove(prefix, index);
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
