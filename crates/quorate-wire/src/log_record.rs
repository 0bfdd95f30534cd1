//! The records of an executor's log.

use quorate_rules::{Record, RefusalState};
use quorate_types::{IntentKey, Outcome, Slot};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Counters, DecodeError, IntentTerms, PersistentState, RequestSummary, check_version, decode_value, encode_value,
};

pub const LOG_FORMAT_VERSION: u8 = 7;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    /// This executor's vote, skip, close or acceptance of a refusal.
    Intent {
        terms: IntentTerms,
        record: Record,
        /// The requests that were known then, among them that of each vote.
        requests: SmallVec<[RequestSummary; 1]>,
        /// It is present if the record has a close.
        refusal: Option<Box<RefusalState>>,
    },
    Outcome(Outcome),
    /// Replaces every earlier `PersistentState`.
    PersistentState(Box<PersistentState>),
    /// Some spending counters. The greatest value of each is the newest.
    Spending(Counters),
    /// The counters that the landing of an intent has raised. It precedes the outcome.
    Charge(IntentKey, Counters),
    /// The parts of the spending counters that no peer adopts.
    UnconfirmedSpending(Counters),
    /// The newest pin of the intents that have left the retention without an outcome, and some sums of their charges. The
    /// last value of each is the newest.
    PresumedSpending(Slot, Counters),
    /// The `period_s` of the spending counters. An earlier value shows from which period a sum was carried over.
    SpendingPeriod(u64),
    /// The Unix time at which a vote has reserved its charge, if the deadline leaves its period open. It precedes the vote.
    ReservationTime(IntentKey, u64),
}

impl LogRecord {
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Outcome(outcome) if outcome.get_signature().is_none())
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        encode_value(&(LOG_FORMAT_VERSION, self), output);
    }

    pub fn decode(mut input: &[u8]) -> Result<Self, DecodeError> {
        check_version(&mut input, LOG_FORMAT_VERSION)?;
        decode_value(&mut input)
    }
}
