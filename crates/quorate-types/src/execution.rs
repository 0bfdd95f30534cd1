//! What the ledger did with a transaction that landed.

use std::fmt;
use std::num::NonZeroU8;

use serde::{Deserialize, Serialize};
use solana_transaction_error::TransactionError;

use super::Slot;

/// The default is a success of which nothing more is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Execution {
    /// A failed transaction has landed all the same: it paid its fee and used up its intent id.
    pub error: Option<ExecutionError>,
    pub fee_lamports: Option<u64>,
    /// On Solana, where this crate's [`Slot`] is the block height.
    pub solana_slot: Option<Slot>,
}

/// Solana's `TransactionError` in six bytes. It is displayed as the JSON that Solana's RPC gives in `meta.err`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExecutionError {
    /// One plus the index of a variant of `TransactionError`, or [`FIRST_INSTRUCTION_KIND`] plus that of a variant of
    /// `InstructionError`. Solana stores those indexes too, so they never change.
    pub(crate) kind: NonZeroU8,
    /// The index of the instruction or the account that the error names.
    pub(crate) index: u8,
    /// A program's own error code.
    pub(crate) code: u32,
}

const INSTRUCTION_ERROR_VARIANT: u8 = 8;
const FIRST_INSTRUCTION_KIND: u8 = 128;

impl ExecutionError {
    /// An error that a later version of Solana has added.
    pub const UNKNOWN: Self = Self { kind: NonZeroU8::MAX, index: 0, code: 0 };

    pub fn to_bytes(self) -> [u8; 6] {
        let [first, second, third, fourth] = self.code.to_le_bytes();
        [self.kind.get(), self.index, first, second, third, fourth]
    }

    /// Returns `None` if the first byte is zero.
    pub fn from_bytes([kind, index, code @ ..]: [u8; 6]) -> Option<Self> {
        Some(Self { kind: NonZeroU8::new(kind)?, index, code: u32::from_le_bytes(code) })
    }

    /// Parses the value of `meta.err`, which must not be null.
    pub fn from_json(json: &serde_json::Value) -> Self {
        TransactionError::deserialize(json).map_or(Self::UNKNOWN, |error| Self::from(&error))
    }
}

impl From<&TransactionError> for ExecutionError {
    fn from(error: &TransactionError) -> Self {
        // Postcard writes each variant's index and then its fields. The zeros stand for fields that a variant lacks.
        let mut bytes = [0; 16];
        let fields: Result<(u8, u8, u8, u32), _> =
            postcard::to_slice(error, &mut bytes).map(drop).and_then(|()| postcard::from_bytes(&bytes));
        let (kind, index, code) = match fields {
            Ok((INSTRUCTION_ERROR_VARIANT, index, variant, code)) => (FIRST_INSTRUCTION_KIND + variant, index, code),
            Ok((variant, index, _, _)) => (variant + 1, index, 0),
            Err(_) => return Self::UNKNOWN,
        };
        NonZeroU8::new(kind).map_or(Self::UNKNOWN, |kind| Self { kind, index, code })
    }
}

impl fmt::Display for ExecutionError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = match self.kind.get().checked_sub(FIRST_INSTRUCTION_KIND) {
            Some(variant) => (INSTRUCTION_ERROR_VARIANT, self.index, variant, self.code),
            None => (self.kind.get() - 1, self.index, 0, 0),
        };
        let error = postcard::to_slice(&fields, &mut [0; 16]).and_then(|bytes| postcard::from_bytes(bytes));
        let json = error.ok().and_then(|error: TransactionError| serde_json::to_string(&error).ok());
        formatter.write_str(json.as_deref().unwrap_or("\"Unknown\""))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_is_displayed_as_the_json_that_it_came_from() {
        let known = [
            r#""AccountInUse""#,
            r#""ProgramAccountNotFound""#,
            r#"{"InsufficientFundsForRent":{"account_index":255}}"#,
            r#"{"DuplicateInstruction":3}"#,
            r#"{"InstructionError":[0,"GenericError"]}"#,
            r#"{"InstructionError":[63,"ComputationalBudgetExceeded"]}"#,
            r#"{"InstructionError":[2,{"Custom":0}]}"#,
            r#"{"InstructionError":[200,{"Custom":4294967295}]}"#,
        ];
        let unknown = [r#""AddedLater""#, r#"{"InstructionError":[1,"AddedLater"]}"#];
        for (json, expected) in
            known.map(|json| (json, json)).into_iter().chain(unknown.map(|json| (json, r#""Unknown""#)))
        {
            assert_eq!(ExecutionError::from_json(&serde_json::from_str(json).unwrap()).to_string(), expected);
        }
    }
}
