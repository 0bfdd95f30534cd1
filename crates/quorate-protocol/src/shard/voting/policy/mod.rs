//! The collision policy: when to vote, for which request, and whom to exclude. Nothing here affects safety.
//!
//! Two requests can split a round two against two, and a fifth executor that is silent keeps both viable. Exclusions
//! prevent that: if all votes exclude the same executor, any two quorums of the other four share two members, so one
//! more silent executor leaves one version viable. A first vote excludes the suspected peers or else the most remote
//! executor, but never its request's ingress or a peer whose matching vote has arrived.
//! In a later round of a contested intent the preferred set votes first, so
//! that the regions cannot keep outbidding each other.

use std::cmp::Reverse;

use super::candidates::{Candidate, Candidates};
use super::records::Records;
use crate::shard::context::Context;
use crate::shard::timer::Timer;
use crate::{Cluster, ExecutorIndex, ExecutorSet, MAX_ROUND_COUNT, Tally, Version, Viability, Vote};

/// How often an executor that waits for the preferred set reads the failure detector.
const SUSPICION_POLL_US: u64 = 5_000;

#[derive(Default)]
pub struct Policy {
    /// The round to which the running timers belong.
    timed_round: usize,
}

impl Policy {
    /// Returns this executor's next round and its ballot, where `None` is a skip; or nothing while it should wait.
    pub fn choose_ballot(
        &mut self,
        context: &mut Context,
        candidates: &Candidates,
        records: &Records,
    ) -> Option<(usize, Option<Vote>)> {
        if candidates.as_slice().is_empty() || candidates.has_missing_build() {
            return None;
        }
        let tally = records.get_tally();
        let round = self.choose_round(context, candidates, records)?;
        let cluster = &context.shared.cluster;
        let viability = tally.compute_earlier_viability(&cluster.quorums, cluster.get_own_index(), round);
        let built = candidates.as_slice().iter().filter_map(|candidate| Some((candidate, candidate.get_version()?)));
        let chosen = built.filter(|(_, version)| viability.permits(version)).min_by_key(|(candidate, version)| {
            (Reverse(tally.find_voters(round, version).len()), candidate.request.pinned_slot, version.request_hash)
        });
        let Some((candidate, version)) = chosen else {
            // A skip tells the others at once that a lagging executor will not break their tie.
            let is_permitted = |candidate: &Candidate| match viability {
                Viability::None => true,
                Viability::One(viable) => viable.request_hash == candidate.request_hash,
                Viability::Many => false,
            };
            let lacks_slot =
                candidates.as_slice().iter().any(|candidate| candidate.is_awaiting_slot() && is_permitted(candidate));
            return (lacks_slot && candidates.is_contested()).then_some((round, None));
        };
        let mismatched = records.find_mismatched_voters(candidates);
        let excluded = match round {
            0 => choose_first_exclusions(context, candidate.sender, mismatched) - tally.find_voters(0, &version),
            _ if candidates.is_contested() => choose_contested_exclusions(context, tally, round, &version, mismatched)?,
            // Without a rival there is no tie to break, and any vote may be needed.
            _ => mismatched,
        };
        // Excluding a quorum would leave no certificate at all.
        let cluster = &context.shared.cluster;
        let excluded = Some(excluded & cluster.peers).filter(|set| {
            set.len() < cluster.get_quorum_size() || round > 0 && *set == get_preferred_exclusions(cluster)
        });
        Some((round, Some(Vote { version, excluded: excluded.unwrap_or_default() })))
    }

    /// Joins the newest round that a peer has entered, or starts the next once a quorum has failed in the last.
    fn choose_round(&mut self, context: &mut Context, candidates: &Candidates, records: &Records) -> Option<usize> {
        let tally = records.get_tally();
        let cluster = &context.shared.cluster;
        let known_round_count = tally.get_max_round_count();
        let round = tally.get_round_count(cluster.get_own_index()).max(known_round_count.saturating_sub(1));
        if std::mem::replace(&mut self.timed_round, round) != round {
            [Timer::NextRound, Timer::PreferredVote].into_iter().for_each(|timer| context.header.timers.stop(timer));
        }
        if round == 0 {
            return choose_first_round(context, candidates, tally);
        }
        if round < known_round_count {
            return Some(round);
        }
        let entered = tally.get_authors().filter(|author| tally.get_round_count(author) >= round);
        if round >= MAX_ROUND_COUNT || (entered | tally.get_closed()).len() < cluster.get_quorum_size() {
            return None;
        }
        // The timeout is for the votes of unsuspected peers, and only if those can complete a certificate.
        let awaited = cluster.members - context.shared.view.suspected;
        let is_decided = tally.compute_viability(&cluster.quorums, round - 1, cluster.members - awaited - entered)
            == Viability::None
            && awaited.len() >= cluster.get_quorum_size();
        // A tie does not wait for a distant vote, because the next round is sooner.
        let first_vote_us = if candidates.is_contested() {
            0
        } else {
            predict_next_vote_us(cluster, records, entered, awaited - entered)
        };
        let timeout_us = first_vote_us.saturating_sub(context.now_us)
            + context.compute_queue_margin_us()
            + cluster.settings.vote_timeout_us;
        (is_decided || context.poll_timeout(Timer::NextRound, timeout_us)).then_some(round)
    }
}

