//! The streaming call that carries the load.
//!
//! One task reads calls and writes replies, and no timer sits between them: each message holds whatever is ready.
//! HTTP/2 polls that task only while the client reads, so a client that stops reading is no longer read from.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use futures::{Stream, StreamExt};
use quorate_api::limits::{MAX_BATCH_CALL_COUNT, MAX_DEFAULT_PIN_LAG_SLOTS};
use quorate_api::proto::{CallBatch, Hello, ProvisionalReply, Reply, ReplyBatch, ServerState, reply};
use quorate_api::{ApiError, Call, ErrorCode, Intent, IntentStatus, Operation};
use quorate_config::{Scope, TokenHash};
use tokio::task::coop;
use tokio_stream::wrappers::WatchStream;
use tonic::{Status, Streaming};

use crate::calls::{CallEvent, CallTable, IdOperation};
use crate::server_state::convert_state;
use crate::service::Service;
use crate::tokens::Caller;

pub(crate) struct IntentStream {
    service: Arc<Service>,
    token_hash: TokenHash,
    /// `None` once the client has ended its side.
    inbound: Option<Streaming<CallBatch>>,
    /// Signals a change that the client must get without waiting for a reply.
    states: WatchStream<ServerState>,
    sent_state: ServerState,
    calls: CallTable,
    output: ReplyBatch,
    /// Ends the stream once the calls before it have their replies.
    failure: Option<Status>,
}

impl IntentStream {
    pub fn new(service: Arc<Service>, caller: &Caller, inbound: Streaming<CallBatch>) -> Self {
        let hello = Hello {
            executor_index: service.settings.executor_index as u32,
            executor_names: service.settings.executor_names.clone(),
        };
        let states = service.server_state.subscribe();
        let (state, time_ms) = (convert_state(&service.get_engine_state()), Some(service.engine.get_time_ms()));
        service.metrics.stream_count.inc();
        Self {
            service,
            token_hash: caller.record.sha256,
            inbound: Some(inbound),
            states: WatchStream::from_changes(states),
            sent_state: state,
            calls: CallTable::new(caller.usage.clone()),
            output: ReplyBatch { hello: Some(hello), state: Some(state), time_ms, ..Default::default() },
            failure: None,
        }
    }

    /// Starts the calls that have arrived, until the task has used its share of the thread.
    fn read_calls(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Status>> {
        while let Some(inbound) = &mut self.inbound {
            let budget = ready!(coop::poll_proceed(context));
            let Some(batch) = ready!(inbound.poll_next_unpin(context)).transpose()? else {
                self.inbound = None;
                break;
            };
            budget.made_progress();
            let call_count = batch.calls.len();
            self.start_calls(batch.calls).inspect_err(|error| self.service.metrics.record_error(error))?;
            // Tokio gives a task 128 units at a time. One per call keeps a flooding client from delaying the others.
            for _ in 1..call_count {
                ready!(coop::poll_proceed(context)).made_progress();
            }
        }
        Poll::Ready(Ok(()))
    }

    fn start_calls(&mut self, batch: Vec<Call>) -> Result<(), ApiError> {
        if batch.len() > MAX_BATCH_CALL_COUNT {
            let message = format_args!("calls: expected at most {MAX_BATCH_CALL_COUNT}, got {}", batch.len());
            return Err(ErrorCode::RequestTooLarge.with_message(message));
        }
        let Self { service, calls, output, .. } = self;
        let caller = match service.tokens.find_caller(&self.token_hash) {
            Ok(caller) => caller,
            Err(error) => {
                let operations = batch.iter().filter(|call| call.operation.is_some());
                output.replies.extend(operations.map(|call| create_reply(service, call.tag, Err(error.clone()))));
                self.failure = Some(error.into());
                return Ok(());
            }
        };
        let (validator, now) = (service.create_validator(), Instant::now());
        for Call { tag, wait_ms, operation, default_pin_slot } in batch {
            let result = match operation {
                None => {
                    output.acknowledged_tags.push(tag);
                    output.time_ms = Some(service.engine.get_time_ms());
                    continue;
                }
                Some(Operation::Submit(bytes)) => caller.authorize(Scope::Submit, now).and_then(|()| {
                    calls.stage_intent(
                        &validator,
                        tag,
                        &apply_default_pin(Intent::decode(bytes)?, default_pin_slot, validator.state.pin_slot),
                        wait_ms,
                    )
                }),
                Some(Operation::GetIntentId(intent_id)) => caller.authorize(Scope::Read, now).and_then(|()| {
                    calls.start_id_call(service, &validator, IdOperation::Get, tag, &intent_id, wait_ms)
                }),
                Some(Operation::SettleIntentId(intent_id)) => caller.authorize(Scope::Submit, now).and_then(|()| {
                    calls.start_id_call(service, &validator, IdOperation::Settle, tag, &intent_id, wait_ms)
                }),
            };
            if let Err(error) = result {
                output.replies.push(create_reply(service, tag, Err(error)));
            }
        }
        Ok(())
    }
}

/// Without a `pinned_slot`, the intent gets the slot of its id or else `pin_slot`.
fn apply_default_pin(intent: Intent, default_pin_slot: Option<u64>, pin_slot: u64) -> Intent {
    let is_usable = |slot: &u64| pin_slot.saturating_sub(*slot) <= MAX_DEFAULT_PIN_LAG_SLOTS;
    let default_pin_slot = default_pin_slot.filter(|slot| is_usable(slot) && !intent.intent_id.starts_with('@'));
    Intent { pinned_slot: intent.pinned_slot.or(default_pin_slot), ..intent }
}

fn create_reply(service: &Service, tag: u64, result: Result<IntentStatus, ApiError>) -> Reply {
    let result = match result {
        Ok(status) => reply::Result::Answer(status.into()),
        Err(error) => {
            service.metrics.record_error(&error);
            reply::Result::Error(error.into())
        }
    };
    Reply { tag, result: Some(result) }
}

impl Stream for IntentStream {
    type Item = Result<ReplyBatch, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let stream = self.get_mut();
        // Before the calls, which may use up the budget that this poll needs.
        let mut has_state_changed = false;
        while let Poll::Ready(Some(_)) = stream.states.poll_next_unpin(context) {
            has_state_changed = true;
        }
        if let Poll::Ready(Err(status)) = stream.read_calls(context) {
            (stream.inbound, stream.failure) = (None, Some(status));
        }
        let Self { service, calls, output, .. } = stream;
        calls.flush_intents(service);
        calls.drain_replies(service, context.waker(), |tag, event| match event {
            CallEvent::Acknowledged => output.acknowledged_tags.push(tag),
            CallEvent::Provisional(provisional) => {
                output.provisional_replies.push(ProvisionalReply { tag, provisional: Some(provisional) });
            }
            CallEvent::Finished(result) => output.replies.push(create_reply(service, tag, result)),
        });
        let has_replies = !output.acknowledged_tags.is_empty()
            || !output.replies.is_empty()
            || !output.provisional_replies.is_empty();
        if has_replies || has_state_changed {
            let state = convert_state(&service.get_engine_state());
            if std::mem::replace(&mut stream.sent_state, state) != state {
                output.state = Some(state);
            }
        }
        if has_replies || output.state.is_some() {
            Poll::Ready(Some(Ok(std::mem::take(output))))
        } else if (stream.inbound.is_none() || stream.failure.is_some()) && stream.calls.is_empty() {
            Poll::Ready(stream.failure.take().map(Err))
        } else {
            Poll::Pending
        }
    }
}

impl Drop for IntentStream {
    fn drop(&mut self) {
        self.service.metrics.stream_count.dec();
    }
}
