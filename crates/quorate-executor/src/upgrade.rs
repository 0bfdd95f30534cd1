//! What the first start does with the log and the spending counters of an earlier format version.

use anyhow::Context;
use quorate_recovery::replay_log;
use quorate_storage::{DataDirectory, Log, RecordBatch};
use quorate_wire::{Counters, LogRecord, decode_value};

const SPENDING_FILE_VERSION: u8 = 2;

/// Fails if only release 0.1.0 has written to the log, and has left an intent unfinished. Its record does not say
/// whether the id is slot-bound. With a retention, the peers may have dropped its landing, and would then refuse it.
pub fn check_version_1_log(batch: &RecordBatch, records: &[LogRecord], has_retention: bool) -> anyhow::Result<()> {
    if !has_retention || batch.iter().any(|bytes| bytes.first() > Some(&1)) {
        return Ok(());
    }
    let unfinished_count = replay_log(records.to_vec(), true, 0).unfinished.len();
    anyhow::ensure!(
        unfinished_count == 0,
        "the log of format version 1 has unfinished_count={unfinished_count} intents, whose outcomes the retention may \
         drop. If this executor stopped before the others, empty its data directory. If all stopped together, remove \
         slot_bound_retention_slots from all of them until none has an open intent"
    );
    Ok(())
}

/// Moves the counters of format version 2 from their own file into `log`. Returns that record, if there was a file.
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
    anyhow::ensure!(
        version == SPENDING_FILE_VERSION,
        "the spending counters have version {version}; expected {SPENDING_FILE_VERSION}"
    );
    let (record, mut batch) = (LogRecord::Spending(counters), RecordBatch::new());
    batch.push_with(|output| record.encode(output));
    log.append(&batch);
    log.sync()?;
    directory.remove_spending_file()?;
    Ok(Some(record))
}

#[cfg(test)]
mod tests {
    use quorate_storage::{LogListener, StorageError, Ticket};
    use quorate_types::{Budget, Resource};
    use quorate_wire::Counter;

    use super::*;

    /// An intent's vote, two outcomes of it, and a progress record.
    const VERSION_1_RECORDS: &str = include_str!("../../quorate-wire/tests/wire/version_1_log_records.txt");
    const VERSION_2_RECORDS: &str = include_str!("../../quorate-wire/tests/wire/version_2_log_records.txt");

    struct IgnoringListener;

    impl LogListener for IgnoringListener {
        fn on_synced(&mut self, _: Ticket) {}
        fn on_failure(&mut self, _: StorageError) {}
    }

    #[test]
    fn only_an_unfinished_intent_of_version_1_under_a_retention_fails_the_start() {
        let cases = [
            (VERSION_1_RECORDS, 1, true, false),
            (VERSION_1_RECORDS, 1, false, true),
            (VERSION_1_RECORDS, 4, true, true),
            (VERSION_2_RECORDS, 1, true, true),
        ];
        for (index, (text, record_count, has_retention, expected)) in cases.into_iter().enumerate() {
            let mut batch = RecordBatch::new();
            for line in text.lines().take(record_count) {
                batch.push_with(|output| output.extend(hex::decode(line).unwrap()));
            }
            let records: Vec<_> = batch.iter().map(|bytes| LogRecord::decode(bytes).unwrap()).collect();
            assert_eq!(check_version_1_log(&batch, &records, has_retention).is_ok(), expected, "index={index}");
        }
    }

    #[test]
    fn spending_file_of_b289f67_moves_into_the_log() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path(), [1; 16], 0).unwrap();
        std::fs::write(root.path().join("spending"), hex::decode("0201000180ce80da06d80468e87901").unwrap()).unwrap();
        let (log, _) = Log::open(&directory, IgnoringListener).unwrap();
        let budget = Budget { token: None, resource: Resource::Transfer };
        let expected = LogRecord::Spending([(budget, Counter { updated_s: 1_799_366_400, spent: 600 })].into());
        assert_eq!(migrate_spending_file(&directory, &log).unwrap().as_ref(), Some(&expected));
        assert_eq!(migrate_spending_file(&directory, &log).unwrap(), None);
        drop(log);
        let (_, batch) = Log::open(&directory, IgnoringListener).unwrap();
        assert_eq!(Vec::from_iter(batch.iter().map(LogRecord::decode)), [Ok(expected)]);
    }
}
