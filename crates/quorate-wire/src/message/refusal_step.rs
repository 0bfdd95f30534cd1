//! What the messages of several intents' refusals have in common: everything but their terms and their requests.

use quorate_rules::{Close, IntentKind, MemberState, Proposal, RefusalValue, RefusedRequest, ViewId};
use quorate_types::{BlockTime, OutcomeStatus, RefusalReason, Slot};
use serde::{Deserialize, Serialize};

use super::{CloseQuery, IntentTerms, Message};

/// A [`RefusalValue`] without its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SharedValue {
    pub reason: RefusalReason,
    pub block: BlockTime,
}

impl SharedValue {
    fn from_value(value: &RefusalValue) -> Self {
        Self { reason: value.reason, block: value.block }
    }

    fn to_value(self, request: &RefusedRequest) -> RefusalValue {
        RefusalValue { reason: self.reason, block: self.block, request: request.clone() }
    }
}

/// The variants have the fields of the [`Message`] variants with their names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RefusalStep {
    Close {
        round_count: u8,
        close: Close,
        followed_slot: Slot,
        /// The sender's view, the view in which it has accepted the value unless that is a draft, and the value.
        member_state: Option<(ViewId, Option<ViewId>, SharedValue)>,
        /// It is present if the message has a [`CloseQuery`].
        is_proven: Option<bool>,
    },
    Proposal {
        view: ViewId,
        value: SharedValue,
    },
    Outcome {
        value: SharedValue,
        is_synced: bool,
        is_ingress: bool,
    },
}

impl RefusalStep {
    /// Returns the parts from which [`Self::to_message`] gives `message`, if there are any. Without a request among them,
    /// any request does.
    pub fn split_message(message: &Message) -> Option<(Self, IntentTerms, Option<RefusedRequest>)> {
        match *message {
            Message::Close { terms, round_count, close, followed_slot, ref member_state, ref query } => {
                let state = member_state.as_deref().map(|(view, state)| match state {
                    MemberState::Draft(value) => (*view, None, value),
                    MemberState::Accepted(proposal) => (*view, Some(proposal.view), &proposal.value),
                });
                let requests = [state.map(|(.., value)| &value.request), query.as_ref().map(|query| &query.request)];
                if matches!(requests, [Some(left), Some(right)] if left != right) {
                    return None;
                }
                let member_state =
                    state.map(|(view, accepted, value)| (view, accepted, SharedValue::from_value(value)));
                let is_proven = query.as_ref().map(|query| query.is_proven);
                let step = Self::Close { round_count, close, followed_slot, member_state, is_proven };
                Some((step, terms, requests[0].or(requests[1]).cloned()))
            }
            Message::Proposal { terms, ref proposal } => {
                let step = Self::Proposal { view: proposal.view, value: SharedValue::from_value(&proposal.value) };
                Some((step, terms, Some(proposal.value.request.clone())))
            }
            Message::Outcome { ref outcome, is_synced, is_ingress } => {
                let OutcomeStatus::Refused { reason } = outcome.status else { return None };
                let kind = IntentKind::from_bound_slot(outcome.pinned_slot.filter(|_| outcome.is_slot_bound));
                let (value, request) =
                    (SharedValue { reason, block: outcome.get_block_time() }, RefusedRequest::from_outcome(outcome));
                let terms = IntentTerms { key: outcome.key, kind, deadline_ms: 0 };
                (value.to_value(&request).into_outcome(terms.key, kind) == **outcome).then_some((
                    Self::Outcome { value, is_synced, is_ingress },
                    terms,
                    Some(request),
                ))
            }
            _ => None,
        }
    }

    pub fn to_message(self, terms: IntentTerms, request: &RefusedRequest) -> Message {
        match self {
            Self::Close { round_count, close, followed_slot, member_state, is_proven } => {
                let member_state = member_state.map(|(view, accepted_view, value)| {
                    let value = value.to_value(request);
                    Box::new(match accepted_view {
                        Some(accepted_view) => (view, MemberState::Accepted(Proposal { view: accepted_view, value })),
                        None => (view, MemberState::Draft(value)),
                    })
                });
                let query = is_proven.map(|is_proven| Box::new(CloseQuery { is_proven, request: request.clone() }));
                Message::Close { terms, round_count, close, followed_slot, member_state, query }
            }
            Self::Proposal { view, value } => {
                Message::Proposal { terms, proposal: Box::new(Proposal { view, value: value.to_value(request) }) }
            }
            Self::Outcome { value, is_synced, is_ingress } => {
                let outcome = Box::new(value.to_value(request).into_outcome(terms.key, terms.kind));
                Message::Outcome { outcome, is_synced, is_ingress }
            }
        }
    }

    /// Returns whether the sender is an initiator, which waits for the receiver's close or acceptance.
    pub fn is_question(&self) -> bool {
        matches!(self, Self::Close { is_proven: Some(_), .. } | Self::Proposal { .. })
    }
}
