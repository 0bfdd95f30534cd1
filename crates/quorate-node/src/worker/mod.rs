//! Runs one [`Shard`]: orders its input, hands out its builds, and carries out its effects in batches.

mod backups;
mod calls;
mod deferred;
mod effects;
mod log_queue;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use futures::channel::oneshot;
use quorate_types::{BlockTime, Priority, Slot, TokenId};
use quorate_voting::{ClientRequest, PREFETCH_BATCH_COUNT, Shard};
use quorate_wire::{BatchMessage, Message, RefusalStep, Rejection, Reply};

use self::backups::HeldBackups;
use self::calls::HeldCalls;
use self::deferred::{DeferredInputs, DeferredWork};
use self::log_queue::LogQueue;
use super::admission::{
    Applicant, PrecedentRecorder, PriorityAdmission, PublishedPrecedents, UnfinishedCounts, compute_token_budget,
};
use super::{BuildBatch, Driver, Node, RouterInput, ShardInput};

/// The cost of a pass's deferred work while builds wait for less than the delay below, and otherwise.
const DEFERRED_BUDGET: usize = 32;
const BACKLOG_DEFERRED_BUDGET: usize = 4;
const MAX_BUILD_DELAY_FOR_DEFERRED_US: u64 = 1_000;

/// What a shard publishes after each pass.
#[derive(Default)]
#[repr(align(128))]
pub struct ShardLoad {
    build_delay_us: AtomicU64,
    build_wait_us: AtomicU64,
    unfinished_count: AtomicU64,
    live_count: AtomicU64,
    earliest_close: AtomicCell<Option<BlockTime>>,
    /// The gateway reads them for each call, so they have their own cache line.
    pub precedents: CachePadded<PublishedPrecedents>,
}

impl ShardLoad {
    /// Returns how long a request that is built now has waited.
    pub fn get_build_delay_us(&self) -> u64 {
        self.build_delay_us.load(Ordering::Relaxed)
    }

    /// Returns how long a new request would wait, or zero until a backlog has shown the throughput.
    pub fn get_build_wait_us(&self) -> u64 {
        self.build_wait_us.load(Ordering::Relaxed)
    }

    pub fn get_unfinished_count(&self) -> u64 {
        self.unfinished_count.load(Ordering::Relaxed)
    }

    /// Returns the unfinished count without the closed intents that fit their own limit.
    pub fn get_live_count(&self) -> u64 {
        self.live_count.load(Ordering::Relaxed)
    }

    pub fn find_earliest_close(&self) -> Option<BlockTime> {
        self.earliest_close.load()
    }
}

pub struct ShardWorker<D: Driver> {
    node: Arc<Node<D>>,
    shard: Shard<D::Waiter, Node<D>>,
    shard_index: usize,
    clock_offset_us: i64,
    /// The monotonic time of the present step.
    now_us: u64,
    /// The cluster time of the present step.
    time_us: u64,
    admission: PriorityAdmission,
    precedents: PrecedentRecorder,
    hears_all_peers: bool,
    deferred_inputs: DeferredInputs<D::Waiter>,
    backups: HeldBackups<D::Waiter>,
    calls: HeldCalls<D::Waiter>,
    /// The rejections and promotions of the present pass. In an overload they outnumber the answers.
    admission_replies: Vec<(D::Waiter, Reply)>,
    /// The value that was last published.
    earliest_close: Option<BlockTime>,
    /// The input for the router that the present pass has produced.
    outgoing: Vec<RouterInput<D::Waiter>>,
    log_queue: LogQueue,
    /// A restoration that waits for the log, and all later input but the syncs.
    blocked_inputs: VecDeque<ShardInput<D::Waiter>>,
    reported_slot: Slot,
}

