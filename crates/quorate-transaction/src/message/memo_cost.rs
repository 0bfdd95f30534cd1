//! A lower bound on the compute units of Solana's Memo program, which formats each character for the log.

use std::ops::RangeInclusive;

use crate::programs::MEMO_PROGRAM;
use crate::{Instruction, ValidationError};

/// The bound for a character outside [`MIN_UNITS_BY_RANGE`].
const MIN_UNITS_PER_CHARACTER: u32 = 200;
/// The program searches a table whose cost grows with the code point. Each value is 1% below that of the range's cheapest
/// character on a validator. The ranges leave out combining marks and other characters that end the search early.
const MIN_UNITS_BY_RANGE: [(RangeInclusive<char>, u32); 22] = [
    ('\u{e01}'..='\u{e30}', 4_900),
    ('\u{10d0}'..='\u{1248}', 5_400),
    ('\u{1e00}'..='\u{1f15}', 8_600),
    ('\u{200d}'..='\u{2071}', 8_700),
    ('\u{20f1}'..='\u{2b73}', 9_200),
    ('\u{2e9b}'..='\u{3029}', 10_200),
    ('\u{3041}'..='\u{3096}', 10_500),
    ('\u{309b}'..='\u{312f}', 10_500),
    ('\u{3131}'..='\u{318e}', 10_700),
    ('\u{3220}'..='\u{4dff}', 10_900),
    ('\u{4e00}'..='\u{a66e}', 11_000),
    ('\u{ac00}'..='\u{d7ff}', 13_100),
    ('\u{e000}'..='\u{fa6d}', 13_500),
    ('\u{fe76}'..='\u{ff9d}', 14_400),
    ('\u{1f0d1}'..='\u{1f2ff}', 16_300),
    ('\u{1f300}'..='\u{1f773}', 17_100),
    ('\u{1f774}'..='\u{1f90b}', 17_500),
    ('\u{1f90d}'..='\u{1f971}', 18_200),
    ('\u{1f973}'..='\u{1f9a2}', 18_200),
    ('\u{1f9a5}'..='\u{1f9ca}', 18_300),
    ('\u{1f9cd}'..='\u{1fa6d}', 18_400),
    ('\u{1fa70}'..='\u{1ffff}', 18_500),
];

fn get_min_units(character: char) -> u32 {
    let index = MIN_UNITS_BY_RANGE.partition_point(|(range, _)| *range.end() < character);
    let entry = MIN_UNITS_BY_RANGE.get(index).filter(|(range, _)| range.contains(&character));
    entry.map_or(MIN_UNITS_PER_CHARACTER, |(_, units)| *units)
}

/// Fails if the memos among `instructions` alone are certain to exceed `compute_unit_limit`.
pub(super) fn check_memo_cost(instructions: &[Instruction], compute_unit_limit: u32) -> Result<(), ValidationError> {
    let mut min_units = 0;
    for (index, memo) in instructions.iter().enumerate().filter(|(_, entry)| entry.program_id == MEMO_PROGRAM) {
        min_units += str::from_utf8(&memo.data).unwrap_or_default().chars().map(get_min_units).sum::<u32>();
        if min_units > compute_unit_limit {
            return Err(ValidationError::from_invalid_action(format!(
                "the memos through instructions[{index}] need at least {min_units} compute units, but the \
                 transaction's limit is {compute_unit_limit}; shorten the text, or encode it in ASCII"
            )));
        }
    }
    Ok(())
}
