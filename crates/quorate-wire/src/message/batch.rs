//! Messages about several intents. Each only abbreviates one [`Message`] per member, and expands without any state.

use quorate_rules::{
    ClaimNumber, Incarnation, IntentKind, MAX_MEMBER_COUNT, MemberBinding, MemberSet, Record, RefusedRequest, Version,
};
use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, KeyPrefix, MAX_EXECUTOR_COUNT, Request};
use serde::{Deserialize, Serialize};

use super::{IntentTerms, KeyHead, LandingReport, Message, RefusalStep, RequestTag};
use crate::{Claim, DecodeError, VoteCheck, check_range};

/// Orders the executors that are otherwise equal. The members of a batch share that of the first, also after a split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TieBreaker {
    ranks: [u8; MAX_EXECUTOR_COUNT],
    /// The quorum that the ingress has chosen to build under a backlog. If it is empty, the nearest one does.
    pub builders: ExecutorSet,
}

impl TieBreaker {
    /// The key's first bytes select the shard.
    pub fn from_key(key: IntentKey) -> Self {
        Self { ranks: std::array::from_fn(|index| key.0[8 + index]), builders: ExecutorSet::EMPTY }
    }

    /// The builders come first.
    pub fn get_order(self, index: ExecutorIndex) -> (bool, u8, ExecutorIndex) {
        (!self.builders.contains(index), self.ranks[index], index)
    }
}

/// The variants have the fields of the [`Message`] variants that they abbreviate, and 1 to [`MAX_MEMBER_COUNT`] members.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BatchMessage {
    Requests {
        is_ingress: bool,
        tie_breaker: TieBreaker,
        members: Vec<Request>,
    },
    CompactVotes {
        round: u8,
        follows_skips: bool,
        excluded: ExecutorSet,
        members: Vec<(KeyPrefix, VoteCheck)>,
        claim: Option<ClaimNumber>,
    },
    /// Each member's tag replaces that of `report`.
    CompactOutcomes {
        report: LandingReport,
        members: Vec<(KeyPrefix, VoteCheck, RequestTag)>,
    },
    SendNotices {
        members: Vec<KeyPrefix>,
    },
    OutcomeAcknowledgements {
        members: Vec<KeyHead>,
    },
    /// `deadline_ms` is the latest of the members', here and in `NoClaims`. A member's request lowers it.
    Claims {
        kind: IntentKind,
        deadline_ms: u64,
        is_issuer: bool,
        #[serde(with = "super::packed_claims")]
        members: Vec<(IntentKey, VoteCheck, Claim)>,
    },
    NoClaims {
        kind: IntentKind,
        deadline_ms: u64,
        is_scarce: bool,
        members: Vec<IntentKey>,
    },
    /// Closes, proposals or refusals. `deadline_ms` is the latest of those that the sender acts on.
    RefusalSteps {
        kind: IntentKind,
        deadline_ms: u64,
        step: Box<RefusalStep>,
        members: Vec<(IntentKey, RefusedRequest)>,
    },
    Queries {
        needs_records: bool,
        is_ingress: bool,
        query_id: u32,
        members: Vec<IntentKey>,
    },
    /// Each member's version replaces that of the votes in `record`. `deadline_ms` is the latest of the members'.
    Records {
        kind: IntentKind,
        deadline_ms: u64,
        author: Option<(ExecutorIndex, Incarnation)>,
        record: Box<Record>,
        claim: Option<ClaimNumber>,
        members: Vec<(IntentKey, Version)>,
    },
    Reservations {
        author: Option<(ExecutorIndex, Incarnation)>,
        claim: ClaimNumber,
        members: Vec<(IntentKey, VoteCheck)>,
    },
}

impl BatchMessage {
    pub fn count_members(&self) -> usize {
        match self {
            Self::Requests { members, .. } => members.len(),
            Self::CompactVotes { members, .. } => members.len(),
            Self::CompactOutcomes { members, .. } => members.len(),
            Self::SendNotices { members } => members.len(),
            Self::OutcomeAcknowledgements { members } => members.len(),
            Self::Claims { members, .. } => members.len(),
            Self::NoClaims { members, .. } | Self::Queries { members, .. } => members.len(),
            Self::RefusalSteps { members, .. } => members.len(),
            Self::Records { members, .. } => members.len(),
            Self::Reservations { members, .. } => members.len(),
        }
    }

