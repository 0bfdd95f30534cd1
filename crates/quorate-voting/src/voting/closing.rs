//! This executor's part in the agreement on a refusal, from its close on.

use quorate_rules::{LogSequence, MemberState, Proposal, RefusalState, RefusalValue, RefusedRequest, ViewId};
use quorate_types::RefusalReason;

use crate::context::Context;

/// Most intents land without one.
#[derive(Clone, Default)]
pub struct Closing {
    /// What clients and peers have told of the request before the close.
    request: RefusedRequest,
    /// It exists from the close on.
    state: Option<RefusalState>,
    /// The sequence of the newest log record that has changed `state`.
    sequence: LogSequence,
    draft: Option<(ViewId, RefusalValue)>,
}

impl Closing {
    pub fn get_state(&self) -> Option<&RefusalState> {
        self.state.as_ref()
    }

    pub fn get_request(&self) -> &RefusedRequest {
        self.state.as_ref().map_or(&self.request, |state| &state.request)
    }

    pub fn merge_request(&mut self, request: &RefusedRequest) {
        self.state.as_mut().map_or(&mut self.request, |state| &mut state.request).merge(request);
    }

    /// Adds `other` to the state, or creates that. Returns whether the log must get a change, which the next append does.
    pub fn merge_state(&mut self, context: &mut Context, other: &RefusalState) -> bool {
        let mut merged = self.state.clone().unwrap_or_else(|| other.clone());
        merged.merge(other);
        merged.request.merge(&self.request);
        if self.state.as_ref() == Some(&merged) {
            return false;
        }
        self.leave_shard(context);
        // Only a single intent is restored, so a batch has no earlier state.
        context.shared.closes.add_closes(merged.earliest_block, context.header.count_members());
        (self.state, self.sequence) = (Some(merged), context.effects.log_sequence);
        true
    }

    /// Returns whether the log must get the acceptance, which the next append does.
    pub fn accept_proposal(&mut self, context: &Context, proposal: &Proposal) -> bool {
        let is_accepted = context.shared.membership.is_synced
            && self.state.as_mut().is_some_and(|state| state.accept_proposal(context.shared.view_id, proposal));
        if is_accepted {
            self.sequence = context.effects.log_sequence;
        }
        is_accepted
    }

    pub fn is_synced(&self, context: &Context) -> bool {
        self.sequence <= context.shared.synced_sequence
    }

    /// Returns what this executor says in its view, if it is a synced member. `reason` is that of its synced close.
    pub fn find_member_state(&mut self, context: &Context, reason: RefusalReason) -> Option<MemberState> {
        let shared = &context.shared;
        let state = self.state.as_ref().filter(|_| shared.membership.is_synced && self.is_synced(context))?;
        if let Some(proposal) = &state.accepted {
            return Some(MemberState::Accepted(proposal.clone()));
        }
        self.draft.take_if(|draft| draft.0 != shared.view_id);
        let min_block = shared.membership.epoch_time.max(shared.membership.final_block);
        let block = shared.followed_block.max(min_block).max(state.earliest_block);
        // The first start of a cluster has no block until it has followed one. No export by time would hold a refusal with that block.
        if self.draft.is_none() && block.time_ms > 0 {
            self.draft = Some((shared.view_id, RefusalValue { reason, block, request: state.request.clone() }));
        }
        self.draft.as_ref().map(|(_, draft)| MemberState::Draft(draft.clone()))
    }

    /// See [`RefusedRequest::replace_member`].
    pub fn replace_member(&mut self, request: &RefusedRequest) {
        self.request.replace_member(request);
        self.state.iter_mut().for_each(|state| state.replace_member(request));
        self.draft.iter_mut().for_each(|(_, draft)| draft.request.replace_member(request));
    }

    /// Takes one member's close out of the shard's count.
    pub fn leave_shard(&self, context: &mut Context) {
        if let Some(state) = &self.state {
            context.shared.closes.remove_close(state.earliest_block);
        }
    }
}
