//! Writes a data directory of the present format: that of a synced member of epoch 0.

use std::path::Path;

use anyhow::{Context, ensure};
use itertools::Itertools;
use quorate_executor::{AlarmCause, Alarms, InitialState, write_initial_state};
use quorate_storage::{AlarmRecord, DataDirectory, OutcomeStore, SKIPPED_BLOCKS_FILE};
use quorate_types::{
    ActionHash, BlockTime, Budget, Execution, ExecutionError, ExecutorSet, FeePayerId, Outcome, OutcomeDetails,
    OutcomeStatus, RefusalReason, Resource, Signature,
};
use xxhash_rust::xxh3::Xxh3;

use super::channel::{Digest, UnitedState};
use super::released::{self, Identity, LocalState, ReleasedOutcome, Status};

const SCAN_PAGE_LENGTH: usize = 1 << 16;

/// Returns once the directory at `path` is durable. The digest covers `state`, and the outcomes as the store returns them.
pub fn write_directory(
    path: &Path,
    identity: &Identity,
    state: &UnitedState,
    local_state: LocalState,
    batches: impl Iterator<Item = anyhow::Result<Vec<ReleasedOutcome>>>,
) -> anyhow::Result<Digest> {
    DataDirectory::format(path, identity.cluster_id, identity.executor_index)?;
    let directory = DataDirectory::open(path, identity.cluster_id, identity.executor_index)?;
    let store = OutcomeStore::open(&directory)?;
    let mut outcome_count = 0;
    for batch in batches {
        let outcomes: Vec<_> = batch?.iter().map(convert_outcome).try_collect()?;
        store.import(&outcomes)?;
        outcome_count += outcomes.len() as u64;
    }
    store.merge_names(state.names.iter().cloned())?;
    let synced_count = store.sync()?;
    ensure!(synced_count == outcome_count, "the new store has {synced_count} outcomes; expected {outcome_count}");
    tracing::info!(outcome_count, "migration: the new outcome store is written");

    directory.write_ledger_identity(state.genesis_hash)?;
    write_local_state(&directory, state, local_state)?;
    let initial_state = InitialState {
        checkpoint: BlockTime { slot: *state.scanned_slots.end(), time_ms: state.end_time_ms },
        retention_watermark: state.retention_floor,
        is_stopped: state.is_stopped,
        period_start_s: state.period_start_s,
        sums: state.sums.iter().map(|(&budget, &sum)| (convert_budget(budget), sum)).collect(),
    };
    write_initial_state(&directory, &store, initial_state)?;
    compute_digest(state, &store)
}

fn write_local_state(directory: &DataDirectory, state: &UnitedState, local_state: LocalState) -> anyhow::Result<()> {
    if let Some([count, highest_slot, cause, subject @ ..]) = local_state.alarms {
        let subject = subject.map(u64::to_le_bytes).as_flattened().try_into()?;
        AlarmRecord { count, highest_slot, cause, subject }.write(directory)?;
    }
    let alarms = Alarms::open(directory.clone())?;
    state.foreign_keys.iter().for_each(|&key| alarms.raise_for_intent(AlarmCause::NoVotes, key));
    alarms.sync()?;
    // The migration looks only for intents, so the executor checks its blocks for other transactions afterwards.
    let first_slot = *state.scanned_slots.start();
    let earlier = local_state.skipped_blocks.iter().map(|range| *range.start()..=(first_slot - 1).min(*range.end()));
    let ranges = earlier.filter(|range| !range.is_empty()).chain([state.scanned_slots.clone()]).collect();
    Ok(SKIPPED_BLOCKS_FILE.write(directory, &ranges)?)
}

fn compute_digest(state: &UnitedState, store: &OutcomeStore) -> anyhow::Result<Digest> {
    let mut hasher = Xxh3::new();
    hasher.update(&postcard::to_stdvec(state)?);
    for sequence in (0..store.get_count()).step_by(SCAN_PAGE_LENGTH) {
        hasher.update(&postcard::to_stdvec(&store.scan(sequence, SCAN_PAGE_LENGTH)?.outcomes)?);
    }
    Ok(hasher.digest128())
}

fn convert_outcome(released: &ReleasedOutcome) -> anyhow::Result<Outcome> {
    let (status, slot) = match released.status {
        Status::Landed { slot, signature } => {
            (OutcomeStatus::Submitted { signature: Signature(signature.as_flattened().try_into()?) }, slot)
        }
        Status::Refused { reason_number } => {
            let reason = RefusalReason::from_number(reason_number)
                .with_context(|| format!("key={} has the unknown reason_number={reason_number}", released.key))?;
            (OutcomeStatus::Refused { reason }, 0)
        }
    };
    Ok(Outcome {
        key: released.key,
        status,
        slot,
        pinned_slot: released.pinned_slot,
        action_hash: released.action_hash.map(ActionHash),
        voters: ExecutorSet(released.voters),
        is_slot_bound: released.is_slot_bound,
        is_migrated: true,
        details: OutcomeDetails {
            time_ms: released.time_ms,
            token: released.token,
            fee_payer: released.fee_payer_id.map(FeePayerId),
            execution: Execution {
                error: released.error.and_then(ExecutionError::from_bytes),
                fee_lamports: released.fee_lamports,
                solana_slot: released.solana_slot,
            },
            ..OutcomeDetails::default()
        },
        is_provisional: false,
    })
}

pub fn convert_budget(released::Budget { token, resource }: released::Budget) -> Budget {
    let resource = match resource {
        released::Resource::Fee => Resource::Fee,
        released::Resource::Transfer => Resource::Transfer,
        released::Resource::Mint(address) => Resource::Mint(address),
    };
    Budget { token, resource }
}
