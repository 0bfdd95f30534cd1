//! Both ends of the repair of damaged outcomes. A damaged record is known only by the hash of its key.
//!
//! Until the repair, the shard's look-up of such a key stays unanswered, so the executor neither votes on it nor denies
//! it. Any peer's copy replaces the record. The record is dropped if a quorum of active peers has neither the outcome
//! nor an unfinished intent: a quorum had records of every outcome, so the retention has then removed it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::CatchUpStream;
use crate::node::{Damaged, Driver, Node, ShardInput};
use crate::wire::CatchUpFrame;
use crate::{ExecutorIndex, IntentKey, Outcome, Slot};

const REPAIR_INTERVAL_US: u64 = 100_000;
/// The most damaged records in one request.
const MAX_HASH_COUNT: usize = 65_536;

/// What one peer has of the requested hashes.
#[derive(Default)]
struct PeerCopies {
    /// The outcomes that this executor cannot read.
    outcomes: Vec<Outcome>,
    /// The hashes for which the peer certainly has nothing that this executor lacks.
    absent_hashes: BTreeSet<u64>,
    retention_floor: Slot,
}

impl<D: Driver> Node<D> {
    /// Passes the result of a deferred look-up to the shard. The look-up of a damaged outcome is repeated later.
    pub fn complete_lookup(&self, key: IntentKey, stored: Result<Option<Outcome>, Damaged>) {
        let Ok(stored) = stored else { return self.blocked_lookups.lock().push(key) };
        let shard_index = key.to_prefix().to_shard_index(self.settings.shard_count);
        self.driver.send_to_shard(shard_index, &mut vec![ShardInput::Lookup { key, stored: stored.map(Box::new) }]);
    }

    /// Reads the outcome of `key`, and waits for its repair if it is damaged.
    pub(in crate::node) async fn read_repaired_outcome(&self, key: IntentKey) -> Option<Outcome> {
        loop {
            match self.driver.read_outcome(key).await {
                Ok(stored) => return stored,
                Err(Damaged) => self.driver.sleep(REPAIR_INTERVAL_US).await,
            }
        }
    }

    /// Runs for the life of the executor, also during its recovery. `connect` opens a stream to a peer.
    pub async fn run_repairs<S: CatchUpStream>(&self, connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>) -> ! {
        loop {
            self.driver.sleep(REPAIR_INTERVAL_US).await;
            self.repair_outcomes(&connect).await;
            let keys = std::mem::take(&mut *self.blocked_lookups.lock());
            for key in keys {
                let is_quarantined = self.driver.is_quarantined(key);
                self.complete_lookup(
                    key,
                    if is_quarantined { Err(Damaged) } else { self.driver.read_outcome(key).await },
                );
            }
        }
    }

    async fn repair_outcomes<S: CatchUpStream>(&self, connect: &impl AsyncFn(ExecutorIndex) -> io::Result<S>) {
        let (cluster, inactive) = (&self.cluster, self.get_view().inactive);
        let (mut absent_counts, mut retention_floor) = (BTreeMap::<u64, usize>::new(), 0);
        for peer in cluster.iter_nearest_peers(cluster.peers - inactive).chain(inactive.iter()) {
            let hashes = self.driver.list_damaged_hashes(MAX_HASH_COUNT);
            if hashes.is_empty() {
                return;
            }
            let Ok(copies) = async { self.fetch_copies(connect(peer).await?, hashes).await }.await else { continue };
            self.driver.repair_outcomes(&copies.outcomes, &[]).await;
            copies.absent_hashes.into_iter().for_each(|hash| *absent_counts.entry(hash).or_default() += 1);
            retention_floor = retention_floor.max(copies.retention_floor);
        }
        absent_counts.retain(|_, count| *count >= cluster.get_quorum_size());
        if !absent_counts.is_empty() {
            self.store_progress(0, retention_floor).await;
            self.driver.repair_outcomes(&[], &Vec::from_iter(absent_counts.into_keys())).await;
        }
    }

    async fn fetch_copies(&self, mut stream: impl CatchUpStream, hashes: Vec<u64>) -> io::Result<PeerCopies> {
        stream.send_frame(CatchUpFrame::RepairRequest(hashes)).await?;
        let mut copies = PeerCopies::default();
        loop {
            match stream.receive_frame().await? {
                CatchUpFrame::Outcomes(outcomes) => {
                    for outcome in outcomes {
                        // Another key can have the same hash.
                        if !matches!(self.driver.read_outcome(outcome.key).await, Ok(Some(_))) {
                            copies.outcomes.push(outcome);
                        }
                    }
                }
                CatchUpFrame::RepairReply { complete_hashes, retention_floor } => {
                    copies.absent_hashes.extend(complete_hashes);
                    copies
                        .outcomes
                        .iter()
                        .for_each(|outcome| _ = copies.absent_hashes.remove(&D::hash_key(outcome.key)));
                    return Ok(PeerCopies { retention_floor, ..copies });
                }
                _ => return Err(io::Error::other("unexpected frame in a repair")),
            }
        }
    }

    /// Sends the intact outcomes whose keys have one of `hashes`.
    pub(super) async fn serve_repair(&self, stream: &mut impl CatchUpStream, hashes: Vec<u64>) -> io::Result<()> {
        let is_active = self.is_ready();
        // An intent that finishes meanwhile is in this list, among the outcomes, or both.
        let unfinished = self.ask_shards(ShardInput::ListUnfinished).await.concat();
        let unfinished: BTreeSet<u64> = unfinished.iter().map(|intent| D::hash_key(intent.terms.key)).collect();
        let mut complete_hashes = Vec::new();
        for chunk in hashes.chunks(CatchUpFrame::MAX_ITEM_COUNT) {
            let mut outcomes = Vec::new();
            for &hash in chunk {
                let Ok(found) = self.driver.read_by_hash(hash).await else { continue };
                outcomes.extend(found);
                if is_active && !unfinished.contains(&hash) {
                    complete_hashes.push(hash);
                }
            }
            stream.send_frame(CatchUpFrame::Outcomes(outcomes)).await?;
        }
        let retention_floor = self.get_view().retention_floor;
        stream.send_frame(CatchUpFrame::RepairReply { complete_hashes, retention_floor }).await
    }
}
