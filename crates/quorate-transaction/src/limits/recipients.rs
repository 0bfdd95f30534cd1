//! Whom an instruction of the System, Token, Token-2022 or Associated Token Account program pays.

use solana_address::Address;
use solana_instruction::Instruction;

use super::amounts::{AssociatedInstruction, NATIVE_MINTS, moves_nothing, parse_associated_instruction};
use super::instruction_rules::token_tag::*;
use super::instruction_rules::{find_initial_authority, get_account, parse_lamport_move};
use crate::programs::{ASSOCIATED_TOKEN_PROGRAM, SYSTEM_PROGRAM, TOKEN_PROGRAM, TOKEN_PROGRAMS};

/// The indexes among an instruction's accounts of its recipient and, if it names one, of its mint.
type Indexes = (usize, Option<usize>);

/// Returns `Ok(None)` if the Token instruction with `data` pays nobody, and fails if it is unknown.
fn find_token_indexes(data: &[u8]) -> Result<Option<Indexes>, String> {
    Ok(match data {
        [TRANSFER | APPROVE | CLOSE_ACCOUNT | WITHDRAW_EXCESS_LAMPORTS | UNWRAP_LAMPORTS, ..] => Some((1, None)),
        [TRANSFER_CHECKED, ..] | [TRANSFER_FEE, 1, ..] | [CONFIDENTIAL_TRANSFER, 7 | 13, ..] => Some((2, Some(1))),
        [APPROVE_CHECKED, ..] => Some((2, None)),
        [MINT_TO | MINT_TO_CHECKED, ..] | [TRANSFER_FEE, 2 | 3, ..] | [CONFIDENTIAL_TRANSFER_FEE, 1 | 2, ..] => {
            Some((1, Some(0)))
        }
        [CONFIDENTIAL_MINT_BURN, 3, ..] | [CONFIDENTIAL_TRANSFER, 14, ..] => Some((0, Some(1))),
        [REALLOCATE, ..] => Some((0, None)),
        [BURN | BURN_CHECKED | CREATE_NATIVE_MINT, ..]
        | [CONFIDENTIAL_MINT_BURN, 4, ..]
        | [PERMISSIONED_BURN, 1..=3, ..] => None,
        _ if moves_nothing(data) => None,
        _ => return Err("is no known instruction of the Token programs, so allowed_recipients cannot apply".into()),
    })
}

fn derive_associated_account(wallet: &Address, token_program: &Address, mint: &Address) -> Address {
    Address::find_program_address(&[wallet.as_ref(), token_program.as_ref(), mint.as_ref()], &ASSOCIATED_TOKEN_PROGRAM)
        .0
}

/// The addresses that one transaction may pay.
pub(super) struct Recipients<'a> {
    pub allowed: &'a [Address],
    pub own_keys: &'a [Address],
    /// Without batches.
    pub instructions: &'a [Instruction],
}

impl Recipients<'_> {
    /// Fails if the instruction at `index` pays or approves another address.
    pub fn check_instruction(&self, index: usize) -> Result<(), String> {
        let instruction = &self.instructions[index];
        let program = &instruction.program_id;
        // A System transfer wraps SOL if it pays a token account of the native mint.
        let (recipient_index, token_program, mint) = if *program == SYSTEM_PROGRAM {
            let Some(lamport_move) = parse_lamport_move(&instruction.data) else { return Ok(()) };
            (lamport_move.get_recipient_index(), &TOKEN_PROGRAM, Some(NATIVE_MINTS[0]))
        } else if TOKEN_PROGRAMS.contains(program) {
            let Some((recipient_index, mint_index)) = find_token_indexes(&instruction.data)? else { return Ok(()) };
            (recipient_index, program, mint_index.and_then(|index| get_account(instruction, index)))
        } else if *program == ASSOCIATED_TOKEN_PROGRAM {
            match parse_associated_instruction(&instruction.data) {
                Some(AssociatedInstruction::Create) => {}
                Some(AssociatedInstruction::RecoverNested) => return Ok(()),
                None => return Err("is no known instruction of its program, so allowed_recipients cannot apply".into()),
            }
            // The wallet can close the new account, and so gets its rent.
            let wallet = get_account(instruction, 2);
            if wallet.is_some_and(|wallet| self.is_listed(&wallet)) {
                return Ok(());
            }
            (1, program, None)
        } else {
            return Ok(());
        };
        let recipient = get_account(instruction, recipient_index).ok_or("has no recipient")?;
        let is_own_associated_account = |mint: Address| {
            self.own_keys.iter().any(|key| derive_associated_account(key, token_program, &mint) == recipient)
        };
        if self.is_listed(&recipient)
            || self.is_new_own_account(&recipient, index)
            || mint.is_some_and(is_own_associated_account)
        {
            return Ok(());
        }
        Err(format!("pays {recipient}, which is neither the cluster's own nor in allowed_recipients"))
    }

    fn is_listed(&self, address: &Address) -> bool {
        self.allowed.contains(address) || self.own_keys.contains(address)
    }

    /// Returns whether the transaction initializes `account` for an own key, and has not closed it before `index`. A closed
    /// account belongs to whoever has its key.
    fn is_new_own_account(&self, account: &Address, index: usize) -> bool {
        let is_on_account =
            |each: &&Instruction| TOKEN_PROGRAMS.contains(&each.program_id) && get_account(each, 0) == Some(*account);
        let mut authorities = self.instructions.iter().filter(is_on_account).filter_map(find_initial_authority);
        let mut earlier = self.instructions[..index].iter().filter(is_on_account);
        authorities.next().is_some_and(|key| self.own_keys.contains(&key))
            && !earlier.any(|each| each.data.first() == Some(&CLOSE_ACCOUNT))
    }
}
