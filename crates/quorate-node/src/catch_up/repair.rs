//! Both ends of the repair of damaged outcomes. A damaged record is known only by the hash of its key.
//!
//! Until the repair, the shard's look-up of such a key stays unanswered, so the executor neither votes on it nor denies
//! it. Any peer's copy replaces the record. The record is dropped if a quorum of active peers has neither the outcome
//! nor an unfinished intent: a quorum had records of every outcome, so the retention has then removed it.
//!
//! A recovering peer may be waiting for this executor as a source. Its disk may be stale, so it counts toward that quorum
//! only if every peer has replied, which proves that no disk has an intact copy.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, Outcome, Slot};
use quorate_wire::{CatchUpFrame, Damaged, InheritedDamage};

use super::details::DetailSources;
use crate::{Driver, Node, ShardInput};

const REPAIR_INTERVAL_US: u64 = 100_000;

/// What one peer has of the requested hashes.
struct PeerCopies {
    /// The outcomes that this executor cannot read.
    outcomes: Vec<Outcome>,
    /// The hashes for which the peer has nothing else that this executor lacks.
    complete_hashes: Vec<u64>,
    is_active: bool,
    retention_watermark: Slot,
}

impl<D: Driver> Node<D> {
    /// Passes the result of a deferred look-up to the shard. The look-up of a damaged outcome is repeated later.
    pub fn complete_lookup(&self, key: IntentKey, stored: Result<Option<Outcome>, Damaged>) {
        let Ok(stored) = stored else { return self.blocked_lookups.lock().push(key) };
        let shard_index = key.to_prefix().to_shard_index(self.settings.shard_count);
        self.driver.send_to_shard(shard_index, &mut vec![ShardInput::Lookup { key, stored: stored.map(Box::new) }]);
    }

    /// Reads the outcome of `key`, and waits for its repair if it is damaged.
    pub(crate) async fn read_repaired_outcome(&self, key: IntentKey) -> Option<Outcome> {
        loop {
            match self.driver.read_outcome(key).await {
                Ok(stored) => return stored,
                Err(Damaged) => self.driver.sleep(REPAIR_INTERVAL_US).await,
            }
        }
    }

    /// Runs for the life of the executor, also during its recovery. `connect` opens a stream to a peer.
    pub async fn run_repairs<S: CatchUpStream>(&self, connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>) -> ! {
        let (mut first_index, mut inherited_cursor) = (0, None);
        let mut logged_outcomes = self.list_damaged_logged_outcomes().await;
        loop {
            self.driver.sleep(REPAIR_INTERVAL_US).await;
            let logged =
                Vec::from_iter(logged_outcomes.extract_if(.., |outcome| self.driver.is_quarantined(outcome.key)));
            if !logged.is_empty() {
                self.driver.repair_outcomes(&logged, &[]).await;
            }
            // Each round continues after the records that the previous one could not resolve.
            let mut hashes = self.driver.list_damaged_hashes(first_index + self.settings.repair_batch_size);
            hashes.drain(..first_index.min(hashes.len()));
            let is_last_round = hashes.len() < self.settings.repair_batch_size;
            if is_last_round {
                let inherited = self.list_inherited_hashes(&mut inherited_cursor, self.settings.repair_batch_size);
                hashes.extend(self.resolve_stored_damage(inherited).await);
            }
            let unresolved_count = self.repair_outcomes(&connect, hashes).await;
            first_index = if is_last_round { 0 } else { first_index + unresolved_count };
            let keys = std::mem::take(&mut *self.blocked_lookups.lock());
            for key in keys {
                let is_quarantined = self.driver.is_quarantined(key) || self.has_inherited_damage(key);
                self.complete_lookup(
                    key,
                    if is_quarantined { Err(Damaged) } else { self.driver.read_outcome(key).await },
                );
            }
        }
    }

    /// Returns the replayed outcomes whose records in the store are damaged. The store quarantines those shortly.
    async fn list_damaged_logged_outcomes(&self) -> Vec<Outcome> {
        let (logged_outcomes, mut damaged) = (std::mem::take(&mut *self.logged_outcomes.lock()), Vec::new());
        for outcome in logged_outcomes {
            if self.driver.read_outcome(outcome.key).await.is_err() {
                damaged.push(outcome);
            }
        }
        damaged
    }

