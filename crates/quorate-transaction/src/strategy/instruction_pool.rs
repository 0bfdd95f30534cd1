//! Reuses the vectors of the plans that a thread has compiled, so that a built-in strategy allocates nothing.

use std::cell::RefCell;

use solana_address::Address;
use solana_instruction::Instruction;

use crate::{MAX_INSTRUCTION_COUNT, Plan};

thread_local! {
    static SPARE_INSTRUCTIONS: RefCell<Vec<Instruction>> = RefCell::default();
    static SPARE_PLAN: RefCell<Plan> = RefCell::default();
}

/// Returns a plan without instructions and tables.
pub(crate) fn create_plan() -> Plan {
    SPARE_PLAN.take()
}

/// Returns an instruction without accounts and data.
#[inline]
pub(crate) fn create_instruction(program_id: Address) -> Instruction {
    let Some(mut instruction) = SPARE_INSTRUCTIONS.with_borrow_mut(Vec::pop) else {
        return Instruction { program_id, accounts: Vec::new(), data: Vec::new() };
    };
    instruction.program_id = program_id;
    instruction.accounts.clear();
    instruction.data.clear();
    instruction
}

pub(crate) fn release_plan(mut plan: Plan) {
    SPARE_INSTRUCTIONS.with_borrow_mut(|spare| {
        plan.instructions.truncate(MAX_INSTRUCTION_COUNT - spare.len());
        spare.append(&mut plan.instructions);
    });
    plan.lookup_tables.clear();
    SPARE_PLAN.set(plan);
}
