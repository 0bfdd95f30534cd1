//! Nodes that may replace each other: which one gets a call, and what happens after a failure.
//!
//! The executor's own nodes form one pool. Each shared fallback has a pool of its own, so it never gets their calls.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use quorate_transaction::{Account, Address, Hash};
use quorate_types::Slot;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::sync::watch;

use super::rate_limiter::{Priority, compute_backoff};
use super::redaction::describe_url;
use super::rpc::{
    Call, CallError, ClusterCheck, Contextual, MAX_SLOT, Node, Reply, create_accounts_call, create_error,
    parse_accounts,
};
use super::tip::{Position, create_latest_block_call, parse_latest_block};
use crate::LedgerError;

pub(super) const MAX_ACCOUNTS_PER_CALL: usize = 100;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// During a replay, or while lookup tables have precedence, one probe in this many is made.
const REDUCED_PROBE_PERIOD: u64 = 4;
/// Lookup tables keep their precedence for this long after a read.
const TABLE_PRECEDENCE_DURATION: Duration = Duration::from_millis(200);
/// The balances and the fees wait at most this long for the end of that precedence.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(2);
/// A node that hangs, keeps failing, throttles, trails or gives invalid data is the last choice for this long.
const DEMOTION_DURATION: Duration = Duration::from_secs(10);
/// Two absent leaders in a row put the newest shred this many slots after the newest block.
const MAX_LAG_SLOTS: Slot = 8;
/// A node whose confirmed block is further behind another node's would cost its executor's votes.
const MAX_CONFIRMED_LAG_BLOCKS: Slot = 2;
/// A node is failing after this many consecutive failures, and this long without a success.
const FAILING_THRESHOLD: (u32, Duration) = (3, Duration::from_secs(1));
/// A call fails for good after it has failed on every node this many times.
pub(super) const ROUND_COUNT: u32 = 6;
/// The failure ratio is an exponential average over about this many requests...
const AVERAGED_REQUEST_COUNT: f64 = 100.0;
/// ...which is a problem from the first value on, and is capped at the second so that it ends soon after an outage.
const FAILURE_RATIO_RANGE: (f64, f64) = (0.02, 0.1);

/// The newest Solana slots whose blocks one node is known to serve.
#[derive(Clone, Copy, Default)]
pub(super) struct NodeSlots {
    pub confirmed: Slot,
    pub finalized: Slot,
}

/// What a node says of itself.
#[derive(Clone, Copy)]
struct Probe {
    processed: Position,
    confirmed: Option<(Position, Hash)>,
    finalized: Option<(Position, Hash)>,
    sent_at: Instant,
    received_at: Instant,
    is_healthy: bool,
    /// The node receives shreds also while its replay trails.
    shred_slot: Slot,
    /// How far the node knows itself to be behind the cluster.
    lag_slots: Slot,
}

impl Probe {
    /// Returns the slots that can have passed between this reply and `other`. A slow node reads its bank later, and would
    /// otherwise seem ahead.
    fn count_passed_slots(&self, other: &Self, slot_duration: Duration) -> Slot {
        other.received_at.saturating_duration_since(self.sent_at).div_duration_f64(slot_duration) as Slot
    }

    /// Returns whether this node trails `other` by more than the slots that passed between the two replies.
    fn is_behind(&self, other: &Self, slot_duration: Duration) -> bool {
        let passed_count = self.count_passed_slots(other, slot_duration);
        let has_lag = |own: Slot, other: Slot, max_lag: Slot| other.saturating_sub(own) > max_lag + passed_count;
        // Skipped slots widen the first difference, and a wrong height the second.
        let is_trailing = |own: Position, other: Position, max_lag| {
            has_lag(own.solana_slot, other.solana_slot, max_lag) && has_lag(own.height, other.height, max_lag)
        };
        self.confirmed
            .zip(other.confirmed)
            .is_some_and(|(own, other)| is_trailing(own.0, other.0, MAX_CONFIRMED_LAG_BLOCKS))
            || is_trailing(self.processed, other.processed, MAX_LAG_SLOTS)
    }
}

