//! The lamports and tokens that an instruction of the System, Token, Token-2022 or Associated Token Account program moves.
//!
//! The Token programs' instructions are those of spl-token-interface 3.0.0 and spl-token-2022-interface 3.1.1, and
//! the Associated Token Account program's those of its interface 2.0.0. Any other may move an unknown amount.

use solana_address::Address;
use solana_instruction::Instruction;

use super::instruction_rules::token_tag::*;
use super::instruction_rules::{get_account, parse_lamport_move};
use crate::Rent;
use crate::programs::{ASSOCIATED_TOKEN_PROGRAM, SYSTEM_PROGRAM, TOKEN_PROGRAM, TOKEN_PROGRAMS};
use crate::wire::Reader;

/// The mints of wrapped SOL, in the order of [`TOKEN_PROGRAMS`].
pub(super) const NATIVE_MINTS: [Address; 2] = [
    Address::from_str_const("So11111111111111111111111111111111111111112"),
    Address::from_str_const("9pan9bMn5HatX4EJdBwg9VgCa7Uz5HL8N1m5D3NdXejP"),
];
const MINT_BYTES: u64 = 82;
/// The size of an account of the Token program.
const TOKEN_ACCOUNT_BYTES: u64 = 165;
/// The largest associated account of Token-2022. It has a type byte and each extension that a mint can require, with a
/// header of four bytes: ImmutableOwner, TransferFeeAmount (8), NonTransferableAccount, TransferHookAccount (1) and
/// PausableAccount.
const MAX_ASSOCIATED_ACCOUNT_BYTES: u64 = TOKEN_ACCOUNT_BYTES + 1 + 5 * 4 + 8 + 1;
/// It also has the extensions that an owner can add: ConfidentialTransferAccount (295), ConfidentialTransferFeeAmount
/// (64), MemoTransfer (1) and CpiGuard (1).
const MAX_TOKEN_2022_ACCOUNT_BYTES: u64 = MAX_ASSOCIATED_ACCOUNT_BYTES + 4 * 4 + 295 + 64 + 1 + 1;
/// The first eight bytes, big-endian, of the instructions of the token metadata and token group interfaces.
const INTERFACE_DISCRIMINATORS: [u64; 9] = [
    0xd2e1_1ea2_58b8_4d8d,
    0xdde9_312d_b5ca_dcc8,
    0xea12_2038_598d_25b5,
    0xd7e4_a6e4_5464_567b,
    0xfaa6_b4fa_0d0c_b846,
    0x7971_6c27_3633_0004,
    0x6c25_ab8f_f81e_126e,
    0xa169_5801_eddd_d8cb,
    0x9820_deb0_dfed_7486,
];

#[derive(Clone, Copy, Default)]
pub(super) struct Amounts {
    pub lamports: u64,
    /// It pays an amount of lamports that only the ledger knows to another's key.
    pub has_unstated_lamports: bool,
    pub tokens: TokenAmount,
}

