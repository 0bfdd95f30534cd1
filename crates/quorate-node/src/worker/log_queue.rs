//! A shard's appends that are not durable yet. The log ends the process if its queue overflows, so the work that no admission
//! bounds waits while they are many: terminations, and the closes of a recovery.

use std::collections::VecDeque;

use quorate_rules::LogSequence;
use quorate_wire::Ticket;

#[derive(Default)]
pub struct LogQueue {
    /// Each with its number of records.
    appends: VecDeque<(Ticket, LogSequence, usize)>,
    record_count: usize,
}

impl LogQueue {
    pub fn push_append(&mut self, ticket: Ticket, sequence: LogSequence, record_count: usize) {
        self.appends.push_back((ticket, sequence, record_count));
        self.record_count += record_count;
    }

    /// Removes the oldest append if the log is durable through it at `ticket`, and returns its sequence.
    pub fn pop_synced(&mut self, ticket: Ticket) -> Option<LogSequence> {
        let (_, sequence, record_count) = self.appends.pop_front_if(|append| append.0 <= ticket)?;
        self.record_count -= record_count;
        Some(sequence)
    }

    pub fn get_record_count(&self) -> usize {
        self.record_count
    }
}
