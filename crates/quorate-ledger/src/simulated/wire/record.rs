//! An epoch record: its group (4 bytes), its fee payer (32), its signature (64), the length of its memo (2) and the memo.

use bytes::{Buf, BufMut, Bytes};
use quorate_types::{Address, RecordEntry, Signature};

use super::{DecodeError, take_array, take_slice};

pub(super) const MIN_RECORD_BYTES: usize = 102;

pub fn encode_record(record: &RecordEntry, output: &mut Vec<u8>) {
    output.put_u32_le(record.group);
    output.put_slice(record.fee_payer.as_ref());
    output.put_slice(&record.signature.0);
    output.put_u16_le(record.memo.len().try_into().expect("a memo fits in a transaction"));
    output.put_slice(&record.memo);
}

pub fn decode_record(input: &mut &[u8]) -> Result<RecordEntry, DecodeError> {
    let group = input.try_get_u32_le()?;
    let fee_payer = Address::new_from_array(take_array(input)?);
    let signature = Signature(take_array(input)?);
    let length = input.try_get_u16_le()?;
    Ok(RecordEntry { group, fee_payer, signature, memo: Bytes::copy_from_slice(take_slice(input, length.into())?) })
}