impl<D: Driver> ShardWorker<D> {
    pub fn new(node: Arc<Node<D>>, shard_index: usize) -> Self {
        let shard = Shard::new(Arc::clone(node.cluster.get_shared()), Arc::clone(&node));
        Self {
            shard,
            node,
            shard_index,
            clock_offset_us: 0,
            now_us: 0,
            time_us: 0,
            admission: PriorityAdmission::default(),
            precedents: PrecedentRecorder::default(),
            hears_all_peers: false,
            deferred_inputs: DeferredInputs::new(),
            backups: HeldBackups::new(),
            calls: HeldCalls::new(),
            admission_replies: Vec::new(),
            earliest_close: None,
            outgoing: Vec::new(),
            log_queue: LogQueue::default(),
            blocked_inputs: VecDeque::new(),
            reported_slot: 0,
        }
    }

    /// Returns the monotonic time at which [`ShardWorker::run_pass`] has work without new input.
    pub fn find_next_timeout_us(&self) -> Option<u64> {
        let work_us = match self.has_log_backlog() {
            true => None,
            false if self.blocked_inputs.is_empty() => self.deferred_inputs.find_timeout_us(),
            false => Some(0),
        };
        let work_us = (self.count_due_builds() > 0).then_some(0).or(work_us);
        let timeouts_us =
            [work_us, self.shard.find_next_timeout_us(), self.backups.find_timeout_us(), self.calls.find_timeout_us()];
        timeouts_us.into_iter().flatten().min()
    }

    /// Returns the number of builds that wait for a worker.
    pub fn count_due_builds(&self) -> usize {
        self.shard.get_build_queue_length()
    }

    /// Returns the slot through which the outcomes of all landings are in the store and appended to the log.
    pub fn get_followed_slot(&self) -> Slot {
        self.reported_slot
    }

    /// Drains `inputs`, which are all that the shard's queue held, and fills `batch` for [`Node::run_builds`].
    pub fn run_pass(&mut self, inputs: &mut Vec<ShardInput<D::Waiter>>, batch: &mut BuildBatch<D::Waiter>) {
        let view = self.node.get_view();
        self.clock_offset_us = view.clock_offset_us;
        self.shard.set_view(view);
        self.shard.set_cluster(self.node.cluster.get_shared());
        self.shard.set_client_watermark(self.node.client_watermark.load(Ordering::Acquire));
        self.shard.set_ledger_delay(self.node.driver.get_ledger_delay());
        self.update_time();
        let path = self.node.quorum_path.load();
        self.admission.start_pass(self.now_us, path, self.shard.get_backlog_us(), self.shard.get_build_queue_lengths());
        self.backups.set_path(path);
        self.calls.set_queue(path.map_or(0, |path| path.reported_queue_us));
        self.hears_all_peers = (view.inactive | view.overdue).is_empty();
        self.admit_inputs(inputs);
        self.promote_backups();
        self.node.driver.send_replies(&mut self.admission_replies);
        self.precedents.publish_precedents(self.now_us, &self.node.shard_loads[self.shard_index].precedents);
        self.handle_deferred_inputs();
        let has_backlog = self.node.is_batching(self.now_us) || self.shard.has_backlog();
        if self.calls.find_timeout_us().is_some_and(|due_us| due_us <= self.now_us || !has_backlog) {
            self.release_calls();
        }
        self.shard.advance_state();
        self.flush_effects();
        self.fill_build_batch(batch, has_backlog);
        self.node.backlog.share_deferral(&mut self.shard);
        self.publish_state();
    }

    fn fill_build_batch(&mut self, batch: &mut BuildBatch<D::Waiter>, has_backlog: bool) {
        let mut limit = batch.count_free_lanes();
        loop {
            self.shard.take_builds(limit, |id, request| {
                self.admission.record_build(request.flags.priority);
                batch.push(self.shard_index, id, request.clone());
            });
            limit = if has_backlog && self.shard.get_build_queue_length() > 0 { batch.count_wasted_lanes() } else { 0 };
            if limit == 0 {
                return;
            }
        }
    }

    fn update_time(&mut self) {
        self.now_us = self.node.driver.get_monotonic_us();
        self.shard.set_time(self.now_us);
        self.time_us = self.now_us.saturating_add_signed(self.clock_offset_us);
    }

