//! Repairs damaged outcomes. A damaged record is known only by the hash of its key, which other keys can have too.
//!
//! While a hash is quarantined, the shard's look-up of a key with that hash and without an intact record stays unanswered, so the
//! executor neither votes on it nor denies it. The repair stores every replica that the peers have of the hash. One that the
//! store must have had replaces the record. Any other is appended, and the record is dropped only on the
//! [evidence](crate::transfer::damage_evidence) that the store has every outcome that it may have been.
//!
//! A source sends the hash of a damaged record in place of its outcome. That may be the last reachable trace of a refusal,
//! so the requester *inherits* the hash, and treats it like a damaged record of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use quorate_types::{ExecutorIndex, HashRecords, IntentKey, Outcome};
use quorate_wire::{CatchUpFrame, Clock, Damaged, Selection, Store, StoreRepair};

use crate::transfer::damage_evidence::DamageEvidence;
use crate::transfer::{Transfer, TransferResult, is_quarantined, repair_outcomes};
use crate::{CatchUpStream, Host};

const REPAIR_INTERVAL_US: u64 = 100_000;
/// The damaged record may be another key's, so no peer need ever have the outcome that a reader waits for.
const REPAIR_TIMEOUT_US: u64 = 2_000_000;

/// Reads the outcome of `key`, and waits for its repair if it is damaged. The first wait sets `deadline_us` for all reads that
/// share it.
pub async fn read_repaired_outcome(
    driver: &(impl Clock + Store),
    key: IntentKey,
    deadline_us: &mut Option<u64>,
) -> Result<Option<Outcome>, Damaged> {
    loop {
        let stored = driver.read_outcome(key).await;
        if stored.is_ok() {
            return stored;
        }
        let now_us = driver.get_monotonic_us();
        if now_us >= *deadline_us.get_or_insert(now_us + REPAIR_TIMEOUT_US) {
            return stored;
        }
        driver.sleep(REPAIR_INTERVAL_US).await;
    }
}

/// Runs for the life of the executor, also during its start. One round has at most `batch_size` records, as many
/// inherited hashes, the records that calls need, and those that need a second round. `connect` opens a stream to a peer.
pub async fn run_repairs<H: Host, S: CatchUpStream>(
    host: &H,
    batch_size: usize,
    connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
) -> ! {
    let (driver, state) = (host.get_driver(), host.get_recovery_state());
    let (mut first_index, mut inherited_cursor, mut collections) = (0, None, Collections::new());
    loop {
        driver.sleep(REPAIR_INTERVAL_US).await;
        // Each round continues after the records that the previous one could not resolve.
        let mut page = driver.list_damaged_hashes(first_index + batch_size);
        page.drain(..first_index.min(page.len()));
        let is_last_round = page.len() < batch_size;
        let mut hashes = BTreeSet::from_iter(page.iter().copied());
        hashes.extend(list_inherited_hashes(host, &mut inherited_cursor, batch_size));
        hashes.extend(collections.keys());
        let requested = std::mem::take(&mut *state.requested_keys.lock());
        hashes.extend(requested.into_iter().filter(|&key| is_quarantined(host, key)).map(H::Driver::hash_key));
        let unresolved = repair_hashes(host, &connect, hashes, &mut collections).await;
        let unresolved_count = page.iter().filter(|hash| unresolved.contains(hash)).count();
        first_index = if is_last_round { 0 } else { first_index + unresolved_count };
        state.intact_keys.write().retain(|&key| is_quarantined(host, key));
        complete_blocked_lookups(host).await;
    }
}

/// Answers the shards' look-ups whose keys have an intact record, or are no longer quarantined.
async fn complete_blocked_lookups(host: &impl Host) {
    let (driver, state, mut results) = (host.get_driver(), host.get_recovery_state(), Vec::new());
    let keys = std::mem::take(&mut *state.blocked_lookups.lock());
    for key in keys {
        let was_quarantined = is_quarantined(host, key);
        let stored = match driver.read_outcome(key).await {
            Ok(None) if was_quarantined => Err(Damaged),
            stored => stored,
        };
        if stored.is_err() {
            state.request_repair(key);
        }
        results.push((key, stored));
    }
    // A shard tells its peers that it has synced what the store has.
    if results.iter().any(|(_, stored)| matches!(stored, Ok(Some(_)))) {
        driver.sync_store().await;
    }
    results.into_iter().for_each(|(key, stored)| host.complete_lookup(key, stored));
}

/// Returns the next `limit` hashes from `cursor` on, in ascending order. `cursor` is `None` after the last one.
fn list_inherited_hashes(host: &impl Host, cursor: &mut Option<u64>, limit: usize) -> Vec<u64> {
    let damage = host.get_recovery_state().inherited_damage.read();
    let mut hashes = damage.range(cursor.unwrap_or(0)..).map(|(&hash, _)| hash);
    let page = Vec::from_iter(hashes.by_ref().take(limit));
    *cursor = hashes.next();
    page
}

/// The hashes of which a round has collected every peer's replicas, each with the store's intact and damaged sequence numbers then.
type Collections = BTreeMap<u64, [Vec<u64>; 2]>;

