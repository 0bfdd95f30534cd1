//! Input that can no longer help an intent to land. It waits until the live intents leave time for it, because after a
//! partition or an outage there is more of it than of live input.

use std::collections::VecDeque;

use quorate_wire::Message;

use crate::ShardInput;

const CAPACITY: usize = 100_000;

pub struct DeferredInputs<W>(VecDeque<ShardInput<W>>);

impl<W> DeferredInputs<W> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Returns whether `input` only serves an answer, given that cluster time is `time_ms`.
    pub fn is_deferrable(input: &ShardInput<W>, time_ms: u64) -> bool {
        match input {
            _ if !input.get_requests().is_empty() => input.get_requests().iter().all(|each| each.deadline_ms < time_ms),
            ShardInput::Message {
                message: Message::Record { terms, .. } | Message::Close { terms, .. } | Message::Proposal { terms, .. },
                ..
            } => terms.deadline_ms < time_ms,
            ShardInput::Message { message: Message::Outcome { outcome, is_ingress, .. }, .. } => {
                *is_ingress || outcome.get_signature().is_none()
            }
            ShardInput::Message { message: Message::Query { needs_records, .. }, .. } => !needs_records,
            ShardInput::ClientQuery { .. } => true,
            _ => false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= CAPACITY
    }

    pub fn push(&mut self, input: ShardInput<W>) {
        self.0.push_back(input);
    }

    pub fn pop(&mut self) -> Option<ShardInput<W>> {
        self.0.pop_front()
    }

    /// Drops the peers' messages, as a change of incarnations requires: their senders may be superseded.
    pub fn discard_messages(&mut self) {
        self.0.retain(|input| !matches!(input, ShardInput::Message { .. }));
    }
}
