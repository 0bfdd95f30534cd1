//! What a shard reads from its executor, and the buffer in which it collects what the executor must do.

use quorate_rules::{CertifiedTransaction, LogSequence, MAX_MEMBER_COUNT, RefusedRequest};
use quorate_spending::SpendingMeter;
use quorate_types::{ActionHash, BlockTime, ExecutorIndex, ExecutorSet, IntentKey, Slot};
use quorate_wire::{BatchMessage, Delivery, IntentTerms, LogRecord, Lookup, Message, RefusalStep};

use crate::Event;

/// A refusal's message looks for an equal step among this many of the pass's newest messages.
const MAX_MERGE_DISTANCE: usize = 16;

/// The state that all shards of an executor read. No method may block.
pub trait SharedQueries {
    fn find_outcome(&self, key: IntentKey) -> Lookup;

    /// Returns the hash of the action in `body`, unless that is the hash of `body` itself.
    fn compute_action_hash(&self, body: &[u8]) -> Option<ActionHash>;

    fn get_spending(&self) -> &SpendingMeter;

    /// Returns the last slot with a landing that the retention may have kept from the shards.
    fn get_hidden_slot(&self) -> Slot;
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

    /// Sends `step` for `new_members`, which share the kind and the deadline of `terms`. After the deadline it extends an equal
    /// message of this pass, so a peer's batch survives the replies of an executor that holds its members apart.
    pub(super) fn push_refusal_step(
        &mut self,
        (receivers, delivery): (ExecutorSet, Delivery),
        (new_step, terms): (RefusalStep, IntentTerms),
        new_members: impl ExactSizeIterator<Item = (IntentKey, RefusedRequest)>,
    ) {
        let recent = self.messages.iter_mut().rev().take(MAX_MERGE_DISTANCE);
        for (_, message, _) in recent.filter(|known| (known.0, known.2) == (receivers, delivery)) {
            if let Message::Batch(BatchMessage::RefusalSteps { kind, deadline_ms, step, members }) = message
                && delivery == Delivery::REPAIR
                && (*kind, **step) == (terms.kind, new_step)
                && members.len() + new_members.len() <= MAX_MEMBER_COUNT
            {
                *deadline_ms = terms.deadline_ms.max(*deadline_ms);
                return members.extend(new_members);
            }
        }
        let (IntentTerms { kind, deadline_ms, .. }, step) = (terms, Box::new(new_step));
        let message = BatchMessage::RefusalSteps { kind, deadline_ms, step, members: new_members.collect() };
        self.messages.push((receivers, Message::Batch(message), delivery));
    }
}
