//! Control files: a few integers that are replaced atomically with one write and one sync.
//!
//! A control file holds two equal copies in separate 4 KiB sectors, so no torn write, flipped bit or bad sector
//! destroys it. A copy is 512 bytes, little-endian: magic (4 bytes), format version (4), update count (8), the values (8 each),
//! zeros, and the CRC-32 of all that in the last 4 bytes.

use std::cmp::Ordering;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};

use crate::error::{DecodeError, Result, StorageError};
use crate::file::StorageFile;

/// The version of a data directory. One of an earlier version needs `quorate migrate`.
pub const FORMAT_VERSION: u32 = 7;

const COPY_BYTES: usize = 512;
/// The offset of the second copy.
const SECTOR_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ControlRecord<const N: usize> {
    pub magic: [u8; 4],
    pub version: u32,
    pub update_count: u64,
    pub values: [u64; N],
}

impl<const N: usize> ControlRecord<N> {
    pub fn encode(&self) -> [u8; COPY_BYTES] {
        let mut bytes = [0; COPY_BYTES];
        let mut output = &mut bytes[..];
        output.put_slice(&self.magic);
        output.put_u32_le(self.version);
        output.put_u64_le(self.update_count);
        self.values.iter().for_each(|&value| output.put_u64_le(value));
        write_checksum(&mut bytes, 0);
        bytes
    }

    fn encode_file(&self) -> Vec<u8> {
        let mut sector = self.encode().to_vec();
        sector.resize(SECTOR_BYTES, 0);
        sector.repeat(2)
    }

    pub fn decode(bytes: &[u8], magic: [u8; 4]) -> Result<Self, DecodeError> {
        let mut input = verify_checksum(bytes.get(..COPY_BYTES).ok_or(DecodeError::Truncated)?, 0)?;
        DecodeError::check_equal("magic", u32::from_be_bytes(magic).into(), input.get_u32().into())?;
        let (version, update_count) = (input.get_u32_le(), input.get_u64_le());
        Ok(Self { magic, version, update_count, values: std::array::from_fn(|_| input.get_u64_le()) })
    }
}

/// Stores in the last 4 bytes of `block` the CRC-32 of the others. The checksum starts from `address`, so a block
/// that is read from another location does not verify.
pub(crate) fn write_checksum(block: &mut [u8], address: u64) {
    let (content, checksum) = block.split_last_chunk_mut().expect("a block has room for its checksum");
    *checksum = compute_checksum(content, address).to_le_bytes();
}

/// Verifies a block of [`write_checksum`] and returns it without the checksum.
pub(crate) fn verify_checksum(block: &[u8], address: u64) -> Result<&[u8], DecodeError> {
    let (content, checksum) = block.split_last_chunk().ok_or(DecodeError::Truncated)?;
    let (expected, actual) = (u32::from_le_bytes(*checksum), compute_checksum(content, address));
    DecodeError::check_equal("checksum", expected.into(), actual.into()).map(|()| content)
}

pub(crate) fn compute_checksum(content: &[u8], address: u64) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(address as u32 ^ (address >> 32) as u32);
    hasher.update(content);
    hasher.finalize()
}

pub(crate) struct ControlFile<const N: usize> {
    file: StorageFile,
    record: ControlRecord<N>,
}

impl<const N: usize> ControlFile<N> {
    pub fn create(path: &Path, magic: [u8; 4], values: [u64; N]) -> Result<()> {
        Self::create_with(path, magic, |_| Ok(values))
    }

    /// `compute_values` gets the new file's temporary path.
    pub fn create_with(
        path: &Path,
        magic: [u8; 4],
        compute_values: impl FnOnce(&Path) -> Result<[u64; N]>,
    ) -> Result<()> {
        let file = StorageFile::create_temporary(path)?;
        let values = compute_values(file.get_path())?;
        let record = ControlRecord { magic, version: FORMAT_VERSION, update_count: 0, values };
        file.write_at(&record.encode_file(), 0)?;
        file.publish(path)
    }

    pub fn open(path: &Path, magic: [u8; 4]) -> Result<Self> {
        let file = StorageFile::open_writable(path, 0)?;
        let mut bytes = file.read_intact_bytes()?;
        bytes.resize(2 * SECTOR_BYTES, 0);
        let record = match [0, SECTOR_BYTES].map(|offset| ControlRecord::decode(&bytes[offset..], magic)) {
            [Ok(first), Ok(second)] => std::cmp::max_by_key(first, second, |record| record.update_count),
            [Ok(record), Err(_)] | [Err(_), Ok(record)] => record,
            [Err(cause), Err(_)] => return Err(cause.into_corrupt(path, 0)),
        };
        let (path, expected, actual) = (path.to_owned(), FORMAT_VERSION, record.version);
        match actual.cmp(&expected) {
            Ordering::Less => return Err(StorageError::EarlierVersion { path, expected, actual }),
            Ordering::Greater => return Err(StorageError::UnsupportedVersion { path, expected, actual }),
            Ordering::Equal => {}
        }
        file.check_length(2 * SECTOR_BYTES as u64)?;
        // A killed process may have left the update unsynced, and the caller is about to act on it.
        file.sync()?;
        Ok(Self { file, record })
    }

    pub fn get_values(&self) -> [u64; N] {
        self.record.values
    }

    /// Durably replaces the values. A torn write leaves one copy an update behind, and any older one is a restore.
    pub fn write_values(&mut self, values: [u64; N]) -> Result<()> {
        // A running process would not notice otherwise that a backup has replaced what it has stored.
        let (path, mut bytes) = (self.file.get_path(), [0; COPY_BYTES]);
        let stored = File::open(path).and_then(|file| file.read_exact_at(&mut bytes, 0)).map(|()| bytes);
        let is_earlier = |stored: ControlRecord<N>| stored.update_count + 1 < self.record.update_count;
        if stored.is_ok_and(|bytes| ControlRecord::decode(&bytes, self.record.magic).is_ok_and(is_earlier)) {
            return Err(StorageError::Overwritten { path: path.to_owned() });
        }
        self.record = ControlRecord { update_count: self.record.update_count + 1, values, ..self.record };
        self.file.write_at(&self.record.encode_file(), 0)?;
        self.file.sync()
    }
}
