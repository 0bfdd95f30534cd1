//! Fills the data directories of a new cluster with finished intents.

use anyhow::{Context, Result};
use quorate_config::ExecutorConfig;
use quorate_storage::{
    DataDirectory, Log, LogListener, RecordBatch, StorageError, Ticket, create_preloaded_outcome, preload,
};
use quorate_types::BlockTime;
use quorate_wire::{Coverage, LogRecord, PersistentState};

/// The intents have the ids that `quorate_storage::to_preloaded_intent_id` gives for `0..intent_count`.
pub fn preload_intents(configs: &[ExecutorConfig], intent_count: u64) -> Result<()> {
    let open =
        |config: &ExecutorConfig| DataDirectory::open(&config.data_dir, config.cluster_id.0, config.get_own_index());
    let directories = configs.iter().map(open).collect::<Result<Vec<_>, _>>()?;
    preload(&directories, intent_count, create_preloaded_outcome)
        .with_context(|| format!("cannot preload intent_count={intent_count}"))?;
    directories.iter().try_for_each(|directory| record_shared_history(directory, intent_count))
}

/// Logs what executors know after they have finished the intents together. Otherwise the first recovery would copy
/// every outcome from each peer.
fn record_shared_history(directory: &DataDirectory, outcome_count: u64) -> Result<()> {
    let block = BlockTime { slot: create_preloaded_outcome(0).slot, time_ms: 0 };
    let progress = PersistentState {
        coverage: Coverage { checkpoint: BlockTime { slot: block.slot + 1, ..block }, ..Coverage::from_block(block) },
        outcome_count,
        ..PersistentState::from_init()
    };
    let mut batch = RecordBatch::new();
    batch.push_with(|output| {
        LogRecord::PersistentState(Box::new(progress)).encode(quorate_wire::ClusterVersion::NEWEST, output)
    });
    let (log, _) = Log::open(directory, SilentListener)?;
    log.append(&batch);
    Ok(log.sync()?)
}

/// [`Log::sync`] reports the result.
struct SilentListener;

impl LogListener for SilentListener {
    fn on_synced(&mut self, _: Ticket) {}

    fn on_failure(&mut self, _: StorageError) {}
}
