//! An intent without an outcome. [`Voting`] passes its input to the parts below, and orders their steps.

mod build_plan;
mod candidates;
mod claims;
mod closing;
mod exchange;
mod members;
mod policy;
mod pool;
mod prover;
mod records;
mod refusal;
mod relay;
mod retention;
mod submission;
mod termination;

use std::ops::RangeInclusive;

use quorate_rules::{Certificate, IntentKind, Record, RefusalValue, RefusedRequest, Tally};
use quorate_spending::Reservations;
use quorate_types::{
    Answer, BlockTime, ExecutorIndex, ExecutorSet, Outcome, OutcomeStatus, RefusalReason, Request, prefetch_value,
};
use quorate_wire::{Claim, Message, RequestSummary, UnfinishedIntent, VoteCheck};

use self::build_plan::BuildPlan;
pub(super) use self::candidates::Candidate;
use self::candidates::Candidates;
use self::claims::Claims;
pub(super) use self::claims::UndecidedReservations;
use self::exchange::Exchange;
use self::policy::{Choice, Policy};
pub(super) use self::pool::VotingPool;
use self::records::Records;
use self::submission::Submission;
use self::termination::Termination;
use super::Event;
use super::compact::{CompactContent, CompactMessage};
use super::context::{Context, Header};
use super::retry_budget::Urgency;
use super::timer::Timer;
use crate::BuildResult;
use crate::build_result::BuildNumber;
use crate::log_epochs::LogEpoch;

/// How long after its deadline an intent is advanced if a peer has reported its landing.
const LANDED_DEADLINE_DELAY_US: u64 = 600_000;
/// An intent whose deadline is nearer than this does not watch for the expiry of its bytes.
const MIN_DEADLINE_REDUCTION_US: u64 = 1_000_000;

/// Bytes that may be sent although no request has a certificate. The rounds go on until one has, which gives the outcome
/// its token and label.
#[derive(Clone)]
struct OpenAttribution {
    byte_certificate: Certificate,
    /// The block in which the ledger has accepted this executor's transmission.
    receipt: Option<BlockTime>,
}

#[derive(Clone, Default)]
pub(super) struct Voting {
    candidates: Candidates,
    build_plan: BuildPlan,
    records: Records,
    exchange: Exchange,
    policy: Policy,
    certificate: Option<Certificate>,
    /// It exists only while equal requests with different tokens or labels contend.
    attribution: Option<Box<OpenAttribution>>,
    submission: Submission,
    termination: Termination,
    final_refusal: Option<Box<RefusalValue>>,
    claims: Claims,
    /// Whether a client has given the intent to this executor, which then owes it an outcome.
    is_ingress: bool,
    /// The reason for a close if the intent was never open here.
    arrival_reason: Option<RefusalReason>,
}

impl Voting {
    pub fn get_candidates(&self) -> &Candidates {
        &self.candidates
    }

    pub fn get_records(&self) -> &Records {
        &self.records
    }

    pub fn get_tally(&self) -> &Tally {
        self.records.get_tally()
    }

    pub fn get_certificate(&self) -> Option<&Certificate> {
        self.certificate.as_ref()
    }

    pub fn get_reservations_mut(&mut self) -> &mut Reservations {
        &mut self.records.reservations
    }

    /// A request for a known intent joins it: it is sent to the peers only if this executor comes to vote for it.
    /// Returns whether it was sent now.
    pub fn handle_client_request(&mut self, context: &mut Context, mut candidate: Candidate) -> bool {
        self.is_ingress = true;
        if context.now_us >= context.to_monotonic_us(candidate.request.deadline_ms) {
            if context.header.deadline_ms.is_some() {
                self.records.merge_refused_request(&RefusedRequest::from_request(&candidate.request));
                return false;
            }
            self.arrival_reason = Some(RefusalReason::WindowPassed);
            relay::forward_expired_request(context, &candidate.request);
        }
        context.header.update_deadline(candidate.request.deadline_ms);
        candidate.is_shared = context.is_open() && !self.records.has_own_record() && self.certificate.is_none();
        let added =
            self.candidates.add_candidate(context, candidate, self.records.get_tally(), self.records.is_closed());
        let Some(candidate) = added.filter(|candidate| candidate.is_shared) else { return false };
        context.broadcast_message(Message::Request { request: candidate.request.clone(), is_ingress: true });
        true
    }

