//! Sending certified bytes: the submitter with the earliest predicted arrival sends, and the others back it up.

mod ledger_link;

use smallvec::SmallVec;

use self::ledger_link::CopyRank;
pub use self::ledger_link::{FIRST_MARGIN_US, LedgerDelay, LedgerLink};
use super::candidates::Candidate;
use super::records::Records;
use crate::shard::context::{Context, compute_backoff_us};
use crate::shard::timer::Timer;
use crate::shard::{Event, Host};
use crate::{Certificate, CertifiedTransaction, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, SendWindow};

/// A submitter yields to a peer that precedes it in the tie order unless that peer's copy arrives this much later...
const YIELD_TOLERANCE_US: u64 = 2_000;
/// ...and to any other peer only if its copy arrives this much earlier. Submitters predict arrivals with different
/// errors, and the gap between the two values keeps them from yielding to each other.
const OVERTAKE_MARGIN_US: u64 = 4_500;
/// A vote is overdue this long after its predicted arrival.
const VOTE_MARGIN_US: u64 = 5_000;
/// A backup sends at least this long before its copy would arrive late.
const LAST_SEND_MARGIN_US: u64 = 30_000;
/// A first copy that the link cannot take is tried again after this long, and a repeat after a multiple of it.
const HELD_COPY_RETRY_US: u64 = 5_000;

/// When this executor sends its own first copy.
#[derive(Clone, Copy)]
struct SendPlan {
    rank: CopyRank,
    /// The time for a link without a queue. A queue delays the earlier copies' receipts, and so this copy too...
    earliest_us: u64,
    /// ...up to this time.
    latest_us: u64,
}

pub struct Submission {
    certificate: Certificate,
    /// Set once this executor has the certified bytes.
    plan: Option<SendPlan>,
    first_sent_us: Option<u64>,
    send_count: u64,
}

impl Submission {
    pub fn new(certificate: Certificate) -> Self {
        Self { certificate, plan: None, first_sent_us: None, send_count: 0 }
    }

    pub fn get_certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Measures the ledger's delay. Returns false if this executor has sent no copy.
    pub fn handle_receipt<H: Host>(&self, context: &mut Context<H>) -> bool {
        let Some(first_sent_us) = self.first_sent_us else { return false };
        let settings = &context.shared.cluster.settings;
        let expected_us = first_sent_us.saturating_add(2 * settings.ledger_delays_us[settings.own_index]);
        context.shared.ledger_link.add_receipt_sample(context.now_us, context.now_us.saturating_sub(expected_us));
        true
    }

    /// Sends the certified bytes of `candidate` when it is this executor's turn, and again for as long as no receipt
    /// arrives. No vote is expected of the peers in `mismatched`.
    pub fn send_due_copy<H: Host>(
        &mut self,
        context: &mut Context<H>,
        candidate: &Candidate,
        records: &Records,
        mismatched: ExecutorSet,
    ) {
        let Some(built) = candidate.get_transaction() else { return };
        let plan = self.update_plan(context, records, mismatched);
        if self.send_count == 0 {
            let send_us = (plan.earliest_us + context.shared.ledger_link.delay.queue_us).min(plan.latest_us);
            context.header.timers.set(Timer::Send, send_us);
        }
        if !context.header.timers.has_expired(Timer::Send, context.now_us) {
            return;
        }
        let (time_us, shared) = (context.get_cluster_time_us(), &mut *context.shared);
        let (link, settings) = (&shared.ledger_link, &shared.cluster.settings);
        let rank = plan.rank + self.send_count;
        let one_way_us = settings.ledger_delays_us[settings.own_index].max(link.delay.round_trip_us / 2);
        let window = SendWindow {
            time_us: shared.view.is_clock_bounded.then_some(time_us),
            deadline_ms: context.header.get_terms().deadline_ms,
            transit_us: one_way_us + link.compute_margin_us(rank),
        };
        let transaction =
            CertifiedTransaction::new(&self.certificate, (&candidate.request, candidate.request_hash), built, window)
                .filter(|_| link.try_admit_copy(context.now_us, rank, &mut shared.retries));
        let resend_interval_us = 2 * one_way_us + link.delay.queue_us + 2 * link.get_stagger_us();
        let next_send_us = match transaction {
            Some(_) if link.delay.lacks_receipts => u64::MAX,
            None => context.now_us + HELD_COPY_RETRY_US * (1 + 2 * rank),
            Some(_) => context.now_us + compute_backoff_us(resend_interval_us, self.send_count),
        };
        context.header.timers.set(Timer::Send, next_send_us);
        if let Some(transaction) = transaction {
            self.first_sent_us.get_or_insert(context.now_us);
            self.send_count += 1;
            context.header.timers.stop(Timer::SendReview);
            context.report_event(Event::Sent);
            context.host.submit_transaction(transaction);
        }
    }

