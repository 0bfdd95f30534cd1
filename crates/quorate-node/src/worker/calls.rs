//! The admitted requests of clients, which wait here to form batches. `journal/batch-path.md` has the measurements.
//!
//! Without a present or recurring backlog they wait only for the end of the pass's input. Under one, a full batch saves more time than its wait costs.

use quorate_rules::MAX_MEMBER_COUNT;
use quorate_types::Priority;
use quorate_voting::ClientRequest;

/// The wait under a backlog is the quorum's queue divided by this, within the range below.
const QUEUE_PER_HOLD: u64 = 3;
const HOLDS_US: (u64, u64) = (2_000, 10_000);
/// A request with less time left waits for a proportionally shorter time.
const FULL_HOLD_REMAINING_US: u64 = 200_000;

pub struct HeldCalls<W> {
    calls: Vec<ClientRequest<W>>,
    /// The earliest end of their holds.
    due_us: u64,
    hold_us: u64,
}

impl<W> HeldCalls<W> {
    pub fn new() -> Self {
        Self { calls: Vec::new(), due_us: u64::MAX, hold_us: HOLDS_US.0 }
    }

    /// Full batches shorten the queue of `queue_us` by more than their wait adds.
    pub fn set_queue(&mut self, queue_us: u64) {
        self.hold_us = (queue_us / QUEUE_PER_HOLD).clamp(HOLDS_US.0, HOLDS_US.1);
    }

    pub fn push(&mut self, now_us: u64, call: ClientRequest<W>, remaining_us: u64) {
        // A high priority overtakes the queue.
        let hold_us = if call.request.flags.priority == Priority::High { HOLDS_US.0 } else { self.hold_us };
        let hold_us = hold_us * remaining_us.min(FULL_HOLD_REMAINING_US) / FULL_HOLD_REMAINING_US;
        self.due_us = self.due_us.min(now_us + hold_us);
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
