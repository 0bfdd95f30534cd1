//! The records of an executor's log.

use quorate_rules::{Record, RefusalState};
use quorate_types::{IntentKey, Outcome};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    ClusterVersion, DecodeError, IntentTerms, PersistentState, RequestSummary, Reservation, SpendingRecord,
    decode_value, encode_value,
};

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
        reservations: SmallVec<[Reservation; 1]>,
    },
    Outcome(Outcome),
    /// Replaces every earlier `PersistentState`.
    PersistentState(Box<PersistentState>),
    Spending(SpendingRecord),
}

impl LogRecord {
    /// Returns the key of the intent, if the record belongs to one.
    pub fn get_key(&self) -> Option<IntentKey> {
        match self {
            Self::Intent { terms, .. } => Some(terms.key),
            Self::Outcome(outcome) => Some(outcome.key),
            Self::PersistentState(_) | Self::Spending(_) => None,
        }
    }

    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Outcome(outcome) if outcome.get_signature().is_none())
    }

    pub fn encode(&self, version: ClusterVersion, output: &mut Vec<u8>) {
        encode_value(&(version, self), output);
    }

    pub fn decode(input: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_with_version(input).map(|(_, record)| record)
    }

    /// Also returns the version that was active when the record was written.
    pub fn decode_with_version(mut input: &[u8]) -> Result<(ClusterVersion, Self), DecodeError> {
        let version = ClusterVersion::decode(&mut input)?;
        Ok((version, decode_value(&mut input)?))
    }
}
