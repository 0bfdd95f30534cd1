//! The stored form of one outcome: a *record* of 128 bytes, and the *request data* of variable length that it points to.
//!
//! A record is, little-endian: key (16 bytes), signature (64), slot (6), time (6), refusal reason (1; zero if submitted),
//! flags (1), voters (1), fee payer (4), fee (5), one plus the Solana slot's lead over the slot (4), the execution error
//! (6), the request data's offset in the file (4), length (2) and checksum (4), and a checksum XOR the low half of the sequence
//! number. Both are the low half of an XXH3, which at these lengths is several times as fast as a CRC-32.
//! Zero stands for an empty field. A fee or a lead that does not fit is stored as empty.
//!
//! The request data is the Postcard encoding of the pinned slot, the action hash, the token, the metadata, the charge and the
//! vote. One byte each with the unknown and the earlier voters follows if there are any.

use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Range;

use bytes::{Buf, BufMut};
use quorate_types::{
    Execution, ExecutionError, ExecutorSet, FeePayerId, IntentKey, Outcome, OutcomeDetails, OutcomeStatus,
    RefusalReason, Signature,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::DecodeError;

/// It divides the size of a sector, so the overwrite of an aligned record is atomic.
pub const RECORD_BYTES: usize = 128;
/// The part of a record that does not depend on its position.
pub(super) const FIELD_BYTES: usize = 114;
/// The metadata has at most 768 bytes, and the rest holds the amounts of a charge.
pub(super) const MAX_REQUEST_DATA_BYTES: usize = u16::MAX as usize;
const CHECKED_BYTES: usize = RECORD_BYTES - size_of::<u32>();
const SLOT_BYTES: usize = 6;
const TIME_BYTES: usize = 6;
/// Holds 1,099 SOL.
const FEE_BYTES: usize = 5;
const SLOT_BOUND_FLAG: u8 = 1;
const MIGRATED_FLAG: u8 = 2;
const PROVISIONAL_FLAG: u8 = 4;
const RIVAL_FLAG: u8 = 8;

pub(super) type Fields = [u8; FIELD_BYTES];

pub(super) fn encode_fields(outcome: &Outcome) -> Fields {
    let (signature, reason_number) = match outcome.status {
        OutcomeStatus::Submitted { signature } => (signature.0, 0),
        OutcomeStatus::Refused { reason } => ([0; 64], reason as u8),
    };
    let flags = u8::from(outcome.is_slot_bound) * SLOT_BOUND_FLAG
        + u8::from(outcome.is_migrated) * MIGRATED_FLAG
        + u8::from(outcome.is_provisional) * PROVISIONAL_FLAG
        + u8::from(outcome.details.has_rival) * RIVAL_FLAG;
    let Execution { error, fee_lamports, solana_slot } = outcome.details.execution;
    let lead = solana_slot.and_then(|solana_slot| solana_slot.checked_sub(outcome.slot)?.checked_add(1));
    let mut fields = [0; FIELD_BYTES];
    let mut output = &mut fields[..];
    output.put_slice(&outcome.key.0);
    output.put_slice(&signature);
    output.put_uint_le(outcome.slot, SLOT_BYTES);
    output.put_uint_le(outcome.get_block_time().time_ms, TIME_BYTES);
    output.put_slice(&[reason_number, flags, outcome.voters.0]);
    output.put_u32_le(outcome.details.fee_payer.map_or(0, |id| id.0.get()));
    output.put_uint_le(fee_lamports.filter(|fee| fee >> (8 * FEE_BYTES) == 0).unwrap_or(0), FEE_BYTES);
    output.put_u32_le(lead.and_then(|lead| lead.try_into().ok()).unwrap_or(0));
    output.put_slice(&error.map_or([0; 6], ExecutionError::to_bytes));
    fields
}

/// Writes the request data of `outcome` to the start of `output`, and returns its length.
pub(super) fn encode_request_data(outcome: &Outcome, output: &mut [u8]) -> usize {
    let OutcomeDetails { token, metadata, charge, vote, unknown_voters, earlier_voters, .. } = &outcome.details;
    let value = (outcome.pinned_slot, outcome.action_hash, token, metadata, charge, vote);
    let length = postcard::to_slice(&value, output).expect("the request data of an outcome is under 64 KiB").len();
    if unknown_voters.is_empty() && earlier_voters.is_empty() {
        return length;
    }
    output[length..length + 2].copy_from_slice(&[unknown_voters.0, earlier_voters.0]);
    length + 2
}

#[inline]
pub(super) fn compute_short_checksum(content: &[u8], seed: u64) -> u32 {
    xxh3_64_with_seed(content, seed) as u32
}

pub(super) fn decode_outcome(fields: &Fields, request_data: &[u8]) -> Result<Outcome, DecodeError> {
    let ((pinned_slot, action_hash, token, metadata, charge, vote), rest) = postcard::take_from_bytes(request_data)
        .map_err(|_| DecodeError::OutOfRange { field: "request data", value: request_data.len() as u64 })?;
    let [unknown_voters, earlier_voters] = [0, 1].map(|index| ExecutorSet(rest.get(index).copied().unwrap_or(0)));
    let (mut input, mut key, mut signature, mut error) = (&fields[..], IntentKey([0; 16]), Signature([0; 64]), [0; 6]);
    input.copy_to_slice(&mut key.0);
    input.copy_to_slice(&mut signature.0);
    let (slot, time_ms) = (input.get_uint_le(SLOT_BYTES), NonZeroU64::new(input.get_uint_le(TIME_BYTES)));
    let (reason_number, flags, voters) = (input.get_u8(), input.get_u8(), ExecutorSet(input.get_u8()));
    let fee_payer = NonZeroU32::new(input.get_u32_le()).map(FeePayerId);
    let (fee_lamports, lead) = (input.get_uint_le(FEE_BYTES), input.get_u32_le());
    input.copy_to_slice(&mut error);
    let status = match (reason_number, RefusalReason::from_number(reason_number)) {
        (0, _) => OutcomeStatus::Submitted { signature },
        (_, Some(reason)) => OutcomeStatus::Refused { reason },
        (_, None) => return Err(DecodeError::OutOfRange { field: "refusal reason", value: reason_number.into() }),
    };
    let execution = Execution {
        error: ExecutionError::from_bytes(error),
        fee_lamports: (fee_lamports != 0).then_some(fee_lamports),
        solana_slot: lead.checked_sub(1).map(|lead| slot + u64::from(lead)),
    };
    Ok(Outcome {
        key,
        status,
        slot,
        pinned_slot,
        action_hash,
        voters,
        is_slot_bound: flags & SLOT_BOUND_FLAG != 0,
        is_provisional: flags & PROVISIONAL_FLAG != 0,
        is_migrated: flags & MIGRATED_FLAG != 0,
        details: OutcomeDetails {
            time_ms,
            token,
            metadata,
            fee_payer,
            execution,
            charge,
            vote,
            unknown_voters,
            has_rival: flags & RIVAL_FLAG != 0,
            earlier_voters,
        },
    })
}

/// Encodes consecutive records, and the request data that goes to the file from `data_offset` on.
#[derive(Default)]
pub struct RecordEncoder {
    pub records: Vec<u8>,
    pub request_data: Vec<u8>,
    pub data_offset: u64,
    pub buffer: Vec<u8>,
}

impl RecordEncoder {
    pub fn add_outcome(&mut self, sequence: u64, outcome: &Outcome) {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.resize(MAX_REQUEST_DATA_BYTES, 0);
        let length = encode_request_data(outcome, &mut buffer);
        self.add_encoded_outcome(sequence, &encode_fields(outcome), &buffer[..length]);
        self.buffer = buffer;
    }

    #[inline]
    pub(super) fn add_encoded_outcome(&mut self, sequence: u64, fields: &Fields, request_data: &[u8]) {
        let mut record = [0; RECORD_BYTES];
        let (content, checksum) = record.split_at_mut(CHECKED_BYTES);
        let mut output = &mut *content;
        output.put_slice(fields);
        let offset = self.data_offset + self.request_data.len() as u64;
        output.put_u32_le(offset.try_into().expect("a segment is under 4 GiB"));
        output.put_u16_le(request_data.len() as u16);
        output.put_u32_le(compute_short_checksum(request_data, 0));
        checksum.copy_from_slice(&(compute_short_checksum(content, 0) ^ sequence as u32).to_le_bytes());
        self.records.extend_from_slice(&record);
        self.request_data.extend_from_slice(request_data);
    }

    /// Discards what has been written, and continues after its request data.
    pub(super) fn clear_written_data(&mut self) {
        self.data_offset += self.request_data.len() as u64;
        self.records.clear();
        self.request_data.clear();
    }
}

/// Returns the low half of the sequence numbers under which `record` verifies.
pub(super) fn compute_sequence_bits(record: &[u8; RECORD_BYTES]) -> u32 {
    let (content, mut checksum) = record.split_at(CHECKED_BYTES);
    checksum.get_u32_le() ^ compute_short_checksum(content, 0)
}

/// A record whose checksum holds.
#[derive(Clone)]
pub struct VerifiedRecord<'a> {
    fields: &'a Fields,
    /// The position of the request data in the file.
    pub data_range: Range<usize>,
    data_checksum: u32,
}

impl<'a> VerifiedRecord<'a> {
    pub fn decode(record: &'a [u8], sequence: u64) -> Result<Self, DecodeError> {
        let record = record.first_chunk().ok_or(DecodeError::Truncated)?;
        DecodeError::check_equal("checksum", u64::from(sequence as u32), compute_sequence_bits(record).into())?;
        let (fields, mut input) = record.split_first_chunk().expect("a record starts with the fields");
        let (offset, length) = (input.get_u32_le() as usize, usize::from(input.get_u16_le()));
        Ok(Self { fields, data_range: offset..offset + length, data_checksum: input.get_u32_le() })
    }

    /// `bytes` is the content of the file from `offset` on.
    pub fn to_outcome(&self, bytes: &[u8], offset: usize) -> Result<Outcome, DecodeError> {
        let start = self.data_range.start.checked_sub(offset).ok_or(DecodeError::Truncated)?;
        let request_data = bytes.get(start..start + self.data_range.len()).ok_or(DecodeError::Truncated)?;
        let checksum = compute_short_checksum(request_data, 0);
        DecodeError::check_equal("request data checksum", self.data_checksum.into(), checksum.into())?;
        decode_outcome(self.fields, request_data)
    }
}
