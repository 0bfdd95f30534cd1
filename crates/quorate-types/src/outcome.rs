//! The final state of an intent, and what a client hears of it.

use std::num::{NonZeroU8, NonZeroU32, NonZeroU64};

use bytes::{Buf, BufMut};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    ActionHash, Execution, ExecutionError, ExecutorSet, FeePayerId, IntentKey, RefusalReason, Signature, Slot, TokenId,
};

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
    pub details: OutcomeDetails,
}

/// The fields for bookkeeping, on which no rule of the protocol depends. An outcome of format version 1 has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OutcomeDetails {
    /// Unix time at which this executor, or the peer that it copied the outcome from, first recorded it. If its
    /// first send or close was just before, it is the time of that.
    pub time_ms: Option<NonZeroU64>,
    /// The API token of the request that landed, or else of the first request.
    pub token: Option<TokenId>,
    /// This field and `execution` are empty in a refusal.
    pub fee_payer: Option<FeePayerId>,
    pub execution: Execution,
}

impl OutcomeDetails {
    /// Fills the empty fields from another source's details of the same outcome.
    pub fn merge(&mut self, other: &Self) {
        self.time_ms = self.time_ms.or(other.time_ms);
        self.token = self.token.or(other.token);
        self.fee_payer = self.fee_payer.or(other.fee_payer);
        self.execution.error = self.execution.error.or(other.execution.error);
        self.execution.fee_lamports = self.execution.fee_lamports.or(other.execution.fee_lamports);
        self.execution.solana_slot = self.execution.solana_slot.or(other.execution.solana_slot);
    }
}

const SLOT_BYTES: usize = 6;
const TIME_BYTES: usize = 6;
/// Holds 1,099 SOL.
const FEE_BYTES: usize = 5;
const SLOT_BOUND_FLAG: u8 = 1;
const PINNED_SLOT_FLAG: u8 = 2;

impl Outcome {
    pub const ENCODED_BYTES: usize = 132;
    /// Format version 1 ended with a zero after the flags.
    pub const VERSION_1_BYTES: usize = 104;

    /// Encodes the outcome, little-endian: key (16 bytes), signature (64), slot (6), pinned slot (6), action hash (8),
    /// voters (1), refusal reason (1; zero if submitted), flags (1), time (6), token (4), fee payer (4), fee (5), one
    /// plus the Solana slot's lead over the slot (4), and the error's kind (1), index (1) and code (4).
    ///
    /// Zero stands for an empty field. A fee or a lead that does not fit is stored as empty.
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
        let OutcomeDetails { time_ms, token, fee_payer, execution } = self.details;
        output.put_uint_le(time_ms.map_or(0, NonZeroU64::get), TIME_BYTES);
        output.put_u32_le(token.map_or(0, |id| id.0.get()));
        output.put_u32_le(fee_payer.map_or(0, |id| id.0.get()));
        output.put_uint_le(execution.fee_lamports.filter(|fee| fee >> (8 * FEE_BYTES) == 0).unwrap_or(0), FEE_BYTES);
        let lead = execution.solana_slot.and_then(|solana_slot| solana_slot.checked_sub(slot)?.checked_add(1));
        output.put_u32_le(lead.and_then(|lead| lead.try_into().ok()).unwrap_or(0));
        if let Some(ExecutionError { kind, index, code }) = execution.error {
            output.put_slice(&[kind.get(), index]);
            output.put_u32_le(code);
        }
        bytes
    }

    /// Reverses [`Outcome::to_bytes`] of either format version. Returns `None` for another length or an unknown
    /// refusal reason.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        if bytes.len() == Self::VERSION_1_BYTES {
            let mut extended = [0; Self::ENCODED_BYTES];
            extended[..Self::VERSION_1_BYTES].copy_from_slice(bytes);
            return Self::from_bytes(&extended);
        }
        let mut input = &<&[u8; Self::ENCODED_BYTES]>::try_from(bytes).ok()?[..];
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
        let time_ms = input.get_uint_le(TIME_BYTES);
        let (token, fee_payer) = (NonZeroU32::new(input.get_u32_le()), NonZeroU32::new(input.get_u32_le()));
        let (fee_lamports, lead) = (input.get_uint_le(FEE_BYTES), input.get_u32_le());
        let (kind, index, code) = (NonZeroU8::new(input.get_u8()), input.get_u8(), input.get_u32_le());
        let details = OutcomeDetails {
            time_ms: NonZeroU64::new(time_ms),
            token: token.map(TokenId),
            fee_payer: fee_payer.map(FeePayerId),
            execution: Execution {
                error: kind.map(|kind| ExecutionError { kind, index, code }),
                fee_lamports: (fee_lamports != 0).then_some(fee_lamports),
                solana_slot: lead.checked_sub(1).map(|lead| slot + u64::from(lead)),
            },
        };
        Some(Self {
            key,
            status,
            pinned_slot: (flags & PINNED_SLOT_FLAG != 0).then_some(pinned_slot),
            action_hash: (action_hash != 0).then_some(ActionHash(action_hash)),
            voters: ExecutorSet(voters),
            is_slot_bound: flags & SLOT_BOUND_FLAG != 0,
            details,
        })
    }

    /// Returns whether both outcomes are refusals, or both are landings of one signature.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.get_signature() == other.get_signature()
    }

    /// Returns whether a store keeps the outcome if it may drop those of slot-bound ids below `retention_watermark`.
    pub fn is_retained(&self, retention_watermark: Slot) -> bool {
        !self.is_slot_bound || self.pinned_slot.is_none_or(|slot| slot >= retention_watermark)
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
        Self::from_bytes(bytes).ok_or_else(|| D::Error::custom("invalid outcome"))
    }
}

/// Why an executor cannot give a final answer yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PendingReason {
    /// Voting or submission is under way.
    InProgress,
    /// Signed bytes may still land, so the answer waits for their expiry slot.
    AwaitingExpiry,
    /// The transaction is in a confirmed block, which is not final yet.
    AwaitingFinality,
    /// Too few executors are reachable.
    NoQuorum,
}

impl PendingReason {
    pub fn to_code(self) -> &'static str {
        match self {
            Self::InProgress => "in_progress",
            Self::AwaitingExpiry => "awaiting_expiry",
            Self::AwaitingFinality => "awaiting_finality",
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
    /// The id is slot-bound, and its outcome may have been dropped.
    OutsideRetention,
}
