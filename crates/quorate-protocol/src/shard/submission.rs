//! Sending certified bytes: the submitter with the earliest predicted arrival sends, and the others back it up.

use bytes::Bytes;
use smallvec::SmallVec;

use super::candidate::Candidate;
use super::context::{Backoff, Context};
use super::ledger_link::CopyRank;
use super::voting::Voting;
use super::{Event, Host};
use crate::{Certificate, ExecutorIndex, ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT, Outcome, Slot};

/// A submitter yields to a peer that precedes it in the tie order unless that peer's copy arrives this much later...
const YIELD_TOLERANCE_US: u64 = 2_000;
/// ...and to any other peer only if its copy arrives this much earlier. Submitters predict arrivals with different
/// errors, and the gap between the two values keeps them from yielding to each other.
const OVERTAKE_MARGIN_US: u64 = 4_500;
/// A vote is overdue this long after its predicted arrival.
const VOTE_MARGIN_US: u64 = 5_000;
/// A backup sends at least this long before its copy would arrive late.
const LAST_SEND_MARGIN_US: u64 = 30_000;
/// A first copy that the link cannot take is tried again after this long.
const HELD_COPY_RETRY_US: u64 = 5_000;

/// Bytes that this executor built and that have a certificate. Nothing else can be submitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedTransaction {
    key: IntentKey,
    bytes: Bytes,
    last_send_us: u64,
}

impl CertifiedTransaction {
    fn new(certificate: &Certificate, candidate: &Candidate, last_send_us: u64) -> Option<Self> {
        let is_certified = candidate.get_version()?.has_same_bytes(&certificate.version);
        let bytes = candidate.get_transaction()?.bytes.clone();
        (is_certified && !candidate.request.flags.is_dry_run).then_some(Self {
            key: candidate.request.key,
            bytes,
            last_send_us,
        })
    }

    pub fn get_key(&self) -> IntentKey {
        self.key
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the last cluster time at which a send is predicted to arrive before the deadline, with a margin.
    pub fn get_last_send_us(&self) -> u64 {
        self.last_send_us
    }
}

/// When this executor sends its own first copy.
#[derive(Clone, Copy)]
struct SendPlan {
    rank: CopyRank,
    /// The time for a link without a queue. A queue delays the earlier copies' receipts, and so this copy too...
    earliest_us: u64,
    /// ...up to this time.
    latest_us: u64,
    /// When a vote on which the earlier copies may depend is overdue. The plan is made again then.
    review_us: u64,
}

pub(super) struct Submission {
    pub certificate: Certificate,
    /// Set once this executor has the certified bytes.
    plan: Option<SendPlan>,
    first_sent_us: Option<u64>,
    send_count: u64,
    resend: Backoff,
}

impl Submission {
    pub fn new(certificate: Certificate) -> Self {
        Self { certificate, plan: None, first_sent_us: None, send_count: 0, resend: Backoff::default() }
    }

    /// Returns whether this executor can finish the intent without its peers.
    pub fn is_planned(&self) -> bool {
        self.plan.is_some()
    }
}

impl Voting {
    /// Returns the outcome that the ledger's receipt for this executor's copy proves.
    pub fn handle_receipt<H: Host>(&self, context: &mut Context<H>, slot: Slot) -> Option<Outcome> {
        let (candidate, certificate) = self.find_certified_candidate()?;
        let settings = &context.shared.cluster.settings;
        let expected_us =
            self.submission.as_ref()?.first_sent_us?.saturating_add(2 * settings.ledger_delays_us[settings.own_index]);
        context.shared.ledger_link.add_receipt_sample(context.now_us, context.now_us.saturating_sub(expected_us));
        candidate.to_outcome(slot, certificate.voters)
    }

    /// Returns the request whose build by this executor has the certificate.
    pub fn find_certified_candidate(&self) -> Option<(&Candidate, &Certificate)> {
        let certificate = &self.submission.as_ref()?.certificate;
        let is_certified = |candidate: &&Candidate| {
            candidate.get_version().is_some_and(|own| own.has_same_bytes(&certificate.version))
        };
        Some((self.candidates.iter().find(is_certified)?, certificate))
    }

    /// Sends the certified bytes when it is this executor's turn, and again for as long as no receipt arrives. A copy
    /// that would arrive late, or for which the link has no room, is left to a later attempt.
    pub fn advance_submission<H: Host>(&mut self, context: &mut Context<H>, deadline_ms: u64) {
        let Some((candidate, &certificate)) = self.find_certified_candidate() else { return };
        let Some(&Submission { plan, first_sent_us, send_count, .. }) = self.submission.as_ref() else { return };
        if context.shared.ledger_link.delay.lacks_receipts && send_count > 0 {
            return;
        }
        let mut plan = plan.unwrap_or_else(|| {
            context.shared.ledger_link.count_certificate();
            self.plan_send(context, &certificate, deadline_ms)
        });
        if first_sent_us.is_none() && plan.review_us < plan.earliest_us && context.poll_timer(plan.review_us) {
            let reviewed = self.plan_send(context, &certificate, deadline_ms);
            let is_earlier = reviewed.earliest_us < plan.earliest_us;
            plan = if is_earlier { reviewed } else { SendPlan { review_us: reviewed.review_us, ..plan } };
            context.poll_timer(plan.review_us);
        }
        let (link, settings) = (&context.shared.ledger_link, &context.shared.cluster.settings);
        let rank = plan.rank + send_count;
        let one_way_us = settings.ledger_delays_us[settings.own_index].max(link.delay.round_trip_us / 2);
        let last_send_us = deadline_ms.saturating_mul(1000).saturating_sub(one_way_us + link.compute_margin_us(rank));
        let resend_interval_us = 2 * one_way_us + link.delay.queue_us + 2 * link.get_stagger_us();
        let send_us = (plan.earliest_us + link.delay.queue_us).min(plan.latest_us);
        let is_turn = first_sent_us.is_some() || context.poll_timer(send_us);
        let transaction = is_turn.then(|| CertifiedTransaction::new(&certificate, candidate, last_send_us));
        let Some(submission) = &mut self.submission else { return };
        submission.plan = Some(plan);
        let Some(transaction) = transaction.flatten() else { return };
        let is_due = submission.resend.poll(context, |_| resend_interval_us) || first_sent_us.is_none();
        let view = &context.shared.view;
        let is_in_time =
            view.is_clock_bounded && context.now_us.saturating_add_signed(view.clock_offset_us) <= last_send_us;
        if is_due && is_in_time && context.shared.ledger_link.try_admit_copy(context.now_us, rank) {
            submission.first_sent_us.get_or_insert(context.now_us);
            submission.send_count += 1;
            context.report_event(Event::Sent);
            context.host.submit_transaction(transaction);
        } else if rank == 0 {
            context.poll_timer(context.now_us + HELD_COPY_RETRY_US);
        }
    }

