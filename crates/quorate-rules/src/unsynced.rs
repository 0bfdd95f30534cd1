//! The rule that a record is neither sent nor counted before its sync.

use crate::{Record, Version};

/// Orders the log appends of one shard or tracker. It starts above zero and never decreases.
pub type LogSequence = u64;

/// This executor's next record, while it is in the log but not yet durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct UnsyncedRecord(Option<(LogSequence, Record)>);

impl UnsyncedRecord {
    /// Holds `record` until the log is synced through `sequence`.
    pub fn new(sequence: LogSequence, record: Record) -> Self {
        Self(Some((sequence, record)))
    }

    pub fn get_record(&self) -> Option<&Record> {
        self.0.as_ref().map(|(_, record)| record)
    }

    /// See [`Record::replace_version`].
    pub fn replace_version(&mut self, version: Version) {
        self.0.iter_mut().for_each(|(_, record)| record.replace_version(version));
    }

    pub fn take_synced_record(&mut self, synced_sequence: LogSequence) -> Option<Record> {
        self.0.take_if(|(sequence, _)| *sequence <= synced_sequence).map(|(_, record)| record)
    }
}
