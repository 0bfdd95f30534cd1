//! The shards' look-ups while the store has a [gap](quorate_recovery::HistoryGap).
//!
//! A key that the store lacks goes to the router, which asks two peers. A peer whose checkpoint has reached the gap's end has
//! every outcome of the gap, so its reply equals a local read. One task does the reads of both sides.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use hashbrown::HashMap;
use parking_lot::Mutex;
use quorate_membership::MembershipTracker;
use quorate_types::{Backoff, ExecutorIndex, ExecutorSet, IntentKey, Outcome, Slot};
use quorate_wire::{Cluster, Condition, Damaged, GapMessage};

use crate::{Driver, Node, RouterInput, ShardBatches, ShardInput};

/// A query fits one datagram.
const MAX_QUERY_KEY_COUNT: usize = 64;
const MAX_REPLY_OUTCOME_COUNT: usize = 4;
/// Further queries count as lost.
const MAX_QUEUED_QUERY_COUNT: usize = 4_096;
const MAX_JOB_COUNT: usize = 256;
/// The first query goes to this many peers, so that one loss or crash costs no time.
const FIRST_RECEIVER_COUNT: usize = 2;
/// The time beyond a round trip after which a query goes to every peer.
const RETRY_BACKOFF: Backoff = Backoff::from_us(20_000, 1_000_000);
/// The delay that heartbeats report while no peer can reply.
const UNSERVED_DELAY_US: u64 = 1_000_000;

enum Job {
    /// A look-up that the store may answer.
    Read(IntentKey),
    /// A look-up that a peer has answered with this outcome.
    Import(Box<Outcome>),
    Serve {
        peer: ExecutorIndex,
        end_slot: Slot,
        keys: Vec<IntentKey>,
    },
}

pub(super) struct GapJobs {
    sender: UnboundedSender<Job>,
    receiver: Mutex<Option<UnboundedReceiver<Job>>>,
    query_count: AtomicUsize,
}

impl GapJobs {
    pub fn new() -> Self {
        let (sender, receiver) = unbounded();
        Self { sender, receiver: Mutex::new(Some(receiver)), query_count: AtomicUsize::new(0) }
    }

    fn push_job(&self, job: Job) {
        // The task ends only with the whole executor.
        _ = self.sender.unbounded_send(job);
    }
}

impl<D: Driver> Node<D> {
    /// Returns the slot before which the store may lack outcomes.
    pub fn get_gap_end_slot(&self) -> Option<Slot> {
        self.recovery.gap.get_open_end().map(|end| end.slot)
    }

    /// Starts a deferred look-up while the gap is open.
    pub(super) fn start_gap_lookup(&self, key: IntentKey) {
        if self.driver.may_have_outcome(key) {
            self.gap_jobs.push_job(Job::Read(key));
        } else {
            self.ask_peers(key);
        }
    }

    pub(super) fn ask_peers(&self, key: IntentKey) {
        self.driver.send_to_router(&mut vec![RouterInput::GapLookup(key)]);
    }

    /// Runs for the life of the executor.
    pub async fn run_gap_lookups(&self) {
        let receiver = self.gap_jobs.receiver.lock().take().expect("only one task runs the look-ups");
        let mut chunks = receiver.ready_chunks(MAX_JOB_COUNT);
        while let Some(jobs) = chunks.next().await {
            let mut unsynced = Vec::new();
            for job in jobs {
                match job {
                    Job::Read(key) => unsynced.extend(self.read_own_store(key).await),
                    Job::Import(outcome) => unsynced.push(*outcome),
                    Job::Serve { peer, end_slot, keys } => {
                        self.serve_query(peer, end_slot, keys).await;
                        self.gap_jobs.query_count.fetch_sub(1, Ordering::Relaxed);
                    }
                }
            }
            if !unsynced.is_empty() {
                self.recovery.add_logged_requests(&mut unsynced);
                // A shard tells its peers that it has synced what the store has.
                self.driver.import_outcomes(&unsynced).await;
                self.driver.sync_store().await;
                for outcome in unsynced {
                    self.complete_lookup(outcome.key, self.driver.read_outcome(outcome.key).await);
                }
            }
        }
    }

    /// Returns the outcome instead of passing it to the shard if the gap's copy may not have synced it.
    async fn read_own_store(&self, key: IntentKey) -> Option<Outcome> {
        let end_slot = self.get_gap_end_slot();
        let stored = if self.has_inherited_damage(key) { Err(Damaged) } else { self.driver.read_outcome(key).await };
        match (stored, end_slot) {
            (Ok(None), Some(_)) => self.ask_peers(key),
            (Ok(Some(outcome)), Some(end_slot)) if (self.get_checkpoint().slot..end_slot).contains(&outcome.slot) => {
                return Some(outcome);
            }
            (stored, _) => self.complete_lookup(key, stored),
        }
        None
    }

    /// Replies for the keys whose outcomes are not damaged here.
    async fn serve_query(&self, peer: ExecutorIndex, end_slot: Slot, mut keys: Vec<IntentKey>) {
        if self.get_checkpoint().slot < end_slot {
            return;
        }
        self.driver.prefetch_outcomes(keys.iter().copied());
        keys.retain(|&key| !self.has_inherited_damage(key));
        let candidates = Vec::from_iter(keys.extract_if(.., |key| self.driver.may_have_outcome(*key)));
        self.send_gap_reply(peer, end_slot, keys, Vec::new());
        for chunk in candidates.chunks(MAX_REPLY_OUTCOME_COUNT) {
            let (mut absent_keys, mut outcomes) = (Vec::new(), Vec::new());
            for &key in chunk {
                match self.driver.read_outcome(key).await {
                    Ok(Some(outcome)) if outcome.slot < end_slot => outcomes.push(outcome),
                    Ok(_) => absent_keys.push(key),
                    Err(Damaged) => {}
                }
            }
            self.send_gap_reply(peer, end_slot, absent_keys, outcomes);
        }
    }

