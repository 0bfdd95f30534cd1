//! A zero-copy parser of signed transactions that applies Solana's sanitization rules.

use quorate_types::{IntentKey, Signature, VERSION_1_PREFIX};
use solana_address::Address;
use solana_hash::Hash;

use self::ParseError::Malformed;
use super::compute_budget::{compute_fee_lamports, count_precompile_signatures, is_valid_heap_size};
use super::version_1::{self, INSTRUCTION_HEADER_BYTES};
use super::{
    ComputeBudget, MAX_ACCOUNT_COUNT, MAX_INSTRUCTION_COUNT, MAX_TRANSACTION_BYTES, MAX_VERSION_1_BYTES, RecordMemo,
    TransactionConfig, VERSION_0_PREFIX, decode_intent_address, decode_record_memo,
};
use crate::ValidationError;
use crate::programs::{COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM};
use crate::wire::Reader;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageVersion {
    Legacy,
    V0,
    V1(TransactionConfig),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    #[error("the transaction has {byte_count} bytes; the maximum is {max_bytes}")]
    TooLarge { byte_count: usize, max_bytes: usize },
    #[error("the message version is {0}; expected legacy, 0 or 1")]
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
    /// Only version 1 has them apart from `instruction_bytes`.
    instruction_headers: &'a [[u8; INSTRUCTION_HEADER_BYTES]],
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
        let budget = self.parse_compute_budget()?;
        let MessageVersion::V1(config) = self.version else {
            return Ok(budget.compute_fee_lamports(self.signatures.len()));
        };
        let base_fee_lamports =
            compute_fee_lamports(self.signatures.len() as u64 + budget.precompile_signature_count, 0, 0);
        Ok(base_fee_lamports.saturating_add(config.priority_fee_lamports.unwrap_or(0)))
    }

    /// Fails like [`Self::compute_fee_lamports`].
    pub fn parse_compute_budget(&self) -> Result<ComputeBudget, ValidationError> {
        let instructions =
            self.iter_instructions().map(|entry| (self.get_program(&entry), entry.account_indexes.len(), entry.data));
        let MessageVersion::V1(config) = self.version else { return ComputeBudget::from_instructions(instructions) };
        Ok(config.to_budget(instructions.map(|(program, _, data)| count_precompile_signatures(program, data)).sum()))
    }

    pub fn iter_instructions(&self) -> impl Iterator<Item = ParsedInstruction<'a>> + use<'a> {
        let (mut reader, mut headers) = (Reader(self.instruction_bytes), self.instruction_headers.iter());
        let version = self.version;
        std::iter::from_fn(move || match version {
            MessageVersion::V1(_) => read_payload(headers.next()?, &mut reader),
            _ => read_instruction(&mut reader),
        })
    }

    pub fn iter_lookups(&self) -> impl Iterator<Item = ParsedLookup<'a>> + use<'a> {
        let mut reader = Reader(self.lookup_bytes);
        std::iter::from_fn(move || read_lookup(&mut reader))
    }
}

pub fn parse_transaction(bytes: &[u8]) -> Result<ParsedTransaction<'_>, ParseError> {
    let is_version_1 = bytes.first() == Some(&VERSION_1_PREFIX);
    let max_bytes = if is_version_1 { MAX_VERSION_1_BYTES } else { MAX_TRANSACTION_BYTES };
    if bytes.len() > max_bytes {
        return Err(ParseError::TooLarge { byte_count: bytes.len(), max_bytes });
    }
    if is_version_1 { parse_version_1(bytes) } else { parse_earlier_version(bytes) }
}

fn parse_earlier_version(bytes: &[u8]) -> Result<ParsedTransaction<'_>, ParseError> {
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
        Some(&prefix) if prefix > VERSION_0_PREFIX => return Err(Malformed("version")),
        _ => MessageVersion::Legacy,
    };
    let header @ [_, readonly_signed_count, readonly_unsigned_count] =
        *reader.read_array().ok_or(Malformed("header"))?;
    let account_keys: &[Address] =
        bytemuck::cast_slice(read_prefixed_arrays::<32>(&mut reader).ok_or(Malformed("account list"))?);
    let blockhash = Hash::new_from_array(*reader.read_array().ok_or(Malformed("blockhash"))?);
    check_header(header, signatures.len(), account_keys.len())?;

    let instruction_count = reader.read_length().ok_or(Malformed("instruction count"))?;
    let instruction_bytes = reader.0;
    let max_account_index =
        check_instructions(instruction_count, account_keys.len(), || read_instruction(&mut reader))?;
    let instruction_bytes = &instruction_bytes[..instruction_bytes.len() - reader.0.len()];

    let lookup_count = match version {
        MessageVersion::V0 => reader.read_length().ok_or(Malformed("lookup count"))?,
        _ => 0,
    };
    let (lookup_bytes, mut account_count) = (reader.0, account_keys.len());
    for _ in 0..lookup_count {
        let lookup = read_lookup(&mut reader).ok_or(Malformed("lookup"))?;
        let index_count = lookup.writable_indexes.len() + lookup.readonly_indexes.len();
        check_range("lookup index count", index_count, |count| count > 0)?;
        account_count += index_count;
    }
    check_accounts(account_count, max_account_index)?;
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
        instruction_headers: &[],
        instruction_bytes,
        lookup_bytes,
    })
}

