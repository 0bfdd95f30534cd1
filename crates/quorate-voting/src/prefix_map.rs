//! A multimap from key prefixes to intent indexes. Unlike a library's hash table, it can prefetch a prefix's bucket.

use quorate_types::{KeyPrefix, prefetch_value};

use crate::intent_index::IntentIndex;

const MIN_BUCKET_COUNT: usize = 1024;

type Bucket = Option<(KeyPrefix, IntentIndex)>;

/// Open addressing with linear probing, at most a quarter full. Each further probe is a mispredicted branch.
pub(super) struct PrefixMap {
    buckets: Vec<Bucket>,
    entry_count: usize,
}

impl PrefixMap {
    pub fn new() -> Self {
        Self { buckets: vec![None; MIN_BUCKET_COUNT], entry_count: 0 }
    }

    /// A prefix is uniform except for its top bits, which select the shard.
    fn get_home_position(&self, prefix: KeyPrefix) -> usize {
        self.wrap_position((u64::from(prefix.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize)
    }

    fn wrap_position(&self, position: usize) -> usize {
        position & (self.buckets.len() - 1)
    }

    fn iter_positions(&self, prefix: KeyPrefix) -> impl Iterator<Item = usize> {
        (self.get_home_position(prefix)..).map(|position| self.wrap_position(position))
    }

    pub fn prefetch_bucket(&self, prefix: KeyPrefix) {
        prefetch_value(&self.buckets[self.get_home_position(prefix)]);
    }

    pub fn iter_by_prefix(&self, prefix: KeyPrefix) -> impl Iterator<Item = IntentIndex> {
        let entries = self.iter_positions(prefix).map_while(|position| self.buckets[position]);
        entries.filter(move |entry| entry.0 == prefix).map(|entry| entry.1)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (KeyPrefix, IntentIndex)> {
        self.buckets.iter().flatten().copied()
    }

    pub fn insert(&mut self, prefix: KeyPrefix, index: IntentIndex) {
        if 4 * self.entry_count >= self.buckets.len() {
            let old = std::mem::replace(self, Self { buckets: vec![None; 2 * self.buckets.len()], entry_count: 0 });
            old.buckets.into_iter().flatten().for_each(|(prefix, index)| self.insert(prefix, index));
        }
        let position = self.iter_positions(prefix).find(|&position| self.buckets[position].is_none());
        self.buckets[position.expect("the map has empty buckets")] = Some((prefix, index));
        self.entry_count += 1;
    }

    /// Removes an entry that the map has, and moves later entries back so that no probe sequence has a gap.
    pub fn remove(&mut self, prefix: KeyPrefix, index: IntentIndex) {
        let position = self.iter_positions(prefix).find(|&position| self.buckets[position] == Some((prefix, index)));
        let mut gap = position.expect("the positions never end");
        let mut position = self.wrap_position(gap + 1);
        while let Some(entry) = self.buckets[position] {
            let get_distance = |start: usize| self.wrap_position(position.wrapping_sub(start));
            if get_distance(self.get_home_position(entry.0)) >= get_distance(gap) {
                self.buckets[std::mem::replace(&mut gap, position)] = Some(entry);
            }
            position = self.wrap_position(position + 1);
        }
        self.buckets[gap] = None;
        self.entry_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn map_agrees_with_a_list_through_growth_collisions_and_removals() {
        let (mut map, mut expected) = (PrefixMap::new(), Vec::new());
        for step in 0..20_000_u64 {
            let random = xxhash_rust::xxh3::xxh3_64(&step.to_le_bytes());
            let prefix = KeyPrefix((random % 1_500) as u32);
            if random >> 32 & 7 < 3 && !expected.is_empty() {
                let (prefix, index) = expected.swap_remove((random >> 40) as usize % expected.len());
                map.remove(prefix, index);
            } else {
                expected.push((prefix, IntentIndex::from_usize(step as usize)));
                map.insert(prefix, IntentIndex::from_usize(step as usize));
            }
            let expected_count = expected.iter().filter(|entry| entry.0 == prefix).count();
            assert_eq!(map.iter_by_prefix(prefix).count(), expected_count, "step={step}");
        }
        assert!(expected.iter().all(|&(prefix, index)| map.iter_by_prefix(prefix).any(|found| found == index)));
        assert_eq!(map.iter_entries().count(), expected.len());
    }
}