    #[inline]
    pub fn get_prefix(&self, position: usize) -> KeyPrefix {
        match self {
            Self::Requests { members, .. } => members[position].key.to_prefix(),
            Self::CompactVotes { members, .. } => members[position].0,
            Self::CompactOutcomes { members, .. } => members[position].0,
            Self::SendNotices { members } => members[position],
            Self::OutcomeAcknowledgements { members } => members[position].0,
            Self::Claims { members, .. } => members[position].0.to_prefix(),
            Self::NoClaims { members, .. } | Self::Queries { members, .. } => members[position].to_prefix(),
            Self::RefusalSteps { members, .. } => members[position].0.to_prefix(),
            Self::Records { members, .. } => members[position].0.to_prefix(),
            Self::Reservations { members, .. } => members[position].0.to_prefix(),
        }
    }

    /// Returns the version and the claim that the message names for a member.
    #[inline]
    pub fn get_binding(&self, position: usize) -> MemberBinding<VoteCheck> {
        let (version, claim) = match self {
            Self::CompactVotes { members, claim, .. } => (members[position].1, *claim),
            Self::CompactOutcomes { members, .. } => (members[position].1, None),
            Self::Claims { members, .. } => (members[position].1, Some(members[position].2.number)),
            Self::Records { members, claim, .. } => (VoteCheck::new(&members[position].1), *claim),
            Self::Reservations { members, claim, .. } => (members[position].1, Some(*claim)),
            Self::Requests { .. }
            | Self::SendNotices { .. }
            | Self::OutcomeAcknowledgements { .. }
            | Self::NoClaims { .. }
            | Self::RefusalSteps { .. }
            | Self::Queries { .. } => return MemberBinding::UNBOUND,
        };
        MemberBinding { version: Some(version), claim }
    }

    /// Returns the message that this one abbreviates for a member.
    pub fn expand_message(&self, position: usize) -> Message {
        match *self {
            Self::Requests { is_ingress, ref members, .. } => {
                Message::Request { request: members[position].clone(), is_ingress }
            }
            Self::CompactVotes { round, follows_skips, excluded, ref members, claim } => {
                let (prefix, check) = members[position];
                Message::CompactVote { prefix, check, round, follows_skips, excluded, claim }
            }
            Self::CompactOutcomes { report, ref members } => {
                let (prefix, check, request_tag) = members[position];
                Message::CompactOutcome { prefix, check, report: LandingReport { request_tag, ..report } }
            }
            Self::SendNotices { ref members } => Message::SendNotice { prefix: members[position] },
            Self::OutcomeAcknowledgements { ref members } => {
                Message::OutcomeAcknowledgement { head: members[position] }
            }
            Self::Claims { kind, deadline_ms, is_issuer, ref members } => {
                let (key, check, claim) = members[position].clone();
                Message::Claim { terms: IntentTerms { key, kind, deadline_ms }, check, claim: claim.into(), is_issuer }
            }
            Self::NoClaims { kind, deadline_ms, is_scarce, ref members } => {
                Message::NoClaim { terms: IntentTerms { key: members[position], kind, deadline_ms }, is_scarce }
            }
            Self::RefusalSteps { kind, deadline_ms, ref step, ref members } => {
                let (key, ref request) = members[position];
                step.to_message(IntentTerms { key, kind, deadline_ms }, request)
            }
            Self::Queries { needs_records, is_ingress, query_id, ref members } => {
                Message::Query { key: members[position], needs_records, is_ingress, query_id }
            }
            Self::Records { kind, deadline_ms, author, ref record, claim, ref members } => {
                let ((key, version), mut record) = (members[position], record.clone());
                record.replace_version(version);
                let claims = Vec::from_iter(claim.map(|number| (VoteCheck::new(&version), number)));
                Message::Record { terms: IntentTerms { key, kind, deadline_ms }, author, record, claims }
            }
            Self::Reservations { author, claim, ref members } => {
                let (key, check) = members[position];
                Message::Reservations { key, author, claims: vec![(check, claim)] }
            }
        }
    }

