//! A zero-copy parser of signed transactions that applies Solana's sanitization rules.

use quorate_types::{IntentKey, Signature};
use solana_address::Address;
use solana_hash::Hash;

use super::{
    ComputeBudget, MAX_ACCOUNT_COUNT, MAX_INSTRUCTION_COUNT, MAX_TRANSACTION_BYTES, RecordMemo, VERSION_0_PREFIX,
    decode_intent_address, decode_record_memo,
};
use crate::ValidationError;
use crate::programs::{COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM};
use crate::wire::Reader;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageVersion {
    Legacy,
    V0,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    #[error("the transaction has {0} bytes; the maximum is {MAX_TRANSACTION_BYTES}")]
    TooLarge(usize),
    #[error("the message version is {0}; expected legacy or 0")]
    UnsupportedVersion(u8),
    #[error("the transaction's {0} is truncated or not canonical")]
    Malformed(&'static str),
    #[error("the transaction's {field} is {value}, which is out of range")]
    OutOfRange { field: &'static str, value: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParsedInstruction<'a> {
    pub program_index: u8,
    pub account_indexes: &'a [u8],
    pub data: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParsedLookup<'a> {
    pub table_address: Address,
    pub writable_indexes: &'a [u8],
    pub readonly_indexes: &'a [u8],
}

/// A well-formed transaction. Its signatures are not verified.
#[derive(Clone, Copy, Debug)]
pub struct ParsedTransaction<'a> {
    /// The fee payer's signature, which identifies the transaction.
    pub signature: Signature,
    /// One signature of `message` for each of the first `account_keys`.
    pub signatures: &'a [[u8; 64]],
    pub message: &'a [u8],
    pub version: MessageVersion,
    pub readonly_signed_count: u8,
    pub readonly_unsigned_count: u8,
    /// The static keys, without those from lookup tables.
    pub account_keys: &'a [Address],
    pub fee_payer: Address,
    pub blockhash: Hash,
    instruction_bytes: &'a [u8],
    lookup_bytes: &'a [u8],
}

impl<'a> ParsedTransaction<'a> {
    /// Returns the intent key, if the transaction has an executor's layout.
    pub fn get_intent_key(&self) -> Option<IntentKey> {
        decode_intent_address(self.account_keys.last()?).or_else(|| self.get_memo_intent_key())
    }

    /// Reads the layout of release 0.1.0: two compute-budget instructions, the action, and the key in hex as a memo.
    /// Such bytes can land after an upgrade, and an overlooked landing would be answered `refused`. Later
    /// transactions have an intent address, so a bot's own memo is never read.
    fn get_memo_intent_key(&self) -> Option<IntentKey> {
        let mut instructions = self.iter_instructions();
        let has_budget = instructions.by_ref().take(2).all(|entry| *self.get_program(&entry) == COMPUTE_BUDGET_PROGRAM);
        let memo =
            instructions.skip(1).last().filter(|entry| has_budget && *self.get_program(entry) == MEMO_PROGRAM)?;
        IntentKey::from_hex(memo.data)
    }

    /// Returns the epoch record, if the transaction has the layout of one.
    pub fn get_record(&self) -> Option<RecordMemo> {
        decode_record_memo(self.account_keys)
    }

    pub fn get_program(&self, instruction: &ParsedInstruction<'_>) -> &'a Address {
        &self.account_keys[usize::from(instruction.program_index)]
    }

    /// Returns the ledger's fee. Fails if no leader accepts the instructions, although they are well-formed.
    pub fn compute_fee_lamports(&self) -> Result<u64, ValidationError> {
        Ok(self.parse_compute_budget()?.compute_fee_lamports(self.signatures.len()))
    }

    /// Fails like [`Self::compute_fee_lamports`].
    pub fn parse_compute_budget(&self) -> Result<ComputeBudget, ValidationError> {
        let instructions =
            self.iter_instructions().map(|entry| (self.get_program(&entry), entry.account_indexes.len(), entry.data));
        ComputeBudget::from_instructions(instructions)
    }

    pub fn iter_instructions(&self) -> impl Iterator<Item = ParsedInstruction<'a>> + use<'a> {
        let mut reader = Reader(self.instruction_bytes);
        std::iter::from_fn(move || read_instruction(&mut reader))
    }

    pub fn iter_lookups(&self) -> impl Iterator<Item = ParsedLookup<'a>> + use<'a> {
        let mut reader = Reader(self.lookup_bytes);
        std::iter::from_fn(move || read_lookup(&mut reader))
    }
}

pub fn parse_transaction(bytes: &[u8]) -> Result<ParsedTransaction<'_>, ParseError> {
    use ParseError::Malformed;
    if bytes.len() > MAX_TRANSACTION_BYTES {
        return Err(ParseError::TooLarge(bytes.len()));
    }
    // From version 1 on, the version byte starts the transaction.
    if let Some(prefix) = bytes.first().filter(|prefix| **prefix > VERSION_0_PREFIX) {
        return Err(ParseError::UnsupportedVersion(prefix - VERSION_0_PREFIX));
    }
    let mut reader = Reader(bytes);
    let signatures = read_prefixed_arrays::<64>(&mut reader).ok_or(Malformed("signature list"))?;
    let message = reader.0;
    let version = match message.first() {
        Some(&VERSION_0_PREFIX) => {
            reader.read_u8();
            MessageVersion::V0
        }
        Some(&prefix) if prefix > VERSION_0_PREFIX => {
            return Err(ParseError::UnsupportedVersion(prefix - VERSION_0_PREFIX));
        }
        _ => MessageVersion::Legacy,
    };
    let [signer_count, readonly_signed_count, readonly_unsigned_count] =
        *reader.read_array().ok_or(Malformed("header"))?;
    let account_keys: &[Address] =
        bytemuck::cast_slice(read_prefixed_arrays::<32>(&mut reader).ok_or(Malformed("account list"))?);
    let blockhash = Hash::new_from_array(*reader.read_array().ok_or(Malformed("blockhash"))?);

    let (signer_count, key_count) = (usize::from(signer_count), account_keys.len());
    check_range("signature count", signatures.len(), |count| {
        count == signer_count && (1..=key_count).contains(&count)
    })?;
    check_range("read-only signer count", readonly_signed_count.into(), |count| count < signer_count)?;
    check_range("read-only account count", readonly_unsigned_count.into(), |count| signer_count + count <= key_count)?;

    let instruction_count = reader.read_length().ok_or(Malformed("instruction count"))?;
    check_range("instruction count", instruction_count, |count| count <= MAX_INSTRUCTION_COUNT)?;
    let mut max_account_index = 0;
    let instruction_bytes = reader.0;
    for _ in 0..instruction_count {
        let instruction = read_instruction(&mut reader).ok_or(Malformed("instruction"))?;
        let program_index = usize::from(instruction.program_index);
        check_range("program index", program_index, |index| (1..key_count).contains(&index))?;
        max_account_index = instruction.account_indexes.iter().copied().fold(max_account_index, u8::max);
    }
    let instruction_bytes = &instruction_bytes[..instruction_bytes.len() - reader.0.len()];

    let lookup_count = match version {
        MessageVersion::Legacy => 0,
        MessageVersion::V0 => reader.read_length().ok_or(Malformed("lookup count"))?,
    };
    let (lookup_bytes, mut account_count) = (reader.0, key_count);
    for _ in 0..lookup_count {
        let lookup = read_lookup(&mut reader).ok_or(Malformed("lookup"))?;
        let index_count = lookup.writable_indexes.len() + lookup.readonly_indexes.len();
        check_range("lookup index count", index_count, |count| count > 0)?;
        account_count += index_count;
    }
    check_range("account count", account_count, |count| count <= MAX_ACCOUNT_COUNT)?;
    check_range("account index", max_account_index.into(), |index| index < account_count)?;
    check_range("trailing byte count", reader.0.len(), |count| count == 0)?;

    Ok(ParsedTransaction {
        signature: Signature(signatures[0]),
        signatures,
        message,
        version,
        readonly_signed_count,
        readonly_unsigned_count,
        account_keys,
        fee_payer: account_keys[0],
        blockhash,
        instruction_bytes,
        lookup_bytes,
    })
}

fn check_range(field: &'static str, value: usize, is_valid: impl FnOnce(usize) -> bool) -> Result<(), ParseError> {
    if is_valid(value) { Ok(()) } else { Err(ParseError::OutOfRange { field, value }) }
}

fn read_prefixed_arrays<'a, const N: usize>(reader: &mut Reader<'a>) -> Option<&'a [[u8; N]]> {
    let count = reader.read_length()?;
    reader.read_arrays(count)
}

fn read_instruction<'a>(reader: &mut Reader<'a>) -> Option<ParsedInstruction<'a>> {
    Some(ParsedInstruction {
        program_index: reader.read_u8()?,
        account_indexes: reader.read_prefixed_bytes()?,
        data: reader.read_prefixed_bytes()?,
    })
}

fn read_lookup<'a>(reader: &mut Reader<'a>) -> Option<ParsedLookup<'a>> {
    Some(ParsedLookup {
        table_address: reader.read_address()?,
        writable_indexes: reader.read_prefixed_bytes()?,
        readonly_indexes: reader.read_prefixed_bytes()?,
    })
}
