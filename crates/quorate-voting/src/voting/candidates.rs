//! The requests for one intent, and this executor's builds of them.

use quorate_rules::{RefusedRequest, Tally, Version};
use quorate_types::{
    BuildError, BuiltTransaction, LastVote, MAX_EXECUTOR_COUNT, RefusalReason, Request, RequestHash, TokenId,
};
use quorate_wire::{Claim, RequestSummary, RequestTag, VoteCheck};
use smallvec::SmallVec;

use crate::build_result::BuildNumber;
use crate::candidate::Build;
pub use crate::candidate::Candidate;
use crate::context::Context;
use crate::{BuildResult, Event};

/// An executor keeps this many of its own clients' requests for one intent.
const MAX_OWN_CANDIDATE_COUNT: usize = 4;
/// Past this many requests, only those with a vote are kept. It covers what all ingresses share, because a peer's vote
/// cannot be read without its request.
const MAX_CANDIDATE_COUNT: usize = MAX_OWN_CANDIDATE_COUNT * MAX_EXECUTOR_COUNT;

#[derive(Clone, Default)]
pub struct Candidates {
    list: SmallVec<[Candidate; 1]>,
    /// The requests from before a restart, and the builds that a cap has discarded.
    summaries: Vec<RequestSummary>,
    /// The API token of the first request that has one.
    token: Option<TokenId>,
}

impl Candidates {
    pub fn as_slice(&self) -> &[Candidate] {
        &self.list
    }

    pub fn get_token(&self) -> Option<TokenId> {
        self.token
    }

    /// Puts `member` in place of a batch's representative.
    pub fn replace_member(&mut self, member: Candidate) {
        let ([candidate], []) = (&mut self.list[..], &self.summaries[..]) else {
            panic!("a batch has a second request")
        };
        self.token = member.request.token;
        candidate.replace_member(member);
    }

    /// Returns a summary of each request, the earliest first. `last_vote` is this process's, with the hash of its request.
    pub fn list_summaries(&self, last_vote: Option<(RequestHash, LastVote)>) -> SmallVec<[RequestSummary; 1]> {
        let to_summary = |candidate: &Candidate| RequestSummary {
            vote: last_vote.filter(|(request_hash, _)| *request_hash == candidate.request_hash).map(|(_, vote)| vote),
            ..candidate.to_summary()
        };
        self.summaries.iter().cloned().chain(self.list.iter().map(to_summary)).collect()
    }

    /// Returns what a refusal keeps of the earliest request.
    pub fn find_first_request(&self) -> RefusedRequest {
        let to_request = |RequestSummary { pinned_slot, token, metadata, .. }| RefusedRequest {
            pinned_slot: Some(pinned_slot),
            token,
            metadata,
        };
        self.list_summaries(None).into_iter().next().map(to_request).unwrap_or_default()
    }

    /// Keeps those of `summaries` that tell something new, and returns whether there was one.
    pub fn restore_summaries(&mut self, summaries: &[RequestSummary]) -> bool {
        let known_count = self.summaries.len();
        for summary in summaries {
            let is_covered_by = |known: &RequestSummary| match summary.signature_head {
                _ if known.is_rival_of(summary) || known.vote.is_none() && summary.vote.is_some() => false,
                Some(_) => known.signature_head == summary.signature_head,
                None => true,
            };
            if !self.summaries.iter().any(is_covered_by) {
                self.summaries.push(summary.clone());
            }
        }
        self.summaries.len() > known_count
    }

    /// Adds the caps of `claim` that this executor's document lacks to the charge of its build `check`.
    pub fn adopt_caps(&mut self, check: VoteCheck, claim: &Claim) {
        for candidate in &mut self.list {
            if let Build::Built(BuiltTransaction { charge, .. }, own) = &mut candidate.build
                && *own == check
                && claim.ranges.iter().any(|range| charge.amounts.iter().all(|amount| amount.0 != range.cap))
                && (charge.is_empty() || claim.covers_charge(charge))
            {
                *charge = claim.to_charge();
            }
        }
    }

    /// Discards the build of a request for which this executor cannot vote.
    pub fn refuse_request(&mut self, request_hash: RequestHash, reason: RefusalReason) {
        if let Some(candidate) = self.list.iter_mut().find(|candidate| candidate.request_hash == request_hash) {
            // The other executors may still land it.
            self.summaries.push(candidate.to_summary());
            candidate.build = Build::Refused(reason);
        }
    }

    pub fn is_contested(&self) -> bool {
        self.list.len() > 1
    }

    pub fn find_by_hash(&self, request_hash: RequestHash) -> Option<&Candidate> {
        self.list.iter().find(|candidate| candidate.request_hash == request_hash)
    }

    pub fn find_by_tag(&self, tag: RequestTag) -> Option<&Candidate> {
        self.list.iter().find(|candidate| RequestTag::from(candidate.request_hash) == tag)
    }

    pub fn find_by_check(&self, check: VoteCheck) -> Option<&Candidate> {
        self.list.iter().find(|candidate| matches!(candidate.build, Build::Built(_, own) if own == check))
    }

    /// Returns the request that this executor has built to the bytes of `version`.
    pub fn find_by_version(&self, version: &Version) -> Option<&Candidate> {
        self.list.iter().find(|candidate| candidate.get_version().is_some_and(|own| own.is_same_version(version)))
    }

