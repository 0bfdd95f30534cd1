//! The write-ahead log of an executor.

use std::collections::BTreeSet;

use quorate_types::IntentKey;

use crate::LogRecord;

/// A position in the log. Later appends have higher tickets.
pub type Ticket = u64;

/// Appends records in order, and syncs them in the background.
pub trait Log {
    /// Starts to write `records`. Every shard gets `ShardInput::Synced` once they are durable.
    fn append_log(&self, records: &[LogRecord]) -> Ticket;

    fn get_log_end(&self) -> Ticket;

    fn get_synced_ticket(&self) -> Ticket;

    /// Returns how long the oldest record that is not durable has waited.
    fn get_log_backlog_us(&self) -> u64;

    /// Discards the records before `ticket`, once everything appended so far is durable.
    fn truncate_log(&self, ticket: Ticket);

    fn sync_log(&self) -> impl Future<Output = ()>;

    /// Returns the intact records of the intents with `keys` that the log still has, oldest first. It reads the whole log.
    fn read_log_records(&self, keys: &BTreeSet<IntentKey>) -> impl Future<Output = Vec<LogRecord>>;
}
