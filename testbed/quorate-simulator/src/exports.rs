//! Checks what an export would read from each executor. The rows before a checkpoint include those of every range that ends
//! at or before it, so one sample covers all such ranges.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, Outcome, Slot};
use quorate_wire::PersistentState;

use crate::executor::Disk;
use crate::history::IntentHistory;
use crate::{History, World};

/// The load scenarios have larger stores, and are not sampled.
const MAX_SAMPLED_OUTCOME_COUNT: usize = 1_000;

/// The keys that one executor had before its checkpoint.
#[derive(Clone, Debug)]
pub struct ExportSample {
    pub executor: ExecutorIndex,
    pub checkpoint_slot: Slot,
    /// An export reports the periods that reach below this slot or into `doubtful_slots`.
    retention_watermark: Slot,
    doubtful_slots: Option<RangeInclusive<Slot>>,
    keys: BTreeSet<IntentKey>,
}

impl History {
    /// An export waits for a damaged record and for a provisional landing, and reports a lost request, so only their keys count.
    pub(crate) fn record_export(
        &mut self,
        executor: ExecutorIndex,
        disk: &Disk,
        checkpoint_slot: Slot,
        state: &PersistentState,
    ) {
        let (store, retention_watermark) = (&disk.store, state.retention_watermark);
        let doubtful_slots = state.doubtful_blocks.map(|[first, last]| first.slot..=last.slot);
        if store.outcomes.len() > MAX_SAMPLED_OUTCOME_COUNT {
            return;
        }
        let intact = store.read_outcomes(0..store.outcomes.len());
        let damaged_keys = store.damaged.keys().map(|&index| store.outcomes[index].key);
        let keys = intact.iter().map(|outcome| outcome.key).chain(damaged_keys).collect();
        self.export_samples.push(ExportSample { executor, checkpoint_slot, retention_watermark, doubtful_slots, keys });
        for outcome in &intact {
            let intent = self.get_intent_mut(outcome.key);
            for (holders, is_holder) in [
                (&mut intent.certificate_holders, !outcome.voters.is_empty()),
                (&mut intent.lost_request_holders, outcome.has_lost_request()),
            ] {
                if is_holder { holders.insert(executor) } else { holders.remove(executor) }
            }
        }
        let is_exact = |outcome: &Outcome| !outcome.is_provisional && !outcome.has_lost_request();
        for outcome in intact.into_iter().filter(|outcome| outcome.slot < checkpoint_slot && is_exact(outcome)) {
            let row = Outcome { voters: ExecutorSet::EMPTY, ..outcome };
            let intent = self.get_intent_mut(row.key);
            // An export reports a period that the retention has reached.
            if row.slot < retention_watermark && intent.calls.iter().any(|call| call.request.flags.is_slot_bound) {
                continue;
            }
            intent.stored_tokens.extend(row.get_signature().and(row.details.token));
            let rows = &mut intent.exported_rows;
            if rows.iter().all(|(_, other)| *other != row) {
                rows.push((executor, row));
            }
        }
    }
}

impl World {
    /// Samples every active executor. One whose checkpoint is held has changed its rows since its last sample.
    pub(crate) fn sample_exports(&mut self) {
        for index in self.find_active_executors().iter() {
            let process = self.find_process(index).expect("an active executor is running");
            let (disk, state) = (process.copy_disk(), process.get_tracker().get_persistent_state().clone());
            let checkpoint_slot = process.get_state().checkpoint.slot;
            self.environment.history.record_export(index, &disk, checkpoint_slot, &state);
        }
    }

    /// Removes the synced outcome of `key` from the store of the running executor `target`, and leaves no sign of it.
    pub fn lose_outcome(&mut self, target: ExecutorIndex, key: IntentKey) {
        let store = &mut self.find_process(target).expect("target is running").get_disk().store;
        store.damage_record(key);
        store.damaged.retain(|&index, _| store.outcomes[index].key != key);
    }
}

pub(crate) fn check_exports(history: &History, key: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let IntentHistory { certificate_holders, lost_request_holders, .. } = intent;
    if !lost_request_holders.is_empty() && !certificate_holders.is_empty() {
        return Err(format!(
            "executors={lost_request_holders:?} lack the request of executors={certificate_holders:?}"
        ));
    }
    // No export shows the charge, which each executor computes under its own document while those can differ.
    let pins = intent.calls.iter().map(|call| call.request.pinned_slot);
    let may_differ =
        pins.min().is_some_and(|slot| history.ledger.get_time_ms(slot) / 1000 < history.first_exact_period_s);
    let to_exported = |(_, row): &(_, Outcome)| {
        let mut row = row.clone();
        row.details.charge.take_if(|_| may_differ);
        row
    };
    if let [first, others @ ..] = intent.exported_rows.as_slice()
        && let Some(second) = others.iter().find(|other| to_exported(other) != to_exported(first))
    {
        return Err(format!("exported rows differ: {first:?} and {second:?}"));
    }
    // A document decides only whether a cap applies, and in which period.
    let charges = intent.exported_rows.iter().filter_map(|(_, row)| row.details.charge.as_ref());
    let amounts = BTreeSet::from_iter(charges.filter(|charge| !charge.is_empty()).map(|charge| &charge.amounts));
    if amounts.len() > 1 {
        return Err(format!("the stored charges have different amounts={amounts:?}"));
    }
    if let Some((_, row)) = intent.exported_rows.first()
        && row.get_block_time() != history.ledger.get_block_time(row.slot)
    {
        return Err(format!("time_ms is not the timestamp of the block: {row:?}"));
    }
    let is_slot_bound = intent.calls.iter().any(|call| call.request.flags.is_slot_bound);
    let is_missing = |sample: &&ExportSample| {
        let is_landing_due = history.iter_landings(key).any(|landing| {
            landing.slot < sample.checkpoint_slot && (!is_slot_bound || landing.slot >= sample.retention_watermark)
        });
        let is_refusal_due = intent.stored_refusals.iter().any(|refusal| {
            let is_doubtful = sample.doubtful_slots.as_ref().is_some_and(|slots| slots.contains(&refusal.slot));
            let is_retained = !refusal.is_slot_bound || refusal.slot >= sample.retention_watermark && !is_doubtful;
            refusal.slot < sample.checkpoint_slot && is_retained
        });
        (is_landing_due || is_refusal_due) && !sample.keys.contains(&key)
    };
    match history.export_samples.iter().find(is_missing) {
        Some(ExportSample { executor, checkpoint_slot, .. }) => {
            Err(format!("executor={executor} exports no row before checkpoint_slot={checkpoint_slot}"))
        }
        None => Ok(()),
    }
}
