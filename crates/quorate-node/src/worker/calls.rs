//! The admitted requests of clients, which wait here to form batches. `journal/batch-path.md` has the measurements.
//!
//! Without a present or recurring backlog they wait only for the end of the pass's input. Under one, a full batch saves more time than its wait costs.

use quorate_rules::MAX_MEMBER_COUNT;
use quorate_voting::ClientRequest;

/// The longest wait under a backlog.
const MAX_HOLD_US: u64 = 2_000;
/// A request waits for at most its remaining time divided by this.
const REMAINING_TIME_PER_HOLD: u64 = 100;

pub struct HeldCalls<W> {
    calls: Vec<ClientRequest<W>>,
    /// The earliest end of their holds.
    due_us: u64,
}

impl<W> HeldCalls<W> {
    pub fn new() -> Self {
        Self { calls: Vec::new(), due_us: u64::MAX }
    }

    pub fn push(&mut self, now_us: u64, call: ClientRequest<W>, remaining_us: u64) {
        self.due_us = self.due_us.min(now_us + MAX_HOLD_US.min(remaining_us / REMAINING_TIME_PER_HOLD));
        self.calls.push(call);
    }

    pub fn is_full(&self) -> bool {
        self.calls.len() >= MAX_MEMBER_COUNT
    }

    pub fn find_timeout_us(&self) -> Option<u64> {
        (!self.calls.is_empty()).then_some(self.due_us)
    }

    /// Returns the calls, which the caller must drain.
    pub fn release_calls(&mut self) -> &mut Vec<ClientRequest<W>> {
        self.due_us = u64::MAX;
        &mut self.calls
    }
}
