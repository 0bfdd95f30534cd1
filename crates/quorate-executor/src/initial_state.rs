//! The state with which a migrated data directory starts.

use quorate_storage::{DataDirectory, Log, LogListener, OutcomeStore, RecordBatch, StorageError, Ticket};
use quorate_types::{BlockTime, Budget, Slot};
use quorate_wire::{Coverage, LogRecord, PersistentState};

use crate::emergency_stop::EmergencyStop;
use crate::fingerprint::FingerprintWriter;

pub struct InitialState {
    /// Every executor has every outcome through this block, and no signed transaction can land after it.
    pub checkpoint: BlockTime,
    pub retention_watermark: Slot,
    pub is_stopped: bool,
    pub period_start_s: u64,
    /// What was spent in the period that starts at `period_start_s`.
    pub sums: Vec<(Budget, u64)>,
}

/// [`Log::sync`] reports a failure too.
struct IgnoringListener;

impl LogListener for IgnoringListener {
    fn on_synced(&mut self, _: Ticket) {}
    fn on_failure(&mut self, _: StorageError) {}
}

/// Makes a formatted `directory` with an empty log that of a synced member of epoch 0. `store` must be synced.
pub fn write_initial_state(directory: &DataDirectory, store: &OutcomeStore, state: InitialState) -> anyhow::Result<()> {
    EmergencyStop::open(directory.get_path())?.set_applied(state.is_stopped)?;
    let persistent_state = PersistentState {
        final_block: state.checkpoint,
        coverage: Coverage::from_block(state.checkpoint),
        outcome_count: store.get_synced_count(),
        retention_watermark: state.retention_watermark,
        ..PersistentState::from_init()
    };
    let mut records = vec![LogRecord::PersistentState(Box::new(persistent_state))];
    records.extend(quorate_spending::create_initial_records(state.checkpoint.slot, state.period_start_s, state.sums));
    let (fingerprints, mut batch) = (FingerprintWriter::default(), RecordBatch::new());
    fingerprints.update_fingerprint(store)?;
    fingerprints.encode_records(&records, &mut batch);
    let (log, _) = Log::open(directory, IgnoringListener)?;
    log.append_mirrored(&batch);
    Ok(log.sync()?)
}
