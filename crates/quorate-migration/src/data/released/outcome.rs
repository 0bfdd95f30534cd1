//! An outcome as the releases stored it.

use std::num::{NonZeroU32, NonZeroU64};

use bytes::Buf;
use quorate_types::{IntentKey, Slot, TokenId};
use serde::{Deserialize, Serialize};

/// Format 1 ended with a zero after the flags.
pub const FORMAT_1_BYTES: usize = 104;
pub const ENCODED_BYTES: usize = 132;
const SLOT_BOUND_FLAG: u8 = 1;
const PINNED_SLOT_FLAG: u8 = 2;

/// A landing precedes a refusal, and an earlier landing a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Status {
    Landed { slot: Slot, signature: [[u8; 32]; 2] },
    Refused { reason_number: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReleasedOutcome {
    pub key: IntentKey,
    pub status: Status,
    pub pinned_slot: Option<Slot>,
    pub action_hash: Option<u64>,
    /// A set of executor indexes.
    pub voters: u8,
    pub is_slot_bound: bool,
    /// This field and the following are empty in format 1.
    pub time_ms: Option<NonZeroU64>,
    pub token: Option<TokenId>,
    pub fee_payer_id: Option<NonZeroU32>,
    pub fee_lamports: Option<u64>,
    pub solana_slot: Option<Slot>,
    /// The bytes of an [`ExecutionError`](quorate_types::ExecutionError).
    pub error: Option<[u8; 6]>,
}

impl ReleasedOutcome {
    pub fn new(key: IntentKey, status: Status) -> Self {
        Self {
            key,
            status,
            pinned_slot: None,
            action_hash: None,
            voters: 0,
            is_slot_bound: false,
            time_ms: None,
            token: None,
            fee_payer_id: None,
            fee_lamports: None,
            solana_slot: None,
            error: None,
        }
    }

    /// Decodes, little-endian: key (16 bytes), signature (64), slot (6), pinned slot (6), action hash (8), voters (1),
    /// refusal reason (1; zero if landed), flags (1), time (6), token (4), fee payer (4), fee (5), one plus the Solana
    /// slot's lead over the slot (4), and the error (6). Zero stands for an empty field.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut padded = [0; ENCODED_BYTES];
        [FORMAT_1_BYTES, ENCODED_BYTES].contains(&bytes.len()).then(|| padded[..bytes.len()].copy_from_slice(bytes))?;
        let mut input = &padded[..];
        let (mut key, mut signature, mut error) = ([0; 16], [[0; 32]; 2], [0; 6]);
        input.copy_to_slice(&mut key);
        input.copy_to_slice(signature.as_flattened_mut());
        let (slot, pinned_slot, action_hash) = (input.get_uint_le(6), input.get_uint_le(6), input.get_u64_le());
        let (voters, reason_number, flags) = (input.get_u8(), input.get_u8(), input.get_u8());
        let (time_ms, token, fee_payer_id) = (input.get_uint_le(6), input.get_u32_le(), input.get_u32_le());
        let (fee_lamports, lead) = (input.get_uint_le(5), input.get_u32_le());
        input.copy_to_slice(&mut error);
        Some(Self {
            key: IntentKey(key),
            status: if reason_number == 0 {
                Status::Landed { slot, signature }
            } else {
                Status::Refused { reason_number }
            },
            pinned_slot: (flags & PINNED_SLOT_FLAG != 0).then_some(pinned_slot),
            action_hash: (action_hash != 0).then_some(action_hash),
            voters,
            is_slot_bound: flags & SLOT_BOUND_FLAG != 0,
            time_ms: NonZeroU64::new(time_ms),
            token: NonZeroU32::new(token).map(TokenId),
            fee_payer_id: NonZeroU32::new(fee_payer_id),
            fee_lamports: (fee_lamports != 0).then_some(fee_lamports),
            solana_slot: lead.checked_sub(1).map(|lead| slot + u64::from(lead)),
            error: (error[0] != 0).then_some(error),
        })
    }
}