    /// Returns how many of `hashes` remain damaged.
    async fn repair_outcomes<S: CatchUpStream>(
        &self,
        connect: &impl AsyncFn(ExecutorIndex) -> io::Result<S>,
        mut hashes: Vec<u64>,
    ) -> usize {
        let (cluster, inactive) = (&self.cluster, self.get_view().inactive);
        let (mut absent_at, mut retention_watermark) = (BTreeMap::<u64, ExecutorSet>::new(), 0);
        let (mut replied, mut active) = (ExecutorSet::EMPTY, ExecutorSet::EMPTY);
        for peer in cluster.iter_nearest_peers(cluster.peers - inactive).chain(inactive.iter()) {
            if hashes.is_empty() {
                return 0;
            }
            let fetch = async { self.fetch_copies(connect(peer).await?, hashes.clone()).await };
            let Ok(mut copies) = fetch.await else { continue };
            let mut details = DetailSources::new(connect);
            for outcomes in copies.outcomes.chunks_mut(CatchUpFrame::MAX_ITEM_COUNT) {
                details.complete_outcomes(self, peer, outcomes).await;
            }
            self.import_inherited_outcomes(&copies.outcomes).await;
            self.driver.repair_outcomes(&copies.outcomes, &[]).await;
            let repaired_hashes = BTreeSet::from_iter(copies.outcomes.iter().map(|outcome| D::hash_key(outcome.key)));
            hashes.retain(|hash| !repaired_hashes.contains(hash));
            copies.complete_hashes.into_iter().for_each(|hash| absent_at.entry(hash).or_default().insert(peer));
            replied.insert(peer);
            if copies.is_active {
                active.insert(peer);
            }
            retention_watermark = retention_watermark.max(copies.retention_watermark);
        }
        let unrepaired_count = hashes.len();
        let trusted = if replied == cluster.peers { replied } else { active };
        hashes.retain(|hash| {
            absent_at.get(hash).is_some_and(|&peers| (peers & trusted).len() >= cluster.get_quorum_size())
        });
        let damaged_count = unrepaired_count - hashes.len();
        if !hashes.is_empty() {
            self.store_progress(None, retention_watermark).await;
            self.driver.repair_outcomes(&[], &hashes).await;
            self.resolve_inherited_damage(hashes).await;
        }
        damaged_count
    }

    async fn fetch_copies(&self, mut stream: impl CatchUpStream, hashes: Vec<u64>) -> io::Result<PeerCopies> {
        stream.send_frame(CatchUpFrame::RepairRequest(hashes)).await?;
        let mut outcomes = Vec::new();
        loop {
            match stream.receive_frame().await? {
                CatchUpFrame::Outcomes(copies) => {
                    for outcome in copies {
                        // Another key can have the same hash.
                        if !matches!(self.driver.read_outcome(outcome.key).await, Ok(Some(_))) {
                            outcomes.push(outcome);
                        }
                    }
                }
                CatchUpFrame::RepairReply { complete_hashes, is_active, retention_watermark } => {
                    return Ok(PeerCopies { outcomes, complete_hashes, is_active, retention_watermark });
                }
                _ => return Err(io::Error::other("unexpected frame in a repair")),
            }
        }
    }

    /// Sends the intact outcomes whose keys have one of `hashes`.
    pub(super) async fn serve_repair(&self, stream: &mut impl CatchUpStream, hashes: Vec<u64>) -> io::Result<()> {
        let is_ready = self.is_ready();
        // A disk that inherited a hash while it was complete counts as a recovering one does. Any other is no witness.
        let find_inherited = |hash: &u64| Some((*hash, *self.inherited_damage.read().get(hash)?));
        let inherited = InheritedDamage::from_iter(hashes.iter().filter_map(find_inherited));
        let is_active = is_ready && !inherited.values().any(|&was_complete| was_complete);
        let is_source = self.create_reply().await.is_ok_and(|reply| reply.phase.has_data());
        // An intent that finishes meanwhile is in this list, among the outcomes, or both.
        let mut unfinished = self.query_shards(ShardInput::ListUnfinished).await.concat();
        // A recovering executor keeps the intents that are past the retention until its activation.
        let retention_watermark = self.get_view().retention_watermark;
        unfinished.retain(|intent| intent.terms.kind.get_bound_slot().is_none_or(|slot| slot >= retention_watermark));
        let unfinished: BTreeSet<u64> = unfinished.iter().map(|intent| D::hash_key(intent.terms.key)).collect();
        let mut complete_hashes = Vec::new();
        for chunk in hashes.chunks(CatchUpFrame::MAX_ITEM_COUNT) {
            let mut outcomes = Vec::new();
            for &hash in chunk {
                let Ok(found) = self.driver.read_by_hash(hash).await else { continue };
                outcomes.extend(found);
                if is_source && !unfinished.contains(&hash) && inherited.get(&hash) != Some(&false) {
                    complete_hashes.push(hash);
                }
            }
            stream.send_frame(CatchUpFrame::Outcomes(outcomes)).await?;
        }
        let retention_watermark = self.get_view().retention_watermark;
        stream.send_frame(CatchUpFrame::RepairReply { complete_hashes, is_active, retention_watermark }).await
    }
}
