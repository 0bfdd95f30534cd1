//! The small files of a data directory whose loss costs no outcome.
//!
//! A copy of a value is its length (4 bytes), its Postcard encoding and a CRC-32. An ordinary file has one copy, and is
//! replaced by a rename. A preallocated file has two, which are overwritten in turn, so a full disk can store it.

use std::marker::PhantomData;
use std::ops::RangeInclusive;

use quorate_types::{IntentKey, Slot};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::DataDirectory;
use crate::control::{verify_checksum, write_checksum};
use crate::error::{Result, StorageError};
use crate::file::{StorageFile, sync_parent};
use crate::log::frame::BLOCK_BYTES;

/// The compute-unit prices that the cluster has recently paid on Solana.
pub const OWN_PRICES_FILE: StateFile<Vec<u64>> = StateFile::new("own-prices");
/// The address, the lamports and the Solana slot of each idle fee payer.
pub const IDLE_BALANCES_FILE: StateFile<Vec<([u8; 32], u64, Slot)>> = StateFile::new("idle-balances");
/// The blocks that a start has skipped, and that may still raise an alarm.
pub const SKIPPED_BLOCKS_FILE: StateFile<Vec<RangeInclusive<Slot>>> = StateFile::new("skipped-blocks");
/// The landings that may still raise an alarm. It has room for [`MAX_PENDING_LANDING_COUNT`] of them.
pub const PENDING_LANDINGS_FILE: StateFile<Vec<(IntentKey, Slot)>> =
    StateFile::new_preallocated("pending-landings", (MAX_PENDING_LANDING_COUNT + 1) * MAX_LANDING_BYTES);

pub const MAX_PENDING_LANDING_COUNT: usize = 16_384;
/// A key and the longest varint.
const MAX_LANDING_BYTES: usize = 26;
const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;

/// The name and the format of a file that holds one `T`.
pub struct StateFile<T> {
    name: &'static str,
    /// The distance between the two copies of a preallocated file.
    copy_bytes: Option<usize>,
    value: PhantomData<fn(T) -> T>,
}

impl<T: Default + Serialize + DeserializeOwned> StateFile<T> {
    pub const fn new(name: &'static str) -> Self {
        Self { name, copy_bytes: None, value: PhantomData }
    }

    /// `max_value_bytes` is the length of the longest encoded value.
    pub const fn new_preallocated(name: &'static str, max_value_bytes: usize) -> Self {
        let copy_bytes = (LENGTH_BYTES + max_value_bytes + CHECKSUM_BYTES).next_multiple_of(BLOCK_BYTES);
        Self { name, copy_bytes: Some(copy_bytes), value: PhantomData }
    }

    /// Returns the first intact copy. A missing or damaged file has the default value.
    pub fn read(&self, directory: &DataDirectory) -> Result<T> {
        let path = directory.get_path().join(self.name);
        let bytes = if path.exists() { StorageFile::open_read_only(&path)?.read_intact_bytes()? } else { Vec::new() };
        let mut offsets = [0].into_iter().chain(self.copy_bytes);
        Ok(offsets.find_map(|offset| decode_copy(bytes.get(offset..)?)).unwrap_or_default())
    }

    /// Replaces the value atomically and durably.
    pub fn write(&self, directory: &DataDirectory, value: &T) -> Result<()> {
        let (path, bytes) = (directory.get_path().join(self.name), encode_copy(value));
        let Some(copy_bytes) = self.copy_bytes else {
            let file = StorageFile::create_temporary(&path)?;
            file.write_paced_at(&bytes, 0)?;
            return file.publish(&path);
        };
        if bytes.len() > copy_bytes {
            return Err(StorageError::ValueTooLarge { path, value_bytes: bytes.len(), limit_bytes: copy_bytes });
        }
        let (file, mut offsets) = (self.open_preallocated(directory)?, [0, copy_bytes as u64]);
        // The copy that a read returns is overwritten last.
        if decode_copy::<T>(&file.read_intact_bytes()?).is_some() {
            offsets.reverse();
        }
        offsets.into_iter().try_for_each(|offset| file.write_paced_at(&bytes, offset).and_then(|()| file.sync()))
    }

    /// Allocates the space of every later write of a preallocated file.
    pub fn reserve_space(&self, directory: &DataDirectory) -> Result<()> {
        self.open_preallocated(directory).map(drop)
    }

    /// Creates the file if it is missing, and fills it with zeros up to its full length.
    fn open_preallocated(&self, directory: &DataDirectory) -> Result<StorageFile> {
        let path = directory.get_path().join(self.name);
        let file = StorageFile::open_or_create(&path)?;
        let length = file.get_length()?;
        let zeros = vec![0; (2 * self.copy_bytes.unwrap_or(0)).saturating_sub(length as usize)];
        if !zeros.is_empty() {
            sync_parent(&path)?;
            file.write_at(&zeros, length)?;
            file.sync()?;
        }
        Ok(file)
    }
}

fn encode_copy(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![0; LENGTH_BYTES]).expect("a vector takes any value");
    let length = (bytes.len() - LENGTH_BYTES) as u32;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    bytes.extend([0; CHECKSUM_BYTES]);
    write_checksum(&mut bytes, 0);
    bytes
}

fn decode_copy<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    let content = verify_checksum(bytes.get(..LENGTH_BYTES + length + CHECKSUM_BYTES)?, 0).ok()?;
    postcard::from_bytes(&content[LENGTH_BYTES..]).ok()
}
