//! Moves the spending counters of format version 2 from their own file into the log.

use anyhow::Context;
use quorate_protocol::Counters;
use quorate_protocol::wire::{LogRecord, decode_value};
use quorate_storage::{DataDirectory, Log, RecordBatch};

const FILE_VERSION: u8 = 2;

/// Returns the record that was appended to `log`, if `directory` had the file.
pub fn migrate_spending_file(directory: &DataDirectory, log: &Log) -> anyhow::Result<Option<LogRecord>> {
    let bytes = match directory.read_spending_file() {
        Err(error) if error.is_corrupt() => {
            tracing::error!(%error, "the spending counters come from the peers instead");
            return Ok(None);
        }
        result => result?,
    };
    let Some(bytes) = bytes else { return Ok(None) };
    // The file has the start of the period where a counter has the time of its last change.
    let (version, counters): (u8, Counters) =
        decode_value(&mut &bytes[..]).context("cannot decode the spending counters")?;
    anyhow::ensure!(version == FILE_VERSION, "the spending counters have version {version}; expected {FILE_VERSION}");
    let (record, mut batch) = (LogRecord::Spending(counters), RecordBatch::new());
    batch.push_with(|output| record.encode(output));
    log.append(&batch);
    log.sync()?;
    directory.remove_spending_file()?;
    Ok(Some(record))
}
