//! A data directory: a log and an outcome store, each of which keeps only a prefix in a crash.

use std::collections::BTreeMap;

use quorate_protocol::wire::LogRecord;
use quorate_protocol::{IntentKey, Outcome, OutcomeStatus, Slot};
use rand::Rng;

use crate::RollbackScope;

#[derive(Clone, Debug, Default)]
pub(crate) struct Log {
    /// Encoded records. A record's sequence is its index plus one.
    records: Vec<Vec<u8>>,
    truncated_count: usize,
    synced_count: usize,
}

impl Log {
    pub fn append_record(&mut self, record: &LogRecord) -> u64 {
        let mut bytes = Vec::with_capacity(128);
        record.encode(&mut bytes);
        self.records.push(bytes);
        self.get_mark()
    }

    pub fn get_mark(&self) -> u64 {
        self.records.len() as u64
    }

    pub fn is_synced(&self) -> bool {
        self.synced_count == self.records.len()
    }

    /// Returns the records that become durable.
    pub fn sync_through(&mut self, mark: u64) -> Vec<LogRecord> {
        let start = std::mem::replace(&mut self.synced_count, mark as usize);
        decode_records(&self.records[start..self.synced_count])
    }

    pub fn truncate_before(&mut self, mark: u64) {
        self.truncated_count = mark as usize;
    }

    pub fn read_records(&self) -> Vec<LogRecord> {
        decode_records(&self.records[self.truncated_count..])
    }
}

fn decode_records(records: &[Vec<u8>]) -> Vec<LogRecord> {
    records.iter().map(|bytes| LogRecord::decode(bytes).expect("the log holds what the codec wrote")).collect()
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Store {
    pub outcomes: Vec<Outcome>,
    pub synced_count: usize,
    indexes: BTreeMap<IntentKey, usize>,
    pub highest_slot: Slot,
}

impl Store {
    pub fn find_outcome(&self, key: IntentKey) -> Option<Outcome> {
        self.indexes.get(&key).map(|&index| self.outcomes[index])
    }

    /// Returns false, and changes nothing, if the key is known.
    pub fn insert_outcome(&mut self, outcome: Outcome) -> bool {
        if self.indexes.contains_key(&outcome.key) {
            return false;
        }
        self.indexes.insert(outcome.key, self.outcomes.len());
        self.outcomes.push(outcome);
        if let OutcomeStatus::Submitted { slot, .. } = outcome.status {
            self.highest_slot = self.highest_slot.max(slot);
        }
        true
    }

    /// Returns the outcomes from `sequence` on that the retention has kept.
    pub fn iter_outcomes(&self, sequence: usize) -> impl Iterator<Item = Outcome> {
        let is_kept = |&(index, outcome): &(usize, &Outcome)| self.indexes.get(&outcome.key) == Some(&index);
        self.outcomes.iter().enumerate().skip(sequence).filter(is_kept).map(|(_, &outcome)| outcome)
    }

    /// Drops the synced outcomes of slot-bound ids below `floor`.
    pub fn apply_retention(&mut self, floor: Slot) {
        self.indexes.retain(|_, &mut index| {
            let Outcome { is_slot_bound, pinned_slot, .. } = self.outcomes[index];
            index >= self.synced_count || !is_slot_bound || pinned_slot.is_none_or(|slot| slot >= floor)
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
        let outcome_count = draw_count(self.store.synced_count, self.store.outcomes.len());
        self.store.outcomes.truncate(outcome_count);
        self.store.indexes.retain(|_, index| *index < outcome_count);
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
