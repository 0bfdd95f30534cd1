//! What a shard reads from its executor, and the buffer in which it collects what the executor must do.

use serde::{Deserialize, Serialize};

use super::Event;
use crate::wire::{IntentTerms, LogRecord, Message};
use crate::{
    ActionHash, CertifiedTransaction, Close, Execution, ExecutorSet, FeePayerId, IntentKey, Outcome, OutcomeDetails,
    OutcomeStatus, RequestSummary, Signature, Slot, SpendingMeter, TokenId,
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

impl Landing {
    /// Returns what the block of `slot` shows of the outcome.
    pub fn to_outcome(self, slot: Slot) -> Outcome {
        let Self { key, signature, fee_payer, execution } = self;
        Outcome {
            key,
            status: OutcomeStatus::Submitted { signature, slot },
            pinned_slot: None,
            action_hash: None,
            voters: ExecutorSet::EMPTY,
            is_slot_bound: false,
            details: OutcomeDetails { fee_payer: Some(fee_payer), execution, ..OutcomeDetails::default() },
        }
    }
}

/// What recovery needs to close an intent that has no outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnfinishedIntent {
    pub terms: IntentTerms,
    pub max_expiry_slot: Slot,
    pub requests: Vec<RequestSummary>,
    /// False if the log has only the requests, which were waiting for their slot. Such an intent is not closed early.
    pub has_record: bool,
    /// The earlier close, whose reason the recovery repeats.
    pub close: Option<Close>,
    /// The token for a refusal that none of `requests` explains.
    pub close_token: Option<TokenId>,
    /// The Unix time at which a peer has reserved the charges of `requests`, if it knows that.
    pub reserved_s: Option<u64>,
}

/// The order in which a link sends what waits for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    Heartbeat,
    /// What an intent needs in order to land before its deadline.
    Live,
    /// What only completes an answer or a record. It uses spare capacity.
    Repair,
}

/// How urgent one message is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub priority: Priority,
    /// The last monotonic time at which a send is useful, or `u64::MAX`.
    pub expires_us: u64,
}

impl Delivery {
    pub const HEARTBEAT: Self = Self { priority: Priority::Heartbeat, expires_us: u64::MAX };
    pub const LIVE: Self = Self { priority: Priority::Live, expires_us: u64::MAX };
    pub const REPAIR: Self = Self { priority: Priority::Repair, expires_us: u64::MAX };
}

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
    /// The spending meter has queued records, which the log must get before `log_records`.
    pub has_charges: bool,
    pub messages: Vec<(ExecutorSet, Message, Delivery)>,
    /// Each goes to the ledger once, unless its last send time has passed by the time of the send.
    pub transactions: Vec<CertifiedTransaction>,
    pub events: Vec<(IntentKey, Event)>,
    /// The values of each cap for which this executor refuses to vote.
    pub exceeded_caps: Vec<(IntentKey, String)>,
}

impl Effects {
    pub(super) fn new() -> Self {
        Self {
            log_records: Vec::new(),
            log_sequence: 1,
            has_charges: false,
            messages: Vec::new(),
            transactions: Vec::new(),
            events: Vec::new(),
            exceeded_caps: Vec::new(),
        }
    }
}
