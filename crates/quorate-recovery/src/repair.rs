//! Repairs damaged outcomes. A damaged record is known only by the hash of its key.
//!
//! Until the repair, the shard's look-up of such a key stays unanswered, so the executor neither votes on it nor denies
//! it. Any peer's replica replaces the record. The record is dropped if a quorum of active peers has neither the outcome
//! nor an unfinished intent: a quorum had records of every outcome, so the retention has then removed it.
//!
//! A recovering peer may be waiting for this executor as a source. Its disk may be stale, so it counts toward that quorum
//! only if every peer has replied, which proves that no disk has an intact replica.
//!
//! A source sends the hash of a damaged record in place of its outcome. That may be the last reachable trace of a refusal,
//! so the requester *inherits* the hash, and treats it like a damaged record of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, Outcome};
use quorate_wire::{CatchUpFrame, Clock, Damaged, Selection, Store, StoreRepair};

use crate::transfer::{Transfer, TransferResult, merge_outcomes};
use crate::{CatchUpStream, Host};

const REPAIR_INTERVAL_US: u64 = 100_000;

/// Reads the outcome of `key`, and waits for its repair if it is damaged.
pub async fn read_repaired_outcome(driver: &(impl Clock + Store), key: IntentKey) -> Option<Outcome> {
    loop {
        match driver.read_outcome(key).await {
            Ok(stored) => return stored,
            Err(Damaged) => driver.sleep(REPAIR_INTERVAL_US).await,
        }
    }
}

/// Runs for the life of the executor, also during its start. One round has at most `batch_size` records, as many
/// inherited hashes, and the records that calls need. `connect` opens a stream to a peer.
pub async fn run_repairs<H: Host, S: CatchUpStream>(
    host: &H,
    batch_size: usize,
    connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
) -> ! {
    let (driver, state) = (host.get_driver(), host.get_recovery_state());
    let (mut first_index, mut inherited_cursor) = (0, None);
    let mut logged_outcomes = list_damaged_logged_outcomes(host).await;
    let is_quarantined = |key| driver.is_quarantined(key) || state.has_inherited_hash(|| H::Driver::hash_key(key));
    loop {
        driver.sleep(REPAIR_INTERVAL_US).await;
        let logged = Vec::from_iter(logged_outcomes.extract_if(.., |outcome| driver.is_quarantined(outcome.key)));
        if !logged.is_empty() {
            // An error only leaves the record provisional, and the audit then completes it.
            _ = merge_outcomes(host, host.get_cluster().get_own_index(), logged).await;
        }
        // Each round continues after the records that the previous one could not resolve.
        let mut hashes = driver.list_damaged_hashes(first_index + batch_size);
        hashes.drain(..first_index.min(hashes.len()));
        let is_last_round = hashes.len() < batch_size;
        if is_last_round {
            let inherited = list_inherited_hashes(host, &mut inherited_cursor, batch_size);
            hashes.extend(resolve_stored_damage(host, inherited).await);
        }
        let page = BTreeSet::from_iter(hashes.iter().copied());
        let requested =
            std::mem::take(&mut *state.requested_keys.lock()).into_iter().filter(|&key| is_quarantined(key));
        hashes.extend(requested.map(H::Driver::hash_key).filter(|hash| !page.contains(hash)));
        let mut inherited = Vec::from_iter(hashes.iter().copied().filter(|&hash| state.has_inherited_hash(|| hash)));
        let unresolved = BTreeSet::from_iter(repair_outcomes(host, &connect, hashes).await);
        inherited.retain(|hash| !unresolved.contains(hash));
        resolve_stored_damage(host, inherited).await;
        let unresolved_count = unresolved.intersection(&page).count();
        first_index = if is_last_round { 0 } else { first_index + unresolved_count };
        let keys = std::mem::take(&mut *state.blocked_lookups.lock());
        for key in keys {
            if is_quarantined(key) {
                state.request_repair(key);
                host.complete_lookup(key, Err(Damaged));
            } else {
                host.complete_lookup(key, driver.read_outcome(key).await);
            }
        }
    }
}

/// Returns the replayed outcomes whose records in the store are damaged. The store quarantines those shortly.
async fn list_damaged_logged_outcomes(host: &impl Host) -> Vec<Outcome> {
    let logged_outcomes = std::mem::take(&mut *host.get_recovery_state().logged_outcomes.lock());
    let mut damaged = Vec::new();
    for outcome in logged_outcomes {
        if host.get_driver().read_outcome(outcome.key).await.is_err() {
            damaged.push(outcome);
        }
    }
    damaged
}

