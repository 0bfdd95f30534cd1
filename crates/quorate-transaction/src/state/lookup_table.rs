//! The account layout of Solana's address lookup tables.

use std::fmt::Debug;
use std::sync::Arc;

use quorate_types::Slot;
use solana_address::Address;

use super::Account;
use crate::programs::LOOKUP_TABLE_PROGRAM;
use crate::wire::Reader;

const HEADER_BYTES: usize = 56;
const MAX_ADDRESS_COUNT: usize = 256;
/// The header starts with the type (`u32`, 1 for a table) and the deactivation slot (`u64::MAX` while active).
const ACTIVE_TABLE_PREFIX: [u8; 12] = [1, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];

/// The lookup tables that this executor has read from finalized blocks. A table only grows, so its address and a length
/// identify the same entries on every executor.
pub trait TableSource: Debug + Send + Sync {
    /// Returns at least `min_length` entries of the table. If it knows fewer, it starts to read the table.
    fn find_entries(&self, address: &Address, min_length: usize) -> Option<Arc<[Address]>>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LookupTable<'a> {
    pub address: Address,
    /// At most 256 entries.
    pub entries: &'a [Address],
    pub last_extended_slot: Slot,
    /// The number of entries before `last_extended_slot`.
    pub previous_length: usize,
}

/// Returns the data of an active table without an authority.
pub fn encode_lookup_table(entries: &[Address]) -> Vec<u8> {
    let mut data = ACTIVE_TABLE_PREFIX.to_vec();
    data.resize(HEADER_BYTES, 0);
    data.extend_from_slice(bytemuck::cast_slice(entries));
    data
}

/// Returns `None` unless `account` is an active table. Entries appended in the pinned slot count, because the
/// transaction lands in a later slot.
pub fn parse_lookup_table(address: Address, account: &Account) -> Option<LookupTable<'_>> {
    parse_stored_table(address, account).and_then(|(table, is_active)| is_active.then_some(table))
}

/// Like [`parse_lookup_table`], but also accepts a deactivated table, and returns whether the table is active.
pub fn parse_stored_table(address: Address, account: &Account) -> Option<(LookupTable<'_>, bool)> {
    let entries: &[Address] = bytemuck::try_cast_slice(account.data.get(HEADER_BYTES..)?).ok()?;
    let is_valid = account.owner == LOOKUP_TABLE_PROGRAM
        && account.data.starts_with(&ACTIVE_TABLE_PREFIX[..size_of::<u32>()])
        && entries.len() <= MAX_ADDRESS_COUNT;
    let mut header = Reader(&account.data[ACTIVE_TABLE_PREFIX.len()..]);
    let (last_extended_slot, previous_length) = (header.read_u64()?, entries.len().min(header.read_u8()?.into()));
    let table = LookupTable { address, entries, last_extended_slot, previous_length };
    is_valid.then_some((table, account.data.starts_with(&ACTIVE_TABLE_PREFIX)))
}