    fn admit_inputs(&mut self, inputs: &mut Vec<ShardInput<D::Waiter>>) {
        let mut inputs = inputs.drain(..);
        while inputs.len() > 0 {
            let batch = inputs.as_slice().iter().take(PREFETCH_BATCH_COUNT);
            self.node.driver.prefetch_outcomes(batch.clone().flat_map(ShardInput::get_requests).map(|each| each.key));
            self.shard.prefetch_intents(batch.filter_map(ShardInput::find_prefix));
            inputs.by_ref().take(PREFETCH_BATCH_COUNT).for_each(|input| self.admit_or_block_input(input));
        }
        while !self.has_log_backlog()
            && let Some(input) = self.blocked_inputs.pop_front()
        {
            self.admit_input(input);
        }
        self.shard.set_log_backlog(self.has_log_backlog());
    }

    fn has_log_backlog(&self) -> bool {
        self.log_queue.get_record_count() + self.shard.effects.log_records.len()
            >= self.node.settings.log_backlog_count.div_ceil(self.node.settings.shard_count)
    }

    fn admit_or_block_input(&mut self, input: ShardInput<D::Waiter>) {
        let is_blocked = match input {
            ShardInput::Synced(_) => false,
            ShardInput::Restore(_) if self.has_log_backlog() => true,
            _ => !self.blocked_inputs.is_empty(),
        };
        if is_blocked { self.blocked_inputs.push_back(input) } else { self.admit_input(input) }
    }

    fn admit_input(&mut self, input: ShardInput<D::Waiter>) {
        let is_deferred = DeferredInputs::is_deferrable(&input, self.time_us / 1000);
        let is_rejected =
            matches!(&input, ShardInput::ClientRequest { request, .. } if !self.admits_request(request.into()));
        if is_rejected || is_deferred && self.deferred_inputs.is_full() {
            let rejection = input.into_waiter().map(|waiter| (waiter, Reply::Rejected(Rejection::Overloaded)));
            return self.admission_replies.extend(rejection);
        }
        if !is_deferred {
            return self.handle_input(input);
        }
        if let ShardInput::ClientRequest { waiter, may_start: true, .. } = &input {
            self.outgoing.push(RouterInput::Reply(waiter.clone(), Reply::Accepted));
        }
        self.deferred_inputs.push(input);
    }

    /// Starts the intents of the held calls.
    fn release_calls(&mut self) {
        let (calls, feed_slot) = (self.calls.release_calls(), self.node.slots.feed_slot.load(Ordering::Relaxed));
        self.outgoing.extend(calls.iter().map(|call| RouterInput::Reply(call.waiter.clone(), Reply::Accepted)));
        self.shard.handle_client_requests(calls, |request| {
            let remaining_us = (request.deadline_ms * 1000).saturating_sub(self.time_us);
            // A wait for the pinned slot is no sign of a queue, and a refused dry run reports no completion.
            if remaining_us > 0 && request.pinned_slot <= feed_slot && !request.flags.is_dry_run {
                self.admission.record_admission(self.now_us, request.key, request.flags.priority, remaining_us);
            }
        });
    }

    fn promote_backups(&mut self) {
        self.backups.set_backlog(self.node.shard_loads[self.shard_index].get_build_delay_us());
        while let Some(backup) =
            self.backups.pop_due(self.now_us, self.time_us / 1000, |key| self.shard.has_request(key))
        {
            // In an overload this saves the validation of every rejected trigger's backup.
            // While every peer responds, the ingress has rejected the request or is about to forward it.
            let is_redundant = self.hears_all_peers
                && self.admission.is_rejecting(self.now_us, backup.priority, self.count_unfinished(backup.token));
            let is_admitted = !is_redundant && self.admits_request((&backup).into());
            let reply = if is_admitted { Reply::Promoted } else { Reply::Rejected(Rejection::Overloaded) };
            self.admission_replies.push((backup.waiter, reply));
        }
    }

