//! Asks the peers about each landing whose request this executor never saw, and raises the alarm if none voted for it.
//!
//! One executor's missing messages are no evidence, because any fault can cause them. But a voter's outcome has the
//! action's hash, and every quorum includes a voter. So a landing is foreign if a quorum holds it without that hash.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::executor::block_on;
use parking_lot::Mutex;
use quorate_ledger::Block;
use quorate_node::RouterInput;
use quorate_recovery::CatchUpStream;
use quorate_storage::PENDING_LANDINGS_FILE;
use quorate_storage::{DataDirectory, MAX_PENDING_LANDING_COUNT, StorageError, compute_index_hash};
use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, Outcome, Slot};
use quorate_wire::CatchUpFrame;

use super::Tasks;
use crate::alarms::AlarmCause;
use crate::clock::get_monotonic_us;

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
const MAX_ROUND_LANDING_COUNT: usize = 8192;
/// Only an executor that missed many requests has this many, and its peers then audit the same blocks.
const MAX_LANDING_COUNT: usize = 1 << 20;
const MAX_STORED_COUNT: usize = MAX_PENDING_LANDING_COUNT;
const STORE_INTERVAL: Duration = Duration::from_millis(50);
const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A voter's disk may have lost the hash, so a verdict waits this long for every active peer beyond the quorum.
const PEER_TIMEOUT_US: u64 = 30_000_000;

#[derive(Clone, Copy)]
struct UnknownLanding {
    key: IntentKey,
    slot: Slot,
    /// When a quorum first held it without the hash.
    suspected_us: Option<u64>,
}

/// The landings that await a verdict. They are stored before their blocks count as followed, because a restart scans no
/// such block again.
pub struct UnknownLandings {
    /// The next to be asked about are first. They stay during their round.
    queue: Mutex<VecDeque<UnknownLanding>>,
    /// The keys that were stored at the start. A block that is scanned again does not add them a second time.
    restored_keys: HashSet<IntentKey>,
    /// The number of changes to the stored part of the queue.
    change_count: AtomicU64,
    /// How many of those have been written, or have failed to be.
    attempted_count: AtomicU64,
    directory: DataDirectory,
}

impl UnknownLandings {
    pub fn open(directory: DataDirectory) -> Result<Self, StorageError> {
        let landings = PENDING_LANDINGS_FILE.read(&directory)?.into_iter();
        let restored_keys = landings.clone().map(|(key, _)| key).collect();
        let queue = Mutex::new(landings.map(|(key, slot)| UnknownLanding { key, slot, suspected_us: None }).collect());
        Ok(Self { queue, restored_keys, change_count: 0.into(), attempted_count: 0.into(), directory })
    }

    pub fn add_landing(&self, key: IntentKey, slot: Slot) {
        let mut queue = self.queue.lock();
        if queue.len() < MAX_LANDING_COUNT && !self.restored_keys.contains(&key) {
            queue.push_back(UnknownLanding { key, slot, suspected_us: None });
            self.change_count.fetch_add((queue.len() <= MAX_STORED_COUNT).into(), Ordering::Relaxed);
        }
    }

    /// Ends the round of the first `count` landings, of which `undecided` remain.
    fn finish_round(&self, count: usize, undecided: Vec<UnknownLanding>) {
        let mut queue = self.queue.lock();
        self.change_count.fetch_add((undecided.len() < count).into(), Ordering::Relaxed);
        queue.drain(..count);
        queue.extend(undecided);
    }

    /// Runs on a thread of its own, so that a slow peer delays no write.
    pub fn store_continuously(&self) -> ! {
        let mut stored_count = 0;
        loop {
            std::thread::sleep(STORE_INTERVAL);
            if let Err(error) = self.store_changes(&mut stored_count) {
                tracing::error!(%error, "cannot store the landings that await a verdict");
                std::thread::sleep(STORE_RETRY_DELAY);
            }
        }
    }

    /// `stored_count` is the number of changes that the file has.
    fn store_changes(&self, stored_count: &mut u64) -> Result<(), StorageError> {
        let change_count = self.change_count.load(Ordering::Relaxed);
        if change_count == *stored_count {
            return Ok(());
        }
        let landings: Vec<_> =
            self.queue.lock().iter().take(MAX_STORED_COUNT).map(|landing| (landing.key, landing.slot)).collect();
        let result = PENDING_LANDINGS_FILE.write(&self.directory, &landings);
        // A file that cannot be written must not keep the executor from following the blocks.
        self.attempted_count.store(change_count, Ordering::Relaxed);
        result.map(|()| *stored_count = change_count)
    }
}

/// Delays each shard's report of a followed slot until the landings that preceded it are stored.
#[derive(Default)]
pub struct FollowedSlotQueue {
    /// The number of changes that each report waits for, its shard and its slot.
    reports: VecDeque<(u64, usize, Slot)>,
}

