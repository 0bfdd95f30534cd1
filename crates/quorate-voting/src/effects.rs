//! What a shard reads from its executor, and the buffer in which it collects what the executor must do.

use quorate_rules::{CertifiedTransaction, LogSequence};
use quorate_spending::SpendingMeter;
use quorate_types::{ActionHash, BlockTime, ExecutorIndex, ExecutorSet, IntentKey};
use quorate_wire::{Delivery, LogRecord, Lookup, Message};

use crate::Event;

/// The state that all shards of an executor read. No method may block.
pub trait SharedQueries {
    fn find_outcome(&self, key: IntentKey) -> Lookup;

    /// Returns the hash of the action in `body`, unless that is the hash of `body` itself.
    fn compute_action_hash(&self, body: &[u8]) -> Option<ActionHash>;

    fn get_spending(&self) -> &SpendingMeter;
}

/// The effects of a shard's steps, other than answers. Its worker drains them after each pass.
pub struct Effects {
    /// An outcome among them also enters the outcome store, before they can be synced.
    pub log_records: Vec<LogRecord>,
    /// The sequence of `log_records`. The worker increments it when it takes them.
    pub log_sequence: LogSequence,
    pub messages: Vec<(ExecutorSet, Message, Delivery)>,
    /// Each goes to the ledger once, unless its last send time has passed by the time of the send.
    pub transactions: Vec<CertifiedTransaction>,
    pub events: Vec<(IntentKey, Event)>,
    /// The members that a proven refusal lacks, each with the longest wait in microseconds.
    pub awaited_members: Vec<(ExecutorIndex, u64)>,
    /// The blocks of the accepted refusals that have left memory without an outcome.
    pub doubtful_blocks: Vec<BlockTime>,
    /// The values of each cap for which this executor refuses to vote.
    pub exceeded_caps: Vec<(IntentKey, String)>,
}

impl Effects {
    pub(super) fn new() -> Self {
        Self {
            log_records: Vec::new(),
            log_sequence: 1,
            messages: Vec::new(),
            transactions: Vec::new(),
            events: Vec::new(),
            awaited_members: Vec::new(),
            doubtful_blocks: Vec::new(),
            exceeded_caps: Vec::new(),
        }
    }
}
