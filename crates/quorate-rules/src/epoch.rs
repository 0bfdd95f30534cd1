//! Epochs: the cluster's configurations, which the ledger orders.
//!
//! An [`EpochRecord`] is the memo of a transaction. It is self-contained, so an executor needs only the newest one. Of the
//! records with one number, the one in the lowest slot wins. A minority's ledger nodes may omit that one, so it counts only
//! once a quorum has followed its block and knows no better record.

use std::cmp::Reverse;

use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use serde::{Deserialize, Serialize};

use crate::Incarnations;

pub type EpochNumber = u64;

/// The default is epoch 0, which has no transaction and in which every executor is a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochRecord {
    pub number: EpochNumber,
    /// The executors outside the in-sync set.
    pub removed: ExecutorSet,
    /// The epoch in which each member's present membership began.
    pub join_numbers: [EpochNumber; MAX_EXECUTOR_COUNT],
    pub incarnations: Incarnations,
}

impl EpochRecord {
    /// Returns whether both epochs have the same members, each since the same epoch.
    pub fn has_same_members(&self, other: &Self) -> bool {
        (self.removed, self.join_numbers) == (other.removed, other.join_numbers)
    }

    /// Returns whether `executor` is a member that has every refusal. Its disk completed its last copy in `transferred_epoch`.
    pub fn is_synced(&self, executor: ExecutorIndex, transferred_epoch: Option<EpochNumber>) -> bool {
        !self.removed.contains(executor) && transferred_epoch >= Some(self.join_numbers[executor])
    }

    /// Returns the record that follows this one. No incarnation falls.
    pub fn create_successor(&self, removed: ExecutorSet, incarnations: &Incarnations) -> Self {
        let mut successor = Self { number: self.number + 1, removed, ..*self };
        (self.removed - removed).iter().for_each(|added| successor.join_numbers[added] = successor.number);
        successor.incarnations.merge(incarnations);
        successor
    }
}

/// A record in a final block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub record: EpochRecord,
    pub block: BlockTime,
}

impl Epoch {
    /// The greatest wins. A node that omits a transaction shifts the indexes in its block, so the content breaks a tie.
    fn to_rank(self) -> impl Ord {
        (self.record.number, Reverse(self.block.slot), self.record)
    }
}

/// What an executor knows of the records. Merging is commutative and idempotent, so any gossip converges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochKnowledge {
    /// The newest epoch that is known to have won.
    pub current: Epoch,
    /// The best record with a higher number.
    pub candidate: Option<Epoch>,
}

impl EpochKnowledge {
    pub fn add_candidate(&mut self, epoch: Epoch) {
        let best = self.candidate.unwrap_or(self.current);
        if epoch.record.number > self.current.record.number && epoch.to_rank() > best.to_rank() {
            self.candidate = Some(epoch);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        if other.current.record.number > self.current.record.number {
            self.current = other.current;
            self.candidate.take_if(|candidate| candidate.record.number <= other.current.record.number);
        }
        other.candidate.into_iter().for_each(|candidate| self.add_candidate(candidate));
    }

    /// Reports that a quorum with this same knowledge has followed the blocks through `slot`. Returns whether `current` is
    /// then the newest epoch through that slot.
    pub fn decide_through(&mut self, slot: Slot) -> bool {
        self.current = self.candidate.take_if(|candidate| candidate.block.slot <= slot).unwrap_or(self.current);
        self.candidate.is_none()
    }
}

/// The executors that have stored a record's incarnations and have built it identically.
#[derive(Clone, Copy, Debug, Default)]
pub struct Endorsers {
    pub all: ExecutorSet,
    /// Those that are synced in the previous epoch.
    pub synced: ExecutorSet,
    /// Those on which an operator has forced the recovery.
    pub forced: ExecutorSet,
}

impl Endorsers {
    /// Returns whether `record`, the successor of `previous`, may be sent. A removal must keep a quorum of synced members,
    /// one of which has an intact disk.
    pub fn permit_record(&self, previous: &EpochRecord, record: &EpochRecord, quorum_size: usize) -> bool {
        let keeps_quorum = |executors: ExecutorSet| (executors - record.removed).len() >= quorum_size;
        let is_removal = !(record.removed - previous.removed).is_empty();
        self.all.len() >= quorum_size && (!is_removal || keeps_quorum(self.synced) || keeps_quorum(self.forced))
    }
}

/// Returns the highest pin on which an executor may vote. It has followed the blocks through `followed_slot`, and every peer
/// has reported at least `peer_final_slot`. Either shows it each incarnation in a record through that slot, unless its
/// ledger node omits the record.
pub fn compute_max_pin_slot(followed_slot: Slot, peer_final_slot: Slot, fence_slots: u64) -> Slot {
    followed_slot.max(peer_final_slot) + fence_slots
}

/// Returns the slot through which a certificate with a process that the record in `record_slot` supersedes can land. One of
/// its voters lacks the record, and so has followed at most the slot before.
pub fn compute_superseded_expiry_slot(record_slot: Slot, fence_slots: u64, lifetime_slots: u64) -> Slot {
    record_slot + fence_slots + lifetime_slots - 1
}
