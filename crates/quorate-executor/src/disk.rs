//! Opening the data directory and replaying the log.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use quorate_config::ExecutorConfig;
use quorate_protocol::wire::LogRecord;
use quorate_protocol::{Progress, UnfinishedIntent};
use quorate_scheduling::{Placement, start_threads};
use quorate_storage::{
    DataDirectory, DirectoryState, Log, LogListener, OutcomeStore, RecordBatch, StorageError, StoreOptions, Ticket,
};

use crate::emergency_stop::EmergencyStop;
use crate::shards::{ShardInput, Shards};
use crate::shared::ExitSender;

pub struct Disk {
    pub directory: DataDirectory,
    pub stop: EmergencyStop,
    pub log: Log,
    pub store: OutcomeStore,
    pub sync_count: Arc<AtomicU64>,
}

/// What the disk knew at the start.
pub struct Replay {
    pub progress: Progress,
    /// The length of the outcome store before the log's outcomes were added.
    pub initial_outcome_count: u64,
    pub unfinished: Vec<UnfinishedIntent>,
}

#[derive(Clone)]
struct SyncListener {
    shards: Arc<Shards>,
    sync_count: Arc<AtomicU64>,
    exit_sender: ExitSender,
}

impl LogListener for SyncListener {
    fn on_synced(&mut self, ticket: Ticket) {
        self.shards.broadcast(|| ShardInput::Synced(ticket));
        self.sync_count.fetch_add(1, Ordering::Relaxed);
    }

    fn on_failure(&mut self, error: StorageError) {
        let _ = self.exit_sender.try_send(Err(anyhow::Error::new(error).context("the log failed")));
    }
}

impl Disk {
    /// Opens the data directory. Corrupt data is reported and discarded, so that recovery copies it from the peers.
    pub fn open(
        config: &ExecutorConfig,
        shards: Arc<Shards>,
        exit_sender: ExitSender,
    ) -> anyhow::Result<(Self, Replay)> {
        let directory = DataDirectory::open(&config.data_dir, config.cluster_id.0, config.get_own_index())?;
        let listener = SyncListener { shards, sync_count: Arc::default(), exit_sender };
        let mut store_options = StoreOptions::default();
        store_options.filter_budget_bytes =
            config.settings.filter_budget_bytes.unwrap_or(store_options.filter_budget_bytes);
        let open_store =
            || start_threads(Placement::Idle, || OutcomeStore::open_with_options(&directory, store_options));
        let open_log = || start_threads(Placement::LastCpu, || Log::open(&directory, listener.clone()));
        let store = open_store().or_else(|error| {
            report_corruption(error)?;
            directory.discard_all()?;
            open_store()
        })?;
        let (mut log, records) = open_log().or_else(|error| {
            report_corruption(error)?;
            directory.discard_log()?;
            open_log()
        })?;
        let records: Vec<LogRecord> = decode_records(&records)?;
        let newest_progress = records.iter().rev().find_map(|record| match record {
            LogRecord::Progress(progress) => Some(Progress::clone(progress)),
            _ => None,
        });
        let mut progress = newest_progress.unwrap_or_else(|| match directory.get_state() {
            DirectoryState::Formatted => Progress::from_init(),
            DirectoryState::Empty => Progress::default(),
        });
        let initial_outcome_count = store.get_count();
        if initial_outcome_count < progress.outcome_count {
            let (expected, actual) = (progress.outcome_count, initial_outcome_count);
            tracing::error!(
                expected,
                actual,
                "the outcome store is shorter than the log says; recovering from the peers"
            );
            drop(log);
            directory.discard_log()?;
            log = open_log()?.0;
            progress = Progress::default();
        }
        let unfinished = replay_records(&records, &store)?;
        let stop = EmergencyStop::open(directory.get_path()).context("cannot read the emergency stop")?;
        let disk = Self { directory, stop, log, store, sync_count: listener.sync_count };
        Ok((disk, Replay { progress, initial_outcome_count, unfinished }))
    }
}

/// Logs `error` if it is a corruption, and returns it otherwise.
fn report_corruption(error: StorageError) -> Result<(), StorageError> {
    if !error.is_corrupt() {
        return Err(error);
    }
    tracing::error!("{error}; discarding it to recover from the peers");
    Ok(())
}

fn decode_records(records: &RecordBatch) -> anyhow::Result<Vec<LogRecord>> {
    records.iter().map(LogRecord::decode).collect::<Result<_, _>>().context("cannot decode a log record")
}

/// Adds the logged outcomes to `store`, and returns the logged intents without one.
fn replay_records(records: &[LogRecord], store: &OutcomeStore) -> anyhow::Result<Vec<UnfinishedIntent>> {
    let (mut outcomes, mut unfinished) = (Vec::new(), HashMap::new());
    for record in records {
        match record {
            // A later record of an intent restates the earlier ones.
            LogRecord::Intent { key, deadline_ms, record } => {
                unfinished.insert(*key, UnfinishedIntent::from_record(*key, *deadline_ms, record));
            }
            LogRecord::Outcome(outcome) => {
                unfinished.remove(&outcome.key);
                outcomes.push(*outcome);
            }
            LogRecord::Progress(_) => {}
        }
    }
    store.import(&outcomes)?;
    Ok(unfinished.into_values().collect())
}
