//! Asks the peers about each landing whose request this executor never saw, and raises the alarm if none voted for it.
//!
//! One executor's missing messages are no evidence, because any fault can cause them. But a voter's outcome has the
//! action's hash, and every quorum includes a voter. So a landing is foreign if a quorum holds it without that hash.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::executor::block_on;
use parking_lot::Mutex;
use quorate_protocol::node::CatchUpStream;
use quorate_protocol::wire::CatchUpFrame;
use quorate_protocol::{ExecutorIndex, ExecutorSet, IntentKey, Outcome, Slot};
use quorate_storage::{DataDirectory, StorageError, compute_index_hash};

use super::Tasks;
use crate::alarms::AlarmCause;
use crate::clock::get_monotonic_us;

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
const MAX_ROUND_LANDING_COUNT: usize = 8192;
/// Only an executor that missed many requests has this many, and its peers then audit the same blocks.
const MAX_LANDING_COUNT: usize = 1 << 20;
const MAX_STORED_COUNT: usize = 16_384;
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

/// The landings that await a verdict. They are stored, because no block is scanned again after a restart.
pub struct UnknownLandings {
    /// The next to be asked about are first. They stay during their round.
    queue: Mutex<VecDeque<UnknownLanding>>,
    has_changed: AtomicBool,
    directory: DataDirectory,
}

impl UnknownLandings {
    pub fn open(directory: DataDirectory) -> Result<Self, StorageError> {
        let landings = directory.read_unknown_landings()?.into_iter();
        let queue = Mutex::new(landings.map(|(key, slot)| UnknownLanding { key, slot, suspected_us: None }).collect());
        Ok(Self { queue, has_changed: false.into(), directory })
    }

    pub fn add_landing(&self, key: IntentKey, slot: Slot) {
        let mut queue = self.queue.lock();
        if queue.len() < MAX_LANDING_COUNT {
            queue.push_back(UnknownLanding { key, slot, suspected_us: None });
            self.has_changed.fetch_or(queue.len() <= MAX_STORED_COUNT, Ordering::Relaxed);
        }
    }

    /// Ends the round of the first `count` landings, of which `undecided` remain.
    fn finish_round(&self, count: usize, undecided: Vec<UnknownLanding>) {
        let mut queue = self.queue.lock();
        self.has_changed.fetch_or(undecided.len() < count, Ordering::Relaxed);
        queue.drain(..count);
        queue.extend(undecided);
    }

    /// Runs on a thread of its own, so that a slow peer delays no write.
    pub fn store_continuously(&self) -> ! {
        loop {
            std::thread::sleep(STORE_INTERVAL);
            if let Err(error) = self.store_changes() {
                tracing::error!(%error, "cannot store the landings that await a verdict");
                self.has_changed.store(true, Ordering::Relaxed);
                std::thread::sleep(STORE_RETRY_DELAY);
            }
        }
    }

    fn store_changes(&self) -> Result<(), StorageError> {
        if !self.has_changed.swap(false, Ordering::Relaxed) {
            return Ok(());
        }
        let landings: Vec<_> =
            self.queue.lock().iter().take(MAX_STORED_COUNT).map(|landing| (landing.key, landing.slot)).collect();
        self.directory.write_unknown_landings(&landings)
    }
}

/// What one executor has of the landings of a round.
#[derive(Default)]
struct Evidence {
    outcomes: HashMap<IntentKey, Outcome>,
    /// The key hashes for which the executor is active, and has neither an unfinished intent nor a damaged record.
    complete_hashes: HashSet<u64>,
    retention_floor: Slot,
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
        if others.iter().any(|reply| self.slot < reply.retention_floor) {
            Verdict::Dismissed
        } else {
            Verdict::Undecided
        }
    }
}

impl Tasks {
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
        let mut replies = vec![Evidence { outcomes, complete_hashes, retention_floor: 0 }];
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
                CatchUpFrame::RepairReply { complete_hashes, is_active, retention_floor } => {
                    let complete_hashes = complete_hashes.into_iter().filter(|_| is_active).collect();
                    return Ok(Evidence { outcomes, complete_hashes, retention_floor });
                }
                _ => return Err(io::Error::other("unexpected frame in an audit of landings")),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{ActionHash, OutcomeStatus, Signature};

    use super::*;

    const KEY: IntentKey = IntentKey([1; 16]);

    /// A `v`oter, a `b`lock's reader, a peer that `l`acks the landing, one that has `d`ropped it, or a `s`ilent one.
    fn create_evidence(kind: char) -> Evidence {
        let outcome = Outcome {
            key: KEY,
            status: OutcomeStatus::Submitted { signature: Signature([2; 64]), slot: 100 },
            pinned_slot: None,
            action_hash: (kind == 'v').then_some(ActionHash(3)),
            voters: ExecutorSet::EMPTY,
            is_slot_bound: false,
            details: Default::default(),
        };
        Evidence {
            outcomes: "vb".contains(kind).then_some((KEY, outcome)).into_iter().collect(),
            complete_hashes: (kind != 's').then(|| compute_index_hash(KEY)).into_iter().collect(),
            retention_floor: if kind == 'd' { 101 } else { 100 },
        }
    }

    #[test]
    fn landings_without_a_verdict_survive_a_restart() {
        let root = tempfile::tempdir().unwrap();
        let landings = UnknownLandings::open(DataDirectory::open(root.path(), [1; 16], 0).unwrap()).unwrap();
        [5, 6].into_iter().for_each(|slot| landings.add_landing(KEY, slot));
        for (count, expected) in [(0, vec![5, 6]), (1, vec![6])] {
            landings.finish_round(count, Vec::new());
            landings.store_changes().unwrap();
            let reopened = UnknownLandings::open(landings.directory.clone()).unwrap().queue.into_inner();
            assert!(reopened.iter().all(|landing| landing.key == KEY));
            assert_eq!(Vec::from_iter(reopened.iter().map(|landing| landing.slot)), expected);
        }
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
