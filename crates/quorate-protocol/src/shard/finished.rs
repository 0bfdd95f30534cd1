//! An intent with an outcome. It stays in memory while clients wait and while late messages are expected.

use super::context::{Backoff, Context};
use super::voting::Voting;
use super::{Event, Host, LogSequence, OutcomeSource};
use crate::wire::{LogRecord, Message, VoteCheck};
use crate::{Execution, ExecutorIndex, ExecutorSet, Outcome, OutcomeStatus, Record, Version};

/// How long the policy expects further mismatches after one.
const MISMATCH_HOLD_US: u64 = 2_000_000;

pub(super) struct Finished {
    pub outcome: Outcome,
    /// The outcome is durable once this sequence is synced.
    pub sequence: LogSequence,
    pub finished_us: u64,
    /// This executor's build of the request that landed, or else of any request, to compare late votes with.
    own_version: Option<Version>,
    is_own_version_outvoted: bool,
    /// The executors whose mismatch is reported.
    reported: ExecutorSet,
    pub retry: Backoff,
}

impl Finished {
    /// Wraps an outcome from the outcome store, which is durable: an unsynced one would still be in memory.
    pub fn from_store(outcome: Outcome, now_us: u64) -> Self {
        Self {
            outcome,
            sequence: 0,
            finished_us: now_us,
            own_version: None,
            is_own_version_outvoted: false,
            reported: ExecutorSet::EMPTY,
            retry: Backoff::default(),
        }
    }

    /// Logs a new outcome, tells the peers if they cannot know it, and reports the mismatches among the votes.
    pub fn from_voting<H: Host>(
        context: &mut Context<H>,
        voting: &Voting,
        mut outcome: Outcome,
        source: OutcomeSource,
    ) -> Self {
        let certificate = voting.submission.as_ref().map(|submission| submission.certificate);
        let landed = outcome.get_signature().and_then(|signature| {
            let mut candidates = voting.candidates.iter();
            candidates.find(|candidate| candidate.get_transaction().is_some_and(|built| built.signature == *signature))
        });
        if let (Some(candidate), OutcomeStatus::Submitted { slot, .. }) = (landed, outcome.status) {
            let voters = certificate.filter(|_| outcome.voters.is_empty()).map_or(outcome.voters, |known| known.voters);
            let mut details = outcome.details;
            outcome = candidate.to_outcome(slot, voters).unwrap_or(outcome);
            // The ledger's fee takes precedence over the computed one.
            details.merge(&outcome.details);
            outcome.details = details;
        }
        outcome.details.token = outcome.details.token.or(voting.token);
        outcome.details.time_ms = outcome.details.time_ms.or(context.get_cluster_time_ms().try_into().ok());
        let refusal = match outcome.status {
            OutcomeStatus::Submitted { .. } => None,
            OutcomeStatus::Refused { reason } => Some(reason),
        };
        context.report_event(Event::Finished { source, refusal });
        if refusal.is_none()
            && let Some((certified, _)) = voting.find_certified_candidate()
            && landed.is_none_or(|landed| landed.request_hash != certified.request_hash)
        {
            context.report_event(Event::Contradiction);
        }
        if refusal.is_none() && landed.is_none() && has_built_landed_request(voting, &outcome) {
            context.report_event(Event::Outvoted);
        }
        let own_version = landed.into_iter().chain(&voting.candidates).find_map(|candidate| candidate.get_version());
        let mut finished = Self {
            sequence: context.append_log(LogRecord::Outcome(outcome)),
            own_version,
            is_own_version_outvoted: refusal.is_none() && landed.is_none(),
            ..Self::from_store(outcome, context.now_us)
        };
        for voter in voting.find_mismatched_voters().iter() {
            finished.compare_record(context, voter, &voting.tally.get_record(voter));
        }
        if matches!(source, OutcomeSource::Receipt | OutcomeSource::RefusalProof) {
            let compact = finished.to_compact_outcome().filter(|_| !voting.sends_full_record);
            context.broadcast_message(compact.unwrap_or_else(|| finished.to_message(context, false)));
        }
        finished
    }

    fn to_compact_outcome(&self) -> Option<Message> {
        let OutcomeStatus::Submitted { slot, .. } = self.outcome.status else { return None };
        // The receiver derives the fee from its own build, but cannot derive these.
        let Execution { error: None, solana_slot: None, .. } = self.outcome.details.execution else { return None };
        Some(Message::CompactOutcome {
            prefix: self.outcome.key.to_prefix(),
            check: VoteCheck::new(&self.own_version?, 0),
            slot_offset: slot.checked_sub(self.outcome.pinned_slot?)?.try_into().ok()?,
            voters: self.outcome.voters,
        })
    }

    pub fn is_synced<H: Host>(&self, context: &Context<H>) -> bool {
        self.sequence <= context.shared.synced_sequence
    }

    pub fn to_message<H: Host>(&self, context: &Context<H>, is_ingress: bool) -> Message {
        Message::Outcome { outcome: Box::new(self.outcome), is_synced: self.is_synced(context), is_ingress }
    }

    /// Takes the optional fields from another source's copy of the outcome. Returns false if that contradicts this one.
    pub fn merge_outcome<H: Host>(&mut self, context: &mut Context<H>, other: &Outcome) -> bool {
        if !self.outcome.agrees_with(other) {
            context.report_event(Event::Contradiction);
            return false;
        }
        self.outcome.pinned_slot = self.outcome.pinned_slot.or(other.pinned_slot);
        self.outcome.action_hash = self.outcome.action_hash.or(other.action_hash);
        self.outcome.details.merge(&other.details);
        if self.outcome.voters.is_empty() {
            self.outcome.voters = other.voters;
        }
        true
    }

    /// Reports `voter`, or this executor if it was outvoted, when their builds of one request differ.
    pub fn compare_record<H: Host>(&mut self, context: &mut Context<H>, voter: ExecutorIndex, record: &Record) {
        let Some(own_version) = self.own_version else { return };
        let executor = if self.is_own_version_outvoted { context.shared.cluster.get_own_index() } else { voter };
        let field = record.ballots.iter().flatten().find_map(|vote| own_version.find_mismatch(&vote.version));
        if let Some(field) = field.filter(|_| !self.reported.contains(executor)) {
            self.reported.insert(executor);
            context.shared.mismatch_until_us = context.now_us + MISMATCH_HOLD_US;
            context.report_event(Event::Mismatch { executor: executor as u8, field });
        }
    }
}

/// Returns whether this executor built the request of `outcome`. The outcome can arrive before any full vote does, so
/// this does not rely on the comparison of records.
fn has_built_landed_request(voting: &Voting, outcome: &Outcome) -> bool {
    let mut built = voting.candidates.iter().filter(|candidate| candidate.get_transaction().is_some());
    match outcome.pinned_slot.zip(outcome.action_hash) {
        Some(landed) => built.any(|candidate| (candidate.request.pinned_slot, candidate.action_hash) == landed),
        // A block does not name the request, but a vote for other bytes of the only known request does.
        None => voting.candidates.len() == 1 && !voting.find_mismatched_voters().is_empty(),
    }
}
