//! The `instructions` strategy, whose input is the plan itself.
//!
//! The addresses are the lookup tables, then the distinct keys in the order of first use. The parameters are the table
//! count (`u8`), the instruction count (`u8`), and per instruction: the program's key index (`u8`), the
//! length-prefixed accounts (one byte each: signer flag, writable flag, 6-bit key index) and the length-prefixed data.

use quorate_types::RefusalReason;
use solana_address::Address;
use solana_instruction::{AccountMeta, Instruction};

use crate::message::KeySet;
use crate::strategy::COMPUTE_UNITS_PER_INSTRUCTION;
use crate::wire::{Reader, write_prefixed_bytes, write_varint};
use crate::{
    MAX_ACCOUNT_COUNT, MAX_COMPUTE_UNIT_LIMIT, MAX_INSTRUCTION_COUNT, MAX_TRANSACTION_BYTES, PinnedState, Plan,
    Strategy, StrategyInput, ValidationError,
};

pub const NAME: &str = "instructions";
pub const VERSION: u16 = 1;

const SIGNER_FLAG: u8 = 0x80;
const WRITABLE_FLAG: u8 = 0x40;
const KEY_INDEX_MASK: u8 = 0x3f;

/// Passes the bot's own instructions through.
#[derive(Clone, Copy, Debug)]
pub struct InstructionsStrategy;

pub fn encode_input(
    instructions: &[Instruction],
    lookup_tables: &[Address],
) -> Result<(Vec<Address>, Vec<u8>), ValidationError> {
    ValidationError::check_size("the length of lookup_tables", lookup_tables.len(), MAX_ACCOUNT_COUNT)?;
    ValidationError::check_size("the length of instructions", instructions.len(), MAX_INSTRUCTION_COUNT)?;
    let payload_bytes =
        instructions.iter().map(|instruction| 3 + instruction.accounts.len() + instruction.data.len()).sum();
    ValidationError::check_size("the size of instructions in bytes", payload_bytes, MAX_TRANSACTION_BYTES)?;

    let mut keys = KeySet::new();
    let mut parameters = Vec::with_capacity(payload_bytes + 8);
    parameters.extend([lookup_tables.len() as u8, instructions.len() as u8]);
    for instruction in instructions {
        parameters.push(keys.insert(&instruction.program_id)?);
        write_varint(&mut parameters, instruction.accounts.len() as u64);
        for account in &instruction.accounts {
            let flags = u8::from(account.is_signer) * SIGNER_FLAG + u8::from(account.is_writable) * WRITABLE_FLAG;
            parameters.push(flags | keys.insert(&account.pubkey)?);
        }
        write_prefixed_bytes(&mut parameters, &instruction.data);
    }
    Ok((lookup_tables.iter().chain(keys.get_keys().iter().copied()).copied().collect(), parameters))
}

pub fn decode_input(input: StrategyInput<'_>) -> Option<Plan> {
    let mut reader = Reader(input.parameters);
    let (lookup_tables, keys) = input.addresses.split_at_checked(reader.read_u8()?.into())?;
    let instruction_count = reader.read_u8()?;
    let mut instructions = Vec::with_capacity(instruction_count.into());
    for _ in 0..instruction_count {
        let program_id = *keys.get(usize::from(reader.read_u8()?))?;
        let encoded_accounts = reader.read_prefixed_bytes()?;
        let mut accounts = Vec::with_capacity(encoded_accounts.len());
        for byte in encoded_accounts {
            let pubkey = *keys.get(usize::from(byte & KEY_INDEX_MASK))?;
            accounts.push(AccountMeta {
                pubkey,
                is_signer: byte & SIGNER_FLAG != 0,
                is_writable: byte & WRITABLE_FLAG != 0,
            });
        }
        instructions.push(Instruction { program_id, accounts, data: reader.read_prefixed_bytes()?.to_vec() });
    }
    reader.0.is_empty().then(|| Plan { instructions, lookup_tables: lookup_tables.to_vec() })
}

/// Returns the first account that must sign.
pub fn find_signer(input: StrategyInput<'_>) -> Option<&Address> {
    let mut reader = Reader(input.parameters);
    let [table_count, _] = *reader.read_array()?;
    loop {
        reader.read_u8()?;
        if let Some(byte) = reader.read_prefixed_bytes()?.iter().find(|byte| *byte & SIGNER_FLAG != 0) {
            return input.addresses.get(usize::from(table_count) + usize::from(byte & KEY_INDEX_MASK));
        }
        reader.read_prefixed_bytes()?;
    }
}

impl Strategy for InstructionsStrategy {
    fn get_name(&self) -> &str {
        NAME
    }

    fn get_version(&self) -> u16 {
        VERSION
    }

    fn get_compute_unit_limit(&self, input: StrategyInput<'_>) -> u32 {
        let instruction_count = input.parameters.get(1).copied().map_or(0, u32::from);
        (instruction_count.max(1) * COMPUTE_UNITS_PER_INSTRUCTION).min(MAX_COMPUTE_UNIT_LIMIT)
    }

    fn build_plan(&self, input: StrategyInput<'_>, _state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        decode_input(input).ok_or(RefusalReason::InvalidAction)
    }
}
