//! Connects the tasks of `quorate-recovery` to the router and the shards.

use std::io;
use std::sync::atomic::Ordering;

use quorate_membership::MembershipTracker;
use quorate_recovery::{CatchUpStream, Host, MembershipLink, RecoveryState, ShardLink, TransferCounts, transfer_state};
use quorate_rules::Incarnation;
use quorate_types::{BlockTime, ExecutorIndex, IntentKey, Outcome, Slot};
use quorate_wire::{CatchUpReply, CatchUpRequest, Cluster, Damaged, Message, SpendingCopy, UnfinishedIntent, View};

use crate::{Driver, Node, RouterInput, ShardBatches, ShardInput};

impl<D: Driver> Node<D> {
    /// Carries out a [`Task::FetchState`](crate::Task::FetchState). It passes the result to the router, which tries again
    /// after an error.
    pub async fn fetch_state(
        &self,
        peer: ExecutorIndex,
        request: CatchUpRequest,
        stream: io::Result<impl CatchUpStream>,
    ) -> io::Result<TransferCounts> {
        let result = async { transfer_state(self, peer, &mut stream?, request).await }.await;
        let reply = result.as_ref().ok().map(|(reply, _)| Box::new(*reply));
        self.driver.send_to_router(&mut vec![RouterInput::CatchUpResult(peer, reply)]);
        result.map(|(_, counts)| counts)
    }

    /// Abandons the copies in progress, makes what they imported durable, and activates the shards.
    pub async fn activate(&self) {
        self.recovery.end_imports().await;
        self.driver.sync_store().await;
        self.query_shards(ShardInput::Activate).await;
        let followed_slot = self.recovery.blocks.lock().get_followed_block().slot;
        self.activate_spending(followed_slot).await;
        // A clone's votes count until its fence.
        let newest_slot =
            self.slots.feed_slot.load(Ordering::Relaxed).max(self.slots.ledger_slot.load(Ordering::Relaxed));
        self.recovery.start_witnessing(newest_slot.max(followed_slot) + self.cluster.settings.fence_slots + 1);
        self.is_ready.store(true, Ordering::Release);
    }

    /// Runs [`quorate_recovery::run_repairs`].
    pub async fn run_repairs<S: CatchUpStream>(&self, connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>) -> ! {
        quorate_recovery::run_repairs(self, self.settings.repair_batch_size, connect).await
    }

    /// Returns whether the store's lack of an outcome for `key` proves nothing.
    pub fn has_inherited_damage(&self, key: IntentKey) -> bool {
        self.recovery.has_inherited_hash(|| D::hash_key(key))
    }

    pub fn get_history_progress(&self) -> Option<quorate_recovery::HistoryProgress> {
        self.recovery.history.lock().get_progress()
    }

    pub fn count_undecided_landings(&self) -> usize {
        self.recovery.undecided_landing_count.load(Ordering::Relaxed)
    }

    pub fn count_inherited_hashes(&self) -> usize {
        self.recovery.count_inherited_hashes()
    }

    /// Passes the result of a deferred look-up to the shard. The look-up of a damaged outcome is repeated later.
    pub fn complete_lookup(&self, key: IntentKey, stored: Result<Option<Outcome>, Damaged>) {
        let Ok(stored) = stored else { return self.recovery.blocked_lookups.lock().push(key) };
        if stored.is_none() && self.get_gap_end_slot().is_some() {
            return self.ask_peers(key);
        }
        let shard_index = key.to_prefix().to_shard_index(self.settings.shard_count);
        self.driver.send_to_shard(shard_index, &mut vec![ShardInput::Lookup { key, stored: stored.map(Box::new) }]);
    }

    fn create_outcome_messages(
        &self,
        sender: ExecutorIndex,
        outcomes: Vec<Outcome>,
    ) -> ShardBatches<ShardInput<D::Waiter>> {
        let mut batches = self.create_shard_batches();
        for outcome in outcomes {
            let message = Message::Outcome { outcome: Box::new(outcome), is_synced: false, is_ingress: false };
            batches.push(message.get_prefix(), ShardInput::Message { sender, message });
        }
        batches
    }

    /// Runs `call` on the router's thread, and returns its result once the tracker's effects have been carried out.
    pub(crate) async fn call_tracker<R: Send + 'static>(
        &self,
        call: impl FnOnce(&mut MembershipTracker, &RecoveryState) -> R + Send + 'static,
    ) -> R {
        self.query_router(|reply| {
            RouterInput::CallTracker(Box::new(move |tracker, state| {
                let result = call(tracker, state);
                // A task ends early only with the whole executor.
                Box::new(move || _ = reply.send(result))
            }))
        })
        .await
    }
}

