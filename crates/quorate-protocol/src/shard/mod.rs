//! The intents of one key range, from request to outcome.
//!
//! The driver passes input to the `handle_*` methods, then calls [`Shard::advance`]. Building is the only slow step, so
//! it has its own call, [`Shard::build_next`], which the driver interleaves with new input.

mod candidate;
mod compact;
mod context;
mod event;
mod exchange;
mod finished;
mod host;
mod intent;
mod ledger_link;
mod messages;
mod policy;
mod prefetch;
mod retry_budget;
mod submission;
mod table;
mod timer_wheel;
mod unfinished_counts;
mod voting;

use std::sync::Arc;

pub use event::{Event, OutcomeSource};
pub use host::{
    BuildResults, Delivery, Host, Landing, LogSequence, Lookup, MAX_BUILD_BATCH_COUNT, Priority, UnfinishedIntent,
};
pub use ledger_link::LedgerDelay;
pub use submission::CertifiedTransaction;
pub use table::PREFETCH_BATCH_COUNT;

use self::candidate::Candidate;
use self::compact::EarlyMessages;
use self::context::{Context, SharedState};
use self::intent::{Client, Intent};
use self::retry_budget::RetryBudget;
use self::table::IntentTable;
use self::timer_wheel::{Tick, TimerWheel};
use crate::wire::Message;
use crate::{
    Cluster, ExecutorSet, Incarnations, IntentKey, KeyPrefix, Outcome, OutcomeDetails, OutcomeStatus, Request, Slot,
    TokenId, View,
};

/// Enough to repair what the transport's redundancy leaves. One repetition costs the cluster as much as five intents.
const VOTING_RETRIES_PER_S: u64 = 250;
/// Enough to finish, within seconds, the intents that piled up during a partition.
const OUTCOME_RETRIES_PER_S: u64 = 5_000;

pub struct Shard<H: Host> {
    pub host: H,
    shared: SharedState,
    intents: IntentTable<H::Waiter>,
    dirty_keys: Vec<IntentKey>,
    timers: TimerWheel,
    early_messages: EarlyMessages,
    /// The newest block passed to [`Shard::handle_block`].
    received_slot: Slot,
    now_us: u64,
}

impl<H: Host> Shard<H> {
    /// Creates a shard in recovery. It handles no message and no client before [`Shard::activate`].
    pub fn new(cluster: Arc<Cluster>, host: H) -> Self {
        let shared = SharedState {
            cluster,
            view: View::default(),
            incarnations: Incarnations::default(),
            is_active: false,
            synced_sequence: 0,
            followed_slot: 0,
            deferred_landing_count: 0,
            full_votes_until_us: 0,
            voting_retries: RetryBudget::new(VOTING_RETRIES_PER_S),
            outcome_retries: RetryBudget::new(OUTCOME_RETRIES_PER_S),
            mismatch_until_us: 0,
            ledger_link: Default::default(),
            log_epoch: 0,
            epoch_intent_counts: [0; 2],
            unfinished: Default::default(),
            build_queue: Default::default(),
            sync_waiters: Default::default(),
            slot_waiters: Vec::new(),
            block_waiters: Vec::new(),
        };
        Self {
            host,
            shared,
            intents: IntentTable::new(),
            dirty_keys: Vec::new(),
            timers: TimerWheel::new(),
            early_messages: EarlyMessages::default(),
            received_slot: 0,
            now_us: 0,
        }
    }

