//! Near a cap, the votes follow those of one executor, the *sequencer*.
//!
//! Executors that reserve concurrent intents in their own orders can each stay within a cap while their quorums exceed
//! it, or can split so that no intent gets a quorum. The sequencer is the most central executor that is healthy. The
//! others vote or refuse once it has, so they reserve what it has admitted. Each applies the caps to its own count.

use crate::shard::context::Context;
use crate::shard::timer::Timer;
use crate::shard::voting::records::Records;
use crate::{ExecutorIndex, ExecutorSet, Headroom, RefusalReason};

/// How often an executor that waits reads the failure detector and its reservations.
const POLL_INTERVAL_US: u64 = 10_000;
/// What the queues and the margin of a first copy add to the delay between a vote and a landing.
const LANDING_MARGIN_US: u64 = 20_000;

/// Returns whether this executor's own count may now decide on a vote for a request of `ingress`, whose charge has
/// `headroom`. The executors in `unmatched` have voted for bytes that are unknown here, and have reserved all the same.
pub fn poll_sequencer(
    context: &mut Context,
    (ingress, headroom): (ExecutorIndex, Headroom),
    records: &Records,
    unmatched: ExecutorSet,
) -> bool {
    if matches!(headroom, Headroom::Ample | Headroom::Spent) {
        return true;
    }
    let (cluster, view, tally) = (&context.shared.cluster, &context.shared.view, records.get_tally());
    // If a quorum seems to build other bytes, the fault is this executor's, or two keys have had the same prefix.
    let divergent = Some(context.get_divergent_peers()).filter(|peers| peers.len() < cluster.get_quorum_size());
    let failed = view.suspected | view.lagging | view.unable_to_submit | context.find_isolated_peers();
    let impaired = failed | divergent.unwrap_or_default();
    let (own_index, sequencer) = (cluster.get_own_index(), cluster.find_central_executor(impaired & cluster.peers));
    if sequencer == own_index {
        return true;
    }
    // If the two counts disagree, one still lacks reservations or refunds that the other has.
    let has_refused =
        tally.get_close(sequencer).is_some_and(|close| close.reason == RefusalReason::PeriodLimitExceeded);
    let has_decided = (tally.get_authors() | unmatched).contains(sequencer);
    if has_decided && has_refused == (headroom == Headroom::Reserved) {
        return true;
    }
    // Neither an undetected fault of the sequencer nor a wrong count there may cost the action.
    let delay_us = cluster.find_quorum_delay_us(impaired | ExecutorSet::from_index(sequencer));
    let transit_us = delay_us.or(cluster.find_quorum_delay_us(impaired)).unwrap_or(0) + cluster.min_ledger_delay_us;
    // The vote's record waits for the sync in progress, and then for its own.
    let last_vote_us = context.get_deadline_us().saturating_sub(2 * view.sync_time_us + transit_us + LANDING_MARGIN_US);
    let timeout_us = cluster.max_round_trip_us + 4 * cluster.settings.suspicion_timeout_us;
    let detour_us = (cluster.get_delay_us(ingress, sequencer) + cluster.get_delay_us(sequencer, own_index))
        .saturating_sub(cluster.get_delay_us(ingress, own_index));
    let vote_timeout_us = detour_us + cluster.settings.vote_timeout_us + context.compute_queue_margin_us();
    // A peer's vote stands for an overdue one of the sequencer, which was then lost on its way here.
    let is_lost =
        context.poll_timeout(Timer::SequencerVote, vote_timeout_us) && !has_decided && !tally.get_versions().is_empty();
    if is_lost || context.now_us >= last_vote_us || context.poll_timeout(Timer::Sequencer, timeout_us) {
        return true;
    }
    context.poll_time(Timer::Suspicion, last_vote_us.min(context.now_us + POLL_INTERVAL_US));
    false
}
