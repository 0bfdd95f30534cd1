//! Sets of executors as bit masks.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use serde::{Deserialize, Serialize};

/// The largest supported cluster.
pub const MAX_EXECUTOR_COUNT: usize = 7;

/// The position of an executor in the cluster configuration.
pub type ExecutorIndex = usize;

/// A set of executors. Bit `i` stands for executor index `i`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExecutorSet(pub u8);

impl ExecutorSet {
    pub const EMPTY: Self = Self(0);

    pub const fn from_index(index: ExecutorIndex) -> Self {
        Self(1 << index)
    }

    /// Returns the set of all executors of a cluster of `executor_count`.
    pub const fn from_count(executor_count: usize) -> Self {
        Self((1 << executor_count) - 1)
    }

    pub const fn contains(self, index: ExecutorIndex) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn insert(&mut self, index: ExecutorIndex) {
        self.0 |= 1 << index;
    }

    pub fn remove(&mut self, index: ExecutorIndex) {
        self.0 &= !(1 << index);
    }

    pub const fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = ExecutorIndex> + Clone {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let index = (bits != 0).then(|| bits.trailing_zeros() as usize);
            bits &= bits.wrapping_sub(1);
            index
        })
    }

    /// Returns the members for which `predicate` holds.
    pub fn filter(self, mut predicate: impl FnMut(ExecutorIndex) -> bool) -> Self {
        self.iter().filter(|&index| predicate(index)).collect()
    }
}

impl FromIterator<ExecutorIndex> for ExecutorSet {
    fn from_iter<T: IntoIterator<Item = ExecutorIndex>>(indexes: T) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}

impl BitOr for ExecutorSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for ExecutorSet {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for ExecutorSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for ExecutorSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for ExecutorSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
