//! The intents of one key range, from request to outcome.
//!
//! The driver passes input to the `handle_*` methods, calls [`Shard::advance_state`], and drains the [`Effects`].
//! Building is the only slow step, so it happens outside the shard, between [`Shard::take_builds`] and
//! [`Shard::handle_builds`].

mod batch_messages;
mod batches;
mod builds;
mod claims;
mod landings;
mod messages;

use std::sync::Arc;

pub use batches::ClientRequest;
pub use builds::BuildId;
use quorate_rules::{IntentKind, LogSequence, RefusedRequest, ViewId};
use quorate_types::{BlockTime, ExecutorSet, IntentKey, KeyPrefix, Outcome, Request, Slot, TokenId, prefetch_value};
use quorate_wire::{
    Cluster, Delivery, IntentTerms, LedgerDelay, Lookup, Membership, Message, Reply, TieBreaker, UnfinishedIntent, View,
};
use smallvec::SmallVec;

use self::landings::Receipt;
use crate::batch::estimate_step_cost;
use crate::build_result::BuildNumber;
use crate::build_shares::BuildShares;
use crate::compact::EarlyMessages;
use crate::context::{BACKLOG_AGE_US, Context, Header, SharedState};
use crate::intent::{Client, Intent};
use crate::intent_index::IntentIndex;
use crate::retry_budget::Urgency;
use crate::table::{Entry, IntentTable};
use crate::timer::TimerWheel;
use crate::voting::{Candidate, Voting, VotingPool};
use crate::{Effects, PREFETCH_BATCH_COUNT, SharedQueries};

/// Expired intents start their terminations at most this often. A build that has waited as long is a backlog.
const TERMINATION_INTERVAL_US: u64 = 1_000;
/// The cost of those that start together, by [`estimate_step_cost`].
const TERMINATION_BUDGET: usize = 32;
/// A quorum whose replies are later by more than this has a backlog too.
const MAX_TERMINATION_EXCESS_US: u64 = 5_000;
/// This many intents start under a backlog, so that expired ones cannot fill the memory.
const BACKLOG_TERMINATION_BUDGET: usize = 2;
/// The work on this many intents takes about as long as a load from memory.
const PREFETCH_DISTANCE: usize = 2;

/// `W` identifies a waiting client.
pub struct Shard<W, Q> {
    pub effects: Effects,
    pub answers: Vec<(W, Reply)>,
    queries: Arc<Q>,
    shared: SharedState,
    intents: IntentTable<W>,
    dirty_indexes: Vec<IntentIndex>,
    timers: TimerWheel,
    voting_pool: VotingPool,
    early_messages: EarlyMessages,
    build_shares: BuildShares,
    /// Those that have not been applied yet.
    receipts: Vec<Receipt>,
    /// The newest block passed to [`Shard::handle_block`].
    received_block: BlockTime,
    block_received_us: u64,
    next_termination_us: u64,
    build_count: BuildNumber,
    build_count_at_new_slot: BuildNumber,
    now_us: u64,
}

impl<W, Q: SharedQueries> Shard<W, Q> {
    /// Creates a shard in recovery. It handles no message and no client before [`Shard::activate`].
    pub fn new(cluster: Arc<Cluster>, queries: Arc<Q>) -> Self {
        Self {
            effects: Effects::new(),
            answers: Vec::new(),
            queries,
            shared: SharedState::new(cluster),
            intents: IntentTable::new(),
            dirty_indexes: Vec::new(),
            timers: TimerWheel::new(),
            voting_pool: VotingPool::default(),
            early_messages: EarlyMessages::default(),
            build_shares: BuildShares::default(),
            receipts: Vec::new(),
            received_block: BlockTime::default(),
            block_received_us: 0,
            next_termination_us: 0,
            build_count: 0,
            build_count_at_new_slot: 0,
            now_us: 0,
        }
    }