/// What an instruction transfers, approves, burns or mints. The Token programs fail an instruction whose token account
/// belongs to another mint than the one that it names.
#[derive(Clone, Copy, Default)]
pub(super) enum TokenAmount {
    #[default]
    None,
    /// The mint and the base units.
    Stated(Address, u64),
    /// The amount of this mint is encrypted, or only the ledger knows it.
    Unstated(Address),
    /// Any mint is possible, for this cause.
    UnknownMint(&'static str),
}

pub(super) enum AssociatedInstruction {
    /// Create or CreateIdempotent.
    Create,
    /// It moves tokens only between two accounts of the signing wallet.
    RecoverNested,
}

/// Returns `None` for an unknown instruction of the Associated Token Account program. CreateWithArgs is one, and lets its
/// caller choose the size of the account whose rent it pays.
pub(super) fn parse_associated_instruction(data: &[u8]) -> Option<AssociatedInstruction> {
    match data {
        [] | [0 | 1] => Some(AssociatedInstruction::Create),
        [2] => Some(AssociatedInstruction::RecoverNested),
        _ => None,
    }
}

impl Amounts {
    fn from_unknown_instruction(cause: &'static str) -> Self {
        Self { lamports: 0, has_unstated_lamports: true, tokens: TokenAmount::UnknownMint(cause) }
    }
}

/// `instruction` must be no batch. `is_own_key` tells whether an address is a configured fee payer or authority.
pub(super) fn count_amounts(instruction: &Instruction, rent: Rent, is_own_key: &dyn Fn(&Address) -> bool) -> Amounts {
    let program = &instruction.program_id;
    let lamports = if *program == SYSTEM_PROGRAM {
        parse_lamport_move(&instruction.data).map_or(0, |lamport_move| lamport_move.lamports)
    } else if *program == ASSOCIATED_TOKEN_PROGRAM {
        // The mint determines the size of a Token-2022 account, and is not among the pinned accounts.
        let is_plain = get_account(instruction, 5) == Some(TOKEN_PROGRAM);
        let data_bytes = if is_plain { TOKEN_ACCOUNT_BYTES } else { MAX_ASSOCIATED_ACCOUNT_BYTES };
        match parse_associated_instruction(&instruction.data) {
            Some(AssociatedInstruction::Create) => rent.compute_exempt_lamports(data_bytes),
            Some(AssociatedInstruction::RecoverNested) => 0,
            None => return Amounts::from_unknown_instruction("it is no known instruction of its program"),
        }
    } else if let Some(index) = TOKEN_PROGRAMS.iter().position(|token_program| token_program == program) {
        return count_token_amounts(instruction, NATIVE_MINTS[index], rent, is_own_key);
    } else {
        0
    };
    Amounts { lamports, ..Amounts::default() }
}

fn count_token_amounts(
    instruction: &Instruction,
    native_mint: Address,
    rent: Rent,
    is_own_key: &dyn Fn(&Address) -> bool,
) -> Amounts {
    let (no_amounts, data) = (Amounts::default(), &instruction.data[..]);
    let pays_own_key = || get_account(instruction, 1).is_some_and(|recipient| is_own_key(&recipient));
    let count_rent = |data_bytes| Amounts { lamports: rent.compute_exempt_lamports(data_bytes), ..no_amounts };
    match data {
        [UNWRAP_LAMPORTS, 1, arguments @ ..] if let Some(amount) = Reader(arguments).read_u64() => {
            let lamports = if pays_own_key() { 0 } else { amount };
            Amounts { lamports, tokens: TokenAmount::Stated(native_mint, amount), ..no_amounts }
        }
        [UNWRAP_LAMPORTS, ..] if pays_own_key() => Amounts { tokens: TokenAmount::Unstated(native_mint), ..no_amounts },
        [CLOSE_ACCOUNT | WITHDRAW_EXCESS_LAMPORTS, ..] if pays_own_key() => no_amounts,
        // The account may hold wrapped SOL.
        [CLOSE_ACCOUNT | UNWRAP_LAMPORTS, ..] => {
            Amounts { has_unstated_lamports: true, tokens: TokenAmount::Unstated(native_mint), ..no_amounts }
        }
        [WITHDRAW_EXCESS_LAMPORTS, ..] => Amounts { has_unstated_lamports: true, ..no_amounts },
        // The second is ConfigureAccountWithRegistry.
        [REALLOCATE, ..] | [CONFIDENTIAL_TRANSFER, 14, ..] => count_rent(MAX_TOKEN_2022_ACCOUNT_BYTES),
        [CREATE_NATIVE_MINT, ..] => count_rent(MINT_BYTES),
        _ if moves_nothing(data) => no_amounts,
        _ => match find_token_amount(instruction) {
            Some(tokens) => Amounts { tokens, ..no_amounts },
            None => Amounts::from_unknown_instruction("it is no known instruction of the Token programs"),
        },
    }
}

/// Returns `None` unless `instruction` is known to move tokens and no lamports.
fn find_token_amount(instruction: &Instruction) -> Option<TokenAmount> {
    // No arguments stand for an unstated amount.
    let (mint_index, arguments) = match &instruction.data[..] {
        [TRANSFER, ..] => {
            return Some(TokenAmount::UnknownMint("Transfer does not name its mint; use TransferChecked"));
        }
        [APPROVE, ..] => return Some(TokenAmount::UnknownMint("Approve does not name its mint; use ApproveChecked")),
        [MINT_TO | MINT_TO_CHECKED, arguments @ ..] => (0, Some(arguments)),
        [TRANSFER_CHECKED | APPROVE_CHECKED | BURN | BURN_CHECKED, arguments @ ..] => (1, Some(arguments)),
        // TransferCheckedWithFee, and the permissioned Burn and BurnChecked.
        [TRANSFER_FEE, 1, arguments @ ..] | [PERMISSIONED_BURN, 1 | 2, arguments @ ..] => (1, Some(arguments)),
        // WithdrawWithheldTokensFromMint and WithdrawWithheldTokensFromAccounts.
        [TRANSFER_FEE, 2 | 3, ..] | [CONFIDENTIAL_TRANSFER_FEE, 1 | 2, ..] => (0, None),
        // The confidential Transfer, TransferWithFee, Mint, Burn and ConfidentialBurn.
        [CONFIDENTIAL_TRANSFER, 7 | 13, ..] | [CONFIDENTIAL_MINT_BURN, 3 | 4, ..] | [PERMISSIONED_BURN, 3, ..] => {
            (1, None)
        }
        _ => return None,
    };
    Some(match (get_account(instruction, mint_index), arguments.map(|arguments| Reader(arguments).read_u64())) {
        (Some(mint), Some(Some(amount))) => TokenAmount::Stated(mint, amount),
        (Some(mint), None) => TokenAmount::Unstated(mint),
        _ => TokenAmount::UnknownMint("its mint or its amount is missing"),
    })
}

/// Returns whether the instruction with `data` leaves all lamports and tokens with their owners. It can still hand over
/// control. Any stranger may harvest withheld fees to their mint, and a confidential deposit stays in its account.
pub(super) fn moves_nothing(data: &[u8]) -> bool {
    matches!(
        data,
        [0..=2 | 5 | 6 | 10 | 11 | 16..=25 | 28 | 30 | 32..=36 | 39..=41 | 43 | 44, ..]
            | [TRANSFER_FEE, 0 | 4 | 5, ..]
            | [CONFIDENTIAL_TRANSFER, 0..=6 | 8..=12, ..]
            | [CONFIDENTIAL_TRANSFER_FEE, 0 | 3..=5, ..]
            | [CONFIDENTIAL_MINT_BURN, 0..=2 | 5, ..]
            | [PERMISSIONED_BURN, 0, ..]
    ) || data.first_chunk().is_some_and(|start| INTERFACE_DISCRIMINATORS.contains(&u64::from_be_bytes(*start)))
}
