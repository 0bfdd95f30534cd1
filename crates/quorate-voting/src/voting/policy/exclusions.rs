//! The executors that a vote excludes from its certificates.
//!
//! Two requests can split a round two against two, and a fifth executor that is silent keeps both viable. Exclusions
//! prevent that: if all votes exclude the same executor, any two quorums of the other four share two members, so one
//! more silent executor leaves one version viable. In a later round of a contested intent the preferred set votes first,
//! so that the regions cannot keep outbidding each other.

use quorate_rules::{Tally, Version};
use quorate_types::{DEFAULT_WINDOW_MS, ExecutorIndex, ExecutorSet};
use quorate_wire::{Cluster, View};

use crate::context::Context;
use crate::timer::Timer;

/// How often an executor that waits for the preferred set reads the failure detector.
const SUSPICION_POLL_US: u64 = 5_000;
/// What two syncs, a build and the margin of a first transmission add to the delays between a vote and a landing.
const LANDING_MARGIN_US: u64 = 10_000;
const DEFAULT_WINDOW_US: u64 = DEFAULT_WINDOW_MS as u64 * 1000;
/// With this much time left, a later round makes up for a needless exclusion, whereas a tie that waits for a stalled
/// peer can outlast the bytes.
const AMPLE_TIME_US: u64 = 2 * DEFAULT_WINDOW_US;

/// Returns the suspects that cannot break a tie in time. Any other completes a certificate with this executor's vote, and
/// sends the bytes itself.
fn find_late_suspects(cluster: &Cluster, view: &View, remaining_us: u64) -> ExecutorSet {
    let is_late =
        |peer: ExecutorIndex| view.suspect_delays_us[peer] + cluster.settings.ledger_delays_us[peer] > remaining_us;
    view.confirmed_suspects
        .filter(|peer| remaining_us >= AMPLE_TIME_US || view.unable_to_submit.contains(peer) || is_late(peer))
}

/// Returns the suspects whose delay the request is old enough to have had. It may come from a bot beside such a peer,
/// whose vote is then about to arrive. A request has only a deadline, so its age is estimated from the default window.
fn find_possible_origins(view: &View, remaining_us: u64) -> ExecutorSet {
    (view.suspected - view.inactive).filter(|peer| remaining_us + view.suspect_delays_us[peer] < DEFAULT_WINDOW_US)
}

/// Returns the executors that show any sign of a fault, here or at a peer that shows none. A silence that only such a peer
/// reports is a cut link, and counts only with `includes_cut_links`.
fn find_impaired_executors(context: &Context, faulty: ExecutorSet, includes_cut_links: bool) -> ExecutorSet {
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    let suspects = view.delayed | view.overdue | view.lagging | context.get_divergent_peers();
    // A backlog makes every executor slow, and votes without an exclusion would then add transmissions to the ledger.
    if faulty.is_empty() && context.shared.build_queue.is_deferring(context.now_us) {
        return suspects;
    }
    let observed = suspects | view.slow | view.unable_to_submit | context.find_isolated_peers();
    let find_ignored = |peer: ExecutorIndex| if includes_cut_links { ExecutorSet::EMPTY } else { view.silent_at[peer] };
    (cluster.peers - observed)
        .iter()
        .fold(observed, |union, peer| union | (view.suspected_at[peer] - find_ignored(peer)))
}

/// Returns the executors whose votes in two rounds are not expected within `remaining_us`. A peer that is only as slow as
/// the fastest quorum counts with its measured delay.
fn find_unavailable_executors(context: &Context, impaired: ExecutorSet, remaining_us: u64) -> ExecutorSet {
    let view = &context.shared.view;
    if remaining_us >= AMPLE_TIME_US {
        return view.inactive;
    }
    let slow = view.slow - view.suspected - view.lagging - view.unable_to_submit - context.get_divergent_peers();
    impaired - slow.filter(|peer| 2 * view.suspect_delays_us[peer] <= remaining_us)
}

/// Returns the executors that a vote in round 0 excludes: the failed ones, or else the spare one.
pub fn choose_first_exclusions(context: &Context, ingress: ExecutorIndex, mismatched: ExecutorSet) -> ExecutorSet {
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    let remaining_us = context.get_deadline_us().saturating_sub(context.now_us + LANDING_MARGIN_US);
    // A slow ingress's vote arrives with its request. The votes for a rival request exclude it, which breaks a tie.
    let failed = find_late_suspects(cluster, view, remaining_us) | context.find_isolated_peers();
    let faulty = (failed - ExecutorSet::from_index(ingress)) | mismatched;
    // A certificate without a lagging or divergent executor, or without two impaired ones, may need the spare one.
    let (spare, impaired) = (cluster.get_spare_executors(ingress), find_impaired_executors(context, faulty, true));
    let unreliable = view.lagging | context.get_divergent_peers();
    let needed = spare & context.header.tie_breaker.builders;
    let can_spare = (faulty | (unreliable - spare) | needed).is_empty() && impaired.len() <= 1;
    let excluded = (if can_spare { spare } else { faulty }) - find_possible_origins(view, remaining_us);
    // An exclusion serves only a later round, and without a healthy quorum or the time for one any vote is welcome.
    // The ends of a cut link still vote, because their peers relay the requests.
    let impaired = if faulty.is_empty() { impaired } else { find_impaired_executors(context, faulty, false) };
    let delay_us = cluster.find_quorum_delay_us(find_unavailable_executors(context, impaired, remaining_us) | excluded);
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
    let mut suspected = context.shared.view.suspected | context.find_isolated_peers() | mismatched;
    let cluster = &context.shared.cluster;
    // If only a quorum is left, its members have all seen the same ballots, and choose the same version.
    let has_slack = (cluster.members - suspected).len() != cluster.get_quorum_size();
    if has_slack && !cluster.preferred_set.contains(cluster.get_own_index()) {
        suspected |= poll_preferred_set(context, tally, round, version, suspected)?;
    }
    let cluster = &context.shared.cluster;
    Some(if (suspected & cluster.peers).is_empty() { get_preferred_exclusions(cluster) } else { suspected })
}

/// Returns the members of the preferred set that are overdue, have another ballot than `version`, or are excluded by
/// another member's vote; or nothing while their votes are expected.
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
    // The members vote at about the same time, so a more distant one's vote arrives later.
    let cluster = &context.shared.cluster;
    let find_delay_us =
        |members: ExecutorSet| members.iter().map(|member| cluster.get_delay_us(member, cluster.get_own_index())).max();
    let lag_us = find_delay_us(missing).unwrap_or(0).saturating_sub(find_delay_us(decided).unwrap_or(0));
    let timeout_us = cluster.settings.vote_timeout_us + lag_us;
    (missing.is_empty() || context.poll_timeout(Timer::PreferredVote, timeout_us))
        .then_some(excluded | missing | (decided - agreeing))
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
