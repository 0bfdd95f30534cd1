//! Input that can no longer help an intent to land. It waits until the live intents leave time for it, because after a
//! partition or an outage there is more of it than of live input.

use std::collections::VecDeque;

use quorate_rules::MAX_MEMBER_COUNT;
use quorate_voting::{ClientRequest, estimate_step_cost};
use quorate_wire::Message;

use crate::ShardInput;

/// The most that waits, by [`estimate_step_cost`].
const CAPACITY: usize = 100_000;
/// Expired requests start their intents at most this often, unless they fill a batch.
const CALL_INTERVAL_US: u64 = 20_000;

pub enum DeferredWork<W> {
    Input(ShardInput<W>),
    /// They have had their `Accepted`.
    Calls(Vec<ClientRequest<W>>),
}

impl<W> DeferredWork<W> {
    /// See [`estimate_step_cost`].
    pub fn estimate_cost(&self) -> usize {
        match self {
            Self::Input(ShardInput::Message { message, .. }) => estimate_step_cost(message.count_members()),
            Self::Input(_) => 1,
            Self::Calls(calls) => estimate_step_cost(calls.len()),
        }
    }
}

pub struct DeferredInputs<W> {
    queue: VecDeque<DeferredWork<W>>,
    /// The sum for `queue`.
    cost: usize,
    /// The expired requests that wait to form a batch.
    calls: Vec<ClientRequest<W>>,
    next_calls_us: u64,
}

impl<W> DeferredInputs<W> {
    pub fn new() -> Self {
        Self { queue: VecDeque::new(), cost: 0, calls: Vec::new(), next_calls_us: 0 }
    }

    /// Returns whether `input` only serves an answer, given that cluster time is `time_ms`.
    pub fn is_deferrable(input: &ShardInput<W>, time_ms: u64) -> bool {
        match input {
            ShardInput::ClientRequest { request, .. } => request.deadline_ms < time_ms,
            ShardInput::ClientQuery { .. } => true,
            ShardInput::Message { message, .. } => match message {
                Message::Request { request, .. } => request.deadline_ms < time_ms,
                Message::Record { terms, .. } | Message::Close { terms, .. } | Message::Proposal { terms, .. } => {
                    terms.deadline_ms < time_ms
                }
                Message::Outcome { outcome, is_ingress, .. } => *is_ingress || outcome.get_signature().is_none(),
                Message::Query { needs_records, .. } => !needs_records,
                Message::Batch(batch) => batch.find_deadline_ms().is_some_and(|deadline_ms| deadline_ms < time_ms),
                _ => false,
            },
            _ => false,
        }
    }

    /// Returns the monotonic time from which [`Self::pop`] has work.
    pub fn find_timeout_us(&self) -> Option<u64> {
        if self.queue.is_empty() { (!self.calls.is_empty()).then_some(self.next_calls_us) } else { Some(0) }
    }

    pub fn is_full(&self) -> bool {
        self.cost >= CAPACITY
    }

    pub fn push(&mut self, input: ShardInput<W>) {
        match input {
            ShardInput::ClientRequest { request, waiter, timeout_us, may_start: true } => {
                self.calls.push(ClientRequest { request, waiter, timeout_us });
                if self.calls.len() == MAX_MEMBER_COUNT {
                    self.queue_calls();
                }
            }
            input => self.queue_work(DeferredWork::Input(input)),
        }
    }

    fn queue_calls(&mut self) {
        let calls = std::mem::take(&mut self.calls);
        self.queue_work(DeferredWork::Calls(calls));
    }

    fn queue_work(&mut self, work: DeferredWork<W>) {
        self.cost += work.estimate_cost();
        self.queue.push_back(work);
    }

    pub fn pop(&mut self, now_us: u64) -> Option<DeferredWork<W>> {
        if !self.calls.is_empty() && now_us >= self.next_calls_us {
            self.queue_calls();
            self.next_calls_us = now_us + CALL_INTERVAL_US;
        }
        self.queue.pop_front().inspect(|work| self.cost -= work.estimate_cost())
    }

    /// Drops the peers' messages, as a change of incarnations requires: their senders may be superseded.
    pub fn discard_messages(&mut self) {
        self.queue.retain(|work| !matches!(work, DeferredWork::Input(ShardInput::Message { .. })));
        self.cost = self.queue.iter().map(DeferredWork::estimate_cost).sum();
    }
}
