//! The open calls by tag.
//!
//! Tags are consecutive, and calls are acknowledged, answered and reviewed nearly in that order. So they lie in pages, which
//! the CPU prefetches; in a hash table each of those steps missed the cache. `journal/testbed-cost.md` has the measurements.

use std::collections::VecDeque;
use std::ops::Index;

use hashbrown::HashMap;

const PAGE_LENGTH: usize = 16;
/// The oldest pages are dissolved while the pages have more than this many entries per call.
const MAX_ENTRIES_PER_CALL: usize = 4;

struct Page<T> {
    entries: [Option<T>; PAGE_LENGTH],
    call_count: usize,
}

pub(super) struct CallTable<T> {
    pages: VecDeque<Box<Page<T>>>,
    /// The tag of the first page's first entry.
    first_tag: u64,
    paged_count: usize,
    /// The calls with lower tags. Boxed, so that growing the table during an outage moves little memory.
    old_calls: HashMap<u64, Box<T>>,
}

impl<T> CallTable<T> {
    pub fn new() -> Self {
        Self { pages: VecDeque::new(), first_tag: 0, paged_count: 0, old_calls: HashMap::new() }
    }

    pub fn len(&self) -> usize {
        self.paged_count + self.old_calls.len()
    }

    /// Returns the indexes of the page and of the entry, or `None` for an old call.
    fn locate_tag(&self, tag: u64) -> Option<(usize, usize)> {
        let offset = usize::try_from(tag.checked_sub(self.first_tag)?).ok()?;
        Some((offset / PAGE_LENGTH, offset % PAGE_LENGTH))
    }

    pub fn get(&self, tag: &u64) -> Option<&T> {
        match self.locate_tag(*tag) {
            Some((page_index, index)) => self.pages.get(page_index)?.entries[index].as_ref(),
            None => self.old_calls.get(tag).map(Box::as_ref),
        }
    }

    pub fn get_mut(&mut self, tag: &u64) -> Option<&mut T> {
        match self.locate_tag(*tag) {
            Some((page_index, index)) => self.pages.get_mut(page_index)?.entries[index].as_mut(),
            None => self.old_calls.get_mut(tag).map(Box::as_mut),
        }
    }

    /// `tag` must follow the previous one, or be below [`PAGE_LENGTH`] in an empty table.
    pub fn insert(&mut self, tag: u64, call: T) {
        let (page_index, index) = self.locate_tag(tag).expect("tags ascend");
        if page_index == self.pages.len() {
            self.pages.push_back(Box::new(Page { entries: [const { None }; PAGE_LENGTH], call_count: 0 }));
        }
        let page = &mut self.pages[page_index];
        page.entries[index] = Some(call);
        page.call_count += 1;
        self.paged_count += 1;
    }

    pub fn remove(&mut self, tag: &u64) {
        let Some((page_index, index)) = self.locate_tag(*tag) else { return drop(self.old_calls.remove(tag)) };
        let Some(page) = self.pages.get_mut(page_index).filter(|page| page.entries[index].is_some()) else { return };
        page.entries[index] = None;
        page.call_count -= 1;
        self.paged_count -= 1;
        self.release_pages();
    }

    /// The last page stays, because later tags may belong to it.
    fn release_pages(&mut self) {
        while let Some(spare_page_count) = self.pages.len().checked_sub(2)
            && (self.pages[0].call_count == 0
                || spare_page_count * PAGE_LENGTH > MAX_ENTRIES_PER_CALL * self.paged_count)
        {
            let mut page = self.pages.pop_front().expect("there are two pages");
            if page.call_count > 0 {
                let calls = (self.first_tag..).zip(&mut page.entries);
                self.old_calls.extend(calls.filter_map(|(tag, entry)| Some((tag, Box::new(entry.take()?)))));
            }
            self.paged_count -= page.call_count;
            self.first_tag += PAGE_LENGTH as u64;
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        let entries = (self.first_tag..).zip(self.pages.iter_mut().flat_map(|page| &mut page.entries));
        let old_calls = self.old_calls.iter_mut().map(|(tag, call)| (*tag, call.as_mut()));
        old_calls.chain(entries.filter_map(|(tag, entry)| Some((tag, entry.as_mut()?))))
    }
}

impl<T> Index<&u64> for CallTable<T> {
    type Output = T;

    fn index(&self, tag: &u64) -> &T {
        self.get(tag).expect("the caller has just seen the call")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn table_equals_a_map_and_its_pages_follow_the_number_of_calls() {
        for seed in 0..20 {
            let (mut random, mut table, mut expected) =
                (StdRng::seed_from_u64(seed), CallTable::new(), BTreeMap::new());
            for tag in 1..3_000_u64 {
                table.insert(tag, !tag);
                expected.insert(tag, !tag);
                for _ in 0..random.random_range(0..=seed % 10) {
                    let max_age = if random.random_bool(0.1) { tag } else { 50 };
                    let removed_tag = (tag + 20).saturating_sub(random.random_range(0..=max_age));
                    assert_eq!(table.get(&removed_tag), expected.get(&removed_tag), "seed={seed}");
                    table.remove(&removed_tag);
                    expected.remove(&removed_tag);
                }
                assert_eq!(table.len(), expected.len(), "seed={seed}");
                assert!(table.pages.len() <= 3 + MAX_ENTRIES_PER_CALL * table.len() / PAGE_LENGTH, "seed={seed}");
            }
            assert_eq!(BTreeMap::from_iter(table.iter_mut().map(|(tag, call)| (tag, *call))), expected, "seed={seed}");
        }
    }

    #[test]
    fn one_unanswered_call_keeps_no_pages() {
        let mut table = CallTable::new();
        table.insert(1, "unanswered");
        for tag in 2..1_000 {
            table.insert(tag, "answered");
            table.remove(&tag);
        }
        assert_eq!((table[&1], table.pages.len()), ("unanswered", 1));
    }
}
