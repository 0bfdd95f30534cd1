//! The errors of all storage operations.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub type Result<T, E = StorageError> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    #[error("{operation} failed: path={path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: Arc<io::Error> },
    /// Data that was synced is missing or altered.
    #[error("corrupt file: path={path}, offset={offset}: {cause}")]
    Corrupt { path: PathBuf, offset: u64, cause: DecodeError },
    /// The file is intact but has a format that this build cannot read. It must not be discarded.
    #[error("unsupported format version: path={path}, expected={expected}, actual={actual}")]
    UnsupportedVersion { path: PathBuf, expected: u32, actual: u32 },
    #[error(
        "the data directory is from an earlier release; run `quorate migrate`: path={path}, expected_version={expected}, \
         actual_version={actual}"
    )]
    EarlierVersion { path: PathBuf, expected: u32, actual: u32 },
    #[error("data directory is locked by another process: path={path}")]
    Locked { path: PathBuf },
    #[error("another process has overwritten or replaced the data directory while it was in use: path={path}")]
    Overwritten { path: PathBuf },
    #[error("data directory is not empty: path={path}")]
    NotEmpty { path: PathBuf },
    #[error("data directory has another {field}: path={path}, expected={expected}, actual={actual}")]
    IdentityMismatch { path: PathBuf, field: &'static str, expected: String, actual: String },
    /// The disk fell so far behind that the memory limit for unwritten data was reached.
    #[error("write backlog exceeds its limit: path={path}, limit_bytes={limit_bytes}")]
    BacklogExceeded { path: PathBuf, limit_bytes: usize },
}

impl StorageError {
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    pub fn is_mixed_histories(&self) -> bool {
        matches!(self, Self::Corrupt { cause: DecodeError::MixedHistories { .. }, .. })
    }
}

/// A corruption has the kind [`io::ErrorKind::InvalidData`].
impl From<StorageError> for io::Error {
    fn from(error: StorageError) -> Self {
        Self::new(if error.is_corrupt() { io::ErrorKind::InvalidData } else { io::ErrorKind::Other }, error)
    }
}

/// Why stored bytes are invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("{field} mismatch: expected={expected:#x}, actual={actual:#x}")]
    Mismatch { field: &'static str, expected: u64, actual: u64 },
    #[error("{field} is out of range: value={value}")]
    OutOfRange { field: &'static str, value: u64 },
    #[error("data is truncated")]
    Truncated,
    #[error("file is missing")]
    Missing,
    #[error("another process has modified the file")]
    Modified,
    #[error("the device cannot read the data")]
    Unreadable,
    #[error("damaged records have lost their key hashes too: record_count={record_count}")]
    UnknownKeys { record_count: u64 },
    #[error("the index and the segments are from different histories, as after a partial restore: sequence={sequence}")]
    MixedHistories { sequence: u64 },
}

impl DecodeError {
    pub(crate) fn check_equal(field: &'static str, expected: u64, actual: u64) -> Result<(), Self> {
        if expected == actual { Ok(()) } else { Err(Self::Mismatch { field, expected, actual }) }
    }

    pub(crate) fn check_range(field: &'static str, value: u64, maximum: u64) -> Result<(), Self> {
        if value <= maximum { Ok(()) } else { Err(Self::OutOfRange { field, value }) }
    }

    pub(crate) fn into_corrupt(self, path: &Path, offset: u64) -> StorageError {
        StorageError::Corrupt { path: path.to_owned(), offset, cause: self }
    }
}

pub(crate) trait IoContext<T> {
    /// Names the failed `operation` and its `path`.
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| StorageError::Io { operation, path: path.to_owned(), cause: Arc::new(cause) })
    }
}
