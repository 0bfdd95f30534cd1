//! The collision policy: when to vote, for which request, and whom to exclude.
//!
//! Safety needs one thing from this file: a vote's version is permitted by `Tally::compute_earlier_viability`.

use std::cmp::Reverse;

use super::Host;
use super::candidate::{Build, Candidate};
use super::context::Context;
use super::voting::Voting;
use crate::{Cluster, CollisionPolicy, ExecutorIndex, ExecutorSet, MAX_ROUND_COUNT, Version, Viability, Vote};

/// How often an executor that waits for the preferred pair reads the failure detector.
const SUSPICION_POLL_US: u64 = 5_000;

/// A timeout of `vote_timeout_us` that starts at its first poll in a round.
#[derive(Default)]
struct RoundTimer(Option<(usize, u64)>);

impl RoundTimer {
    fn poll<H: Host>(&mut self, context: &mut Context<H>, round: usize) -> bool {
        self.0.take_if(|(timer_round, _)| *timer_round != round);
        let expiry_us = context.now_us + context.shared.cluster.settings.vote_timeout_us;
        context.poll_timer(self.0.get_or_insert((round, expiry_us)).1)
    }
}

#[derive(Default)]
pub(super) struct PolicyTimers {
    next_round: RoundTimer,
    pair_vote: RoundTimer,
}

impl Voting {
    /// Returns this executor's next round and its ballot, where `None` is a skip; or nothing while it should wait.
    pub fn choose_ballot<H: Host>(&mut self, context: &mut Context<H>) -> Option<(usize, Option<Vote>)> {
        if self.candidates.is_empty() || self.candidates.iter().any(Candidate::is_queued) {
            return None;
        }
        let round = self.choose_round(context)?;
        let cluster = &context.shared.cluster;
        let viability = self.tally.compute_earlier_viability(&cluster.quorums, cluster.get_own_index(), round);
        let built = self.candidates.iter().filter_map(|candidate| Some((candidate, candidate.get_version()?)));
        let chosen = built.filter(|(_, version)| viability.permits(version)).min_by_key(|(candidate, version)| {
            (Reverse(self.tally.find_voters(round, version).len()), candidate.request.pinned_slot, version.request_hash)
        });
        let Some((candidate, version)) = chosen else {
            // A skip tells the others at once that a lagging executor will not break their tie.
            let lacks_slot = self.candidates.iter().any(|candidate| {
                matches!(candidate.build, Build::AwaitingSlot)
                    && match viability {
                        Viability::None => true,
                        Viability::One(viable) => viable.request_hash == candidate.request_hash,
                        Viability::Many => false,
                    }
            });
            return (lacks_slot && self.is_contested()).then_some((round, None));
        };
        let excluded = self.choose_exclusions(context, round, &version, candidate.sender)?;
        Some((round, Some(Vote { version, excluded })))
    }

    /// Joins the newest round that a peer has entered, or starts the next once a quorum has failed in the last.
    fn choose_round<H: Host>(&mut self, context: &mut Context<H>) -> Option<usize> {
        let cluster = &context.shared.cluster;
        let known_round_count = self.tally.get_max_round_count();
        let round = self.tally.get_round_count(cluster.get_own_index()).max(known_round_count.saturating_sub(1));
        if round == 0 || round < known_round_count {
            return Some(round);
        }
        let entered = self.tally.get_authors().filter(|author| self.tally.get_round_count(author) >= round);
        let has_failed = (entered | self.tally.get_closed()).len() >= cluster.get_quorum_size();
        (round < MAX_ROUND_COUNT && has_failed && self.policy_timers.next_round.poll(context, round)).then_some(round)
    }

