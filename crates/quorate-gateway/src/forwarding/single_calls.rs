//! The calls for an intent that arrive outside a stream.

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use quorate_api::proto::reply;
use quorate_api::{ApiError, Call, ErrorCode, Intent, IntentStatus, Operation, check_intent_size, parse_intent_id};
use quorate_types::{GroupId, IntentKey, Slot};

use super::{Forwarder, ForwardingSession};
use crate::engine::Rejection;
use crate::service::Service;
use crate::tokens::Caller;
use crate::validator::convert_rejection;
use crate::wait::{CallResult, Wait};
use crate::waiting_call::IdOperation;

impl Forwarder {
    /// A group's default pins cover only its own landings, so the pin of `intent` must also cover those that this executor has
    /// answered for other groups.
    pub(crate) async fn submit_intent(
        &self,
        service: &Service,
        caller: &Caller,
        intent: &Intent,
        wait: Wait,
    ) -> Result<CallResult, ApiError> {
        let has_default_pin = intent.pinned_slot.is_none() && parse_intent_id(&intent.intent_id)?.is_none();
        let min_pin_slot = Some(self.landing_slot.load(Relaxed)).filter(|&slot| slot > 0);
        let min_pin_slot = min_pin_slot.filter(|_| has_default_pin);
        let result = match self.find_other_owner(IntentKey::from_intent_id(&intent.intent_id)) {
            None => service.submit_own_intent(caller, intent, min_pin_slot, wait).await,
            Some(group) => {
                let mut bytes = Vec::new();
                intent.encode_with_time(intent.triggered_at_ms, &mut bytes);
                check_intent_size(bytes.len())?;
                let call = create_call(Operation::Submit(bytes.into()), min_pin_slot, wait);
                forward_call(service, caller, group, call, intent.triggered_at_ms.is_some(), wait).await
            }
        };
        match result {
            Err(error) if min_pin_slot.is_some() && error.has_code(ErrorCode::InvalidPin) => {
                Err(convert_rejection(Rejection::StaleFeed))
            }
            result => result.inspect(|result| self.record_landing(result)),
        }
    }

    pub(crate) async fn call_by_id(
        &self,
        service: &Service,
        caller: &Caller,
        operation: IdOperation,
        intent_id: &str,
        wait: Wait,
    ) -> Result<CallResult, ApiError> {
        parse_intent_id(intent_id)?;
        let result = match self.find_other_owner(IntentKey::from_intent_id(intent_id)) {
            None => service.call_by_own_id(caller, operation, intent_id, wait).await,
            Some(group) => {
                let operation = match operation {
                    IdOperation::Get => Operation::GetIntentId(intent_id.to_owned()),
                    IdOperation::Settle => Operation::SettleIntentId(intent_id.to_owned()),
                };
                forward_call(service, caller, group, create_call(operation, None, wait), true, wait).await
            }
        };
        result.inspect(|result| self.record_landing(result))
    }

    fn record_landing(&self, result: &CallResult) {
        if let IntentStatus::Submitted { slot, solana_slot: Some(_), .. } = result.status {
            self.landing_slot.fetch_max(slot, Relaxed);
        }
    }
}

fn create_call(operation: Operation, default_pin_slot: Option<Slot>, wait: Wait) -> Call {
    Call { wait_ms: wait.wait_ms, operation: Some(operation), default_pin_slot, ..Call::default() }
}

async fn forward_call(
    service: &Service,
    caller: &Caller,
    group: GroupId,
    call: Call,
    has_trigger_time: bool,
    wait: Wait,
) -> Result<CallResult, ApiError> {
    let session = ForwardingSession::open(service, caller).expect("the service has a forwarder");
    session.forward_call(service, caller, group, call, has_trigger_time)?;
    let mut provisional = None;
    let status = poll_fn(|context| {
        let mut batch = session.take_replies(context.waker());
        provisional = batch.provisional_replies.pop().and_then(|reply| reply.provisional).or(provisional.take());
        match batch.replies.pop().and_then(|reply| reply.result) {
            Some(reply::Result::Answer(answer)) => Poll::Ready(answer.try_into()),
            Some(reply::Result::Error(error)) => Poll::Ready(Err(error.into())),
            None => match provisional.as_ref().and_then(|newest| wait.wait_for.find_pending_reason(newest)) {
                Some(reason) => Poll::Ready(Ok(IntentStatus::Pending { reason: reason.to_code().into() })),
                None => Poll::Pending,
            },
        }
    })
    .await?;
    Ok(CallResult { provisional: provisional.filter(|_| !status.is_final()), status, other_group: Some(group) })
}
