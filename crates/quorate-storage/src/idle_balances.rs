//! The file of the balances that idle fee payers had on Solana: the address (32 bytes), the lamports and the Solana slot
//! (8 each) of each, and a CRC-32.

use quorate_types::Slot;

use crate::DataDirectory;
use crate::error::Result;

const FILE_NAME: &str = "idle-balances";
const ENTRY_BYTES: usize = 48;

impl DataDirectory {
    /// A missing or damaged file has none.
    pub fn read_idle_balances(&self) -> Result<Vec<([u8; 32], u64, Slot)>> {
        let decode = |entry: &[u8]| {
            let (address, values) = entry.split_first_chunk()?;
            Some((*address, u64::from_le_bytes(*values.first_chunk()?), Slot::from_le_bytes(*values.last_chunk()?)))
        };
        Ok(self.read_optional_file(FILE_NAME)?.chunks_exact(ENTRY_BYTES).filter_map(decode).collect())
    }

    /// Replaces the file atomically and durably.
    pub fn write_idle_balances(&self, balances: impl Iterator<Item = ([u8; 32], u64, Slot)>) -> Result<()> {
        let encode = |(address, lamports, slot): ([u8; 32], u64, Slot)| {
            address.into_iter().chain(lamports.to_le_bytes()).chain(slot.to_le_bytes())
        };
        self.write_optional_file(FILE_NAME, balances.flat_map(encode))
    }
}
