//! The small files of a data directory whose loss costs no outcome.
//!
//! A file is the Postcard encoding of its value and a CRC-32, and is replaced by a rename.

use std::marker::PhantomData;
use std::ops::RangeInclusive;

use quorate_types::Slot;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::DataDirectory;
use crate::control::{verify_checksum, write_checksum};
use crate::error::Result;
use crate::file::StorageFile;

/// The compute-unit prices that the cluster has recently paid on Solana.
pub const OWN_PRICES_FILE: StateFile<Vec<u64>> = StateFile::new("own-prices");
/// The address, the lamports and the Solana slot of each idle fee payer.
pub const IDLE_BALANCES_FILE: StateFile<Vec<([u8; 32], u64, Slot)>> = StateFile::new("idle-balances");
/// The blocks that a start has skipped, and that may still raise an alarm.
pub const SKIPPED_BLOCKS_FILE: StateFile<Vec<RangeInclusive<Slot>>> = StateFile::new("skipped-blocks");

const CHECKSUM_BYTES: usize = 4;

/// The name and the format of a file that holds one `T`.
pub struct StateFile<T> {
    name: &'static str,
    value: PhantomData<fn(T) -> T>,
}

impl<T: Default + Serialize + DeserializeOwned> StateFile<T> {
    pub const fn new(name: &'static str) -> Self {
        Self { name, value: PhantomData }
    }

    /// A missing or damaged file has the default value.
    pub fn read(&self, directory: &DataDirectory) -> Result<T> {
        let path = directory.get_path().join(self.name);
        let bytes = if path.exists() { StorageFile::open_read_only(&path)?.read_intact_bytes()? } else { Vec::new() };
        Ok(verify_checksum(&bytes, 0).ok().and_then(|content| postcard::from_bytes(content).ok()).unwrap_or_default())
    }

    /// Replaces the value atomically and durably.
    pub fn write(&self, directory: &DataDirectory, value: &T) -> Result<()> {
        let mut bytes = postcard::to_stdvec(value).expect("a vector takes any value");
        bytes.extend([0; CHECKSUM_BYTES]);
        write_checksum(&mut bytes, 0);
        let path = directory.get_path().join(self.name);
        let file = StorageFile::create_temporary(&path)?;
        file.write_paced_at(&bytes, 0)?;
        file.publish(&path)
    }
}
