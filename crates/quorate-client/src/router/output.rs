//! The messages that the driver takes from the router.

use std::collections::VecDeque;

use quorate_api::Call;
use quorate_api::limits::{MAX_BATCH_CALL_COUNT, MAX_DATAGRAM_BATCH_BYTES, MAX_MESSAGE_BYTES};
use quorate_api::proto::CallBatch;
use quorate_types::ExecutorSet;

use super::call::OpenCall;
use super::call_table::CallTable;
use super::{PING_TAG, Router};

/// A bound on the bytes that a call adds to its batch, besides its own.
const FRAMING_BYTES: usize = 4;
/// More than a datagram holds.
const INITIAL_MESSAGE_COUNT: usize = 32;

impl<C> Router<C> {
    /// Returns the endpoints for which [`Self::take_batch`] has had news since the last use of this function.
    pub fn take_endpoints_with_output(&mut self) -> ExecutorSet {
        std::mem::take(&mut self.endpoints_with_output)
    }

    /// Returns the same for [`Self::take_datagram`].
    pub fn take_endpoints_with_datagrams(&mut self) -> ExecutorSet {
        std::mem::take(&mut self.endpoints_with_datagrams)
    }

    /// Returns whether either of the two would return an endpoint.
    pub fn has_output(&self) -> bool {
        !self.endpoints_with_output.is_empty() || self.has_datagrams()
    }

    pub fn has_datagrams(&self) -> bool {
        !self.endpoints_with_datagrams.is_empty()
    }

    /// Returns the next message of an endpoint's stream. Call it until it returns `None`.
    pub fn take_batch(&mut self, index: usize, now_us: u64) -> Option<CallBatch> {
        let link = self.links[index].as_mut()?;
        let mut capacity = Capacity { call_count: MAX_BATCH_CALL_COUNT - 1, byte_count: MAX_MESSAGE_BYTES - 64 };
        let mut calls = capacity.take_messages(&mut link.outbox, &self.calls, |_| true);
        let backups = capacity.take_messages(&mut link.backup_outbox, &self.calls, |call| call.is_live);
        if link.take_ping(now_us) {
            calls.insert(0, Call { tag: PING_TAG, ..Call::default() });
        }
        link.record_send(now_us);
        let has_messages = !calls.is_empty() || !backups.is_empty();
        has_messages.then_some(CallBatch { calls, backups, defers_acknowledgements: true })
    }

    /// Returns the sequence number and the content of the next datagram. Call it until it returns `None`.
    pub fn take_datagram(&mut self, index: usize) -> Option<(u64, CallBatch)> {
        let path = self.links[index].as_mut()?.datagrams.as_mut()?;
        let mut capacity = Capacity { call_count: MAX_BATCH_CALL_COUNT, byte_count: MAX_DATAGRAM_BATCH_BYTES };
        let backups = capacity.take_messages(&mut path.outbox, &self.calls, |call| call.is_live);
        Some((path.take_sequence(!backups.is_empty())?, CallBatch { backups, ..CallBatch::default() }))
    }
}

/// What a batch can still hold.
struct Capacity {
    call_count: usize,
    byte_count: usize,
}

impl Capacity {
    /// Removes tags from `outbox` while their messages fit, and skips the calls that no longer need one.
    fn take_messages<C>(
        &mut self,
        outbox: &mut VecDeque<u64>,
        calls: &CallTable<OpenCall<C>>,
        is_needed: fn(&OpenCall<C>) -> bool,
    ) -> Vec<Call> {
        let mut messages = Vec::with_capacity(outbox.len().min(INITIAL_MESSAGE_COUNT));
        while let Some(&tag) = outbox.front() {
            if let Some(call) = calls.get(&tag).filter(|call| is_needed(call)) {
                let message = call.to_message(tag);
                let byte_count = prost::Message::encoded_len(&message) + FRAMING_BYTES;
                if self.call_count == 0 || byte_count > self.byte_count {
                    break;
                }
                self.call_count -= 1;
                self.byte_count -= byte_count;
                messages.push(message);
            }
            outbox.pop_front();
        }
        messages
    }
}
