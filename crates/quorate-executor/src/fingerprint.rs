//! Ties the log to the history of its outcome store. The log's persistent state says which outcomes need no copy, which is true
//! only of that history.
//!
//! A fingerprint is a log record that starts with a zero, which is no version of the protocol's records. One follows every
//! state record in the same append, so neither damage nor a truncation leaves a persistent state without it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use quorate_storage::{OutcomeStore, RecordBatch, StorageError, StoreFingerprint};
use quorate_types::Slot;
use quorate_wire::LogRecord;

use crate::log_codec;

const RECORD_TAG: u8 = 0;

pub fn is_fingerprint(record: &[u8]) -> bool {
    record.first() == Some(&RECORD_TAG)
}

pub fn find_last_fingerprint(batch: &RecordBatch) -> Option<StoreFingerprint> {
    batch
        .iter()
        .filter(|record| is_fingerprint(record))
        .last()
        .and_then(|record| StoreFingerprint::decode(&record[1..]))
}

/// Returns whether `store` matches each of the log's `fingerprints`. A gap may hide the newest retention watermark.
pub fn check_fingerprints(
    store: &OutcomeStore,
    fingerprints: &[StoreFingerprint],
    records: &[LogRecord],
    has_gap: bool,
) -> Result<bool, StorageError> {
    let floors = records.iter().map(|record| {
        if let LogRecord::PersistentState(persistent_state) = record { persistent_state.retention_watermark } else { 0 }
    });
    let retention_watermark = if has_gap { Slot::MAX } else { floors.max().unwrap_or(0) };
    fingerprints.iter().try_fold(true, |is_match, fingerprint| {
        Ok(is_match && store.matches_fingerprint(fingerprint, retention_watermark)?)
    })
}

#[derive(Default)]
pub struct FingerprintWriter {
    /// The synced count that `fingerprint` covers. Its lock is held during reads.
    synced_count: Mutex<Option<u64>>,
    fingerprint: ArcSwapOption<StoreFingerprint>,
    /// The store's synced count at the end of the previous checkpoint.
    checkpoint_count: AtomicU64,
}

impl FingerprintWriter {
    /// Reads a new fingerprint unless the last one covers the synced outcomes.
    pub fn update_fingerprint(&self, store: &OutcomeStore) -> Result<(), StorageError> {
        let (mut covered_count, synced_count) = (self.synced_count.lock(), Some(store.get_synced_count()));
        if *covered_count != synced_count {
            self.fingerprint.store(Some(Arc::new(store.create_fingerprint()?)));
            *covered_count = synced_count;
        }
        Ok(())
    }

    /// Lets `store` drop outcomes below `floor`, but only in the segments that a synced fingerprint covers whole. Between two
    /// calls the caller updates the fingerprint and syncs a persistent state.
    pub fn permit_retention(&self, store: &OutcomeStore, floor: Slot) {
        store.limit_retention(self.checkpoint_count.swap(store.get_synced_count(), Ordering::Relaxed));
        store.set_retention_watermark(floor);
    }

    /// Adds `records` to `batch`, and the last fingerprint if they include a persistent state. It takes no lock.
    pub fn encode_records(&self, records: &[LogRecord], batch: &mut RecordBatch) {
        log_codec::encode_records(records, batch);
        if records.iter().any(is_persistent_state) {
            self.encode_fingerprint(batch);
        }
    }

    pub fn encode_fingerprint(&self, batch: &mut RecordBatch) {
        if let Some(fingerprint) = self.fingerprint.load().as_deref() {
            batch.push_with(|output| {
                output.push(RECORD_TAG);
                fingerprint.encode(output);
            });
        }
    }
}

pub fn is_persistent_state(record: &LogRecord) -> bool {
    matches!(record, LogRecord::PersistentState(_))
}
