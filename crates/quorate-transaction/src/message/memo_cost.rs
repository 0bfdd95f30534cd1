//! The compute units of Solana's Memo program, which formats its text for the log.

use super::compute_budget::{COMPUTE_UNITS_PER_INSTRUCTION, SET_COMPUTE_UNIT_LIMIT_TAG};
use crate::programs::{COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM};
use crate::{Instruction, MAX_COMPUTE_UNIT_LIMIT, ValidationError};

const UNITS_PER_BYTE: usize = 1_000;
/// The formatter searches a table for each character from U+0800 on, which took up to 5,242 units per byte on a validator.
const UNITS_PER_WIDE_BYTE: usize = 6_000;
/// It also logs each signer, which took about 13,400 units.
const UNITS_PER_SIGNER: usize = 15_000;

/// Returns an upper estimate for one memo.
pub(crate) fn estimate_memo_units(signer_count: usize, data: &[u8]) -> u32 {
    let characters = data.utf8_chunks().flat_map(|chunk| chunk.valid().chars());
    let wide_bytes: usize = characters.map(char::len_utf8).filter(|&length| length > 2).sum();
    let units =
        (data.len() - wide_bytes) * UNITS_PER_BYTE + wide_bytes * UNITS_PER_WIDE_BYTE + signer_count * UNITS_PER_SIGNER;
    units.try_into().unwrap_or(u32::MAX)
}

/// Returns the estimate for the memos among `instructions`, or zero if an instruction sets the limit. Fails if it exceeds what
/// the `other_units` of the remaining instructions leave. Short memos always pass, because those are far above most costs.
pub(super) fn sum_memo_units(instructions: &[Instruction], other_units: u32) -> Result<u32, ValidationError> {
    let mut memo_units = 0u32;
    for Instruction { program_id, accounts, data } in instructions {
        match *program_id {
            COMPUTE_BUDGET_PROGRAM if data.first() == Some(&SET_COMPUTE_UNIT_LIMIT_TAG) => return Ok(0),
            MEMO_PROGRAM => memo_units = memo_units.saturating_add(estimate_memo_units(accounts.len(), data)),
            _ => {}
        }
    }
    let available_units = MAX_COMPUTE_UNIT_LIMIT.saturating_sub(other_units).max(COMPUTE_UNITS_PER_INSTRUCTION);
    if memo_units > available_units {
        return Err(ValidationError::from_invalid_action(format!(
            "the memos can need {memo_units} compute units, but the transaction has only {available_units} for them; \
             shorten the text, encode it in ASCII, or set compute_unit_limit to send it anyway"
        )));
    }
    Ok(memo_units)
}
