//! The limits on extra copies, which keep an overload or an outage from multiplying the traffic.

use std::collections::VecDeque;

use super::NEVER;

/// This many new calls restore one copy.
const CALLS_PER_COPY: usize = 10;
/// The budget is full again after this time without a copy.
const RESET_PERIOD_US: u64 = 2_000_000;

/// The largest backlog since it was last empty is resent within this time, so the rate follows the client's own.
const BACKLOG_PERIOD_US: u64 = 10_000_000;
const MAX_BACKLOG_INTERVAL_US: u64 = 100_000;
/// How far a late timer may catch up.
const MAX_BACKLOG_BURST_US: u64 = 20_000;

/// A token bucket for hedges and retries. A copy that lands the intent is refunded, so only useless copies drain it.
#[derive(Default)]
pub(super) struct RetryBudget {
    /// In units of one call.
    used_token_count: usize,
    spent_at_us: u64,
}

impl RetryBudget {
    pub fn record_call(&mut self) {
        self.used_token_count = self.used_token_count.saturating_sub(1);
    }

    pub fn refund_copy(&mut self) {
        self.used_token_count = self.used_token_count.saturating_sub(CALLS_PER_COPY);
    }

    /// Takes one copy from a bucket that holds `capacity` copies.
    pub fn try_spend(&mut self, capacity: usize, now_us: u64) -> bool {
        if now_us >= self.spent_at_us + RESET_PERIOD_US {
            self.used_token_count = 0;
        }
        let is_allowed = self.used_token_count + CALLS_PER_COPY <= capacity * CALLS_PER_COPY;
        if is_allowed {
            (self.used_token_count, self.spent_at_us) = (self.used_token_count + CALLS_PER_COPY, now_us);
        }
        is_allowed
    }
}

/// The calls past their deadline that need a copy. They still need an answer, but must not delay those that can land.
#[derive(Default)]
pub(super) struct Backlog {
    /// It may hold tags of calls that have left the backlog.
    pub tags: VecDeque<u64>,
    max_length: usize,
    release_at_us: u64,
}

impl Backlog {
    pub fn push_tag(&mut self, tag: u64) {
        self.max_length = if self.tags.is_empty() { 1 } else { self.max_length.max(self.tags.len() + 1) };
        self.tags.push_back(tag);
    }

    pub fn get_release_time(&self) -> u64 {
        if self.tags.is_empty() { NEVER } else { self.release_at_us }
    }

    pub fn record_release(&mut self, now_us: u64) {
        let interval_us = (BACKLOG_PERIOD_US / self.max_length as u64).min(MAX_BACKLOG_INTERVAL_US);
        self.release_at_us = self.release_at_us.max(now_us.saturating_sub(MAX_BACKLOG_BURST_US)) + interval_us;
    }

    pub fn postpone_release(&mut self, now_us: u64) {
        self.release_at_us = now_us + MAX_BACKLOG_INTERVAL_US;
    }
}