    /// Returns whether a synced log has the intent, here or at a peer. If none is about to, this logs the requests.
    pub fn poll_recorded(&mut self, context: &mut Context) -> bool {
        if !self.get_tally().get_authors().is_empty() {
            return true;
        }
        self.records.log_requests(context, &self.candidates);
        self.records.is_logged(context)
    }

    /// Gives an unknown intent a deadline in the past, so that it is closed without a request.
    pub fn handle_client_settle(&mut self, header: &mut Header, request: &RefusedRequest) {
        self.is_ingress = true;
        self.records.merge_refused_request(request);
        if header.deadline_ms.is_none() {
            header.update_deadline(0);
            self.arrival_reason = Some(RefusalReason::NotStarted);
        }
    }

    pub fn handle_peer_request(&mut self, context: &mut Context, candidate: Candidate, is_ingress: bool) {
        let Candidate { ref request, sender, .. } = candidate;
        // A copy that has expired on its arrival does not cut short a request that can still land.
        if !is_ingress && context.is_open() && context.now_us >= context.to_monotonic_us(request.deadline_ms) {
            return;
        }
        context.header.update_deadline(request.deadline_ms);
        let added =
            self.candidates.add_candidate(context, candidate, self.records.get_tally(), self.records.is_closed());
        if let Some(candidate) = added.filter(|_| is_ingress) {
            relay::relay_request(context, sender, &candidate.request);
        }
    }

    pub fn handle_record(&mut self, context: &mut Context, author: ExecutorIndex, record: &Record) {
        self.records.count_record(context, author, record);
    }

    /// Returns whether the intent must be advanced. While its build is deferred no vote can be read, so votes wait for
    /// the build's review.
    pub fn handle_compact_message(&mut self, context: &Context, message: CompactMessage) -> bool {
        self.exchange.add_message(message);
        let is_deferred = context.header.timers.is_running(Timer::BackupBuild, context.now_us);
        !is_deferred || !matches!(message.content, CompactContent::Vote { .. })
    }

    pub fn get_unmatched_messages(&self) -> &[CompactMessage] {
        self.exchange.get_unmatched_messages()
    }

    /// Returns whether this executor has built the version of `check`.
    pub fn has_version(&self, check: VoteCheck) -> bool {
        self.candidates.find_by_check(check).is_some()
    }

    /// Starts to load the parts that a compact message or a notice changes.
    pub fn prefetch_message_state(&self) {
        prefetch_value(&self.exchange);
        prefetch_value(&self.submission);
    }

    pub fn get_query_id(&self, executor: ExecutorIndex) -> u32 {
        self.exchange.get_query_id(executor)
    }

    pub fn set_query_id(&mut self, executor: ExecutorIndex, query_id: u32) {
        self.exchange.set_query_id(executor, query_id);
    }

    /// Returns the outcome that the ledger's receipt for this executor's transmission proves, once a request has a
    /// certificate. Until then it keeps the receipt.
    pub fn handle_receipt(&mut self, block: BlockTime) -> Option<Outcome> {
        if let Some(attribution) = self.attribution.as_mut().filter(|_| self.submission.has_sent()) {
            attribution.receipt = Some(block);
        }
        let certificate = self.get_certificate().filter(|_| self.submission.has_sent())?;
        let built = self.candidates.find_by_bytes(&certificate.version)?;
        Some(Outcome::from_landing(built.request.key, built.get_transaction()?.signature, block))
    }

