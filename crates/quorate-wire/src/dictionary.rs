//! The dictionary through which a request names a recurring account address in two bytes.
//!
//! Each executor numbers the addresses that it sends often, and copies the entries to its peers beside its heartbeats.
//!
//! - Within one incarnation of the sender an index has one address, and a replica stores each entry with its full
//!   index. A reference therefore expands to the right address or not at all.
//! - A request refers only to entries that its receiver has acknowledged, so it depends on no packet in flight.

use std::ops::Range;

use hashbrown::HashTable;
use quorate_rules::Incarnation;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub type Address = [u8; 32];
/// The number of entries that the sender's incarnation created before this one.
pub type EntryIndex = u64;

/// Entry `index + CAPACITY` replaces entry `index`.
const CAPACITY: u64 = 1 << 14;
/// Requests refer only to this many newest entries. The rest of `CAPACITY` serves packets that arrive late.
pub const WINDOW_LENGTH: u64 = CAPACITY * 7 / 8;
/// An entry that is used at this age is created again, so that peers hold the new one before the old one expires.
const RENEWAL_AGE: u64 = CAPACITY * 3 / 4;
/// An address gets an entry if it recurs within about this many addresses without one.
const CANDIDATE_COUNT: usize = 1 << 12;
/// Bounds the dictionary's own traffic, whatever the requests contain.
const MAX_INSERTIONS_PER_HEARTBEAT: u32 = 16;
/// Above the insertion limit, so that a restarted peer catches up. A frame of this many entries fits one datagram.
const MAX_DEFINITIONS_PER_HEARTBEAT: u64 = 32;
/// Definitions count as lost after this many acknowledgements without progress, which exceeds any round trip.
const MAX_STALLED_ACKNOWLEDGEMENT_COUNT: u32 = 50;

fn to_position(index: EntryIndex) -> usize {
    (index % CAPACITY) as usize
}

fn store_entry<T: Clone + Default>(entries: &mut Vec<T>, index: EntryIndex, entry: T) {
    let position = to_position(index);
    entries.resize(entries.len().max(position + 1), T::default());
    entries[position] = entry;
}

/// The indexes of an address's two newest entries, newest first. They are equal if it has only one.
pub type EntryIndexes = [EntryIndex; 2];

#[derive(Clone, Default)]
struct Entry {
    address: Address,
    indexes: EntryIndexes,
}

/// The sender's dictionary. All links share it, so an address is looked up once per request.
#[derive(Default)]
pub struct Dictionary {
    hash_seed: u64,
    entries: Vec<Entry>,
    next_index: EntryIndex,
    /// The position in `entries` of each address's newest entry.
    positions: HashTable<u16>,
    /// Parts of the hashes of recent addresses without an entry.
    candidates: Vec<u16>,
    insertion_budget: u32,
}

impl Dictionary {
    pub fn new(hash_seed: u64) -> Self {
        Self { hash_seed, ..Self::default() }
    }

    /// Returns the indexes that a request may refer to once a peer has acknowledged them.
    pub fn get_window(&self) -> Range<EntryIndex> {
        self.next_index.saturating_sub(WINDOW_LENGTH)..self.next_index
    }

    pub fn get_address(&self, index: EntryIndex) -> &Address {
        &self.entries[to_position(index)].address
    }

    pub fn refill_insertion_budget(&mut self) {
        self.insertion_budget = MAX_INSERTIONS_PER_HEARTBEAT;
    }

    /// Counts one use of `address`, and returns the entries that it had before.
    pub fn record_address(&mut self, address: &Address) -> Option<EntryIndexes> {
        let hash = xxh3_64_with_seed(address, self.hash_seed);
        let position = self.positions.find(hash, |&position| self.entries[usize::from(position)].address == *address);
        let indexes = position.map(|&position| self.entries[usize::from(position)].indexes);
        let needs_entry = match indexes {
            Some([newest_index, _]) => self.next_index - newest_index > RENEWAL_AGE,
            None => self.record_candidate(hash),
        };
        if needs_entry && self.insertion_budget > 0 {
            self.insertion_budget -= 1;
            self.insert_entry(hash, address, indexes.map(|[newest_index, _]| newest_index));
        }
        indexes
    }

