//! Decides the request of a provisional landing from the peers' replicas.
//!
//! One executor's missing messages are no evidence of a theft, because any fault can cause them. But a voter's outcome has
//! the action's hash, and at least one voter's disk is intact. So a landing is foreign if no executor knows that hash.

use quorate_types::{Outcome, OutcomeDetails};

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
}

pub(super) struct VerdictRules {
    pub quorum_size: usize,
    pub peer_count: usize,
}

/// Returns whether `replica` ends an audit. Each executor reaches its own verdict on a foreign landing.
pub(super) fn is_conclusive(replica: &Outcome) -> bool {
    !replica.is_provisional && (replica.action_hash.is_some() || replica.is_slot_bound || replica.is_migrated)
}

impl VerdictRules {
    /// `evidence` has an element for each peer that has replied. `suspected_us` is when a quorum first held the landing
    /// without an action hash.
    pub fn decide_verdict(
        &self,
        stored: &Outcome,
        evidence: &[Evidence],
        suspected_us: &mut Option<u64>,
        now_us: u64,
    ) -> Verdict {
        let find_replica = |evidence: &Evidence<'_>| {
            if let Evidence::Replica(replica) = *evidence { Some(replica.clone()) } else { None }
        };
        let replicas = Vec::from_iter([stored.clone()].into_iter().chain(evidence.iter().filter_map(find_replica)));
        if let Some(replica) = replicas.iter().find(|replica| is_conclusive(replica)) {
            return Verdict::Final(replica.clone());
        }
        let mut outcome = stored.clone();
        replicas.iter().for_each(|replica| _ = outcome.merge(replica));
        let is_final_elsewhere = !std::mem::replace(&mut outcome.is_provisional, false);
        let dropped_count = evidence.iter().filter(|evidence| matches!(evidence, Evidence::Dropped)).count();
        if dropped_count + 1 >= self.quorum_size {
            return Verdict::Final(Outcome { is_slot_bound: true, ..remove_request(outcome) });
        }
        // An executor that has not finished the intent may still see the certificate.
        let settled_count = evidence.iter().filter(|evidence| !matches!(evidence, Evidence::Unsettled)).count();
        if replicas.iter().all(|replica| replica.action_hash.is_none()) {
            if replicas.len() < self.quorum_size || dropped_count > 0 {
                return Verdict::Provisional(stored.clone());
            }
            if settled_count == self.peer_count {
                return Verdict::Foreign(outcome);
            }
            let has_timed_out = now_us >= *suspected_us.get_or_insert(now_us) + PEER_TIMEOUT_US;
            return if has_timed_out { Verdict::Suspected } else { Verdict::Provisional(stored.clone()) };
        }
        if is_final_elsewhere {
            return Verdict::Final(outcome);
        }
        if replicas.len() + dropped_count <= self.peer_count {
            return Verdict::Provisional(Outcome { is_provisional: true, ..outcome });
        }
        // Requests of two tokens or labels can have equal bytes, and either is true. Every executor chooses the least.
        let requests = replicas.iter().map(|replica| &replica.details).filter(|details| !details.metadata.is_empty());
        if let Some(least) = requests.clone().min_by_key(|details| (details.token, &details.metadata)) {
            // The caps have reserved the charge of the certified request, so a guess could make their sums too low.
            let charge = least.charge.clone().filter(|_| requests.clone().all(|other| other.charge == least.charge));
            outcome.details =
                OutcomeDetails { token: least.token, metadata: least.metadata.clone(), charge, ..outcome.details };
        }
        Verdict::Final(outcome)
    }
}

fn remove_request(mut outcome: Outcome) -> Outcome {
    (outcome.details.token, outcome.details.metadata, outcome.details.charge) = Default::default();
    outcome
}

#[cfg(test)]
mod tests {
    use quorate_types::{ActionHash, BlockTime, IntentKey, RequestMetadata, Signature, TokenId};

    use super::*;

    /// The outcome of a `b`lock's reader, a `c`ertificate's holder, a voter whose log names the token `x` or `y`, or of a
    /// peer that has found it `f`oreign.
    fn create_outcome(kind: char) -> Outcome {
        let mut outcome = Outcome::from_landing(IntentKey([1; 16]), Signature([2; 64]), BlockTime::default());
        if "cxy".contains(kind) {
            outcome.action_hash = Some(ActionHash(3));
            outcome.details.token = Some(TokenId::from_name(&kind.to_string()));
            outcome.details.metadata = RequestMetadata::new("id", None, None);
        }
        Outcome { is_provisional: !"cf".contains(kind), ..outcome }
    }

    /// The first of `kinds` is the stored outcome. A peer may also `l`ack it, have `d`ropped it, be `u`nsettled or `s`ilent.
    fn describe_verdicts(kinds: &str) -> [String; 2] {
        let outcomes = Vec::from_iter(kinds.chars().map(create_outcome));
        let to_evidence = |(kind, outcome)| match kind {
            's' => None,
            'l' => Some(Evidence::Absent),
            'd' => Some(Evidence::Dropped),
            'u' => Some(Evidence::Unsettled),
            _ => Some(Evidence::Replica(outcome)),
        };
        let evidence = Vec::from_iter(kinds.chars().zip(&outcomes).skip(1).filter_map(to_evidence));
        let (rules, mut suspected_us) = (VerdictRules { quorum_size: 3, peer_count: 4 }, None);
        [5, 5 + PEER_TIMEOUT_US].map(|now_us| {
            match rules.decide_verdict(&outcomes[0], &evidence, &mut suspected_us, now_us) {
                Verdict::Provisional(outcome) if outcome.is_provisional => "undecided".to_owned(),
                Verdict::Suspected => "suspected".to_owned(),
                Verdict::Foreign(outcome) if !outcome.is_provisional => "foreign".to_owned(),
                Verdict::Final(outcome) if outcome.is_slot_bound => "expired".to_owned(),
                Verdict::Final(outcome) if !outcome.is_provisional => {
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
            ("bbbbd", ["undecided"; 2]),
            ("bbddd", ["expired"; 2]),
        ] {
            assert_eq!(describe_verdicts(kinds), expected, "kinds={kinds}");
        }
    }

    #[test]
    fn logs_decide_the_request_only_if_all_have_replied() {
        let least = ["x", "y"].into_iter().min_by_key(|name| TokenId::from_name(name)).unwrap();
        for (kinds, expected) in [
            ("bxxxb", "x"),
            ("xxxyb", least),
            ("yxxxb", least),
            ("xxxyc", "c"),
            ("xxxx", "undecided"),
            ("xxxxu", "undecided"),
            ("xxxxl", "undecided"),
        ] {
            assert_eq!(describe_verdicts(kinds), [expected; 2], "kinds={kinds}");
        }
    }
}
