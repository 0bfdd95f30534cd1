//! The `instructions` strategy, whose input is the plan itself.
//!
//! The addresses are the lookup tables, then the distinct keys in the order of first use. The parameters are the table
//! count (`u8`), the instruction count (`u8`), and per instruction: the program's key index (`u8`), the
//! length-prefixed accounts (one byte each: signer flag, writable flag, 6-bit key index) and the length-prefixed data.

use quorate_types::RefusalReason;
use solana_address::Address;
use solana_instruction::{AccountMeta, Instruction};

use crate::body::InputBuffer;
use crate::message::KeySet;
use crate::message::compute_budget::{FRAME_COMPUTE_UNITS, get_default_compute_units};
use crate::message::memo_cost::estimate_memo_units;
use crate::programs::MEMO_PROGRAM;
use crate::strategy::{create_instruction, create_plan};
use crate::wire::{Reader, write_prefixed_bytes, write_varint};
use crate::{
    MAX_ACCOUNT_COUNT, MAX_COMPUTE_UNIT_LIMIT, MAX_INSTRUCTION_COUNT, MAX_TRANSACTION_BYTES, MAX_VERSION_1_BYTES,
    PinnedState, Plan, Strategy, StrategyInput, TransactionOptions, ValidationError,
};

pub const NAME: &str = "instructions";
pub const VERSION: u16 = 1;

const SIGNER_FLAG: u8 = 0x80;
const WRITABLE_FLAG: u8 = 0x40;
const KEY_INDEX_MASK: u8 = 0x3f;

/// Passes the bot's own instructions through.
#[derive(Clone, Copy, Debug)]
pub struct InstructionsStrategy;

pub(crate) fn encode_input(
    instructions: &[Instruction],
    lookup_tables: &[Address],
    options: &TransactionOptions,
    InputBuffer { addresses, parameters }: &mut InputBuffer,
) -> Result<(), ValidationError> {
    ValidationError::check_size("the length of lookup_tables", lookup_tables.len(), MAX_ACCOUNT_COUNT)?;
    ValidationError::check_size("the length of instructions", instructions.len(), MAX_INSTRUCTION_COUNT)?;
    let payload_bytes =
        instructions.iter().map(|instruction| 3 + instruction.accounts.len() + instruction.data.len()).sum();
    let max_bytes = if options.is_version_1() { MAX_VERSION_1_BYTES } else { MAX_TRANSACTION_BYTES };
    ValidationError::check_size("the size of instructions in bytes", payload_bytes, max_bytes)?;

    let mut keys = KeySet::new();
    parameters.extend([lookup_tables.len() as u8, instructions.len() as u8]);
    for instruction in instructions {
        parameters.push(keys.insert(&instruction.program_id)?);
        write_varint(parameters, instruction.accounts.len() as u64);
        for account in &instruction.accounts {
            let flags = u8::from(account.is_signer) * SIGNER_FLAG + u8::from(account.is_writable) * WRITABLE_FLAG;
            parameters.push(flags | keys.insert(&account.pubkey)?);
        }
        write_prefixed_bytes(parameters, &instruction.data);
    }
    addresses.extend(lookup_tables.iter().chain(keys.get_keys().iter().copied()));
    Ok(())
}

/// One instruction of the parameters.
struct EncodedInstruction<'a> {
    program_id: &'a Address,
    accounts: &'a [u8],
    data: &'a [u8],
}

/// A cursor over an input. As an iterator it ends at the first malformed instruction.
struct InputReader<'a> {
    lookup_tables: &'a [Address],
    keys: &'a [Address],
    instruction_count: usize,
    reader: Reader<'a>,
}

impl<'a> InputReader<'a> {
    fn new(input: StrategyInput<'a>) -> Option<Self> {
        let mut reader = Reader(input.parameters);
        let (lookup_tables, keys) = input.addresses.split_at_checked(reader.read_u8()?.into())?;
        Some(Self { lookup_tables, keys, instruction_count: reader.read_u8()?.into(), reader })
    }
}

impl<'a> Iterator for InputReader<'a> {
    type Item = EncodedInstruction<'a>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(EncodedInstruction {
            program_id: self.keys.get(usize::from(self.reader.read_u8()?))?,
            accounts: self.reader.read_prefixed_bytes()?,
            data: self.reader.read_prefixed_bytes()?,
        })
    }
}

pub fn decode_input(input: StrategyInput<'_>) -> Option<Plan> {
    let mut input = InputReader::new(input)?;
    let mut plan = create_plan();
    plan.lookup_tables.extend_from_slice(input.lookup_tables);
    for _ in 0..input.instruction_count {
        let encoded = input.next()?;
        let mut instruction = create_instruction(*encoded.program_id);
        instruction.data.extend_from_slice(encoded.data);
        if encoded.accounts.iter().any(|byte| usize::from(byte & KEY_INDEX_MASK) >= input.keys.len()) {
            return None;
        }
        instruction.accounts.extend(encoded.accounts.iter().map(|byte| AccountMeta {
            pubkey: input.keys[usize::from(byte & KEY_INDEX_MASK)],
            is_signer: byte & SIGNER_FLAG != 0,
            is_writable: byte & WRITABLE_FLAG != 0,
        }));
        plan.instructions.push(instruction);
    }
    input.reader.0.is_empty().then_some(plan)
}

/// Returns the lookup tables, and the distinct keys of the instructions.
pub fn split_addresses(input: StrategyInput<'_>) -> Option<(&[Address], &[Address])> {
    InputReader::new(input).map(|input| (input.lookup_tables, input.keys))
}

/// Returns the accounts that must sign, in the order of their use.
pub fn iter_signers(input: StrategyInput<'_>) -> impl Iterator<Item = &Address> {
    InputReader::new(input).into_iter().flat_map(|input| {
        let keys = input.keys;
        let signers = input.flat_map(|instruction| instruction.accounts).filter(|byte| *byte & SIGNER_FLAG != 0);
        signers.filter_map(move |byte| keys.get(usize::from(byte & KEY_INDEX_MASK)))
    })
}

impl Strategy for InstructionsStrategy {
    fn get_name(&self) -> &str {
        NAME
    }

    fn get_version(&self) -> u16 {
        VERSION
    }

    fn get_compute_unit_limit(&self, input: StrategyInput<'_>) -> u32 {
        let get_units = |EncodedInstruction { program_id, accounts, data }| {
            let memo_units = if *program_id == MEMO_PROGRAM { estimate_memo_units(accounts.len(), data) } else { 0 };
            get_default_compute_units(program_id).max(memo_units)
        };
        let instruction_units = InputReader::new(input).into_iter().flatten().map(get_units);
        instruction_units.fold(FRAME_COMPUTE_UNITS, u32::saturating_add).min(MAX_COMPUTE_UNIT_LIMIT)
    }

    fn build_plan(&self, input: StrategyInput<'_>, _state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        decode_input(input).ok_or(RefusalReason::InvalidAction)
    }
}
