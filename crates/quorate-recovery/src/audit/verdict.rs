//! Decides the request of a provisional landing from the peers' replicas.
//!
//! One executor's missing messages are no evidence of a theft, because any fault can cause them. But a voter's outcome has
//! the action's hash, and at least one voter's disk is intact. So a landing is foreign if no executor knows that hash.
//!
//! A repair can replace the record of that one voter. A landing with [unknown voters](OutcomeDetails::unknown_voters) is
//! therefore foreign only if every quorum has a *witness*: an executor that has run since the pin, and still has its record.
//!
//! All voters can also lose their disks in turn before the block is final. Each of those starts copies the request, but no
//! vote. The votes that remain then cannot decide between rival requests.

use quorate_rules::Quorums;
use quorate_types::{ExecutorSet, Outcome, OutcomeDetails, RequestMetadata, Slot};

use super::attribution::{Attribution, attribute_landing, find_common_metadata};

/// A quorum includes a voter, but that disk may be stale. So an alarm waits this long for the peers beyond a quorum.
const PEER_TIMEOUT_US: u64 = 30_000_000;

/// What one peer has of a landing.
#[derive(Clone, Copy, Debug)]
pub(super) enum Evidence<'a> {
    Replica(&'a Outcome),
    /// It has had the outcome, and only the retention removes one.
    Dropped,
    /// It has neither the outcome nor the intent.
    Absent,
    /// It may still learn the request.
    Unsettled,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The outcome has what the replicas add.
    Provisional(Outcome),
    /// A quorum has not voted for the landing, and the other peers have not replied in time.
    Suspected,
    Final(Outcome),
    /// No executor has voted for the landing.
    Foreign(Outcome),
    /// No replica shows a certificate, and a quorum may have lost the evidence of one.
    LostRequest(Outcome),
}

pub(super) struct VerdictRules<'a> {
    pub quorums: &'a Quorums,
    pub peer_count: usize,
    /// No pin is further before its landing.
    pub lifetime_slots: u64,
}

/// Returns whether `replica` ends an audit. Each executor reaches its own verdict on a foreign landing.
pub(super) fn is_conclusive(replica: &Outcome) -> bool {
    !replica.is_provisional
        && !replica.has_lost_request()
        && (replica.action_hash.is_some() || replica.is_slot_bound || replica.is_migrated)
}