impl FollowedSlotQueue {
    /// Moves the reports of `inputs` into the queue, and appends those that wait no longer.
    pub fn delay_reports<W>(&mut self, landings: &UnknownLandings, inputs: &mut Vec<RouterInput<W>>) {
        let change_count = landings.change_count.load(Ordering::Relaxed);
        let attempted_count = landings.attempted_count.load(Ordering::Relaxed);
        if self.reports.is_empty() && change_count <= attempted_count {
            return;
        }
        inputs.retain(|input| {
            let RouterInput::Followed { shard_index, slot } = *input else { return true };
            self.reports.push_back((change_count, shard_index, slot));
            false
        });
        while let Some((_, shard_index, slot)) = self.reports.pop_front_if(|report| report.0 <= attempted_count) {
            inputs.push(RouterInput::Followed { shard_index, slot });
        }
    }
}

/// What one executor has of the landings of a round.
#[derive(Default)]
struct Evidence {
    outcomes: HashMap<IntentKey, Outcome>,
    /// The key hashes for which the executor is active, and has neither an unfinished intent nor a damaged record.
    complete_hashes: HashSet<u64>,
    retention_watermark: Slot,
}

impl Evidence {
    fn knows_action(&self, key: IntentKey) -> bool {
        self.outcomes.get(&key).is_some_and(|outcome| outcome.action_hash.is_some())
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    /// The cluster produced the landing, or the retention has dropped the evidence.
    Dismissed,
    Foreign,
    Undecided,
}

impl UnknownLanding {
    /// `replies` has the evidence of each active executor, which is empty if it has not replied.
    fn decide_verdict(&mut self, replies: &[Evidence], quorum_size: usize, now_us: u64) -> Verdict {
        let (key, hash) = (self.key, compute_index_hash(self.key));
        if replies.iter().any(|reply| reply.knows_action(key)) {
            return Verdict::Dismissed;
        }
        let complete = replies.iter().filter(|reply| reply.complete_hashes.contains(&hash));
        let (holders, others): (Vec<_>, Vec<_>) = complete.partition(|reply| reply.outcomes.contains_key(&key));
        if holders.len() >= quorum_size {
            let has_timed_out = now_us >= *self.suspected_us.get_or_insert(now_us) + PEER_TIMEOUT_US;
            let has_all_replies = holders.len() + others.len() == replies.len();
            return if has_all_replies || has_timed_out { Verdict::Foreign } else { Verdict::Undecided };
        }
        // The retention keeps a landing that is known only from its block.
        if others.iter().any(|reply| self.slot < reply.retention_watermark) {
            Verdict::Dismissed
        } else {
            Verdict::Undecided
        }
    }
}

impl Tasks {
    /// Queues the landings of `block` that are stored without their action. The shards report only a landing that has no
    /// outcome yet, so a crash between its outcome and the queue's file would hide it.
    pub(super) fn queue_stored_landings(&self, block: &Block) {
        let (store, fee_payers) = (&self.node.get_driver().disk.store, self.node.get_fee_payers());
        for entry in super::iter_entries(block).filter(|entry| fee_payers.watched.contains(&entry.fee_payer)) {
            let is_unattributed =
                |outcome: Outcome| outcome.action_hash.is_none() && outcome.get_signature() == Some(&entry.signature);
            if store.read(entry.key).ok().flatten().is_some_and(is_unattributed) {
                self.unknown_landings.add_landing(entry.key, block.slot);
            }
        }
    }

    pub(super) fn run_landing_audit(&self) -> ! {
        loop {
            std::thread::sleep(ROUND_INTERVAL);
            let queue = &self.unknown_landings.queue;
            let mut landings: Vec<_> = queue.lock().iter().take(MAX_ROUND_LANDING_COUNT).copied().collect();
            let count = landings.len();
            if count > 0 && self.node.is_ready() {
                self.audit_landings(&mut landings);
                self.unknown_landings.finish_round(count, landings);
            }
        }
    }

    /// Removes the `landings` that get a verdict.
    fn audit_landings(&self, landings: &mut Vec<UnknownLanding>) {
        let (driver, cluster) = (self.node.get_driver(), self.node.get_cluster());
        let outcomes: HashMap<_, _> = landings
            .iter()
            .filter_map(|landing| Some((landing.key, driver.disk.store.read(landing.key).ok()??)))
            .collect();
        let complete_hashes = outcomes.keys().map(|&key| compute_index_hash(key)).collect();
        let mut replies = vec![Evidence { outcomes, complete_hashes, retention_watermark: 0 }];
        let active_peers: ExecutorSet = cluster.peers - self.node.get_view().inactive;
        for peer in cluster.iter_nearest_peers(active_peers) {
            landings.retain(|landing| !replies.iter().any(|reply| reply.knows_action(landing.key)));
            if landings.is_empty() {
                return;
            }
            replies.push(self.fetch_evidence(peer, landings).unwrap_or_default());
        }
        let now_us = get_monotonic_us();
        landings.retain_mut(|landing| {
            let verdict = landing.decide_verdict(&replies, cluster.get_quorum_size(), now_us);
            if verdict == Verdict::Foreign {
                driver.alarms.raise_for_intent(AlarmCause::NoVotes, landing.key);
            }
            verdict == Verdict::Undecided
        });
        driver.alarms.try_sync();
    }

