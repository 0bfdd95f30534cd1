//! A data directory: a log and an outcome store, each of which keeps only a prefix in a crash.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use quorate_types::{HashRecords, IntentKey, Outcome, OutcomeFilter, Slot};
use quorate_wire::{ClusterVersion, Damaged, LogRecord};
use rand::Rng;

use crate::RollbackScope;

#[derive(Clone, Debug, Default)]
pub(crate) struct Log {
    /// Encoded records. A record's sequence is its index plus one.
    records: Vec<Vec<u8>>,
    truncated_count: usize,
    synced_count: usize,
    /// A truncation, and the number of records that must be durable before it takes effect.
    pending_truncation: Option<(usize, usize)>,
    /// The records that fail their checksum.
    damaged: Option<Range<usize>>,
}

impl Log {
    pub fn append_record(&mut self, version: ClusterVersion, record: &LogRecord) {
        let mut bytes = Vec::with_capacity(128);
        record.encode(version, &mut bytes);
        self.records.push(bytes);
    }

    pub fn get_end(&self) -> u64 {
        self.records.len() as u64
    }

    pub fn get_synced_end(&self) -> u64 {
        self.synced_count as u64
    }

    /// Returns the records that become durable.
    pub fn sync_through(&mut self, ticket: u64) -> Vec<LogRecord> {
        let start = std::mem::replace(&mut self.synced_count, ticket as usize);
        self.apply_truncation();
        decode_records(&self.records[start..self.synced_count])
    }

    pub fn truncate_before(&mut self, ticket: u64) {
        self.pending_truncation = Some((ticket as usize, self.records.len()));
        self.apply_truncation();
    }

    fn apply_truncation(&mut self) {
        if let Some((count, _)) = self.pending_truncation.take_if(|pending| pending.1 <= self.synced_count) {
            self.truncated_count = count;
        }
    }

    /// Returns the intact records, and the index from which some are lost.
    pub fn read_records(&self) -> (Vec<LogRecord>, Option<usize>) {
        let Some(damaged) = &self.damaged else { return (decode_records(&self.records[self.truncated_count..]), None) };
        let before_gap = &self.records[self.truncated_count..damaged.start];
        (decode_records(&[before_gap, &self.records[damaged.end..]].concat()), Some(before_gap.len()))
    }

    /// Damages every synced record except the newest `intact_count`.
    pub fn damage_start(&mut self, intact_count: usize) {
        self.damaged = Some(self.truncated_count..self.synced_count - intact_count);
    }

    /// Damages a few synced records or, less often, many.
    pub fn damage_records(&mut self, random: &mut impl Rng) {
        if self.damaged.is_none() && self.truncated_count < self.synced_count {
            let start = random.random_range(self.truncated_count..self.synced_count);
            let max_count = if random.random_bool(0.8) { 4 } else { self.synced_count };
            self.damaged = Some(start..self.synced_count.min(start + random.random_range(1..=max_count)));
        }
    }
}

