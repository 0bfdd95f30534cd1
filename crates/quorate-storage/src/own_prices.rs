//! The file of the compute-unit prices that the cluster has recently paid on Solana: 8 bytes each, and a CRC-32.

use crate::DataDirectory;
use crate::error::Result;

const FILE_NAME: &str = "own-prices";

impl DataDirectory {
    /// A missing or damaged file has none.
    pub fn read_own_prices(&self) -> Result<Vec<u64>> {
        Ok(self.read_optional_file(FILE_NAME)?.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    /// Replaces the file atomically and durably.
    pub fn write_own_prices(&self, prices: &[u64]) -> Result<()> {
        self.write_optional_file(FILE_NAME, prices.iter().flat_map(|price| price.to_le_bytes()))
    }
}
