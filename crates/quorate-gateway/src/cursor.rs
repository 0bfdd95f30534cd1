//! A reader's position in one executor's outcome store.

use std::fmt;
use std::str::FromStr;

use quorate_api::ApiError;
use quorate_storage::VERSION_1_EPOCH;
use quorate_types::ExecutorIndex;

/// The text is `v2.EXECUTOR.SEQUENCE.EPOCH`. Each store has its own order, and the epoch identifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutcomeCursor {
    pub executor_index: ExecutorIndex,
    pub next_sequence: u64,
    pub epoch: u64,
}

impl fmt::Display for OutcomeCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "v2.{}.{}.{:016x}", self.executor_index, self.next_sequence, self.epoch)
    }
}

impl FromStr for OutcomeCursor {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let parse = || {
            let mut parts = text.splitn(4, '.');
            let (version, executor_index) = (parts.next()?, parts.next()?.parse().ok()?);
            let next_sequence = parts.next()?.parse().ok()?;
            let epoch = match version {
                "v1" => VERSION_1_EPOCH,
                "v2" => u64::from_str_radix(parts.next()?, 16).ok()?,
                _ => return None,
            };
            Some(Self { executor_index, next_sequence, epoch })
        };
        let expected = "\"earliest\", \"latest\" or a next_cursor";
        parse().ok_or_else(|| ApiError::from_field("cursor", format_args!("{text:?}"), expected))
    }
}
