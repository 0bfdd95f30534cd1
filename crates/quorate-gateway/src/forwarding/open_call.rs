//! A relay's call that has no reply yet, and what its copies may have caused.

use std::time::{Duration, Instant};

use quorate_api::proto::reply;
use quorate_api::{ApiError, Call, IntentStatus, Operation};
use quorate_types::{ExecutorSet, PendingReason};

use super::session::ForwardedCall;

/// The sets hold indexes of the relay's links.
pub(super) struct OpenCall {
    pub forwarded: ForwardedCall,
    /// The links that have got a copy or a read.
    pub tried_links: ExecutorSet,
    /// The links that owe the reply to a copy.
    pub holders: ExecutorSet,
    /// The links that owe the reply to a read, which precedes a copy after the window.
    pub readers: ExecutorSet,
    /// A stream has ended without the reply to its copy.
    pub has_lost_copy: bool,
    pub is_acknowledged: bool,
    /// A read cannot tell more about the id, so a late copy needs none.
    pub skips_read: bool,
    /// Since when it has waited for a link.
    pub unsent_since: Option<Instant>,
    /// Since when it has had an error, and has waited for the silent holders to give one too.
    pub rejected_at: Option<Instant>,
}

impl OpenCall {
    pub fn new(forwarded: ForwardedCall) -> Self {
        let [tried_links, holders, readers] = [ExecutorSet::EMPTY; 3];
        let [has_lost_copy, is_acknowledged, skips_read] = [false; 3];
        Self {
            forwarded,
            tried_links,
            holders,
            readers,
            has_lost_copy,
            is_acknowledged,
            skips_read,
            unsent_since: None,
            rejected_at: None,
        }
    }

    /// A backup that the owner has not promoted needs no reply.
    pub fn is_held_backup(&self) -> bool {
        self.forwarded.is_backup && !self.is_acknowledged
    }

    pub fn list_awaited_links(&self) -> ExecutorSet {
        self.holders | self.readers
    }

    /// Returns the message for `link_index`, and records it. `delay` is the time from the call's arrival to that of the
    /// message, unless that is sent at once. If the window ends meanwhile, the id is read first: a copy would refuse an
    /// unknown one as `window_passed`.
    pub fn create_message(&mut self, tag: u64, link_index: usize, now: Instant, delay: Option<Duration>) -> Call {
        let ForwardedCall { arrived_at, wait, call, .. } = &self.forwarded;
        let delay = delay.filter(|_| !self.skips_read && !self.is_held_backup());
        let late_id = delay.and_then(|delay| self.forwarded.find_late_id(delay));
        let wait_ms = Some(wait.saturating_sub(now - *arrived_at).as_millis() as u32);
        if late_id.is_some() { &mut self.readers } else { &mut self.holders }.insert(link_index);
        self.tried_links.insert(link_index);
        (self.unsent_since, self.rejected_at) = (None, None);
        let operation = late_id.map(Operation::GetIntentId).or_else(|| call.operation.clone());
        Call { tag, wait_ms, operation, ..*call }
    }

    /// Returns whether a copy without a reply may have had an effect.
    pub fn is_in_doubt(&self) -> bool {
        (self.has_lost_copy || !self.holders.is_empty()) && self.forwarded.has_effect()
    }

    pub fn fail(self, error: ApiError) {
        let result = if self.is_in_doubt() { create_pending_answer() } else { reply::Result::Error(error.into()) };
        self.forwarded.finish(result);
    }
}

pub(super) fn create_pending_answer() -> reply::Result {
    reply::Result::Answer(IntentStatus::Pending { reason: PendingReason::NoQuorum.to_code().into() }.into())
}
