//! An intent without an outcome: its requests, the records about it, and this executor's next step.

use smallvec::SmallVec;

use super::candidate::{Build, Candidate};
use super::compact::CompactMessages;
use super::context::{Backoff, Context};
use super::policy::PolicyTimers;
use super::submission::Submission;
use super::{Event, Host, LogSequence, OutcomeSource, UnfinishedIntent};
use crate::wire::{LogRecord, Message};
use crate::{
    BuildError, ExecutorIndex, ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT, Outcome, Record, RefusalReason, Tally,
    TokenId, UnsyncedRecord,
};

/// Past this many requests for one intent, only those with a vote are kept.
const MAX_CANDIDATE_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Voting {
    /// The API token of the first request.
    pub token: Option<TokenId>,
    pub pending_lookup_count: u8,
    /// The earliest deadline known. `None` if only a query has named the intent.
    pub deadline_ms: Option<u64>,
    pub candidates: SmallVec<[Candidate; 1]>,
    pub tally: Tally,
    /// When each executor's newest record was counted.
    pub record_times_us: [u64; MAX_EXECUTOR_COUNT],
    pub unsynced_record: UnsyncedRecord,
    /// The log epoch of this executor's newest record.
    pub log_epoch: Option<u64>,
    pub unmatched_messages: CompactMessages,
    /// Whether peers get this executor's record in full.
    pub sends_full_record: bool,
    /// The peers that were asked for what they know, outside the periodic retry.
    pub queried: ExecutorSet,
    /// The id of each executor's newest query. A denial counts only for the query that it names, because the intent
    /// may have finished since an earlier one.
    pub query_ids: [u32; MAX_EXECUTOR_COUNT],
    pub policy_timers: PolicyTimers,
    pub submission: Option<Submission>,
    pub retry: Backoff,
    /// An outcome that arrived from outside and is not recorded yet.
    pub learned_outcome: Option<Box<(Outcome, OutcomeSource)>>,
    pub deferred_landing_count: usize,
}

impl Voting {
    /// Returns whether the outcome store has yet to answer. Until it does, the intent only collects input.
    pub fn is_loading(&self) -> bool {
        self.pending_lookup_count > 0
    }

    pub fn has_own_record(&self) -> bool {
        self.log_epoch.is_some()
    }

    pub fn is_contested(&self) -> bool {
        self.candidates.len() > 1
    }

    pub fn apply_deadline(&mut self, deadline_ms: u64) {
        self.deadline_ms = Some(self.deadline_ms.map_or(deadline_ms, |known_ms| known_ms.min(deadline_ms)));
    }

    /// Returns the stored candidate if its request is new.
    pub fn add_candidate<H: Host>(&mut self, context: &mut Context<H>, candidate: Candidate) -> Option<&mut Candidate> {
        let (request_hash, request) = (candidate.request_hash, &candidate.request);
        self.apply_deadline(request.deadline_ms);
        let has_vote = || self.tally.get_versions().iter().any(|version| version.request_hash == request_hash);
        if self.candidates.iter().any(|known| known.request_hash == request_hash)
            || self.candidates.len() >= MAX_CANDIDATE_COUNT && !has_vote()
        {
            return None;
        }
        context.report_event(Event::RequestReceived {
            sender: candidate.sender as u8,
            request_hash,
            pinned_slot: request.pinned_slot,
            deadline_ms: request.deadline_ms,
        });
        if let (None, Some(token)) = (self.token, request.token) {
            self.token = Some(token);
            context.shared.unfinished.assign_intent(token);
        }
        context.shared.build_queue.push_back((context.now_us, context.key));
        self.candidates.push(candidate);
        self.candidates.last_mut()
    }

    /// Builds the requests that can still matter: all before a certificate, then only the certified one.
    pub fn build_candidates<H: Host>(&mut self, context: &mut Context<H>) {
        let is_expired =
            self.deadline_ms.is_none_or(|deadline_ms| context.now_us >= context.to_monotonic_us(deadline_ms));
        let certified_hash = self.submission.as_ref().map(|submission| submission.certificate.version.request_hash);
        if self.is_loading() || is_expired {
            return;
        }
        for candidate in self.candidates.iter_mut().filter(|candidate| !candidate.is_resolved()) {
            if certified_hash.is_some_and(|request_hash| request_hash != candidate.request_hash) {
                continue;
            }
            candidate.build = match context.host.build_transactions(&[&candidate.request]).swap_remove(0) {
                Ok(transaction) => Build::Built(transaction),
                Err(BuildError::Refused(reason)) => Build::Refused(reason),
                Err(BuildError::SlotUnavailable) => Build::AwaitingSlot,
            };
        }
        if self.candidates.iter().any(|candidate| matches!(candidate.build, Build::AwaitingSlot)) {
            context.shared.slot_waiters.push(context.key);
        }
    }

