//! The file `spending` of format version 2: the counters of the caps per period, whose first byte is their version, and a CRC-32.

use std::fs;

use crate::DataDirectory;
use crate::control::verify_checksum;
use crate::error::{IoContext, Result};
use crate::file::StorageFile;

const FILE_NAME: &str = "spending";

impl DataDirectory {
    /// Returns `None` if no counters were written.
    pub fn read_spending_file(&self) -> Result<Option<Vec<u8>>> {
        let path = self.get_path().join(FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let block = StorageFile::open_read_only(&path)?.read_intact_bytes()?;
        Ok(Some(verify_checksum(&block, 0).map_err(|error| error.into_corrupt(&path, 0))?.to_vec()))
    }

    pub fn remove_spending_file(&self) -> Result<()> {
        let path = self.get_path().join(FILE_NAME);
        fs::remove_file(&path).add_context("remove", &path)
    }
}