#[derive(Clone, Default)]
struct NodeStatus {
    probe: Option<Probe>,
    /// The smaller lag of the last two probes.
    lag_slots: Slot,
    demoted_until: Option<Instant>,
    /// The end of the last demotion for being behind another node.
    trailing_until: Option<Instant>,
    succeeded_at: Option<Instant>,
    /// The failed calls since then.
    failure_count: u32,
    /// Why the node belongs to another cluster.
    mismatch: Option<String>,
}

/// The order in which nodes get a call.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Working,
    /// It still answers. The demotion ends then.
    Demoted(Instant),
    Trailing(Instant),
    /// The time of its last success.
    Failing(Reverse<Option<Instant>>),
}

impl NodeStatus {
    fn is_failing(&self, now: Instant) -> bool {
        self.failure_count >= FAILING_THRESHOLD.0 && self.succeeded_at.is_none_or(|at| now > at + FAILING_THRESHOLD.1)
    }

    fn compute_rank(&self, now: Instant) -> Rank {
        match self.demoted_until.filter(|&until| until > now) {
            None => Rank::Working,
            Some(_) if self.is_failing(now) => Rank::Failing(Reverse(self.succeeded_at)),
            Some(until) if self.trailing_until > Some(now) => Rank::Trailing(until),
            Some(until) => Rank::Demoted(until),
        }
    }

    fn record_result<T>(&mut self, result: &Result<T, CallError>) {
        let now = Instant::now();
        match result {
            Ok(_) => (self.succeeded_at, self.failure_count) = (Some(now), 0),
            Err(_) => self.failure_count = self.failure_count.saturating_add(1),
        }
        if matches!(result, Err(CallError::Timeout(_) | CallError::Throttled)) || self.is_failing(now) {
            self.demoted_until = Some(now + DEMOTION_DURATION);
        }
    }
}

/// What the probes and calls have shown of all nodes together.
#[derive(Clone, Default)]
pub(super) struct PoolStatus {
    /// The lowest Solana slot that a round of probes has shown for the nodes that had caught up. A cold start relies on it.
    pub start_slot: Option<Slot>,
    /// The newest processed slot, and when it was read.
    pub processed_slot: Option<(Slot, Instant)>,
    /// How far the best node trails the cluster, or zero if that is within the usual variation.
    pub lag_slots: Slot,
    pub last_error: Option<String>,
    /// The last reply to `getHealth` that was an error.
    pub health_error: Option<String>,
    failure_ratio: f64,
    nodes: Vec<NodeStatus>,
}

impl PoolStatus {
    pub fn has_frequent_errors(&self) -> bool {
        self.failure_ratio > FAILURE_RATIO_RANGE.0
    }
}

pub(super) struct NodePool {
    nodes: Vec<Node>,
    slot_duration: Duration,
    status: Mutex<PoolStatus>,
    slots: watch::Sender<Vec<NodeSlots>>,
    is_recovering: AtomicBool,
    is_voting: AtomicBool,
    table_precedence_until: Mutex<Instant>,
}

impl NodePool {
    /// Starts probing on the current runtime. Earlier `nodes` are preferred.
    pub fn start(nodes: Vec<Node>, slot_duration: Duration) -> Arc<Self> {
        let status = PoolStatus { nodes: vec![NodeStatus::default(); nodes.len()], ..PoolStatus::default() };
        let slots = watch::Sender::new(vec![NodeSlots::default(); nodes.len()]);
        let pool = Arc::new(Self {
            nodes,
            slot_duration,
            status: Mutex::new(status),
            slots,
            is_recovering: AtomicBool::new(false),
            is_voting: AtomicBool::new(false),
            table_precedence_until: Mutex::new(Instant::now()),
        });
        tokio::spawn(Arc::clone(&pool).probe_continuously());
        pool
    }

    pub fn get_status(&self) -> PoolStatus {
        self.status.lock().clone()
    }

    /// Fails if every node belongs to another cluster.
    pub fn check_cluster(&self) -> Result<(), LedgerError> {
        let mismatches: Option<Vec<_>> = self.status.lock().nodes.iter().map(|node| node.mismatch.clone()).collect();
        mismatches.map_or(Ok(()), |mut causes| Err(LedgerError::Unusable(causes.swap_remove(0))))
    }

