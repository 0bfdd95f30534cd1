//! The checksums and the small files of the released formats.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Context;
use bytes::Buf;

pub const BLOCK_BYTES: usize = 4096;
const CONTROL_COPY_BYTES: usize = 512;

/// Returns `block` without its last 4 bytes, if those are the CRC-32 of the others that starts from `address`.
pub fn verify_checksum(block: &[u8], address: u64) -> Option<&[u8]> {
    let (content, checksum) = block.split_last_chunk()?;
    let mut hasher = crc32fast::Hasher::new_with_initial(address as u32 ^ (address >> 32) as u32);
    hasher.update(content);
    (hasher.finalize() == u32::from_le_bytes(*checksum)).then_some(content)
}

/// Returns no bytes for a missing file, and zeros for each block that the device cannot read.
pub fn read_intact_bytes(path: &Path) -> anyhow::Result<Vec<u8>> {
    let is_bad_sector = |error: &io::Error| error.raw_os_error() == Some(libc::EIO);
    let read_blocks = || {
        let file = File::open(path)?;
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        for (offset, block) in (0..).step_by(BLOCK_BYTES).zip(bytes.chunks_mut(BLOCK_BYTES)) {
            match file.read_exact_at(block, offset) {
                Err(error) if is_bad_sector(&error) => block.fill(0),
                result => result?,
            }
        }
        Ok(bytes)
    };
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) if is_bad_sector(&error) => read_blocks(),
        result => result,
    }
    .with_context(|| format!("cannot read {}", path.display()))
}

/// Reads a file that ends with its CRC-32. Returns `None` if it is missing or damaged.
pub fn read_checked_file(path: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    Ok(verify_checksum(&read_intact_bytes(path)?, 0).map(<[u8]>::to_vec))
}

/// Returns the numbers of the files named `NUMBER.segment`, in ascending order.
pub fn list_segment_numbers(directory: &Path) -> anyhow::Result<Vec<u64>> {
    let entries = match fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result.with_context(|| format!("cannot list {}", directory.display()))?,
    };
    let parse_number = |entry: &fs::DirEntry| entry.file_name().to_str()?.strip_suffix(".segment")?.parse().ok();
    let mut numbers = Vec::from_iter(entries.iter().filter_map(parse_number));
    numbers.sort_unstable();
    Ok(numbers)
}

pub struct ControlFile<const N: usize> {
    pub version: u32,
    pub values: [u64; N],
}

/// A control file has two copies, each in one half of it: the magic, the format version (4 bytes), an update count (8),
/// the values (8 each), zeros and a CRC-32. Returns the newer copy, or `None` if neither is intact.
pub fn read_control_file<const N: usize>(path: &Path, magic: [u8; 4]) -> anyhow::Result<Option<ControlFile<N>>> {
    let bytes = read_intact_bytes(path)?;
    let decode_copy = |offset: usize| {
        let mut input = verify_checksum(bytes.get(offset..offset + CONTROL_COPY_BYTES)?, 0)?.strip_prefix(&magic)?;
        let (version, update_count) = (input.get_u32_le(), input.get_u64_le());
        Some((update_count, ControlFile { version, values: std::array::from_fn(|_| input.get_u64_le()) }))
    };
    let copies = [0, bytes.len() / 2].into_iter().filter_map(decode_copy);
    Ok(copies.max_by_key(|(update_count, _)| *update_count).map(|(_, file)| file))
}