    /// Returns the deadline of a message that only serves answers once that has passed.
    pub fn find_deadline_ms(&self) -> Option<u64> {
        match *self {
            Self::Requests { ref members, .. } => members.iter().map(|request| request.deadline_ms).max(),
            Self::RefusalSteps { deadline_ms, .. } | Self::Records { deadline_ms, .. } => Some(deadline_ms),
            Self::Queries { needs_records: false, .. } => Some(0),
            _ => None,
        }
    }

    /// Moves the members of another shard than the first member's to a message of their own, if there are any. Executors
    /// can differ in their shard counts.
    pub fn split_by_shard(&mut self, shard_count: usize) -> Option<Self> {
        let get_shard_index = |position| self.get_prefix(position).to_shard_index(shard_count);
        let (mut moved, first_index) = (MemberSet::default(), get_shard_index(0));
        (1..self.count_members()).filter(|&at| get_shard_index(at) != first_index).for_each(|at| moved.insert(at));
        (moved != MemberSet::default()).then(|| self.extract_members(moved))
    }

    fn extract_members(&mut self, moved: MemberSet) -> Self {
        match *self {
            Self::Requests { is_ingress, tie_breaker, ref mut members } => {
                Self::Requests { is_ingress, tie_breaker, members: moved.extract_elements(members) }
            }
            Self::CompactVotes { round, follows_skips, excluded, ref mut members, claim } => {
                Self::CompactVotes { round, follows_skips, excluded, members: moved.extract_elements(members), claim }
            }
            Self::CompactOutcomes { report, ref mut members } => {
                Self::CompactOutcomes { report, members: moved.extract_elements(members) }
            }
            Self::SendNotices { ref mut members } => Self::SendNotices { members: moved.extract_elements(members) },
            Self::OutcomeAcknowledgements { ref mut members } => {
                Self::OutcomeAcknowledgements { members: moved.extract_elements(members) }
            }
            Self::Claims { kind, deadline_ms, is_issuer, ref mut members } => {
                Self::Claims { kind, deadline_ms, is_issuer, members: moved.extract_elements(members) }
            }
            Self::NoClaims { kind, deadline_ms, is_scarce, ref mut members } => {
                Self::NoClaims { kind, deadline_ms, is_scarce, members: moved.extract_elements(members) }
            }
            Self::RefusalSteps { kind, deadline_ms, ref step, ref mut members } => {
                Self::RefusalSteps { kind, deadline_ms, step: step.clone(), members: moved.extract_elements(members) }
            }
            Self::Queries { needs_records, is_ingress, query_id, ref mut members } => {
                Self::Queries { needs_records, is_ingress, query_id, members: moved.extract_elements(members) }
            }
            Self::Records { kind, deadline_ms, author, ref record, claim, ref mut members } => {
                let (record, members) = (record.clone(), moved.extract_elements(members));
                Self::Records { kind, deadline_ms, author, record, claim, members }
            }
            Self::Reservations { author, claim, ref mut members } => {
                Self::Reservations { author, claim, members: moved.extract_elements(members) }
            }
        }
    }

    pub(super) fn validate(&self, executor_count: usize) -> Result<(), DecodeError> {
        let member_count = self.count_members();
        if !(1..=MAX_MEMBER_COUNT).contains(&member_count) {
            return Err(DecodeError::OutOfRange { field: "member_count", value: member_count });
        }
        match self {
            Self::Requests { members, .. } => members
                .iter()
                .try_for_each(|request| check_range("body_bytes", request.body.len(), Request::MAX_BODY_BYTES)),
            Self::Claims { members, .. } => members.iter().try_for_each(|(.., claim)| claim.validate()),
            Self::Records { .. } | Self::Reservations { .. } => self.expand_message(0).validate(executor_count),
            _ => Ok(()),
        }
    }
}
