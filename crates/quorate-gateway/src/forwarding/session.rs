//! One client's forwarded calls, and the replies to them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_api::proto::{IntentAnswer, Provisional, ProvisionalReply, Reply, ReplyBatch, intent_answer, reply};
use quorate_api::{ApiError, Call, Intent, IntentHeader, Operation, parse_intent_id};
use quorate_config::Scope;
use quorate_types::{GroupId, IntentKey};

use super::Forwarder;
use crate::calls::resolve_wait_ms;
use crate::held_intents::copy_intents;
use crate::quotas::Resource;
use crate::service::Service;
use crate::tokens::{Caller, SecretState};

/// A client that does not read gets no reply to further backups.
const MAX_QUEUED_REPLY_COUNT: usize = 4_096;

#[derive(Default)]
struct ReplyQueue {
    batch: ReplyBatch,
    /// The calls that lack their reply. Backups do not count, because most get none.
    open_count: usize,
    waker: Option<Waker>,
}

pub(crate) struct ForwardingSession {
    forwarder: Arc<Forwarder>,
    secret: Arc<SecretState>,
    queue: Mutex<ReplyQueue>,
}

/// A call or a backup, with its client's tag.
pub(super) struct ForwardedCall {
    pub call: Call,
    pub is_backup: bool,
    pub arrived_at: Instant,
    /// The cluster's time at the arrival.
    arrived_ms: u64,
    pub wait: Duration,
    session: Arc<ForwardingSession>,
}

impl ForwardingSession {
    /// Returns `None` in a cluster of one group.
    pub fn open(service: &Service, caller: &Caller) -> Option<Arc<Self>> {
        let forwarder = service.settings.forwarder.clone()?;
        Some(Arc::new(Self { forwarder, secret: caller.secret.clone(), queue: Mutex::default() }))
    }

    /// Forwards those of `calls` that another group owns, and returns the others. A call without a valid id has no owner.
    pub fn forward_foreign_calls(
        self: &Arc<Self>,
        service: &Service,
        caller: &Caller,
        calls: Vec<Call>,
        are_backups: bool,
    ) -> Vec<Call> {
        let (mut own_calls, mut foreign_calls) = (Vec::with_capacity(calls.len()), BTreeMap::<_, Vec<_>>::new());
        let now = Instant::now();
        for call in calls {
            let Some((group, scope, has_trigger_time)) = self.find_route(&call, are_backups) else {
                own_calls.push(call);
                continue;
            };
            let mut forwarded = self.create_call(call, are_backups, now);
            let result = if are_backups { caller.authorize_backup(now) } else { caller.authorize(scope, now) };
            match result.and_then(|()| forwarded.complete_request(service, caller, has_trigger_time)) {
                Ok(()) => foreign_calls.entry(group).or_default().push(forwarded),
                Err(error) => forwarded.finish(reply::Result::Error(error.into())),
            }
        }
        foreign_calls.into_iter().for_each(|(group, calls)| self.forwarder.relay_calls(service, caller, group, calls));
        own_calls
    }

    /// Forwards a call that `caller` is authorized for.
    pub(super) fn forward_call(
        self: &Arc<Self>,
        service: &Service,
        caller: &Caller,
        group: GroupId,
        call: Call,
        has_trigger_time: bool,
    ) -> Result<(), ApiError> {
        let mut forwarded = self.create_call(call, false, Instant::now());
        forwarded.complete_request(service, caller, has_trigger_time)?;
        self.forwarder.relay_calls(service, caller, group, vec![forwarded]);
        Ok(())
    }

    /// Returns the other group that owns `call`, the scope that the call needs, and whether it needs no trigger time.
    fn find_route(&self, call: &Call, is_backup: bool) -> Option<(GroupId, Scope, bool)> {
        let (intent_id, scope, has_trigger_time) = match call.operation.as_ref()? {
            Operation::Submit(bytes) => {
                let header = IntentHeader::from_encoded_intent(bytes).ok()?;
                (header.intent_id, Scope::Submit, header.deadline_ms.is_some())
            }
            _ if is_backup => return None,
            Operation::GetIntentId(intent_id) => (intent_id.as_str(), Scope::Read, true),
            Operation::SettleIntentId(intent_id) => (intent_id.as_str(), Scope::Submit, true),
        };
        let group = self.forwarder.find_other_owner(IntentKey::from_intent_id(intent_id))?;
        let is_valid = parse_intent_id(intent_id).is_ok() && (has_trigger_time || !is_backup);
        is_valid.then_some((group, scope, has_trigger_time))
    }

    fn create_call(self: &Arc<Self>, call: Call, is_backup: bool, arrived_at: Instant) -> ForwardedCall {
        if !is_backup {
            self.queue.lock().open_count += 1;
            self.secret.waiting_call_count.fetch_add(1, Relaxed);
        }
        ForwardedCall { call, is_backup, arrived_at, arrived_ms: 0, wait: Duration::ZERO, session: self.clone() }
    }

