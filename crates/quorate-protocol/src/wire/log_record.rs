//! The records of an executor's log.

use serde::{Deserialize, Serialize};

use super::{DecodeError, IntentTerms, check_version, decode_value, encode_value};
use crate::{FeePayerTable, IntentKind, Outcome, Progress, Record};

pub const LOG_FORMAT_VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    /// This executor's vote, skip or close.
    Intent {
        terms: IntentTerms,
        record: Record,
    },
    Outcome(Outcome),
    /// Replaces every earlier `Progress`.
    Progress(Box<Progress>),
}

impl LogRecord {
    pub fn encode(&self, output: &mut Vec<u8>) {
        encode_value(&(LOG_FORMAT_VERSION, self), output);
    }

    pub fn decode(mut input: &[u8]) -> Result<Self, DecodeError> {
        if let [1, rest @ ..] = input {
            return Self::decode_version_1(rest);
        }
        check_version(&mut input, LOG_FORMAT_VERSION)?;
        decode_value(&mut input)
    }

    /// In version 1 an intent has no kind, and the progress ends before its table of fee payers.
    fn decode_version_1(input: &[u8]) -> Result<Self, DecodeError> {
        if let [0, rest @ ..] = input {
            let (key, deadline_ms, record) = decode_value(&mut &rest[..])?;
            return Ok(Self::Intent { terms: IntentTerms { key, kind: IntentKind::Ordinary, deadline_ms }, record });
        }
        let mut bytes = input.to_vec();
        encode_value(&FeePayerTable::default(), &mut bytes);
        decode_value(&mut &bytes[..])
    }
}
