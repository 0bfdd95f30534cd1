//! How the members agree on one value for a refusal, without a leader.
//!
//! Each member sends one *draft* per view. A *prover* that has a refusal proof collects the state of every member, and
//! proposes the highest accepted value, or else combines the drafts. The refusal is final once every member has synced that
//! proposal in the same view. Every synced member then has the value, so every later view repeats it.
//!
//! No member may be left out. One that is past the retention does not reply, and the intent then gets no refusal.

use quorate_types::{
    BlockTime, ExecutorIndex, ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT, Outcome, RefusalReason, Request,
    RequestMetadata, Slot, TokenId,
};
use serde::{Deserialize, Serialize};

use crate::{EpochNumber, Incarnations, IntentKind};

/// Each of these is known to whoever has the votes, and explains the other reasons. The last takes precedence.
const VOTING_REASONS: [RefusalReason; 3] =
    [RefusalReason::Collision, RefusalReason::DigestMismatch, RefusalReason::LedgerTimeout];

/// Identifies an epoch with its members' incarnations. A later epoch or incarnation gives a greater value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewId {
    epoch_number: EpochNumber,
    /// The sums of the incarnations' fields, in their order. The nonces are random, so equal sums mean equal incarnations.
    incarnation_sums: [u128; 3],
}

impl ViewId {
    pub fn new(epoch_number: EpochNumber, members: ExecutorSet, incarnations: &Incarnations) -> Self {
        let mut incarnation_sums = [0; 3];
        for incarnation in members.iter().map(|member| incarnations.0[member]) {
            let fields = [incarnation.slot, incarnation.counter, incarnation.nonce];
            incarnation_sums.iter_mut().zip(fields).for_each(|(sum, field)| *sum += u128::from(field));
        }
        Self { epoch_number, incarnation_sums }
    }
}

/// What a refusal keeps of a request. A settlement has only a token and the id.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RefusedRequest {
    pub pinned_slot: Option<Slot>,
    pub token: Option<TokenId>,
    pub metadata: RequestMetadata,
}

impl RefusedRequest {
    pub fn from_request(request: &Request) -> Self {
        Self { pinned_slot: Some(request.pinned_slot), token: request.token, metadata: request.metadata.clone() }
    }

    pub fn from_outcome(outcome: &Outcome) -> Self {
        let details = &outcome.details;
        Self { pinned_slot: outcome.pinned_slot, token: details.token, metadata: details.metadata.clone() }
    }

    /// Turns the request of a batch's representative into `member`'s. A value without a request stays.
    pub fn replace_member(&mut self, member: &Self) {
        if self.pinned_slot.is_some() {
            self.clone_from(member);
        }
    }

    /// Replaces this value by `other` only if that is a request and this is none, or only that has a token or an id.
    pub fn merge(&mut self, other: &Self) {
        let compute_rank =
            |request: &Self| (request.pinned_slot.is_some(), request.token.is_some(), !request.metadata.is_empty());
        if compute_rank(other) > compute_rank(self) {
            self.clone_from(other);
        }
    }
}

/// Everything that a refusal's outcome says beyond its key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RefusalValue {
    pub reason: RefusalReason,
    /// In a draft, the newest final block that the member knows.
    pub block: BlockTime,
    pub request: RefusedRequest,
}

impl RefusalValue {
    pub fn into_outcome(self, key: IntentKey, kind: IntentKind) -> Outcome {
        let (mut outcome, bound_slot) = (Outcome::from_refusal(key, self.reason, self.block), kind.get_bound_slot());
        (outcome.pinned_slot, outcome.is_slot_bound) = (bound_slot.or(self.request.pinned_slot), bound_slot.is_some());
        (outcome.details.token, outcome.details.metadata) = (self.request.token, self.request.metadata);
        outcome
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Proposal {
    pub view: ViewId,
    pub value: RefusalValue,
}

/// What the log holds of a closed intent beside its record. Recoveries and joins copy it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RefusalState {
    /// No draft of this executor or of its sources names an earlier block, so no refusal that they have drafted does.
    pub earliest_block: BlockTime,
    pub request: RefusedRequest,
    pub accepted: Option<Proposal>,
}

impl RefusalState {
    fn get_accepted_view(&self) -> Option<ViewId> {
        self.accepted.as_ref().map(|proposal| proposal.view)
    }

    /// See [`RefusedRequest::replace_member`].
    pub fn replace_member(&mut self, request: &RefusedRequest) {
        self.request.replace_member(request);
        self.accepted.iter_mut().for_each(|proposal| proposal.value.request.replace_member(request));
    }

    /// Adds the state of an earlier process or of a source.
    pub fn merge(&mut self, other: &Self) {
        self.earliest_block = self.earliest_block.min(other.earliest_block);
        self.request.merge(&other.request);
        if other.get_accepted_view() > self.get_accepted_view() {
            self.accepted.clone_from(&other.accepted);
        }
    }

