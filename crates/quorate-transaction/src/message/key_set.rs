//! Assigns indexes to a transaction's distinct account keys without allocating.

use arrayvec::ArrayVec;
use quorate_types::RefusalReason;
use solana_address::Address;

use super::MAX_ACCOUNT_COUNT;
use crate::ValidationError;

/// A hash set with linear probing. At most a quarter of the buckets are used, so a probe ends within 65 steps
/// whatever the keys are.
pub(crate) struct KeySet<'a> {
    keys: ArrayVec<&'a Address, MAX_ACCOUNT_COUNT>,
    /// Indexes into `keys`, or `EMPTY_BUCKET`.
    buckets: [u8; 256],
}

const EMPTY_BUCKET: u8 = u8::MAX;

impl<'a> KeySet<'a> {
    pub fn new() -> Self {
        Self { keys: ArrayVec::new(), buckets: [EMPTY_BUCKET; 256] }
    }

    /// Returns the keys in the order of first insertion.
    pub fn get_keys(&self) -> &[&'a Address] {
        &self.keys
    }

    /// Returns the index of `key`, which is new if the set lacks it.
    #[inline(always)]
    pub fn insert(&mut self, key: &'a Address) -> Result<u8, ValidationError> {
        match self.search_buckets(key) {
            Ok(index) => Ok(index),
            Err(_) if self.keys.is_full() => Err(create_overflow_error(key)),
            Err(bucket) => {
                let index = self.keys.len() as u8;
                self.buckets[usize::from(bucket)] = index;
                self.keys.push(key);
                Ok(index)
            }
        }
    }

    pub fn find_index(&self, key: &Address) -> Option<u8> {
        self.search_buckets(key).ok()
    }

    /// Returns the index of `key`, or the empty bucket that it would occupy.
    #[inline]
    fn search_buckets(&self, key: &Address) -> Result<u8, u8> {
        // Vanity addresses share a prefix or a suffix, so the hash uses a byte from the middle.
        let mut bucket = key.as_array()[13];
        loop {
            let index = self.buckets[usize::from(bucket)];
            match self.keys.get(usize::from(index)) {
                None => return Err(bucket),
                Some(candidate) if candidate.as_array() == key.as_array() => return Ok(index),
                Some(_) => bucket = bucket.wrapping_add(1),
            }
        }
    }
}

#[cold]
fn create_overflow_error(key: &Address) -> ValidationError {
    let message = format!("account {key} exceeds the maximum of {MAX_ACCOUNT_COUNT} distinct accounts per transaction");
    ValidationError::new(RefusalReason::TransactionTooLarge, message)
}
