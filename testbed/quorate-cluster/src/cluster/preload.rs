//! Fills the data directories of a new cluster with finished intents.

use anyhow::{Context, Result};
use quorate_config::ExecutorConfig;
use quorate_storage::{
    DataDirectory, Log, LogListener, RecordBatch, StorageError, Ticket, create_preloaded_outcome, preload,
    to_preloaded_intent_id,
};
use quorate_types::{BlockTime, IntentKey};
use quorate_wire::{Coverage, LogRecord, PersistentState};

/// The intents have the ids that [`to_preloaded_intent_id`] gives for `0..intent_count`. Each group gets its own.
pub fn preload_intents(configs: &[ExecutorConfig], intent_count: u64) -> Result<()> {
    let open =
        |config: &ExecutorConfig| DataDirectory::open(&config.data_dir, config.get_group_key(), config.get_own_index());
    for members in configs.chunk_by(|first, second| first.ownership.group == second.ownership.group) {
        let directories = members.iter().map(open).collect::<Result<Vec<_>, _>>()?;
        let is_owned = |index: &u64| {
            members[0].ownership.partitions.contains_key(IntentKey::from_intent_id(&to_preloaded_intent_id(*index)))
        };
        // A single group needs no list, which would take 8 bytes per intent.
        let indexes = (members.len() < configs.len()).then(|| Vec::from_iter((0..intent_count).filter(is_owned)));
        let outcome_count = indexes.as_ref().map_or(intent_count, |indexes| indexes.len() as u64);
        let create_outcome = |position| {
            create_preloaded_outcome(indexes.as_ref().map_or(position, |indexes| indexes[position as usize]))
        };
        preload(&directories, outcome_count, create_outcome)
            .with_context(|| format!("cannot preload intent_count={intent_count}"))?;
        directories.iter().try_for_each(|directory| record_shared_history(directory, outcome_count))?;
    }
    Ok(())
}

/// Logs what executors know after they have finished the intents together. Otherwise the first recovery would copy
/// every outcome from each peer.
fn record_shared_history(directory: &DataDirectory, outcome_count: u64) -> Result<()> {
    let block = BlockTime { slot: create_preloaded_outcome(0).slot, time_ms: 0 };
    let persistent_state = PersistentState {
        coverage: Coverage { checkpoint: BlockTime { slot: block.slot + 1, ..block }, ..Coverage::from_block(block) },
        outcome_count,
        ..PersistentState::from_init()
    };
    let mut batch = RecordBatch::new();
    batch.push_with(|output| {
        LogRecord::PersistentState(Box::new(persistent_state)).encode(quorate_wire::ClusterVersion::NEWEST, output)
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