/// Returns 0, or 1 for a spare executor that the first votes exclude. Its *standby vote* in that round completes a
/// certificate if two other executors have just failed. Returns nothing while the first votes are expected.
fn choose_first_round(context: &mut Context, candidates: &Candidates, tally: &Tally) -> Option<usize> {
    let (cluster, own_index) = (&context.shared.cluster, context.shared.cluster.get_own_index());
    let is_spare = matches!(candidates.as_slice(), [candidate] if cluster.get_spare_executors(candidate.sender).contains(own_index));
    let is_excluding = |voter| tally.get_vote(voter, 0).is_some_and(|vote| vote.excluded.contains(own_index));
    if !is_spare
        || !context.shared.view.suspected.is_empty()
        || tally.get_versions().len() > 1
        || !tally.get_authors().iter().all(is_excluding)
    {
        return Some(0);
    }
    let own_version = candidates.as_slice()[0].get_version();
    if own_version.is_some_and(|version| tally.find_voters(0, &version).len() + 1 >= cluster.get_quorum_size()) {
        return Some(1);
    }
    context.poll_timeout(Timer::FirstVotes, context.shared.get_request_grace_us()).then_some(0)
}

/// Returns the earliest time at which a vote of one of `awaited` can arrive. A request travels with the first votes.
fn predict_next_vote_us(cluster: &Cluster, records: &Records, entered: ExecutorSet, awaited: ExecutorSet) -> u64 {
    let own_index = cluster.get_own_index();
    let arrival_times_us = entered.iter().flat_map(|author| {
        let sent_us = records.get_arrival_us(author).saturating_sub(cluster.get_delay_us(author, own_index));
        awaited
            .iter()
            .map(move |voter| sent_us + cluster.get_delay_us(author, voter) + cluster.get_delay_us(voter, own_index))
    });
    arrival_times_us.min().unwrap_or(0)
}

/// Returns the executors that a vote in round 0 excludes.
fn choose_first_exclusions(context: &Context, ingress: ExecutorIndex, mismatched: ExecutorSet) -> ExecutorSet {
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    // An exclusion serves only a later round, and without time for one any vote is welcome.
    let round_trip_us = 2 * cluster.find_quorum_delay_us(view.inactive).unwrap_or(0);
    if context.now_us + round_trip_us > context.get_deadline_us() {
        return ExecutorSet::EMPTY;
    }
    let spare = cluster.get_spare_executors(ingress);
    // A slow ingress's vote arrives with its request. The votes for a rival request exclude it, which breaks a tie.
    let suspected = (view.suspected - ExecutorSet::from_index(ingress)) | mismatched;
    // A certificate without a lagging or divergent executor may need the spare one.
    let unreliable = (view.lagging | context.get_divergent_peers()) - spare;
    if (suspected | unreliable).is_empty() { spare } else { suspected }
}

/// Returns the same for a later round of a contested intent.
fn choose_contested_exclusions(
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
        suspected |= poll_preferred_set(context, tally, round, version, suspected, true)?;
    }
    let cluster = &context.shared.cluster;
    Some(if (suspected & cluster.peers).is_empty() { get_preferred_exclusions(cluster) } else { suspected })
}

/// Returns the members of the preferred set that are overdue, have skipped, or are excluded by another member's vote;
/// or nothing while `is_waiting` and their votes are expected.
fn poll_preferred_set(
    context: &mut Context,
    tally: &Tally,
    round: usize,
    version: &Version,
    suspected: ExecutorSet,
    is_waiting: bool,
) -> Option<ExecutorSet> {
    let preferred = context.shared.cluster.preferred_set;
    let agreeing = tally.find_voters(round, version) & preferred;
    let votes = agreeing.iter().filter_map(|member| tally.get_vote(member, round));
    let excluded = votes.fold(ExecutorSet::EMPTY, |excluded, vote| excluded | vote.excluded) & preferred;
    if !is_waiting {
        return Some(excluded);
    }
    let decided = preferred.filter(|member| tally.get_round_count(member) > round) | preferred & tally.get_closed();
    let expected = preferred - suspected - excluded;
    let missing = expected - decided;
    if round > 0 && !missing.is_empty() && missing == expected {
        context.poll_time(Timer::Suspicion, context.now_us + SUSPICION_POLL_US);
        return None;
    }
    let skipped = decided.filter(|member| tally.get_vote(member, round).is_none());
    let timeout_us = context.shared.cluster.settings.vote_timeout_us;
    (missing.is_empty() || context.poll_timeout(Timer::PreferredVote, timeout_us))
        .then_some(excluded | missing | skipped)
}

/// Returns the exclusions under which every certificate contains the preferred set.
fn get_preferred_exclusions(cluster: &Cluster) -> ExecutorSet {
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
