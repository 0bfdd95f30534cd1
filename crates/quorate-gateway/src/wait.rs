//! A call outside a stream: how long it waits, and what it has at the end.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;

use quorate_api::proto::{IntentAnswer, Provisional};
use quorate_api::{ApiError, Intent, IntentStatus};
use quorate_config::Scope;
use quorate_types::{GroupId, PendingReason, Slot};
use serde::Deserialize;

use crate::calls::{CallEvent, CallTable, IntentOrigin};
use crate::forwarding::clear_voters;
use crate::service::Service;
use crate::tokens::Caller;
use crate::waiting_call::IdOperation;

/// The query parameters of the HTTP calls that wait for an intent.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Wait {
    pub wait_ms: Option<u32>,
    #[serde(default)]
    pub wait_for: WaitFor,
}

impl Wait {
    pub fn for_outcome(wait_ms: Option<u32>) -> Self {
        Self { wait_ms, wait_for: WaitFor::Final }
    }
}

/// The earliest news that ends the wait. A final answer always does.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum WaitFor {
    Signature,
    Confirmed,
    #[default]
    Final,
}

impl WaitFor {
    /// Returns the reason of the `pending` answer if `provisional` ends the wait.
    pub fn find_pending_reason(self, provisional: &Provisional) -> Option<PendingReason> {
        match (self, &provisional.confirmed) {
            (Self::Signature | Self::Confirmed, Some(_)) => Some(PendingReason::AwaitingFinality),
            (Self::Signature, None) => Some(PendingReason::InProgress),
            _ => None,
        }
    }
}

pub(crate) struct CallResult {
    pub status: IntentStatus,
    /// Only while `status` is pending.
    pub provisional: Option<Provisional>,
    /// The group that has answered, unless it is this executor's.
    pub other_group: Option<GroupId>,
}

impl From<CallResult> for IntentAnswer {
    fn from(result: CallResult) -> Self {
        let mut answer = result.status.into();
        if result.other_group.is_some() {
            clear_voters(&mut answer);
        }
        answer
    }
}

impl Service {
    pub async fn submit_intent(&self, caller: &Caller, intent: &Intent, wait: Wait) -> Result<CallResult, ApiError> {
        let call = async {
            match &self.settings.forwarder {
                Some(forwarder) => forwarder.submit_intent(self, caller, intent, wait).await,
                None => self.submit_own_intent(caller, intent, None, wait).await,
            }
        };
        self.run_call(caller, Scope::Submit, pin!(call)).await
    }

    /// Ends `call` when `caller` loses `scope`. Only a read then gets an error, because another call may have had an effect.
    /// `call` is pinned so that the futures of a waiting request hold its state once.
    async fn run_call(
        &self,
        caller: &Caller,
        scope: Scope,
        call: Pin<&mut impl Future<Output = Result<CallResult, ApiError>>>,
    ) -> Result<CallResult, ApiError> {
        self.tokens.run_until_revocation(caller, scope, call).await.unwrap_or_else(|error| {
            let status = IntentStatus::Pending { reason: PendingReason::InProgress.to_code().into() };
            if scope == Scope::Read {
                Err(error)
            } else {
                Ok(CallResult { status, provisional: None, other_group: None })
            }
        })
    }

    /// `min_pin_slot` bounds a default pin.
    pub async fn submit_own_intent(
        &self,
        caller: &Caller,
        intent: &Intent,
        min_pin_slot: Option<Slot>,
        wait: Wait,
    ) -> Result<CallResult, ApiError> {
        let (mut calls, validator) = (CallTable::new(caller), self.create_validator());
        let raised_slot = min_pin_slot.filter(|&slot| slot > validator.state.pin_slot);
        let raised_intent = raised_slot.map(|slot| Intent { pinned_slot: Some(slot), ..intent.clone() });
        let origin = IntentOrigin { names_pin: intent.pinned_slot.is_some(), is_ingress_stopped: false };
        let intent = raised_intent.as_ref().unwrap_or(intent);
        calls.stage_intent(self, (&validator, caller), 0, intent, origin, wait.wait_ms)?;
        drop(validator);
        self.wait_for_result(calls, wait.wait_for).await
    }

    pub async fn call_by_id(
        &self,
        caller: &Caller,
        operation: IdOperation,
        intent_id: &str,
        wait: Wait,
    ) -> Result<CallResult, ApiError> {
        let call = async {
            match &self.settings.forwarder {
                Some(forwarder) => forwarder.call_by_id(self, caller, operation, intent_id, wait).await,
                None => self.call_by_own_id(caller, operation, intent_id, wait).await,
            }
        };
        self.run_call(caller, operation.get_scope(), pin!(call)).await
    }

    pub async fn call_by_own_id(
        &self,
        caller: &Caller,
        operation: IdOperation,
        intent_id: &str,
        wait: Wait,
    ) -> Result<CallResult, ApiError> {
        let mut calls = CallTable::new(caller);
        calls.start_id_call(self, &self.create_validator(), operation, 0, intent_id, wait.wait_ms)?;
        self.wait_for_result(calls, wait.wait_for).await
    }

    async fn wait_for_result(&self, mut calls: CallTable, wait_for: WaitFor) -> Result<CallResult, ApiError> {
        // Only a stream passes acknowledgements on.
        calls.defers_acknowledgements = true;
        let mut provisional = None;
        let status = poll_fn(|context| {
            let mut poll = Poll::Pending;
            calls.drain_replies(self, context.waker(), |_, event| match event {
                CallEvent::Waiting | CallEvent::Acknowledged => {}
                CallEvent::Provisional(newest) => {
                    if let Some(reason) = wait_for.find_pending_reason(provisional.insert(newest)) {
                        poll = Poll::Ready(Ok(IntentStatus::Pending { reason: reason.to_code().into() }));
                    }
                }
                CallEvent::Finished(result) => poll = Poll::Ready(result),
            });
            poll
        })
        .await?;
        Ok(CallResult { provisional: provisional.filter(|_| !status.is_final()), status, other_group: None })
    }
}
