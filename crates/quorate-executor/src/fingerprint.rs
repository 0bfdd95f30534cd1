//! Ties the log to the history of its outcome store. The log's progress says which outcomes need no copy, which is true
//! only of that history.
//!
//! A fingerprint is a log record that starts with a zero, which is no version of the protocol's records.

use parking_lot::Mutex;
use quorate_protocol::Slot;
use quorate_protocol::wire::LogRecord;
use quorate_storage::{Log, OutcomeStore, RecordBatch, StorageError, StoreFingerprint};

const RECORD_TAG: u8 = 0;

pub fn is_fingerprint(record: &[u8]) -> bool {
    record.first() == Some(&RECORD_TAG)
}

pub fn find_last_fingerprint(batch: &RecordBatch) -> Option<StoreFingerprint> {
    batch.iter().filter(|record| is_fingerprint(record)).last().map(|record| StoreFingerprint::decode(&record[1..]))
}

/// Returns whether `store` matches each of the log's `fingerprints`. A gap may hide the newest retention floor.
pub fn check_fingerprints(
    store: &OutcomeStore,
    fingerprints: &[StoreFingerprint],
    records: &[LogRecord],
    has_gap: bool,
) -> Result<bool, StorageError> {
    let floors = records
        .iter()
        .map(|record| if let LogRecord::Progress(progress) = record { progress.retention_floor } else { 0 });
    let retention_floor = if has_gap { Slot::MAX } else { floors.max().unwrap_or(0) };
    fingerprints.iter().try_fold(true, |is_match, fingerprint| {
        Ok(is_match && store.matches_fingerprint(fingerprint, retention_floor)?)
    })
}

/// The synced count and the fingerprint that were appended last.
#[derive(Default)]
pub struct FingerprintWriter(Mutex<Option<(u64, RecordBatch)>>);

impl FingerprintWriter {
    /// Appends a fingerprint unless the last one covers the synced outcomes.
    pub fn update_fingerprint(&self, store: &OutcomeStore, log: &Log) -> Result<(), StorageError> {
        let (mut last, synced_count) = (self.0.lock(), store.get_synced_count());
        if last.as_ref().is_none_or(|last| last.0 != synced_count) {
            let (fingerprint, mut batch) = (store.create_fingerprint()?, RecordBatch::new());
            batch.push_with(|output| {
                output.push(RECORD_TAG);
                fingerprint.encode(output);
            });
            log.append(&last.insert((synced_count, batch)).1);
        }
        Ok(())
    }

    /// Appends the last fingerprint again, so that it outlasts a truncation.
    pub fn renew_fingerprint(&self, log: &Log) {
        self.0.lock().iter().for_each(|(_, batch)| _ = log.append(batch));
    }
}
