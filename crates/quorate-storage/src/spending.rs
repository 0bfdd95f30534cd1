//! The file `spending`: the counters of the caps per period, whose first byte is their version, and a CRC-32.

use std::{fs, io};

use crate::DataDirectory;
use crate::control::{verify_checksum, write_checksum};
use crate::error::{IoContext, Result};
use crate::file::StorageFile;

const FILE_NAME: &str = "spending";

impl DataDirectory {
    /// Returns `None` if no counters were written.
    pub fn read_spending_counters(&self) -> Result<Option<Vec<u8>>> {
        let path = self.get_path().join(FILE_NAME);
        let block = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.add_context("read", &path)?,
        };
        Ok(Some(verify_checksum(&block, 0).map_err(|error| error.into_corrupt(&path, 0))?.to_vec()))
    }

    /// Replaces the counters atomically and durably. Calls must not overlap.
    pub fn write_spending_counters(&self, counters: &[u8]) -> Result<()> {
        let (path, mut block) = (self.get_path().join(FILE_NAME), [counters, &[0; 4]].concat());
        write_checksum(&mut block, 0);
        let file = StorageFile::create_temporary(&path)?;
        file.write_at(&block, 0)?;
        file.publish(&path)
    }
}
