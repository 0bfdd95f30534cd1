//! Near a cap, the votes follow those of one executor, the *sequencer*.
//!
//! Executors that reserve concurrent intents in their own orders can each stay within a cap while their quorums exceed
//! it, or can split so that no intent gets a quorum. The sequencer is the most central executor that is healthy. The
//! others vote or refuse once it has, so they reserve what it has admitted. Each applies the caps to its own count.
//!
//! A compact vote reaches every intent with the same key prefix, so the sequencer also sends its record in full.

use quorate_rules::Tally;
use quorate_spending::Headroom;
use quorate_types::{DEFAULT_WINDOW_MS, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, RefusalReason};
use quorate_wire::Cluster;
use smallvec::SmallVec;

use crate::context::Context;
use crate::timer::Timer;

/// How often an executor that waits reads the failure detector and its reservations.
const POLL_INTERVAL_US: u64 = 10_000;
/// What the queues and the margin of a first copy add to the delay between a vote and a landing.
const LANDING_MARGIN_US: u64 = 20_000;
/// If the only healthy quorum needs longer than this for votes that follow the sequencer's, they may precede it.
const MAX_ORDERED_DELAY_US: u64 = DEFAULT_WINDOW_MS as u64 * 1000 / 2 - LANDING_MARGIN_US;

/// How an executor proceeds with a vote that has a charge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SequencerStep {
    Wait,
    /// Its own count decides.
    Decide,
    /// Its own count decides, and the peers wait for the result.
    DecideAsSequencer,
    /// It votes before the sequencer, and excludes these executors, so every certificate with its vote has the sequencer's.
    VoteEarly(ExecutorSet),
    /// The sequencer has refused, and too few executors are left for a certificate.
    Refuse,
}

/// What one intent's wait for the sequencer remembers.
#[derive(Default)]
pub struct SequencerWait {
    /// Whether the charge has once not fitted beside the reservations.
    awaits_refund: bool,
    /// Whether votes that follow the sequencer's could land the intent, as of the start of the wait.
    has_time_for_order: Option<bool>,
}