    /// Returns the outcome of a kept receipt, once a request has a certificate and is built.
    pub fn poll_kept_receipt(&mut self) -> Option<Outcome> {
        let block = self.attribution.as_ref()?.receipt?;
        self.candidates.find_by_version(&self.certificate?.version)?;
        self.handle_receipt(block)
    }

    pub fn handle_send_notice(&mut self, now_us: u64, sender: ExecutorIndex) {
        self.submission.handle_notice(now_us, sender);
    }

    pub fn handle_new_slot(&mut self) {
        self.candidates.handle_new_slot();
    }

    /// Forgets everything that the superseded incarnations of `executors` said.
    pub fn discard_executors(&mut self, executors: ExecutorSet) {
        self.records.discard_authors(executors);
        self.exchange.discard_senders(executors);
    }

    pub fn restore(&mut self, context: &mut Context, unfinished: &UnfinishedIntent) {
        context.header.update_deadline(unfinished.terms.deadline_ms);
        // A later source can add a request without changing the close. This disk may then hold its last copy.
        let has_unlogged_request =
            self.candidates.restore_summaries(&unfinished.requests) && self.records.has_log_record();
        if unfinished.has_record {
            // A join needs only the closes, because this process knows its own votes.
            if !context.shared.is_active {
                self.records.write_recovery_close(context, &self.candidates, unfinished);
            }
            self.records.restore_refusal(context, &self.candidates, unfinished);
        } else {
            // It may still vote, as on an intent that its disk does not know, and it owes the intent an outcome.
            self.is_ingress = true;
            self.records.log_requests(context, &self.candidates);
        }
        if has_unlogged_request || self.records.has_unlogged_reservations() {
            self.records.log_reservations(context, &self.candidates);
        }
    }

    pub fn renew_log_record(&mut self, context: &mut Context, epoch: LogEpoch) -> bool {
        self.records.renew_log_record(context, &self.candidates, epoch)
    }

    /// Takes the intent out of the shard's counts, before it finishes or leaves memory.
    pub fn release_resources(&mut self, context: &mut Context) {
        self.records.leave_shard(context, &self.candidates);
        self.termination.end_wait(context);
    }

    /// Returns whether a peer's vote is here, readable or not.
    fn has_votes(&self) -> bool {
        !(self.get_tally().get_authors() | self.exchange.get_unmatched_senders()).is_empty()
    }

    /// Takes the intent out of the build queue, and passes each request to build now to `on_build`, with the next of
    /// `numbers`. If those run out, the intent returns to the queue.
    pub fn take_builds(
        &mut self,
        context: &mut Context,
        numbers: RangeInclusive<BuildNumber>,
        mut on_build: impl FnMut(BuildNumber, &Request),
    ) {
        let has_votes = self.has_votes();
        if self.exchange.find_landing_report(&self.candidates).is_some()
            || !self.build_plan.leave_queue(context, &self.candidates, has_votes)
        {
            return;
        }
        let certified_hash = self.get_certificate().map(|certificate| certificate.version.request_hash);
        for number in numbers {
            let Some(request) = self.candidates.start_build(number, certified_hash) else { return };
            on_build(number, request);
        }
        self.build_plan.queue_builds(context, &self.candidates, has_votes);
    }

    pub fn store_build(&mut self, context: &mut Context, number: BuildNumber, result: BuildResult) {
        self.candidates.store_build(context, number, result);
    }

    /// Reads the compact messages that have become readable. Returns the outcome if one of them gives it.
    pub fn match_messages(&mut self, context: &mut Context) -> Option<Outcome> {
        self.exchange.match_messages(context, &self.candidates, &mut self.records)
    }

