//! The executors that a vote excludes from its certificates.
//!
//! Two requests can split a round two against two, and a fifth executor that is silent keeps both viable. Exclusions
//! prevent that: if all votes exclude the same executor, any two quorums of the other four share two members, so one
//! more silent executor leaves one version viable. In a later round of a contested intent the preferred set votes first,
//! so that the regions cannot keep outbidding each other.

use crate::shard::context::Context;
use crate::shard::timer::Timer;
use crate::{Cluster, ExecutorIndex, ExecutorSet, Tally, Version, View};

/// How often an executor that waits for the preferred set reads the failure detector.
const SUSPICION_POLL_US: u64 = 5_000;

/// Returns the peers whose votes no certificate should wait for.
///
/// An executor whose own links are slow suspects healthy peers, so only a quorum's suspicion counts. If several peers are
/// slow, the vote of one may still be needed.
fn find_failed_peers(cluster: &Cluster, view: &View) -> ExecutorSet {
    let observers = cluster.peers - view.inactive;
    let count_observers = |peer| 1 + observers.filter(|observer| view.suspected_at[observer].contains(peer)).len();
    let suspects = if view.suspected.len() > 1 { view.inactive } else { view.suspected };
    suspects.filter(|peer| count_observers(peer) >= cluster.get_quorum_size())
}

/// Returns the executors that a vote in round 0 excludes: the failed ones, or else the spare one.
pub fn choose_first_exclusions(context: &Context, ingress: ExecutorIndex, mismatched: ExecutorSet) -> ExecutorSet {
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    // A slow ingress's vote arrives with its request. The votes for a rival request exclude it, which breaks a tie.
    let faulty = (find_failed_peers(cluster, view) - ExecutorSet::from_index(ingress)) | mismatched;
    // A certificate without a lagging, divergent or suspected executor may need the spare one.
    let spare = cluster.get_spare_executors(ingress);
    let unreliable = view.lagging | context.get_divergent_peers();
    let can_spare = (faulty | (unreliable - spare)).is_empty() && (view.suspected | view.overdue).len() <= 1;
    let excluded = if can_spare { spare } else { faulty };
    // An exclusion serves only a later round, and without a quorum or the time for one any vote is welcome.
    let delay_us = cluster.find_quorum_delay_us(view.suspected | unreliable | excluded);
    let two_rounds_us = delay_us.map(|delay_us| 2 * (delay_us + view.quorum_excess_us));
    let has_time = two_rounds_us.is_some_and(|time_us| context.now_us + time_us <= context.get_deadline_us());
    if has_time { excluded } else { ExecutorSet::EMPTY }
}

/// Returns the same for a later round of a contested intent.
pub fn choose_contested_exclusions(
    context: &mut Context,
    tally: &Tally,
    round: usize,
    version: &Version,
    mismatched: ExecutorSet,
) -> Option<ExecutorSet> {
    let mut suspected = context.shared.view.suspected | mismatched;
    let cluster = &context.shared.cluster;
    // If only a quorum is left, its members have all seen the same ballots, and choose the same version.
    let has_slack = (cluster.members - suspected).len() != cluster.get_quorum_size();
    if has_slack && !cluster.preferred_set.contains(cluster.get_own_index()) {
        suspected |= poll_preferred_set(context, tally, round, version, suspected)?;
    }
    let cluster = &context.shared.cluster;
    Some(if (suspected & cluster.peers).is_empty() { get_preferred_exclusions(cluster) } else { suspected })
}

/// Returns the members of the preferred set that are overdue, have skipped, or are excluded by another member's vote;
/// or nothing while their votes are expected.
fn poll_preferred_set(
    context: &mut Context,
    tally: &Tally,
    round: usize,
    version: &Version,
    suspected: ExecutorSet,
) -> Option<ExecutorSet> {
    let preferred = context.shared.cluster.preferred_set;
    let agreeing = tally.find_voters(round, version) & preferred;
    let votes = agreeing.iter().filter_map(|member| tally.get_vote(member, round));
    let excluded = votes.fold(ExecutorSet::EMPTY, |excluded, vote| excluded | vote.excluded) & preferred;
    let decided = preferred.filter(|member| tally.get_round_count(member) > round) | preferred & tally.get_closed();
    let expected = preferred - suspected - excluded;
    let missing = expected - decided;
    if !missing.is_empty() && missing == expected {
        context.poll_time(Timer::Suspicion, context.now_us + SUSPICION_POLL_US);
        return None;
    }
    let skipped = decided.filter(|member| tally.get_vote(member, round).is_none());
    // The members vote at about the same time, so a more distant one's vote arrives later.
    let cluster = &context.shared.cluster;
    let find_delay_us =
        |members: ExecutorSet| members.iter().map(|member| cluster.get_delay_us(member, cluster.get_own_index())).max();
    let lag_us = find_delay_us(missing).unwrap_or(0).saturating_sub(find_delay_us(decided).unwrap_or(0));
    let timeout_us = cluster.settings.vote_timeout_us + lag_us;
    (missing.is_empty() || context.poll_timeout(Timer::PreferredVote, timeout_us))
        .then_some(excluded | missing | skipped)
}

/// Returns the exclusions under which every certificate contains the preferred set.
pub fn get_preferred_exclusions(cluster: &Cluster) -> ExecutorSet {
    let own_index = cluster.get_own_index();
    if cluster.preferred_set.contains(own_index) {
        ExecutorSet::EMPTY
    } else if cluster.preferred_set.len() == cluster.get_quorum_size() {
        cluster.peers
    } else if own_index == cluster.remote_index {
        ExecutorSet::EMPTY
    } else {
        cluster.peers - cluster.preferred_set
    }
}
