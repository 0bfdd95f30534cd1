//! An intent with an outcome. It stays in memory while clients wait and while late messages are expected.

use quorate_rules::{LogSequence, Record, Version, Vote};
use quorate_types::{BlockTime, Charge, Execution, ExecutorIndex, ExecutorSet, Outcome, OutcomeStatus};
use quorate_wire::{Delivery, LandingReport, LogRecord, Message, VoteCheck};
use smallvec::smallvec;

use crate::batch::FinishedMember;
use crate::context::Context;
use crate::voting::{Candidate, Voting};
use crate::{Event, OutcomeSource};

#[derive(Clone)]
pub(super) struct Finished {
    pub outcome: Outcome,
    /// The outcome is durable once this sequence is synced.
    sequence: LogSequence,
    /// This executor's build of the request that landed, or else of any request, to compare late votes with.
    own_version: Option<Version>,
    /// The exclusions of this executor's vote in round 0, if that was for `own_version`.
    first_exclusions: Option<ExecutorSet>,
    is_own_version_outvoted: bool,
    is_own_version_certified: bool,
    /// The executors whose mismatch is reported.
    reported: ExecutorSet,
}

impl Finished {
    /// Wraps an outcome from the outcome store, which is durable: an unsynced one would still be in memory.
    pub fn from_store(outcome: Outcome) -> Self {
        Self {
            outcome,
            sequence: 0,
            own_version: None,
            first_exclusions: None,
            is_own_version_outvoted: false,
            is_own_version_certified: false,
            reported: ExecutorSet::EMPTY,
        }
    }

    /// Logs a new outcome, and reports the mismatches among the votes.
    pub fn from_voting(context: &mut Context, voting: &Voting, mut outcome: Outcome, source: OutcomeSource) -> Self {
        voting.complete_outcome(context.shared.cluster.get_own_index(), &mut outcome);
        if let Some(slot) = context.header.kind.get_bound_slot() {
            (outcome.is_slot_bound, outcome.pinned_slot) = (true, Some(slot));
        }
        let refusal = match outcome.status {
            OutcomeStatus::Submitted { .. } => None,
            OutcomeStatus::Refused { reason } => Some(reason),
        };
        context.report_event(Event::Finished {
            source,
            refusal,
            has_failed: outcome.details.execution.error.is_some(),
        });
        let candidates = voting.get_candidates();
        let has_landed = |candidate: &&Candidate| {
            candidate.get_transaction().is_some_and(|built| Some(&built.signature) == outcome.get_signature())
        };
        let certified =
            voting.get_certificate().and_then(|certificate| candidates.find_by_version(&certificate.version));
        let landed = certified.into_iter().chain(candidates.as_slice()).find(has_landed);
        if refusal.is_none() && certified.is_some_and(|certified| !has_landed(&certified)) {
            context.report_event(Event::Contradiction);
        }
        if refusal.is_none() && landed.is_none() && voting.has_built_landed_request() {
            context.report_event(Event::Outvoted);
        }
        let own_version = landed.into_iter().chain(candidates.as_slice()).find_map(Candidate::get_version);
        let first_vote = voting.get_tally().get_vote(context.shared.cluster.get_own_index(), 0);
        let mut finished = Self {
            sequence: context.append_log(LogRecord::Outcome(outcome.clone())),
            outcome,
            own_version,
            first_exclusions: first_vote.filter(|vote| Some(vote.version) == own_version).map(|vote| vote.excluded),
            is_own_version_outvoted: refusal.is_none() && landed.is_none(),
            is_own_version_certified: certified.is_some(),
            reported: ExecutorSet::EMPTY,
        };
        for voter in voting.get_records().find_mismatched_voters(candidates).iter() {
            finished.compare_record(context, voter, &voting.get_tally().get_record(voter));
        }
        finished
    }

    /// Returns the fields in which the members of a batch differ.
    pub fn into_member(self) -> FinishedMember {
        FinishedMember { outcome: self.outcome, own_version: self.own_version }
    }