    /// Adds what this executor knows of the request that landed to `outcome`, which may come from a block alone. The ledger's
    /// fee and a peer's details take precedence.
    pub fn complete_outcome(&self, own_index: ExecutorIndex, outcome: &mut Outcome) {
        let OutcomeStatus::Submitted { signature } = outcome.status else { return };
        let is_complete = |outcome: &Outcome| {
            let has_fee = outcome.details.fee_payer.and(outcome.details.execution.fee_lamports).is_some();
            has_fee && !outcome.is_provisional && !outcome.voters.is_empty()
        };
        if is_complete(outcome) {
            return;
        }
        let (block, report) = (outcome.get_block_time(), self.exchange.find_landing_report(&self.candidates));
        let certified = self.certificate.and_then(|certificate| {
            Some((self.candidates.find_by_hash(certificate.version.request_hash)?, certificate.voters))
        });
        let reported =
            report.and_then(|report| Some((self.candidates.find_by_tag(report.request_tag)?, report.voters)));
        if let Some((landed, voters)) = certified.or(reported) {
            let mut own = landed.to_outcome(signature, block, voters);
            if report.is_some_and(|report| !report.has_charge) {
                own.details.charge.get_or_insert_default();
            }
            own.details.charge = own.details.charge.or_else(|| self.iter_landed_claims().next().map(Claim::to_charge));
            own.is_provisional = own.details.charge.is_none();
            outcome.merge(&own);
        }
        // Only a certificate tells a request from an equal one with another token, so these leave the outcome provisional.
        let has_signature =
            |candidate: &&Candidate| candidate.get_transaction().is_some_and(|built| built.signature == signature);
        if outcome.is_provisional {
            let last_vote = self.records.get_own_record(own_index).find_last_vote(own_index);
            RequestSummary::complete_outcome(&self.candidates.list_summaries(last_vote), outcome);
        }
        if let Some(built) = self.candidates.as_slice().iter().find(has_signature).filter(|_| !is_complete(outcome)) {
            outcome.merge(&built.to_outcome(signature, block, ExecutorSet::EMPTY));
        }
    }

    /// Discards a certificate that expired before the landing `outcome`, and returns whether there was one. A clone of one of
    /// its voters may have waited out that expiry across a partition, and then have voted for another version.
    pub fn discard_expired_certificate(&mut self, outcome: &Outcome) -> bool {
        let has_expired = |certificate: &mut Certificate| certificate.version.expiry_slot < outcome.slot;
        outcome.get_signature().is_some() && self.certificate.take_if(has_expired).is_some()
    }

    /// Returns whether this executor built the request that has landed in other bytes.
    pub fn has_built_landed_request(&self) -> bool {
        match self.exchange.find_landing_report(&self.candidates) {
            Some(report) => self.candidates.find_by_tag(report.request_tag).and_then(Candidate::get_version).is_some(),
            // A block does not name the request, but a vote for other bytes of the only known request does.
            None => {
                !self.candidates.is_contested() && !self.records.find_mismatched_voters(&self.candidates).is_empty()
            }
        }
    }

    /// Counts and sends this executor's record and reservations once they are synced. A close after the deadline goes only
    /// to initiators.
    pub fn release_synced_record(&mut self, context: &mut Context) {
        let (peers, mut has_reservations) =
            (context.shared.cluster.peers, self.records.count_synced_reservations(context) > 0);
        if let Some((record, previous_round_count)) = self.records.take_synced_record(context)
            && context.is_open()
            && !self.records.send_close(context, peers)
        {
            exchange::publish_ballot(context, &self.candidates, &self.records, &record, previous_round_count);
            // A vote names one reservation.
            has_reservations &= self.records.reservations.get_total_count() > 1;
        }
        if has_reservations {
            self.records.send_reservations(context, peers, context.shared.cluster.members - peers);
        }
    }

