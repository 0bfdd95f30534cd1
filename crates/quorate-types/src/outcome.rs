//! The final state of an intent, and what a client hears of it.

use bytes::{Buf, BufMut};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ActionHash, ExecutorSet, IntentKey, RefusalReason, Signature, Slot};

/// The part of an outcome that the guarantees cover: the variant and `signature` never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OutcomeStatus {
    Submitted { signature: Signature, slot: Slot },
    Refused { reason: RefusalReason },
}

/// The final state of an intent. An executor that learns of a landing from a block alone lacks the optional fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Outcome {
    pub key: IntentKey,
    pub status: OutcomeStatus,
    pub pinned_slot: Option<Slot>,
    pub action_hash: Option<ActionHash>,
    pub voters: ExecutorSet,
    pub is_slot_bound: bool,
}

const SLOT_BYTES: usize = 6;
const SLOT_BOUND_FLAG: u8 = 1;
const PINNED_SLOT_FLAG: u8 = 2;

impl Outcome {
    pub const ENCODED_BYTES: usize = 104;

    /// Encodes the outcome, little-endian: key (16 bytes), signature (64), slot (6), pinned slot (6), action hash (8;
    /// zero if unknown), voters (1), refusal reason (1; zero if submitted), flags (1), zero (1).
    pub fn to_bytes(&self) -> [u8; Self::ENCODED_BYTES] {
        let (signature, slot, reason_number) = match self.status {
            OutcomeStatus::Submitted { signature, slot } => (signature.0, slot, 0),
            OutcomeStatus::Refused { reason } => ([0; 64], 0, reason as u8),
        };
        let flags =
            u8::from(self.is_slot_bound) * SLOT_BOUND_FLAG + u8::from(self.pinned_slot.is_some()) * PINNED_SLOT_FLAG;
        let mut bytes = [0; Self::ENCODED_BYTES];
        let mut output = &mut bytes[..];
        output.put_slice(&self.key.0);
        output.put_slice(&signature);
        output.put_uint_le(slot, SLOT_BYTES);
        output.put_uint_le(self.pinned_slot.unwrap_or(0), SLOT_BYTES);
        output.put_u64_le(self.action_hash.map_or(0, |hash| hash.0));
        output.put_slice(&[self.voters.0, reason_number, flags]);
        bytes
    }

    /// Reverses [`Outcome::to_bytes`]. Returns `None` for an unknown refusal reason.
    pub fn from_bytes(bytes: &[u8; Self::ENCODED_BYTES]) -> Option<Self> {
        let mut input = &bytes[..];
        let (mut key, mut signature) = (IntentKey([0; 16]), Signature([0; 64]));
        input.copy_to_slice(&mut key.0);
        input.copy_to_slice(&mut signature.0);
        let (slot, pinned_slot) = (input.get_uint_le(SLOT_BYTES), input.get_uint_le(SLOT_BYTES));
        let action_hash = input.get_u64_le();
        let (voters, reason_number, flags) = (input.get_u8(), input.get_u8(), input.get_u8());
        let status = match reason_number {
            0 => OutcomeStatus::Submitted { signature, slot },
            _ => OutcomeStatus::Refused { reason: RefusalReason::from_number(reason_number)? },
        };
        Some(Self {
            key,
            status,
            pinned_slot: (flags & PINNED_SLOT_FLAG != 0).then_some(pinned_slot),
            action_hash: (action_hash != 0).then_some(ActionHash(action_hash)),
            voters: ExecutorSet(voters),
            is_slot_bound: flags & SLOT_BOUND_FLAG != 0,
        })
    }

    /// Returns whether both outcomes are refusals, or both are landings of one signature.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.get_signature() == other.get_signature()
    }

    pub fn get_signature(&self) -> Option<&Signature> {
        match &self.status {
            OutcomeStatus::Submitted { signature, .. } => Some(signature),
            OutcomeStatus::Refused { .. } => None,
        }
    }
}

impl Serialize for Outcome {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.to_bytes())
    }
}

impl<'de> Deserialize<'de> for Outcome {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        bytes.try_into().ok().and_then(Self::from_bytes).ok_or_else(|| D::Error::custom("invalid outcome"))
    }
}

/// Why an executor cannot give a final answer yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PendingReason {
    /// Voting or submission is under way.
    InProgress,
    /// Signed bytes may still land, so the answer waits for their expiry slot.
    AwaitingExpiry,
    /// Too few executors are reachable.
    NoQuorum,
}

impl PendingReason {
    pub fn to_code(self) -> &'static str {
        match self {
            Self::InProgress => "in_progress",
            Self::AwaitingExpiry => "awaiting_expiry",
            Self::NoQuorum => "no_quorum",
        }
    }
}

/// The one answer that each waiting client gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    /// `is_conflict` is true if the action that ran differs from the one in this client's request.
    Final { outcome: Outcome, is_conflict: bool },
    /// A quorum built equal bytes for a dry run.
    DryRunCertified { pinned_slot: Slot, voters: ExecutorSet },
    /// The client's wait ended before the outcome was final.
    Pending(PendingReason),
    /// A quorum has no record of the intent.
    Unknown,
}
