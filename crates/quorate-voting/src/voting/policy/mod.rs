//! The collision policy: when to vote, for which request, and whom to exclude. Nothing here affects safety.

mod exclusions;

use std::cmp::Reverse;

use quorate_rules::{MAX_ROUND_COUNT, Tally, Version, Viability, Vote};
use quorate_types::{Digest, ExecutorIndex, ExecutorSet, RequestHash};
use quorate_wire::Cluster;

use self::exclusions::{choose_contested_exclusions, choose_first_exclusions, get_preferred_exclusions};
use super::candidates::{Candidate, Candidates};
use super::exchange::Exchange;
use super::records::Records;
use crate::context::Context;
use crate::timer::Timer;

pub enum Choice {
    /// A round and its ballot, where `None` is a skip.
    Ballot(usize, Option<Vote>),
    /// A withheld request for which this executor would vote, or whose votes it must read.
    Build(RequestHash),
}

#[derive(Clone, Default)]
pub struct Policy {
    /// The round to which the running timers belong.
    timed_round: usize,
}

impl Policy {
    /// Returns this executor's next step, or nothing while it should wait.
    pub fn choose_ballot(
        &mut self,
        context: &mut Context,
        candidates: &Candidates,
        records: &Records,
        exchange: &Exchange,
    ) -> Option<Choice> {
        if candidates.as_slice().is_empty() || candidates.has_missing_build() {
            return None;
        }
        if let Some(candidate) = choose_rival_to_read(context, candidates, records, exchange) {
            return Some(Choice::Build(candidate.request_hash));
        }
        let tally = records.get_tally();
        let round = self.choose_round(context, candidates, records)?;
        let cluster = &context.shared.cluster;
        let viability = tally.compute_earlier_viability(&cluster.quorums, cluster.get_own_index(), round);
        let versions = candidates.as_slice().iter().filter_map(|candidate| {
            let withheld = candidate.is_withheld().then(|| predict_version(candidate, candidates, tally, viability));
            Some((candidate, withheld.or(candidate.get_version())?))
        });
        // A quorum of equal votes ends the contest, also if their exclusions prevented a certificate.
        let has_won = |version: &Version| {
            (0..round).any(|earlier| tally.find_voters(earlier, version).len() >= cluster.get_quorum_size())
        };
        let chosen = versions.filter(|(_, version)| viability.permits(version)).min_by_key(|(candidate, version)| {
            (
                !has_won(version),
                Reverse(tally.find_voters(round, version).len()),
                // The peers cannot prefer a request that they lack.
                !candidate.is_shared && !tally.get_versions().iter().any(|voted| voted.is_same_version(version)),
                candidate.request.pinned_slot,
                version.request_hash,
            )
        });
        let Some((candidate, version)) = chosen else {
            // A skip tells the others at once that a lagging executor will not break their tie. Any other skip
            // would only use up a round, and all of them if a quorum lacks the slot.
            let is_permitted = |candidate: &Candidate| match viability {
                Viability::None | Viability::Bytes(_) => true,
                Viability::One(viable) => viable.request_hash == candidate.request_hash,
                Viability::Many => false,
            };
            let lacks_slot =
                candidates.as_slice().iter().any(|candidate| candidate.is_awaiting_slot() && is_permitted(candidate));
            // If a quorum can vote without this executor, the skip need not wait for the tie to show.
            let has_other_quorum = context.shared.view.missing_slot.is_some_and(|slot| {
                candidates.as_slice().iter().all(|candidate| candidate.request.pinned_slot <= slot)
            });
            let open_rounds = tally.get_round_count(cluster.get_own_index())..(round + 1).min(MAX_ROUND_COUNT - 1);
            let may_skip = |&round: &usize| lacks_slot && (has_other_quorum || exchange.is_round_split(records, round));
            return open_rounds
                .rev()
                .find(may_skip)
                .filter(|_| candidates.is_contested())
                .map(|round| Choice::Ballot(round, None));
        };
        let voters = tally.find_voters(round, &version);
        // A rival that leads this round lacks only its request here, or the ballots that permit it. A vote before they
        // arrive would split the round again.
        let is_leading = |rival: &Version| {
            rival.request_hash != version.request_hash && tally.find_voters(round, rival).len() > voters.len()
        };
        let is_decided = has_won(&version) || voters.len() + 1 >= cluster.get_quorum_size();
        if round > 0
            && tally.get_versions().iter().any(is_leading)
            && !context.poll_timeout(Timer::NextRound, context.shared.cluster.settings.vote_timeout_us)
        {
            return None;
        }
        if candidate.is_withheld() {
            return Some(Choice::Build(candidate.request_hash));
        }
        let mismatched = records.find_mismatched_voters(candidates);
        let excluded = match round {
            0 => choose_first_exclusions(context, candidate.sender, mismatched),
            _ if candidates.is_contested() && !is_decided => {
                choose_contested_exclusions(context, tally, round, &version, mismatched)?
            }
            // There is no tie to break, and any vote may be needed.
            _ => mismatched,
        } - voters;
        // Excluding a quorum would leave no certificate at all.
        let cluster = &context.shared.cluster;
        let excluded = Some(excluded & cluster.peers).filter(|set| {
            set.len() < cluster.get_quorum_size() || round > 0 && *set == get_preferred_exclusions(cluster)
        });
        Some(Choice::Ballot(round, Some(Vote { version, excluded: excluded.unwrap_or_default() })))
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
        // A closed executor does not count: two others would use up the rounds before a distant third has their ballots.
        if round >= MAX_ROUND_COUNT || entered.len() < cluster.get_quorum_size() {
            return None;
        }
        // Only exclusions can have kept a quorum of equal votes from a certificate, and the next round has none.
        let has_quorum = |version: &Version| tally.find_voters(round - 1, version).len() >= cluster.get_quorum_size();
        if tally.get_versions().iter().any(has_quorum) {
            return Some(round);
        }
        // The timeout is for the votes of unsuspected peers, and only if those can complete a certificate.
        let awaited = cluster.members - context.shared.view.suspected - context.find_isolated_peers();
        let viability = tally.compute_viability(&cluster.quorums, round - 1, cluster.members - awaited - entered);
        let is_decided =
            matches!(viability, Viability::None | Viability::Bytes(_)) && awaited.len() >= cluster.get_quorum_size();
        let predict_wait_us = |receiver| {
            predict_next_vote_us(cluster, records, entered, awaited - entered, receiver).saturating_sub(context.now_us)
        };
        let vote_wait_us = predict_wait_us(cluster.get_own_index());
        // A tie does not wait for a vote that takes longer than the next round. It does if a peer gets that vote before
        // this executor's next, because the peer may then choose another version, and the round splits again.
        let is_overtaken = |peer| {
            predict_wait_us(peer)
                > cluster.settings.vote_timeout_us + cluster.get_delay_us(cluster.get_own_index(), peer)
        };
        let is_distant = || {
            cluster.find_quorum_delay_us(cluster.members - awaited).is_some_and(|us| vote_wait_us > us)
                && (entered & awaited & cluster.peers).iter().all(is_overtaken)
        };
        let timeout_us = if candidates.is_contested() && is_distant() { 0 } else { vote_wait_us }
            + context.compute_queue_margin_us()
            + cluster.settings.vote_timeout_us;
        (is_decided || context.poll_timeout(Timer::NextRound, timeout_us)).then_some(round)
    }
}

