//! The records of an executor's log.

use std::ops::Range;

use quorate_rules::{FeePayerTable, IntentKind, Record};
use quorate_types::{ExecutorSet, IntentKey, Outcome, Slot, TokenId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Checkpoint, Counters, DecodeError, InheritedDamage, IntentTerms, PersistentState, RequestSummary, StopIds,
    check_version, decode_value, encode_value,
};

pub const LOG_FORMAT_VERSION: u8 = 6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    /// This executor's vote, skip or close.
    Intent {
        terms: IntentTerms,
        record: Record,
        /// The requests that were known then, among them that of each vote.
        requests: SmallVec<[RequestSummary; 1]>,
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
    /// The token of a call that has closed an intent without a request. It precedes the close.
    CloseToken(IntentKey, TokenId),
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
        match input {
            [1, rest @ ..] => Self::decode_version_1(rest),
            [2, rest @ ..] => Self::decode_version_2(rest),
            [3, rest @ ..] => Self::decode_version_3(rest),
            [4, rest @ ..] => Self::decode_version_4(rest),
            // Version 6 only adds a kind of record.
            [5, rest @ ..] => decode_value(&mut &rest[..]),
            _ => {
                check_version(&mut input, LOG_FORMAT_VERSION)?;
                decode_value(&mut input)
            }
        }
    }

    /// In version 4 the progress ends before the ids of the stops.
    fn decode_version_4(mut input: &[u8]) -> Result<Self, DecodeError> {
        let [2, ..] = input else { return decode_value(&mut input) };
        let mut bytes = input.to_vec();
        encode_value(
            &([StopIds::default(); 2], ExecutorSet::EMPTY, None::<Checkpoint>, None::<Range<u64>>),
            &mut bytes,
        );
        decode_value(&mut &bytes[..])
    }

    /// In version 3 the progress ends before its checkpoint.
    fn decode_version_3(input: &[u8]) -> Result<Self, DecodeError> {
        let [2, ..] = input else { return Self::decode_version_4(input) };
        let mut bytes = input.to_vec();
        encode_value(&(None::<Checkpoint>, false, InheritedDamage::new(), false), &mut bytes);
        Self::decode_version_4(&bytes)
    }

    /// In version 2 an intent has no requests either.
    fn decode_version_2(input: &[u8]) -> Result<Self, DecodeError> {
        let [0, rest @ ..] = input else { return Self::decode_version_3(input) };
        let (terms, record) = decode_value(&mut &rest[..])?;
        Ok(Self::Intent { terms, record, requests: SmallVec::new() })
    }

    /// In version 1 an intent has no kind either, and the progress ends before its table of fee payers.
    fn decode_version_1(input: &[u8]) -> Result<Self, DecodeError> {
        if let [0, rest @ ..] = input {
            let (key, deadline_ms, record) = decode_value(&mut &rest[..])?;
            let terms = IntentTerms { key, kind: IntentKind::Ordinary, deadline_ms };
            return Ok(Self::Intent { terms, record, requests: SmallVec::new() });
        }
        let mut bytes = input.to_vec();
        encode_value(&FeePayerTable::default(), &mut bytes);
        Self::decode_version_2(&bytes)
    }
}
