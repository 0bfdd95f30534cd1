//! Stores the outcomes that a transfer has brought.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io;

use quorate_types::{ExecutorIndex, IntentKey, Outcome, Slot};
use quorate_wire::{Clock, Store, StoreRepair};

use crate::Host;
use crate::own_votes::restore_own_votes;

/// The shards take outcomes when their builds leave time. They get this many intervals for each call.
const POLL_COUNT: usize = 100;
const POLL_INTERVAL_US: u64 = 10_000;

/// Merges `replicas`, which `sender` has supplied, into the store. Each replaces a damaged record, is added, or completes a
/// provisional landing. Returns how many were added. After an error, some may be missing.
pub async fn merge_outcomes<H: Host>(host: &H, sender: ExecutorIndex, mut replicas: Vec<Outcome>) -> io::Result<usize> {
    let (driver, state) = (host.get_driver(), host.get_recovery_state());
    state.add_logged_requests(&mut replicas);
    let has_damage = state.count_inherited_hashes() > 0 || !driver.list_damaged_hashes(1).is_empty();
    // A read may be the first to find the damage of a record, whose own vote a provisional replica would lack.
    let mut unreadable_keys = BTreeSet::new();
    for key in Vec::from_iter(iter_provisional_keys(&replicas)) {
        unreadable_keys.extend(driver.read_outcome(key).await.is_err().then_some(key));
    }
    let checked_count = if has_damage || !unreadable_keys.is_empty() { replicas.len() } else { 0 };
    let damaged = Vec::from_iter(replicas.extract_if(..checked_count, |replica| {
        unreadable_keys.contains(&replica.key) || is_quarantined(host, replica.key)
    }));
    if !damaged.is_empty() {
        repair_outcomes(host, damaged).await?;
    }
    let added_count = add_outcomes(host, sender, &replicas).await?;
    if added_count < replicas.len() {
        complete_outcomes(host, replicas).await?;
    }
    Ok(added_count)
}

/// Returns whether a damaged record or an inherited hash may stand for the outcome of `key`.
pub(crate) fn is_quarantined<H: Host>(host: &H, key: IntentKey) -> bool {
    host.get_driver().is_quarantined(key) || host.get_recovery_state().has_inherited_hash(|| H::Driver::hash_key(key))
}

/// Durably stores `replicas`, whose hashes are quarantined. The shards' look-ups of such keys wait, so the replicas bypass them.
pub(crate) async fn repair_outcomes(host: &impl Host, replicas: Vec<Outcome>) -> io::Result<()> {
    let (driver, mut missing) = (host.get_driver(), replicas.clone());
    retain_unknown_outcomes(driver, &mut missing).await;
    restore_own_votes(host, &mut missing).await;
    let provisional_keys = Vec::from_iter(iter_provisional_keys(&missing));
    let (checkpoint, watermark) = (host.get_checkpoint(), host.get_view().retention_watermark);
    let (restored, others): (Vec<_>, Vec<_>) =
        missing.into_iter().partition(|outcome| is_known_to_be_stored(outcome, checkpoint.slot, watermark));
    if !restored.is_empty() {
        driver.repair_outcomes(&restored).await;
    }
    if !others.is_empty() {
        // A shard may have found a key absent before the quarantine began. Nothing else would tell it of a stored landing.
        host.deliver_outcomes(others.clone()).await;
        driver.import_outcomes(&others).await;
    }
    driver.sync_store().await;
    host.get_recovery_state().repaired_keys.lock().extend(provisional_keys);
    // The store may have had a provisional outcome, which the repair leaves as it is.
    complete_outcomes(host, replicas).await
}

/// Returns whether a store with `checkpoint_slot` and `retention_watermark` must have a record of `outcome`. Only then is a
/// damaged record known to be that one, and not that of another key with its hash.
fn is_known_to_be_stored(outcome: &Outcome, checkpoint_slot: Slot, retention_watermark: Slot) -> bool {
    // A landing without its request does not show whether its id is slot-bound.
    let has_known_kind = outcome.action_hash.is_some() || outcome.get_signature().is_none();
    let is_retained =
        outcome.is_retained(retention_watermark) && (has_known_kind || outcome.slot >= retention_watermark);
    outcome.slot < checkpoint_slot && is_retained
}

