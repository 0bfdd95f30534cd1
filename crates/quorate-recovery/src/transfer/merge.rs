//! Stores the outcomes that a transfer has brought.

use std::borrow::Cow;
use std::io;

use quorate_types::{ExecutorIndex, IntentKey, Outcome};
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
    let damaged = Vec::from_iter(replicas.extract_if(..if has_damage { replicas.len() } else { 0 }, |replica| {
        driver.is_quarantined(replica.key) || state.has_inherited_hash(|| H::Driver::hash_key(replica.key))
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

/// The shards wait for their look-ups of these keys, so the outcomes bypass them.
async fn repair_outcomes(host: &impl Host, mut outcomes: Vec<Outcome>) -> io::Result<()> {
    restore_own_votes(host, &mut outcomes).await;
    host.get_driver().repair_outcomes(&outcomes, &[]).await;
    host.get_driver().sync_store().await;
    host.get_recovery_state().repaired_keys.lock().extend(iter_provisional_keys(&outcomes));
    // The store may already have a provisional outcome for an inherited hash, which the repair leaves as it is.
    complete_outcomes(host, outcomes).await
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
