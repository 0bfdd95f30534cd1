//! What the instructions of the System, Token and Token-2022 programs do to the control of accounts, to lamports
//! and to tokens.
//!
//! The rules list what is known to keep control. Any other instruction counts as a handover, so a later addition to
//! one of these programs is forbidden until an operator names it.

use solana_address::Address;
use solana_instruction::Instruction;

use crate::programs::{ASSOCIATED_TOKEN_PROGRAM, SYSTEM_PROGRAM, TOKEN_2022_PROGRAM, TOKEN_PROGRAM};
use crate::wire::Reader;

const TOKEN_PROGRAMS: [Address; 2] = [TOKEN_PROGRAM, TOKEN_2022_PROGRAM];
/// The size of an account of the Token program.
const TOKEN_ACCOUNT_BYTES: u64 = 165;
/// The largest associated account of Token-2022. It has a type byte and each extension that a mint can require, with a
/// header of four bytes: ImmutableOwner, TransferFeeAmount (8), NonTransferableAccount, TransferHookAccount (1) and
/// PausableAccount.
const MAX_TOKEN_2022_ACCOUNT_BYTES: u64 = TOKEN_ACCOUNT_BYTES + 1 + 5 * 4 + 8 + 1;
/// The ledger's rent-exempt balance covers an account's data and this many bytes more.
const ACCOUNT_OVERHEAD_BYTES: u64 = 128;
const RENT_LAMPORTS_PER_BYTE: u64 = 6_960;
/// The one instruction of the Associated Token Account program that creates no account.
const RECOVER_NESTED_TAG: u8 = 2;

mod system_tag {
    pub const CREATE_ACCOUNT: u32 = 0;
    pub const TRANSFER: u32 = 2;
    pub const CREATE_ACCOUNT_WITH_SEED: u32 = 3;
    pub const WITHDRAW_NONCE_ACCOUNT: u32 = 5;
    pub const TRANSFER_WITH_SEED: u32 = 11;
    pub const CREATE_ACCOUNT_ALLOW_PREFUND: u32 = 13;
}

mod token_tag {
    pub const INITIALIZE_ACCOUNT: u8 = 1;
    pub const TRANSFER: u8 = 3;
    pub const APPROVE: u8 = 4;
    pub const MINT_TO: u8 = 7;
    pub const BURN: u8 = 8;
    pub const CLOSE_ACCOUNT: u8 = 9;
    pub const TRANSFER_CHECKED: u8 = 12;
    pub const APPROVE_CHECKED: u8 = 13;
    pub const MINT_TO_CHECKED: u8 = 14;
    pub const BURN_CHECKED: u8 = 15;
    pub const INITIALIZE_ACCOUNT_2: u8 = 16;
    pub const INITIALIZE_ACCOUNT_3: u8 = 18;
    /// Transfer, Revoke, MintTo, Burn, FreezeAccount, ThawAccount, TransferChecked, MintToChecked, BurnChecked,
    /// SyncNative, GetAccountDataSize, InitializeImmutableOwner, AmountToUiAmount and UiAmountToAmount.
    pub const KEEPING_CONTROL: [u8; 14] = [3, 5, 7, 8, 10, 11, 12, 14, 15, 17, 21, 22, 23, 24];
    /// The transfer fee extension of Token-2022, and its instruction.
    pub const TRANSFER_CHECKED_WITH_FEE: [u8; 2] = [26, 1];
}

/// A System instruction that moves lamports.
struct LamportMove {
    tag: u32,
    lamports: u64,
    /// The program that owns the new account, if the instruction creates one.
    new_owner: Option<Address>,
}

/// Like the System program, it ignores bytes after the last field.
fn parse_lamport_move(data: &[u8]) -> Option<LamportMove> {
    use system_tag::*;
    let mut reader = Reader(data);
    let tag = u32::from_le_bytes(*reader.read_array()?);
    if tag == CREATE_ACCOUNT_WITH_SEED {
        let (_base, seed_length) = (reader.read_address()?, reader.read_u64()?);
        reader.read_bytes(seed_length.try_into().ok()?)?;
    }
    let lamports = reader.read_u64()?;
    let new_owner = match tag {
        TRANSFER | TRANSFER_WITH_SEED | WITHDRAW_NONCE_ACCOUNT => None,
        CREATE_ACCOUNT | CREATE_ACCOUNT_WITH_SEED | CREATE_ACCOUNT_ALLOW_PREFUND => {
            let (_space, owner) = (reader.read_u64()?, reader.read_address()?);
            Some(owner)
        }
        _ => return None,
    };
    Some(LamportMove { tag, lamports, new_owner })
}

fn get_account(instruction: &Instruction, index: usize) -> Option<Address> {
    instruction.accounts.get(index).map(|account| account.pubkey)
}

/// Returns the lamports that `instruction` counts as a transfer.
pub(super) fn count_lamports(instruction: &Instruction) -> u64 {
    if instruction.program_id == SYSTEM_PROGRAM {
        parse_lamport_move(&instruction.data).map_or(0, |lamport_move| lamport_move.lamports)
    } else if instruction.program_id == ASSOCIATED_TOKEN_PROGRAM && instruction.data != [RECOVER_NESTED_TAG] {
        // The mint determines the size of a Token-2022 account, and is not among the pinned accounts.
        let is_plain = get_account(instruction, 5) == Some(TOKEN_PROGRAM);
        let data_bytes = if is_plain { TOKEN_ACCOUNT_BYTES } else { MAX_TOKEN_2022_ACCOUNT_BYTES };
        (ACCOUNT_OVERHEAD_BYTES + data_bytes) * RENT_LAMPORTS_PER_BYTE
    } else {
        0
    }
}

