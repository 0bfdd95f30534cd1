//! The ledger's decision on one arrival.

use bytes::{Buf, BufMut};
use quorate_types::Slot;

use super::DecodeError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// The transaction is durable and is in the block of `slot`.
    Accepted { slot: Slot },
    /// An earlier arrival with this signature is durable and is in the block of `slot`.
    AlreadyProcessed { slot: Slot },
    /// This arrival had no effect. It says nothing about other arrivals of the same bytes.
    Rejected(RejectionCause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RejectionCause {
    Malformed = 2,
    TooLarge = 3,
    InvalidSignature = 4,
    /// The block reference is unknown or older than the limit.
    BlockhashNotFound = 5,
    /// The transaction was in a block that the chain abandoned.
    BlockAbandoned = 6,
}

impl RejectionCause {
    pub const ALL: [Self; 5] =
        [Self::Malformed, Self::TooLarge, Self::InvalidSignature, Self::BlockhashNotFound, Self::BlockAbandoned];

    pub fn to_code(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::TooLarge => "too_large",
            Self::InvalidSignature => "invalid_signature",
            Self::BlockhashNotFound => "blockhash_not_found",
            Self::BlockAbandoned => "block_abandoned",
        }
    }
}

const SLOT_BYTES: usize = 6;

impl Verdict {
    pub const ENCODED_BYTES: usize = 1 + SLOT_BYTES;

    pub fn get_landing_slot(self) -> Option<Slot> {
        match self {
            Self::Accepted { slot } | Self::AlreadyProcessed { slot } => Some(slot),
            Self::Rejected(_) => None,
        }
    }

    pub fn is_accepted(self) -> bool {
        matches!(self, Self::Accepted { .. })
    }

    /// Appends the code (1 byte) and the landing slot (6; zero for a rejection).
    pub fn encode(self, output: &mut Vec<u8>) {
        output.put_u8(match self {
            Self::Accepted { .. } => 0,
            Self::AlreadyProcessed { .. } => 1,
            Self::Rejected(cause) => cause as u8,
        });
        output.put_uint_le(self.get_landing_slot().unwrap_or(0), SLOT_BYTES);
    }

    pub fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (code, slot) = (input.try_get_u8()?, input.try_get_uint_le(SLOT_BYTES)?);
        Ok(match code {
            0 => Self::Accepted { slot },
            1 => Self::AlreadyProcessed { slot },
            2 => Self::Rejected(RejectionCause::Malformed),
            3 => Self::Rejected(RejectionCause::TooLarge),
            4 => Self::Rejected(RejectionCause::InvalidSignature),
            5 => Self::Rejected(RejectionCause::BlockhashNotFound),
            6 => Self::Rejected(RejectionCause::BlockAbandoned),
            _ => return Err(DecodeError::InvalidField { name: "verdict", value: code.into() }),
        })
    }
}
