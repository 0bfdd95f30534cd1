//! The transaction that puts an epoch record on the ledger.
//!
//! The record's memo is spread over read-only account keys, and the group's record address follows as the last key.
//! A block's list of keys therefore has the whole record, and no program runs that could fail.
//! `journal/epoch-record-transaction.md` compares this with the Memo program.
//!
//! The keys are the record payer, the Compute Budget program, the memo and the record address. Each key of the memo has a
//! byte that counts down from 255, and then 31 bytes of the memo's length and content. The only instructions set a constant
//! compute budget. No limit, cap or emergency stop applies to a record.

use bytes::Bytes;
use quorate_types::Signature;
use solana_address::Address;
use solana_hash::Hash;

use super::compute_budget::{SET_COMPUTE_UNIT_LIMIT_TAG, SET_COMPUTE_UNIT_PRICE_TAG, SET_LOADED_DATA_SIZE_TAG};
use crate::SigningKey;
use crate::programs::COMPUTE_BUDGET_PROGRAM;
use crate::wire::{Reader, write_prefixed_bytes};

pub const MAX_RECORD_MEMO_BYTES: usize = 900;
/// What each record costs the record payer.
pub const RECORD_FEE_LAMPORTS: u64 = 15_000;

const SUFFIX: [u8; 16] = *b"quorate.record.1";
/// The three compute-budget instructions use 450 units.
const COMPUTE_UNIT_LIMIT: u32 = 1_000;
/// Micro-lamports. It is far above the usual market price, and constant so that all executors build the same bytes.
const COMPUTE_UNIT_PRICE: u64 = 10_000_000;
/// A leader ranks a transaction by fee per cost, and the default limit of 64 MiB would be most of the cost.
const LOADED_DATA_BYTES: u32 = 32 * 1024;
/// The record payer and the Compute Budget program precede the memo's keys.
const FIRST_MEMO_KEY_INDEX: usize = 2;
/// The first byte of a key counts down from 255, which keeps the keys distinct from each other and from the System Program.
const MEMO_BYTES_PER_KEY: usize = 31;

/// The content of a record's transaction. The ledger has checked neither the memo nor the fee payer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordMemo {
    pub group: u32,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordTransaction {
    pub bytes: Vec<u8>,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the memo of the epoch record has {0} bytes; the maximum is {MAX_RECORD_MEMO_BYTES}")]
pub struct RecordSizeError(pub usize);

/// Returns `group` as a little-endian integer of 16 bytes, followed by `quorate.record.1`.
pub fn encode_record_address(group: u32) -> Address {
    Address::new_from_array(bytemuck::cast([u128::from(group).to_le_bytes(), SUFFIX]))
}

/// Returns the group, if `address` is a record address.
pub fn decode_record_address(address: &Address) -> Option<u32> {
    let [group, suffix]: [[u8; 16]; 2] = bytemuck::cast(address.to_bytes());
    u32::try_from(u128::from_le_bytes(group)).ok().filter(|_| suffix == SUFFIX)
}

/// Builds and signs the record's transaction. Equal arguments give equal bytes, and no limit applies.
pub fn build_record_transaction(
    record_payer: &SigningKey,
    group: u32,
    memo: &[u8],
    blockhash: &Hash,
) -> Result<RecordTransaction, RecordSizeError> {
    if memo.len() > MAX_RECORD_MEMO_BYTES {
        return Err(RecordSizeError(memo.len()));
    }
    let mut keys = vec![record_payer.get_address(), COMPUTE_BUDGET_PROGRAM];
    keys.extend(encode_memo_keys(memo));
    keys.push(encode_record_address(group));
    let instructions = [
        [&[SET_COMPUTE_UNIT_LIMIT_TAG][..], &COMPUTE_UNIT_LIMIT.to_le_bytes()].concat(),
        [&[SET_COMPUTE_UNIT_PRICE_TAG][..], &COMPUTE_UNIT_PRICE.to_le_bytes()].concat(),
        [&[SET_LOADED_DATA_SIZE_TAG][..], &LOADED_DATA_BYTES.to_le_bytes()].concat(),
    ];

    // One writable signer; every other key is read-only.
    let mut message = vec![1, 0, keys.len() as u8 - 1, keys.len() as u8];
    message.extend_from_slice(bytemuck::cast_slice(&keys));
    message.extend_from_slice(blockhash.as_ref());
    message.push(instructions.len() as u8);
    for data in &instructions {
        let (program_index, account_count) = (1, 0);
        message.extend([program_index, account_count]);
        write_prefixed_bytes(&mut message, data);
    }
    let signature = record_payer.sign_message(&message);
    Ok(RecordTransaction { bytes: [&[1], &signature.0[..], &message].concat(), signature })
}

fn encode_memo_keys(memo: &[u8]) -> Vec<Address> {
    let mut content = Vec::new();
    write_prefixed_bytes(&mut content, memo);
    let encode_key = |(index, chunk): (usize, &[u8])| {
        let mut key = [0; 32];
        key[0] = u8::MAX - index as u8;
        key[1..=chunk.len()].copy_from_slice(chunk);
        Address::new_from_array(key)
    };
    content.chunks(MEMO_BYTES_PER_KEY).enumerate().map(encode_key).collect()
}

/// Returns the record of a transaction with the static keys `account_keys`, if those have a record's layout.
pub fn decode_record_memo(account_keys: &[Address]) -> Option<RecordMemo> {
    let (record_address, keys) = account_keys.split_last()?;
    let (group, memo_keys) = (decode_record_address(record_address)?, keys.get(FIRST_MEMO_KEY_INDEX..)?);
    let content = Vec::from_iter(memo_keys.iter().flat_map(|key| &key.as_array()[1..]).copied());
    let memo = Reader(&content).read_prefixed_bytes()?;
    (encode_memo_keys(memo) == memo_keys).then(|| RecordMemo { group, bytes: Bytes::copy_from_slice(memo) })
}