/// Only a build can read a compact vote. Returns the withheld request that the unread votes probably name, once those votes
/// keep all of this executor's own out of every certificate, or a quorum has voted without one. In the second case the
/// request's sender has voted, so the signature exists already.
fn choose_rival_to_read<'a>(
    context: &mut Context,
    candidates: &'a Candidates,
    records: &Records,
    exchange: &Exchange,
) -> Option<&'a Candidate> {
    let (cluster, tally) = (&context.shared.cluster, records.get_tally());
    let withheld = candidates.as_slice().iter().filter(|candidate| candidate.is_withheld());
    let candidate = withheld.max_by_key(|candidate| exchange.count_votes_like(candidate.sender))?;
    let unread = (0..MAX_ROUND_COUNT).fold(ExecutorSet::EMPTY, |all, round| all | exchange.find_unread_voters(round));
    let is_void = |round| {
        let viability = tally.compute_viability(&cluster.quorums, round, exchange.find_unread_voters(round));
        tally
            .get_vote(cluster.get_own_index(), round)
            .is_none_or(|vote| viability == Viability::None || !viability.permits(&vote.version))
    };
    if !unread.is_empty() && (0..tally.get_round_count(cluster.get_own_index())).all(is_void) {
        return Some(candidate);
    }
    let is_tied =
        unread.contains(candidate.sender) && (tally.get_authors() | unread).len() >= cluster.get_quorum_size();
    (is_tied && context.poll_timeout(Timer::RivalVotes, context.shared.get_request_grace_us() / 2)).then_some(candidate)
}

