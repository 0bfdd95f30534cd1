//! Reuses the buffers of the transactions and bodies that a thread has encoded. Fresh ones would often lie outside the cache.

use std::cell::RefCell;

use super::MAX_TRANSACTION_BYTES;
use crate::MAX_BATCH_SIZE;

thread_local!(static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = RefCell::default());

/// Returns an empty buffer.
pub(crate) fn take_buffer() -> Vec<u8> {
    SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(MAX_TRANSACTION_BYTES))
}

pub(crate) fn release_buffer(mut buffer: Vec<u8>) {
    buffer.clear();
    SPARE_BUFFERS.with_borrow_mut(|spare| spare.extend((spare.len() < MAX_BATCH_SIZE).then_some(buffer)));
}