/// The peers' replies of one round. They show nothing about a record or an inheritance that is newer than the round.
struct Round<'a, H> {
    host: &'a H,
    end_sequence: u64,
    inheritance_count: u64,
    evidence: DamageEvidence<'a>,
    /// The unresolved hashes, each with the keys of the peers' replicas.
    open_hashes: BTreeMap<u64, BTreeSet<IntentKey>>,
    /// Those of the previous round, and those that this one adds.
    previous_collections: Collections,
    collections: &'a mut Collections,
}

/// Asks one peer after the other, and returns those of `hashes` that remain quarantined.
async fn repair_hashes<H: Host, S: CatchUpStream>(
    host: &H,
    connect: &impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    hashes: BTreeSet<u64>,
    collections: &mut Collections,
) -> BTreeSet<u64> {
    if hashes.is_empty() {
        return hashes;
    }
    let (cluster, inactive) = (host.get_cluster(), host.get_view().inactive);
    let mut round = Round {
        host,
        end_sequence: host.get_driver().get_store_status().outcome_count,
        inheritance_count: host.get_recovery_state().damage_sources.lock().await.get_inheritance_count(),
        evidence: DamageEvidence::new(cluster, host.create_request().await.incarnations),
        previous_collections: std::mem::take(collections),
        collections,
        open_hashes: hashes.into_iter().map(|hash| (hash, BTreeSet::new())).collect(),
    };
    for peer in cluster.iter_nearest_peers(cluster.peers - inactive).chain(inactive.iter()) {
        if round.open_hashes.is_empty() {
            break;
        }
        let transfer = Transfer::new(host, peer, Selection::Hashes(round.open_hashes.keys().copied().collect()));
        let fetch = async { transfer.run(&mut connect(peer).await?, host.create_request().await).await };
        let Ok(TransferResult { reply, replicas, .. }) = fetch.await else { continue };
        for replica in &replicas {
            round.open_hashes.entry(H::Driver::hash_key(replica.key)).or_default().insert(replica.key);
        }
        if replicas.is_empty() || repair_outcomes(host, replicas).await.is_ok() {
            round.evidence.add_reply(peer, &reply);
            round.resolve_hashes().await;
        }
    }
    if round.evidence.is_empty() {
        round.resolve_hashes().await;
    }
    round.open_hashes.into_keys().collect()
}

impl<H: Host> Round<'_, H> {
    /// Returns whether this round and the previous one have collected every peer's replicas of `hash`, with the same `records`.
    fn repeats_collection(&mut self, hash: u64, records: &HashRecords) -> bool {
        if !self.evidence.has_every_replica(hash, records) {
            return false;
        }
        let sequences =
            [records.intact.iter().map(|(sequence, _)| *sequence).collect(), records.damaged_sequences.clone()];
        let is_repeated = self.previous_collections.get(&hash) == Some(&sequences);
        self.collections.extend((!is_repeated).then_some((hash, sequences)));
        is_repeated
    }

    /// Ends the quarantine of each open hash of which the store now has every outcome.
    async fn resolve_hashes(&mut self) {
        let (driver, state) = (self.host.get_driver(), self.host.get_recovery_state());
        let (mut dropped_sequences, mut inherited_hashes) = (Vec::new(), Vec::new());
        for (hash, replica_keys) in std::mem::take(&mut self.open_hashes) {
            let records = driver.read_by_hash(hash).await;
            let is_inherited = state.has_inherited_hash(|| hash);
            if records.damaged_sequences.is_empty() && !is_inherited {
                continue;
            }
            let intact_keys = BTreeSet::from_iter(records.intact.iter().map(|(_, outcome)| outcome.key));
            let sources = state.damage_sources.lock().await.find_sources(hash, self.evidence.get_incarnations());
            // Further damage may have struck a replica since its peer's reply.
            let has_replicas = records.damaged_sequences.is_empty() || replica_keys.is_subset(&intact_keys);
            let is_complete = has_replicas && self.evidence.has_every_outcome(hash, &records, sources);
            let is_collected = has_replicas && !is_complete && self.repeats_collection(hash, &records);
            if is_complete || is_collected {
                dropped_sequences.extend(records.damaged_sequences.iter().filter(|&&each| each < self.end_sequence));
            }
            if is_complete || is_collected && !(is_inherited && self.evidence.lacks_peer_replica(hash)) {
                inherited_hashes.extend(is_inherited.then_some(hash));
            } else {
                state.intact_keys.write().extend(intact_keys);
                self.open_hashes.insert(hash, replica_keys);
            }
        }
        if dropped_sequences.is_empty() && inherited_hashes.is_empty() {
            return;
        }
        let outcome_count = driver.sync_store().await;
        // An outcome that no peer has sent is past that peer's retention.
        self.host.store_retention_watermark(self.evidence.get_retention_watermark()).await;
        driver.drop_damaged_records(&dropped_sequences).await;
        // The shards' look-ups wait while the tracker removes a chunk.
        for chunk in inherited_hashes.chunks(CatchUpFrame::MAX_ITEM_COUNT) {
            let mut sources = state.damage_sources.lock().await;
            let hashes = sources.remove_hashes(chunk, self.inheritance_count);
            self.host.resolve_damage(hashes, outcome_count).await;
        }
    }
}