/// Returns the version that the build of a withheld request will probably give: one that peers have voted for, or the
/// bytes of an equal request. Any other has unknown bytes, and so is permitted only while no version is viable.
fn predict_version(candidate: &Candidate, candidates: &Candidates, tally: &Tally, viability: Viability) -> Version {
    let request_hash = candidate.request_hash;
    let voted = tally.get_versions().iter().copied().filter(|version| version.request_hash == request_hash);
    let equal =
        candidates.as_slice().iter().filter(|other| other.is_equal_request(candidate)).find_map(Candidate::get_version);
    (voted.min_by_key(|version| !viability.permits(version)))
        .or(equal.map(|version| Version { request_hash, ..version }))
        .unwrap_or(Version { request_hash, digest: Digest([0; 16]), expiry_slot: 0, fingerprint: Default::default() })
}

/// Returns 0, or 1 for a spare executor that the first votes exclude. Its *standby vote* in that round completes a
/// certificate if two other executors have just failed. Returns nothing while the first votes are expected.
fn choose_first_round(context: &mut Context, candidates: &Candidates, tally: &Tally) -> Option<usize> {
    let (cluster, own_index) = (&context.shared.cluster, context.shared.cluster.get_own_index());
    let is_spare = matches!(candidates.as_slice(), [candidate] if cluster.get_spare_executors(candidate.sender).contains(own_index));
    let is_excluding = |voter| tally.get_vote(voter, 0).is_some_and(|vote| vote.excluded.contains(own_index));
    if !is_spare || tally.get_versions().len() > 1 || !tally.get_authors().iter().all(is_excluding) {
        return Some(0);
    }
    let own_version = candidates.as_slice()[0].get_version();
    if own_version.is_some_and(|version| tally.find_voters(0, &version).len() + 1 >= cluster.get_quorum_size()) {
        return Some(1);
    }
    context.poll_timeout(Timer::FirstVotes, context.shared.get_request_grace_us()).then_some(0)
}

/// Returns the earliest time at which a vote of one of `awaited` can reach `receiver`. A request travels with the first
/// votes.
fn predict_next_vote_us(
    cluster: &Cluster,
    records: &Records,
    entered: ExecutorSet,
    awaited: ExecutorSet,
    receiver: ExecutorIndex,
) -> u64 {
    let own_index = cluster.get_own_index();
    let arrival_times_us = entered.iter().flat_map(|author| {
        let sent_us = records.get_arrival_us(author).saturating_sub(cluster.get_delay_us(author, own_index));
        awaited
            .iter()
            .map(move |voter| sent_us + cluster.get_delay_us(author, voter) + cluster.get_delay_us(voter, receiver))
    });
    arrival_times_us.min().unwrap_or(0)
}
