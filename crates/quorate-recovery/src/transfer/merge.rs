//! Stores the outcomes that a transfer has brought.

use std::io;

use quorate_types::{ExecutorIndex, IntentKey, Outcome};
use quorate_wire::{Clock, RequestSummary, Store, StoreRepair};

use crate::Host;

/// The shards take outcomes when their builds leave time. They get this many intervals for each call.
const POLL_COUNT: usize = 100;
const POLL_INTERVAL_US: u64 = 10_000;

/// Merges `replicas`, which `sender` has supplied, into the store. Each replaces a damaged record, is added, or completes a
/// provisional landing. Returns how many were added. After an error, some may be missing.
pub async fn merge_outcomes<H: Host>(host: &H, sender: ExecutorIndex, mut replicas: Vec<Outcome>) -> io::Result<usize> {
    let (driver, state) = (host.get_driver(), host.get_recovery_state());
    state.logged_requests.lock().complete_outcomes(&mut replicas);
    let has_damage = state.count_inherited_hashes() > 0 || !driver.list_damaged_hashes(1).is_empty();
    let damaged = Vec::from_iter(replicas.extract_if(..if has_damage { replicas.len() } else { 0 }, |replica| {
        driver.is_quarantined(replica.key) || state.has_inherited_hash(|| H::Driver::hash_key(replica.key))
    }));
    if !damaged.is_empty() {
        repair_outcomes(host, damaged).await;
    }
    let unknown_keys = driver.list_unknown_keys(replicas.iter().map(|replica| replica.key).collect()).await;
    let mut unknown_keys = unknown_keys.into_iter().peekable();
    let known = Vec::from_iter(replicas.extract_if(.., |replica| unknown_keys.next_if_eq(&replica.key).is_none()));
    let added_count = add_outcomes(host, sender, replicas).await?;
    complete_outcomes(host, known).await.map(|()| added_count)
}

/// The shards wait for their look-ups of these keys, so the outcomes bypass them.
async fn repair_outcomes(host: &impl Host, mut outcomes: Vec<Outcome>) {
    if outcomes.iter().any(|outcome| outcome.is_provisional) {
        // This executor may be a voter.
        let mut intents = host.list_unfinished_intents().await;
        intents.sort_unstable_by_key(|intent| intent.terms.key);
        for outcome in &mut outcomes {
            if let Ok(index) = intents.binary_search_by_key(&outcome.key, |intent| intent.terms.key) {
                RequestSummary::complete_outcome(&intents[index].requests, outcome);
            }
        }
    }
    host.get_driver().repair_outcomes(&outcomes, &[]).await;
    host.get_driver().sync_store().await;
    host.get_recovery_state().repaired_keys.lock().extend(iter_provisional_keys(&outcomes));
}

async fn add_outcomes(host: &impl Host, sender: ExecutorIndex, mut outcomes: Vec<Outcome>) -> io::Result<usize> {
    let (driver, state) = (host.get_driver(), host.get_recovery_state());
    if let Some(_import_guard) = state.lock_imports().await {
        // An outcome that this store has dropped would otherwise appear in its stream a second time.
        let retention_watermark = host.get_own_retention_watermark();
        outcomes.retain(|outcome| outcome.is_retained(retention_watermark));
        state.provisional_keys.lock().extend(iter_provisional_keys(&outcomes));
        return Ok(driver.import_outcomes(&outcomes).await);
    }
    let count = outcomes.len();
    // No shard adds an outcome of the gap, because its look-up finds that first.
    if let Some(end) = state.gap.get_open_end() {
        let (mut earlier, retention_watermark) = (std::mem::take(&mut outcomes), host.get_own_retention_watermark());
        outcomes.extend(earlier.extract_if(.., |outcome| outcome.slot >= end.slot));
        earlier.retain(|outcome| outcome.is_retained(retention_watermark));
        driver.import_outcomes(&earlier).await;
    }
    // The shards may hold these intents.
    host.pass_outcomes(sender, outcomes.clone());
    for _ in 0..POLL_COUNT {
        let retention_watermark = host.get_view().retention_watermark;
        outcomes.retain(|outcome| outcome.is_retained(retention_watermark));
        let unknown_keys = driver.list_unknown_keys(outcomes.iter().map(|outcome| outcome.key).collect()).await;
        let mut unknown_keys = unknown_keys.into_iter().peekable();
        outcomes.retain(|outcome| unknown_keys.next_if_eq(&outcome.key).is_some());
        if outcomes.is_empty() {
            return Ok(count);
        }
        driver.sleep(POLL_INTERVAL_US).await;
    }
    Err(io::Error::other(format!("the shards had no time for missing_count={} outcomes", outcomes.len())))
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