    /// The watermark is read after the store, so it has passed every outcome that the store had dropped.
    fn send_gap_reply(&self, peer: ExecutorIndex, end_slot: Slot, absent_keys: Vec<IntentKey>, outcomes: Vec<Outcome>) {
        if !absent_keys.is_empty() || !outcomes.is_empty() {
            let retention_watermark = self.view.load().retention_watermark;
            let reply = GapMessage::Reply { end_slot, retention_watermark, absent_keys, outcomes };
            self.driver.send_to_router(&mut vec![RouterInput::GapReply(peer, Box::new(reply))]);
        }
    }
}

/// The router's part: the keys that wait for a peer.
#[derive(Default)]
pub(super) struct GapQueries {
    /// The shard expects one result for each of a key's look-ups.
    lookup_counts: HashMap<IntentKey, usize>,
    new_keys: Vec<IntentKey>,
    /// The keys of the earlier queries, by the time of their repetition and the number of those.
    sent_keys: BTreeMap<(u64, u32), Vec<IntentKey>>,
    /// The round trip to the nearest peer that can reply, while the gap is open.
    pub delay_us: u64,
}

impl GapQueries {
    pub fn add_lookup(&mut self, key: IntentKey) {
        let count = self.lookup_counts.entry(key).or_default();
        *count += 1;
        self.new_keys.extend((*count == 1).then_some(key));
    }

    /// The shards' view must have a reply's watermark before they get `batches`.
    pub fn handle_message<D: Driver>(
        &mut self,
        node: &Node<D>,
        sender: ExecutorIndex,
        message: GapMessage,
        batches: &mut ShardBatches<ShardInput<D::Waiter>>,
    ) {
        match message {
            GapMessage::Query { end_slot, keys } => {
                if node.gap_jobs.query_count.load(Ordering::Relaxed) < MAX_QUEUED_QUERY_COUNT {
                    node.gap_jobs.query_count.fetch_add(1, Ordering::Relaxed);
                    node.gap_jobs.push_job(Job::Serve { peer: sender, end_slot, keys });
                }
            }
            GapMessage::Reply { end_slot, absent_keys, outcomes, .. } if Some(end_slot) == node.get_gap_end_slot() => {
                for key in absent_keys {
                    self.take_lookups(key)
                        .for_each(|_| batches.push(key.to_prefix(), ShardInput::Lookup { key, stored: None }));
                }
                for outcome in outcomes {
                    self.take_lookups(outcome.key)
                        .for_each(|_| node.gap_jobs.push_job(Job::Import(outcome.clone().into())));
                }
            }
            GapMessage::Reply { .. } => {}
        }
    }

    fn take_lookups(&mut self, key: IntentKey) -> std::ops::Range<usize> {
        0..self.lookup_counts.remove(&key).unwrap_or(0)
    }

    /// Passes the queries that are due to `send_query`. Once the gap is filled, the store answers the remaining look-ups.
    pub fn send_queries<D: Driver>(
        &mut self,
        now_us: u64,
        node: &Node<D>,
        tracker: &MembershipTracker,
        mut send_query: impl FnMut(ExecutorSet, GapMessage),
    ) {
        let Some(end_slot) = node.get_gap_end_slot() else {
            if self.delay_us > 0 || !self.lookup_counts.is_empty() {
                for (key, count) in BTreeMap::from_iter(std::mem::take(self).lookup_counts) {
                    (0..count).for_each(|_| node.gap_jobs.push_job(Job::Read(key)));
                }
            }
            return;
        };
        let cluster = &*node.cluster;
        let nearest = Vec::from_iter(iter_repliers(cluster, tracker).take(FIRST_RECEIVER_COUNT));
        let round_trip_us = nearest.first().map(|&peer| 2 * cluster.get_delay_us(cluster.get_own_index(), peer));
        self.delay_us = round_trip_us.unwrap_or(UNSERVED_DELAY_US).max(1);
        let mut due = vec![(nearest.into_iter().collect(), 0, std::mem::take(&mut self.new_keys))];
        while let Some(entry) = self.sent_keys.first_entry().filter(|entry| entry.key().0 <= now_us) {
            let ((_, retry_count), mut keys) = entry.remove_entry();
            keys.retain(|key| self.lookup_counts.contains_key(key));
            due.push((cluster.peers, retry_count + 1, keys));
        }
        for (receivers, retry_count, keys) in due.into_iter().filter(|(_, _, keys)| !keys.is_empty()) {
            keys.chunks(MAX_QUERY_KEY_COUNT)
                .for_each(|keys| send_query(receivers, GapMessage::Query { end_slot, keys: keys.to_vec() }));
            let due_us = now_us + round_trip_us.unwrap_or(0) + RETRY_BACKOFF.compute_delay_us(retry_count);
            self.sent_keys.entry((due_us, retry_count)).or_default().extend(keys);
        }
    }
}

/// Returns the peers that should have the gap's outcomes, the nearest first, and the suspected ones last.
fn iter_repliers(cluster: &Cluster, tracker: &MembershipTracker) -> impl Iterator<Item = ExecutorIndex> {
    let view = tracker.get_view();
    let has_gap = |peer| tracker.get_peer_status(peer).heartbeat.health.conditions.contains(Condition::CopyingHistory);
    let peers = (cluster.peers - view.inactive).filter(|peer| !has_gap(peer));
    let preferred = (peers & view.synced_members) - view.suspected;
    cluster.iter_nearest_peers(preferred).chain(cluster.iter_nearest_peers(peers - preferred))
}