fn parse_version_1(bytes: &[u8]) -> Result<ParsedTransaction<'_>, ParseError> {
    let mut reader = Reader(&bytes[1..]);
    let header @ [signer_count, readonly_signed_count, readonly_unsigned_count] =
        *reader.read_array().ok_or(Malformed("header"))?;
    let mask = u32::from_le_bytes(*reader.read_array().ok_or(Malformed("configuration"))?);
    let blockhash = Hash::new_from_array(*reader.read_array().ok_or(Malformed("blockhash"))?);
    let [instruction_count, key_count] = reader.read_array().ok_or(Malformed("header"))?.map(usize::from);
    let account_keys: &[Address] =
        bytemuck::cast_slice(reader.read_arrays::<32>(key_count).ok_or(Malformed("account list"))?);
    let config = TransactionConfig::read(&mut reader, mask).ok_or(Malformed("configuration"))?;
    check_header(header, signer_count.into(), key_count)?;
    check_range("signature count", signer_count.into(), |count| count <= version_1::MAX_SIGNER_COUNT)?;
    if let Some(size) = config.heap_bytes {
        check_range("heap size", size as usize, |_| is_valid_heap_size(size))?;
    }

    let instruction_headers = reader.read_arrays(instruction_count).ok_or(Malformed("instruction"))?;
    let (instruction_bytes, mut headers) = (reader.0, instruction_headers.iter());
    let read_next = || read_payload(headers.next()?, &mut reader);
    check_accounts(key_count, check_instructions(instruction_count, key_count, read_next)?)?;
    let message = &bytes[..bytes.len() - reader.0.len()];
    let signatures = reader.read_arrays(signer_count.into()).ok_or(Malformed("signature list"))?;
    check_range("trailing byte count", reader.0.len(), |count| count == 0)?;

    Ok(ParsedTransaction {
        signature: Signature(signatures[0]),
        signatures,
        message,
        version: MessageVersion::V1(config),
        readonly_signed_count,
        readonly_unsigned_count,
        account_keys,
        fee_payer: account_keys[0],
        blockhash,
        instruction_headers,
        instruction_bytes,
        lookup_bytes: &[],
    })
}

fn check_header(header: [u8; 3], signature_count: usize, key_count: usize) -> Result<(), ParseError> {
    let [signer_count, readonly_signed_count, readonly_unsigned_count] = header.map(usize::from);
    check_range("signature count", signature_count, |count| count == signer_count && (1..=key_count).contains(&count))?;
    check_range("read-only signer count", readonly_signed_count, |count| count < signer_count)?;
    check_range("read-only account count", readonly_unsigned_count, |count| signer_count + count <= key_count)
}

/// Reads `count` instructions, and returns their highest account index.
fn check_instructions<'a>(
    count: usize,
    key_count: usize,
    mut read_next: impl FnMut() -> Option<ParsedInstruction<'a>>,
) -> Result<u8, ParseError> {
    check_range("instruction count", count, |count| count <= MAX_INSTRUCTION_COUNT)?;
    (0..count).try_fold(0, |max_account_index, _| {
        let instruction = read_next().ok_or(Malformed("instruction"))?;
        check_range("program index", instruction.program_index.into(), |index| (1..key_count).contains(&index))?;
        Ok(instruction.account_indexes.iter().copied().fold(max_account_index, u8::max))
    })
}

fn check_accounts(account_count: usize, max_account_index: u8) -> Result<(), ParseError> {
    check_range("account count", account_count, |count| count <= MAX_ACCOUNT_COUNT)?;
    check_range("account index", max_account_index.into(), |index| index < account_count)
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

/// Reads the instruction of a version 1 transaction that has `header`.
fn read_payload<'a>(header: &[u8; INSTRUCTION_HEADER_BYTES], reader: &mut Reader<'a>) -> Option<ParsedInstruction<'a>> {
    let [program_index, account_count, data_length @ ..] = *header;
    let account_indexes = reader.read_arrays::<1>(account_count.into())?.as_flattened();
    let data = reader.read_arrays::<1>(u16::from_le_bytes(data_length).into())?.as_flattened();
    Some(ParsedInstruction { program_index, account_indexes, data })
}

fn read_lookup<'a>(reader: &mut Reader<'a>) -> Option<ParsedLookup<'a>> {
    Some(ParsedLookup {
        table_address: reader.read_address()?,
        writable_indexes: reader.read_prefixed_bytes()?,
        readonly_indexes: reader.read_prefixed_bytes()?,
    })
}
