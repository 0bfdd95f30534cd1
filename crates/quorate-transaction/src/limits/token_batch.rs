//! The `Batch` instruction of the Token programs, which runs other instructions of the same program.

use std::borrow::Cow;

use solana_instruction::Instruction;

use crate::programs::TOKEN_PROGRAMS;
use crate::wire::Reader;

const BATCH_TAG: u8 = 255;

/// An action's instructions, with each batch replaced by its contents.
pub(super) struct FlatInstructions<'a> {
    pub instructions: Cow<'a, [Instruction]>,
    /// The index in the action of each of `instructions`, and its index in the batch. It is empty without a batch.
    origins: Vec<(usize, Option<usize>)>,
}

fn is_batch(instruction: &Instruction) -> bool {
    instruction.data.first() == Some(&BATCH_TAG) && TOKEN_PROGRAMS.contains(&instruction.program_id)
}

/// After the tag, each entry has its account count (`u8`), its data length (`u8`) and its data. The entries take the
/// batch's accounts in turn. Returns `None` for a batch that the program would fail.
fn parse_batch(batch: &Instruction) -> Option<Vec<Instruction>> {
    let (mut reader, mut accounts, mut entries) = (Reader(&batch.data[1..]), &batch.accounts[..], Vec::new());
    while entries.is_empty() || !reader.0.is_empty() {
        let [account_count, data_length] = reader.read_array()?.map(usize::from);
        let data = reader.read_bytes(data_length).filter(|data| data.first().is_some_and(|tag| *tag != BATCH_TAG))?;
        entries.push(Instruction::new_with_bytes(
            batch.program_id,
            data,
            accounts.split_off(..account_count)?.to_vec(),
        ));
    }
    Some(entries)
}

impl<'a> FlatInstructions<'a> {
    /// Fails with the index of a batch that is malformed or holds a batch.
    pub fn new(instructions: &'a [Instruction]) -> Result<Self, usize> {
        if !instructions.iter().any(is_batch) {
            return Ok(Self { instructions: instructions.into(), origins: Vec::new() });
        }
        let (mut flat, mut origins) = (Vec::new(), Vec::new());
        for (index, instruction) in instructions.iter().enumerate() {
            if is_batch(instruction) {
                let entries = parse_batch(instruction).ok_or(index)?;
                origins.extend((0..entries.len()).map(|entry_index| (index, Some(entry_index))));
                flat.extend(entries);
            } else {
                origins.push((index, None));
                flat.push(instruction.clone());
            }
        }
        Ok(Self { instructions: flat.into(), origins })
    }

    /// Names the instruction at `index` of [`Self::instructions`] for an error message.
    pub fn describe_index(&self, index: usize) -> String {
        match self.origins.get(index).copied().unwrap_or((index, None)) {
            (index, None) => format!("instructions[{index}]"),
            (index, Some(entry_index)) => format!("instructions[{index}].batch[{entry_index}]"),
        }
    }
}