    /// Returns the executors that the vote excludes, or nothing while it should wait for the preferred pair.
    fn choose_exclusions<H: Host>(
        &mut self,
        context: &mut Context<H>,
        round: usize,
        version: &Version,
        ingress: ExecutorIndex,
    ) -> Option<ExecutorSet> {
        let (cluster, view) = (&context.shared.cluster, &context.shared.view);
        let own_index = cluster.get_own_index();
        let uses_pair = if round == 0 {
            view.uses_preferred_pair
        } else {
            self.is_contested() && cluster.settings.collision_policy != CollisionPolicy::SuspectedOnly
        };
        // Without a collision a slow peer's vote is still useful, so only peers that cannot vote are excluded.
        let mut suspected = if uses_pair || round > 0 { view.suspected } else { view.inactive };
        suspected |= self.find_mismatched_voters();
        let is_outside_pair = !cluster.preferred_pair.contains(own_index);
        let is_ingress_region = cluster.settings.regions[ingress] == cluster.settings.regions[own_index];
        // The remote executor's vote is rarely in the first certificate, so restricting it costs no latency. That
        // leaves one version viable when the first collision between two regions meets an undetected fault.
        let may_restrict_remote = round == 0
            && is_outside_pair
            && context.now_us >= context.shared.mismatch_until_us
            && cluster.settings.collision_policy == CollisionPolicy::Adaptive;
        let restricts_remote = may_restrict_remote && view.suspected.is_empty();
        let is_remote = own_index == cluster.remote_index;
        if may_restrict_remote && is_remote && !is_ingress_region && view.suspected.len() == 1 {
            // A slow member's vote may come too late to break a tie, and would keep both versions viable until then.
            suspected |= view.suspected & cluster.preferred_pair;
        }
        if uses_pair && is_outside_pair || restricts_remote && is_remote {
            suspected |= self.await_pair(context, round, version, suspected, round > 0 || !is_ingress_region)?;
        }
        let cluster = &context.shared.cluster;
        suspected = suspected & cluster.peers;
        Some(if suspected.is_empty() && uses_pair {
            get_pair_exclusions(cluster)
        } else if suspected.is_empty() && restricts_remote && is_ingress_region && !is_remote {
            ExecutorSet::from_index(cluster.remote_index)
        } else if suspected.len() < cluster.get_quorum_size() {
            suspected
        } else {
            ExecutorSet::EMPTY
        })
    }

    /// Returns the members of the pair that are overdue, have skipped, or are excluded by another member's vote; or
    /// nothing while `is_waiting` and their votes are expected.
    fn await_pair<H: Host>(
        &mut self,
        context: &mut Context<H>,
        round: usize,
        version: &Version,
        suspected: ExecutorSet,
        is_waiting: bool,
    ) -> Option<ExecutorSet> {
        let pair = context.shared.cluster.preferred_pair;
        let agreeing = self.tally.find_voters(round, version) & pair;
        let votes = agreeing.iter().filter_map(|member| self.tally.get_vote(member, round));
        let excluded = votes.fold(ExecutorSet::EMPTY, |excluded, vote| excluded | vote.excluded) & pair;
        if !is_waiting {
            return Some(excluded);
        }
        let decided = pair.filter(|member| self.tally.get_round_count(member) > round) | pair & self.tally.get_closed();
        let expected = pair - suspected - excluded;
        let missing = expected - decided;
        if round > 0 && !missing.is_empty() && missing == expected {
            context.poll_timer(context.now_us + SUSPICION_POLL_US);
            return None;
        }
        let skipped = decided.filter(|member| self.tally.get_vote(member, round).is_none());
        (missing.is_empty() || self.policy_timers.pair_vote.poll(context, round))
            .then_some(excluded | missing | skipped)
    }
}

/// Returns the exclusions under which every certificate contains the preferred pair.
fn get_pair_exclusions(cluster: &Cluster) -> ExecutorSet {
    let own_index = cluster.get_own_index();
    if cluster.preferred_pair.contains(own_index) {
        ExecutorSet::EMPTY
    } else if cluster.preferred_pair.len() == cluster.get_quorum_size() {
        cluster.peers
    } else if own_index == cluster.remote_index {
        ExecutorSet::EMPTY
    } else {
        cluster.peers - cluster.preferred_pair
    }
}