    /// Counts the synced record of `author`.
    pub fn count_record<H: Host>(&mut self, context: &mut Context<H>, author: ExecutorIndex, record: &Record) {
        let (known_round_count, was_split) = (self.tally.get_round_count(author), self.is_split());
        if !self.tally.merge_record(author, record) {
            return;
        }
        self.record_times_us[author] = context.now_us;
        let executor = author as u8;
        for (round, ballot) in (0..).zip(&record.ballots).skip(known_round_count) {
            context.report_event(ballot.map_or(Event::SkipCounted { executor, round }, |vote| Event::VoteCounted {
                voter: executor,
                round,
                excluded: vote.excluded,
                request_hash: vote.version.request_hash,
                digest: vote.version.digest,
            }));
        }
        if let Some(close) = record.close {
            context.report_event(Event::CloseCounted { executor, reason: close.reason });
        }
        if !was_split && self.is_split() {
            context.report_event(Event::SplitVote);
        }
    }

    fn is_split(&self) -> bool {
        self.tally.get_versions().windows(2).any(|pair| pair[0].request_hash != pair[1].request_hash)
    }

    /// Forgets everything that the superseded incarnations of `executors` said.
    pub fn discard_executors(&mut self, executors: ExecutorSet) {
        executors.iter().for_each(|executor| self.tally.discard_record(executor));
        self.unmatched_messages.retain(|message| !executors.contains(message.sender));
    }

    /// Returns this executor's newest record, synced or not.
    pub fn get_own_record(&self, own_index: ExecutorIndex) -> Record {
        self.unsynced_record.get_record().cloned().unwrap_or_else(|| self.tally.get_record(own_index))
    }

    /// Appends this executor's `record` to the log of the current epoch.
    pub fn log_record<H: Host>(&mut self, context: &mut Context<H>, record: Record) -> LogSequence {
        self.leave_log_epoch(context);
        self.log_epoch = Some(context.shared.log_epoch);
        context.shared.epoch_intent_counts[context.shared.log_epoch as usize % 2] += 1;
        context.append_log(LogRecord::Intent { key: context.key, deadline_ms: self.deadline_ms.unwrap_or(0), record })
    }

    pub fn leave_log_epoch<H: Host>(&mut self, context: &mut Context<H>) {
        if let Some(epoch) = self.log_epoch.take() {
            context.shared.epoch_intent_counts[epoch as usize % 2] -= 1;
        }
    }

    fn stage_record<H: Host>(&mut self, context: &mut Context<H>, record: Record) {
        self.unsynced_record = UnsyncedRecord::new(self.log_record(context, record.clone()), record);
    }

    /// Closes the intent during recovery, with every earlier vote of this executor unknown.
    pub fn restore<H: Host>(&mut self, context: &mut Context<H>, unfinished: &UnfinishedIntent) {
        self.apply_deadline(unfinished.deadline_ms);
        let own_index = context.shared.cluster.get_own_index();
        let known_expiry_slot = self.get_own_record(own_index).get_max_expiry_slot();
        if !self.has_own_record() || unfinished.max_expiry_slot > known_expiry_slot {
            self.tally.discard_record(own_index);
            self.stage_record(context, Record::from_recovery(unfinished.max_expiry_slot));
        }
    }

    /// Returns what a recovering peer must know, if any executor has a record.
    pub fn to_unfinished(&self, key: IntentKey, own_index: ExecutorIndex) -> Option<UnfinishedIntent> {
        let authors = self.tally.get_authors();
        let records =
            authors.iter().map(|author| self.tally.get_record(author)).chain([self.get_own_record(own_index)]);
        let max_expiry_slot = records.map(|record| record.get_max_expiry_slot()).max()?;
        let deadline_ms = self.deadline_ms.filter(|_| self.has_own_record() || !authors.is_empty())?;
        Some(UnfinishedIntent { key, deadline_ms, max_expiry_slot })
    }

    /// Counts and sends this executor's record once it is synced.
    pub fn release_synced_record<H: Host>(&mut self, context: &mut Context<H>) {
        if let Some(record) = self.unsynced_record.take_synced_record(context.shared.synced_sequence) {
            self.count_record(context, context.shared.cluster.get_own_index(), &record);
            self.broadcast_own_record(context, record);
        }
    }

