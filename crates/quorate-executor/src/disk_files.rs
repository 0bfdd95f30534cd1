//! Opens the log and the outcome store, and decides what they have lost.

use std::collections::BTreeSet;

use anyhow::Context;
use quorate_recovery::{Replay, assess_disk_damage, replay_log};
use quorate_scheduling::{Placement, start_threads};
use quorate_storage::{
    DataDirectory, DirectoryState, Log, LogListener, OutcomeStore, RecordBatch, StorageError, StoreFingerprint,
    StoreOptions, salvage_log,
};
use quorate_types::IntentKey;
use quorate_wire::LogRecord;

use crate::fingerprint::{
    FingerprintWriter, check_fingerprints, find_last_fingerprint, is_fingerprint, is_persistent_state,
};

pub struct DiskFiles {
    pub log: Log,
    pub store: OutcomeStore,
    pub fingerprints: FingerprintWriter,
}

impl DiskFiles {
    /// It reports damage, and keeps every intact record.
    pub fn open(
        directory: &DataDirectory,
        listener: &(impl LogListener + Clone + Sync),
        store_options: StoreOptions,
    ) -> anyhow::Result<(Self, Replay)> {
        let open_store =
            |options| start_threads(Placement::Idle, || OutcomeStore::open_with_options(directory, options));
        let (store, log) = std::thread::scope(|scope| {
            let log_thread = scope.spawn(|| open_log(directory, listener));
            let store = open_store(store_options);
            (store, log_thread.join().expect("opening the log does not panic"))
        });
        let OpenedLog { log, mut records, gap_index, fingerprints } = log?;
        // The segments beside a run of another history count only if the log's digest proves them whole.
        let provable = fingerprints.last();
        let has_foreign_run = store.as_ref().is_err_and(StorageError::is_mixed_histories) && provable.is_some();
        let mut store = report_corruption(match has_foreign_run {
            true => open_store(StoreOptions { rebuilds_foreign_runs: true, ..store_options }),
            false => store,
        })?;
        let required_proof = provable.filter(|_| has_foreign_run);
        if let Some(opened) = &store
            && !(check_fingerprints(opened, &fingerprints, &records, gap_index.is_some())?
                && required_proof.map_or(Ok(true), |fingerprint| opened.is_proven_by(fingerprint))?)
        {
            tracing::error!("the log and the outcome store are from different histories, as after a partial restore");
            store = None;
        }
        let fingerprints = FingerprintWriter::default();
        if let Some(damage) = assess_disk_damage(&mut records, gap_index, store.as_ref().map(OutcomeStore::get_count)) {
            tracing::error!("{damage}");
            let mut batch = RecordBatch::new();
            store.iter().try_for_each(|store| fingerprints.update_fingerprint(store))?;
            fingerprints.encode_records(&records, &mut batch);
            log.append_mirrored(&batch);
            log.sync()?;
            directory.commit_log_replacement()?;
        }
        let store =
            store.map_or_else(|| open_store(StoreOptions { drops_unknown_records: true, ..store_options }), Ok)?;
        // This start may have changed the digest, by dropping records or by replacing a lost manifest.
        let mut batch = RecordBatch::new();
        fingerprints.update_fingerprint(&store)?;
        fingerprints.encode_fingerprint(&mut batch);
        log.append_mirrored(&batch);
        log.sync()?;
        let is_formatted = directory.get_state() == DirectoryState::Formatted;
        let replay = replay_log(records, is_formatted);
        store.import(&replay.outcomes)?;
        Ok((Self { log, store, fingerprints }, replay))
    }
}

struct OpenedLog {
    log: Log,
    records: Vec<LogRecord>,
    /// The log has lost records from this index on.
    gap_index: Option<usize>,
    /// Those of the state records that count: the last one on each side of a gap.
    fingerprints: Vec<StoreFingerprint>,
}

/// A corrupt log is replaced with an empty one.
fn open_log(directory: &DataDirectory, listener: &(impl LogListener + Clone + Sync)) -> anyhow::Result<OpenedLog> {
    let open = || start_threads(Placement::LastCpu, || Log::open(directory, listener.clone()));
    if let Some((log, batch)) = report_corruption(open())? {
        let (records, fingerprints) = (decode_records(&batch)?, Vec::from_iter(find_last_fingerprint(&batch)));
        return Ok(OpenedLog { log, records, gap_index: None, fingerprints });
    }
    let salvaged = salvage_log(directory)?;
    // The gap may hide every later persistent state. Any other discarded record would count twice.
    let discarded = salvaged.discarded.iter().filter_map(|bytes| crate::log_codec::decode_record(bytes).ok());
    let mut records = Vec::from_iter(discarded.filter(is_persistent_state).last());
    let before_gap = decode_records(&salvaged.before_gap)?;
    let discarded_fingerprint =
        find_last_fingerprint(&salvaged.discarded).filter(|_| !before_gap.iter().any(is_persistent_state));
    records.extend(before_gap);
    let gap_index = records.len();
    records.extend(decode_records(&salvaged.after_gap)?);
    let kept_fingerprints = [&salvaged.before_gap, &salvaged.after_gap].into_iter().filter_map(find_last_fingerprint);
    let fingerprints = discarded_fingerprint.into_iter().chain(kept_fingerprints).collect();
    directory.begin_log_replacement()?;
    Ok(OpenedLog { log: open()?.0, records, gap_index: Some(gap_index), fingerprints })
}

/// Returns the intact records of the intents with `keys` from the files of a log that may be open, oldest first.
pub fn read_log_records(directory: &DataDirectory, keys: &BTreeSet<IntentKey>) -> Vec<LogRecord> {
    // A truncation can remove a segment before it is opened, so a failed read is repeated once.
    let salvaged = salvage_log(directory).or_else(|_| salvage_log(directory)).unwrap_or_else(|error| {
        tracing::warn!("a repair cannot read the log: {error}");
        Default::default()
    });
    let (mut selected, mut records) = (Vec::new(), Vec::new());
    for bytes in
        [&salvaged.discarded, &salvaged.before_gap, &salvaged.after_gap].into_iter().flat_map(RecordBatch::iter)
    {
        // A fingerprint does not decode, and belongs to no intent.
        _ = crate::log_codec::decode_records(bytes, &mut records);
        selected.extend(records.drain(..).filter(|record| record.get_key().is_some_and(|key| keys.contains(&key))));
    }
    selected
}

fn decode_records(batch: &RecordBatch) -> anyhow::Result<Vec<LogRecord>> {
    let mut records = Vec::new();
    for bytes in batch.iter().filter(|bytes| !is_fingerprint(bytes)) {
        crate::log_codec::decode_records(bytes, &mut records).context("cannot decode a log record")?;
    }
    Ok(records)
}

/// Logs a corruption and returns `None` for it.
fn report_corruption<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_corrupt() => {
            tracing::error!("{error}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests;