/// Returns the mint and the amount if `instruction` transfers, approves, burns or mints tokens, and an error if it does
/// so without naming both. The token programs fail an instruction whose token account belongs to another mint.
pub(super) fn find_token_amount(instruction: &Instruction) -> Result<Option<(Address, u64)>, &'static str> {
    use token_tag::*;
    if !TOKEN_PROGRAMS.contains(&instruction.program_id) {
        return Ok(None);
    }
    let (mint_index, arguments) = match &instruction.data[..] {
        [TRANSFER, ..] => return Err("Transfer does not name its mint; use TransferChecked"),
        [APPROVE, ..] => return Err("Approve does not name its mint; use ApproveChecked"),
        [MINT_TO | MINT_TO_CHECKED, arguments @ ..] => (0, arguments),
        [TRANSFER_CHECKED | APPROVE_CHECKED | BURN | BURN_CHECKED, arguments @ ..] => (1, arguments),
        data if data.starts_with(&TRANSFER_CHECKED_WITH_FEE) => (1, &data[TRANSFER_CHECKED_WITH_FEE.len()..]),
        _ => return Ok(None),
    };
    let token_amount = get_account(instruction, mint_index).zip(Reader(arguments).read_u64());
    token_amount.map(Some).ok_or("its mint or its amount is missing")
}

/// Returns how `instruction` can give the control of an account to a key or program other than the cluster's own.
pub(super) fn find_handover(
    instruction: &Instruction,
    later_instructions: &[Instruction],
    allowed_programs: &[Address],
    is_own_key: &dyn Fn(&Address) -> bool,
) -> Option<String> {
    if instruction.program_id == SYSTEM_PROGRAM {
        find_system_handover(instruction, later_instructions, allowed_programs, is_own_key)
    } else if TOKEN_PROGRAMS.contains(&instruction.program_id) {
        find_token_handover(instruction, is_own_key)
    } else {
        None
    }
}

fn find_system_handover(
    instruction: &Instruction,
    later_instructions: &[Instruction],
    allowed_programs: &[Address],
    is_own_key: &dyn Fn(&Address) -> bool,
) -> Option<String> {
    use system_tag::*;
    let (owner, account) = match (parse_lamport_move(&instruction.data), get_account(instruction, 1)) {
        (Some(LamportMove { tag: TRANSFER | TRANSFER_WITH_SEED, .. }), _) => return None,
        (
            Some(LamportMove { tag: CREATE_ACCOUNT | CREATE_ACCOUNT_WITH_SEED, new_owner: Some(owner), .. }),
            Some(account),
        ) => (owner, account),
        _ => return Some(describe_instruction(&instruction.data, 4)),
    };
    // An authority without lamports is an account that does not exist yet, and it signs whatever names it.
    if is_own_key(&account) {
        return Some(format!("it assigns the configured key {account} to the program {owner}"));
    }
    if !allowed_programs.contains(&owner) {
        return Some(format!("it creates {account} for the program {owner}, which is not in allowed_programs"));
    }
    // Anybody can initialize a token account. The check of that instruction covers the authority that it sets.
    let is_initialization = |later: &Instruction| {
        later.program_id == owner && get_account(later, 0) == Some(account) && find_initial_authority(later).is_some()
    };
    if TOKEN_PROGRAMS.contains(&owner) && !later_instructions.iter().any(is_initialization) {
        return Some(format!("it creates the token account {account}, which no later instruction initializes"));
    }
    None
}

fn find_token_handover(instruction: &Instruction, is_own_key: &dyn Fn(&Address) -> bool) -> Option<String> {
    use token_tag::*;
    let check_key = |role: &str, key: Address| {
        (!is_own_key(&key)).then(|| format!("{role} is {key}, which is no configured fee payer or authority"))
    };
    match (&instruction.data[..], find_initial_authority(instruction), get_account(instruction, 1)) {
        (_, Some(authority), _) => check_key("the new account's authority", authority),
        ([CLOSE_ACCOUNT, ..], _, Some(recipient)) => check_key("the recipient of the closed account", recipient),
        ([tag, ..], ..) if KEEPING_CONTROL.contains(tag) => None,
        (data, ..) if data.starts_with(&TRANSFER_CHECKED_WITH_FEE) => None,
        (data, ..) => Some(describe_instruction(data, 1)),
    }
}

/// Returns the authority, if `instruction` initializes a token account.
fn find_initial_authority(instruction: &Instruction) -> Option<Address> {
    use token_tag::*;
    match &instruction.data[..] {
        [INITIALIZE_ACCOUNT, ..] => get_account(instruction, 2),
        [INITIALIZE_ACCOUNT_2 | INITIALIZE_ACCOUNT_3, arguments @ ..] => Reader(arguments).read_address(),
        _ => None,
    }
}

fn describe_instruction(data: &[u8], tag_length: usize) -> String {
    let tag = hex::encode(&data[..data.len().min(tag_length)]);
    format!("its instruction {tag:?} is malformed or can hand over the control of an account")
}