    /// Returns any request that this executor has built to the bytes of `version`.
    pub fn find_by_bytes(&self, version: &Version) -> Option<&Candidate> {
        self.list.iter().find(|candidate| candidate.get_version().is_some_and(|own| own.has_same_bytes(version)))
    }

    /// Returns whether some request has not been tried yet.
    pub fn has_missing_build(&self) -> bool {
        self.list.iter().any(|candidate| matches!(candidate.build, Build::Missing))
    }

    /// Returns whether every request is built, withheld or refused.
    pub fn are_resolved(&self) -> bool {
        self.list
            .iter()
            .all(|candidate| matches!(candidate.build, Build::Built(..) | Build::Refused(_) | Build::Withheld))
    }

    /// Returns the reason for the first request if there is one, and none can be built.
    pub fn find_refusal(&self) -> Option<RefusalReason> {
        let Build::Refused(reason) = self.list.first()?.build else { return None };
        self.list.iter().all(|candidate| matches!(candidate.build, Build::Refused(_))).then_some(reason)
    }

    /// Returns the stored candidate if its request is new.
    pub fn add_candidate(
        &mut self,
        context: &mut Context,
        mut candidate: Candidate,
        tally: &Tally,
        is_closed: bool,
    ) -> Option<&Candidate> {
        let (request_hash, request) = (candidate.request_hash, &candidate.request);
        if let (None, Some(token), false) = (self.token, request.token, is_closed) {
            self.token = Some(token);
            context.shared.unfinished.assign_intent(token);
        }
        let has_vote = || tally.get_versions().iter().any(|version| version.request_hash == request_hash);
        let own_index = context.shared.cluster.get_own_index();
        let is_own = |candidate: &Candidate| candidate.sender == own_index;
        let is_full = self.list.len() >= MAX_CANDIDATE_COUNT
            || is_own(&candidate) && self.list.iter().filter(|known| is_own(known)).count() >= MAX_OWN_CANDIDATE_COUNT;
        if let Some(known) = self.list.iter_mut().find(|known| known.request_hash == request_hash) {
            known.is_shared |= !is_own(&candidate);
            return None;
        }
        if is_full && !has_vote() {
            return None;
        }
        context.report_event(Event::RequestReceived {
            sender: candidate.sender as u8,
            request_hash,
            pinned_slot: request.pinned_slot,
            deadline_ms: request.deadline_ms,
        });
        if let [first] = &mut self.list[..]
            && first.needs_build
            && matches!(first.build, Build::Missing)
            && !is_own(first)
        {
            first.withhold_build();
        }
        let has_equal_bytes = |known: &Candidate| !known.is_withheld() && known.is_equal_request(&candidate);
        if !self.list.is_empty() && !self.list.iter().any(has_equal_bytes) {
            candidate.withhold_build();
        }
        self.list.push(candidate);
        self.list.last()
    }

    /// Marks the request as known to the peers, and returns it if it was not.
    pub fn share_request(&mut self, request_hash: RequestHash) -> Option<Request> {
        let candidate = self.list.iter_mut().find(|candidate| candidate.request_hash == request_hash)?;
        (!std::mem::replace(&mut candidate.is_shared, true)).then(|| candidate.request.clone())
    }

    /// Permits the build of a request that is certified, or for which this executor is about to vote.
    pub fn release_build(&mut self, request_hash: RequestHash) {
        let is_released =
            |candidate: &&mut Candidate| candidate.request_hash == request_hash && candidate.is_withheld();
        if let Some(candidate) = self.list.iter_mut().find(is_released) {
            (candidate.build, candidate.needs_build) = (Build::Missing, true);
        }
    }

    /// Returns whether an attempt to build some request has yet to start.
    pub fn needs_build(&self) -> bool {
        self.list.iter().any(|candidate| candidate.needs_build)
    }

    /// Returns the next request to build. If there is a certificate, only the one with `certified_hash` is built.
    pub fn start_build(&mut self, number: BuildNumber, certified_hash: Option<RequestHash>) -> Option<&Request> {
        for candidate in &mut self.list {
            let is_relevant = certified_hash.is_none_or(|request_hash| request_hash == candidate.request_hash);
            if std::mem::take(&mut candidate.needs_build) && is_relevant {
                candidate.running_build = Some(number);
                return Some(&candidate.request);
            }
        }
        None
    }

    /// Ignores `result` if it belongs to an earlier intent with the same index.
    pub fn store_build(&mut self, context: &mut Context, number: BuildNumber, result: BuildResult) {
        let Some(candidate) = self.list.iter_mut().find(|candidate| candidate.running_build == Some(number)) else {
            return;
        };
        candidate.running_build = None;
        match result {
            Ok(built) => _ = candidate.store_transaction(built),
            Err(BuildError::Refused(reason)) => candidate.build = Build::Refused(reason),
            Err(BuildError::SlotUnavailable) => {
                context.shared.slot_waiters.push(context.index);
                candidate.build = Build::AwaitingSlot;
            }
        }
    }

    /// Makes the requests that waited for their pinned slot due for another attempt.
    pub fn handle_new_slot(&mut self) {
        let is_contested = self.is_contested();
        for candidate in self.list.iter_mut().filter(|each| each.is_awaiting_slot() && each.running_build.is_none()) {
            if is_contested { candidate.withhold_build() } else { candidate.needs_build = true }
        }
    }
}
