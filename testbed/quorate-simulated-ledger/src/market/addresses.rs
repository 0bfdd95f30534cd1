//! The market's addresses. They do not depend on the seed, so examples and documents can name them.

use quorate_transaction::Address;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// The number of healthy positions, and of volatile positions.
pub const SAMPLE_POSITION_COUNT: usize = 16;

const INDEX_OFFSET: usize = 28;

/// The classes of traders' accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountClass {
    /// A position that is unhealthy in every slot.
    UnhealthyPosition,
    /// A position that is healthy in every slot.
    HealthyPosition,
    /// A position that prices move across the liquidation threshold.
    VolatilePosition,
    Portfolio,
}

impl AccountClass {
    pub const ALL: [Self; 4] =
        [Self::UnhealthyPosition, Self::HealthyPosition, Self::VolatilePosition, Self::Portfolio];

    pub fn derive_address(self, index: usize) -> Address {
        derive_address(Namespace::Trader(self), index)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Namespace {
    Trader(AccountClass),
    Owner(AccountClass),
    Asset,
    LookupTable,
}

/// Returns the address of the lookup table that holds the accounts of all assets.
pub fn get_lookup_table_address() -> Address {
    derive_address(Namespace::LookupTable, 0)
}

/// Returns pseudorandom bytes from which [`extract_index`] recovers `index`.
pub(crate) fn derive_address(namespace: Namespace, index: usize) -> Address {
    let namespace_number = match namespace {
        Namespace::Trader(class) => class as u64,
        Namespace::Owner(class) => 8 + class as u64,
        Namespace::Asset => 16,
        Namespace::LookupTable => 17,
    };
    let index = index as u32;
    let mut bytes = [0; 32];
    for (half, seed) in bytes.as_chunks_mut().0.iter_mut().zip(2 * namespace_number..) {
        *half = xxh3_128_with_seed(&index.to_le_bytes(), seed).to_le_bytes();
    }
    let masked_index = index ^ read_word(&bytes, 0);
    bytes[INDEX_OFFSET..].copy_from_slice(&masked_index.to_le_bytes());
    Address::new_from_array(bytes)
}

pub(crate) fn extract_index(address: &Address) -> usize {
    (read_word(address.as_array(), 0) ^ read_word(address.as_array(), INDEX_OFFSET)) as usize
}

fn read_word(bytes: &[u8; 32], offset: usize) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[offset / 4])
}
