//! Decides which executor gets which call, and when. It has no I/O and no clock: the driver supplies both.
//!
//! Every copy of an intent has the same bytes, so no decision here can make an intent land twice.

mod backlog;
mod budget;
mod delay;
mod link;
mod replies;
mod resends;
mod selection;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use hashbrown::HashMap;
use quorate_api::limits::{MAX_BATCH_CALL_COUNT, MAX_INTENT_BYTES, MAX_MESSAGE_BYTES};
use quorate_api::proto::ServerState;
use quorate_api::{ApiError, Call, ErrorCode, IntentStatus, Operation};
use quorate_types::{ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use tokio::sync::oneshot;

use self::backlog::Backlog;
use self::budget::CopyBudget;
use self::link::{Health, Link};
use self::resends::SWEEP_INTERVAL;
use crate::options::ClientOptions;
use crate::results::{ClientError, FinalAnswer, Statistics};

const PING_TAG: u64 = 0;

pub(crate) type Completion = oneshot::Sender<Result<FinalAnswer, ClientError>>;

pub(crate) struct NewCall {
    pub operation: Operation,
    /// Whether an outage may keep the call in the client. A minority can answer a slot-bound intent, so that is sent.
    pub is_paced: bool,
    pub wait_ms: Option<u32>,
    pub timeout: Duration,
    /// After this time the call joins the [`Backlog`].
    pub window: Duration,
    /// An intent goes there first, if that executor is healthy. A read goes nowhere else.
    pub endpoint_index: Option<usize>,
    /// What the observer gets. `None` hides the call from it.
    pub context: Option<u64>,
    pub completion: Option<Completion>,
}

pub(crate) enum Notification {
    Reply { context: u64, endpoint_index: usize, reply: Result<IntentStatus, ApiError> },
    Finish { context: Option<u64>, completion: Option<Completion>, result: Result<FinalAnswer, ClientError> },
}

/// What the driver does once it has released the router.
#[derive(Default)]
pub(crate) struct Effects {
    pub endpoints_with_output: ExecutorSet,
    pub is_timer_earlier: bool,
    pub notifications: Vec<Notification>,
}

struct OpenCall {
    call: NewCall,
    expires_at: Instant,
    window_ends_at: Instant,
    /// The endpoints that have a copy and have not replied. A finished call stays until they have, for the observer.
    waiting: ExecutorSet,
    acknowledged: ExecutorSet,
    /// The endpoints that got a copy since the last backoff.
    tried: ExecutorSet,
    sent_at: [Instant; MAX_EXECUTOR_COUNT],
    /// No copy is sent before this time.
    resend_at: Instant,
    backoff_count: u32,
    /// The last pending reason or error of an intent that an executor may have taken.
    doubt: Option<String>,
    last_error: Option<ApiError>,
    /// `Some` after the one resend that follows an overload: its endpoint.
    overload_resend: Option<usize>,
    is_finished: bool,
}

impl OpenCall {
    fn is_intent(&self) -> bool {
        matches!(self.call.operation, Operation::Submit(_))
    }

    fn get_fixed_endpoint(&self) -> Option<usize> {
        self.call.endpoint_index.filter(|_| !self.is_intent())
    }
}

pub(crate) struct Router {
    /// By endpoint index. `None` while disconnected.
    links: Vec<Option<Link>>,
    /// By endpoint index: why the last stream ended or did not open.
    connection_errors: Vec<Option<ApiError>>,
    /// By endpoint index: the endpoints of its region.
    regions: Vec<ExecutorSet>,
    home_region: ExecutorSet,
    previous_endpoint: usize,
    /// Boxed, so that growing the table during an outage moves little memory.
    calls: HashMap<u64, Box<OpenCall>>,
    /// The calls that are not in the backlog, oldest first. It may hold tags of calls that have ended.
    live_tags: Vec<u64>,
    backlog: Backlog,
    unfinished_count: usize,
    max_in_flight_count: usize,
    last_tag: u64,
    hedge_budget: CopyBudget,
    overload_budget: CopyBudget,
    outage_budget: CopyBudget,
    sweep_at: Option<Instant>,
    timer_at: Option<Instant>,
    pub pin_slot: Option<Slot>,
    pub statistics: Statistics,
    pub effects: Effects,
}

impl Router {
    pub fn new(options: &ClientOptions, first_endpoint: usize, now: Instant) -> Self {
        let endpoints = &options.endpoints;
        let list_region = |region: &String| {
            ExecutorSet::from_count(endpoints.len()).filter(|index| endpoints[index].region == *region)
        };
        Self {
            links: endpoints.iter().map(|_| None).collect(),
            connection_errors: vec![None; endpoints.len()],
            regions: endpoints.iter().map(|endpoint| list_region(&endpoint.region)).collect(),
            home_region: options.region.as_ref().map(list_region).unwrap_or_default(),
            previous_endpoint: first_endpoint,
            calls: HashMap::new(),
            live_tags: Vec::new(),
            backlog: Backlog::default(),
            unfinished_count: 0,
            max_in_flight_count: options.max_in_flight_count,
            last_tag: PING_TAG,
            hedge_budget: CopyBudget::new(now),
            overload_budget: CopyBudget::new(now),
            outage_budget: CopyBudget::new(now),
            sweep_at: None,
            timer_at: None,
            pin_slot: None,
            statistics: Statistics::default(),
            effects: Effects::default(),
        }
    }

    /// Returns the endpoint that gets the first copy, or `None` if the call waits for a ready executor.
    pub fn start_call(&mut self, call: NewCall, now: Instant) -> Result<Option<usize>, ApiError> {
        let limit = self.max_in_flight_count;
        if self.unfinished_count >= limit {
            let message = format_args!("the client has max_in_flight_count={limit} calls without a result");
            return Err(ErrorCode::RateLimited.with_message(message));
        }
        let endpoint_index = match (call.endpoint_index, &call.operation) {
            (Some(index), _) if index >= self.links.len() => {
                return Err(ApiError::from_field("endpoint index", index, format_args!("below {}", self.links.len())));
            }
            (Some(index), Operation::GetIntentId(_)) if self.links[index].is_none() => {
                return Err(self.explain_unavailability(ExecutorSet::from_index(index)));
            }
            (Some(index), Operation::GetIntentId(_)) => Some(index),
            (Some(index), _) if self.get_health(index, now) == Some(Health::Healthy) => Some(index),
            _ => self.select_first_endpoint(call.is_paced, now),
        };
        self.last_tag += 1;
        self.unfinished_count += 1;
        self.statistics.call_count += 1;
        self.hedge_budget.record_call(now);
        self.overload_budget.record_call(now);
        self.outage_budget.record_call(now);
        let open_call = OpenCall {
            expires_at: now + call.timeout,
            window_ends_at: now + call.window,
            call,
            waiting: ExecutorSet::EMPTY,
            acknowledged: ExecutorSet::EMPTY,
            tried: ExecutorSet::EMPTY,
            sent_at: [now; MAX_EXECUTOR_COUNT],
            resend_at: now,
            backoff_count: 0,
            doubt: None,
            last_error: None,
            overload_resend: None,
            is_finished: false,
        };
        self.calls.insert(self.last_tag, Box::new(open_call));
        self.live_tags.push(self.last_tag);
        if let Some(index) = endpoint_index {
            self.queue_copy(self.last_tag, index, now);
        }
        let sweep_at = *self.sweep_at.get_or_insert(now + SWEEP_INTERVAL);
        self.schedule_timer(sweep_at);
        Ok(endpoint_index)
    }

    fn list_endpoints(&self) -> ExecutorSet {
        ExecutorSet::from_count(self.links.len())
    }

    fn queue_copy(&mut self, tag: u64, index: usize, now: Instant) {
        let call = self.calls.get_mut(&tag).expect("the caller has just seen the call");
        call.waiting.insert(index);
        call.tried.insert(index);
        call.sent_at[index] = now;
        // A read has no acknowledgement.
        if call.is_intent() {
            call.acknowledged.remove(index)
        } else {
            call.acknowledged.insert(index)
        }
        self.links[index].as_mut().expect("only connected endpoints are selected").outbox.push_back(tag);
        self.effects.endpoints_with_output.insert(index);
    }

    /// Returns the calls of the next message to an endpoint.
    pub fn take_calls(&mut self, index: usize, now: Instant) -> Vec<Call> {
        let Some(link) = &mut self.links[index] else { return Vec::new() };
        let mut batch = Vec::with_capacity(link.outbox.len().min(MAX_BATCH_CALL_COUNT));
        if link.take_ping(now) {
            batch.push(Call { tag: PING_TAG, wait_ms: None, default_pin_slot: None, operation: None });
        }
        // The margin holds one more intent and the framing of a full batch.
        let mut free_bytes = MAX_MESSAGE_BYTES - 2 * MAX_INTENT_BYTES;
        while batch.len() < MAX_BATCH_CALL_COUNT
            && free_bytes > 0
            && let Some(tag) = link.outbox.pop_front()
        {
            let Some(call) = self.calls.get_mut(&tag) else { continue };
            call.sent_at[index] = now;
            if call.is_intent() {
                link.acknowledgement_queue.push_back((tag, now));
            }
            let call = Call {
                tag,
                wait_ms: call.call.wait_ms,
                default_pin_slot: None,
                operation: Some(call.call.operation.clone()),
            };
            free_bytes = free_bytes.saturating_sub(prost::Message::encoded_len(&call));
            batch.push(call);
        }
        if let Some(&(_, sent_at)) = link.acknowledgement_queue.front() {
            let due_at = sent_at + link.get_acknowledgement_timeout();
            self.schedule_timer(due_at);
        }
        batch
    }

    pub fn handle_connected(&mut self, index: usize, state: ServerState, round_trip: Duration, now: Instant) {
        self.links[index] = Some(Link::new(state, round_trip, now));
        self.connection_errors[index] = None;
        self.effects.endpoints_with_output.insert(index);
        self.update_pin(now);
        self.review_live_calls(now);
    }

    pub fn handle_disconnected(&mut self, index: usize, error: ApiError, now: Instant) {
        self.connection_errors[index] = Some(error.clone());
        let Some(link) = self.links[index].take() else { return };
        self.statistics.disconnect_count += 1;
        for tag in link.outbox {
            self.calls.entry(tag).and_modify(|call| call.waiting.remove(index));
        }
        for call in self.calls.values_mut().filter(|call| call.waiting.contains(index)) {
            call.waiting.remove(index);
            call.doubt = call.is_intent().then(|| error.to_string());
        }
        self.update_pin(now);
        self.review_live_calls(now);
    }

    /// Returns the time at which the driver calls [`Self::handle_timer`].
    pub fn get_timer(&self) -> Option<Instant> {
        self.timer_at
    }

    fn schedule_timer(&mut self, due_at: Instant) {
        if self.timer_at.is_none_or(|timer_at| due_at < timer_at) {
            self.timer_at = Some(due_at);
            self.effects.is_timer_earlier = true;
        }
    }

    pub fn handle_timer(&mut self, now: Instant) {
        for index in 0..self.links.len() {
            while let Some(tag) = self.pop_overdue_acknowledgement(index, now) {
                self.review_call(tag, now);
            }
            if self.links[index].as_mut().is_some_and(|link| link.queue_due_ping(now)) {
                self.effects.endpoints_with_output.insert(index);
            }
        }
        if self.sweep_at.is_some_and(|sweep_at| now >= sweep_at) {
            self.sweep_calls(now);
        }
        let link_times = self.links.iter().flatten().flat_map(|link| {
            let oldest = link.acknowledgement_queue.front();
            [oldest.map(|&(_, sent_at)| sent_at + link.get_acknowledgement_timeout()), link.get_ping_due_time()]
        });
        self.timer_at = link_times.chain([self.sweep_at]).flatten().min();
    }

    fn pop_overdue_acknowledgement(&mut self, index: usize, now: Instant) -> Option<u64> {
        let link = self.links[index].as_mut()?;
        loop {
            let &(tag, sent_at) = link.acknowledgement_queue.front()?;
            let is_missing =
                self.calls.get(&tag).is_some_and(|call| (call.waiting - call.acknowledged).contains(index));
            if is_missing && now < sent_at + link.get_acknowledgement_timeout() {
                return None;
            }
            link.acknowledgement_queue.pop_front();
            if is_missing {
                link.record_overdue_acknowledgement(now);
                return Some(tag);
            }
        }
    }

    pub fn has_ready_endpoint(&self, now: Instant) -> bool {
        (0..self.links.len()).any(|index| self.get_health(index, now).is_some())
    }

    /// Returns whether every endpoint has connected or failed to.
    pub fn has_tried_all_endpoints(&self) -> bool {
        self.links.iter().zip(&self.connection_errors).all(|(link, error)| link.is_some() || error.is_some())
    }

    /// Returns why none of `endpoints` takes calls. An error that will not pass by itself comes first.
    pub fn explain_unavailability(&self, endpoints: ExecutorSet) -> ApiError {
        let errors = endpoints.iter().filter_map(|index| match &self.links[index] {
            Some(link) if link.state.is_ready => {
                Some(ErrorCode::Unreachable.with_message("no responsive executor has a quorum"))
            }
            Some(_) => Some(ErrorCode::Recovering.with_message("the executors are recovering")),
            None => self.connection_errors[index].clone(),
        });
        let error = errors.min_by_key(|error| (error.is_transient(), error.has_code(ErrorCode::Unreachable)));
        error.unwrap_or_else(|| ErrorCode::Unreachable.with_message("no executor has answered"))
    }

    fn finish_call(&mut self, tag: u64, result: Result<FinalAnswer, ClientError>) {
        let call = self.calls.get_mut(&tag).expect("the caller has just seen the call");
        call.is_finished = true;
        self.unfinished_count -= 1;
        let (context, completion) = (call.call.context, call.call.completion.take());
        self.effects.notifications.push(Notification::Finish { context, completion, result });
        if call.waiting.is_empty() {
            self.calls.remove(&tag);
        }
    }
}
