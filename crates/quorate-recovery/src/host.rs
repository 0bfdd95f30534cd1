//! What the state transfer and its callers need from the rest of an executor.

use quorate_rules::Incarnation;
use quorate_types::{BlockTime, ExecutorIndex, IntentKey, Outcome, Slot};
use quorate_wire::{
    CatchUpReply, CatchUpRequest, Clock, Cluster, Damaged, Log, SpendingCopy, Store, StoreRepair, UnfinishedIntent,
    View,
};

use crate::RecoveryState;

/// The state that an executor's threads share.
pub trait Host: MembershipLink + ShardLink {
    type Driver: Clock + Log + Store + StoreRepair;

    fn get_driver(&self) -> &Self::Driver;

    fn get_cluster(&self) -> &Cluster;

    fn get_view(&self) -> View;

    fn get_recovery_state(&self) -> &RecoveryState;

    /// Returns whether the start is complete.
    fn is_ready(&self) -> bool;

    /// Returns the block before which the store has every outcome.
    fn get_checkpoint(&self) -> BlockTime;

    /// Returns the retention watermark as far as this executor's own setting accounts for it.
    fn get_own_retention_watermark(&self) -> Slot;
}

/// Calls of the membership tracker. Each returns after the tracker's effects have been carried out.
pub trait MembershipLink {
    fn create_request(&self) -> impl Future<Output = CatchUpRequest>;

    /// Appends the requester's incarnation and epoch, and `final_block`, to the log. Returns this executor's incarnation,
    /// or `None` if it has none.
    fn accept_request(
        &self,
        request: CatchUpRequest,
        final_block: BlockTime,
    ) -> impl Future<Output = Option<Incarnation>>;

    fn create_reply(&self) -> impl Future<Output = CatchUpReply>;

    /// Merges the incarnations and the epochs of `reply`.
    fn merge_reply(&self, reply: CatchUpReply) -> impl Future<Output = ()>;

    /// Durably raises the retention watermark, and publishes it to the shards.
    fn store_retention_watermark(&self, slot: Slot) -> impl Future<Output = ()>;

    /// Keeps the log from counting the start as complete, until [`Self::record_filled_gap`].
    fn record_open_gap(&self) -> impl Future<Output = ()>;

    /// The store has synced `outcome_count` outcomes, which include those of the gap.
    fn record_filled_gap(&self, outcome_count: u64) -> impl Future<Output = ()>;

    /// Adds `hashes` to the inherited damage.
    fn inherit_damage(&self, hashes: Vec<u64>) -> impl Future<Output = ()>;

    /// Removes `hashes` from the inherited damage. The store has synced `outcome_count` outcomes.
    fn resolve_damage(&self, hashes: Vec<u64>, outcome_count: u64) -> impl Future<Output = ()>;
}

/// Calls of the shards, and of the accounts of the caps that they share.
pub trait ShardLink {
    fn list_unfinished_intents(&self) -> impl Future<Output = Vec<UnfinishedIntent>>;

    /// Returns once the shards have appended their closes of `intents` to the log.
    fn restore_intents(&self, intents: Vec<UnfinishedIntent>) -> impl Future<Output = ()>;

    /// Queues `outcomes` as messages of `sender`, which a shard may drop.
    fn pass_outcomes(&self, sender: ExecutorIndex, outcomes: Vec<Outcome>);

    /// Reports that every landing through `block` is in the store.
    fn pass_block(&self, block: BlockTime);

    /// Passes the result of a deferred look-up to its shard.
    fn complete_lookup(&self, key: IntentKey, stored: Result<Option<Outcome>, Damaged>);

    /// Passes `outcomes` as this executor's own messages, whatever the queues' lengths, and returns once the shards have taken them.
    fn deliver_outcomes(&self, outcomes: Vec<Outcome>) -> impl Future<Output = ()>;

    fn export_spending_state(&self) -> impl Future<Output = SpendingCopy>;

    fn import_spending_state(&self, peer: ExecutorIndex, is_peer_active: bool, state: SpendingCopy);
}