    /// Returns the indexes of the nodes, the best first.
    pub fn list_nodes(&self) -> Vec<usize> {
        let (status, now) = (self.status.lock(), Instant::now());
        let indexes = status.nodes.iter().positions(|node| node.mismatch.is_none());
        indexes.sorted_by_key(|&index| status.nodes[index].compute_rank(now)).collect()
    }

    /// Returns whether calls to the best node are waiting for its rate limit.
    pub fn is_backlogged(&self) -> bool {
        self.list_nodes().first().is_some_and(|&index| self.nodes[index].is_backlogged())
    }

    /// Returns whether the block scanner of a recovering executor is waiting for the rate limit. Nothing else is urgent
    /// then, unless the executor already votes.
    pub fn is_replaying(&self) -> bool {
        self.is_recovering() && !self.is_voting.load(Ordering::Relaxed) && self.is_backlogged()
    }

    /// Lets reads of lookup tables take the requests of the polls and probes for a moment.
    pub fn give_tables_precedence(&self) {
        *self.table_precedence_until.lock() = Instant::now() + TABLE_PRECEDENCE_DURATION;
    }

    pub fn have_tables_precedence(&self) -> bool {
        Instant::now() < *self.table_precedence_until.lock()
    }

    /// Delays a periodic call while lookup tables have precedence.
    pub async fn yield_to_tables(&self) {
        let deadline = Instant::now() + MAX_YIELD_DURATION;
        while self.have_tables_precedence() && Instant::now() < deadline {
            tokio::time::sleep(TABLE_PRECEDENCE_DURATION).await;
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.is_recovering.load(Ordering::Relaxed)
    }

    pub fn set_recovering(&self, is_recovering: bool) {
        self.is_recovering.store(is_recovering, Ordering::Relaxed);
    }

    pub fn set_voting(&self, is_voting: bool) {
        self.is_voting.store(is_voting, Ordering::Relaxed);
    }

    /// Returns the finalized block of each node's last probe, which has checked the genesis hash.
    pub fn list_finalized_blocks(&self) -> Vec<(Position, Hash)> {
        self.status.lock().nodes.iter().filter_map(|node| node.probe?.finalized).collect()
    }

    pub fn get_node_slots(&self, index: usize) -> NodeSlots {
        self.slots.borrow()[index]
    }

    /// Records what a verified reply has shown of the node `index`.
    pub fn update_node_slots(&self, index: usize, update: impl FnOnce(&mut NodeSlots)) {
        self.slots.send_modify(|slots| update(&mut slots[index]));
    }

    /// Waits until one of the nodes `indexes` has confirmed `slot` or a later one.
    pub async fn wait_for_slot(&self, indexes: &[usize], slot: Slot) {
        let has_slot = |slots: &Vec<NodeSlots>| indexes.iter().any(|&index| slots[index].confirmed >= slot);
        self.slots.subscribe().wait_for(has_slot).await.expect("this pool holds the sender");
    }

    pub fn is_demoted(&self, index: usize) -> bool {
        self.status.lock().nodes[index].demoted_until.is_some_and(|until| until > Instant::now())
    }

    /// Returns whether the calls to the node `index` keep failing.
    pub fn is_failing(&self, index: usize) -> bool {
        self.status.lock().nodes[index].is_failing(Instant::now())
    }

    pub fn demote_node(&self, index: usize) {
        self.status.lock().nodes[index].demoted_until = Some(Instant::now() + DEMOTION_DURATION);
    }

    /// Sends `calls` to the node `index` once. An error of `parse_replies`, which also gets the round trip, counts as a
    /// failure of the node.
    pub async fn call_node<const N: usize, T>(
        &self,
        index: usize,
        calls: &[Call; N],
        (priority, check): (Priority, ClusterCheck),
        parse_replies: impl FnOnce([Reply; N], Duration) -> Result<T, CallError>,
    ) -> Result<T, LedgerError> {
        let node = &self.nodes[index];
        let replies = node.send_batch(calls, priority, check).await;
        let result = replies.and_then(|(replies, round_trip)| parse_replies(replies, round_trip));
        let mut status = self.status.lock();
        status.nodes[index].record_result(&result);
        let had_frequent_errors = status.has_frequent_errors();
        let change = (f64::from(result.is_err()) - status.failure_ratio) / AVERAGED_REQUEST_COUNT;
        status.failure_ratio = (status.failure_ratio + change).min(FAILURE_RATIO_RANGE.1);
        result.map_err(|error| {
            let cause = node.describe_error(&error);
            let message = format!("{} failed on {}: {cause}", calls[0].0, describe_url(node.get_url()));
            if matches!(error, CallError::OtherCluster { .. }) {
                status.nodes[index].mismatch = Some(cause);
            }
            if status.has_frequent_errors() && !had_frequent_errors {
                tracing::warn!("requests to the Solana nodes are failing; {message}");
            }
            status.last_error = Some(message.clone());
            create_error(message)
        })
    }

    /// Sends `calls` to one node after another until `parse_replies` succeeds, with a backoff between the rounds.
    /// Also returns the index of the node that has answered.
    pub async fn call_batch<const N: usize, T>(
        &self,
        calls: [Call; N],
        options: (Priority, ClusterCheck),
        parse_replies: impl Fn([Reply; N], Duration) -> Result<T, CallError>,
    ) -> Result<(T, usize), LedgerError> {
        let mut last_error = create_error("no node is usable");
        for round in 0..ROUND_COUNT {
            self.check_cluster()?;
            for (rank, index) in self.list_nodes().into_iter().enumerate() {
                // A second attempt on a working node is faster than a first on one that hangs.
                if round == 0 && rank > 0 && self.is_demoted(index) {
                    break;
                }
                match self.call_node(index, &calls, options, &parse_replies).await {
                    Ok(result) => return Ok((result, index)),
                    Err(error) => last_error = error,
                }
            }
            tokio::time::sleep(compute_backoff(round)).await;
        }
        Err(last_error)
    }

    pub async fn call_method<T: DeserializeOwned>(&self, call: Call, priority: Priority) -> Result<T, LedgerError> {
        Ok(self.call_batch([call], (priority, ClusterCheck::Genesis), |[reply], _| reply.parse_result()).await?.0)
    }

    /// Like [`Self::call_method`], but an error in the reply is the caller's, as for a bot's invalid transaction.
    pub async fn call_optional_method<T: DeserializeOwned>(&self, call: Call) -> Result<T, LedgerError> {
        let options = (Priority::Bulk, ClusterCheck::Genesis);
        let (reply, index) = self.call_batch([call], options, |[reply], _| Ok(reply)).await?;
        reply.parse_result().map_err(|error| create_error(self.nodes[index].describe_error(&error)))
    }

    /// Reads at most [`MAX_ACCOUNTS_PER_CALL`] accounts from one confirmed bank, whose slot is at least `min_slot`.
    pub async fn read_accounts(
        &self,
        addresses: &[Address],
        min_slot: Slot,
    ) -> Result<Contextual<Vec<Account>>, LedgerError> {
        self.yield_to_tables().await;
        let calls = [create_accounts_call(addresses, "confirmed", min_slot)];
        let parse_replies = |[reply]: [Reply; 1], _| parse_accounts(&reply, addresses.len());
        Ok(self.call_batch(calls, (Priority::Bulk, ClusterCheck::Genesis), parse_replies).await?.0)
    }

    async fn probe_continuously(self: Arc<Self>) {
        let mut interval = tokio::time::interval(PROBE_INTERVAL);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        for tick_count in 0_u64.. {
            interval.tick().await;
            let is_yielding = self.is_replaying() || self.have_tables_precedence();
            if is_yielding && !tick_count.is_multiple_of(REDUCED_PROBE_PERIOD) {
                continue;
            }
            let probed_at = Instant::now();
            let probes = join_all((0..self.nodes.len()).map(|index| self.probe_node(index))).await;
            self.record_probes(&probes, probed_at);
        }
    }

    async fn probe_node(&self, index: usize) -> Option<Probe> {
        let calls = [
            ("getEpochInfo", json!([{"commitment": "processed"}])),
            ("getHealth", json!([])),
            ("getMaxShredInsertSlot", json!([])),
            create_latest_block_call("confirmed"),
            create_latest_block_call("finalized"),
        ];
        let parse_replies = |[epoch, health, shred_slot, confirmed, finalized]: [Reply; 5], round_trip| {
            let health = health.parse_result::<String>();
            if let Err(error) = &health {
                let (cause, url) = (self.nodes[index].describe_error(error), self.nodes[index].get_url());
                let message = format!("getHealth failed on {}: {cause}", describe_url(url));
                self.status.lock().health_error = Some(format!("the start waits for a healthy node; {message}"));
            }
            let lag_slots = match &health {
                Err(CallError::Rpc(error)) => error.data["numSlotsBehind"].as_u64().unwrap_or(0).min(MAX_SLOT),
                _ => 0,
            };
            // Not every provider offers the method.
            let shred_slot = shred_slot.parse_result::<Slot>().unwrap_or(0).min(MAX_SLOT);
            let received_at = Instant::now();
            Ok(Probe {
                processed: epoch.parse_result()?,
                confirmed: parse_latest_block(&confirmed).ok(),
                finalized: parse_latest_block(&finalized).ok(),
                sent_at: received_at - round_trip,
                received_at,
                is_healthy: health.is_ok(),
                shred_slot,
                lag_slots,
            })
        };
        let previous = self.get_node_slots(index);
        // At the lowest limit a probe takes the requests of 200 ms, which must not add to a queue of table reads.
        let priority = if self.have_tables_precedence() { Priority::Bulk } else { Priority::Live };
        let probe = self.call_node(index, &calls, (priority, ClusterCheck::Genesis), parse_replies).await.ok()?;
        // A node that has restarted can be at an earlier slot, but a poll that ended during the probe is newer.
        let merge_slot = |slot: &mut Slot, previous_slot, probed: Option<(Position, Hash)>| {
            let Some((Position { solana_slot, .. }, _)) = probed else { return };
            *slot = if *slot == previous_slot { solana_slot } else { solana_slot.max(*slot) };
        };
        self.update_node_slots(index, |slots| {
            merge_slot(&mut slots.confirmed, previous.confirmed, probe.confirmed);
            merge_slot(&mut slots.finalized, previous.finalized, probe.finalized);
        });
        Some(probe)
    }

    fn record_probes(&self, probes: &[Option<Probe>], probed_at: Instant) {
        let get_slot = |probe: &Probe| probe.processed.solana_slot;
        // A probe may have waited for the rate limit.
        let Some(newest_slot) = probes.iter().flatten().map(|probe| (get_slot(probe), probe.sent_at)).max() else {
            return;
        };
        let status = &mut *self.status.lock();
        for (node, probe) in status.nodes.iter_mut().zip(probes) {
            let Some(mut probe) = *probe else { continue };
            // A leader can send a shred of a distant slot, which then stays the maximum.
            if node.probe.is_some_and(|previous| probe.shred_slot > previous.shred_slot) {
                probe.lag_slots = probe.lag_slots.max(probe.shred_slot.saturating_sub(probe.processed.solana_slot));
            }
            node.lag_slots = node.probe.replace(probe).map_or(0, |previous| previous.lag_slots.min(probe.lag_slots));
            node.mismatch = None;
            if probes.iter().flatten().any(|other| probe.is_behind(other, self.slot_duration)) {
                node.demoted_until = Some(probed_at + DEMOTION_DURATION);
                node.trailing_until = node.demoted_until;
            }
        }
        let probed_nodes = status.nodes.iter().zip(probes).filter(|(_, probe)| probe.is_some());
        let lag_slots = probed_nodes.map(|(node, _)| node.lag_slots).min();
        status.lag_slots = lag_slots.filter(|&lag_slots| lag_slots > MAX_LAG_SLOTS).unwrap_or(0);
        status.processed_slot = Some(newest_slot);
        let start_slot = probes.iter().flatten().filter(|probe| probe.is_healthy).map(get_slot).max();
        status.start_slot = status.start_slot.into_iter().chain(start_slot).min();
    }
}