    /// Returns whether the address with `hash` was a candidate already.
    fn record_candidate(&mut self, hash: u64) -> bool {
        self.candidates.resize(CANDIDATE_COUNT, 0);
        let fingerprint = (hash >> 32) as u16;
        std::mem::replace(&mut self.candidates[hash as usize % CANDIDATE_COUNT], fingerprint) == fingerprint
    }

    fn insert_entry(&mut self, hash: u64, address: &Address, previous_index: Option<EntryIndex>) {
        let index = self.next_index;
        self.next_index += 1;
        for replaced_index in [index.checked_sub(CAPACITY), previous_index].into_iter().flatten() {
            let replaced_hash = xxh3_64_with_seed(self.get_address(replaced_index), self.hash_seed);
            let is_replaced = |&position: &u16| usize::from(position) == to_position(replaced_index);
            if let Ok(found) = self.positions.find_entry(replaced_hash, is_replaced) {
                found.remove();
            }
        }
        let entry = Entry { address: *address, indexes: [index, previous_index.unwrap_or(index)] };
        store_entry(&mut self.entries, index, entry);
        self.positions.insert_unique(hash, to_position(index) as u16, |&position| {
            xxh3_64_with_seed(&self.entries[usize::from(position)].address, self.hash_seed)
        });
    }
}

/// How far the sender has copied its dictionary to one peer.
#[derive(Clone, Copy, Default)]
pub struct Replication {
    /// The peer holds the entries of the window that precede this index.
    pub acknowledged_index: EntryIndex,
    sent_index: EntryIndex,
    stalled_count: u32,
    /// Whether an acknowledgement has arrived since the last definitions. A silent peer gets none.
    is_responsive: bool,
}

impl Replication {
    /// A lower `index` than before is accepted, because a peer that restarts loses its replica.
    pub fn handle_acknowledgement(&mut self, index: EntryIndex) {
        let is_stalled = index <= self.acknowledged_index && index < self.sent_index;
        self.stalled_count = if is_stalled { self.stalled_count + 1 } else { 0 };
        if self.stalled_count >= MAX_STALLED_ACKNOWLEDGEMENT_COUNT || index > self.sent_index {
            (self.sent_index, self.stalled_count) = (index, 0);
        }
        (self.acknowledged_index, self.is_responsive) = (index, true);
    }

    /// Returns the entries of `window` to send with this heartbeat.
    pub fn take_definitions(&mut self, window: Range<EntryIndex>) -> Option<Range<EntryIndex>> {
        let start = self.sent_index.max(window.start);
        if start >= window.end || !std::mem::take(&mut self.is_responsive) {
            return None;
        }
        self.sent_index = window.end.min(start + MAX_DEFINITIONS_PER_HEARTBEAT);
        Some(start..self.sent_index)
    }
}

/// The receiver's copy of one peer's dictionary.
#[derive(Default)]
pub struct Replica {
    pub incarnation: Incarnation,
    entries: Vec<Option<(EntryIndex, Address)>>,
    /// The first index of the sender's window that has not arrived.
    missing_index: EntryIndex,
}

impl Replica {
    pub fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, ..Self::default() }
    }

    pub fn get_missing_index(&self) -> EntryIndex {
        self.missing_index
    }

    pub fn find_address(&self, index: EntryIndex) -> Option<&Address> {
        let (stored_index, address) = self.entries.get(to_position(index))?.as_ref()?;
        (*stored_index == index).then_some(address)
    }

    /// Stores consecutive entries. The sender no longer refers to those before `window_start`.
    pub fn insert_entries(&mut self, window_start: EntryIndex, first_index: EntryIndex, addresses: &[Address]) {
        self.missing_index = self.missing_index.max(window_start);
        for (index, address) in (first_index..EntryIndex::MAX).zip(addresses) {
            // A late definition must not replace a newer entry.
            let stored = self.entries.get(to_position(index)).and_then(Option::as_ref);
            if stored.is_none_or(|(stored_index, _)| *stored_index < index) {
                store_entry(&mut self.entries, index, Some((index, *address)));
            }
        }
        while self.find_address(self.missing_index).is_some() {
            self.missing_index += 1;
        }
    }
}
