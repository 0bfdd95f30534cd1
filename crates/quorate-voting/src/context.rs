//! The state that all intents of a shard share, and the handle through which one intent acts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quorate_rules::{CertifiedTransaction, IntentKind, LogSequence, StoreCoverage, ViewId};
use quorate_spending::Settlements;
use quorate_types::{Backoff, BlockTime, ExecutorIndex, ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{
    Cluster, Delivery, IntentTerms, LogRecord, Membership, Message, Priority, RefusalStep, TieBreaker, View,
};

use crate::batch::Batch;
use crate::build_queue::BuildQueue;
use crate::confirmed::ConfirmedOutcomes;
use crate::intent_index::IntentIndex;
use crate::ledger_link::LedgerLink;
use crate::log_epochs::LogEpochs;
use crate::retry_budget::{RetryBudget, Urgency};
use crate::timer::{Timer, Timers};
use crate::undecided::{MemberWaits, UndecidedCloses};
use crate::unfinished_counts::UnfinishedCounts;
use crate::{Effects, Event, SharedQueries};

/// The time beyond a round trip after which an expected message counts as lost.
const RETRY_MARGIN_US: u64 = 20_000;
const MAX_BACKOFF_US: u64 = 1_000_000;
/// How long a vote may precede its request, on links without queues, before the request counts as lost.
const REQUEST_GRACE_US: u64 = 3_000;
/// How long beyond the longest round trip late messages are expected.
const LINGER_MARGIN_US: u64 = 100_000;
/// How long the policy expects further mismatches after one.
const MISMATCH_HOLD_US: u64 = 2_000_000;

/// A first question this long after an intent's deadline, or a block after a stall of this length, shows that peers have a backlog of
/// terminations. It then counts for as long.
pub(super) const BACKLOG_AGE_US: u64 = 1_000_000;

pub(super) struct SharedState {
    pub cluster: Arc<Cluster>,
    pub view: View,
    pub membership: Membership,
    /// It follows from `membership`.
    pub view_id: ViewId,
    pub closes: UndecidedCloses,
    pub member_waits: MemberWaits,
    /// Until this time a peer counts as working through a backlog of terminations.
    pub peer_backlog_end_us: u64,
    /// False during recovery: the shard then records, but neither sends, votes nor answers.
    pub is_active: bool,
    pub synced_sequence: LogSequence,
    pub coverage: StoreCoverage,
    /// The block of `coverage.followed_slot`.
    pub followed_block: BlockTime,
    /// An unknown id that is bound to an earlier slot is past the retention for a client.
    pub client_watermark: Slot,
    /// Landings that wait for a lookup, and so hold back the followed slot.
    pub deferred_landing_count: usize,
    pub retries: RetryBudget,
    /// Until these times each executor's bytes are expected to differ from this one's, because they recently did.
    mismatch_until_us: [u64; MAX_EXECUTOR_COUNT],
    /// The same from full records alone. A compact vote may belong to another intent with the same key prefix.
    proven_mismatch_until_us: [u64; MAX_EXECUTOR_COUNT],
    pub settlements: Settlements,
    pub ledger_link: LedgerLink,
    pub log_epochs: LogEpochs,
    /// So many records await their sync that no termination starts.
    pub has_log_backlog: bool,
    pub unfinished: UnfinishedCounts,
    pub confirmed: ConfirmedOutcomes,
    pub build_queue: BuildQueue,
    /// Expired intents that wait for their turn to ask the peers for closes, and restored ones before their first step.
    pub termination_queue: VecDeque<IntentIndex>,
    /// Batches whose next step is one that only a single intent can take.
    pub dissolving_indexes: Vec<IntentIndex>,
    pub sync_waiters: VecDeque<(LogSequence, IntentIndex)>,
    /// Intents whose pinned slot has not arrived.
    pub slot_waiters: Vec<IntentIndex>,
    /// Intents by the followed slot at which they can take a step.
    pub block_waiters: BTreeMap<Slot, Vec<IntentIndex>>,
}

impl SharedState {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            coverage: StoreCoverage::default(),
            followed_block: BlockTime::default(),
            client_watermark: 0,
            cluster,
            view: View::default(),
            membership: Membership::default(),
            view_id: ViewId::default(),
            closes: UndecidedCloses::default(),
            member_waits: MemberWaits::default(),
            peer_backlog_end_us: 0,
            is_active: false,
            synced_sequence: 0,
            deferred_landing_count: 0,
            retries: RetryBudget::default(),
            mismatch_until_us: Default::default(),
            proven_mismatch_until_us: Default::default(),
            settlements: Settlements::default(),
            ledger_link: LedgerLink::default(),
            log_epochs: LogEpochs::new(),
            has_log_backlog: false,
            unfinished: UnfinishedCounts::default(),
            confirmed: ConfirmedOutcomes::default(),
            build_queue: BuildQueue::default(),
            termination_queue: VecDeque::new(),
            dissolving_indexes: Vec::new(),
            sync_waiters: VecDeque::new(),
            slot_waiters: Vec::new(),
            block_waiters: BTreeMap::new(),
        }
    }

    /// Returns the peers whose bytes have recently differed from this executor's.
    pub fn get_divergent_peers(&self, now_us: u64) -> ExecutorSet {
        self.cluster.peers.filter(|peer| now_us < self.mismatch_until_us[peer])
    }

    /// Returns how long a message may precede the request that it refers to.
    pub fn get_request_grace_us(&self) -> u64 {
        REQUEST_GRACE_US + self.view.quorum_excess_us / 2
    }
}

