//! The balance that exempts an account from rent.

use solana_address::Address;

use crate::wire::Reader;

pub const RENT_SYSVAR: Address = Address::from_str_const("SysvarRent111111111111111111111111111111111");
/// The exempt balance covers an account's data and this many bytes more.
const ACCOUNT_OVERHEAD_BYTES: u64 = 128;

/// A chain's rent. Feature gates change it at the start of a Solana epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rent {
    pub lamports_per_byte: u64,
}

impl Default for Rent {
    /// The simulated ledger's rent, and the highest that Solana has had.
    fn default() -> Self {
        Self { lamports_per_byte: 6_960 }
    }
}

impl Rent {
    /// Parses the data of [`RENT_SYSVAR`]: a rate (`u64`) and its factor (`f64`), which is 2 before SIMD-0194 and 1 after it.
    pub fn from_sysvar(data: &[u8]) -> Option<Self> {
        let mut reader = Reader(data);
        let (rate, factor) = (reader.read_u64()?, f64::from_bits(reader.read_u64()?));
        Some(Self { lamports_per_byte: (rate as f64 * factor).ceil() as u64 })
    }

    pub fn compute_exempt_lamports(self, data_bytes: u64) -> u64 {
        (ACCOUNT_OVERHEAD_BYTES + data_bytes).saturating_mul(self.lamports_per_byte)
    }
}
