//! A reader's position in one executor's outcome store.

use std::fmt;
use std::str::FromStr;

use quorate_api::ApiError;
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
            let mut parts = text.strip_prefix("v2.").or(text.strip_prefix("v1."))?.splitn(3, '.');
            let executor_index = parts.next()?.parse().ok()?;
            let next_sequence = parts.next()?.parse().ok()?;
            // A cursor of the first release ends with a key, and matches no epoch.
            let epoch = u128::from_str_radix(parts.next()?, 16).ok()?.try_into().unwrap_or(0);
            Some(Self { executor_index, next_sequence, epoch })
        };
        let expected = "\"earliest\", \"latest\" or a next_cursor";
        parse().ok_or_else(|| ApiError::from_field("cursor", format_args!("{text:?}"), expected))
    }
}