fn decode_records(records: &[Vec<u8>]) -> Vec<LogRecord> {
    records.iter().map(|bytes| LogRecord::decode(bytes).expect("the log holds what the codec wrote")).collect()
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Store {
    pub outcomes: Vec<Outcome>,
    pub synced_count: usize,
    pub last_slot: Slot,
    /// The sequence number of each intact record that the retention has kept.
    indexes: HashMap<IntentKey, usize>,
    /// Every key that was inserted, by its hash.
    keys: BTreeSet<(u64, IntentKey)>,
    /// The sequence numbers of the damaged records, and whether a read has found each.
    pub damaged: BTreeMap<usize, bool>,
}

/// Returns a hash of as many bits as the process's store has.
pub(crate) fn hash_key(key: IntentKey) -> u64 {
    (u128::from_le_bytes(key.0) >> 88) as u64
}

impl Store {
    /// Returns the outcome even if its record is damaged.
    pub fn find_outcome(&self, key: IntentKey) -> Option<Outcome> {
        let indexes = self.indexes.get(&key).into_iter().chain(self.damaged.keys());
        indexes.map(|&index| &self.outcomes[index]).find(|outcome| outcome.key == key).cloned()
    }

    pub fn may_have_outcome(&self, key: IntentKey) -> bool {
        self.indexes.contains_key(&key)
            || self.damaged.keys().any(|&index| hash_key(self.outcomes[index].key) == hash_key(key))
    }

    /// Like the process's store, it knows only the hash of a damaged record.
    pub fn read_outcome(&mut self, key: IntentKey) -> Result<Option<Outcome>, Damaged> {
        let has_damage = !self.quarantine_hash(hash_key(key)).is_empty();
        match self.indexes.get(&key) {
            None if has_damage => Err(Damaged),
            index => Ok(index.map(|&index| self.outcomes[index].clone())),
        }
    }

    pub fn read_by_hash(&mut self, hash: u64) -> HashRecords {
        let keys = self.keys.range((hash, IntentKey([0; 16]))..(hash + 1, IntentKey([0; 16])));
        let indexes = keys.filter_map(|(_, key)| self.indexes.get(key));
        let intact = indexes.map(|&index| (index as u64, self.outcomes[index].clone())).collect();
        HashRecords { intact, damaged_sequences: self.quarantine_hash(hash) }
    }

    /// Quarantines the damaged records that have `hash`, and returns their sequence numbers.
    fn quarantine_hash(&mut self, hash: u64) -> Vec<u64> {
        let records = self.damaged.iter_mut().filter(|(index, _)| hash_key(self.outcomes[**index].key) == hash);
        let quarantine_record = |(&index, is_found): (&usize, &mut bool)| {
            *is_found = true;
            index as u64
        };
        records.map(quarantine_record).collect()
    }

    /// Quarantines the damaged records among `sequences`, and fails if there is one.
    pub fn verify_records(&mut self, sequences: Range<usize>) -> Result<(), Damaged> {
        let count = self.damaged.range_mut(sequences).map(|(_, is_found)| *is_found = true).count();
        if count == 0 { Ok(()) } else { Err(Damaged) }
    }

    pub fn list_quarantined_hashes(&self) -> impl Iterator<Item = u64> {
        self.damaged.iter().filter(|(_, is_found)| **is_found).map(|(&index, _)| hash_key(self.outcomes[index].key))
    }

    /// Damages the record of `key` if it is synced.
    pub fn damage_record(&mut self, key: IntentKey) {
        if let Some(&index) = self.indexes.get(&key).filter(|&&index| index < self.synced_count) {
            self.indexes.remove(&key);
            self.damaged.insert(index, false);
        }
    }

    /// Returns whether this store can repair `outcome`.
    pub fn has_synced_copy(&self, outcome: &Outcome) -> bool {
        self.indexes.get(&outcome.key).is_some_and(|&index| index < self.synced_count)
    }

    /// Like the process's store, it overwrites the only damaged record of an outcome's hash, whatever key that had.
    pub fn repair_outcomes(&mut self, outcomes: &[Outcome]) {
        for outcome in outcomes {
            if let [sequence] = self.quarantine_hash(hash_key(outcome.key))[..]
                && !self.indexes.contains_key(&outcome.key)
            {
                let index = sequence as usize;
                self.damaged.remove(&index);
                self.keys.insert((hash_key(outcome.key), outcome.key));
                self.indexes.insert(outcome.key, index);
                self.outcomes[index] = outcome.clone();
            }
            self.insert_outcome(outcome.clone());
        }
    }

    pub fn complete_outcome(&mut self, copy: &Outcome) {
        if let Some(&index) = self.indexes.get(&copy.key) {
            self.outcomes[index].merge(copy);
        }
    }

    /// Returns false, and changes nothing, if the key has an intact record.
    pub fn insert_outcome(&mut self, outcome: Outcome) -> bool {
        if self.indexes.contains_key(&outcome.key) {
            return false;
        }
        self.keys.insert((hash_key(outcome.key), outcome.key));
        self.indexes.insert(outcome.key, self.outcomes.len());
        self.last_slot = self.last_slot.max(outcome.slot);
        self.outcomes.push(outcome);
        true
    }

    /// Like the process's store, it passes over the records at the start that were intact and did not match when they were
    /// written, and then reads one page.
    pub fn search_outcomes(
        &mut self,
        sequences: Range<u64>,
        limit: usize,
        filter: &OutcomeFilter,
    ) -> Result<(Vec<Outcome>, u64), Damaged> {
        let (start, end) = (sequences.start as usize, (sequences.end as usize).min(self.outcomes.len()));
        let may_match =
            |index: &usize| self.damaged.get(index) == Some(&true) || filter.matches_outcome(&self.outcomes[*index]);
        let first_index = (start..end).find(may_match).unwrap_or(end);
        let page = first_index..end.min(first_index.saturating_add(limit));
        match self.verify_records(page.clone()) {
            Err(Damaged) if first_index > start => return Ok((Vec::new(), first_index as u64)),
            result => result?,
        }
        let mut outcomes = self.read_outcomes(page.clone());
        outcomes.retain(|outcome| filter.matches_outcome(outcome));
        Ok((outcomes, page.end.max(start) as u64))
    }

    pub fn count_candidates(&self, sequence: u64, filter: &OutcomeFilter) -> u64 {
        self.outcomes.iter().skip(sequence as usize).filter(|outcome| filter.matches_outcome(outcome)).count() as u64
    }

    pub fn find_earliest_block(&self, sequence: u64) -> quorate_types::BlockTime {
        let blocks = self.outcomes.iter().skip(sequence as usize).map(Outcome::get_block_time);
        blocks.min().unwrap_or(quorate_types::BlockTime { slot: Slot::MAX, time_ms: u64::MAX })
    }

    /// Returns the intact outcomes with `sequences` that the retention has kept.
    pub fn read_outcomes(&self, sequences: Range<usize>) -> Vec<Outcome> {
        let is_kept = |&index: &usize| self.indexes.get(&self.outcomes[index].key) == Some(&index);
        sequences.filter(is_kept).map(|index| self.outcomes[index].clone()).collect()
    }

    /// Drops the synced outcomes of slot-bound ids below `floor`, unless their hashes are quarantined.
    pub fn apply_retention(&mut self, floor: Slot) {
        if floor == 0 {
            return;
        }
        let quarantined_hashes = BTreeSet::from_iter(self.list_quarantined_hashes());
        self.indexes.retain(|&key, &mut index| {
            index >= self.synced_count
                || self.outcomes[index].is_retained(floor)
                || quarantined_hashes.contains(&hash_key(key))
        });
    }

    /// Returns the outcomes that become durable.
    pub fn sync_through(&mut self, count: usize) -> &[Outcome] {
        let start = self.synced_count;
        self.synced_count = start.max(count);
        &self.outcomes[start..self.synced_count]
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Disk {
    /// False after a wipe or a corruption.
    pub is_formatted: bool,
    pub is_stopped: bool,
    /// The default stands for the first document, which the operator's copy supplies after a wipe.
    pub document: std::sync::Arc<quorate_wire::HeldDocument>,
    pub log: Log,
    pub store: Store,
}

impl Disk {
    /// Drops the unsynced writes: all of them in a power loss, else those after a random point.
    pub fn drop_unsynced_writes(&mut self, random: &mut impl Rng, is_power_loss: bool) {
        let mut draw_count = |synced_count, count| match is_power_loss {
            true => synced_count,
            false => random.random_range(synced_count..=count),
        };
        self.log.records.truncate(draw_count(self.log.synced_count, self.log.records.len()));
        self.log.pending_truncation = None;
        let outcome_count = draw_count(self.store.synced_count, self.store.outcomes.len());
        self.store.outcomes.truncate(outcome_count);
        self.store.indexes.retain(|_, index| *index < outcome_count);
        self.store.damaged.values_mut().for_each(|is_found| *is_found = false);
    }

    pub fn discard_log(&mut self) {
        self.is_formatted = false;
        self.log = Log::default();
    }

    pub fn restore_snapshot(&mut self, snapshot: &Self, scope: RollbackScope) {
        // Files from both sides of another loss of data never formed one directory.
        let is_ancestor = self.store.outcomes.starts_with(&snapshot.store.outcomes)
            && self.log.records.starts_with(&snapshot.log.records);
        match scope {
            RollbackScope::Log if is_ancestor => self.log = snapshot.log.clone(),
            RollbackScope::Store if is_ancestor => self.store = snapshot.store.clone(),
            _ => *self = snapshot.clone(),
        }
    }
}