    /// Sets the monotonic time of the calls that follow.
    pub fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
    }

    pub fn set_view(&mut self, view: View) {
        self.raise_retention_watermark(view.retention_watermark);
        self.shared.view = view;
    }

    /// Reports that the store may lack the outcomes of slot-bound ids below `slot`. It must precede their removal.
    pub fn raise_retention_watermark(&mut self, slot: Slot) {
        self.shared.coverage.retention_watermark = self.shared.coverage.retention_watermark.max(slot);
    }

    /// Reports that no client can start or settle a slot-bound id below `slot` any more.
    /// `cluster` differs from the present one only in its regions and delays.
    pub fn set_cluster(&mut self, cluster: &Arc<Cluster>) {
        if !Arc::ptr_eq(&self.shared.cluster, cluster) {
            self.shared.cluster = Arc::clone(cluster);
        }
    }

    pub fn set_client_watermark(&mut self, slot: Slot) {
        self.shared.client_watermark = slot;
    }

    pub fn set_ledger_delay(&mut self, delay: LedgerDelay) {
        self.shared.ledger_link.delay = delay;
    }

    /// Announces input for the intents with `prefixes`, of which there should be at most [`PREFETCH_BATCH_COUNT`].
    pub fn prefetch_intents(&self, prefixes: impl Iterator<Item = KeyPrefix> + Clone) {
        prefixes.clone().for_each(|prefix| self.intents.prefetch_bucket(prefix));
        let indexes = prefixes.filter_map(|prefix| self.intents.iter_by_prefix(prefix).next());
        let indexes: SmallVec<[_; PREFETCH_BATCH_COUNT]> =
            indexes.inspect(|&index| self.intents.prefetch_entry(index)).collect();
        let votings = indexes.iter().filter_map(|&index| self.intents.get(index)?.intent.get_voting());
        votings.for_each(Voting::prefetch_message_state);
        let batches = indexes.iter().filter_map(|&index| self.find_batch(index));
        batches.for_each(|batch| prefetch_value(&batch.names[..]));
    }

    /// Starts to load the intents that follow the one at `position` in `indexes`. Called for each position in turn, it
    /// overlaps their cache misses with the work on the earlier ones.
    fn prefetch_ahead(&self, indexes: &[IntentIndex], position: usize) {
        let list_due = |distance: usize| {
            let start = if position == 0 { 0 } else { position + distance };
            indexes.iter().take(position + distance + 1).skip(start)
        };
        for &index in list_due(2 * PREFETCH_DISTANCE) {
            self.intents.prefetch_entry(index);
            self.timers.prefetch_intent(index);
        }
        list_due(PREFETCH_DISTANCE).for_each(|&index| self.intents.prefetch_stage(index));
    }

    /// Returns the intent at `index`, if there is one, and the context in which it acts.
    fn open_intent(&mut self, index: IntentIndex) -> Option<(&mut Intent<W>, Context<'_>)> {
        let Entry { header, intent } = self.intents.get_mut(index)?;
        Some((
            intent,
            Context {
                queries: &*self.queries,
                effects: &mut self.effects,
                shared: &mut self.shared,
                header,
                index,
                now_us: self.now_us,
            },
        ))
    }

    /// Applies `update` if there is an intent at `index`, and marks the intent to be advanced.
    fn update_intent(&mut self, index: IntentIndex, update: impl FnOnce(&mut Intent<W>, &mut Context)) {
        let Some((intent, mut context)) = self.open_intent(index) else { return };
        update(intent, &mut context);
        if !std::mem::replace(&mut context.header.is_dirty, true) {
            self.dirty_indexes.push(index);
        }
    }

    /// Does the same only if the intent has no outcome.
    fn update_voting(&mut self, index: IntentIndex, update: impl FnOnce(&mut Voting, &mut Context)) {
        if self.intents.get(index).is_some_and(|entry| entry.intent.get_voting().is_some()) {
            self.update_intent(index, |intent, context| {
                update(intent.get_voting_mut().expect("it was checked"), context)
            });
        }
    }

    fn update_by_key(&mut self, key: IntentKey, update: impl FnOnce(&mut Intent<W>, &mut Context)) {
        if let Some(index) = self.isolate_intent(key) {
            self.update_intent(index, update);
        }
    }

    /// Returns the index of the intent `key`, which is in no batch afterwards.
    fn load_intent(&mut self, key: IntentKey) -> IntentIndex {
        self.isolate_intent(key).unwrap_or_else(|| self.insert_intent(key, self.queries.find_outcome(key), None))
    }

    /// Without `tie_breaker` the key gives one.
    fn insert_intent(&mut self, key: IntentKey, lookup: Lookup, tie_breaker: Option<TieBreaker>) -> IntentIndex {
        let mut messages = self.early_messages.take(key.to_prefix());
        let has_shared_prefix = self.share_prefix(key.to_prefix(), &mut messages);
        let intent = Intent::new(lookup, messages, &mut self.voting_pool);
        self.shared.unfinished.total_count += usize::from(intent.get_voting().is_some());
        self.shared.retries.count_intent();
        let mut header = Header::new(key, tie_breaker.unwrap_or_else(|| TieBreaker::from_key(key)));
        header.has_shared_prefix = has_shared_prefix;
        self.intents.insert(Entry { header, intent })
    }

    fn load_and_update(&mut self, key: IntentKey, update: impl FnOnce(&mut Intent<W>, &mut Context)) {
        let index = self.load_intent(key);
        self.update_intent(index, update);
    }

    /// Marks the intents with `indexes` to be advanced.
    fn wake_intents(&mut self, indexes: &[IntentIndex]) {
        for batch in indexes.chunks(PREFETCH_BATCH_COUNT) {
            batch.iter().for_each(|&index| self.intents.prefetch_entry(index));
            batch.iter().for_each(|&index| self.update_intent(index, |_, _| ()));
        }
    }

    /// Closes an intent that this executor's disk or a source knows, unless it has an outcome. An active shard, which copies
    /// for a join, does so only if the source has closed it.
    pub fn restore_intent(&mut self, unfinished: &UnfinishedIntent) {
        let terms = unfinished.terms;
        if terms.kind != IntentKind::DryRun && (!self.shared.is_active || unfinished.refusal.is_some()) {
            let index = self.load_intent(terms.key);
            self.update_intent(index, |intent, context| {
                context.header.update_kind(terms.kind);
                if !context.shared.is_active {
                    intent.restore_reservations(context, &unfinished.reservations);
                }
            });
            self.update_voting(index, |voting, context| voting.restore(context, unfinished));
        }
    }

    /// Ends recovery. Recovery copies outcomes into the store without the shard, so restored intents are looked up again.
    /// After an outage they outnumber the live ones, so those without an outcome take their first step in turns.
    pub fn activate(&mut self) {
        self.shared.is_active = true;
        let indexes = self.intents.list_indexes();
        for (position, &index) in indexes.iter().enumerate() {
            self.prefetch_ahead(&indexes, position);
            let (intent, mut context) = self.open_intent(index).expect("the index was just listed");
            intent.reload(&mut context);
            match intent.get_voting() {
                Some(_) => self.shared.termination_queue.push_back(index),
                None => self.update_intent(index, |_, _| ()),
            }
        }
        self.update_followed_slot();
    }

    /// Returns the intents that a recovering peer must close.
    pub fn list_unfinished_intents(&mut self) -> Vec<UnfinishedIntent> {
        let own_index = self.shared.cluster.get_own_index();
        let entries = self.intents.list_indexes().into_iter().filter_map(|index| self.intents.get(index));
        let to_unfinished = |terms: IntentTerms, voting: &Voting| {
            let max_expiry_slot = voting.get_records().find_max_expiry_slot(own_index)?;
            let last_vote = voting.get_records().get_own_record(own_index).find_last_vote(own_index);
            let requests = voting.get_candidates().list_summaries(last_vote).into_vec();
            let close = voting.get_tally().get_close(own_index);
            Some(UnfinishedIntent {
                terms,
                max_expiry_slot,
                requests,
                has_record: true,
                close,
                refusal: voting.get_records().get_refusal_state().cloned().map(Box::new),
                reservations: voting.get_records().reservations.iter().cloned().collect(),
            })
        };
        let mut unfinished = Vec::new();
        for Entry { header, intent } in entries.filter(|entry| entry.header.kind != IntentKind::DryRun) {
            let Some(voting) = intent.get_voting() else { continue };
            unfinished.extend(to_unfinished(header.get_terms(), voting));
            let Some(batch) = &header.batch else { continue };
            for (position, name) in batch.names.iter().enumerate().skip(1) {
                let mut copy = voting.clone();
                copy.replace_member(voting, name, batch.copy_member(position));
                unfinished.extend(to_unfinished(batch.get_terms(position, header.get_terms()), &copy));
            }
        }
        unfinished
    }

    /// Discards what superseded incarnations said. The driver calls it before it passes a message that carried them.
    pub fn set_membership(&mut self, membership: &Membership) {
        let was_synced = self.shared.membership.is_synced;
        let incarnations = &mut self.shared.membership.incarnations;
        let superseded = incarnations.merge(&membership.incarnations) & self.shared.cluster.peers;
        self.shared.membership = Membership { incarnations: *incarnations, ..*membership };
        let view_id = ViewId::new(membership.epoch_number, membership.members, &self.shared.membership.incarnations);
        let has_new_view = std::mem::replace(&mut self.shared.view_id, view_id) != view_id;
        if superseded.is_empty() && !has_new_view && was_synced == membership.is_synced {
            return;
        }
        self.early_messages.discard_senders(superseded);
        for index in self.intents.list_indexes() {
            self.update_intent(index, |intent, _| intent.discard_executors(superseded));
        }
    }

    fn create_client(&self, key: IntentKey, waiter: W, timeout_us: u64) -> Client<W> {
        assert!(self.shared.is_active, "client call during recovery: key={key}");
        Client {
            waiter,
            action_hashes: None,
            expiry_us: self.now_us + timeout_us,
            member_position: 0,
            query_id: 0,
            denying_peers: ExecutorSet::EMPTY,
        }
    }

    /// Joins the intent if this executor knows it. Otherwise `waiter` gets `Rejection::NoQuorum`, and nothing is recorded.
    pub fn handle_request_without_quorum(&mut self, request: Request, waiter: W, timeout_us: u64) {
        let candidate = Candidate::new(&*self.queries, request, self.shared.cluster.get_own_index());
        let client = self.create_request_client(&candidate, waiter, timeout_us);
        self.load_and_update(candidate.request.key, |intent, _| intent.add_client(client));
    }

    fn create_request_client(&self, candidate: &Candidate, waiter: W, timeout_us: u64) -> Client<W> {
        let action_hashes = Some([candidate.action_hash, candidate.body_hash]);
        Client { action_hashes, ..self.create_client(candidate.request.key, waiter, timeout_us) }
    }

    /// Reads the intent's outcome, and stores nothing. `bound_slot` is the pinned slot of a slot-bound id.
    pub fn handle_client_query(&mut self, key: IntentKey, bound_slot: Option<Slot>, waiter: W, timeout_us: u64) {
        let client = self.create_client(key, waiter, timeout_us);
        self.load_and_update(key, |intent, context| {
            context.header.update_kind(IntentKind::from_bound_slot(bound_slot));
            intent.handle_client_query(context, client);
        });
    }

    /// Waits for the outcome of a known intent, and refuses an unknown one without starting it.
    pub fn handle_client_settle(
        &mut self,
        key: IntentKey,
        bound_slot: Option<Slot>,
        request: &RefusedRequest,
        waiter: W,
        timeout_us: u64,
    ) {
        let client = self.create_client(key, waiter, timeout_us);
        self.load_and_update(key, |intent, context| {
            context.header.update_kind(IntentKind::from_bound_slot(bound_slot));
            intent.handle_client_settle(context, client, request);
        });
    }

    /// Reports that every append through `sequence` is durable.
    pub fn handle_synced(&mut self, sequence: LogSequence) {
        self.shared.synced_sequence = sequence;
        let waiters = std::iter::from_fn(|| self.shared.sync_waiters.pop_front_if(|waiter| waiter.0 <= sequence));
        let indexes: SmallVec<[_; PREFETCH_BATCH_COUNT]> = waiters.map(|(_, index)| index).collect();
        self.wake_intents(&indexes);
    }

    /// Completes a [`Lookup::Deferred`].
    pub fn handle_lookup(&mut self, key: IntentKey, stored: Option<Outcome>) {
        let index = match self.intents.find_index(key) {
            Some(index) if stored.is_none() => Some(index),
            _ => self.isolate_intent(key),
        };
        if let Some(index) = index {
            self.update_intent(index, |intent, context| {
                let name =
                    context.header.batch.as_mut().and_then(|batch| batch.names.iter_mut().find(|name| name.key == key));
                if name.is_none_or(|name| std::mem::take(&mut name.awaits_lookup)) {
                    intent.handle_lookup(context, stored);
                }
            });
        }
        self.update_followed_slot();
    }

    /// Reports that every landing through `block` is in the outcome store or was passed to [`Shard::handle_landings`].
    pub fn handle_block(&mut self, block: BlockTime) {
        let stall_us = self.now_us.saturating_sub(std::mem::replace(&mut self.block_received_us, self.now_us));
        if stall_us > BACKLOG_AGE_US + self.shared.cluster.settings.slot_us && self.shared.is_active {
            self.shared.peer_backlog_end_us = self.now_us + BACKLOG_AGE_US;
        }
        self.received_block = block;
        self.update_followed_slot();
    }

    fn update_followed_slot(&mut self) {
        if self.shared.deferred_landing_count == 0 && self.shared.coverage.followed_slot < self.received_block.slot {
            (self.shared.coverage.followed_slot, self.shared.followed_block) =
                (self.received_block.slot, self.received_block);
            let later = self.shared.block_waiters.split_off(&(self.received_block.slot + 1));
            std::mem::replace(&mut self.shared.block_waiters, later)
                .values()
                .for_each(|indexes| self.wake_intents(indexes));
        }
    }

    /// Returns the slot through which every landing has been passed to [`Effects::log_records`] or was in the store.
    pub fn get_followed_slot(&self) -> Slot {
        self.shared.coverage.followed_slot
    }

    /// Appends the records of some long-lived intents again. Returns 0 if afterwards no unfinished intent depends on a log record
    /// from before the previous call, 1 if none does on one from before the call that preceded that, and so on.
    pub fn start_log_epoch(&mut self) -> usize {
        let (budget, mut renewed_count) = (self.shared.log_epochs.compute_renewal_budget(), 0);
        while renewed_count < budget
            && let Some((epoch, index)) = self.shared.log_epochs.pop_old_intent()
        {
            if let Some((intent, mut context)) = self.open_intent(index)
                && intent.get_voting_mut().is_some_and(|voting| voting.renew_log_record(&mut context, epoch))
            {
                renewed_count += context.header.count_members();
            }
        }
        self.compact_waiters();
        self.shared.log_epochs.start_epoch()
    }

    /// Reports whether so many log records await their sync that work which only serves answers must wait.
    pub fn set_log_backlog(&mut self, has_log_backlog: bool) {
        self.shared.has_log_backlog = has_log_backlog;
    }

    /// Removes the entries of intents that have left. They would accumulate while the blocks or the state feed stall.
    fn compact_waiters(&mut self) {
        let SharedState { block_waiters, slot_waiters, unfinished, .. } = &mut self.shared;
        if slot_waiters.len() + block_waiters.values().map(Vec::len).sum::<usize>() <= 2 * unfinished.total_count {
            return;
        }
        let compact = |indexes: &mut Vec<IntentIndex>, slot: Option<Slot>| {
            indexes.retain(|&index| {
                self.intents.get(index).is_some_and(|Entry { header, intent }| {
                    intent.get_voting().is_some() && slot.is_none_or(|slot| slot == header.awaited_slot)
                })
            });
            indexes.sort_unstable();
            indexes.dedup();
            !indexes.is_empty()
        };
        compact(slot_waiters, None);
        block_waiters.retain(|&slot, indexes| compact(indexes, Some(slot)));
    }

    /// Handles the expired timers, and takes every step that the input so far allows, except builds.
    pub fn advance_state(&mut self) {
        self.query_early_messages();
        let mut expired: SmallVec<[IntentIndex; 128]> = SmallVec::new();
        self.timers.expire_entries(self.now_us, |index| expired.push(index));
        self.wake_intents(&expired);
        self.apply_receipts();
        self.grant_termination_turns();
        self.advance_intents();
        while !self.shared.dissolving_indexes.is_empty() {
            std::mem::take(&mut self.shared.dissolving_indexes)
                .into_iter()
                .for_each(|index| self.dissolve_batch(index));
            self.advance_intents();
        }
        self.shared
            .member_waits
            .poll_report(self.now_us, |member, waited_us| self.effects.awaited_members.push((member, waited_us)));
    }

    fn advance_intents(&mut self) {
        self.advance_claims();
        let (mut dirty_indexes, mut answers) =
            (std::mem::take(&mut self.dirty_indexes), std::mem::take(&mut self.answers));
        for (position, &index) in dirty_indexes.iter().enumerate() {
            self.prefetch_ahead(&dirty_indexes, position);
            let Some((intent, mut context)) = self.open_intent(index) else { continue };
            context.header.is_dirty = false;
            let is_retained = intent.advance_state(&mut context, &mut answers);
            let retired_voting = intent.retired_voting.take();
            if is_retained {
                let time_us = context.header.timers.find_next_time_us(context.now_us);
                self.timers.schedule_intent(index, time_us);
            } else {
                self.timers.schedule_intent(index, None);
                self.intents.remove(index);
            }
            if let Some(voting) = retired_voting {
                self.voting_pool.release_voting(voting);
            }
        }
        self.timers.flush_entries();
        dirty_indexes.clear();
        (self.dirty_indexes, self.answers) = (dirty_indexes, answers);
    }

    /// Asks for the requests that compact messages have referred to. A slow peer's messages are only late.
    fn query_early_messages(&mut self) {
        let (grace_us, shared) = (self.shared.get_request_grace_us(), &mut self.shared);
        self.early_messages.expire_messages(self.now_us, grace_us, |prefix, sender| {
            if !shared.view.suspected.contains(sender) && shared.retries.try_take_tokens(self.now_us, 1, Urgency::Low) {
                self.effects.messages.push((
                    ExecutorSet::from_index(sender),
                    Message::PrefixQuery { prefix },
                    Delivery::LIVE,
                ));
            }
        });
    }

    fn find_termination_time_us(&self) -> Option<u64> {
        (!self.shared.termination_queue.is_empty() && !self.shared.has_log_backlog).then_some(self.next_termination_us)
    }

    fn grant_termination_turns(&mut self) {
        if self.find_termination_time_us().is_none_or(|time_us| self.now_us < time_us) {
            return;
        }
        // Most of a termination's work is at the peers.
        let has_backlog = self.get_build_delay_us() > TERMINATION_INTERVAL_US
            || self.shared.view.quorum_excess_us > MAX_TERMINATION_EXCESS_US;
        let (budget, mut cost) = (if has_backlog { BACKLOG_TERMINATION_BUDGET } else { TERMINATION_BUDGET }, 0);
        while cost < budget
            && let Some(index) = self.shared.termination_queue.pop_front()
        {
            let member_count = self.intents.get(index).map_or(1, |entry| entry.header.count_members());
            cost += if has_backlog { member_count } else { estimate_step_cost(member_count) };
            self.update_voting(index, |voting, _| voting.grant_termination_turn());
        }
        self.next_termination_us = self.now_us + TERMINATION_INTERVAL_US * cost.max(budget) as u64 / budget as u64;
    }

    /// Returns whether the intent is in memory.
    pub fn has_intent(&self, key: IntentKey) -> bool {
        self.intents.find_index(key).is_some()
    }

    /// Returns whether the intent is in memory with a request or an outcome.
    pub fn has_request(&self, key: IntentKey) -> bool {
        let entry = self.intents.find_index(key).and_then(|index| self.intents.get(index));
        entry.is_some_and(|entry| {
            entry.intent.get_voting().is_none_or(|voting| !voting.get_candidates().as_slice().is_empty())
        })
    }

    pub fn get_unfinished_count(&self) -> usize {
        self.shared.unfinished.total_count
    }

    /// Returns how many of the unfinished intents this executor has closed.
    pub fn get_closed_count(&self) -> usize {
        self.shared.closes.get_count()
    }

    /// Returns the earliest block that the refusal of one of those can name.
    pub fn find_earliest_close(&self) -> Option<BlockTime> {
        self.shared.closes.find_earliest_block()
    }

    /// Returns how many of the open intents began with a request of `token`, at any ingress.
    pub fn get_token_unfinished_count(&self, token: Option<TokenId>) -> usize {
        self.shared.unfinished.get_token_count(token)
    }

    /// Returns whether `token` has less than half of an equal share of the open intents.
    pub fn is_light_token(&self, token: Option<TokenId>) -> bool {
        self.shared.unfinished.is_light_token(token)
    }

    /// Returns the time at which [`Shard::advance_state`] has work without new input.
    pub fn find_next_timeout_us(&self) -> Option<u64> {
        let termination_us = self.find_termination_time_us();
        let query_us = self.early_messages.find_next_time_us(self.shared.get_request_grace_us());
        let report_us = self.shared.member_waits.find_report_time_us();
        [self.timers.find_next_time_us(), termination_us, query_us, report_us, self.find_receipt_time_us()]
            .into_iter()
            .flatten()
            .min()
    }
}

#[cfg(test)]
mod tests;
