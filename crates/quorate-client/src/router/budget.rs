//! The limits on extra copies, which keep an overload or an outage from multiplying the traffic.

use std::collections::VecDeque;

use super::NEVER;

/// This many new calls restore one copy.
const CALLS_PER_COPY: usize = 10;
/// The budget is full again after this time without a copy.
const RESET_PERIOD_US: u64 = 2_000_000;
/// The default window, so that the calls of one period are about as many as can be live.
const RATE_PERIOD_US: u64 = 300_000;

/// The largest backlog since it was last empty is resent within this time, so the rate follows the client's own.
const BACKLOG_PERIOD_US: u64 = 10_000_000;
const MAX_BACKLOG_INTERVAL_US: u64 = 100_000;
/// How far a late timer may catch up.
const MAX_BACKLOG_BURST_US: u64 = 20_000;

/// Why a copy is sent. The more certain a miss is without it, the more of the budget it may use.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// It only saves time.
    EarlyHedge,
    /// It goes to an executor that has failed, like all others.
    Outage,
    /// An executor can fail with one window of calls, and gets as many again before a hedge has shown that.
    Hedge,
    /// It follows a rejection.
    Retry,
    /// It is the last chance of a call whose executor has failed or is silent. That executor gets no further calls, so
    /// such copies need no limit.
    Failover,
}

/// A token bucket for hedges and retries. A copy that lands the intent is refunded, so only useless copies drain it.
#[derive(Default)]
pub(super) struct RetryBudget {
    /// In units of one call.
    used_token_count: usize,
    spent_at_us: u64,
    /// The index of the present [`RATE_PERIOD_US`], and the calls in that period and in the one before it.
    period_index: u64,
    call_counts: [usize; 2],
}

impl RetryBudget {
    pub fn record_call(&mut self, now_us: u64) {
        self.used_token_count = self.used_token_count.saturating_sub(1);
        let period_index = now_us / RATE_PERIOD_US;
        match period_index - std::mem::replace(&mut self.period_index, period_index) {
            0 => self.call_counts[0] += 1,
            1 => self.call_counts = [1, self.call_counts[0]],
            _ => self.call_counts = [1, 0],
        }
    }

    pub fn refund_copy(&mut self) {
        self.used_token_count = self.used_token_count.saturating_sub(CALLS_PER_COPY);
    }

    /// The bucket's size follows the client's traffic, and lets a single call get past two failures.
    pub fn try_spend(&mut self, purpose: Purpose, live_count: usize, now_us: u64) -> bool {
        if now_us >= self.spent_at_us + RESET_PERIOD_US {
            self.used_token_count = 0;
        }
        let call_count = live_count.max(self.call_counts[0]).max(self.call_counts[1]);
        let capacity = match purpose {
            Purpose::EarlyHedge => live_count.div_ceil(3),
            Purpose::Outage => call_count + 1,
            Purpose::Hedge => 2 * call_count + 1,
            Purpose::Retry => 3 * call_count + 1,
            Purpose::Failover => usize::MAX / CALLS_PER_COPY,
        };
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
