//! What a node needs from the process or the simulator that runs it.

use quorate_rules::Incarnations;
use quorate_types::{ActionHash, ExecutorIndex, ExecutorSet, IntentKey, Request};
use quorate_voting::{BuildResults, Event};
use quorate_wire::{Clock, Delivery, Frame, Ledger, Log, Reply, StopFlag, Store, StoreRepair};

use crate::{RouterInput, ShardInput};

/// The queues of one executor, with all its other I/O. A driver decides nothing.
pub trait Driver: Builder + Clock + Ledger + Log + StopFlag + Store + StoreRepair {
    /// Identifies a waiting client.
    type Waiter: Clone;

    /// Drains `inputs` into the shard's queue.
    fn send_to_shard(&self, shard_index: usize, inputs: &mut Vec<ShardInput<Self::Waiter>>);

    fn get_shard_queue_length(&self, shard_index: usize) -> usize;

    /// Drains `inputs` into the router's queue.
    fn send_to_router(&self, inputs: &mut Vec<RouterInput<Self::Waiter>>);

    fn send_reply(&self, waiter: Self::Waiter, reply: Reply);

    /// Drains `replies`. A driver can wake each client's connection once for all of its replies.
    fn send_replies(&self, replies: &mut Vec<(Self::Waiter, Reply)>) {
        replies.drain(..).for_each(|(waiter, reply)| self.send_reply(waiter, reply));
    }

    /// Drains a shard's `events`, which happened at cluster time `time_us`.
    fn record_events(&self, shard_index: usize, time_us: u64, events: &mut Vec<(IntentKey, Event)>);

    /// Keeps the values of the cap for which this executor refuses to vote, for the client and `explain`.
    fn record_exceeded_cap(&self, key: IntentKey, detail: String);
}

/// Turns requests into signed transactions.
pub trait Builder {
    /// Returns the hash of the action in `body`, unless that is the hash of `body` itself.
    fn compute_action_hash(&self, body: &[u8]) -> Option<ActionHash>;

    fn build_transactions(&self, requests: &[&Request]) -> BuildResults;
}

/// The router's connection to the peers.
pub trait PeerChannel<W> {
    /// Puts `incarnations` on every frame from now on.
    fn set_incarnations(&mut self, incarnations: &Incarnations);

    fn send_frame(&mut self, now_us: u64, receivers: ExecutorSet, frame: &Frame, delivery: Delivery);

    /// Returns how long a frame to `peer` waits in the network's queues, as the peer reports it.
    fn get_link_queue_us(&self, now_us: u64, peer: ExecutorIndex) -> u64;

    /// Passes `reply` to the client after the frames so far have left.
    fn send_reply(&mut self, now_us: u64, waiter: W, reply: Reply);
}
