//! The values that a ledger's state feed delivers.

use bytes::Bytes;
use quorate_types::Slot;
use solana_address::Address;
use solana_hash::Hash;

use super::Rent;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// As on Solana, an account with zero lamports does not exist.
    pub lamports: u64,
    pub owner: Address,
    pub data: Bytes,
}

impl Account {
    /// Returns an account with the balance that exempts `data` from rent.
    pub fn from_data(owner: Address, data: Vec<u8>) -> Self {
        Self { lamports: Rent::default().compute_exempt_lamports(data.len() as u64), owner, data: data.into() }
    }
}

/// The complete state at the end of `slot`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub slot: Slot,
    /// The timestamp of the slot's block, in Unix milliseconds.
    pub time_ms: u64,
    /// The blockhashes of consecutive slots, oldest first. The last is that of `slot`.
    pub blockhashes: Vec<Hash>,
    /// Micro-lamports per compute unit.
    pub fee_estimate: u64,
    pub accounts: Vec<(Address, Account)>,
}

/// The difference between the state at the end of `slot` and that of the slot before it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotUpdate {
    pub slot: Slot,
    /// The timestamp of the slot's block, in Unix milliseconds.
    pub time_ms: u64,
    pub blockhash: Hash,
    /// Micro-lamports per compute unit.
    pub fee_estimate: u64,
    /// The new values of the accounts that changed.
    pub accounts: Vec<(Address, Account)>,
}