/// Returns the next `limit` hashes from `cursor` on, in ascending order. `cursor` is `None` after the last one.
fn list_inherited_hashes(host: &impl Host, cursor: &mut Option<u64>, limit: usize) -> Vec<u64> {
    let damage = host.get_recovery_state().inherited_damage.read();
    let mut hashes = damage.range(cursor.unwrap_or(0)..).map(|(&hash, _)| hash);
    let page = Vec::from_iter(hashes.by_ref().take(limit));
    *cursor = hashes.next();
    page
}

/// Ends the quarantine of those of the inherited `hashes` whose outcomes the store has by now. Returns the others.
async fn resolve_stored_damage(host: &impl Host, hashes: Vec<u64>) -> Vec<u64> {
    let (mut stored_hashes, mut absent_hashes) = (Vec::new(), Vec::new());
    for hash in hashes {
        // The store itself quarantines a record that is damaged here too.
        let is_absent = host.get_driver().read_by_hash(hash).await == Ok(Vec::new());
        if is_absent { &mut absent_hashes } else { &mut stored_hashes }.push(hash);
    }
    resolve_inherited_damage(host, stored_hashes).await;
    absent_hashes
}

/// Ends the quarantine of `hashes`, as far as they are inherited.
async fn resolve_inherited_damage(host: &impl Host, mut hashes: Vec<u64>) {
    hashes.retain(|&hash| host.get_recovery_state().has_inherited_hash(|| hash));
    if hashes.is_empty() {
        return;
    }
    let outcome_count = host.get_driver().sync_store().await;
    // The shards' look-ups wait while the tracker removes a chunk.
    for chunk in hashes.chunks(CatchUpFrame::MAX_ITEM_COUNT) {
        host.resolve_damage(chunk.to_vec(), outcome_count).await;
    }
}

/// Returns those of `hashes` that remain damaged.
async fn repair_outcomes<H: Host, S: CatchUpStream>(
    host: &H,
    connect: &impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    mut hashes: Vec<u64>,
) -> Vec<u64> {
    let (driver, cluster, inactive) = (host.get_driver(), host.get_cluster(), host.get_view().inactive);
    let (mut absent_at, mut retention_watermark) = (BTreeMap::<u64, ExecutorSet>::new(), 0);
    let (mut replied, mut witnesses) = (ExecutorSet::EMPTY, ExecutorSet::EMPTY);
    for peer in cluster.iter_nearest_peers(cluster.peers - inactive).chain(inactive.iter()) {
        if hashes.is_empty() {
            return hashes;
        }
        let transfer = Transfer::new(host, peer, Selection::Hashes(hashes.clone()));
        let fetch = async { transfer.run(&mut connect(peer).await?, host.create_request().await).await };
        let Ok(TransferResult { reply, replicas, .. }) = fetch.await else { continue };
        let (mut unreadable, mut repaired_hashes) = (Vec::new(), BTreeSet::new());
        for replica in replicas {
            let (hash, is_readable) =
                (H::Driver::hash_key(replica.key), matches!(driver.read_outcome(replica.key).await, Ok(Some(_))));
            // A readable replica is either of another key with the same hash, or a copy has repaired it during this round. The
            // peer must then not count as one that lacks it, or further damage would drop the record.
            if !is_readable || !driver.is_quarantined(replica.key) {
                repaired_hashes.insert(hash);
            }
            unreadable.extend((!is_readable).then_some(replica));
        }
        if merge_outcomes(host, peer, unreadable).await.is_err() {
            continue;
        }
        hashes.retain(|hash| !repaired_hashes.contains(hash));
        reply.settled_hashes.into_iter().for_each(|hash| absent_at.entry(hash).or_default().insert(peer));
        replied.insert(peer);
        if reply.is_witness {
            witnesses.insert(peer);
        }
        retention_watermark = retention_watermark.max(reply.status.retention_watermark);
    }
    let trusted = if replied == cluster.peers { replied } else { witnesses };
    let dropped_hashes = Vec::from_iter(hashes.extract_if(.., |hash| {
        absent_at.get(hash).is_some_and(|&peers| (peers & trusted).len() >= cluster.get_quorum_size())
    }));
    if !dropped_hashes.is_empty() {
        host.store_retention_watermark(retention_watermark).await;
        driver.repair_outcomes(&[], &dropped_hashes).await;
        resolve_inherited_damage(host, dropped_hashes).await;
    }
    hashes
}