    fn handle_deferred_inputs(&mut self) {
        let has_time = self.shard.get_build_delay_us() < MAX_BUILD_DELAY_FOR_DEFERRED_US;
        let (budget, mut cost) = (if has_time { DEFERRED_BUDGET } else { BACKLOG_DEFERRED_BUDGET }, 0);
        while cost < budget
            && !self.has_log_backlog()
            && let Some(work) = self.deferred_inputs.pop(self.now_us)
        {
            cost += work.estimate_cost();
            match work {
                DeferredWork::Input(input) => self.handle_input(input),
                DeferredWork::Calls(mut calls) => self.shard.handle_client_requests(&mut calls, |_| ()),
            }
        }
    }

    fn handle_input(&mut self, input: ShardInput<D::Waiter>) {
        match input {
            ShardInput::ClientRequest { request, waiter, timeout_us, may_start: false } => {
                self.shard.handle_request_without_quorum(request, waiter, timeout_us);
            }
            ShardInput::ClientRequest { request, waiter, timeout_us, .. } => {
                let remaining_us = (request.deadline_ms * 1000).saturating_sub(self.time_us);
                self.calls.push(self.now_us, ClientRequest { request, waiter, timeout_us }, remaining_us);
                if self.calls.is_full() {
                    self.release_calls();
                }
            }
            ShardInput::Backup(backup) => self.backups.push(self.now_us, self.time_us / 1000, backup),
            ShardInput::ClientQuery { key, bound_slot, settlement: Some(request), waiter, timeout_us } => {
                self.shard.handle_client_settle(key, bound_slot, &request, waiter, timeout_us);
            }
            ShardInput::ClientQuery { key, bound_slot, waiter, timeout_us, .. } => {
                self.shard.handle_client_query(key, bound_slot, waiter, timeout_us);
            }
            ShardInput::Message { message, .. } if !self.has_memory_for(&message) => {}
            ShardInput::Message { sender, message } => self.shard.handle_message(sender, message),
            ShardInput::Membership(membership) => {
                self.deferred_inputs.discard_messages();
                self.shard.set_membership(&membership);
            }
            ShardInput::Synced(ticket) => {
                while let Some(sequence) = self.log_queue.pop_synced(ticket) {
                    self.shard.handle_synced(sequence);
                }
            }
            ShardInput::Receipt { key, block } => self.shard.handle_receipt(key, block),
            ShardInput::Lookup { key, stored } => self.shard.handle_lookup(key, stored.map(|outcome| *outcome)),
            ShardInput::Builds(builds) => self.shard.handle_builds(builds),
            ShardInput::NewSlot => self.shard.handle_new_slot(),
            ShardInput::Landings { block, landings } => {
                if !self.node.is_ready() && landings.iter().any(|landing| !self.shard.has_intent(landing.key)) {
                    self.node.driver.send_to_router(&mut vec![RouterInput::UnknownLanding]);
                }
                self.shard.handle_landings(block, &landings);
            }
            ShardInput::Block(block) => self.shard.handle_block(block),
            ShardInput::Restore(unfinished) => self.shard.restore_intent(&unfinished),
            ShardInput::Flush(reply) => self.reply_to_task(reply, |_| ()),
            ShardInput::StartLogEpoch(reply) => self.reply_to_task(reply, Shard::start_log_epoch),
            ShardInput::ListUnfinished(reply) => self.reply_to_task(reply, Shard::list_unfinished_intents),
            ShardInput::Activate(reply) => self.reply_to_task(reply, Shard::activate),
        }
    }

    fn reply_to_task<R>(&mut self, reply: oneshot::Sender<R>, call: fn(&mut Shard<D::Waiter, Node<D>>) -> R) {
        let result = call(&mut self.shard);
        self.flush_effects();
        // A task ends early only with the whole executor.
        let _ = reply.send(result);
    }

    fn count_unfinished(&self, token: Option<TokenId>) -> UnfinishedCounts {
        UnfinishedCounts {
            token_count: self.shard.get_token_unfinished_count(token) as u64,
            total_count: self.count_live_intents(),
            is_light_token: self.shard.is_light_token(token),
        }
    }

