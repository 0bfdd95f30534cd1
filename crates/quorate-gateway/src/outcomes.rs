//! The resumable stream of one executor's outcomes.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use quorate_api::proto::{OutcomePage, StoredOutcome};
use quorate_api::{ApiError, ErrorCode};
use quorate_protocol::{ExecutorIndex, IntentKey};
use tokio::time::Instant;

use crate::admission::check_ready;
use crate::service::{Service, report_disk_error};

/// How often a reader at the end of the store looks for new outcomes.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A position in one executor's outcome store: `v1.EXECUTOR.SEQUENCE` and, after the first outcome, `.KEY`.
///
/// Each store has its own order, and a replaced disk has a new one. `last_key` detects a cursor from another order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutcomeCursor {
    pub executor_index: ExecutorIndex,
    pub next_sequence: u64,
    /// The key of the outcome at `next_sequence - 1`.
    pub last_key: Option<IntentKey>,
}

impl fmt::Display for OutcomeCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "v1.{}.{}", self.executor_index, self.next_sequence)?;
        self.last_key.map_or(Ok(()), |key| write!(formatter, ".{key}"))
    }
}

impl FromStr for OutcomeCursor {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let parse = || {
            let mut parts = text.strip_prefix("v1.")?.splitn(3, '.');
            Some(Self {
                executor_index: parts.next()?.parse().ok()?,
                next_sequence: parts.next()?.parse().ok()?,
                last_key: match parts.next() {
                    Some(key) => Some(IntentKey::from_hex(key.as_bytes())?),
                    None => None,
                },
            })
        };
        let expected = "\"earliest\", \"latest\" or a next_cursor";
        parse().ok_or_else(|| ApiError::from_field("cursor", format_args!("{text:?}"), expected))
    }
}

pub(crate) struct OutcomeReader {
    service: Arc<Service>,
    cursor: OutcomeCursor,
}

impl OutcomeReader {
    pub async fn open(service: Arc<Service>, cursor: Option<&str>) -> Result<Self, ApiError> {
        let start = OutcomeCursor { executor_index: service.settings.executor_index, next_sequence: 0, last_key: None };
        check_ready(&service.get_engine_state())?;
        let outcome_count = service.engine.get_outcome_count();
        let cursor = match cursor.unwrap_or("earliest") {
            "earliest" => start,
            "latest" => {
                let last_key = read_previous_key(&service, outcome_count).await?;
                OutcomeCursor { next_sequence: outcome_count, last_key, ..start }
            }
            text => {
                let cursor: OutcomeCursor = text.parse()?;
                let is_valid = cursor.executor_index == start.executor_index
                    && cursor.next_sequence <= outcome_count
                    // The retention may have dropped the outcome.
                    && (read_previous_key(&service, cursor.next_sequence).await?)
                        .is_none_or(|key| Some(key) == cursor.last_key);
                if !is_valid {
                    let name = service.settings.get_executor_name();
                    let message = format!("cursor {text:?} does not match the outcome store of {name}");
                    return Err(ErrorCode::CursorInvalidated.with_message(message));
                }
                cursor
            }
        };
        Ok(Self { service, cursor })
    }

    /// Returns the next outcomes, or an empty page if none arrives within `wait`.
    pub async fn read_page(&mut self, max_length: usize, wait: Duration) -> Result<OutcomePage, ApiError> {
        let deadline = Instant::now() + wait;
        while self.service.engine.get_outcome_count() <= self.cursor.next_sequence && Instant::now() < deadline {
            tokio::time::sleep_until(deadline.min(Instant::now() + POLL_INTERVAL)).await;
        }
        let mut cursor = self.cursor;
        let scan = move |service: &Service| {
            check_ready(&service.get_engine_state())?;
            let outcome_count = service.engine.get_outcome_count();
            let records = service.engine.scan_outcomes(cursor.next_sequence, max_length).map_err(report_disk_error)?;
            match records.last() {
                Some((sequence, outcome)) => {
                    (cursor.next_sequence, cursor.last_key) = (sequence + 1, Some(outcome.key))
                }
                // The retention has dropped every outcome after the cursor.
                None if outcome_count > cursor.next_sequence => {
                    (cursor.next_sequence, cursor.last_key) = (outcome_count, None);
                }
                None => {}
            }
            let names = &service.settings.executor_names;
            Ok((cursor, records.iter().map(|(_, outcome)| StoredOutcome::from_outcome(outcome, names)).collect()))
        };
        let outcomes;
        (self.cursor, outcomes) = self.service.run_blocking(scan).await?;
        Ok(OutcomePage { outcomes, next_cursor: self.cursor.to_string() })
    }
}

/// Returns the key of the outcome at `next_sequence - 1`, if the store holds one.
async fn read_previous_key(service: &Arc<Service>, next_sequence: u64) -> Result<Option<IntentKey>, ApiError> {
    let Some(sequence) = next_sequence.checked_sub(1) else { return Ok(None) };
    let scan = move |service: &Service| service.engine.scan_outcomes(sequence, 1).map_err(report_disk_error);
    let records = service.run_blocking(scan).await?;
    Ok(records.first().filter(|record| record.0 == sequence).map(|(_, outcome)| outcome.key))
}