/// Adds those of `replicas` whose keys are unknown, and returns their number.
async fn add_outcomes(host: &impl Host, sender: ExecutorIndex, replicas: &[Outcome]) -> io::Result<usize> {
    let (driver, state) = (host.get_driver(), host.get_recovery_state());
    if let Some(_import_guard) = state.lock_imports().await {
        let provisional_keys = Vec::from_iter(iter_provisional_keys(replicas));
        if !provisional_keys.is_empty() {
            let unknown_keys = driver.list_unknown_keys(provisional_keys).await;
            state.provisional_keys.lock().extend(unknown_keys);
        }
        return Ok(import_outcomes(host, replicas, |_| true).await);
    }
    // No shard adds an outcome of the gap, because its look-up finds that first.
    let gap_end_slot = state.gap.get_open_end().map_or(0, |end| end.slot);
    let imported_count = import_outcomes(host, replicas, |outcome| outcome.slot < gap_end_slot).await;
    // The shards may hold these intents.
    let mut outcomes = Vec::from_iter(replicas.iter().filter(|outcome| outcome.slot >= gap_end_slot).cloned());
    retain_unknown_outcomes(driver, &mut outcomes).await;
    let count = imported_count + outcomes.len();
    host.pass_outcomes(sender, outcomes.clone());
    for _ in 0..POLL_COUNT {
        let retention_watermark = host.get_view().retention_watermark;
        outcomes.retain(|outcome| outcome.is_retained(retention_watermark));
        retain_unknown_outcomes(driver, &mut outcomes).await;
        if outcomes.is_empty() {
            return Ok(count);
        }
        driver.sleep(POLL_INTERVAL_US).await;
    }
    Err(io::Error::other(format!("the shards had no time for missing_count={} outcomes", outcomes.len())))
}

/// Adds the selected ones of `replicas` without the shards, and returns the number of the new ones.
async fn import_outcomes(host: &impl Host, replicas: &[Outcome], is_selected: impl Fn(&Outcome) -> bool) -> usize {
    // An outcome that this store has dropped would otherwise appear in its stream a second time.
    let retention_watermark = host.get_own_retention_watermark();
    let is_imported = |outcome: &&Outcome| is_selected(outcome) && outcome.is_retained(retention_watermark);
    let outcomes = match replicas.iter().all(|outcome| is_imported(&outcome)) {
        true => Cow::Borrowed(replicas),
        false => replicas.iter().filter(is_imported).cloned().collect(),
    };
    if outcomes.is_empty() { 0 } else { host.get_driver().import_outcomes(&outcomes).await }
}

async fn retain_unknown_outcomes(driver: &impl Store, outcomes: &mut Vec<Outcome>) {
    let unknown_keys = driver.list_unknown_keys(outcomes.iter().map(|outcome| outcome.key).collect()).await;
    let mut unknown_keys = unknown_keys.into_iter().peekable();
    outcomes.retain(|outcome| unknown_keys.next_if_eq(&outcome.key).is_some());
}

/// Only a provisional outcome changes, so that the replicas of one that is final cost no write.
async fn complete_outcomes(host: &impl Host, replicas: Vec<Outcome>) -> io::Result<()> {
    let (driver, mut completed) = (host.get_driver(), Vec::new());
    for replica in replicas.into_iter().filter(|replica| replica.get_signature().is_some()) {
        if let Ok(Some(mut stored)) = driver.read_outcome(replica.key).await
            && stored.is_provisional
            && stored.merge(&replica)
        {
            completed.push(stored);
        }
    }
    for _ in 0..POLL_COUNT {
        if completed.is_empty() || driver.complete_outcomes(&completed).await {
            let mut provisional_keys = host.get_recovery_state().provisional_keys.lock();
            let final_outcomes = completed.iter().filter(|outcome| !outcome.is_provisional);
            final_outcomes.for_each(|outcome| _ = provisional_keys.remove(&outcome.key));
            return Ok(());
        }
        driver.sleep(POLL_INTERVAL_US).await;
    }
    Err(io::Error::other(format!("the index has delayed outcome_count={} completions", completed.len())))
}

fn iter_provisional_keys(outcomes: &[Outcome]) -> impl Iterator<Item = IntentKey> {
    outcomes.iter().filter(|outcome| outcome.is_provisional).map(|outcome| outcome.key)
}