    pub fn copy_for_member(&self, member: &FinishedMember) -> Self {
        Self { outcome: member.outcome.clone(), own_version: member.own_version, ..*self }
    }

    /// Tells the peers of a receipt. That stops their repeats, so it is as urgent as a vote.
    pub fn announce_landing(&self, context: &mut Context) {
        let message = self.to_compact_outcome().unwrap_or_else(|| self.to_message(context, false));
        context.send_with_delivery(context.shared.cluster.peers, message, Delivery::LIVE);
    }

    fn to_compact_outcome(&self) -> Option<Message> {
        let BlockTime { slot, time_ms } = self.outcome.get_signature().map(|_| self.outcome.get_block_time())?;
        // The receiver derives the fee from its own build, but cannot derive these.
        let Execution { error: None, solana_slot: None, .. } = self.outcome.details.execution else { return None };
        let version = self.own_version.filter(|_| self.is_own_version_certified)?;
        let slot_offset = slot.checked_sub(self.outcome.pinned_slot?)?.try_into().ok()?;
        let report = LandingReport {
            request_tag: version.request_hash.into(),
            slot_offset,
            time_ms,
            has_charge: self.outcome.details.charge != Some(Charge::default()),
            voters: self.outcome.voters,
        };
        Some(Message::CompactOutcome { prefix: self.outcome.key.to_prefix(), check: VoteCheck::new(&version), report })
    }

    /// Returns the check of this executor's build.
    pub fn find_own_check(&self) -> Option<VoteCheck> {
        self.own_version.as_ref().map(VoteCheck::new)
    }

    /// Returns whether the outcome is a landing that does not name its action.
    pub fn lacks_action(&self) -> bool {
        self.outcome.get_signature().is_some() && self.outcome.action_hash.is_none()
    }

    pub fn is_synced(&self, context: &Context) -> bool {
        self.sequence <= context.shared.synced_sequence
    }

    pub fn to_message(&self, context: &Context, is_ingress: bool) -> Message {
        Message::Outcome { outcome: Box::new(self.outcome.clone()), is_synced: self.is_synced(context), is_ingress }
    }

    /// Takes the optional fields from another source's replica of the outcome. Returns false if that contradicts this one.
    pub fn merge_outcome(&mut self, context: &mut Context, other: &Outcome) -> bool {
        if !self.outcome.agrees_with(other) {
            context.report_event(Event::Contradiction);
            return false;
        }
        self.outcome.merge(other);
        true
    }

    /// Compares a late record. Its author gets this executor's first vote if they differ, and so can name the field too.
    pub fn handle_record(&mut self, context: &mut Context, author: ExecutorIndex, record: &Record) {
        if self.compare_record(context, author, record)
            && let Some((version, excluded)) = self.own_version.zip(self.first_exclusions)
        {
            let record = Box::new(Record { ballots: smallvec![Some(Vote { version, excluded })], close: None });
            let message =
                Message::Record { terms: context.header.get_terms(), author: None, record, claims: Vec::new() };
            context.send_with_delivery(ExecutorSet::from_index(author), message, Delivery::REPAIR);
        }
    }

    /// Reports `voter`, or this executor if it was outvoted, when their builds of one request differ. Returns whether
    /// that is new.
    fn compare_record(&mut self, context: &mut Context, voter: ExecutorIndex, record: &Record) -> bool {
        let Some(own_version) = self.own_version else { return false };
        let executor = if self.is_own_version_outvoted { context.shared.cluster.get_own_index() } else { voter };
        let field = record.ballots.iter().flatten().find_map(|vote| own_version.find_mismatch(&vote.version));
        let Some(field) = field.filter(|_| !self.reported.contains(executor)) else { return false };
        self.reported.insert(executor);
        context.record_proven_mismatch(voter);
        context.report_event(Event::Mismatch { executor: executor as u8, field });
        true
    }
}