    /// Returns the replies that have arrived. The next one wakes `waker`.
    pub fn take_replies(&self, waker: &Waker) -> ReplyBatch {
        let mut queue = self.queue.lock();
        if !queue.waker.as_ref().is_some_and(|registered| registered.will_wake(waker)) {
            queue.waker = Some(waker.clone());
        }
        std::mem::take(&mut queue.batch)
    }

    /// Appends the replies that have arrived to the next message of a stream.
    pub fn append_replies(&self, service: &Service, waker: &Waker, output: &mut ReplyBatch) {
        let mut batch = self.take_replies(waker);
        for reply in &mut batch.replies {
            match &mut reply.result {
                Some(reply::Result::Answer(answer)) => clear_voters(answer),
                Some(reply::Result::Error(error)) => service.metrics.record_error(&error.clone().into()),
                None => {}
            }
        }
        output.acknowledged_tags.append(&mut batch.acknowledged_tags);
        output.waiting_tags.append(&mut batch.waiting_tags);
        output.provisional_replies.append(&mut batch.provisional_replies);
        output.rejected_backup_tags.append(&mut batch.rejected_backup_tags);
        output.replies.append(&mut batch.replies);
    }

    /// Returns whether the client has taken a reply for each call.
    pub fn is_empty(&self) -> bool {
        let queue = self.queue.lock();
        queue.open_count == 0 && queue.batch.replies.is_empty()
    }
}

/// The bits of a voter mask are indexes in the owner's group, which the client would take for this executor's.
pub(crate) fn clear_voters(answer: &mut IntentAnswer) {
    match &mut answer.status {
        Some(intent_answer::Status::Submitted(submitted)) => submitted.voter_mask = 0,
        Some(intent_answer::Status::Certified(certified)) => certified.voter_mask = 0,
        _ => {}
    }
}

impl ForwardedCall {
    /// Sets the wait, and the default trigger time. The window starts now, however long the way to the owner takes.
    /// Charges the intent to `caller`.
    fn complete_request(&mut self, service: &Service, caller: &Caller, has_trigger_time: bool) -> Result<(), ApiError> {
        self.wait = Duration::from_millis(resolve_wait_ms(self.call.wait_ms)?.into());
        self.arrived_ms = service.engine.get_time_ms();
        self.call.is_ingress_stopped = service.get_engine_state().is_stopped;
        if let (Some(Operation::Submit(bytes)), false) = (&mut self.call.operation, has_trigger_time) {
            let mut encoded_intent = bytes.to_vec();
            Intent::append_trigger_time(service.create_validator().get_default_trigger_time_ms()?, &mut encoded_intent);
            *bytes = encoded_intent.into();
        }
        let resource = if self.is_backup { Resource::BackupByte } else { Resource::ForwardedByte };
        copy_intents(caller, resource, std::slice::from_mut(&mut self.call))
    }

    /// Returns the id of an intent whose window was open at its arrival, and has ended `delay` later. A dry run has none.
    pub fn find_late_id(&self, delay: Duration) -> Option<String> {
        let Some(Operation::Submit(bytes)) = &self.call.operation else { return None };
        let remaining_ms = IntentHeader::from_encoded_intent(bytes).ok()?.deadline_ms?.checked_sub(self.arrived_ms)?;
        let intent = (delay >= Duration::from_millis(remaining_ms)).then(|| Intent::decode(bytes.clone()))?.ok()?;
        (!intent.is_dry_run).then_some(intent.intent_id)
    }

    pub fn has_effect(&self) -> bool {
        !matches!(self.call.operation, Some(Operation::GetIntentId(_)))
    }

    pub fn acknowledge(&self) {
        self.update_queue(|queue| queue.batch.acknowledged_tags.push(self.call.tag));
    }

    pub fn report_wait(&self) {
        self.update_queue(|queue| queue.batch.waiting_tags.push(self.call.tag));
    }

    pub fn report_provisional(&self, provisional: Option<Provisional>) {
        let reply = ProvisionalReply { tag: self.call.tag, provisional };
        self.update_queue(|queue| queue.batch.provisional_replies.push(reply));
    }

    pub fn finish(self, result: reply::Result) {
        let tag = self.call.tag;
        self.update_queue(|queue| {
            queue.open_count -= usize::from(!self.is_backup);
            if self.is_backup && matches!(result, reply::Result::Error(_)) {
                queue.batch.rejected_backup_tags.push(tag);
            }
            queue.batch.replies.push(Reply { tag, result: Some(result) });
        });
    }

    fn update_queue(&self, update: impl FnOnce(&mut ReplyQueue)) {
        let mut queue = self.session.queue.lock();
        let batch = &queue.batch;
        let queued_count = batch.replies.len()
            + batch.acknowledged_tags.len()
            + batch.waiting_tags.len()
            + batch.provisional_replies.len();
        if !self.is_backup || queued_count < MAX_QUEUED_REPLY_COUNT {
            update(&mut queue);
        }
        let waker = queue.waker.take();
        drop(queue);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Drop for ForwardedCall {
    fn drop(&mut self) {
        self.session.secret.waiting_call_count.fetch_sub(usize::from(!self.is_backup), Relaxed);
    }
}