    /// Accepts `proposal` if a member in `view` may. Returns whether the state has changed, and so needs a sync.
    pub fn accept_proposal(&mut self, view: ViewId, proposal: &Proposal) -> bool {
        let is_accepted = proposal.view == view && self.get_accepted_view() < Some(view);
        if is_accepted {
            self.accepted = Some(proposal.clone());
        }
        is_accepted
    }
}

/// What a synced member says in one view. It goes through these variants in order, and may omit any.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MemberState {
    /// It has closed the intent, and has accepted nothing. The value is fixed for the view.
    Draft(RefusalValue),
    /// It has closed the intent, and has synced this proposal, which may be of an earlier view.
    Accepted(Proposal),
}

impl MemberState {
    fn get_accepted(&self) -> Option<&Proposal> {
        match self {
            Self::Draft(_) => None,
            Self::Accepted(proposal) => Some(proposal),
        }
    }

    fn get_order(&self) -> Option<ViewId> {
        self.get_accepted().map(|proposal| proposal.view)
    }
}

/// What a prover does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProverStep {
    /// It needs the states of these members.
    Collect(ExecutorSet),
    /// These members have yet to accept the proposal.
    Propose(Proposal, ExecutorSet),
    Final(RefusalValue),
}

/// The newest state of each member in one view, as a prover knows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MemberStates {
    view: ViewId,
    members: ExecutorSet,
    states: [Option<MemberState>; MAX_EXECUTOR_COUNT],
}

impl MemberStates {
    pub fn new(view: ViewId, members: ExecutorSet) -> Self {
        Self { view, members, states: Default::default() }
    }

    pub fn get_view(&self) -> ViewId {
        self.view
    }

    /// See [`RefusedRequest::replace_member`].
    pub fn replace_member(&mut self, request: &RefusedRequest) {
        for state in self.states.iter_mut().flatten() {
            let (MemberState::Draft(value) | MemberState::Accepted(Proposal { value, .. })) = state;
            value.request.replace_member(request);
        }
    }

    /// Ignores a state of another view, and one that `member` has left.
    pub fn merge_state(&mut self, member: ExecutorIndex, view: ViewId, state: MemberState) {
        let is_newer = self.states[member].as_ref().is_none_or(|known| known.get_order() < state.get_order());
        if view == self.view && self.members.contains(member) && is_newer {
            self.states[member] = Some(state);
        }
    }

    /// The caller must have a [refusal proof](crate::Tally::has_refusal_proof) before it proposes.
    pub fn find_step(&self) -> ProverStep {
        let missing = self.members.filter(|member| self.states[member].is_none());
        if !missing.is_empty() {
            return ProverStep::Collect(missing);
        }
        let get_accepted = |member: ExecutorIndex| self.states[member].as_ref()?.get_accepted();
        let highest = self.members.iter().filter_map(get_accepted).max_by_key(|proposal| proposal.view);
        let value = highest.map_or_else(|| self.combine_drafts(), |proposal| proposal.value.clone());
        let proposal = Proposal { view: self.view, value };
        match self.members.filter(|member| get_accepted(member) != Some(&proposal)) {
            ExecutorSet::EMPTY => ProverStep::Final(proposal.value),
            awaited => ProverStep::Propose(proposal, awaited),
        }
    }

    /// Takes the latest block, the best reason, and the request of the first member that has one.
    fn combine_drafts(&self) -> RefusalValue {
        let drafts = self.states.iter().filter_map(|state| match state {
            Some(MemberState::Draft(draft)) => Some(draft),
            _ => None,
        });
        let block = drafts.clone().map(|draft| draft.block).max().unwrap_or_default();
        let reasons = drafts.clone().map(|draft| draft.reason);
        let has_majority = |&reason: &RefusalReason| {
            2 * reasons.clone().filter(|&other| other == reason).count() > self.members.len()
                && reason != RefusalReason::QuorumTimeout
        };
        let reason = reasons.clone().find(has_majority).or_else(|| find_specific_reason(reasons.clone()));
        let mut request = RefusedRequest::default();
        drafts.for_each(|draft| request.merge(&draft.request));
        RefusalValue { reason: reason.unwrap_or(RefusalReason::QuorumTimeout), block, request }
    }
}

/// Returns the best of `reasons` other than a timeout, which is also what an executor gives that knows no cause.
pub fn find_specific_reason(reasons: impl Iterator<Item = RefusalReason> + Clone) -> Option<RefusalReason> {
    reasons.clone().filter(|&reason| reason != RefusalReason::QuorumTimeout).max_by_key(|&reason| {
        // The stop of a minority refuses nothing by itself.
        let rank = (VOTING_REASONS.iter().position(|&other| other == reason), reason != RefusalReason::Stopped);
        (rank, reasons.clone().filter(|&other| other == reason).count(), reason)
    })
}
