//! A data directory: a log and an outcome store, each of which keeps only a prefix in a crash.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use quorate_types::{IntentKey, Outcome, OutcomeFilter, Slot};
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
        self.indexes.get(&key).map(|&index| self.outcomes[index].clone())
    }

    pub fn read_outcome(&mut self, key: IntentKey) -> Result<Option<Outcome>, Damaged> {
        let Some(&index) = self.indexes.get(&key) else { return Ok(None) };
        self.verify_records(index..index + 1).map(|()| Some(self.outcomes[index].clone()))
    }

    pub fn read_by_hash(&mut self, hash: u64) -> Result<Vec<Outcome>, Damaged> {
        let keys: Vec<_> =
            self.keys.range((hash, IntentKey([0; 16]))..(hash + 1, IntentKey([0; 16]))).map(|&(_, key)| key).collect();
        keys.into_iter().filter_map(|key| self.read_outcome(key).transpose()).collect()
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
            self.damaged.entry(index).or_insert(false);
        }
    }

    /// Returns whether this store can repair `outcome`.
    pub fn has_synced_copy(&self, outcome: &Outcome) -> bool {
        self.indexes
            .get(&outcome.key)
            .is_some_and(|index| *index < self.synced_count && !self.damaged.contains_key(index))
    }

    pub fn repair_outcomes(&mut self, outcomes: &[Outcome], dropped_hashes: &[u64]) {
        for index in Vec::from_iter(self.damaged.keys().copied()) {
            let key = self.outcomes[index].key;
            if let Some(outcome) = outcomes.iter().find(|outcome| outcome.key == key) {
                self.outcomes[index] = outcome.clone();
                self.damaged.remove(&index);
            } else if dropped_hashes.contains(&hash_key(key)) {
                self.indexes.remove(&key);
                self.damaged.remove(&index);
            }
        }
        outcomes.iter().for_each(|outcome| _ = self.insert_outcome(outcome.clone()));
    }

    pub fn complete_outcome(&mut self, copy: &Outcome) {
        if let Some(&index) = self.indexes.get(&copy.key).filter(|index| !self.damaged.contains_key(index)) {
            self.outcomes[index].merge(copy);
        }
    }

    /// Returns false, and changes nothing, if the key is known.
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
        sequences
            .filter(is_kept)
            .filter(|index| !self.damaged.contains_key(index))
            .map(|index| self.outcomes[index].clone())
            .collect()
    }

    /// Drops the synced outcomes of slot-bound ids below `floor`.
    pub fn apply_retention(&mut self, floor: Slot) {
        if floor == 0 {
            return;
        }
        self.indexes.retain(|_, &mut index| {
            let is_readable = index < self.synced_count && !self.damaged.contains_key(&index);
            !is_readable || self.outcomes[index].is_retained(floor)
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
