//! The names that the supervisor and the preloaded library agree on.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

/// Environment variables. Only files below the data directory are subject to disk faults.
pub const DATA_DIRECTORY_VARIABLE: &str = "QUORATE_SHIM_DATA_DIRECTORY";
pub const STATE_DIRECTORY_VARIABLE: &str = "QUORATE_SHIM_STATE_DIRECTORY";
/// If it is set, a socket that would listen on every interface listens on loopback.
pub const LOOPBACK_VARIABLE: &str = "QUORATE_SHIM_LOOPBACK";

/// Identifies a file across renames. The birth time tells apart two files that reuse one inode number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileId {
    device: u64,
    pub inode: u64,
    birth_ns: u128,
}

impl From<&Metadata> for FileId {
    fn from(metadata: &Metadata) -> Self {
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self { device: metadata.dev(), inode: metadata.ino(), birth_ns: birth_time.unwrap_or_default().as_nanos() }
    }
}

#[derive(Clone)]
pub struct StateDirectory(pub PathBuf);

impl StateDirectory {
    pub fn get_control_path(&self) -> PathBuf {
        self.0.join("control")
    }

    pub fn get_files_directory(&self) -> PathBuf {
        self.0.join("files")
    }

    pub fn get_file_journal_path(&self, id: FileId) -> PathBuf {
        self.get_files_directory().join(format!("{}-{}", id.inode, id.birth_ns))
    }

    pub fn get_names_directory(&self) -> PathBuf {
        self.0.join("names")
    }

    /// The file holds triples of inode, offset and length.
    pub fn get_write_log_path(&self) -> PathBuf {
        self.0.join("writes")
    }
}

pub const WORD_BYTES: usize = size_of::<u64>();

pub fn encode_words(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_ne_bytes()).collect()
}

/// Returns the first `N` words of `bytes`, or `None` if it is shorter.
pub fn decode_words<const N: usize>(bytes: &[u8]) -> Option<[u64; N]> {
    Some(bytes.as_chunks::<WORD_BYTES>().0.first_chunk::<N>()?.map(u64::from_ne_bytes))
}

/// Turns the error "not found" into `None`.
pub fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
