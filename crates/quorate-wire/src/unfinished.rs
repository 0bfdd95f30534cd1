//! An intent without an outcome, as a log or a peer reports it.

use quorate_rules::{Close, RefusalState};
use quorate_types::Slot;
use serde::{Deserialize, Serialize};

use crate::{IntentTerms, RequestSummary, Reservation};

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
    /// It is present if the intent is closed there.
    pub refusal: Option<Box<RefusalState>>,
    pub reservations: Vec<Reservation>,
}