/// Returns the next step toward a vote for a request of `ingress`, whose charge has `headroom`.
pub fn poll_sequencer(
    context: &mut Context,
    (ingress, headroom): (ExecutorIndex, Headroom),
    tally: &Tally,
    wait: &mut SequencerWait,
) -> SequencerStep {
    if matches!(headroom, Headroom::Ample | Headroom::Spent) {
        return SequencerStep::Decide;
    }
    wait.awaits_refund |= headroom == Headroom::Reserved;
    // The sequencer's refusal of an early vote may come too late for the intents that it has admitted instead.
    if headroom >= Headroom::Contended {
        context.shared.cap_contended_until_us = context.now_us + context.shared.cluster.max_round_trip_us;
    }
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    // If a quorum builds other bytes, the fault is this executor's.
    let divergent = Some(context.get_proven_divergent_peers()).filter(|peers| peers.len() < cluster.get_quorum_size());
    let failed = view.suspected | view.lagging | view.unable_to_submit | context.find_isolated_peers();
    let impaired = (failed | divergent.unwrap_or_default()) & cluster.peers;
    let (own_index, sequencer) = (cluster.get_own_index(), cluster.find_central_executor(impaired));
    if sequencer == own_index {
        return SequencerStep::DecideAsSequencer;
    }
    // If the two counts disagree, one still lacks reservations or refunds that the other has.
    let has_refused =
        tally.get_close(sequencer).is_some_and(|close| close.reason == RefusalReason::PeriodLimitExceeded);
    let (has_decided, fits) = (tally.get_authors().contains(sequencer), headroom != Headroom::Reserved);
    if has_decided && has_refused != fits {
        return SequencerStep::Decide;
    }
    let (healthy, unable) = (cluster.members - impaired, view.inactive | divergent.unwrap_or_default());
    if has_refused && (cluster.members - unable - tally.get_closed()).len() < cluster.get_quorum_size() {
        return SequencerStep::Refuse;
    }
    let detour_us = (cluster.get_delay_us(ingress, sequencer) + cluster.get_delay_us(sequencer, own_index))
        .saturating_sub(cluster.get_delay_us(ingress, own_index));
    let ordered_delay_us = compute_ordered_delay_us(cluster, healthy, ingress, sequencer);
    if context.now_us >= context.shared.cap_contended_until_us
        && !has_decided
        && !tally.get_authors().contains(own_index)
        && healthy.len() == cluster.get_quorum_size()
        && detour_us > cluster.settings.vote_timeout_us
        && ordered_delay_us > MAX_ORDERED_DELAY_US
    {
        return SequencerStep::VoteEarly(impaired);
    }
    // Neither an undetected fault of the sequencer nor a wrong count there may cost the action.
    let delay_us = cluster.find_quorum_delay_us(impaired | ExecutorSet::from_index(sequencer));
    // A refund goes to the intents that the sequencer admits, as long as this executor could still send their bytes itself.
    let transit_us = delay_us.or(cluster.find_quorum_delay_us(impaired)).filter(|_| !wait.awaits_refund).unwrap_or(0);
    // The vote's record waits for the sync in progress, and then for its own.
    let margin_us = 2 * view.sync_time_us + cluster.min_ledger_delay_us + LANDING_MARGIN_US;
    let last_vote_us = context.get_deadline_us().saturating_sub(transit_us + margin_us);
    let ordered_landing_us = (context.now_us + 2 * view.sync_time_us + margin_us)
        .saturating_add(ordered_delay_us.saturating_sub(cluster.get_delay_us(ingress, own_index)));
    let has_time_for_order = *wait.has_time_for_order.get_or_insert(ordered_landing_us <= context.get_deadline_us());
    let timeout_us = cluster.max_round_trip_us + 4 * cluster.settings.suspicion_timeout_us;
    let vote_timeout_us =
        detour_us + 2 * view.sync_time_us + cluster.settings.vote_timeout_us + context.compute_queue_margin_us();
    // A peer's vote stands for an overdue one of the sequencer, which was then lost on its way here.
    let is_overdue = context.poll_timeout(Timer::SequencerVote, vote_timeout_us);
    let is_lost = is_overdue && fits && !has_decided && !tally.get_versions().is_empty();
    // After one failure the remaining voters are all needed, and a burst of votes in case of a second would split them.
    let keeps_order = has_time_for_order && !impaired.is_empty() && !is_overdue;
    let is_last_vote_due = context.now_us >= last_vote_us;
    if is_lost || is_last_vote_due && !keeps_order || context.poll_timeout(Timer::Sequencer, timeout_us) {
        return SequencerStep::Decide;
    }
    let poll_us = context.now_us + POLL_INTERVAL_US;
    context.poll_time(Timer::Suspicion, if is_last_vote_due { poll_us } else { poll_us.min(last_vote_us) });
    SequencerStep::Wait
}

/// Returns the time from a request at `ingress` to the first certificate of `voters`, if they vote after `sequencer`.
/// It is `u64::MAX` if they are no quorum.
fn compute_ordered_delay_us(
    cluster: &Cluster,
    voters: ExecutorSet,
    ingress: ExecutorIndex,
    sequencer: ExecutorIndex,
) -> u64 {
    let find_certificate_us = |holder| {
        let to_arrival_us = |voter| cluster.get_delay_us(sequencer, voter) + cluster.get_delay_us(voter, holder);
        let mut arrivals_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> = voters.iter().map(to_arrival_us).collect();
        arrivals_us.sort_unstable();
        arrivals_us.get(cluster.get_quorum_size() - 1).copied()
    };
    let certificate_us = voters.iter().filter_map(find_certificate_us).min();
    certificate_us.map_or(u64::MAX, |certificate_us| cluster.get_delay_us(ingress, sequencer) + certificate_us)
}