    /// Takes every step that the records allow. `is_proven` says whether they prove a refusal. Returns false if this executor has no part left in the intent.
    pub fn advance_state(&mut self, context: &mut Context, has_clients: bool, is_proven: bool) -> bool {
        // Only a step of the cluster's clock opens such a batch.
        if context.header.batch.as_ref().is_some_and(|batch| batch.has_expired_start) && context.is_open() {
            return context.try_dissolve_batch();
        }
        if self.certificate.is_none()
            && let Some(certificate) = self.get_tally().find_certificate(&context.shared.cluster.quorums)
        {
            context.report_event(Event::Certified { round: certificate.round as u8, voters: certificate.voters });
            self.certificate = Some(certificate);
            context.header.restart_backoff();
        }
        if self.certificate.is_none() && context.is_open() {
            self.open_attribution(context);
            self.exchange.report_quorum(context, &self.candidates, &self.records);
        }
        let is_certified = self.certificate.is_some();
        self.exchange.query_missing_input(context, &self.candidates, &self.records, has_clients, is_certified);
        let has_landed = self.exchange.find_landing_report(&self.candidates).is_some();
        if !has_landed && self.poll_expiry(context) {
            context
                .header
                .update_deadline(context.get_cluster_time_us().saturating_sub(MIN_DEADLINE_REDUCTION_US) / 1000);
        }
        // The block finishes a landed intent, usually before anything that follows the deadline has an effect.
        let delay_us = if has_landed && !has_clients { LANDED_DEADLINE_DELAY_US } else { 0 };
        context.header.timers.set(Timer::Deadline, context.get_deadline_us().saturating_add(delay_us));
        let cannot_land =
            (is_proven || self.termination.is_proven_by_peer()) && context.header.kind != IntentKind::DryRun;
        let is_expired = !context.is_open() || cannot_land;
        // The build plan starts it again if the build stays deferred.
        context.header.timers.stop(Timer::BackupBuild);
        if !is_expired && !has_landed {
            self.vote_and_submit(context, has_clients);
            self.log_further_reservations(context);
        }
        if context.header.kind == IntentKind::DryRun {
            let awaits_slot = self.candidates.as_slice().iter().any(Candidate::is_awaiting_slot);
            // The wait for late messages starts once this executor's vote has been sent.
            if !is_expired && (awaits_slot || self.records.is_awaiting_sync()) {
                context.header.timers.stop(Timer::Linger);
                return true;
            }
            return !context.poll_linger();
        }
        if !has_landed && self.candidates.as_slice().iter().any(Candidate::is_awaiting_slot) {
            self.records.log_requests(context, &self.candidates);
        }
        if has_clients && (has_landed || is_expired && self.certificate.is_some()) {
            self.query_outcome(context);
        }
        let own_index = context.shared.cluster.get_own_index();
        let owes_close = !self.termination.answer_initiators(context, &mut self.records) && is_expired;
        if (owes_close || cannot_land) && self.records.can_write(own_index) {
            self.records.write_close(context, &self.candidates, self.choose_close_reason());
        }
        !is_expired || self.terminate_intent(context, has_clients, has_landed, is_proven)
    }

    /// Returns whether all bytes that the intent can still send have expired, long before its deadline. A certified
    /// version stays viable, so no round can replace it.
    fn poll_expiry(&self, context: &mut Context) -> bool {
        if context.get_deadline_us() < context.now_us + MIN_DEADLINE_REDUCTION_US {
            return false;
        }
        match &self.certificate {
            Some(certificate) => context.poll_block(certificate.version.expiry_slot),
            // The close of a restarted executor names the expiry of its votes, but no version.
            None if self.records.find_max_expiry_slot(context.shared.cluster.get_own_index()).unwrap_or(0) == 0 => {
                false
            }
            None => context.poll_block(termination::find_last_slot(context, &self.candidates, &self.records)),
        }
    }

    /// A cap depends on the token, so with caps only a request's certificate permits a send.
    fn open_attribution(&mut self, context: &Context) {
        if self.attribution.is_none()
            && let Some(byte_certificate) = self.get_tally().find_byte_certificate(&context.shared.cluster.quorums)
            && !self.may_need_grant(context)
        {
            self.attribution = Some(Box::new(OpenAttribution { byte_certificate, receipt: None }));
        }
    }