    /// Sets the monotonic time of the calls that follow.
    pub fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
    }

    pub fn set_view(&mut self, view: View) {
        self.shared.view = view;
    }

    pub fn set_ledger_delay(&mut self, delay: LedgerDelay) {
        self.shared.ledger_link.delay = delay;
    }

    /// Announces input for the intents with `prefixes`, of which there should be at most [`PREFETCH_BATCH_COUNT`].
    pub fn prefetch_intents(&self, prefixes: impl Iterator<Item = KeyPrefix>) {
        self.intents.prefetch(prefixes);
    }

    /// Loads the intent if necessary, applies `update`, and marks the intent to be advanced.
    fn update_intent(&mut self, key: IntentKey, update: impl FnOnce(&mut Intent<H::Waiter>, &mut Context<H>)) {
        let mut context = Context::new(&mut self.host, &mut self.shared, key, self.now_us);
        let load = || Intent::load(&mut context, self.early_messages.take(key.to_prefix()));
        let intent = self.intents.get_or_insert_with(key, load);
        update(intent, &mut context);
        mark_dirty(&mut self.dirty_keys, key, intent);
    }

    /// Applies `update` if the intent is in memory, and marks the intent to be advanced if `update` returns true.
    fn update_loaded_intent(
        &mut self,
        key: IntentKey,
        update: impl FnOnce(&mut Intent<H::Waiter>, &mut Context<H>) -> bool,
    ) {
        let mut context = Context::new(&mut self.host, &mut self.shared, key, self.now_us);
        if let Some(intent) = self.intents.get_mut(key)
            && update(intent, &mut context)
        {
            mark_dirty(&mut self.dirty_keys, key, intent);
        }
    }

    /// Closes an intent that this executor's disk or a peer's recovery reply knows, unless it has an outcome.
    pub fn restore_intent(&mut self, unfinished: &UnfinishedIntent) {
        assert!(!self.shared.is_active, "restore_intent after activation: key={}", unfinished.key);
        self.update_intent(unfinished.key, |intent, context| {
            if let Some(voting) = intent.get_voting() {
                voting.restore(context, unfinished);
            }
        });
    }

    /// Ends recovery. Recovery copies outcomes into the store without the shard, so restored intents are looked up again.
    pub fn activate(&mut self) {
        self.shared.is_active = true;
        let keys: Vec<IntentKey> = self.intents.iter_mut().map(|(key, _)| key).collect();
        for key in keys {
            self.update_loaded_intent(key, |intent, context| {
                intent.reload(context);
                true
            });
        }
    }

    pub fn is_active(&self) -> bool {
        self.shared.is_active
    }

    /// Returns the intents that a recovering peer must close.
    pub fn list_unfinished_intents(&mut self) -> Vec<UnfinishedIntent> {
        let own_index = self.shared.cluster.get_own_index();
        self.intents.iter_mut().filter_map(|(key, intent)| intent.get_voting()?.to_unfinished(key, own_index)).collect()
    }

    /// Discards what superseded incarnations said. The driver calls it before it passes a message that carried them.
    pub fn merge_incarnations(&mut self, incarnations: &Incarnations) {
        let superseded = self.shared.incarnations.merge(incarnations) & self.shared.cluster.peers;
        if superseded.is_empty() {
            return;
        }
        self.early_messages.discard_senders(superseded);
        for (key, intent) in self.intents.iter_mut() {
            intent.acknowledged = intent.acknowledged - superseded;
            intent.unaware = intent.unaware - superseded;
            if let Some(voting) = intent.get_voting() {
                voting.discard_executors(superseded);
                mark_dirty(&mut self.dirty_keys, key, intent);
            }
        }
    }

    /// Starts or joins the intent. `waiter` gets one answer, at the latest after `timeout_us`.
    pub fn handle_client_request(&mut self, request: Request, waiter: H::Waiter, timeout_us: u64) {
        assert!(self.shared.is_active, "client request during recovery: key={}", request.key);
        let bound_slot = request.flags.is_slot_bound.then_some(request.pinned_slot);
        let candidate = Candidate::new(request, self.shared.cluster.get_own_index());
        let client = Client { waiter, action_hash: Some(candidate.action_hash), expiry_us: self.now_us + timeout_us };
        self.update_intent(candidate.request.key, |intent, context| {
            intent.add_client(client, bound_slot);
            intent.handle_client_request(context, candidate);
        });
    }

    /// Reads the intent's outcome. `bound_slot` is the pinned slot of a slot-bound id.
    pub fn handle_client_query(
        &mut self,
        key: IntentKey,
        bound_slot: Option<Slot>,
        waiter: H::Waiter,
        timeout_us: u64,
    ) {
        assert!(self.shared.is_active, "client query during recovery: key={key}");
        let client = Client { waiter, action_hash: None, expiry_us: self.now_us + timeout_us };
        self.update_intent(key, |intent, context| {
            intent.add_client(client, bound_slot);
            intent.handle_client_query(context);
        });
    }

    /// Reports that every append through `sequence` is durable.
    pub fn handle_synced(&mut self, sequence: LogSequence) {
        self.shared.synced_sequence = sequence;
        let synced = self.shared.sync_waiters.iter().take_while(|waiter| waiter.0 <= sequence);
        self.intents.prefetch(synced.map(|waiter| waiter.1.to_prefix()).take(4 * PREFETCH_BATCH_COUNT));
        while let Some((_, key)) = self.shared.sync_waiters.pop_front_if(|waiter| waiter.0 <= sequence) {
            self.update_loaded_intent(key, |_, _| true);
        }
    }

    /// Completes a [`Lookup::Deferred`].
    pub fn handle_lookup(&mut self, key: IntentKey, stored: Option<Outcome>) {
        self.update_loaded_intent(key, |intent, context| {
            intent.handle_lookup(context, stored);
            true
        });
        self.update_followed_slot();
    }

    /// Reports that the ledger has accepted, now or earlier, the bytes that this executor submitted for `key`.
    pub fn handle_receipt(&mut self, key: IntentKey, slot: Slot) {
        self.update_loaded_intent(key, |intent, context| {
            let outcome = intent.get_voting().and_then(|voting| voting.handle_receipt(context, slot));
            outcome.is_some_and(|outcome| intent.learn_outcome(context, outcome, OutcomeSource::Receipt))
        });
    }

    /// Reports that the state of a new slot is available for builds.
    pub fn handle_new_slot(&mut self) {
        let waiters = self.shared.slot_waiters.drain(..).map(|key| (self.now_us, key));
        self.shared.build_queue.extend(waiters);
    }

    /// Reports that every landing through `slot` is in the outcome store or was passed to [`Shard::handle_landings`].
    pub fn handle_block(&mut self, slot: Slot) {
        self.received_slot = slot;
        self.update_followed_slot();
    }

    /// Handles some of this shard's landings in the block of `slot`, ahead of [`Shard::handle_block`].
    pub fn handle_landings(&mut self, slot: Slot, landings: &[Landing]) {
        for &Landing { key, signature, fee_payer, execution } in landings {
            let outcome = Outcome {
                key,
                status: OutcomeStatus::Submitted { signature, slot },
                pinned_slot: None,
                action_hash: None,
                voters: ExecutorSet::EMPTY,
                is_slot_bound: false,
                details: OutcomeDetails { fee_payer: Some(fee_payer), execution, ..OutcomeDetails::default() },
            };
            self.update_intent(key, |intent, context| {
                intent.learn_outcome(context, outcome, OutcomeSource::Block);
            });
        }
    }

    fn update_followed_slot(&mut self) {
        if self.shared.deferred_landing_count == 0 && self.shared.followed_slot < self.received_slot {
            self.shared.followed_slot = self.received_slot;
            for key in std::mem::take(&mut self.shared.block_waiters) {
                self.update_loaded_intent(key, |intent, _| std::mem::take(&mut intent.awaits_block));
            }
        }
    }

    /// Returns the slot through which every landing has been passed to [`Host::append_log`] or was in the store.
    pub fn get_followed_slot(&self) -> Slot {
        self.shared.followed_slot
    }

    /// Appends the records of long-lived intents again. Afterwards no unfinished intent depends on a log record from
    /// before the previous call.
    pub fn start_log_epoch(&mut self) {
        let (epoch, own_index) = (self.shared.log_epoch, self.shared.cluster.get_own_index());
        if self.shared.epoch_intent_counts[(epoch as usize + 1) % 2] > 0 {
            for (key, intent) in self.intents.iter_mut() {
                if let Some(voting) =
                    intent.get_voting().filter(|voting| voting.log_epoch.is_some_and(|logged| logged < epoch))
                {
                    let mut context = Context::new(&mut self.host, &mut self.shared, key, self.now_us);
                    voting.log_record(&mut context, voting.get_own_record(own_index));
                }
            }
        }
        self.shared.log_epoch += 1;
    }

    /// Handles the expired timers, and takes every step that the input so far allows, except builds.
    pub fn advance(&mut self) {
        self.early_messages.expire(self.now_us, |prefix, senders| {
            self.host.send_message(senders, Message::PrefixQuery { prefix }, Delivery::LIVE);
        });
        self.timers.expire(self.now_us, |tick, keys| {
            self.intents.prefetch(keys.iter().map(|key| key.to_prefix()));
            for &key in keys {
                if let Some(intent) = self.intents.get_mut(key).filter(|intent| intent.wake_tick == tick) {
                    intent.wake_tick = Tick::MAX;
                    mark_dirty(&mut self.dirty_keys, key, intent);
                }
            }
        });
        for key in self.dirty_keys.drain(..) {
            let Some(intent) = self.intents.get_mut(key) else { continue };
            let mut context = Context::new(&mut self.host, &mut self.shared, key, self.now_us);
            intent.is_dirty = false;
            if !intent.advance(&mut context) {
                if let Some(voting) = intent.get_voting() {
                    self.shared.unfinished.remove_intent(voting.token);
                }
                self.intents.remove(key);
            } else if context.wake_us != u64::MAX && self.timers.to_tick(context.wake_us) < intent.wake_tick {
                intent.wake_tick = self.timers.to_tick(context.wake_us);
                self.timers.insert(intent.wake_tick, key);
            }
        }
    }

    /// Builds the requests of the intent that has waited longest. Returns false if none waits.
    pub fn build_next(&mut self) -> bool {
        let Some((_, key)) = self.shared.build_queue.pop_front() else { return false };
        self.update_loaded_intent(key, |intent, context| {
            intent.get_voting().map(|voting| voting.build_candidates(context)).is_some()
        });
        true
    }

    /// Returns the number of intents that wait for [`Shard::build_next`].
    pub fn get_build_queue_length(&self) -> usize {
        self.shared.build_queue.len()
    }

    /// Returns how long the oldest of them has waited.
    pub fn get_build_delay_us(&self) -> u64 {
        self.shared.build_queue.front().map_or(0, |entry| self.now_us.saturating_sub(entry.0))
    }

    pub fn get_unfinished_count(&self) -> usize {
        self.shared.unfinished.total_count
    }

    /// Returns how many of the unfinished intents began with a request of `token`, at any ingress.
    pub fn get_token_unfinished_count(&self, token: Option<TokenId>) -> usize {
        self.shared.unfinished.get_token_count(token)
    }

    /// Returns the time at which [`Shard::advance`] has work without new input.
    pub fn find_next_timeout_us(&self) -> Option<u64> {
        self.timers.find_next_time_us().into_iter().chain(self.early_messages.find_next_time_us()).min()
    }
}

fn mark_dirty<W>(dirty_keys: &mut Vec<IntentKey>, key: IntentKey, intent: &mut Intent<W>) {
    if !std::mem::replace(&mut intent.is_dirty, true) {
        dirty_keys.push(key);
    }
}
