//! Near a cap, the votes follow those of one executor, the *sequencer*.
//!
//! Executors that reserve concurrent intents in their own orders can each stay within a cap while their quorums exceed
//! it, or can split so that no intent gets a quorum. The sequencer is the most central executor that is healthy. The
//! others vote or refuse once it has, so they reserve what it has admitted. Each applies the caps to its own count.

use crate::shard::context::Context;
use crate::shard::timer::Timer;
use crate::shard::voting::records::Records;
use crate::{Headroom, RefusalReason};

/// How often an executor that waits reads the failure detector and its reservations.
const POLL_INTERVAL_US: u64 = 10_000;
/// What a sync and the margin of a first copy add to the delay between a vote and a landing.
const LANDING_MARGIN_US: u64 = 20_000;

/// Returns whether this executor's own count may now decide on a vote whose charge has `headroom`.
pub fn poll_sequencer(context: &mut Context, headroom: Headroom, records: &Records) -> bool {
    if matches!(headroom, Headroom::Ample | Headroom::Spent) {
        return true;
    }
    let (cluster, view, tally) = (&context.shared.cluster, &context.shared.view, records.get_tally());
    let impaired = view.suspected | view.lagging | view.unable_to_submit | context.find_isolated_peers();
    let sequencer = cluster.find_central_executor(impaired & cluster.peers);
    if sequencer == cluster.get_own_index() {
        return true;
    }
    // If the two counts disagree, one still lacks reservations or refunds that the other has.
    let has_refused =
        tally.get_close(sequencer).is_some_and(|close| close.reason == RefusalReason::PeriodLimitExceeded);
    if tally.get_authors().contains(sequencer) && has_refused == (headroom == Headroom::Reserved) {
        return true;
    }
    // Neither an undetected fault of the sequencer nor a wrong count there may cost the action.
    let transit_us = cluster.find_quorum_delay_us(impaired).unwrap_or(0) + cluster.min_ledger_delay_us;
    let last_vote_us = context.get_deadline_us().saturating_sub(transit_us + LANDING_MARGIN_US);
    let timeout_us = cluster.max_round_trip_us + 4 * cluster.settings.suspicion_timeout_us;
    if context.now_us >= last_vote_us || context.poll_timeout(Timer::Sequencer, timeout_us) {
        return true;
    }
    context.poll_time(Timer::Suspicion, last_vote_us.min(context.now_us + POLL_INTERVAL_US));
    false
}
