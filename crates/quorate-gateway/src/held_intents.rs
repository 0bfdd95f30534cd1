//! Charges the encoded intents that outlive their message to their token.

use bytes::Bytes;
use quorate_api::{ApiError, Call, Operation};

use crate::quotas::{CountedBytes, Resource};
use crate::tokens::Caller;

/// The state that a held call has besides its intent.
const CALL_OVERHEAD_BYTES: usize = 256;

/// Moves the intents of `calls` into one buffer, which counts against `resource` while any of them is held. A slice of the
/// received message would keep all of that allocated.
pub(crate) fn copy_intents(caller: &Caller, resource: Resource, calls: &mut [Call]) -> Result<(), ApiError> {
    let intent_bytes: usize = iter_intents(calls).map(|intent| intent.len()).sum();
    if intent_bytes == 0 {
        iter_intents(calls).for_each(|intent| *intent = Bytes::new());
        return Ok(());
    }
    let permit = caller.acquire_count(resource, intent_bytes + calls.len() * CALL_OVERHEAD_BYTES)?;
    let mut bytes = Vec::with_capacity(intent_bytes);
    iter_intents(calls).for_each(|intent| bytes.extend_from_slice(intent));
    let mut buffer = Bytes::from_owner(CountedBytes { bytes, _permit: permit });
    iter_intents(calls).for_each(|intent| *intent = buffer.split_to(intent.len()));
    Ok(())
}

fn iter_intents(calls: &mut [Call]) -> impl Iterator<Item = &mut Bytes> {
    calls.iter_mut().filter_map(|call| match &mut call.operation {
        Some(Operation::Submit(bytes)) => Some(bytes),
        _ => None,
    })
}
