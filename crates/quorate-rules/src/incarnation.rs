//! Incarnations: each start of an executor supersedes everything that its earlier starts said.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use serde::{Deserialize, Serialize};

/// One start of an executor. The order of the fields is the order of incarnations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// At least the ledger's newest slot after the start, so above the incarnations that every reachable peer forgot.
    pub slot: Slot,
    pub counter: u64,
    /// Separates two processes that start from copies of one disk. The bits of [`DISK_ID_MASK`] are drawn only at a disk's
    /// first start.
    pub nonce: u64,
}

const DISK_ID_MASK: u64 = 0xff_ffff << 40;

impl Incarnation {
    /// Returns the nonce of the next start on the disk that has chosen this incarnation.
    pub fn derive_nonce(self, random_bits: u64) -> u64 {
        if self == Self::default() { random_bits } else { self.nonce & DISK_ID_MASK | random_bits & !DISK_ID_MASK }
    }

    /// Returns whether both incarnations were chosen on one disk, or on copies of one. No rule of the fault model needs this.
    pub fn has_same_disk(self, other: Self) -> bool {
        (self.nonce ^ other.nonce) & DISK_ID_MASK == 0
    }
}

/// The newest known incarnation of each executor. The order is lexicographic, so a merge never lowers a vector.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnations(pub [Incarnation; MAX_EXECUTOR_COUNT]);

impl Incarnations {
    /// Returns whether the records that `author` wrote in `incarnation` count.
    pub fn is_current(&self, author: ExecutorIndex, incarnation: Incarnation) -> bool {
        self.0[author] == incarnation
    }

    /// Takes the newer incarnation of each executor. Returns the executors whose incarnation changed.
    pub fn merge(&mut self, other: &Self) -> ExecutorSet {
        let superseded = ExecutorSet::from_count(MAX_EXECUTOR_COUNT).filter(|index| other.0[index] > self.0[index]);
        superseded.iter().for_each(|index| self.0[index] = other.0[index]);
        superseded
    }
}