/// What an intent has in every stage.
pub(super) struct Header {
    pub key: IntentKey,
    pub kind: IntentKind,
    /// The members for which the intent stands, if it stands for more than itself.
    pub batch: Option<Box<Batch>>,
    pub tie_breaker: TieBreaker,
    /// The earliest deadline known. `None` if only a query or an outcome has named the intent.
    pub deadline_ms: Option<u64>,
    pub timers: Timers,
    /// Whether the intent is in the shard's list of intents to advance.
    pub is_dirty: bool,
    /// Another intent in memory has had the same key prefix, so a compact message or a notice may be for that one.
    pub has_shared_prefix: bool,
    /// The slot under which the intent is in `block_waiters`.
    pub awaited_slot: Slot,
    /// The number of times that [`Timer::Retry`] has expired in the present stage.
    retry_count: u8,
}

impl Header {
    pub fn new(key: IntentKey, tie_breaker: TieBreaker) -> Self {
        let (kind, batch, timers) = Default::default();
        Self {
            key,
            kind,
            batch,
            tie_breaker,
            deadline_ms: None,
            timers,
            is_dirty: false,
            has_shared_prefix: false,
            awaited_slot: 0,
            retry_count: 0,
        }
    }

    /// Returns the header of a member that leaves this batch.
    pub fn copy_for_key(&self, key: IntentKey) -> Self {
        Self { key, batch: None, is_dirty: false, awaited_slot: 0, ..*self }
    }

    /// Makes the intent stand for the members of `batch`, of which it is the first.
    pub fn set_batch(&mut self, batch: Box<Batch>) {
        self.deadline_ms = batch.iter_deadlines_ms().min().or(self.deadline_ms);
        self.batch = Some(batch).filter(|batch| batch.names.len() > 1);
    }

    pub fn count_members(&self) -> usize {
        self.batch.as_ref().map_or(1, |batch| batch.names.len())
    }

    /// Returns the keys of the batch's members but the representative.
    pub fn iter_other_keys(&self) -> impl Iterator<Item = IntentKey> {
        self.batch.iter().flat_map(|batch| &batch.names[1..]).map(|name| name.key)
    }

    /// Only some inputs name the kind, and the others leave it `Ordinary`.
    pub fn update_kind(&mut self, kind: IntentKind) {
        if kind != IntentKind::Ordinary {
            self.kind = kind;
        }
    }

    pub fn update_deadline(&mut self, deadline_ms: u64) {
        self.deadline_ms = Some(self.deadline_ms.map_or(deadline_ms, |known_ms| known_ms.min(deadline_ms)));
    }

    pub fn get_terms(&self) -> IntentTerms {
        IntentTerms { key: self.key, kind: self.kind, deadline_ms: self.deadline_ms.unwrap_or(0) }
    }

    /// Orders executors that are otherwise equal, differently for each intent or batch.
    pub fn get_tie_order(&self, index: ExecutorIndex) -> (bool, u8, ExecutorIndex) {
        self.tie_breaker.get_order(index)
    }

    pub fn restart_backoff(&mut self) {
        self.timers.stop(Timer::Retry);
        self.retry_count = 0;
    }
}

pub(super) struct Context<'a> {
    pub queries: &'a dyn SharedQueries,
    pub effects: &'a mut Effects,
    pub shared: &'a mut SharedState,
    pub header: &'a mut Header,
    pub index: IntentIndex,
    pub now_us: u64,
}