    /// Plans for the present if no peer's copy is predicted to arrive first, else for when its receipt is overdue.
    fn plan_send<H: Host>(&self, context: &Context<H>, certificate: &Certificate, deadline_ms: u64) -> SendPlan {
        let (cluster, now_us) = (&context.shared.cluster, context.now_us);
        let (own_index, ledger_delays_us) = (cluster.get_own_index(), &cluster.settings.ledger_delays_us);
        let (vote_times_us, review_us) = self.predict_vote_times_us(context, certificate);
        let own_arrival_us = now_us + ledger_delays_us[own_index];
        // The key spreads equal submitters evenly; its first bytes select the shard, so another byte is used.
        let get_tie_order = |index: ExecutorIndex| (ledger_delays_us[index], context.key.0[8 + index], index);
        let (mut earlier_count, mut receipt_us) = (0, u64::MAX);
        for &(peer, _) in &vote_times_us {
            if peer == own_index || context.shared.view.unable_to_submit.contains(peer) {
                continue;
            }
            let mut vote_arrivals_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> =
                vote_times_us.iter().map(|&(voter, sent_us)| sent_us + cluster.get_delay_us(voter, peer)).collect();
            vote_arrivals_us.sort_unstable();
            // A voter's restart discards its vote, so a certificate can outlast the quorum of records behind it.
            let Some(certified_us) = vote_arrivals_us.get(cluster.get_quorum_size() - 1) else { break };
            let arrival_us = certified_us + ledger_delays_us[peer];
            let is_earlier = if get_tie_order(peer) < get_tie_order(own_index) {
                arrival_us <= own_arrival_us + YIELD_TOLERANCE_US
            } else {
                arrival_us + OVERTAKE_MARGIN_US < own_arrival_us
            };
            if is_earlier {
                earlier_count += 1;
                receipt_us =
                    receipt_us.min(arrival_us + ledger_delays_us[peer] + cluster.get_delay_us(peer, own_index));
            }
        }
        // Without receipts every certificate holder sends one copy, at once.
        if earlier_count == 0 || context.shared.ledger_link.delay.lacks_receipts {
            return SendPlan { rank: 0, earliest_us: now_us, latest_us: now_us, review_us };
        }
        let earliest_us = receipt_us + earlier_count * context.shared.ledger_link.get_stagger_us();
        // A quorum of earlier submitters includes a healthy one, so this executor need not send on speculation.
        let latest_us = if earlier_count >= cluster.get_quorum_size() as u64 {
            u64::MAX
        } else {
            context.to_monotonic_us(deadline_ms).saturating_sub(ledger_delays_us[own_index] + LAST_SEND_MARGIN_US)
        };
        SendPlan { rank: earlier_count, earliest_us, latest_us, review_us }
    }

    /// Returns when each executor sent, or is expected to send, its vote for the certified version, and when the first
    /// of the expected votes is overdue here.
    fn predict_vote_times_us<H: Host>(
        &self,
        context: &Context<H>,
        certificate: &Certificate,
    ) -> (SmallVec<[(ExecutorIndex, u64); MAX_EXECUTOR_COUNT]>, u64) {
        let (cluster, own_index) = (&context.shared.cluster, context.shared.cluster.get_own_index());
        let voters = self.tally.find_voters(certificate.round, &certificate.version);
        let get_sent_us =
            |voter: ExecutorIndex| self.record_times_us[voter].saturating_sub(cluster.get_delay_us(voter, own_index));
        let mut times_us: SmallVec<_> = voters.iter().map(|voter| (voter, get_sent_us(voter))).collect();
        let decided = self.tally.get_authors().filter(|author| self.tally.get_round_count(author) > certificate.round);
        let unreadable: ExecutorSet = self.unmatched_messages.iter().map(|message| message.sender).collect();
        let undecided = cluster.peers - decided - self.tally.get_closed() - unreadable - context.shared.view.suspected;
        let mut first_overdue_us = u64::MAX;
        for peer in undecided.iter() {
            // A request travels with the first votes.
            let sent_us = voters.iter().map(|voter| get_sent_us(voter) + cluster.get_delay_us(voter, peer)).min();
            let Some(sent_us) = sent_us else { break };
            let overdue_us = sent_us + cluster.get_delay_us(peer, own_index) + VOTE_MARGIN_US;
            if overdue_us > context.now_us {
                times_us.push((peer, sent_us));
                first_overdue_us = first_overdue_us.min(overdue_us);
            }
        }
        (times_us, first_overdue_us)
    }
}
