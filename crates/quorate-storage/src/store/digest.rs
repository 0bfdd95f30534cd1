//! Digests of the keys at their sequence numbers, which show whether two files belong to one history.
//!
//! A digest is a sum with one term per record, so an index run gives it in hash order and a segment in sequence order.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use quorate_types::IntentKey;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::page::{HASH_BITS, compute_index_hash};

/// The default is the digest of no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Digest(pub u64);

/// Returns a pseudorandom odd number, which has an inverse modulo 2^64.
fn compute_weight(sequence: u64) -> u64 {
    xxh3_64(&sequence.to_le_bytes()) | 1
}

impl Digest {
    pub fn from_hash(sequence: u64, index_hash: u64) -> Self {
        Self((index_hash + 1).wrapping_mul(compute_weight(sequence)))
    }

    pub fn from_key(sequence: u64, key: IntentKey) -> Self {
        Self::from_hash(sequence, compute_index_hash(key))
    }

    /// Reverses [`Digest::from_hash`]. Any other digest gives `None`, except one in 2^24.
    pub fn find_hash(self, sequence: u64) -> Option<u64> {
        let weight = compute_weight(sequence);
        // Each step of Newton's method doubles the number of correct bits, which starts at 3.
        let inverse =
            (0..5).fold(weight, |value, _| value.wrapping_mul(2_u64.wrapping_sub(weight.wrapping_mul(value))));
        self.0.wrapping_mul(inverse).checked_sub(1).filter(|hash| hash >> HASH_BITS == 0)
    }
}

impl Add for Digest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Digest {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        digests.fold(Self::default(), Self::add)
    }
}

/// The digests of the first `count` outcomes of a store, including those that were dropped later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PrefixDigest {
    pub count: u64,
    pub full_segments: Digest,
    /// The records after the full segments.
    pub tail: Digest,
}
