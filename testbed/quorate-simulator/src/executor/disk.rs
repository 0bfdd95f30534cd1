//! A data directory: a log and an outcome store, each of which keeps only a prefix in a crash.

use std::collections::HashMap;
use std::ops::Range;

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
    /// A truncation, and the number of records that must be durable before it takes effect.
    pending_truncation: Option<(usize, usize)>,
}

impl Log {
    pub fn append_record(&mut self, record: &LogRecord) {
        let mut bytes = Vec::with_capacity(128);
        record.encode(&mut bytes);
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
    indexes: HashMap<IntentKey, usize>,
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

    /// Returns the outcomes with `sequences` that the retention has kept.
    pub fn read_outcomes(&self, sequences: Range<usize>) -> Vec<Outcome> {
        let is_kept = |&index: &usize| self.indexes.get(&self.outcomes[index].key) == Some(&index);
        sequences.filter(is_kept).map(|index| self.outcomes[index]).collect()
    }

    /// Drops the synced outcomes of slot-bound ids below `floor`.
    pub fn apply_retention(&mut self, floor: Slot) {
        if floor == 0 {
            return;
        }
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
        self.log.pending_truncation = None;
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