    /// Submits, votes, skips or closes, as far as the records allow.
    pub fn advance<H: Host>(&mut self, context: &mut Context<H>) {
        let Some(deadline_ms) = self.deadline_ms else { return };
        let own_index = context.shared.cluster.get_own_index();
        let is_expired = context.poll_timer(context.to_monotonic_us(deadline_ms));
        if self.submission.is_none()
            && let Some(certificate) = self.tally.find_certificate(&context.shared.cluster.quorums)
        {
            context.report_event(Event::Certified { round: certificate.round as u8, voters: certificate.voters });
            self.submission = Some(Submission::new(certificate));
        }
        if !is_expired {
            self.advance_submission(context, deadline_ms);
        }
        if self.unsynced_record.get_record().is_some() || self.tally.get_closed().contains(own_index) {
            return;
        }
        if let Some(reason) = self.find_close_reason(is_expired) {
            self.stage_record(context, self.tally.get_record(own_index).with_close(reason));
        } else if self.submission.is_none()
            && let Some((round, ballot)) = self.choose_ballot(context)
        {
            let voted_hash = ballot.map(|vote| vote.version.request_hash);
            let is_voted = |candidate: &&mut Candidate| Some(candidate.request_hash) == voted_hash;
            if let Some(candidate) = self.candidates.iter_mut().find(is_voted)
                && !std::mem::replace(&mut candidate.is_shared, true)
            {
                context.broadcast_message(Message::Request { request: candidate.request.clone(), is_ingress: true });
            }
            self.stage_record(context, self.tally.get_record(own_index).with_ballot(round, ballot));
        }
    }

    /// Returns a reason if the deadline has passed or no known request can be built.
    fn find_close_reason(&self, is_expired: bool) -> Option<RefusalReason> {
        match self.candidates.first().map(|candidate| &candidate.build) {
            Some(&Build::Refused(reason))
                if self.candidates.iter().all(|candidate| matches!(candidate.build, Build::Refused(_))) =>
            {
                Some(reason)
            }
            _ if !is_expired => None,
            Some(Build::AwaitingSlot) => Some(RefusalReason::PinUnavailable),
            Some(Build::Queued) if self.tally.get_versions().is_empty() => Some(RefusalReason::WindowPassed),
            _ => Some(RefusalReason::QuorumTimeout),
        }
    }

    /// Names the cause of a proven refusal.
    pub fn choose_refusal_reason(&self) -> RefusalReason {
        let versions = self.tally.get_versions();
        let reasons = self.tally.get_closed().iter().filter_map(|author| Some(self.tally.get_close(author)?.reason));
        if self.submission.is_some() {
            let is_dry_run = self.candidates.iter().any(|candidate| candidate.request.flags.is_dry_run);
            if is_dry_run { RefusalReason::DryRun } else { RefusalReason::LedgerTimeout }
        } else if versions.iter().any(|left| versions.iter().any(|right| left.find_mismatch(right).is_some())) {
            RefusalReason::DigestMismatch
        } else if self.is_split() {
            RefusalReason::Collision
        } else {
            // A timeout is also what an executor gives that knows no better cause, so it wins only alone.
            let specific = reasons.filter(|&reason| reason != RefusalReason::QuorumTimeout);
            let count_closes = |reason: &RefusalReason| specific.clone().filter(|other| other == reason).count();
            specific
                .clone()
                .max_by_key(|reason| (count_closes(reason), *reason))
                .unwrap_or(RefusalReason::QuorumTimeout)
        }
    }

    /// Returns the first field in which a vote of `voter` differs from this executor's build of the same request.
    pub fn find_mismatch(&self, voter: ExecutorIndex) -> Option<&'static str> {
        let mut votes = (0..self.tally.get_round_count(voter)).filter_map(|round| self.tally.get_vote(voter, round));
        votes.find_map(|vote| {
            self.candidates.iter().find_map(|candidate| candidate.get_version()?.find_mismatch(&vote.version))
        })
    }

    /// Returns the executors that voted other bytes for a request that this executor has built.
    pub fn find_mismatched_voters(&self) -> ExecutorSet {
        let is_built = |version| {
            self.candidates
                .iter()
                .any(|candidate| candidate.get_version().is_some_and(|own| own.has_same_bytes(version)))
        };
        if self.tally.get_versions().iter().all(is_built) {
            return ExecutorSet::EMPTY;
        }
        self.tally.get_authors().filter(|voter| self.find_mismatch(voter).is_some())
    }
}