    fn vote_and_submit(&mut self, context: &mut Context, has_clients: bool) {
        let has_votes = self.has_votes();
        if let Some(certificate) = &self.certificate {
            self.candidates.release_build(certificate.version.request_hash);
        }
        self.build_plan.queue_builds(context, &self.candidates, has_votes);
        if context.header.kind != IntentKind::DryRun && self.poll_missing_grant(context) {
            return;
        }
        if let Some(OpenAttribution { byte_certificate, receipt }) = self.attribution.as_deref() {
            if let Some(candidate) =
                self.candidates.find_by_bytes(&byte_certificate.version).filter(|_| receipt.is_none())
            {
                let mismatched = self.exchange.get_unmatched_senders();
                self.submission.send_due_transmission(context, byte_certificate, candidate, &self.records, mismatched);
            }
            if self.certificate.is_some() {
                return;
            }
        }
        if let Some(certificate) = &self.certificate {
            let certified = self.candidates.find_by_version(&certificate.version);
            if let Some(candidate) = certified.filter(|_| context.header.kind != IntentKind::DryRun) {
                self.submission.send_due_transmission(
                    context,
                    certificate,
                    candidate,
                    &self.records,
                    self.exchange.get_unmatched_senders(),
                );
            }
            return;
        }
        if self.candidates.is_contested() {
            self.exchange.relay_ballots(context, &self.records);
        }
        self.exchange.retry_round(context, &self.candidates, &self.records, has_clients);
        if !self.records.can_write(context.shared.cluster.get_own_index()) {
            return;
        }
        if let Some(reason) = self.candidates.find_refusal() {
            self.records.write_close(context, &self.candidates, reason);
        } else if let Some(choice) = self.policy.choose_ballot(context, &self.candidates, &self.records, &self.exchange)
        {
            let (round, ballot) = match choice {
                Choice::Ballot(round, ballot) => (round, ballot),
                Choice::Build(request_hash) => {
                    self.candidates.release_build(request_hash);
                    return self.build_plan.queue_builds(context, &self.candidates, has_votes);
                }
            };
            if let Some(request) = ballot.and_then(|vote| self.candidates.share_request(vote.version.request_hash)) {
                context.broadcast_message(Message::Request { request, is_ingress: true });
                // Only a shared request gets a claim.
                context.header.timers.set(Timer::Claim, context.now_us + 1);
            }
            if ballot.is_none_or(|vote| self.may_vote(context, VoteCheck::new(&vote.version))) {
                self.records.write_ballot(context, &self.candidates, round, ballot);
            }
        }
    }

    /// Asks the peers for an outcome that they may have, so that a client does not depend on this executor's blocks.
    fn query_outcome(&self, context: &mut Context) {
        // A termination asks for the outcome too, and needs the retry timer.
        if self.termination.has_started() || context.shared.ledger_link.delay.lacks_receipts || !context.poll_retry() {
            return;
        }
        let receivers = context.get_reachable_peers();
        if context.try_take_tokens(receivers.len(), Urgency::Low) {
            context.send_message(receivers, self.exchange.create_query(context, false, true));
        }
    }

    /// Answers the peers that have asked for the intent's requests and records.
    pub fn send_state(&self, context: &mut Context, receivers: ExecutorSet) {
        exchange::send_state(context, receivers, &self.candidates, &self.records);
    }

    pub fn create_query(&self, context: &Context, needs_records: bool) -> Message {
        self.exchange.create_query(context, needs_records, true)
    }

    /// Returns the answer to a dry run that has a certificate.
    pub fn find_dry_run_answer(&self) -> Option<Answer> {
        let certificate = self.get_certificate()?;
        let pinned_slot = self.candidates.find_by_hash(certificate.version.request_hash)?.request.pinned_slot;
        Some(Answer::DryRunCertified { pinned_slot, voters: certificate.voters })
    }
}
