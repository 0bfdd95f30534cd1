//! Chooses a refusal's reason from the closes alone, so that all executors that prove the refusal give the same.
//!
//! At most one reason is in a quorum of closes. Without such a reason, a prover waits for the closes of all healthy
//! peers. Only a fault during that wait can leave two provers with different closes.

use quorate_rules::Tally;
use quorate_types::RefusalReason;

use crate::context::Context;
use crate::timer::Timer;

/// Each of these is known to whoever has the votes, and explains the other reasons. The last takes precedence.
const VOTING_REASONS: [RefusalReason; 3] =
    [RefusalReason::Collision, RefusalReason::DigestMismatch, RefusalReason::LedgerTimeout];

fn iter_reasons(tally: &Tally) -> impl Iterator<Item = RefusalReason> {
    tally.get_closed().iter().filter_map(|author| Some(tally.get_close(author)?.reason))
}

fn count_closes(tally: &Tally, reason: RefusalReason) -> usize {
    iter_reasons(tally).filter(|&other| other == reason).count()
}

/// Returns the best reason among the closes other than a timeout, which is also what an executor gives that knows no cause.
pub fn find_specific_reason(tally: &Tally) -> Option<RefusalReason> {
    iter_reasons(tally).filter(|&reason| reason != RefusalReason::QuorumTimeout).max_by_key(|&reason| {
        // The stop of a minority refuses nothing by itself.
        let rank = (VOTING_REASONS.iter().position(|&other| other == reason), reason != RefusalReason::Stopped);
        (rank, count_closes(tally, reason), reason)
    })
}

/// Returns the reason of a proven refusal, or nothing while further closes are expected. An executor that has not asked
/// for them waits twice as long, so that it gets the outcome of one that has.
pub fn poll_refusal_reason(context: &mut Context, tally: &Tally, is_initiator: bool) -> Option<RefusalReason> {
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    if let Some(reason) = iter_reasons(tally).find(|&reason| count_closes(tally, reason) >= cluster.get_quorum_size()) {
        return Some(reason);
    }
    let unavailable = view.suspected | (cluster.peers - context.get_reachable_peers());
    let is_complete = (cluster.members - unavailable - tally.get_closed()).is_empty();
    let timeout_us = (cluster.max_round_trip_us + cluster.settings.suspicion_timeout_us) << u32::from(!is_initiator);
    (is_complete || context.poll_timeout(Timer::Closes, timeout_us))
        .then(|| find_specific_reason(tally).unwrap_or(RefusalReason::QuorumTimeout))
}
