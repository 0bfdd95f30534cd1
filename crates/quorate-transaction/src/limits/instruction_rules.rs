//! What the instructions of the System, Token and Token-2022 programs do to the control of accounts.
//!
//! The rules list what is known to keep control. Any other instruction counts as a handover, so a later addition to
//! one of these programs is forbidden until an operator names it.

use solana_address::Address;
use solana_instruction::Instruction;

use crate::programs::{SYSTEM_PROGRAM, TOKEN_PROGRAMS};
use crate::wire::Reader;

mod system_tag {
    pub const CREATE_ACCOUNT: u32 = 0;
    pub const TRANSFER: u32 = 2;
    pub const CREATE_ACCOUNT_WITH_SEED: u32 = 3;
    pub const WITHDRAW_NONCE_ACCOUNT: u32 = 5;
    pub const TRANSFER_WITH_SEED: u32 = 11;
    pub const CREATE_ACCOUNT_ALLOW_PREFUND: u32 = 13;
}

pub(super) mod token_tag {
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
    pub const REALLOCATE: u8 = 29;
    pub const CREATE_NATIVE_MINT: u8 = 31;
    pub const WITHDRAW_EXCESS_LAMPORTS: u8 = 38;
    pub const UNWRAP_LAMPORTS: u8 = 45;
    // Extensions of Token-2022. A second tag names the instruction.
    pub const TRANSFER_FEE: u8 = 26;
    pub const CONFIDENTIAL_TRANSFER: u8 = 27;
    pub const CONFIDENTIAL_TRANSFER_FEE: u8 = 37;
    pub const CONFIDENTIAL_MINT_BURN: u8 = 42;
    pub const PERMISSIONED_BURN: u8 = 46;
    /// Transfer, Revoke, MintTo, Burn, FreezeAccount, ThawAccount, TransferChecked, MintToChecked, BurnChecked,
    /// SyncNative, GetAccountDataSize, InitializeImmutableOwner, AmountToUiAmount and UiAmountToAmount.
    pub const KEEPING_CONTROL: [u8; 14] = [3, 5, 7, 8, 10, 11, 12, 14, 15, 17, 21, 22, 23, 24];
    pub const TRANSFER_CHECKED_WITH_FEE: [u8; 2] = [TRANSFER_FEE, 1];
}

/// A System instruction that moves lamports.
pub(super) struct LamportMove {
    tag: u32,
    pub lamports: u64,
    /// The program that owns the new account, if the instruction creates one.
    new_owner: Option<Address>,
}

impl LamportMove {
    pub fn get_recipient_index(&self) -> usize {
        match self.tag {
            system_tag::TRANSFER_WITH_SEED => 2,
            system_tag::CREATE_ACCOUNT_ALLOW_PREFUND => 0,
            _ => 1,
        }
    }
}

/// Like the System program, it ignores bytes after the last field.
pub(super) fn parse_lamport_move(data: &[u8]) -> Option<LamportMove> {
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

pub(super) fn get_account(instruction: &Instruction, index: usize) -> Option<Address> {
    instruction.accounts.get(index).map(|account| account.pubkey)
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
        ([UNWRAP_LAMPORTS | WITHDRAW_EXCESS_LAMPORTS, ..], _, Some(recipient)) => {
            check_key("the recipient of the lamports", recipient)
        }
        ([tag, ..], ..) if KEEPING_CONTROL.contains(tag) => None,
        (data, ..) if data.starts_with(&TRANSFER_CHECKED_WITH_FEE) => None,
        (data, ..) => Some(describe_instruction(data, 1)),
    }
}

/// Returns the authority, if `instruction` initializes a token account.
pub(super) fn find_initial_authority(instruction: &Instruction) -> Option<Address> {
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
