//! The addresses of Solana's standard programs, and the System Program's transfer instruction.

use solana_address::Address;
use solana_instruction::{AccountMeta, Instruction};

pub const SYSTEM_PROGRAM: Address = Address::from_str_const("11111111111111111111111111111111");
pub const COMPUTE_BUDGET_PROGRAM: Address = Address::from_str_const("ComputeBudget111111111111111111111111111111");
pub const MEMO_PROGRAM: Address = Address::from_str_const("MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr");
pub const TOKEN_PROGRAM: Address = Address::from_str_const("TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA");
pub const TOKEN_2022_PROGRAM: Address = Address::from_str_const("TokenzQdBNbLqP5VEhdkAS6EPFLC1PHnBqCXEpPxuEb");
pub(crate) const TOKEN_PROGRAMS: [Address; 2] = [TOKEN_PROGRAM, TOKEN_2022_PROGRAM];
pub const ASSOCIATED_TOKEN_PROGRAM: Address = Address::from_str_const("ATokenGPvbdGVxr1b2hvZbsiqW5xWH25efTNsLJA8knL");
pub const LOOKUP_TABLE_PROGRAM: Address = Address::from_str_const("AddressLookupTab1e1111111111111111111111111");
/// The account through which a program reads the other instructions of its transaction.
pub const INSTRUCTIONS_SYSVAR: Address = Address::from_str_const("Sysvar1nstructions1111111111111111111111111");
pub const CLOCK_SYSVAR: Address = Address::from_str_const("SysvarC1ock11111111111111111111111111111111");

/// The programs that charge one signature fee for each signature that their first data byte counts.
pub const SIGNATURE_PROGRAMS: [Address; 3] = [
    Address::from_str_const("Ed25519SigVerify111111111111111111111111111"),
    Address::from_str_const("KeccakSecp256k11111111111111111111111111111"),
    Address::from_str_const("Secp256r1SigVerify1111111111111111111111111"),
];

const TRANSFER_TAG: [u8; 4] = 2u32.to_le_bytes();

/// Returns a System Program transfer that `sender` signs.
pub fn build_transfer_instruction(sender: Address, recipient: Address, lamports: u64) -> Instruction {
    Instruction {
        program_id: SYSTEM_PROGRAM,
        accounts: vec![AccountMeta::new(sender, true), AccountMeta::new(recipient, false)],
        data: [&TRANSFER_TAG[..], &lamports.to_le_bytes()].concat(),
    }
}