    /// Sends the request of a repair, which returns outcomes by the hashes of their keys.
    fn fetch_evidence(&self, peer: ExecutorIndex, landings: &[UnknownLanding]) -> io::Result<Evidence> {
        let (mut stream, mut outcomes) = (self.connect(peer)?, HashMap::new());
        let hashes = landings.iter().map(|landing| compute_index_hash(landing.key)).collect();
        block_on(stream.send_frame(CatchUpFrame::RepairRequest(hashes)))?;
        loop {
            match block_on(stream.receive_frame())? {
                CatchUpFrame::Outcomes(page) => outcomes.extend(page.into_iter().map(|outcome| (outcome.key, outcome))),
                CatchUpFrame::RepairReply { complete_hashes, is_active, retention_watermark } => {
                    let complete_hashes = complete_hashes.into_iter().filter(|_| is_active).collect();
                    return Ok(Evidence { outcomes, complete_hashes, retention_watermark });
                }
                _ => return Err(io::Error::other("unexpected frame in an audit of landings")),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::{ActionHash, OutcomeStatus, Signature};

    use super::*;

    const KEY: IntentKey = IntentKey([1; 16]);

    /// A `v`oter, a `b`lock's reader, a peer that `l`acks the landing, one that has `d`ropped it, or a `s`ilent one.
    fn create_evidence(kind: char) -> Evidence {
        let outcome = Outcome {
            key: KEY,
            status: OutcomeStatus::Submitted { signature: Signature([2; 64]) },
            slot: 100,
            is_migrated: false,
            pinned_slot: None,
            action_hash: (kind == 'v').then_some(ActionHash(3)),
            voters: ExecutorSet::EMPTY,
            is_slot_bound: false,
            details: Default::default(),
        };
        Evidence {
            outcomes: "vb".contains(kind).then_some((KEY, outcome)).into_iter().collect(),
            complete_hashes: (kind != 's').then(|| compute_index_hash(KEY)).into_iter().collect(),
            retention_watermark: if kind == 'd' { 101 } else { 100 },
        }
    }

    #[test]
    fn landings_without_a_verdict_survive_a_restart() {
        let root = tempfile::tempdir().unwrap();
        let landings = UnknownLandings::open(DataDirectory::open(root.path(), [1; 16], 0).unwrap()).unwrap();
        [5, 6].into_iter().for_each(|slot| landings.add_landing(KEY, slot));
        for (count, expected) in [(0, vec![5, 6]), (1, vec![6])] {
            landings.finish_round(count, Vec::new());
            landings.store_changes(&mut 0).unwrap();
            let reopened = UnknownLandings::open(landings.directory.clone()).unwrap().queue.into_inner();
            assert!(reopened.iter().all(|landing| landing.key == KEY));
            assert_eq!(Vec::from_iter(reopened.iter().map(|landing| landing.slot)), expected);
        }
    }

    #[test]
    fn block_counts_as_followed_only_once_its_landings_are_stored() {
        let root = tempfile::tempdir().unwrap();
        let landings = UnknownLandings::open(DataDirectory::open(root.path(), [1; 16], 0).unwrap()).unwrap();
        let mut queue = FollowedSlotQueue::default();
        let mut pass_report = |slot| {
            let mut inputs = vec![RouterInput::<()>::Followed { shard_index: 0, slot }];
            queue.delay_reports(&landings, &mut inputs);
            let get_slot = |input| if let RouterInput::Followed { slot, .. } = input { slot } else { unreachable!() };
            Vec::from_iter(inputs.into_iter().map(get_slot))
        };
        assert_eq!(pass_report(4), [4]);
        landings.add_landing(KEY, 5);
        assert_eq!(pass_report(5), [0; 0]);
        landings.store_changes(&mut 0).unwrap();
        assert_eq!(pass_report(6), [5, 6]);
    }

    #[test]
    fn landing_is_foreign_only_if_a_quorum_holds_it_and_no_peer_knows_its_action() {
        use Verdict::{Dismissed, Foreign, Undecided};
        for (kinds, expected) in [
            ("bbb", [Foreign, Foreign]),
            ("bbbll", [Foreign, Foreign]),
            ("bbbbv", [Dismissed, Dismissed]),
            ("bbbbs", [Undecided, Foreign]),
            ("bblll", [Undecided, Undecided]),
            ("bbsss", [Undecided, Undecided]),
            ("bbddd", [Dismissed, Dismissed]),
        ] {
            let replies: Vec<_> = kinds.chars().map(create_evidence).collect();
            let mut landing = UnknownLanding { key: KEY, slot: 100, suspected_us: None };
            let verdicts = [5, 5 + PEER_TIMEOUT_US].map(|now_us| landing.decide_verdict(&replies, 3, now_us));
            assert_eq!(verdicts, expected, "kinds={kinds}");
        }
    }
}