impl VerdictRules<'_> {
    /// `evidence` has an element for each peer that has replied. `suspected_us` is when a quorum first held the landing
    /// without an action hash. `find_witnesses` returns the settled executors that have run since before a pin.
    pub fn decide_verdict(
        &self,
        stored: &Outcome,
        evidence: &[Evidence],
        find_witnesses: impl Fn(Slot) -> ExecutorSet,
        suspected_us: &mut Option<u64>,
        now_us: u64,
    ) -> Verdict {
        let find_replica = |evidence: &Evidence<'_>| {
            let Evidence::Replica(replica) = *evidence else { return None };
            // A peer's verdict of a lost request must not replace a request that another replica has.
            Some(Outcome { is_provisional: replica.is_provisional || replica.has_lost_request(), ..replica.clone() })
        };
        let replicas = Vec::from_iter([stored.clone()].into_iter().chain(evidence.iter().filter_map(find_replica)));
        if let Some(replica) = replicas.iter().find(|replica| is_conclusive(replica)) {
            return Verdict::Final(replica.clone());
        }
        let mut outcome = stored.clone();
        replicas.iter().for_each(|replica| _ = outcome.merge(replica));
        let is_final_elsewhere = !std::mem::replace(&mut outcome.is_provisional, false);
        let unknown_voters = std::mem::take(&mut outcome.details.unknown_voters);
        let has_rival = std::mem::take(&mut outcome.details.has_rival);
        let earlier_voters = std::mem::take(&mut outcome.details.earlier_voters);
        let find_witnesses = |pin| find_witnesses(pin) - unknown_voters;
        let find_quorum_without =
            |executors: ExecutorSet| self.quorums.iter().find(|&quorum| (quorum & executors).is_empty());
        let may_have_lost_certificate =
            |witnesses| !unknown_voters.is_empty() && find_quorum_without(witnesses).is_some();
        let earliest_pin = outcome.slot.saturating_sub(self.lifetime_slots);
        let dropped_count = evidence.iter().filter(|evidence| matches!(evidence, Evidence::Dropped)).count();
        // An executor that has not finished the intent may be a voter.
        let are_all_settled =
            evidence.iter().filter(|evidence| !matches!(evidence, Evidence::Unsettled)).count() == self.peer_count;
        let lacks_voter = replicas.iter().all(|replica| replica.action_hash.is_none());
        if dropped_count + 1 >= self.quorums.get_size() || dropped_count > 0 && are_all_settled && lacks_voter {
            outcome.clear_request();
            return Verdict::Final(Outcome { is_slot_bound: true, ..outcome });
        }
        if lacks_voter {
            if replicas.len() < self.quorums.get_size() || dropped_count > 0 {
                return Verdict::Provisional(stored.clone());
            }
            if may_have_lost_certificate(find_witnesses(earliest_pin)) {
                outcome.details.unknown_voters = unknown_voters;
                return if are_all_settled {
                    Verdict::LostRequest(outcome)
                } else {
                    Verdict::Provisional(stored.clone())
                };
            }
            if are_all_settled {
                return Verdict::Foreign(outcome);
            }
            let has_timed_out = now_us >= *suspected_us.get_or_insert(now_us) + PEER_TIMEOUT_US;
            return if has_timed_out { Verdict::Suspected } else { Verdict::Provisional(stored.clone()) };
        }
        if is_final_elsewhere {
            return Verdict::Final(outcome);
        }
        let is_complete = replicas.len() + dropped_count > self.peer_count;
        let voters = replicas.iter().filter_map(|replica| Some(usize::from(replica.details.vote?.voter)));
        let known_voters = earlier_voters | ExecutorSet::from_iter(voters);
        // A later vote replaces the earlier ones in time, so only the last round gives every executor the same verdict.
        let get_round = |replica: &Outcome| replica.details.vote.map(|vote| vote.round);
        let last_round = replicas.iter().map(get_round).max().flatten();
        let replicas = Vec::from_iter(replicas.into_iter().filter(|replica| get_round(replica) == last_round));
        let lowest_pin = replicas.iter().filter_map(|replica| replica.pinned_slot).min();
        let witnesses = lowest_pin.map_or(ExecutorSet::EMPTY, find_witnesses);
        let lost_voters = match find_quorum_without(known_voters | find_witnesses(earliest_pin)) {
            Some(quorum) if has_rival => quorum,
            _ if may_have_lost_certificate(witnesses) => unknown_voters,
            _ => ExecutorSet::EMPTY,
        };
        let (request, pinned_slot) = match attribute_landing(self.quorums, &replicas, witnesses) {
            // An executor has seen the certificate, but has not built the request.
            _ if !outcome.voters.is_empty() && (is_complete || outcome.details.charge.is_some()) => {
                (outcome.details.clone(), outcome.pinned_slot)
            }
            Attribution::Certified(replica, voters) => {
                outcome.voters = voters;
                (replica.details.clone(), replica.pinned_slot)
            }
            _ if !is_complete => {
                (outcome.details.unknown_voters, outcome.details.has_rival) = (unknown_voters, has_rival);
                outcome.details.earlier_voters = earlier_voters;
                return Verdict::Provisional(Outcome { is_provisional: true, ..outcome });
            }
            Attribution::Unrivaled(replica) if dropped_count == 0 && lost_voters.is_empty() => {
                (replica.details.clone(), replica.pinned_slot)
            }
            Attribution::Unrivaled(_) | Attribution::Ambiguous => {
                outcome.details.unknown_voters = lost_voters;
                let mut metadata = find_common_metadata(&replicas);
                // No replica may show the label of the certified request.
                if let Some(intent_id) = metadata.get_intent_id().filter(|_| has_rival && !lost_voters.is_empty()) {
                    metadata = RequestMetadata::new(intent_id, None, None);
                }
                (OutcomeDetails { metadata, ..OutcomeDetails::default() }, lowest_pin)
            }
        };
        let OutcomeDetails { token, metadata, charge, .. } = request;
        outcome.pinned_slot = pinned_slot.or(lowest_pin);
        outcome.details = OutcomeDetails { token, metadata, charge, vote: None, ..outcome.details };
        if outcome.has_lost_request() { Verdict::LostRequest(outcome) } else { Verdict::Final(outcome) }
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::{ActionHash, BlockTime, IntentKey, LastVote, Signature, TokenId};

    use super::*;

    /// The outcome of a `b`lock's reader, a `c`ertificate's holder, or a peer that has found it `f`oreign. `x` and `y` are
    /// first votes for those tokens, `p` and `q` the same but excluding the last executor, and `Y` is a second vote. A `w`itness
    /// is a block's reader that knows that it has not voted, and an `r` is one whose record a repair has replaced. A peer has found
    /// the request of an `n` to be lost.
    fn create_outcome((index, kind): (usize, char)) -> Outcome {
        let mut outcome = Outcome::from_landing(IntentKey([1; 16]), Signature([2; 64]), BlockTime::default());
        if let Some((_, name)) = "cxypqY".chars().zip("cxyxyy".chars()).find(|(other, _)| *other == kind) {
            (outcome.action_hash, outcome.pinned_slot) = (Some(ActionHash(3)), Some(1));
            outcome.details.token = Some(TokenId::from_name(&name.to_string()));
            outcome.details.metadata = RequestMetadata::new("id", None, None);
            let excluded = ExecutorSet::from_iter("pq".contains(kind).then_some(4));
            outcome.details.vote =
                (kind != 'c').then_some(LastVote { voter: index as u8, round: (kind == 'Y').into(), excluded });
        }
        outcome.details.unknown_voters = ExecutorSet::from_iter("rn".contains(kind).then_some(index));
        Outcome { is_provisional: !"cfn".contains(kind), ..outcome }
    }

    /// The first of `kinds` is the stored outcome. A peer may also `l`ack it, have `d`ropped it, be `u`nsettled or `s`ilent.
    fn describe_verdicts(kinds: &str) -> [String; 2] {
        let outcomes = Vec::from_iter(kinds.chars().enumerate().map(create_outcome));
        let to_evidence = |(kind, outcome)| match kind {
            's' => None,
            'l' => Some(Evidence::Absent),
            'd' => Some(Evidence::Dropped),
            'u' => Some(Evidence::Unsettled),
            _ => Some(Evidence::Replica(outcome)),
        };
        let evidence = Vec::from_iter(kinds.chars().zip(&outcomes).skip(1).filter_map(to_evidence));
        let (quorums, witnesses) = (Quorums::new(5), kinds.match_indices(['w', 'r']).map(|(index, _)| index).collect());
        let (rules, mut suspected_us) = (VerdictRules { quorums: &quorums, peer_count: 4, lifetime_slots: 0 }, None);
        [5, 5 + PEER_TIMEOUT_US].map(|now_us| {
            match rules.decide_verdict(&outcomes[0], &evidence, |_| witnesses, &mut suspected_us, now_us) {
                Verdict::Provisional(outcome) if outcome.is_provisional => "undecided".to_owned(),
                Verdict::Suspected => "suspected".to_owned(),
                Verdict::LostRequest(outcome) if outcome.has_lost_request() => "lost".to_owned(),
                Verdict::Foreign(outcome) | Verdict::Final(outcome) if outcome.has_lost_request() => {
                    panic!("outcome={outcome:?} has unknown voters")
                }
                Verdict::Foreign(outcome) if !outcome.is_provisional => "foreign".to_owned(),
                Verdict::Final(outcome) if outcome.is_slot_bound => "expired".to_owned(),
                Verdict::Final(outcome) if !outcome.is_provisional => {
                    assert_eq!(outcome.details.metadata.get_intent_id(), Some("id"));
                    let is_named = |name: &&str| outcome.details.token == Some(TokenId::from_name(name));
                    ["c", "x", "y"].into_iter().find(is_named).unwrap_or("null").to_owned()
                }
                verdict => panic!("verdict={verdict:?}"),
            }
        })
    }

    #[test]
    fn landing_is_foreign_only_if_a_quorum_holds_it_and_every_peer_lacks_its_action() {
        for (kinds, expected) in [
            ("bbbbb", ["foreign"; 2]),
            ("bbb", ["undecided", "suspected"]),
            ("bfbll", ["foreign"; 2]),
            ("bbbbc", ["c"; 2]),
            ("bbbbs", ["undecided", "suspected"]),
            ("bbbbu", ["undecided", "suspected"]),
            ("bblll", ["undecided"; 2]),
            ("bbsss", ["undecided"; 2]),
            ("bbbbd", ["expired"; 2]),
            ("bbbsd", ["undecided"; 2]),
            ("bbddd", ["expired"; 2]),
        ] {
            assert_eq!(describe_verdicts(kinds), expected, "kinds={kinds}");
        }
    }

    #[test]
    fn repaired_record_is_no_evidence_against_a_certificate() {
        for (kinds, expected) in [
            ("bbrww", ["lost"; 2]),
            ("rrrww", ["lost"; 2]),
            ("bbnww", ["lost"; 2]),
            ("brwww", ["foreign"; 2]),
            ("rrwww", ["foreign"; 2]),
            ("bbrfw", ["foreign"; 2]),
            ("rwwws", ["undecided", "suspected"]),
            ("rwwss", ["undecided"; 2]),
            ("bbrwu", ["undecided"; 2]),
            ("bbrwc", ["c"; 2]),
            ("xxxrn", ["x"; 2]),
            ("xrwww", ["x"; 2]),
            ("xbbbw", ["x"; 2]),
            ("xbbrw", ["lost"; 2]),
        ] {
            assert_eq!(describe_verdicts(kinds), expected, "kinds={kinds}");
        }
    }

    #[test]
    fn voters_stay_known_after_a_later_vote_has_replaced_theirs() {
        let mut outcomes = Vec::from_iter("xxYbb".chars().enumerate().map(create_outcome));
        let (later, quorums) = (outcomes[2].clone(), Quorums::new(5));
        outcomes.iter_mut().for_each(|outcome| _ = outcome.merge(&later));
        let evidence = Vec::from_iter(outcomes[1..].iter().map(Evidence::Replica));
        let rules = VerdictRules { quorums: &quorums, peer_count: 4, lifetime_slots: 0 };
        let verdict = rules.decide_verdict(&outcomes[0], &evidence, |_| ExecutorSet::EMPTY, &mut None, 0);
        let Verdict::Final(decided) = verdict else { panic!("verdict={verdict:?}") };
        assert_eq!((decided.details.token, decided.details.earlier_voters), (later.details.token, ExecutorSet::EMPTY));
    }

    #[test]
    fn every_executor_takes_the_pin_of_the_certified_request_if_equal_bytes_have_two_pins() {
        let mut outcomes = Vec::from_iter("xxxxb".chars().enumerate().map(create_outcome));
        outcomes[0].pinned_slot = Some(0);
        let quorums = Quorums::new(5);
        for (index, stored) in outcomes.iter().enumerate() {
            let peers = outcomes.iter().enumerate().filter(|(other_index, _)| *other_index != index);
            let evidence = Vec::from_iter(peers.map(|(_, replica)| Evidence::Replica(replica)));
            let rules = VerdictRules { quorums: &quorums, peer_count: 4, lifetime_slots: 0 };
            let verdict = rules.decide_verdict(stored, &evidence, |_| ExecutorSet::EMPTY, &mut None, 0);
            let Verdict::Final(decided) = verdict else { panic!("verdict={verdict:?}") };
            assert_eq!((decided.pinned_slot, decided.voters), (Some(1), (1..4).collect()), "index={index}");
            let mut merged = stored.clone();
            assert!(merged.merge(&decided) && merged.pinned_slot == Some(1), "index={index}, merged={merged:?}");
        }
    }

    #[test]
    fn votes_decide_the_request_if_no_other_can_have_had_a_certificate() {
        let least = ["x", "y"].into_iter().min_by_key(|name| TokenId::from_name(name)).unwrap();
        for (kinds, expected) in [
            ("bxxxb", "x"),
            ("yxxxb", "x"),
            ("xyyyb", "y"),
            ("xxxss", "x"),
            ("xxxyc", "c"),
            ("xxYbb", "y"),
            ("xybbb", "lost"),
            ("xbbbb", "x"),
            ("xxqqb", "x"),
            ("ppyyb", "y"),
            ("ppqqb", least),
            ("xxyyb", "null"),
            ("xxyyw", least),
            ("xxybw", "x"),
            ("xxbbd", "null"),
            ("xxbb", "undecided"),
            ("xxbbu", "undecided"),
            ("xxbbl", "undecided"),
        ] {
            assert_eq!(describe_verdicts(kinds), [expected; 2], "kinds={kinds}");
        }
    }
}