    /// Makes the plan, and makes it again whenever a vote on which the earlier copies may depend is overdue.
    fn update_plan<H: Host>(
        &mut self,
        context: &mut Context<H>,
        records: &Records,
        mismatched: ExecutorSet,
    ) -> SendPlan {
        if let Some(plan) = self.plan.filter(|_| !context.header.timers.has_expired(Timer::SendReview, context.now_us))
        {
            return plan;
        }
        let (vote_times_us, review_us) = predict_vote_times_us(context, records, &self.certificate, mismatched);
        let new_plan = plan_send(context, &vote_times_us);
        let plan = self.plan.filter(|plan| plan.earliest_us <= new_plan.earliest_us).unwrap_or(new_plan);
        context.header.timers.set(Timer::SendReview, if review_us < plan.earliest_us { review_us } else { u64::MAX });
        *self.plan.insert(plan)
    }
}

/// Plans for the present if no peer's copy is predicted to arrive first, else for when its receipt is overdue.
fn plan_send<H: Host>(context: &Context<H>, vote_times_us: &[(ExecutorIndex, u64)]) -> SendPlan {
    let (cluster, now_us) = (&context.shared.cluster, context.now_us);
    let (own_index, ledger_delays_us) = (cluster.get_own_index(), &cluster.settings.ledger_delays_us);
    let own_arrival_us = now_us + ledger_delays_us[own_index];
    let get_tie_order = |index: ExecutorIndex| (ledger_delays_us[index], context.header.get_tie_order(index));
    let tolerance_us = context.shared.ledger_link.get_tolerance_us();
    let (mut earlier_count, mut receipt_us) = (0, u64::MAX);
    for &(peer, _) in vote_times_us {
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
            arrival_us <= own_arrival_us + YIELD_TOLERANCE_US + tolerance_us
        } else {
            arrival_us + OVERTAKE_MARGIN_US + tolerance_us * 3 / 2 < own_arrival_us
        };
        if is_earlier {
            earlier_count += 1;
            receipt_us = receipt_us.min(arrival_us + ledger_delays_us[peer] + cluster.get_delay_us(peer, own_index));
        }
    }
    // Without receipts every certificate holder sends one copy, at once.
    if earlier_count == 0 || context.shared.ledger_link.delay.lacks_receipts {
        return SendPlan { rank: 0, earliest_us: now_us, latest_us: now_us };
    }
    let earliest_us = receipt_us + earlier_count * context.shared.ledger_link.get_stagger_us();
    // A quorum of earlier submitters includes a healthy one, so this executor need not send on speculation.
    let latest_us = if earlier_count >= cluster.get_quorum_size() as u64 {
        u64::MAX
    } else {
        context.get_deadline_us().saturating_sub(ledger_delays_us[own_index] + LAST_SEND_MARGIN_US)
    };
    SendPlan { rank: earlier_count, earliest_us, latest_us }
}

/// Returns when each executor sent, or is expected to send, its vote for the certified version, and when the first of
/// the expected votes is overdue here.
fn predict_vote_times_us<H: Host>(
    context: &Context<H>,
    records: &Records,
    certificate: &Certificate,
    mismatched: ExecutorSet,
) -> (SmallVec<[(ExecutorIndex, u64); MAX_EXECUTOR_COUNT]>, u64) {
    let (cluster, tally) = (&context.shared.cluster, records.get_tally());
    let own_index = cluster.get_own_index();
    let voters = tally.find_voters(certificate.round, &certificate.version);
    let get_sent_us =
        |voter: ExecutorIndex| records.get_arrival_us(voter).saturating_sub(cluster.get_delay_us(voter, own_index));
    let mut times_us: SmallVec<_> = voters.iter().map(|voter| (voter, get_sent_us(voter))).collect();
    let decided = tally.get_authors().filter(|author| tally.get_round_count(author) > certificate.round);
    let undecided = cluster.peers - decided - tally.get_closed() - mismatched - context.shared.view.suspected;
    let margin_us = VOTE_MARGIN_US + context.shared.ledger_link.get_tolerance_us();
    let mut first_overdue_us = u64::MAX;
    for peer in undecided.iter() {
        // A request travels with the first votes.
        let sent_us = voters.iter().map(|voter| get_sent_us(voter) + cluster.get_delay_us(voter, peer)).min();
        let Some(sent_us) = sent_us else { break };
        let overdue_us = sent_us + cluster.get_delay_us(peer, own_index) + margin_us;
        if overdue_us > context.now_us {
            times_us.push((peer, sent_us));
            first_overdue_us = first_overdue_us.min(overdue_us);
        }
    }
    (times_us, first_overdue_us)
}
