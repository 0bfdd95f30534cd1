//! Finds the certified request of a landing from the last votes in its provisional replicas.
//!
//! Requests of two tokens or labels can have equal bytes. Every vote after a certificate's round is for its request, and at
//! least one of its voters has an intact disk. So a certified request is among those of the last round that any replica shows.

use quorate_rules::Quorums;
use quorate_types::{ExecutorSet, LastVote, Outcome, RequestMetadata};

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Attribution<'a> {
    /// The votes of these executors are a certificate for this replica's request.
    Certified(&'a Outcome, ExecutorSet),
    /// If the replicas are those of all executors, no other request has had a certificate.
    Unrivaled(&'a Outcome),
    /// With the votes that a disk may have lost, any of several requests can have had one.
    Ambiguous,
}

/// The replicas of `witnesses` show every vote that those executors have cast in the last round.
pub(super) fn attribute_landing<'a>(
    quorums: &Quorums,
    replicas: &'a [Outcome],
    witnesses: ExecutorSet,
) -> Attribution<'a> {
    let get_round = |replica: &Outcome| replica.details.vote.map(|vote| vote.round);
    let last_round = replicas.iter().map(get_round).max().flatten();
    let has_request = |replica: &&Outcome| replica.action_hash.is_some() && get_round(replica) == last_round;
    let mut candidates = Vec::from_iter(replicas.iter().filter(has_request));
    // Every executor then makes the same choice among the requests that cannot have had a certificate.
    candidates.sort_by_key(|replica| (replica.details.token, &replica.details.metadata, replica.pinned_slot));
    let votes = Vec::from_iter(candidates.iter().filter_map(|&replica| Some((replica, replica.details.vote?))));
    let known_voters = ExecutorSet::from_iter(votes.iter().map(|(_, vote)| usize::from(vote.voter)));
    let list_viable_quorums = |candidate: &'a Outcome| {
        let votes = &votes;
        quorums.iter().filter(move |&quorum| {
            let is_compatible = |(replica, LastVote { voter, excluded, .. }): &(&Outcome, LastVote)| {
                !quorum.contains((*voter).into())
                    || replica.has_same_request(candidate) && (*excluded & quorum).is_empty()
            };
            votes.iter().all(is_compatible) && (votes.is_empty() || ((quorum & witnesses) - known_voters).is_empty())
        })
    };
    for &candidate in &candidates {
        if let Some(voters) = list_viable_quorums(candidate).find(|&quorum| (quorum - known_voters).is_empty()) {
            return Attribution::Certified(candidate, voters);
        }
    }
    // A quorum without a known vote would need more than a minority of lost disks.
    let is_viable = |candidate: &&'a Outcome| {
        list_viable_quorums(candidate).any(|quorum| votes.is_empty() || !(quorum & known_voters).is_empty())
    };
    let mut viable = candidates.iter().copied().filter(is_viable);
    match viable.next().or(candidates.first().copied()) {
        Some(first) if viable.all(|other| other.has_same_request(first)) => Attribution::Unrivaled(first),
        _ => Attribution::Ambiguous,
    }
}

/// Returns the id, and the label and the strategy as far as all requests in `replicas` have the same.
pub(super) fn find_common_metadata(replicas: &[Outcome]) -> RequestMetadata {
    let find_common = |get_field: fn(&RequestMetadata) -> Option<&str>| {
        let requests = replicas.iter().map(|replica| &replica.details.metadata).filter(|metadata| !metadata.is_empty());
        requests.map(get_field).reduce(|first, other| first.filter(|_| first == other))?
    };
    let (label, strategy) = (find_common(RequestMetadata::get_label), find_common(RequestMetadata::get_strategy));
    let create_metadata = |intent_id| RequestMetadata::new(intent_id, label, strategy);
    find_common(RequestMetadata::get_intent_id).map(create_metadata).unwrap_or_default()
}