impl<D: Driver> Host for Node<D> {
    type Driver = D;

    fn get_driver(&self) -> &D {
        &self.driver
    }

    fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    fn get_view(&self) -> View {
        Node::get_view(self)
    }

    fn get_recovery_state(&self) -> &RecoveryState {
        &self.recovery
    }

    fn is_ready(&self) -> bool {
        Node::is_ready(self)
    }

    fn get_checkpoint(&self) -> BlockTime {
        Node::get_checkpoint(self)
    }

    /// Outcomes between this slot and the view's watermark are kept, but an absent one proves nothing.
    fn get_own_retention_watermark(&self) -> Slot {
        let own_watermark = self.settings.compute_retention_watermark(self.slots.feed_slot.load(Ordering::Relaxed));
        self.view.load().retention_watermark.min(own_watermark)
    }
}

impl<D: Driver> MembershipLink for Node<D> {
    async fn create_request(&self) -> CatchUpRequest {
        self.call_tracker(|tracker, _| tracker.create_catch_up_request()).await
    }

    async fn accept_request(&self, request: CatchUpRequest, final_block: BlockTime) -> Option<Incarnation> {
        self.call_tracker(move |tracker, _| tracker.accept_catch_up(&request, final_block)).await
    }

    async fn create_reply(&self) -> CatchUpReply {
        self.call_tracker(|tracker, state| {
            let blocks = state.blocks.lock();
            tracker.create_catch_up_reply(blocks.get_followed_block(), blocks.get_verified_block())
        })
        .await
    }

    async fn merge_reply(&self, reply: CatchUpReply) {
        self.call_tracker(move |tracker, _| tracker.merge_catch_up_reply(&reply)).await;
    }

    async fn store_retention_watermark(&self, slot: Slot) {
        self.store_persistent_state(None, slot).await;
    }

    async fn record_open_gap(&self) {
        self.call_tracker(|tracker, _| tracker.record_open_gap()).await;
    }

    async fn record_filled_gap(&self, outcome_count: u64) {
        self.call_tracker(move |tracker, _| {
            tracker.raise_outcome_count(outcome_count);
            tracker.record_filled_gap();
        })
        .await;
    }

    async fn inherit_damage(&self, hashes: Vec<u64>) {
        self.call_tracker(move |tracker, state| tracker.inherit_damage(&mut state.inherited_damage.write(), &hashes))
            .await;
    }

    async fn resolve_damage(&self, hashes: Vec<u64>, outcome_count: u64) {
        self.call_tracker(move |tracker, state| {
            tracker.raise_outcome_count(outcome_count);
            tracker.resolve_damage(&mut state.inherited_damage.write(), &hashes);
        })
        .await;
    }
}

impl<D: Driver> ShardLink for Node<D> {
    async fn list_unfinished_intents(&self) -> Vec<UnfinishedIntent> {
        self.query_shards(ShardInput::ListUnfinished).await.concat()
    }

    async fn restore_intents(&self, mut intents: Vec<UnfinishedIntent>) {
        // A join leaves the live intents to the voting.
        intents.retain(|intent| !Node::is_ready(self) || intent.refusal.is_some());
        Node::restore_intents(self, &intents);
        self.query_shards(ShardInput::Flush).await;
    }

    fn pass_outcomes(&self, sender: ExecutorIndex, outcomes: Vec<Outcome>) {
        self.send_to_shards(&mut self.create_outcome_messages(sender, outcomes));
    }

    async fn deliver_outcomes(&self, outcomes: Vec<Outcome>) {
        let mut batches = self.create_outcome_messages(self.cluster.get_own_index(), outcomes);
        batches.iter_mut().for_each(|(shard_index, batch)| self.driver.send_to_shard(shard_index, batch));
        self.query_shards(ShardInput::Flush).await;
    }

    fn pass_block(&self, block: BlockTime) {
        self.broadcast_input(|| ShardInput::Block(block));
    }

    fn complete_lookup(&self, key: IntentKey, stored: Result<Option<Outcome>, Damaged>) {
        Node::complete_lookup(self, key, stored);
    }

    async fn export_spending_state(&self) -> SpendingCopy {
        Node::export_spending_state(self).await
    }

    fn import_spending_state(&self, peer: ExecutorIndex, is_peer_active: bool, state: SpendingCopy) {
        Node::import_spending_state(self, peer, is_peer_active, state);
    }
}
