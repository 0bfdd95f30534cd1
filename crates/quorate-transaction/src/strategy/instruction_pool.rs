//! Reuses the vectors of the instructions that a thread has compiled. Fresh ones would often lie outside the cache.

use std::cell::RefCell;

use solana_address::Address;
use solana_instruction::Instruction;

use crate::MAX_INSTRUCTION_COUNT;

thread_local!(static SPARE_INSTRUCTIONS: RefCell<Vec<Instruction>> = RefCell::default());

/// Returns an instruction without accounts and data.
pub(crate) fn create_instruction(program_id: Address) -> Instruction {
    let Some(mut instruction) = SPARE_INSTRUCTIONS.with_borrow_mut(Vec::pop) else {
        return Instruction { program_id, accounts: Vec::new(), data: Vec::new() };
    };
    instruction.program_id = program_id;
    instruction.accounts.clear();
    instruction.data.clear();
    instruction
}

pub(crate) fn release_instructions(instructions: Vec<Instruction>) {
    SPARE_INSTRUCTIONS.with_borrow_mut(|spare| {
        let free_count = MAX_INSTRUCTION_COUNT - spare.len();
        spare.extend(instructions.into_iter().take(free_count));
    });
}