    /// A known intent adds no build, and gets its usual answer. The refusal of an expired trigger costs as much as a landing.
    fn admits_request(&mut self, applicant: Applicant) -> bool {
        let Applicant { key, token, priority, deadline_ms } = applicant;
        let counts = self.count_unfinished(token);
        // A token's other intents leave room for those with a high priority.
        let token_count = if priority == Priority::High { counts.token_count / 2 } else { counts.token_count };
        let has_memory = counts.total_count
            <= compute_token_budget(self.node.get_max_live_count_per_shard(), token_count, counts.total_count);
        let has_time = match (deadline_ms * 1000).checked_sub(self.time_us) {
            Some(remaining_us) => self.admission.admits_request(self.now_us, (key, priority), remaining_us, counts),
            None => !self.admission.is_rejecting(self.now_us, Priority::Low, counts),
        };
        if has_memory && has_time || self.shard.has_intent(key) || self.node.driver.may_have_outcome(key) {
            return true;
        }
        self.precedents.record_rejection(applicant, applicant.compute_remaining_us(self.time_us));
        false
    }

    /// Returns false if `message` counts as lost, because it would add to too many unfinished intents. Clients are rejected
    /// at the lowest number, and a termination at the highest, because it ends an intent.
    fn has_memory_for(&self, message: &Message) -> bool {
        let (key, factor) = match message {
            Message::Request { request, .. } => (request.key, 2),
            Message::Batch(BatchMessage::Requests { members, .. }) => (members[0].key, 2),
            Message::Batch(BatchMessage::Claims { members, .. }) => (members[0].0, 2),
            Message::Batch(BatchMessage::NoClaims { members, .. }) => (members[0], 2),
            Message::Batch(BatchMessage::Records { members, .. }) => (members[0].0, 2),
            Message::Batch(BatchMessage::RefusalSteps { step, members, .. }) => match **step {
                RefusalStep::Outcome { .. } => return true,
                _ => (members[0].0, if step.is_question() { 3 } else { 2 }),
            },
            Message::Close { terms, query: Some(_), .. } | Message::Proposal { terms, .. } => (terms.key, 3),
            Message::Close { terms, .. }
            | Message::Record { terms, .. }
            | Message::Claim { terms, .. }
            | Message::NoClaim { terms, .. } => (terms.key, 2),
            _ => return true,
        };
        self.count_live_intents() <= factor * self.node.get_max_live_count_per_shard()
            || self.shard.has_intent(key)
            || self.node.driver.may_have_outcome(key)
    }

    /// Closed intents can wait seconds for a member, so they have their own limit, and count only beyond it.
    fn count_live_intents(&self) -> u64 {
        let max_closed_count = self.node.settings.max_closed_count / self.node.settings.shard_count;
        (self.shard.get_unfinished_count() - self.shard.get_closed_count().min(max_closed_count)) as u64
    }

    fn publish_state(&mut self) {
        let load = &self.node.shard_loads[self.shard_index];
        load.build_delay_us.store(self.shard.get_backlog_us(), Ordering::Relaxed);
        let build_wait_us = self.admission.predict_build_wait_us(self.shard.get_build_queue_length());
        load.build_wait_us.store(build_wait_us, Ordering::Relaxed);
        load.unfinished_count.store(self.shard.get_unfinished_count() as u64, Ordering::Relaxed);
        load.live_count.store(self.count_live_intents(), Ordering::Relaxed);
        // It precedes the followed block, so a checkpoint at that block covers every close before it.
        let earliest_close = self.shard.find_earliest_close();
        if std::mem::replace(&mut self.earliest_close, earliest_close) != earliest_close {
            load.earliest_close.store(earliest_close);
        }
        let slot = self.shard.get_followed_slot();
        if std::mem::replace(&mut self.reported_slot, slot) != slot {
            self.node.driver.send_to_router(&mut vec![RouterInput::Followed { shard_index: self.shard_index, slot }]);
        }
    }
}
