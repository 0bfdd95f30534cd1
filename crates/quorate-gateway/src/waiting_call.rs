//! One call that waits for the engine, and what its client gets for the engine's reply.

use bytes::Bytes;
use quorate_api::{ApiError, ErrorCode, IntentStatus};
use quorate_config::Scope;
use quorate_storage::Probe;
use quorate_types::{Answer, IntentKey, Outcome, OutcomeStatus, PendingReason, RefusalReason, Slot};

use crate::engine::{Rejection, Reply};
use crate::rejected_intent::RejectedIntent;
use crate::service::Service;
use crate::validator::convert_rejection;

/// A client tries the stopped executors in turn. If their reads outlasted its window, the last copy would be refused and
/// use up the id. An intent with less time left gets its answer from a resend after the window.
const MIN_STOPPED_READ_WINDOW_MS: u64 = 3_000;
/// A client's deadline can precede this executor's by its clock's error and its delay.
const MAX_CLOCK_ERROR_MS: u64 = 100;

/// A call that names an intent by its id alone.
#[derive(Clone, Copy)]
pub(crate) enum IdOperation {
    Get,
    Settle,
}

impl IdOperation {
    pub fn get_scope(self) -> Scope {
        match self {
            Self::Get => Scope::Read,
            Self::Settle => Scope::Submit,
        }
    }
}

pub(crate) struct WaitingCall {
    pub tag: u64,
    /// `None` for reads and for triggers that arrived after their window, which would distort the histogram.
    pub triggered_at_ms: Option<u64>,
    /// For the message of `unknown_intent`.
    pub key: IntentKey,
    pub kind: CallKind,
    /// It is a submission, and the engine has not replied to it yet.
    pub is_unacknowledged: bool,
}

pub(crate) enum CallKind {
    /// The fields serve for a read of the id if the engine rejects the request.
    Submit {
        body: Bytes,
        bound_slot: Option<Slot>,
        deadline_ms: u64,
        timeout_ms: u32,
    },
    DryRun,
    Id(IdOperation),
    /// The read that precedes an error.
    Rejected(Box<RejectedIntent>),
}

impl WaitingCall {
    /// Returns whether the engine's `rejection` of a request needs a read first, because its id may be known.
    pub fn needs_read(&self, service: &Service, rejection: Rejection) -> bool {
        let has_quorum = service.get_engine_state().has_quorum;
        let has_time = matches!(self.kind, CallKind::Submit { deadline_ms, .. }
            if deadline_ms >= service.engine.get_time_ms() + MIN_STOPPED_READ_WINDOW_MS);
        let has_expired = matches!(self.kind, CallKind::Submit { deadline_ms, .. }
            if deadline_ms < service.engine.get_time_ms() + MAX_CLOCK_ERROR_MS);
        match rejection {
            Rejection::Stopped => has_quorum && has_time || self.may_have_outcome(service),
            // After the deadline an SDK takes this rejection for proof that the executor has not started a backup.
            Rejection::TableUnavailable if has_expired => true,
            // Without a quorum the read would take the whole wait, and the client must turn to another executor at once.
            Rejection::StaleFeed
            | Rejection::CapUnchecked
            | Rejection::LedgerUnavailable
            | Rejection::TableUnavailable => has_quorum && self.may_have_outcome(service),
            // The engine has read its store.
            Rejection::NoQuorum => false,
            // A read gets the same rejection.
            Rejection::Overloaded | Rejection::Recovering | Rejection::Damaged | Rejection::OtherGroup => false,
        }
    }

    fn may_have_outcome(&self, service: &Service) -> bool {
        service.get_engine_state().has_history_gap
            || service.engine.get_outcome_store().probe(self.key) != Probe::Absent
    }

    /// Converts the reply that ends the call.
    pub fn convert_reply(&self, service: &Service, reply: Reply) -> Result<IntentStatus, ApiError> {
        let Self { key, kind, .. } = self;
        if let CallKind::Rejected(intent) = kind
            && let Some(result) = intent.resolve_reply(service, reply.clone(), self.may_have_outcome(service))
        {
            return result;
        }
        match reply {
            Reply::Accepted | Reply::Promoted => unreachable!("reply={reply:?} ends no call: key={key}"),
            Reply::Rejected(rejection) => Err(convert_rejection(rejection)),
            // A dry run leaves nothing to explain. Other answers omit the detail, so that they are equal everywhere,
            // unless an endpoint has told why the transaction did not go out.
            Reply::Answer(Answer::Final {
                outcome: Outcome { status: OutcomeStatus::Refused { reason }, .. }, ..
            }) if matches!(kind, CallKind::DryRun) || reason == RefusalReason::LedgerTimeout => {
                let detail = service.engine.find_refusal_detail(*key, reason);
                Ok(IntentStatus::Refused { reason: reason.to_code().into(), detail })
            }
            // The engine took the call before the slot left the retention, so the call may have had an effect.
            Reply::Answer(Answer::OutsideRetention)
                if matches!(kind, CallKind::Submit { .. } | CallKind::Id(IdOperation::Settle)) =>
            {
                let has_quorum = service.get_engine_state().has_quorum;
                let reason = if has_quorum { PendingReason::InProgress } else { PendingReason::NoQuorum };
                Ok(IntentStatus::Pending { reason: reason.to_code().into() })
            }
            Reply::Answer(Answer::OutsideRetention) => Err(ErrorCode::OutsideRetention
                .with_message(format_args!("the slot of intent key {key} has left the retention"))),
            Reply::Answer(mut answer) => {
                if let (CallKind::Submit { body, .. }, Answer::Final { outcome, is_conflict: is_conflict @ true }) =
                    (kind, &mut answer)
                {
                    *is_conflict = !service.differs_only_by_named_fee_payer(body, outcome);
                }
                let mut status = IntentStatus::from_answer(answer).ok_or_else(|| {
                    ErrorCode::UnknownIntent.with_message(format_args!("a quorum has no record of intent key {key}"))
                })?;
                // Such a call has no action to compare.
                if let (CallKind::Id(_), IntentStatus::Submitted { is_conflict, .. }) = (kind, &mut status) {
                    *is_conflict = None;
                }
                Ok(status)
            }
        }
    }
}
