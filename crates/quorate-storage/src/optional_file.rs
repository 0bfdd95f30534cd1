//! Small files that end with a CRC-32, and whose loss costs no outcome.

use crate::DataDirectory;
use crate::control::{verify_checksum, write_checksum};
use crate::error::Result;
use crate::file::StorageFile;

impl DataDirectory {
    /// A missing or damaged file is empty.
    pub(crate) fn read_optional_file(&self, file_name: &str) -> Result<Vec<u8>> {
        let path = self.get_path().join(file_name);
        let bytes = if path.exists() { StorageFile::open_read_only(&path)?.read_intact_bytes()? } else { Vec::new() };
        Ok(verify_checksum(&bytes, 0).unwrap_or_default().to_vec())
    }

    /// Replaces the file atomically and durably.
    pub(crate) fn write_optional_file(&self, file_name: &str, content: impl Iterator<Item = u8>) -> Result<()> {
        let mut bytes: Vec<u8> = content.chain([0; 4]).collect();
        write_checksum(&mut bytes, 0);
        let path = self.get_path().join(file_name);
        let file = StorageFile::create_temporary(&path)?;
        file.write_paced_at(&bytes, 0)?;
        file.publish(&path)
    }
}
