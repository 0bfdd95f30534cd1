//! A call that has no result yet.

use quorate_api::proto::Provisional;
use quorate_api::{ApiError, Call, Operation};
use quorate_types::{ExecutorSet, MAX_EXECUTOR_COUNT, Slot};

use super::NEVER;
use super::link::Link;

const FIRST_BACKOFF_US: u64 = 100_000;
const MAX_BACKOFF_DOUBLING_COUNT: u32 = 4;

pub struct NewCall<C = ()> {
    /// The router does not read an intent's bytes.
    pub operation: Operation,
    pub wait_ms: Option<u32>,
    /// The pin of an intent that names none.
    pub default_pin_slot: Option<Slot>,
    /// The intent's pin, named or not. It tells an invalid pin from an executor that lags.
    pub pinned_slot: Option<Slot>,
    /// A minority can answer for a slot-bound id, so an outage does not keep such a call in the client.
    pub is_slot_bound: bool,
    /// The end of the intent's window, on the router's clock.
    pub deadline_us: u64,
    pub timeout_us: u64,
    /// An intent goes there first, if that executor is healthy. A read goes nowhere else.
    pub endpoint_index: Option<usize>,
    /// Identifies the call in events. With `None` it has no [`Event::Reply`](super::Event::Reply).
    pub context: Option<u64>,
    pub completion: Option<C>,
}

impl<C> NewCall<C> {
    pub fn new(operation: Operation, deadline_us: u64, timeout_us: u64) -> Self {
        Self {
            operation,
            wait_ms: None,
            default_pin_slot: None,
            pinned_slot: None,
            is_slot_bound: false,
            deadline_us,
            timeout_us,
            endpoint_index: None,
            context: None,
            completion: None,
        }
    }
}

pub(super) struct OpenCall<C> {
    pub call: NewCall<C>,
    pub expires_at_us: u64,
    pub review_at_us: u64,
    /// No copy is sent before this time.
    pub resend_at_us: u64,
    /// By endpoint index.
    pub sent_at_us: [u64; MAX_EXECUTOR_COUNT],
    /// The score and the answer time of the newest copy's executor at that time. A growing queue must not raise them.
    pub sent_score_us: u64,
    pub answer_time_us: u64,
    /// The endpoints that have a copy and have not replied. A finished call stays until they have, for the observer.
    pub waiting: ExecutorSet,
    pub acknowledged: ExecutorSet,
    /// The endpoints that got a copy since the last backoff.
    pub tried: ExecutorSet,
    /// The endpoints whose copy was charged to the retry budget.
    pub charged: ExecutorSet,
    pub backoff_count: u32,
    /// The last pending reason or error of a call that an executor may have taken.
    pub indeterminate_reason: Option<String>,
    pub last_error: Option<ApiError>,
    pub provisional: Option<Box<Provisional>>,
    /// The call is unfinished, has no provisional result, and its deadline has not passed.
    pub is_live: bool,
    pub is_backlogged: bool,
    pub is_finished: bool,
}

impl<C> OpenCall<C> {
    pub fn new(call: NewCall<C>, now_us: u64) -> Self {
        Self {
            expires_at_us: now_us.saturating_add(call.timeout_us),
            review_at_us: NEVER,
            resend_at_us: 0,
            sent_at_us: [0; MAX_EXECUTOR_COUNT],
            sent_score_us: 0,
            answer_time_us: 0,
            waiting: ExecutorSet::EMPTY,
            acknowledged: ExecutorSet::EMPTY,
            tried: ExecutorSet::EMPTY,
            charged: ExecutorSet::EMPTY,
            backoff_count: 0,
            indeterminate_reason: None,
            last_error: None,
            provisional: None,
            is_live: now_us < call.deadline_us,
            is_backlogged: false,
            is_finished: false,
            call,
        }
    }

    pub fn is_intent(&self) -> bool {
        matches!(self.call.operation, Operation::Submit(_))
    }

    /// A call with an effect is followed until its answer is final. A read ends with any answer.
    pub fn has_effect(&self) -> bool {
        !matches!(self.call.operation, Operation::GetIntentId(_))
    }

    pub fn get_fixed_endpoint(&self) -> Option<usize> {
        self.call.endpoint_index.filter(|_| !self.has_effect())
    }

    pub fn awaits_acknowledgement(&self, index: usize) -> bool {
        self.is_intent() && !self.acknowledged.contains(index)
    }

    pub fn find_newest_copy(&self) -> Option<usize> {
        self.waiting.iter().max_by_key(|&index| self.sent_at_us[index])
    }

    pub fn record_copy(&mut self, index: usize, link: &Link, now_us: u64) {
        self.waiting.insert(index);
        self.tried.insert(index);
        self.acknowledged.remove(index);
        (self.sent_at_us[index], self.is_backlogged) = (now_us, false);
        (self.sent_score_us, self.answer_time_us) = (link.get_score_us(now_us), link.get_answer_time_us());
    }

    pub fn start_backoff(&mut self, now_us: u64) {
        self.resend_at_us = now_us + (FIRST_BACKOFF_US << self.backoff_count.min(MAX_BACKOFF_DOUBLING_COUNT));
        self.backoff_count += 1;
        self.tried = self.waiting;
    }

    pub fn to_message(&self, tag: u64) -> Call {
        let NewCall { operation, wait_ms, default_pin_slot, .. } = &self.call;
        Call { tag, wait_ms: *wait_ms, default_pin_slot: *default_pin_slot, operation: Some(operation.clone()) }
    }
}
