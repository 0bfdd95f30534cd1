//! A request that this executor does not take now, although the cluster may have taken an earlier copy.
//!
//! Limits, keys and the emergency stop change. The gateway therefore reads the id from a quorum before it gives the
//! error, and a known id gets its answer instead.

use quorate_api::{ApiError, ErrorCode, IntentStatus};
use quorate_transaction::compute_action_hash;
use quorate_types::{ActionHash, Answer, PendingReason};

use crate::engine::Reply;
use crate::service::Service;

/// A shorter wait would end before the peers deny an unused id, and so turn every error into `pending`.
pub(crate) const MIN_READ_TIMEOUT_MS: u32 = 1_000;

pub(crate) struct RejectedIntent {
    error: ApiError,
    body: Box<[u8]>,
    /// The hashes of the action and of the whole body, which outcomes from before format version 3 hold.
    action_hashes: [ActionHash; 2],
}

impl RejectedIntent {
    pub fn new(error: ApiError, body: &[u8]) -> Self {
        let body_hash = ActionHash::from_body(&[body]);
        Self { error, body: body.into(), action_hashes: [compute_action_hash(body).unwrap_or(body_hash), body_hash] }
    }

    /// Returns the request's result, given the `reply` to the read of its id. Returns `None` if `reply` is an error
    /// that takes precedence, because it leaves open whether the id is known. `may_have_outcome` is about this executor's store.
    pub fn resolve_reply(
        &self,
        service: &Service,
        reply: Reply,
        may_have_outcome: bool,
    ) -> Option<Result<IntentStatus, ApiError>> {
        match reply {
            Reply::Answer(Answer::Unknown) => Some(Err(self.error.clone())),
            // A `pending` would promise an outcome. An SDK takes a lasting error, or that of a table, for proof that the
            // executor has started no copy.
            Reply::Answer(Answer::Pending(PendingReason::Unrecorded { .. })) => {
                let is_proof = !self.error.is_transient() || self.error.has_code(ErrorCode::LookupTableUnavailable);
                let message = format_args!("no quorum has told whether the id is known, and else: {}", self.error);
                Some(Err(if is_proof { ErrorCode::NoQuorum.with_message(message) } else { self.error.clone() }))
            }
            Reply::Answer(Answer::Pending(PendingReason::NoQuorum))
                if may_have_outcome || self.error.has_code(ErrorCode::LookupTableUnavailable) =>
            {
                None
            }
            Reply::Answer(Answer::Pending(PendingReason::NoQuorum)) | Reply::Rejected(_)
                if self.error.is_transient() =>
            {
                Some(Err(self.error.clone()))
            }
            Reply::Answer(Answer::OutsideRetention) if self.error.has_code(ErrorCode::OutsideRetention) => {
                Some(Err(self.error.clone()))
            }
            Reply::Answer(Answer::Final { outcome, .. }) => {
                let is_conflict = outcome.action_hash.is_some_and(|hash| !self.action_hashes.contains(&hash))
                    && !service.differs_only_by_named_fee_payer(&self.body, &outcome);
                IntentStatus::from_answer(Answer::Final { outcome, is_conflict }).map(Ok)
            }
            _ => None,
        }
    }
}
