//! The interface between a shard and its driver.

use serde::{Deserialize, Serialize};

use super::{CertifiedTransaction, Event};
use crate::wire::{LogRecord, Message};
use crate::{
    Answer, BuildError, BuiltTransaction, Execution, ExecutorSet, FeePayerId, IntentKey, Outcome, Record, Request,
    Signature, Slot,
};

/// Orders the log appends of one shard or coordinator. It starts above zero and never decreases.
pub type LogSequence = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    Absent,
    Found(Outcome),
    /// The driver reads the disk and then calls [`Shard::handle_lookup`](super::Shard::handle_lookup).
    Deferred,
}

/// A transaction of one of the cluster's fee payers in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landing {
    pub key: IntentKey,
    pub signature: Signature,
    pub fee_payer: FeePayerId,
    pub execution: Execution,
}

/// What recovery needs to close an intent that has no outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnfinishedIntent {
    pub key: IntentKey,
    pub deadline_ms: u64,
    pub max_expiry_slot: Slot,
}

impl UnfinishedIntent {
    pub fn from_record(key: IntentKey, deadline_ms: u64, record: &Record) -> Self {
        Self { key, deadline_ms, max_expiry_slot: record.get_max_expiry_slot() }
    }
}

/// The effects of a shard. No method may block.
pub trait Host {
    /// Identifies a waiting client.
    type Waiter;

    fn find_outcome(&mut self, key: IntentKey) -> Lookup;

    fn build_transaction(&mut self, request: &Request) -> Result<BuiltTransaction, BuildError>;

    /// Appends `record` to the log. An outcome also enters the outcome store, at once.
    fn append_log(&mut self, record: LogRecord) -> LogSequence;

    fn send_message(&mut self, receivers: ExecutorSet, message: Message);

    /// Sends `transaction` to the ledger once, unless its last send time has passed by the time of the send.
    fn submit_transaction(&mut self, transaction: CertifiedTransaction);

    fn answer_client(&mut self, waiter: Self::Waiter, answer: Answer);

    fn report_event(&mut self, key: IntentKey, event: Event);
}