impl Context<'_> {
    /// Sets `timer` to `due_us`, and returns whether that time has come.
    pub fn poll_time(&mut self, timer: Timer, due_us: u64) -> bool {
        self.header.timers.set(timer, due_us);
        due_us <= self.now_us
    }

    /// Starts `timer` if it is stopped, and returns whether it has expired.
    pub fn poll_timeout(&mut self, timer: Timer, timeout_us: u64) -> bool {
        if self.header.timers.is_stopped(timer) {
            self.header.timers.set(timer, self.now_us + timeout_us);
        }
        self.header.timers.has_expired(timer, self.now_us)
    }

    /// Returns whether no further message is expected, counted from the first call.
    pub fn poll_linger(&mut self) -> bool {
        self.poll_timeout(Timer::Linger, self.shared.cluster.max_round_trip_us + LINGER_MARGIN_US)
    }

    /// Returns whether the peers' replies are overdue, counted from the first call. Each expiry doubles the timeout.
    pub fn poll_retry(&mut self) -> bool {
        let is_due = self.header.timers.has_expired(Timer::Retry, self.now_us);
        if is_due || self.header.timers.is_stopped(Timer::Retry) {
            self.header.retry_count = self.header.retry_count.saturating_add(is_due.into());
            let timeout_us = compute_backoff_us(self.compute_reply_timeout_us(), self.header.retry_count.into());
            self.header.timers.set(Timer::Retry, self.now_us + timeout_us);
        }
        is_due
    }

    /// Returns whether `slot` is followed. If not, the intent is advanced again once it is.
    pub fn poll_block(&mut self, slot: Slot) -> bool {
        let followed_slot = self.shared.coverage.followed_slot;
        if slot > followed_slot && !(followed_slot + 1..=slot).contains(&self.header.awaited_slot) {
            self.header.awaited_slot = slot;
            self.shared.block_waiters.entry(slot).or_default().push(self.index);
        }
        slot <= followed_slot
    }

    /// Returns the time within which the nearest healthy quorum answers a message, at its present delays.
    pub fn compute_reply_timeout_us(&self) -> u64 {
        let (cluster, view) = (&self.shared.cluster, &self.shared.view);
        let delay_us = cluster.find_quorum_delay_us(view.suspected).or(cluster.find_quorum_delay_us(view.inactive));
        // The fastest quorum may include executors that defer their builds.
        delay_us.map_or(cluster.max_round_trip_us, |delay_us| 2 * delay_us)
            + self.compute_queue_margin_us().max(2 * view.load_backlog_us.unwrap_or(0))
            + RETRY_MARGIN_US
    }

    /// Returns the time within which the farthest member syncs a record and answers.
    pub fn compute_member_timeout_us(&self) -> u64 {
        let (cluster, members) = (&self.shared.cluster, self.shared.membership.members);
        let delays_us = members.iter().map(|member| cluster.get_delay_us(cluster.get_own_index(), member));
        2 * delays_us.max().unwrap_or(0) + self.compute_queue_margin_us() + RETRY_MARGIN_US
    }

    /// Returns how much later a reply can be without any loss. Queues may still grow, so they count twice.
    pub fn compute_queue_margin_us(&self) -> u64 {
        2 * self.shared.view.quorum_excess_us.max(self.shared.build_queue.get_delay_us(self.now_us))
    }

    /// Converts a deadline in cluster time to the monotonic clock.
    pub fn to_monotonic_us(&self, deadline_ms: u64) -> u64 {
        deadline_ms.saturating_mul(1000).saturating_add_signed(-self.shared.view.clock_offset_us)
    }

    /// Returns the deadline on the monotonic clock, or zero if there is none.
    pub fn get_deadline_us(&self) -> u64 {
        self.header.deadline_ms.map_or(0, |deadline_ms| self.to_monotonic_us(deadline_ms))
    }

    /// Returns whether the intent has a deadline that has not passed.
    pub fn is_open(&self) -> bool {
        self.now_us < self.get_deadline_us()
    }

    /// Returns Unix time on the cluster's clock.
    pub fn get_cluster_time_us(&self) -> u64 {
        self.now_us.saturating_add_signed(self.shared.view.clock_offset_us)
    }

    /// Returns the active peers that hear this executor.
    pub fn get_reachable_peers(&self) -> ExecutorSet {
        self.shared.cluster.find_reachable_peers(&self.shared.view)
    }

    /// Returns the active peers that are stopped or hear no quorum. Their heartbeats arrive, but no votes.
    pub fn find_isolated_peers(&self) -> ExecutorSet {
        let (cluster, view) = (&self.shared.cluster, &self.shared.view);
        let hears_quorum =
            |peer: ExecutorIndex| (cluster.members - view.silent_at[peer]).len() >= cluster.get_quorum_size();
        (cluster.peers - view.inactive).filter(|peer| view.stopped.contains(peer) || !hears_quorum(peer))
    }

    pub fn try_take_tokens(&mut self, count: usize, urgency: Urgency) -> bool {
        self.shared.retries.try_take_tokens(self.now_us, count * self.header.count_members(), urgency)
    }

    pub fn record_mismatch(&mut self, peers: ExecutorSet) {
        peers.iter().for_each(|peer| self.shared.mismatch_until_us[peer] = self.now_us + MISMATCH_HOLD_US);
    }

    pub fn get_divergent_peers(&self) -> ExecutorSet {
        self.shared.get_divergent_peers(self.now_us)
    }

    /// Notes that a record of `peer` names other bytes for a request that this executor has built.
    pub fn record_proven_mismatch(&mut self, peer: ExecutorIndex) {
        self.record_mismatch(ExecutorSet::from_index(peer));
        self.shared.proven_mismatch_until_us[peer] = self.now_us + MISMATCH_HOLD_US;
    }

    pub fn get_proven_divergent_peers(&self) -> ExecutorSet {
        self.shared.cluster.peers.filter(|peer| self.now_us < self.shared.proven_mismatch_until_us[peer])
    }

    /// Appends `record`. The intent is advanced again when the record is synced.
    pub fn append_log(&mut self, record: LogRecord) -> LogSequence {
        let sequence = self.effects.log_sequence;
        if let Some(batch) = &self.header.batch {
            batch.repeat_log_record(&record, &mut self.effects.log_records);
        }
        self.effects.log_records.push(record);
        if self.shared.sync_waiters.back() != Some(&(sequence, self.index)) {
            self.shared.sync_waiters.push_back((sequence, self.index));
        }
        sequence
    }

    /// Sends a message that helps the intent to land if it is open, and else only to get its outcome.
    pub fn send_message(&mut self, receivers: ExecutorSet, message: Message) {
        let live = Delivery { priority: Priority::Live, expires_us: self.get_deadline_us() };
        self.send_with_delivery(receivers, message, if self.is_open() { live } else { Delivery::REPAIR });
    }

    pub fn send_with_delivery(&mut self, receivers: ExecutorSet, message: Message, delivery: Delivery) {
        if !self.shared.is_active || receivers.is_empty() {
            return;
        }
        if let Some((step, terms, request)) = RefusalStep::split_message(&message) {
            let (route, step) = ((receivers, delivery), (step, terms));
            if let Some(batch) = &self.header.batch {
                assert!(request.is_none_or(|request| batch.has_refused_request(0, &request)), "message={message:?}");
                let members =
                    batch.names.iter().enumerate().map(|(at, name)| (name.key, batch.get_refused_request(at)));
                return self.effects.push_refusal_step(route, step, members);
            } else if let Some(request) = request.filter(|_| delivery == Delivery::REPAIR) {
                return self.effects.push_refusal_step(route, step, [(terms.key, request)].into_iter());
            }
        }
        let mut push_message = |message| self.effects.messages.push((receivers, message, delivery));
        let Some(batch) = &self.header.batch else { return push_message(message) };
        match batch.abbreviate_message(&message, self.header.tie_breaker) {
            Some(abbreviation) => push_message(Message::Batch(abbreviation)),
            None => (0..batch.names.len()).for_each(|position| push_message(batch.repeat_message(&message, position))),
        }
    }

    pub fn send_transaction(&mut self, transaction: CertifiedTransaction) {
        self.effects.transactions.push(transaction.clone());
        if let Some(batch) = &self.header.batch {
            batch.repeat_transaction(&transaction, &mut self.effects.transactions);
        }
    }

    /// Returns whether the intent is a batch. Its members then take their next steps as single intents, in the same pass.
    pub fn try_dissolve_batch(&mut self) -> bool {
        self.shared.dissolving_indexes.extend(self.header.batch.as_ref().map(|_| self.index));
        self.header.batch.is_some()
    }

    pub fn broadcast_message(&mut self, message: Message) {
        self.send_message(self.shared.cluster.peers, message);
    }

    pub fn report_event(&mut self, event: Event) {
        self.effects.events.push((self.header.key, event));
        if let Some(batch) = &self.header.batch {
            batch.repeat_event(event, &mut self.effects.events);
        }
    }
}

/// Returns `interval_us`, doubled `attempt_count` times.
pub(super) fn compute_backoff_us(interval_us: u64, attempt_count: u32) -> u64 {
    Backoff::from_us(interval_us, MAX_BACKOFF_US).compute_delay_us(attempt_count)
}
